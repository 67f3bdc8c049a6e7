//! The service's signing keys.

use anyhow::{Context as _, anyhow, bail};
use aws_lc_rs::encoding::{AsBigEndian as _, AsDer as _};
use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::rsa;
use aws_lc_rs::signature::{self, EcdsaKeyPair, Ed25519KeyPair, KeyPair as _};
use base64::Engine as _;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use serde::Serialize;
use serde_json::{Value, json};

use super::jws::{Algorithm, PublicKey, decode_integer, decode_point};
use crate::config::convert_json;
use crate::secrets::{decode_base64url, encode_base64url};

const ECDSA: &signature::EcdsaSigningAlgorithm = &signature::ECDSA_P256_SHA256_FIXED_SIGNING;
/// The members of a JWK, in the order of the `RSAPrivateKey` of RFC 8017.
const RSA_MEMBERS: [&str; 8] = ["n", "e", "d", "p", "q", "dp", "dq", "qi"];

/// The first key that supports an algorithm signs with it.
pub struct SigningKeys(Vec<SigningKey>);

struct SigningKey {
    id: String,
    /// The only algorithm that the key may be used with, if its JWK names one.
    algorithm: Option<Algorithm>,
    public_key: PublicKey,
    pair: KeyPair,
}

enum KeyPair {
    Rsa(rsa::KeyPair),
    Ecdsa(EcdsaKeyPair),
    Ed25519(Ed25519KeyPair),
}

impl SigningKeys {
    /// `jwks` are private keys.
    pub fn parse(jwks: &[Value]) -> anyhow::Result<Self> {
        let mut keys: Vec<SigningKey> = Vec::new();
        for (index, jwk) in jwks.iter().enumerate() {
            let key = SigningKey::parse(jwk).with_context(|| format!("signingKeys[{index}]"))?;
            if keys.iter().any(|it| it.id == key.id && it.public_key != key.public_key) {
                bail!("signingKeys[{index}]: an earlier key has the same kid");
            }
            keys.push(key);
        }
        Ok(Self(keys))
    }

    pub fn supports(&self, algorithm: Algorithm) -> bool {
        self.0.iter().any(|key| key.supports(algorithm))
    }

    pub fn list_public_keys(&self) -> impl Iterator<Item = &PublicKey> {
        self.0.iter().map(|key| &key.public_key)
    }

    /// Returns the document of `jwks_uri`.
    pub fn build_key_set(&self) -> Value {
        let build_jwk = |key: &SigningKey| {
            let mut jwk = json!(key.public_key);
            (jwk["kid"], jwk["use"]) = (json!(key.id), json!("sig"));
            if let Some(algorithm) = key.algorithm {
                jwk["alg"] = json!(algorithm);
            }
            jwk
        };
        json!({ "keys": self.0.iter().map(build_jwk).collect::<Vec<_>>() })
    }

    /// Returns a JWT whose header has the `typ` `token_type`.
    pub fn sign(
        &self,
        algorithm: Algorithm,
        token_type: &str,
        claims: &impl Serialize,
    ) -> anyhow::Result<String> {
        let key = self.0.iter().find(|key| key.supports(algorithm));
        let key = key.with_context(|| format!("no signing key supports {}", json!(algorithm)))?;
        let header = json!({ "alg": algorithm, "kid": key.id, "typ": token_type });
        let mut jwt = encode_base64url(header.to_string()) + ".";
        BASE64_URL_SAFE_NO_PAD.encode_string(serde_json::to_vec(claims)?, &mut jwt);
        let signature = key.pair.sign(algorithm, jwt.as_bytes())?;
        jwt.push('.');
        BASE64_URL_SAFE_NO_PAD.encode_string(signature, &mut jwt);
        Ok(jwt)
    }
}

impl SigningKey {
    fn parse(jwk: &Value) -> anyhow::Result<Self> {
        let public_key: PublicKey = convert_json(jwk)?;
        let algorithm = jwk.get("alg").map(convert_json).transpose().context("alg")?;
        let key = Self {
            id: jwk["kid"].as_str().map_or_else(|| public_key.compute_thumbprint(), str::to_owned),
            pair: KeyPair::parse(jwk, &public_key)?,
            algorithm,
            public_key,
        };
        if !Algorithm::ASYMMETRIC.iter().any(|algorithm| key.supports(*algorithm)) {
            bail!("expected an RSA, P-256 or Ed25519 key, with an alg that fits it");
        }
        Ok(key)
    }

    fn supports(&self, algorithm: Algorithm) -> bool {
        self.public_key.supports(algorithm) && self.algorithm.is_none_or(|it| it == algorithm)
    }
}

impl KeyPair {
    fn parse(jwk: &Value, public_key: &PublicKey) -> anyhow::Result<Self> {
        let read_member = |name: &str, decode: fn(&str) -> Option<Vec<u8>>| {
            let bytes = jwk[name].as_str().and_then(decode);
            bytes.with_context(|| format!("expected a private key with {name} in base64url"))
        };
        let read_integer = |name| read_member(name, decode_integer);
        let private_key = read_member("d", decode_base64url)?;
        match public_key {
            PublicKey::Rsa { .. } => rsa::KeyPair::from_components(&rsa::KeyPairComponents {
                public_key: rsa::PublicKeyComponents {
                    n: read_integer("n")?,
                    e: read_integer("e")?,
                },
                d: read_integer("d")?,
                p: read_integer("p")?,
                q: read_integer("q")?,
                dP: read_integer("dp")?,
                dQ: read_integer("dq")?,
                qInv: read_integer("qi")?,
            })
            .map(Self::Rsa),
            PublicKey::Ec { x, y, .. } => {
                let point = decode_point(x, y).context("expected x and y in base64url")?;
                EcdsaKeyPair::from_private_key_and_public_key(ECDSA, &private_key, &point)
                    .map(Self::Ecdsa)
            }
            PublicKey::Okp { .. } => {
                let point = read_member("x", decode_base64url)?;
                Ed25519KeyPair::from_seed_and_public_key(&private_key, &point).map(Self::Ed25519)
            }
        }
        .map_err(|reason| {
            anyhow!("expected an RSA key of 2,048 to 8,192 bits, P-256 or Ed25519: {reason}")
        })
    }

    fn sign(&self, algorithm: Algorithm, message: &[u8]) -> anyhow::Result<Vec<u8>> {
        Ok(match self {
            Self::Rsa(pair) => {
                let padding = match algorithm {
                    Algorithm::Ps256 => &signature::RSA_PSS_SHA256,
                    _ => &signature::RSA_PKCS1_SHA256,
                };
                let mut signature = vec![0; pair.public_modulus_len()];
                pair.sign(padding, &SystemRandom::new(), message, &mut signature)?;
                signature
            }
            Self::Ecdsa(pair) => pair.sign(&SystemRandom::new(), message)?.as_ref().to_vec(),
            Self::Ed25519(pair) => pair.sign(message).as_ref().to_vec(),
        })
    }
}

/// Returns the private JWKs of a new deployment: RSA with 2,048 bits, and P-256.
pub fn generate_signing_keys() -> anyhow::Result<Vec<Value>> {
    Ok(vec![generate_rsa_key()?, generate_ecdsa_key()?])
}

pub fn generate_ecdsa_key() -> anyhow::Result<Value> {
    let pair = EcdsaKeyPair::generate(ECDSA)?;
    let (x, y) = pair.public_key().as_ref()[1..].split_at(32);
    let [x, y, d] = [x, y, pair.private_key().as_be_bytes()?.as_ref()].map(encode_base64url);
    Ok(json!({ "kty": "EC", "crv": "P-256", "x": x, "y": y, "d": d }))
}

fn generate_rsa_key() -> anyhow::Result<Value> {
    // aws-lc exports an RSA key only as PKCS #8.
    let document = rsa::KeyPair::generate(rsa::KeySize::Rsa2048)?.as_der()?;
    let private_key = yasna::parse_der(document.as_ref(), |reader| {
        reader.read_sequence(|fields| {
            let (_version, _algorithm) = (fields.next().read_der()?, fields.next().read_der()?);
            fields.next().read_bytes()
        })
    })?;
    let integers = yasna::parse_der(&private_key, |reader| {
        reader.collect_sequence_of(|field| Ok(field.read_bigint_bytes()?.0))
    })?;
    let mut jwk = json!({ "kty": "RSA" });
    for (name, bytes) in RSA_MEMBERS.iter().zip(integers.iter().skip(1)) {
        jwk[name] = json!(encode_base64url(bytes.strip_prefix(&[0]).unwrap_or(bytes)));
    }
    Ok(jwk)
}
