//! Client authentication (OpenID Connect Core, section 9).

use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use serde::Deserialize;
use subtle::ConstantTimeEq as _;

use super::clients::{AuthenticationMethod, Client, Clients, KeySet};
use super::error::OAuthCode::*;
use super::error::Result;
use super::jws::{Audience, Jwt};
use super::parameters::Parameters;
use super::{INTROSPECTION_PATH, REVOCATION_PATH, TOKEN_PATH};

const ASSERTION_TYPE: &str = "urn:ietf:params:oauth:client-assertion-type:jwt-bearer";
const CLOCK_TOLERANCE_SECONDS: f64 = 15.0;
/// Bounds how long the database keeps an assertion's `jti`.
const MAX_ASSERTION_LIFETIME_SECONDS: f64 = 366.0 * 86_400.0;
const FAILURE: &str = "client authentication failed";

/// What a request presents.
pub enum Credentials<'a> {
    None,
    /// The texts that may be the secret.
    Secret(Vec<String>),
    Assertion(Box<Jwt<'a, AssertionClaims>>),
}

#[derive(Deserialize)]
pub struct AssertionClaims {
    iss: String,
    sub: String,
    aud: Audience,
    exp: f64,
    nbf: Option<f64>,
    jti: String,
}

/// A value that the service accepts once. The caller must record it, and refuse a repetition.
#[derive(Debug)]
pub struct SingleUseValue {
    pub key: String,
    pub lifetime_ms: i64,
}

impl<'a> Credentials<'a> {
    /// Returns the credentials, and the client that they claim. `header` is `Authorization`.
    pub fn parse<'b>(
        header: Option<&str>,
        parameters: &'a Parameters,
        clients: &'b Clients,
    ) -> Result<(Self, &'b Client)> {
        let named_id = parameters.find("client_id")?;
        let (secret, assertion) =
            (parameters.find("client_secret")?, parameters.find("client_assertion")?);
        let (credentials, client) = match (header, secret, assertion) {
            (Some(header), None, None) => {
                let (id, secret) = decode_basic_header(header)
                    .ok_or_else(|| InvalidClient.describe("expected the Basic scheme"))?;
                let client = list_spellings(id).iter().find_map(|id| clients.find(id));
                (Self::Secret(list_spellings(secret)), client)
            }
            (None, secret, None) => (
                secret.map_or(Self::None, |secret| Self::Secret(vec![secret.to_owned()])),
                named_id.and_then(|id| clients.find(id)),
            ),
            (None, None, Some(assertion)) => {
                let is_jwt = parameters.require("client_assertion_type")? == ASSERTION_TYPE;
                InvalidRequest.require(is_jwt, "client_assertion_type is unknown")?;
                let jwt = Jwt::<AssertionClaims>::parse(assertion).ok_or_else(|| {
                    InvalidClient.describe("expected a signed JWT with iss, sub, aud, exp and jti")
                })?;
                let client = clients.find(&jwt.claims.sub);
                (Self::Assertion(Box::new(jwt)), client)
            }
            _ => return Err(InvalidRequest.describe("the client must use one kind of credentials")),
        };
        let client = client.filter(|client| named_id.is_none_or(|id| id == client.id));
        Ok((credentials, client.ok_or_else(|| InvalidClient.describe(FAILURE))?))
    }

    /// `keys` are those of `jwks` or `jwks_uri`.
    pub fn verify(
        &self,
        client: &Client,
        keys: Option<&KeySet>,
        issuer: &str,
        now: i64,
    ) -> Result<Option<SingleUseValue>> {
        use AuthenticationMethod as Method;
        let is_unexpired = client.secret_expiry_time == 0 || now / 1000 < client.secret_expiry_time;
        let secret = client.secret.as_deref().filter(|_| is_unexpired);
        let is_authentic = match (self, client.authentication_method) {
            (Self::None, Method::None) => true,
            (Self::Secret(texts), Method::ClientSecretBasic | Method::ClientSecretPost) => secret
                .is_some_and(|it| {
                    texts.iter().any(|text| text.as_bytes().ct_eq(it.as_ref()).into())
                }),
            (Self::Assertion(jwt), Method::ClientSecretJwt) => {
                secret.is_some_and(|secret| jwt.is_signed_with_secret(secret))
            }
            (Self::Assertion(jwt), Method::PrivateKeyJwt) => keys.is_some_and(|keys| {
                keys.list_candidates(jwt.header.kid.as_deref()).any(|key| jwt.is_signed_by(key))
            }),
            _ => false,
        };
        InvalidClient.require(is_authentic, FAILURE)?;
        match self {
            Self::Assertion(jwt) => check_assertion(jwt, client, issuer, now).map(Some),
            _ => Ok(None),
        }
    }
}

/// Returns the rest of an `Authorization` header with `scheme`.
pub fn strip_scheme<'a>(header: &'a str, scheme: &str) -> Option<&'a str> {
    let (name, value) = header.split_once(' ')?;
    name.eq_ignore_ascii_case(scheme).then(|| value.trim_ascii())
}

fn check_assertion(
    jwt: &Jwt<AssertionClaims>,
    client: &Client,
    issuer: &str,
    now: i64,
) -> Result<SingleUseValue> {
    let (claims, now_seconds) = (&jwt.claims, now as f64 / 1000.0);
    let has_algorithm = client.assertion_algorithm.is_none_or(|it| it == jwt.header.alg);
    InvalidClient.require(has_algorithm, "the client must sign with another algorithm")?;
    InvalidClient.require(claims.iss == client.id, "iss must be the client_id")?;
    let is_this_service = |audience: &String| {
        let path = audience.strip_prefix(issuer);
        path.is_some_and(|path| {
            ["", TOKEN_PATH, REVOCATION_PATH, INTROSPECTION_PATH].contains(&path)
        })
    };
    let has_audience = claims.aud.as_slice().iter().any(is_this_service);
    InvalidClient.require(has_audience, "aud must be the issuer or the token endpoint")?;
    let lifetime_seconds = claims.exp + CLOCK_TOLERANCE_SECONDS - now_seconds;
    InvalidClient.require(
        lifetime_seconds > 0.0
            && lifetime_seconds < MAX_ASSERTION_LIFETIME_SECONDS
            && claims.nbf.is_none_or(|time| time <= now_seconds + CLOCK_TOLERANCE_SECONDS),
        "the assertion has expired, is not valid yet, or lasts more than a year",
    )?;
    InvalidClient.require(!claims.jti.is_empty(), "jti is empty")?;
    // Another instance's clock may be behind.
    let lifetime_ms = ((lifetime_seconds + CLOCK_TOLERANCE_SECONDS) * 1000.0) as i64;
    Ok(SingleUseValue { key: format!("assertion {:?} {}", client.id, claims.jti), lifetime_ms })
}

fn decode_basic_header(header: &str) -> Option<(String, String)> {
    let bytes = BASE64_STANDARD.decode(strip_scheme(header, "Basic")?).ok()?;
    let (id, secret) = str::from_utf8(&bytes).ok()?.split_once(':')?;
    Some((id.to_owned(), secret.to_owned()))
}

/// RFC 6749 has both parts form-encoded, but curl and some libraries send them as they are.
fn list_spellings(text: String) -> Vec<String> {
    let spaced_text = text.replace('+', " ");
    vec![percent_encoding::percent_decode_str(&spaced_text).decode_utf8_lossy().into_owned(), text]
}
