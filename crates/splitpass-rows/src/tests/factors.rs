use serde_json::{Value, json};

use super::build_rules;
use crate::{AccessRules, ExportedSecret, FormatError, UserReader};

fn build_otp(sub_type: &str) -> Value {
    let data = json!({ "subType": sub_type, "digits": 8, "period": 60, "algorithm": "HmacSHA256" });
    let secret = json!({ "value": "the key" });
    json!({ "type": "otp", "credentialData": data.to_string(), "secretData": secret.to_string() })
}

fn build_webauthn() -> Value {
    let data = json!({ "credentialId": "AQID", "credentialPublicKey": "BAUG" });
    json!({ "type": "webauthn", "credentialData": data.to_string(), "secretData": "{}" })
}

/// Returns the columns of the factors of a user who is marked as having TOTP.
fn read_columns(
    credentials: &[Value],
    ignored_columns: &[&str],
    imports_factors: bool,
) -> Result<Vec<String>, FormatError> {
    let text = json!({ "id": "1", "email": "a@b.c", "totp": true, "credentials": credentials });
    let rules = AccessRules { imports_factors, ..build_rules(ignored_columns) };
    let text = text.to_string();
    let row = UserReader::new(text.as_bytes(), rules).expect("opens").read_row().expect("reads");
    Ok(row.expect("has a row").user?.factors.into_iter().map(|it| it.column).collect())
}

#[test]
fn factors_are_imported_or_ignored_only_on_request() {
    let (credentials, names) =
        ([build_otp("totp"), build_webauthn()], ["credentials.otp", "credentials.webauthn"]);
    assert_eq!(read_columns(&credentials, &[], true).unwrap(), names);
    assert_eq!(read_columns(&credentials, &names[1..], true).unwrap(), names[..1]);
    assert_eq!(read_columns(&credentials, &names, false), Ok(Vec::new()));
    let expected = FormatError::ImportableFactor(names[0].to_owned());
    assert_eq!(read_columns(&credentials, &[], false), Err(expected));
}

#[test]
fn a_factor_that_cannot_be_imported_rejects_its_row_beside_one_that_can() {
    for (credentials, name) in [
        (vec![build_otp("totp"), build_otp("hotp")], "credentials.otp"),
        (vec![build_otp("totp"), json!({ "type": "otp" })], "credentials.otp"),
        (vec![build_otp("totp"), json!({ "type": "sms" })], "credentials.sms"),
        (vec![build_webauthn()], "credentials.otp"),
    ] {
        let expected = FormatError::SecondFactor(name.to_owned());
        assert_eq!(read_columns(&credentials, &[], true), Err(expected));
    }
}

#[test]
fn debug_omits_the_secret() {
    let secret = ExportedSecret::RecoveryCodes { hashes: vec!["the hash".to_owned()] };
    assert!(!format!("{secret:?}").contains("the hash"));
}
