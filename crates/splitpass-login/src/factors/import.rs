//! The factors of Keycloak's export.

use splitpass_rows::{ExportedFactor, ExportedSecret};
use webauthn_rs_core::proto::{COSEAlgorithm, COSEKey};

use super::backup_codes::BackupCodes;
use super::passkeys::{MAX_CREDENTIAL_ID_LENGTH, Passkey};
use super::store::{Factor, INSERTION, MAX_FACTOR_COUNT, MAX_NAME_LENGTH, Secret};
use super::totp::{HashFunction, MAX_DIGIT_COUNT, Totp};
use crate::accounts::AccountStore;
use crate::database::{Database, DatabaseError, params};
use crate::secrets::{decode_base64url, encode_base64url};

const KEY_LENGTHS: std::ops::RangeInclusive<usize> = 10..=128;
const MAX_PERIOD_SECONDS: u64 = 300;
const MAX_CODE_COUNT: usize = 100;
const SHA512_LENGTH: usize = 64;

/// The error is why the row is rejected. It quotes no value.
pub fn convert_factors(exported: &[ExportedFactor]) -> Result<Vec<Factor>, String> {
    if exported.len() > MAX_FACTOR_COUNT {
        return Err(format!("the user has more than {MAX_FACTOR_COUNT} second factors"));
    }
    let convert_factor = |ExportedFactor { column, label, creation_time, secret }: &_| {
        let secret = convert_secret(secret).ok_or_else(|| {
            format!("`{column}` has a malformed secret, or an unsupported algorithm or length")
        })?;
        let name =
            label.replace(char::is_control, " ").trim().chars().take(MAX_NAME_LENGTH).collect();
        let factor = Factor::new(name, secret);
        let is_past = |time: &i64| (0..factor.creation_time).contains(time);
        let creation_time = creation_time.filter(is_past).unwrap_or(factor.creation_time);
        Ok(Factor { creation_time, ..factor })
    };
    exported.iter().map(convert_factor).collect()
}

/// `transaction` must be the one that inserts the accounts, so that no login finds one without its
/// factors.
pub async fn insert_imported_factors(
    store: &AccountStore,
    transaction: &Database,
    accounts: Vec<(&str, &[Factor])>,
) -> Result<(), DatabaseError> {
    let (mut ids, mut inputs) = (Vec::new(), Vec::new());
    for (id, factors) in accounts.into_iter().filter(|(_, factors)| !factors.is_empty()) {
        ids.push(id.to_owned());
        inputs.extend(factors.iter().map(|factor| factor.list_values(store, id)));
    }
    if !ids.is_empty() {
        transaction.run_batch(INSERTION, &inputs).await?;
        let sql = "UPDATE accounts SET has_factors = 1 WHERE id = ANY($1)";
        transaction.execute(sql, params![ids]).await?;
    }
    Ok(())
}

fn convert_secret(secret: &ExportedSecret) -> Option<Secret> {
    Some(match secret {
        ExportedSecret::Totp { key, is_base32, algorithm, digit_count, period_seconds } => {
            let key = match is_base32 {
                true => {
                    let text = key.trim_end_matches('=').to_ascii_uppercase();
                    totp_rs::Secret::try_from_base32(text).ok()?.as_bytes().to_vec()
                }
                false => key.clone().into_bytes(),
            };
            let hash = match algorithm.as_str() {
                "HmacSHA1" => HashFunction::Sha1,
                "HmacSHA256" => HashFunction::Sha256,
                "HmacSHA512" => HashFunction::Sha512,
                _ => return None,
            };
            let (digit_count, period_seconds) = (u8::try_from(*digit_count).ok()?, *period_seconds);
            let is_valid = KEY_LENGTHS.contains(&key.len())
                && (6..=MAX_DIGIT_COUNT).contains(&digit_count)
                && (1..=MAX_PERIOD_SECONDS).contains(&period_seconds);
            let totp = Totp { key, hash, digit_count, period_seconds, last_step: 0 };
            Secret::Totp(is_valid.then_some(totp)?)
        }
        ExportedSecret::Webauthn { credential_id, public_key } => {
            let is_valid = |id: &Vec<u8>| (1..=MAX_CREDENTIAL_ID_LENGTH).contains(&id.len());
            let credential_id = decode_base64(credential_id).filter(is_valid)?;
            let value: serde_cbor_2::Value =
                serde_cbor_2::from_slice(&decode_base64(public_key)?).ok()?;
            // The library reads a key of P-521, but accepts none of its signatures.
            let public_key =
                COSEKey::try_from(&value).ok().filter(|it| it.type_ != COSEAlgorithm::ES521)?;
            // Keycloak stores a count of logins, which need not be the authenticator's counter.
            Secret::Passkey(Passkey { credential_id, public_key, counter: 0, transports: None })
        }
        ExportedSecret::RecoveryCodes { hashes } => {
            let convert_hash = |text: &String| {
                decode_base64(text).filter(|it| it.len() == SHA512_LENGTH).map(encode_base64url)
            };
            let hashes: Vec<_> = hashes.iter().map(convert_hash).collect::<Option<_>>()?;
            Secret::BackupCodes((hashes.len() <= MAX_CODE_COUNT).then_some(BackupCodes { hashes })?)
        }
    })
}

/// Keycloak uses both alphabets, with and without padding.
fn decode_base64(text: &str) -> Option<Vec<u8>> {
    let text = text.trim_end_matches('=').replace('+', "-").replace('/', "_");
    decode_base64url(&text)
}
