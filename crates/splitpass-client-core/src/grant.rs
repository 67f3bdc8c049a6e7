//! Registration grants, as a registrar issues them and a user presents them.

use rand_core::CryptoRng;
use splitpass_crypto::SigningKey;
use splitpass_protocol::context::build_grant_input;
use splitpass_protocol::message::RegistrationGrant;
use splitpass_protocol::{ClusterId, Timestamp};
use zeroize::Zeroizing;

use super::ticket::{decode_text, encode_text};
use super::{InputError, Username};

/// Permission to register one free username. It is a secret: whoever holds it can take the name.
#[derive(Clone, Debug)]
pub struct Grant {
    pub(super) public: RegistrationGrant,
    pub(super) holder_key: SigningKey,
}

impl Grant {
    /// Signs a grant for `username`. `cluster.json` must list `registrar_key` under `registrars`.
    pub fn issue(
        cluster_id: &ClusterId,
        username: &Username,
        registrar_key: &SigningKey,
        expiry: Timestamp,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Self {
        let holder_key = SigningKey::generate(rng);
        let (account, holder) = (username.derive_account(cluster_id), holder_key.get_public_key());
        let signature =
            registrar_key.sign(&build_grant_input(cluster_id, &account, &holder, expiry));
        let registrar = registrar_key.get_public_key();
        Self { public: RegistrationGrant { registrar, holder, expiry, signature }, holder_key }
    }

    /// Returns the grant as base64url text, to send to the user over a confidential channel.
    pub fn expose_text(&self) -> Zeroizing<String> {
        encode_text(&self.public, &self.holder_key)
    }

    /// Reverses [`Self::expose_text`], ignoring a byte-order mark and surrounding white space.
    pub fn parse(text: &str) -> Result<Self, InputError> {
        let (public, holder_key) = decode_text(text).ok_or(InputError::MalformedGrant)?;
        Ok(Self { public, holder_key })
    }
}
