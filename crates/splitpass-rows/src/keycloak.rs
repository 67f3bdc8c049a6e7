//! The `credentials`, `requiredActions` and `attributes` of a user in Keycloak's export of a realm.

use serde_json::Value;

use crate::values::is_set;

/// The start of the id of a storage provider's user, whose state is in `attributes`.
pub(crate) const FEDERATED_ID_PREFIX: &str = "f:";

/// Returns the value of the attribute `name`, if it has exactly one.
pub(crate) fn get_attribute<'a>(attributes: &'a Value, name: &str) -> Option<&'a str> {
    match attributes[name].as_array()?.as_slice() {
        [value] => value.as_str(),
        _ => None,
    }
}

/// Returns what the member `name` requires of a login, as names and texts for [`crate::AccessRules`].
/// Returns `None` if the member has no structure of Keycloak's.
pub(crate) fn list_conditions(
    name: &str,
    value: &Value,
    is_federated: bool,
) -> Option<Vec<(String, String)>> {
    let build_condition =
        |child: &str, is_true: bool| (format!("{name}.{child}"), is_true.to_string());
    let describe_credential = |credential: &Value| match credential["type"].as_str() {
        Some("password") => build_condition(
            "temporary",
            is_set(credential["temporary"].to_string().trim_matches('"')),
        ),
        Some(kind) => build_condition(kind, kind != "password-history"),
        None => build_condition("unknown", true),
    };
    match name {
        "attributes" => Some(vec![build_condition("ENABLED", !has_ban(value, is_federated))]),
        "credentials" => Some(value.as_array()?.iter().map(describe_credential).collect()),
        "requiredActions" => (value.as_array()?.iter())
            .map(|action| Some(build_condition(action.as_str()?, true)))
            .collect(),
        // These repeat a credential, so the name that ignores it also ignores them.
        "totp" => Some(vec![("credentials.otp".to_owned(), value.as_bool()?.to_string())]),
        "disableableCredentialTypes" => (value.as_array()?.iter())
            .filter(|kind| *kind != "password")
            .map(|kind| Some((format!("credentials.{}", kind.as_str()?), true.to_string())))
            .collect(),
        _ => None,
    }
}

/// Keycloak reads any `ENABLED` but `true` as false. Malformed `attributes` of a federated user may
/// contain a ban, so they count as one.
pub(crate) fn has_ban(attributes: &Value, is_federated: bool) -> bool {
    match attributes.get("ENABLED") {
        Some(_) => {
            !get_attribute(attributes, "ENABLED").is_some_and(|it| it.eq_ignore_ascii_case("true"))
        }
        None => is_federated && !attributes.is_object() && !attributes.is_null(),
    }
}

/// Returns the password's hash as a PHC string.
pub(crate) fn format_hash(credentials: &Value) -> Option<String> {
    let credential = credentials.as_array()?.iter().find(|it| it["type"] == "password")?;
    // Since version 8, two members hold the values as JSON text.
    let parse_member = |name: &str| match credential[name].as_str() {
        Some(text) => serde_json::from_str(text).ok(),
        None => Some(credential.clone()),
    };
    let (secret, costs): (Value, Value) =
        (parse_member("secretData")?, parse_member("credentialData")?);
    let digest = secret["value"].as_str().or(secret["hashedSaltedValue"].as_str())?;
    let (salt, iterations) = (secret["salt"].as_str()?, costs["hashIterations"].as_u64()?);
    let prefix = match costs["algorithm"].as_str()? {
        name @ ("pbkdf2" | "pbkdf2-sha256" | "pbkdf2-sha512") => format!("${name}$i={iterations}"),
        "argon2" => {
            let get_value = |name: &str| costs["additionalParameters"][name][0].as_str();
            let version = match get_value("version")? {
                "1.3" => 19,
                "1.0" => 16,
                _ => return None,
            };
            let (variant, memory, lanes) =
                (get_value("type")?, get_value("memory")?, get_value("parallelism")?);
            format!("$argon2{variant}$v={version}$m={memory},t={iterations},p={lanes}")
        }
        _ => return None,
    };
    Some(format!("{prefix}${salt}${digest}"))
}
