//! Registration grants, as a registrar issues them and a user presents them.

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use rand_core::CryptoRng;
use splitpass_crypto::SigningKey;
use splitpass_protocol::context::build_grant_input;
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::RegistrationGrant;
use splitpass_protocol::{ClusterId, Timestamp};
use zeroize::Zeroizing;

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
        let bytes = Zeroizing::new(encode(&(self.public, self.holder_key.expose_seed())));
        Zeroizing::new(URL_SAFE_NO_PAD.encode(&*bytes))
    }

    /// Reverses [`Self::expose_text`], ignoring a byte-order mark and surrounding white space.
    pub fn parse(text: &str) -> Result<Self, InputError> {
        let mut bytes = Zeroizing::new([0; 256]);
        let text = text.trim_start_matches('\u{feff}').trim();
        let (public, seed): (_, [u8; 32]) = (URL_SAFE_NO_PAD.decode_slice(text, &mut *bytes).ok())
            .and_then(|length| decode(&bytes[..length]).ok())
            .ok_or(InputError::MalformedGrant)?;
        Ok(Self { public, holder_key: SigningKey::from_seed(&Zeroizing::new(seed)) })
    }
}
