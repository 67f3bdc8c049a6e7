//! `apps/login/test/factors.test.ts` tests the flows, with both databases.

use serde_json::json;
use splitpass_rows::{ExportedFactor, ExportedSecret};

use super::backup_codes::{BackupCodes, normalize_code};
use super::proofs::{Limit, use_code};
use super::store::Secret;
use super::totp::Totp;
use super::*;
use crate::config::FactorConfig;

/// The key of RFC 6238, appendix B, whose code with SHA-1 at [`RFC_TIME_MS`] is [`RFC_CODE`].
const RFC_KEY: &str = "12345678901234567890";
const RFC_TIME_MS: i64 = 1_111_111_109_000;
const RFC_CODE: &str = "07081804";
/// The generator of P-256.
const COSE_KEY: &str = "pQECAyYgASFYIGsX0fLhLEJH-Lzm5WOkQPJ3A32BLeszoPShOUXYmMKWIlggT-NC4v4af5uO5-tKfA-eFivOM1drMV7Oy7ZAaDe_UfU";

fn export_totp(
    key: &str,
    algorithm: &str,
    digit_count: u64,
    period_seconds: u64,
) -> ExportedSecret {
    let (key, algorithm) = (key.to_owned(), algorithm.to_owned());
    ExportedSecret::Totp { key, is_base32: false, algorithm, digit_count, period_seconds }
}

fn export_passkey(credential_id: &str, public_key: &str) -> ExportedSecret {
    ExportedSecret::Webauthn { credential_id: credential_id.into(), public_key: public_key.into() }
}

fn import_secrets(secrets: &[ExportedSecret]) -> Result<Vec<Factor>, String> {
    let export_factor = |secret: &ExportedSecret| ExportedFactor {
        column: "credentials.any".to_owned(),
        label: String::new(),
        creation_time: None,
        secret: secret.clone(),
    };
    convert_factors(&secrets.iter().map(export_factor).collect::<Vec<_>>())
}

#[test]
fn imported_keys_accept_the_codes_of_rfc_6238() {
    let base32_secret = ExportedSecret::Totp {
        key: "gezdgnbvgy3tqojq".repeat(2),
        is_base32: true,
        algorithm: "HmacSHA1".to_owned(),
        digit_count: 8,
        period_seconds: 30,
    };
    for (secret, code) in [
        (export_totp(RFC_KEY, "HmacSHA1", 8, 30), RFC_CODE),
        (base32_secret, RFC_CODE),
        (export_totp(&RFC_KEY.repeat(2)[..32], "HmacSHA256", 8, 30), "68084774"),
        (export_totp(&RFC_KEY.repeat(4)[..64], "HmacSHA512", 8, 30), "25091201"),
    ] {
        assert_eq!(use_code(import_secrets(&[secret]).unwrap(), code, RFC_TIME_MS).len(), 1);
    }
}

#[test]
fn code_is_accepted_one_period_early_or_late() {
    for (period_count, expected_count) in [(-2, 0), (-1, 1), (1, 1), (2, 0)] {
        let factors = import_secrets(&[export_totp(RFC_KEY, "HmacSHA1", 8, 30)]).unwrap();
        let now = RFC_TIME_MS + period_count * 30_000;
        assert_eq!(use_code(factors, RFC_CODE, now).len(), expected_count, "{period_count}");
    }
}

#[test]
fn code_works_once_for_two_factors_with_one_key() {
    let secrets = vec![export_totp(RFC_KEY, "HmacSHA1", 8, 30); 2];
    let mut factors = use_code(import_secrets(&secrets[..1]).unwrap(), RFC_CODE, RFC_TIME_MS);
    factors.extend(import_secrets(&secrets[1..]).unwrap());
    assert_eq!(factors.len(), 2);
    assert!(use_code(factors, RFC_CODE, RFC_TIME_MS).is_empty());
}

#[test]
fn backup_code_works_once_in_any_spelling() {
    let (mut hashes, codes) = BackupCodes::generate();
    let widen = |it: char| char::from_u32(u32::from(it) + 0xfee0).unwrap();
    let spelling: String = codes[3].to_lowercase().chars().map(widen).collect();
    assert!(hashes.use_code(&normalize_code(&format!(" {spelling}\n"))));
    assert!(!hashes.use_code(&normalize_code(&codes[3])));
    assert!(!hashes.use_code(""));
    assert_eq!(hashes.hashes.len(), codes.len() - 1);
}

#[test]
fn limit_allows_a_burst_and_then_one_code_per_interval() {
    let limit = Limit { name: "any", burst_count: 12, interval_ms: 7200 };
    let (mut refill_time, mut times) = (0, Vec::new());
    for now in 1_000_000..1_020_000 {
        while let Some(next_time) = limit.charge(refill_time, now) {
            refill_time = next_time;
            times.push(now - 1_000_000);
        }
    }
    assert_eq!(times, [&[0; 12][..], &[7200, 14_400]].concat());
}

#[test]
fn malformed_secret_rejects_its_row() {
    for secret in [
        export_totp("short", "HmacSHA1", 6, 30),
        export_totp(RFC_KEY, "HmacMD5", 6, 30),
        export_totp(RFC_KEY, "HmacSHA1", 5, 30),
        export_totp(RFC_KEY, "HmacSHA1", 262, 30),
        export_totp(RFC_KEY, "HmacSHA1", 6, 0),
        export_passkey("", COSE_KEY),
        export_passkey("AQID", &COSE_KEY[..40]),
        ExportedSecret::RecoveryCodes { hashes: vec!["AQID".to_owned()] },
    ] {
        assert!(import_secrets(&[secret]).is_err_and(|it| it.contains("`credentials.any`")));
    }
    assert!(import_secrets(&vec![export_passkey("AQID", COSE_KEY); 17]).is_err());
}

/// An update of webauthn-rs-core must not change how a public key is stored.
#[test]
fn secrets_keep_their_stored_encodings() {
    let hashes = vec![format!("{}==", "/".repeat(85) + "w")];
    let secrets = [
        export_totp("0123456789", "HmacSHA256", 6, 30),
        export_passkey("+/8=", COSE_KEY),
        ExportedSecret::RecoveryCodes { hashes },
    ];
    let point = json!({
        "curve": "SECP256R1",
        "x": "axfR8uEsQkf4vOblY6RA8ncDfYEt6zOg9KE5RdiYwpY",
        "y": "T-NC4v4af5uO5-tKfA-eFivOM1drMV7Oy7ZAaDe_UfU",
    });
    let expected = json!([
        { "totp": { "key": b"0123456789", "hash": "sha256", "digitCount": 6, "periodSeconds": 30,
            "lastStep": 0 } },
        { "passkey": { "credentialId": [251, 255], "counter": 0, "transports": null,
            "publicKey": { "type_": "ES256", "key": { "EC_EC2": point } } } },
        { "backup-codes": { "hashes": ["_".repeat(85) + "w"] } },
    ]);
    let factors = import_secrets(&secrets).unwrap();
    assert_eq!(json!(factors.iter().map(|it| &it.secret).collect::<Vec<_>>()), expected);
    assert_eq!(json!(serde_json::from_value::<Vec<Secret>>(expected.clone()).unwrap()), expected);
}

#[test]
fn setup_escapes_its_labels_and_fits_the_longest() {
    let totp = Totp { key: RFC_KEY.into(), ..Totp::generate() };
    let expected = format!(
        "otpauth://totp/A%26B%20C:%C3%A9%40d?secret={}&issuer=A%26B%20C",
        "GEZDGNBVGY3TQOJQ".repeat(2)
    );
    assert_eq!(json!(totp.describe_setup("A&B: C", "é@d"))["uri"], expected);
    let label = "\u{10000}".repeat(300);
    assert!(json!(totp.describe_setup(&label, &label))["qrSize"].as_i64() <= Some(177));
}

#[test]
fn relying_party_id_is_the_host_or_a_parent_domain() {
    for (id, is_valid) in [
        ("login.example.com", true),
        ("example.com", true),
        ("com", false),
        ("ample.com", false),
        ("sso.example.com", false),
    ] {
        let config = FactorConfig { relying_party_id: Some(id.to_owned()), ..Default::default() };
        assert_eq!(config.check("login.example.com").is_ok(), is_valid, "{id}");
    }
}
