//! Compact JSON Web Signatures (RFC 7515), and public JSON Web Keys (RFC 7517).
//!
//! `journal/login-jose.md` says why no JOSE crate does this.

use aws_lc_rs::hmac;
use aws_lc_rs::signature::{self, RsaPublicKeyComponents, UnparsedPublicKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::secrets::{decode_base64url, hash_secret};

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "UPPERCASE")]
pub enum Algorithm {
    Hs256,
    Rs256,
    Ps256,
    Es256,
    #[serde(rename = "Ed25519")]
    Ed25519,
    /// The older name of [`Self::Ed25519`].
    #[serde(rename = "EdDSA")]
    EdDsa,
}

/// The members of each variant are those of its thumbprint.
#[derive(Clone, Deserialize, PartialEq, Serialize)]
#[serde(tag = "kty", rename_all = "UPPERCASE")]
pub enum PublicKey {
    Rsa { e: String, n: String },
    Ec { crv: String, x: String, y: String },
    Okp { crv: String, x: String },
}

/// A JWT whose signature nobody has verified yet.
pub struct Jwt<'a, Claims> {
    pub header: Header,
    pub claims: Claims,
    signed_text: &'a str,
    signature: Vec<u8>,
}

#[derive(Deserialize)]
pub struct Header {
    pub alg: Algorithm,
    pub typ: Option<String>,
    pub kid: Option<String>,
    pub jwk: Option<serde_json::Value>,
    crit: Option<serde::de::IgnoredAny>,
}

/// The claim `aud`.
#[derive(Deserialize, Serialize)]
#[serde(untagged)]
pub enum Audience {
    One(String),
    Several(Vec<String>),
}

impl Algorithm {
    pub const ASYMMETRIC: [Self; 5] =
        [Self::Rs256, Self::Ps256, Self::Es256, Self::Ed25519, Self::EdDsa];
}

impl PublicKey {
    /// Returns the SHA-256 thumbprint of RFC 7638.
    pub fn compute_thumbprint(&self) -> String {
        let quote = |text: &str| serde_json::Value::from(text);
        hash_secret(&match self {
            Self::Rsa { e, n } => format!(r#"{{"e":{},"kty":"RSA","n":{}}}"#, quote(e), quote(n)),
            Self::Ec { crv, x, y } => {
                format!(r#"{{"crv":{},"kty":"EC","x":{},"y":{}}}"#, quote(crv), quote(x), quote(y))
            }
            Self::Okp { crv, x } => {
                format!(r#"{{"crv":{},"kty":"OKP","x":{}}}"#, quote(crv), quote(x))
            }
        })
    }

    pub fn supports(&self, algorithm: Algorithm) -> bool {
        match (self, algorithm) {
            (Self::Rsa { .. }, Algorithm::Rs256 | Algorithm::Ps256) => true,
            (Self::Ec { crv, .. }, Algorithm::Es256) => crv == "P-256",
            (Self::Okp { crv, .. }, Algorithm::Ed25519 | Algorithm::EdDsa) => crv == "Ed25519",
            _ => false,
        }
    }

    fn verify(&self, algorithm: Algorithm, message: &[u8], signature: &[u8]) -> Option<()> {
        self.supports(algorithm).then_some(())?;
        match self {
            Self::Rsa { e, n } => {
                let parameters = match algorithm {
                    Algorithm::Ps256 => &signature::RSA_PSS_2048_8192_SHA256,
                    _ => &signature::RSA_PKCS1_2048_8192_SHA256,
                };
                RsaPublicKeyComponents { n: decode_integer(n)?, e: decode_integer(e)? }
                    .verify(parameters, message, signature)
            }
            Self::Ec { x, y, .. } => {
                UnparsedPublicKey::new(&signature::ECDSA_P256_SHA256_FIXED, decode_point(x, y)?)
                    .verify(message, signature)
            }
            Self::Okp { x, .. } => {
                UnparsedPublicKey::new(&signature::ED25519, decode_base64url(x)?)
                    .verify(message, signature)
            }
        }
        .ok()
    }
}

impl<'a, Claims: DeserializeOwned> Jwt<'a, Claims> {
    /// Returns `None` also for an unknown algorithm, such as `none`, and for a critical extension.
    pub fn parse(text: &'a str) -> Option<Self> {
        let (signed_text, signature) = text.rsplit_once('.')?;
        let (header, claims) = signed_text.split_once('.')?;
        let header: Header = decode_object(header)?;
        header.crit.is_none().then_some(())?;
        let (claims, signature) = (decode_object(claims)?, decode_base64url(signature)?);
        Some(Self { header, claims, signed_text, signature })
    }

    pub fn is_signed_by(&self, key: &PublicKey) -> bool {
        key.verify(self.header.alg, self.signed_text.as_bytes(), &self.signature).is_some()
    }

    pub fn is_signed_with_secret(&self, secret: &str) -> bool {
        let key = hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes());
        self.header.alg == Algorithm::Hs256
            && hmac::verify(&key, self.signed_text.as_bytes(), &self.signature).is_ok()
    }
}

impl Audience {
    pub fn as_slice(&self) -> &[String] {
        match self {
            Self::One(audience) => std::slice::from_ref(audience),
            Self::Several(audiences) => audiences,
        }
    }
}

/// Returns the uncompressed SEC 1 encoding of a point.
pub fn decode_point(x: &str, y: &str) -> Option<Vec<u8>> {
    Some([vec![4], decode_base64url(x)?, decode_base64url(y)?].concat())
}

/// Some libraries write a leading zero byte, which aws-lc refuses.
pub fn decode_integer(text: &str) -> Option<Vec<u8>> {
    Some(decode_base64url(text)?.into_iter().skip_while(|byte| *byte == 0).collect())
}

fn decode_object<T: DeserializeOwned>(text: &str) -> Option<T> {
    // serde would also read a struct from an array.
    let json = decode_base64url(text).filter(|json| json.trim_ascii_start().starts_with(b"{"))?;
    serde_json::from_slice(&json).ok()
}
