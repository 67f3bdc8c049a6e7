//! The second factors among the `credentials` of a Keycloak user.

use std::fmt;

use serde_json::Value;

/// A second factor as the export spells it. Its values are not validated.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExportedFactor {
    /// The name that ignores it, such as `credentials.otp`.
    pub column: String,
    /// The user's label, which may be empty.
    pub label: String,
    /// In milliseconds since 1970.
    pub creation_time: Option<i64>,
    /// What checks the factor.
    pub secret: ExportedSecret,
}

/// Its `Debug` prints no value.
#[derive(Clone, PartialEq, Eq)]
pub enum ExportedSecret {
    /// RFC 6238.
    Totp {
        /// The key is the bytes of this text, unless `is_base32`.
        key: String,
        /// Whether `key` is encoded.
        is_base32: bool,
        /// Java's name, such as `HmacSHA1`.
        algorithm: String,
        /// The length of a code.
        digit_count: u64,
        /// The length of a time step.
        period_seconds: u64,
    },
    /// A passkey or a security key.
    Webauthn {
        /// In base64.
        credential_id: String,
        /// A COSE key in base64url.
        public_key: String,
    },
    /// Codes that work once.
    RecoveryCodes {
        /// The SHA-512 of each unused code, in base64.
        hashes: Vec<String>,
    },
}

/// Each credential's column, with the factor if it is one that can be imported.
pub(crate) type Credentials = Vec<(String, Option<ExportedFactor>)>;

pub(crate) fn read_credentials(credentials: &Value) -> Credentials {
    let read_credential = |credential: &Value| {
        let kind = credential["type"].as_str()?;
        let column = format!("credentials.{kind}");
        let factor = read_secret(kind, credential).map(|secret| ExportedFactor {
            column: column.clone(),
            label: credential["userLabel"].as_str().unwrap_or_default().to_owned(),
            creation_time: credential["createdDate"].as_i64(),
            secret,
        });
        Some((column, factor))
    };
    credentials.as_array().into_iter().flatten().filter_map(read_credential).collect()
}

/// Returns the factors of each column whose credentials can all be imported.
pub(crate) fn select_factors(credentials: Credentials) -> Vec<ExportedFactor> {
    let unreadable = credentials.iter().filter(|(_, factor)| factor.is_none());
    let unreadable: std::collections::HashSet<_> = unreadable.map(|it| it.0.clone()).collect();
    let factors = credentials.into_iter().filter_map(|(_, factor)| factor);
    factors.filter(|factor| !unreadable.contains(&factor.column)).collect()
}

fn read_secret(kind: &str, credential: &Value) -> Option<ExportedSecret> {
    let parse_member = |name| serde_json::from_str::<Value>(credential[name].as_str()?).ok();
    let get_text = |value: &Value| value.as_str().map(str::to_owned);
    Some(match kind {
        "otp" => {
            let (secret, data) = (parse_member("secretData")?, parse_member("credentialData")?);
            (data["subType"] == "totp").then_some(())?;
            let encoding = &data["secretEncoding"];
            (encoding.is_null() || encoding == "BASE32").then_some(())?;
            ExportedSecret::Totp {
                key: get_text(&secret["value"])?,
                is_base32: !encoding.is_null(),
                algorithm: get_text(&data["algorithm"])?,
                digit_count: data["digits"].as_u64()?,
                period_seconds: data["period"].as_u64()?,
            }
        }
        "webauthn" | "webauthn-passwordless" => {
            let data = parse_member("credentialData")?;
            ExportedSecret::Webauthn {
                credential_id: get_text(&data["credentialId"])?,
                public_key: get_text(&data["credentialPublicKey"])?,
            }
        }
        "recovery-authn-codes" => {
            let secret = parse_member("secretData")?;
            let codes = secret["codes"].as_array()?.iter();
            let hashes = codes.map(|code| get_text(&code["encodedHashedValue"]));
            ExportedSecret::RecoveryCodes { hashes: hashes.collect::<Option<_>>()? }
        }
        _ => return None,
    })
}

impl fmt::Debug for ExportedSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ExportedSecret").finish_non_exhaustive()
    }
}
