//! An application's check of an ID token.

use std::time::SystemTime;

use anyhow::{Context as _, Result, ensure};
use aws_lc_rs::signature::{self, ParsedPublicKey, RsaPublicKeyComponents};
use base64::Engine as _;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use serde_json::Value;

/// The keys of `jwks_uri` for RS256 and ES256, each with its `kid` and `alg`.
pub(super) struct KeySet(Vec<(Value, &'static str, ParsedPublicKey)>);

impl KeySet {
    pub(super) fn parse(document: &Value) -> Self {
        let parse_key = |jwk: &Value| {
            let decode = |name: &str| BASE64_URL_SAFE_NO_PAD.decode(jwk[name].as_str()?).ok();
            let (algorithm, key) = if jwk["kty"] == "RSA" {
                let key = RsaPublicKeyComponents { n: decode("n")?, e: decode("e")? };
                ("RS256", key.to_parsed_public_key(&signature::RSA_PKCS1_2048_8192_SHA256))
            } else {
                let point = [vec![4], decode("x")?, decode("y")?].concat();
                ("ES256", ParsedPublicKey::new(&signature::ECDSA_P256_SHA256_FIXED, point))
            };
            Some((jwk["kid"].clone(), algorithm, key.ok()?))
        };
        Self(document["keys"].as_array().into_iter().flatten().filter_map(parse_key).collect())
    }

    /// Checks the signature, the expiry and `expected_claims`.
    pub(super) fn verify(&self, token: &Value, expected_claims: &[(&str, &str)]) -> Result<()> {
        let parts = token.as_str().and_then(|text| text.rsplit_once('.'));
        let (signed_text, signature) = parts.context("the response has no ID token")?;
        let (header, claims) = signed_text.split_once('.').context("the ID token has two parts")?;
        let [header, claims] = [header, claims].map(|part| -> Result<Value> {
            Ok(serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(part)?)?)
        });
        let (header, claims) = (header?, claims?);
        let key =
            self.0.iter().find(|(id, name, _)| header["kid"] == *id && header["alg"] == *name);
        let (.., key) = key.context("the ID token names no published RS256 or ES256 key")?;
        (key.verify_sig(signed_text.as_bytes(), &BASE64_URL_SAFE_NO_PAD.decode(signature)?))
            .context("the ID token's signature is invalid")?;
        let now = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
        ensure!(claims["exp"].as_u64() > Some(now), "the ID token has expired");
        for (name, expected) in expected_claims {
            ensure!(claims[name] == *expected, "{name} is {}, not {expected}", claims[name]);
        }
        Ok(())
    }
}
