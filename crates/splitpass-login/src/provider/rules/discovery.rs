//! OpenID Connect Discovery 1.0.

use serde_json::{Value, json};
use strum::VariantNames as _;

use super::apis::Apis;
use super::clients::{AuthenticationMethod, GrantType, ResponseMode};
use super::jws::Algorithm;
use super::keys::SigningKeys;
use super::scopes::Scopes;
use super::*;
use crate::assurance::Level;
use crate::languages::Languages;

/// Returns the provider's metadata. Add a member only together with a test that exercises it.
pub fn build_metadata(
    issuer: &str,
    keys: &SigningKeys,
    apis: &Apis,
    languages: &Languages,
) -> Value {
    let id_token_algorithms: Vec<_> =
        Algorithm::ASYMMETRIC.into_iter().filter(|it| keys.supports(*it)).collect();
    let assertion_algorithms = [&[Algorithm::Hs256][..], &Algorithm::ASYMMETRIC].concat();
    let mut scopes: Vec<&str> = Scopes::ALL.list_names().collect();
    scopes.extend(apis.list_scopes());
    json!({
        "issuer": issuer,
        "authorization_endpoint": format!("{issuer}{AUTHORIZATION_PATH}"),
        "token_endpoint": format!("{issuer}{TOKEN_PATH}"),
        "userinfo_endpoint": format!("{issuer}{USERINFO_PATH}"),
        "revocation_endpoint": format!("{issuer}{REVOCATION_PATH}"),
        "introspection_endpoint": format!("{issuer}{INTROSPECTION_PATH}"),
        "end_session_endpoint": format!("{issuer}{LOGOUT_PATH}"),
        "jwks_uri": format!("{issuer}{JWKS_PATH}"),
        "scopes_supported": scopes,
        "claims_supported": ["sub", "email", "email_verified", "sid", "auth_time", "iss", "acr", "amr"],
        "acr_values_supported": Level::ALL,
        "ui_locales_supported": languages,
        "subject_types_supported": ["public"],
        "response_types_supported": ["code"],
        "response_modes_supported": ResponseMode::VARIANTS,
        "grant_types_supported": GrantType::VARIANTS,
        "code_challenge_methods_supported": ["S256"],
        "id_token_signing_alg_values_supported": id_token_algorithms,
        "token_endpoint_auth_methods_supported": AuthenticationMethod::VARIANTS,
        "token_endpoint_auth_signing_alg_values_supported": assertion_algorithms,
        "dpop_signing_alg_values_supported": dpop::ALGORITHMS,
        "authorization_response_iss_parameter_supported": true,
        "backchannel_logout_supported": true,
        "backchannel_logout_session_supported": true,
        // Its default is `true`.
        "request_uri_parameter_supported": false,
    })
}
