//! A challenge that needs no store: its nonce holds its state, and its key derives from its nonce.
//!
//! Whoever forges or changes a nonce lacks its public key, and so cannot compute a proof for it.

use std::time::Duration;

use crate::challenge::{ChallengeOrigin, VerifierId};
use crate::clock::ClockReading;
use crate::{ExchangeKey, Nonce, SymmetricKey, Timestamp};

const TIME_BYTES: usize = 6;
/// The wall time and the monotonic time in milliseconds, and the start of the verifier's id.
const STATE_BYTES: usize = 2 * TIME_BYTES + 8;
/// The state and eight random bytes. The rest is a MAC, which selects among several secrets.
const BODY_BYTES: usize = STATE_BYTES + 8;

/// A nonce that one of the secrets has issued.
pub(crate) struct DerivedChallenge<'a> {
    pub nonce: Nonce,
    secret: &'a SymmetricKey,
}

impl<'a> DerivedChallenge<'a> {
    pub fn new(
        secret: &'a SymmetricKey,
        ChallengeOrigin { issuer, creation }: ChallengeOrigin,
        mut bytes: [u8; 32],
    ) -> Self {
        let times = [creation.wall_time.0, creation.monotonic_time.as_millis() as u64];
        let times = times.iter().flat_map(|time| time.to_be_bytes().into_iter().skip(2));
        for (byte, value) in bytes[..STATE_BYTES].iter_mut().zip(times.chain(issuer)) {
            *byte = value;
        }
        Self { nonce: add_mac(secret, Nonce(bytes)), secret }
    }

    pub fn parse(nonce: Nonce, secrets: &'a [SymmetricKey]) -> Option<Self> {
        let secret = secrets.iter().find(|secret| add_mac(secret, nonce) == nonce)?;
        Some(Self { nonce, secret })
    }

    pub fn derive_key(&self) -> ExchangeKey {
        let seed = self.secret.derive("splitpass/7/challenge-key", &[&self.nonce.0]);
        ExchangeKey::from_seed(seed.expose_secret())
    }

    /// The issuer is `verifier` if their ids start alike.
    pub fn read_origin(&self, verifier: VerifierId) -> ChallengeOrigin {
        let mut issuer = verifier;
        issuer[..8].copy_from_slice(&self.nonce.0[2 * TIME_BYTES..STATE_BYTES]);
        let monotonic_time = Duration::from_millis(read_time(&self.nonce.0[TIME_BYTES..]));
        let creation = ClockReading { wall_time: read_creation_time(&self.nonce), monotonic_time };
        ChallengeOrigin { issuer, creation }
    }
}

/// Returns when [`crate::Verifier::derive_challenge`] issued the nonce of a verified login.
pub fn read_creation_time(nonce: &Nonce) -> Timestamp {
    Timestamp(read_time(&nonce.0))
}

fn read_time(bytes: &[u8]) -> u64 {
    bytes[..TIME_BYTES].iter().fold(0, |time, byte| time << 8 | u64::from(*byte))
}

fn add_mac(secret: &SymmetricKey, Nonce(mut bytes): Nonce) -> Nonce {
    let (body, tag) = bytes.split_at_mut(BODY_BYTES);
    let mac = secret.compute_mac("splitpass/7/challenge-nonce", &[body]);
    tag.copy_from_slice(&mac.0[..tag.len()]);
    Nonce(bytes)
}
