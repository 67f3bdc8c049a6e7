//! The scopes of OpenID Connect.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools as _;

/// A set of the scopes that the service knows.
#[derive(BorshDeserialize, BorshSerialize, Clone, Copy, Debug, Default, PartialEq)]
pub struct Scopes(u8);

impl Scopes {
    pub const OPENID: Self = Self(1);
    pub const EMAIL: Self = Self(2);
    pub const OFFLINE_ACCESS: Self = Self(4);
    pub const ALL: Self = Self(7);
    const NAMES: [(&str, Self); 3] = [
        ("openid", Self::OPENID),
        ("email", Self::EMAIL),
        ("offline_access", Self::OFFLINE_ACCESS),
    ];

    /// Ignores unknown names (OpenID Connect Core, section 3.1.2.1).
    pub fn parse(text: &str) -> Self {
        let find_scope = |name| Self::NAMES.into_iter().find(|(known, _)| *known == name);
        let scopes = text.split_ascii_whitespace().filter_map(find_scope);
        Self(scopes.fold(0, |bits, (_, scope)| bits | scope.0))
    }

    pub fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn remove(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn list_names(self) -> impl Iterator<Item = &'static str> {
        Self::NAMES.into_iter().filter(move |(_, it)| self.contains(*it)).map(|(name, _)| name)
    }
}

impl fmt::Display for Scopes {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.list_names().format(" ").fmt(formatter)
    }
}
