//! Proofs of possession of a key (DPoP, RFC 9449).

use serde::Deserialize;
use url::Url;

use super::authentication::SingleUseValue;
use super::error::OAuthCode::InvalidDpopProof;
use super::error::Result;
use super::jws::{Algorithm, Jwt, PublicKey};
use crate::secrets::hash_secret;

pub const ALGORITHMS: [Algorithm; 3] = [Algorithm::Es256, Algorithm::Ed25519, Algorithm::EdDsa];
/// How far a proof's `iat` may be from the service's clock.
const MAX_AGE_MS: i64 = 300_000;

#[derive(Debug)]
pub struct Proof {
    pub key_thumbprint: String,
    pub id: SingleUseValue,
}

/// The request that a proof must describe.
pub struct ProofContext<'a> {
    pub method: &'a str,
    pub url: &'a str,
    pub access_token: Option<&'a str>,
}

#[derive(Deserialize)]
struct ProofClaims {
    jti: String,
    htm: String,
    htu: Url,
    iat: f64,
    ath: Option<String>,
}

/// Verifies the value of a `DPoP` header, as in section 4.3.
pub fn verify_proof(text: &str, context: &ProofContext, now: i64) -> Result<Proof> {
    let jwt = Jwt::<ProofClaims>::parse(text).ok_or_else(|| {
        InvalidDpopProof.describe("expected a signed JWT with jti, htm, htu and iat")
    })?;
    let (header, claims) = (&jwt.header, &jwt.claims);
    InvalidDpopProof.require(header.typ.as_deref() == Some("dpop+jwt"), "typ must be dpop+jwt")?;
    InvalidDpopProof.require(ALGORITHMS.contains(&header.alg), "alg is not supported")?;
    InvalidDpopProof.require(!claims.jti.is_empty(), "jti is empty")?;
    InvalidDpopProof.require(claims.htm == context.method, "htm is not the request's method")?;
    let has_url = &claims.htu[..url::Position::AfterPath] == context.url;
    InvalidDpopProof.require(has_url, "htu is not the request's URL")?;
    let is_recent = (claims.iat * 1000.0 - now as f64).abs() <= MAX_AGE_MS as f64;
    InvalidDpopProof.require(is_recent, "iat is more than 5 minutes from now")?;
    let has_token = context.access_token.is_none_or(|it| claims.ath == Some(hash_secret(it)));
    InvalidDpopProof.require(has_token, "ath is not the hash of the access token")?;

    let jwk = header.jwk.as_ref().filter(|jwk| jwk.get("d").is_none());
    let key = jwk.and_then(|jwk| PublicKey::deserialize(jwk).ok());
    let key = key.filter(|key| jwt.is_signed_by(key)).ok_or_else(|| {
        InvalidDpopProof.describe("jwk is not the public key that has signed the proof")
    })?;
    let key_thumbprint = key.compute_thumbprint();
    let key = format!("proof {key_thumbprint} {}", claims.jti);
    Ok(Proof { key_thumbprint, id: SingleUseValue { key, lifetime_ms: 2 * MAX_AGE_MS + 15_000 } })
}
