//! Parameters that all operators share.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use splitpass_crypto::{
    Argon2Profile, CryptoError, Element, PublicSigningKey, VerifyingKey, validate_element,
};

use super::TicketSettings;
use super::error::{ClusterError, ensure_valid};
use crate::encoding::{read_extension, write_extension};
use crate::message::MAX_AUDIENCE_BYTES;
use crate::ticket::Action;

/// Parameters that all operators share. Changing them needs three operators' signatures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// Number of partitions, fixed at setup.
    pub partition_count: u16,
    /// L: unconfirmed attempts per account and operator.
    pub guess_limit: u32,
    /// Length of the sliding window of the guess limit, fixed at setup.
    pub guess_window_s: u32,
    /// Validity period of a session token.
    pub token_lifetime_s: u32,
    /// The profiles that a credential may name by index. Updates may only append.
    pub argon2_profiles: Vec<Argon2Profile>,
    /// Index of the profile for new credentials.
    pub current_argon2_profile: u8,
    /// The fewest characters of a new password. Clients enforce it: operators never see passwords.
    pub min_password_length: u16,
    /// Who may register a free username.
    pub sign_up: SignUp,
    /// The provider's keys, which sign tickets.
    pub registrars: Vec<PublicSigningKey>,
    /// What the registrars may do beyond registration.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tickets: Option<TicketSettings>,
    /// Applications' static public keys, by audience.
    pub applications: BTreeMap<String, Element>,
}

/// Who may register a free username.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum SignUp {
    /// Only the holder of a registrar's `register` ticket.
    Grant,
    /// Anyone.
    Open,
}

impl BorshSerialize for Settings {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let limits = (self.guess_limit, self.guess_window_s, self.token_lifetime_s);
        let argon2 = (&self.argon2_profiles, self.current_argon2_profile);
        let fields = (self.partition_count, limits, argon2, self.min_password_length);
        borsh::to_writer(&mut *writer, &fields)?;
        write_extension(writer, &self.tickets, &self.sign_up)?;
        borsh::to_writer(writer, &(&self.registrars, &self.applications))
    }
}

impl BorshDeserialize for Settings {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (partition_count, guess_limit, guess_window_s, token_lifetime_s) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (argon2_profiles, current_argon2_profile, min_password_length) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (tickets, sign_up) = read_extension(reader)?;
        let registrars = BorshDeserialize::deserialize_reader(reader)?;
        // The map's own decoder sorts and builds in bulk, which would add 3 KB to the npm package.
        let mut applications = BTreeMap::new();
        for _ in 0..u32::deserialize_reader(reader)? {
            let (audience, key) = BorshDeserialize::deserialize_reader(reader)?;
            applications.insert(audience, key);
        }
        Ok(Self {
            partition_count,
            guess_limit,
            guess_window_s,
            token_lifetime_s,
            argon2_profiles,
            current_argon2_profile,
            min_password_length,
            sign_up,
            registrars,
            tickets,
            applications,
        })
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            partition_count: 4096,
            guess_limit: 12,
            guess_window_s: 3600,
            token_lifetime_s: 300,
            argon2_profiles: vec![Argon2Profile::DEFAULT],
            current_argon2_profile: 0,
            min_password_length: 8,
            sign_up: SignUp::Grant,
            registrars: Vec::new(),
            tickets: None,
            applications: BTreeMap::new(),
        }
    }
}

impl Settings {
    /// The audience of a login that names none.
    pub const DEFAULT_AUDIENCE: &str = "default";

    /// Returns the length of the sliding window of the guess limit.
    pub fn get_guess_window(&self) -> Duration {
        Duration::from_secs(self.guess_window_s.into())
    }

    /// Returns how far a login's timestamp may be from an operator's time.
    pub fn get_context_lifetime(&self) -> Duration {
        Duration::from_secs(30).min(self.get_guess_window() / 12)
    }

    /// Returns how long an attempt counts against the guess limit after its latest answer.
    pub fn get_attempt_lifetime(&self) -> Duration {
        self.get_guess_window() + 3 * self.get_context_lifetime()
    }

    /// Returns the validity period of a session token.
    pub fn get_token_lifetime(&self) -> Duration {
        Duration::from_secs(self.token_lifetime_s.into())
    }

    /// Returns the pinned profile at `index`.
    pub fn get_argon2_profile(&self, index: u8) -> Option<&Argon2Profile> {
        self.argon2_profiles.get(usize::from(index))
    }

    /// Checks every value's range.
    pub fn validate(&self) -> Result<(), ClusterError> {
        for (name, value, range) in [
            ("partition_count", self.partition_count.into(), 1..=16_384),
            ("guess_limit", self.guess_limit, 1..=10_000),
            ("min_password_length", self.min_password_length.into(), 1..=128),
            ("guess_window_s", self.guess_window_s, 1..=30 * 86_400),
            ("token_lifetime_s", self.token_lifetime_s, 1..=30 * 86_400),
        ] {
            ensure_valid!(
                range.contains(&value),
                "{name} is {value}; it must be from {} to {}",
                range.start(),
                range.end()
            );
        }
        ensure_valid!(
            self.get_argon2_profile(self.current_argon2_profile).is_some(),
            "current_argon2_profile is {}, but argon2_profiles has {} elements",
            self.current_argon2_profile,
            self.argon2_profiles.len()
        );
        for profile in &self.argon2_profiles {
            profile.validate().map_err(name_field("argon2_profiles"))?;
        }
        for registrar in &self.registrars {
            VerifyingKey::parse(registrar).map_err(name_field("registrars"))?;
        }
        for (audience, key) in &self.applications {
            ensure_valid!(
                (1..=MAX_AUDIENCE_BYTES).contains(&audience.len()),
                "the audience {audience:?} must have 1 to {MAX_AUDIENCE_BYTES} bytes"
            );
            validate_element(key, "public key").map_err(name_field("applications"))?;
        }
        self.validate_tickets()
    }

    /// Checks that stored credentials and attempts keep their meaning under `next`.
    pub fn validate_successor(&self, next: &Self) -> Result<(), ClusterError> {
        next.validate()?;
        ensure_valid!(
            next.partition_count == self.partition_count,
            "partition_count cannot change from {}",
            self.partition_count
        );
        ensure_valid!(
            next.guess_window_s == self.guess_window_s,
            "guess_window_s cannot change from {}",
            self.guess_window_s
        );
        ensure_valid!(
            next.argon2_profiles.starts_with(&self.argon2_profiles),
            "argon2_profiles may only be appended to, because credentials name them by index"
        );
        ensure_valid!(
            !next.is_change_ticket_required() || next.has_action(Action::Change),
            "tickets.require_change is true, but no registrar has the action change"
        );
        Ok(())
    }
}

pub(super) fn name_field(field: &'static str) -> impl Fn(CryptoError) -> ClusterError {
    move |error| ClusterError::InvalidValue(format!("{field}: {error}"))
}
