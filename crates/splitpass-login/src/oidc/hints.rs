//! Verifies an `id_token_hint`.
//!
//! An application keeps its ID token for as long as its session, so the database remembers every
//! public signing key. A hint grants no access.

use super::Settings;
use super::rules::jws::PublicKey;
use super::rules::tokens::Hint;
use crate::database::{DatabaseError, Store};
use crate::service::Service;

const KEY_LIFETIME_MS: i64 = 10 * 365 * 86_400_000;
const TAG: &str = "all";

/// Must precede the use of `settings`, or else of the current ones, for signing.
pub async fn store_signing_keys(
    service: &Service,
    settings: Option<&Settings>,
) -> Result<(), DatabaseError> {
    let current_settings = service.oidc.get_settings();
    for key in settings.unwrap_or(&current_settings).keys.list_public_keys() {
        get_store(service).set(&key.compute_thumbprint(), key, KEY_LIFETIME_MS, Some(TAG)).await?;
    }
    Ok(())
}

/// Returns the claims of `text`, if it is an ID token of this service.
pub async fn verify_hint(service: &Service, text: &str) -> Result<Option<Hint>, DatabaseError> {
    let Some(jwt) = Hint::parse(text, &service.config.origin) else { return Ok(None) };
    if service.oidc.get_settings().keys.list_public_keys().any(|key| jwt.is_signed_by(key)) {
        return Ok(Some(jwt.claims));
    }
    let keys: Vec<PublicKey> = get_store(service).list_by_tag(TAG).await?;
    Ok(keys.iter().any(|key| jwt.is_signed_by(key)).then_some(jwt.claims))
}

fn get_store(service: &Service) -> Store<'_> {
    Store::new(&service.database, "signing-key")
}
