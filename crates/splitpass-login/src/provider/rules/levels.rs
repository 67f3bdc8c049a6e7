//! `acr_values` (OpenID Connect Core, section 3.1.2.1).

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools as _;
use serde_json::Value;

use super::clients::Client;
use super::error::OAuthCode::{InvalidRequest, UnmetAuthenticationRequirements};
use super::error::Result;
use super::parameters::Parameters;
use crate::assurance::{Assurance, FactorKind, Level};

/// The levels that a request accepts, in ascending order. Without any, it accepts all.
#[derive(BorshDeserialize, BorshSerialize, Clone)]
pub struct RequestedLevels(Vec<Level>);

impl RequestedLevels {
    /// An unknown value is a level that no session meets.
    pub fn parse(parameters: &Parameters, client: &Client) -> Result<Self> {
        refuse_claimed_level(parameters)?;
        let mut levels = client.default_acr_values.clone();
        if let Some(text) = parameters.find("acr_values")? {
            levels = text.split_ascii_whitespace().filter_map(Level::parse).collect();
            let description = "acr_values has none of acr_values_supported";
            UnmetAuthenticationRequirements.require(!levels.is_empty(), description)?;
        }
        Ok(Self(levels.into_iter().sorted().dedup().collect()))
    }

    /// Returns the lowest level that satisfies both the request and `client`.
    pub fn get_minimum(&self, client: &Client) -> Level {
        self.0.first().copied().unwrap_or_default().max(client.minimum_acr)
    }

    /// `acr` is the highest requested level that is met, because clients compare it for equality.
    pub fn describe_login(&self, factor: Option<FactorKind>) -> Assurance {
        let level = Level::from_factor(factor);
        Assurance { factor, acr: self.0.iter().copied().rfind(|it| *it <= level).unwrap_or(level) }
    }
}

/// The parameter `claims` has no effect, so a client that requires a level with it would get a lower
/// one (OpenID Connect Core, section 5.5.1.1).
fn refuse_claimed_level(parameters: &Parameters) -> Result<()> {
    let Some(text) = parameters.find("claims")? else { return Ok(()) };
    let claims: Value =
        serde_json::from_str(text).map_err(|_| InvalidRequest.describe("claims is not JSON"))?;
    let acr = &claims["id_token"]["acr"];
    let has_level = !acr["value"].is_null() || !acr["values"].is_null();
    UnmetAuthenticationRequirements
        .require(!has_level, "claims cannot name a level: send acr_values")
}
