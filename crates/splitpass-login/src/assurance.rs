//! How strongly a user has authenticated, as `acr` and `amr` tell an application.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::de::value::StrDeserializer;
use serde::ser::SerializeMap as _;
use serde::{Deserialize, Serialize, Serializer};

/// The database stores its name, and sealed tokens its index.
#[derive(
    BorshDeserialize,
    BorshSerialize,
    Clone,
    Copy,
    Debug,
    Deserialize,
    PartialEq,
    Serialize,
    strum::EnumString,
    strum::IntoStaticStr,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum FactorKind {
    /// Any WebAuthn credential, also one on a security key.
    Passkey,
    Totp,
    BackupCodes,
}

/// A value of `acr`. Each level includes the lower ones.
#[derive(
    BorshDeserialize,
    BorshSerialize,
    Clone,
    Copy,
    Debug,
    Default,
    Deserialize,
    Eq,
    Ord,
    PartialEq,
    PartialOrd,
    Serialize,
)]
pub enum Level {
    #[default]
    #[serde(rename = "urn:splitpass:acr:password")]
    Password,
    #[serde(rename = "urn:splitpass:acr:mfa")]
    MultiFactor,
    /// From OpenID Connect EAP ACR Values 1.0.
    #[serde(rename = "phr")]
    PhishingResistant,
}

/// What a grant's tokens say about their login. It serializes as the claims `acr` and `amr`.
#[derive(BorshDeserialize, BorshSerialize, Clone, Copy, Debug, Default, PartialEq)]
pub struct Assurance {
    /// What the user has shown beside the password.
    pub factor: Option<FactorKind>,
    /// It is below the level of `factor` if the request named only lower levels.
    pub acr: Level,
}

impl FactorKind {
    pub fn get_level(self) -> Level {
        match self {
            Self::Passkey => Level::PhishingResistant,
            Self::Totp | Self::BackupCodes => Level::MultiFactor,
        }
    }
}

impl Level {
    pub const ALL: [Self; 3] = [Self::Password, Self::MultiFactor, Self::PhishingResistant];

    /// Returns the level of a login with the password and `factor`.
    pub fn from_factor(factor: Option<FactorKind>) -> Self {
        factor.map_or(Self::Password, FactorKind::get_level)
    }

    pub fn parse(acr: &str) -> Option<Self> {
        Deserialize::deserialize(StrDeserializer::<serde::de::value::Error>::new(acr)).ok()
    }
}

impl Serialize for Assurance {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // RFC 8176. Without an attestation, a key is not known to be in hardware, so it is `pop`.
        let methods: &[&str] = match self.factor {
            None => &["pwd"],
            Some(FactorKind::Passkey) => &["pwd", "pop", "mfa"],
            Some(FactorKind::Totp | FactorKind::BackupCodes) => &["pwd", "otp", "mfa"],
        };
        let mut claims = serializer.serialize_map(Some(2))?;
        claims.serialize_entry("acr", &self.acr)?;
        claims.serialize_entry("amr", methods)?;
        claims.end()
    }
}
