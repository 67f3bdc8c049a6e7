//! The fuzz target for what an authenticator, a user or an export supplies.

use std::path::Path;

use aws_lc_rs::digest;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use splitpass_rows::{ExportedFactor, ExportedSecret};

use super::backup_codes::{BackupCodes, normalize_code};
use super::import::convert_factors;
use super::passkeys::RelyingParty;
use super::totp::Totp;
use crate::config::{CONFIG_SEED, Config};
use crate::secrets::{decode_base64url, encode_base64url};

/// The generator of P-256.
const COSE_KEY: &str = "pQECAyYgASFYIGsX0fLhLEJH-Lzm5WOkQPJ3A32BLeszoPShOUXYmMKWIlggT-NC4v4af5uO5-tKfA-eFivOM1drMV7Oy7ZAaDe_UfU";

/// Where a seed's authenticator data and its public key start.
const DATA_INDEX: usize = 31;
const KEY_INDEX: usize = 87;

/// Returns a well-formed input of [`parse_factor`]: an attestation object.
pub fn create_factor_seed(is_rsa: bool) -> Vec<u8> {
    let id_hash = digest::digest(&digest::SHA256, b"login.example");
    let key = match is_rsa {
        true => [
            &b"\xa4\x01\x03\x03\x39\x01\x00\x20\x59\x01\x00"[..],
            &[0xc5; 256],
            b"\x21\x43\x01\x00\x01",
        ]
        .concat(),
        false => decode_base64url(COSE_KEY).expect("the constant is base64url"),
    };
    let data = [id_hash.as_ref(), &[0x41], &[0; 20], &[0, 1, 7], &key].concat();
    let length = (data.len() as u16).to_be_bytes();
    [&b"\xa3cfmtdnonegattStmt\xa0hauthDataY"[..], &length, &data].concat()
}

/// Takes `bytes` for an attestation object, for the parts of an assertion, for an exported key and
/// for a code. Without the private key, no assertion may be accepted.
pub fn parse_factor(bytes: &[u8]) {
    let config = Config::parse(CONFIG_SEED, Path::new("/")).expect("the seed is valid");
    let party = RelyingParty::new(&config);
    let register = |object: &[u8]| {
        let (options, state) = party.start_registration("user", "a@b.c", [].into_iter()).ok()?;
        let response = json!({ "attestationObject": encode_base64url(object) });
        let credential = build_credential("webauthn.create", json!(options), response)?;
        party.finish_registration(credential, &state)
    };
    let passkey = register(bytes).or_else(|| register(&create_factor_seed(false)));
    let mut passkey = passkey.expect("the seed is valid");
    let (options, state) = party.start_authentication([&passkey].into_iter()).expect("has a key");
    let valid_data = [&create_factor_seed(false)[DATA_INDEX..][..32], &[1, 0, 0, 0, 0]].concat();
    let tail = &bytes[bytes.len().saturating_sub(256)..];
    for data in [bytes.get(DATA_INDEX..).unwrap_or_default(), &valid_data] {
        let [data, signature] = [data, tail].map(encode_base64url);
        let response = json!({ "authenticatorData": data, "signature": signature });
        let credential = build_credential("webauthn.get", json!(options), response);
        assert!(!party.finish_authentication(&credential.expect("is valid"), &state, &mut passkey));
    }

    let public_key = encode_base64url(bytes.get(KEY_INDEX..).unwrap_or_default());
    let secret = ExportedSecret::Webauthn { credential_id: "Bw".to_owned(), public_key };
    let (column, label) = (String::new(), String::from_utf8_lossy(bytes).into_owned());
    let code = normalize_code(&label);
    let _ = convert_factors(&[ExportedFactor { column, label, creation_time: None, secret }]);
    Totp::generate().find_step(&code, 0);
    assert!(!BackupCodes::generate().0.use_code(&code));
}

fn build_credential<T: DeserializeOwned>(
    kind: &str,
    options: Value,
    mut response: Value,
) -> Option<T> {
    let challenge = &options["publicKey"]["challenge"];
    let data = json!({ "type": kind, "challenge": challenge, "origin": "https://login.example" });
    response["clientDataJSON"] = encode_base64url(data.to_string()).into();
    let credential =
        json!({ "id": "Bw", "rawId": "Bw", "type": "public-key", "response": response });
    serde_json::from_value(credential).ok()
}
