//! What a verifier stores for a challenge, and whether the operators' lease still covers it.

use std::time::Duration;

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use splitpass_crypto::Zeroizing;
use splitpass_protocol::encoding::{decode, encode};

use crate::clock::ClockReading;
use crate::{ExchangeKey, LEASE_DURATION};

/// Allows for the rates and the resolution of the verifier's and the operators' clocks.
const LEASE_MARGIN: Duration = Duration::from_millis(50);

/// Random, and different for each [`crate::Verifier::new`].
pub(crate) type VerifierId = [u8; 16];

pub(crate) struct StoredChallenge {
    pub key: ExchangeKey,
    pub issuer: VerifierId,
    /// On the issuer's clocks, before anyone else knew the nonce.
    pub creation: ClockReading,
}

impl StoredChallenge {
    pub fn encode(&self) -> Zeroizing<String> {
        let ClockReading { wall_time, monotonic_time } = self.creation;
        let fields =
            (self.key.expose_seed(), self.issuer, wall_time, monotonic_time.as_millis() as u64);
        Zeroizing::new(URL_SAFE_NO_PAD.encode(&*Zeroizing::new(encode(&fields))))
    }

    pub fn decode(text: &str) -> Option<Self> {
        let bytes = Zeroizing::new(URL_SAFE_NO_PAD.decode(text).ok()?);
        let (seed, issuer, wall_time, monotonic_ms) = decode(&bytes).ok()?;
        let creation =
            ClockReading { wall_time, monotonic_time: Duration::from_millis(monotonic_ms) };
        Some(Self { key: ExchangeKey::from_seed(&Zeroizing::new(seed)), issuer, creation })
    }

    /// Returns whether each operator that signed this challenge's nonce still withholds the
    /// acknowledgement of a later password: it signed after `creation`, and waits for a lease.
    pub fn is_leased(&self, verifier: VerifierId, now: ClockReading, max_skew: Duration) -> bool {
        let age = match verifier == self.issuer {
            true => self.creation.get_max_age(now),
            false => now.wall_time.abs_diff(self.creation.wall_time).saturating_add(max_skew),
        };
        age < LEASE_DURATION - LEASE_MARGIN
    }
}
