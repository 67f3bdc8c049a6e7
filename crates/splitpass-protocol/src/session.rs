//! The session token, and the session key and proof that a client and an application derive.

use std::marker::PhantomData;
use std::time::Duration;

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::de::value::MapAccessDeserializer;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use splitpass_crypto::{Digest, Element, Signature, SymmetricKey};

use crate::encoding::encode_with_domain;
use crate::statement::{Certified, OperatorSignature, SessionClaims};
use crate::{Nonce, OperatorIndex, THRESHOLD};

/// How long after it signs a session an operator withholds the acknowledgement of a write that ends
/// the session's password. A verifier asks no operator while its challenge is younger than this.
pub const LEASE_DURATION: Duration = Duration::from_secs(3);

/// The longest accepted [`Token::payload`] or [`TokenSignature::protected`].
const MAX_SEGMENT_BYTES: usize = 4096;
const PROOF_LABEL: &str = "splitpass/1/proof";

/// An application's one-time nonce and public key. It is not secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Challenge {
    /// The application that claims to have issued it. A client compares this with its own setting.
    pub audience: String,
    /// Random, so the operators signed a token that holds it after the challenge was created.
    pub nonce: Nonce,
    /// The application's key for this login only.
    pub public_key: Element,
}

/// A JWS in general JSON serialization (RFC 7515) with three operators' EdDSA signatures.
///
/// Operators see tokens, so a token proves nothing without the proof of [`compute_proof`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Token {
    /// The base64url JSON of the [`SessionClaims`].
    pub payload: String,
    /// One signature per operator.
    pub signatures: [TokenSignature; THRESHOLD],
}

/// One signature of a [`Token`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct TokenSignature {
    /// The base64url of `{"alg":"EdDSA","kid":"OPERATOR.KEY_EPOCH"}`.
    pub protected: String,
    /// The base64url Ed25519 signature.
    pub signature: String,
}

/// The named member of a [`Token`] is not in the one encoding that operators produce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the token's \"{0}\" member is malformed")]
pub struct MalformedToken(pub &'static str);

/// Derives the session key from the Diffie-Hellman of the client's and the application's keys.
pub fn derive_session_key(
    shared_secret: &SymmetricKey,
    application_key: &Element,
    claims: &SessionClaims,
) -> SymmetricKey {
    shared_secret.derive("splitpass/1/session-key", &[&application_key.0, &encode_claims(claims)])
}

/// Returns the MAC that shows an application that its peer holds `session_key`.
pub fn compute_proof(session_key: &SymmetricKey) -> Digest {
    session_key.compute_mac(PROOF_LABEL, &[])
}

/// Compares `proof` with [`compute_proof`] in constant time.
#[must_use]
pub fn verify_proof(session_key: &SymmetricKey, proof: &Digest) -> bool {
    session_key.verify_mac(PROOF_LABEL, &[], proof)
}

impl Token {
    /// Encodes signed claims.
    pub fn encode(certified: &Certified<SessionClaims>) -> Self {
        let signatures = certified.signatures.map(|signature| TokenSignature {
            protected: SessionClaims::encode_protected_header(
                signature.operator,
                signature.key_epoch,
            ),
            signature: URL_SAFE_NO_PAD.encode(signature.signature.0),
        });
        Self { payload: certified.statement.encode_payload(), signatures }
    }

    /// Reverses [`Self::encode`], and rejects every other encoding. It verifies no signature.
    pub fn decode(&self) -> Result<Certified<SessionClaims>, MalformedToken> {
        let statement = decode_segment(&self.payload)
            .and_then(|bytes| {
                serde_json::from_str::<SessionClaims>(str::from_utf8(&bytes).ok()?).ok()
            })
            .filter(|claims| claims.encode_payload() == self.payload)
            .ok_or(MalformedToken("payload"))?;
        let [first, second, third] = self.signatures.each_ref().map(TokenSignature::decode);
        Ok(Certified { statement, signatures: [first?, second?, third?] })
    }
}

impl<'de> Deserialize<'de> for Token {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Members {
            payload: String,
            signatures: [TokenSignature; THRESHOLD],
        }
        let Members { payload, signatures } =
            deserializer.deserialize_map(ObjectVisitor(PhantomData))?;
        Ok(Self { payload, signatures })
    }
}

impl<'de> Deserialize<'de> for TokenSignature {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Members {
            protected: String,
            signature: String,
        }
        let Members { protected, signature } =
            deserializer.deserialize_map(ObjectVisitor(PhantomData))?;
        Ok(Self { protected, signature })
    }
}

/// Reads the struct `T` only from an object. Its derived implementation also accepts an array.
struct ObjectVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for ObjectVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<T, A::Error> {
        T::deserialize(MapAccessDeserializer::new(map))
    }
}

impl TokenSignature {
    fn decode(&self) -> Result<OperatorSignature, MalformedToken> {
        let (operator, key_epoch) = self.decode_key_id().ok_or(MalformedToken("protected"))?;
        let signature = decode_segment(&self.signature)
            .and_then(|bytes| bytes.try_into().ok())
            .ok_or(MalformedToken("signature"))?;
        Ok(OperatorSignature { operator, key_epoch, signature: Signature(signature) })
    }

    fn decode_key_id(&self) -> Option<(OperatorIndex, u32)> {
        let header = String::from_utf8(decode_segment(&self.protected)?).ok()?;
        let key_id = header.strip_prefix(r#"{"alg":"EdDSA","kid":""#)?.strip_suffix(r#""}"#)?;
        let (operator, key_epoch) = key_id.split_once('.')?;
        let operator = OperatorIndex::try_from(operator.parse::<u8>().ok()?).ok()?;
        let key_epoch = key_epoch.parse().ok()?;
        (SessionClaims::encode_protected_header(operator, key_epoch) == self.protected)
            .then_some((operator, key_epoch))
    }
}

fn decode_segment(segment: &str) -> Option<Vec<u8>> {
    (segment.len() <= MAX_SEGMENT_BYTES).then(|| URL_SAFE_NO_PAD.decode(segment).ok())?
}

fn encode_claims(claims: &SessionClaims) -> Vec<u8> {
    let mut bytes = encode_with_domain("splitpass/1/claims", claims);
    // Without the tag of the last field, these are the bytes of format version 1.
    if claims.provider_reset_version.is_none() {
        bytes.pop();
    }
    bytes
}

#[cfg(test)]
mod tests {
    use rand_chacha::rand_core::SeedableRng as _;

    use super::*;

    #[test]
    fn claims_without_a_reset_keep_the_encodings_of_version_1() {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let claims = SessionClaims {
            provider_reset_version: None,
            ..splitpass_fixtures::generate_value(rng)
        };
        let fields = (
            (
                claims.cluster_id,
                claims.subject,
                &claims.audience,
                claims.issued_at,
                claims.expires_at,
            ),
            (claims.attempt, claims.nonce, claims.client_key, claims.account),
            (claims.version, claims.generation, claims.epochs),
        );
        assert_eq!(encode_claims(&claims), encode_with_domain("splitpass/1/claims", &fields));
        assert!(!serde_json::to_string(&claims).expect("no map has keys").contains("\"rst\""));
    }
}
