//! What a verifier stores for a challenge, and whether the operators' lease still covers it.

use std::time::Duration;

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use splitpass_crypto::Zeroizing;
use splitpass_protocol::encoding::{decode, encode, hash_with_domain};

use crate::clock::ClockReading;
use crate::{ExchangeKey, LEASE_DURATION, Nonce};

/// How long a verifier accepts a login for a challenge.
pub const CHALLENGE_LIFETIME: Duration = Duration::from_secs(300);
/// The random bytes of a challenge's nonce. The others are a hash of them.
const RANDOM_NONCE_BYTES: usize = 24;
/// Allows for the rates and the resolution of the verifier's and the operators' clocks.
const LEASE_MARGIN: Duration = Duration::from_millis(50);

/// Random, and different for each [`crate::Verifier::new`].
pub(crate) type VerifierId = [u8; 16];

pub(crate) struct StoredChallenge {
    pub key: ExchangeKey,
    pub origin: ChallengeOrigin,
}

/// Who issued a challenge, and when.
#[derive(Clone, Copy)]
pub(crate) struct ChallengeOrigin {
    pub issuer: VerifierId,
    /// On the issuer's clocks, before anyone else knew the nonce.
    pub creation: ClockReading,
}

/// Returns the nonce of a challenge, with the first [`RANDOM_NONCE_BYTES`] of `bytes`.
pub(crate) fn build_challenge_nonce(mut bytes: [u8; 32]) -> Nonce {
    let (random_bytes, tag) = bytes.split_at_mut(RANDOM_NONCE_BYTES);
    let digest = hash_with_domain("splitpass/4/challenge-nonce", &&*random_bytes);
    tag.copy_from_slice(&digest.0[..tag.len()]);
    Nonce(bytes)
}

/// Returns whether a verifier issued `nonce`, also after its challenge is used or has expired.
pub(crate) fn is_challenge_nonce(nonce: &Nonce) -> bool {
    build_challenge_nonce(nonce.0) == *nonce
}

impl StoredChallenge {
    pub fn encode(&self) -> Zeroizing<String> {
        let ChallengeOrigin { issuer, creation } = self.origin;
        let ClockReading { wall_time, monotonic_time } = creation;
        let fields = (self.key.expose_seed(), issuer, wall_time, monotonic_time.as_millis() as u64);
        Zeroizing::new(URL_SAFE_NO_PAD.encode(&*Zeroizing::new(encode(&fields))))
    }

    pub fn decode(text: &str) -> Option<Self> {
        let bytes = Zeroizing::new(URL_SAFE_NO_PAD.decode(text).ok()?);
        let (seed, issuer, wall_time, monotonic_ms) = decode(&bytes).ok()?;
        let creation =
            ClockReading { wall_time, monotonic_time: Duration::from_millis(monotonic_ms) };
        let origin = ChallengeOrigin { issuer, creation };
        Some(Self { key: ExchangeKey::from_seed(&Zeroizing::new(seed)), origin })
    }
}

impl ChallengeOrigin {
    /// Returns whether the challenge is older than [`CHALLENGE_LIFETIME`]. A store may keep it longer.
    pub fn is_expired(&self, verifier: VerifierId, now: ClockReading) -> bool {
        now.wall_time.saturating_duration_since(self.creation.wall_time) > CHALLENGE_LIFETIME
            || verifier == self.issuer && self.creation.get_monotonic_age(now) > CHALLENGE_LIFETIME
    }

    /// Returns for how long each operator that signed this challenge's nonce still withholds the
    /// acknowledgement of a later password: it signed after `creation`, and waits for a lease.
    pub fn get_remaining_lease(
        &self,
        verifier: VerifierId,
        now: ClockReading,
        max_skew: Duration,
    ) -> Duration {
        let age = match verifier == self.issuer {
            true => self.creation.get_max_age(now),
            false => now.wall_time.abs_diff(self.creation.wall_time).saturating_add(max_skew),
        };
        (LEASE_DURATION - LEASE_MARGIN).saturating_sub(age)
    }
}
