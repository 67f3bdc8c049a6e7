//! The parameters of a query or a form.

use std::borrow::Cow;

use super::error::{OAuthCode, Result};

/// A parameter without a value counts as absent (RFC 6749, section 3.1).
pub struct Parameters<'a>(Vec<(Cow<'a, str>, Cow<'a, str>)>);

impl<'a> Parameters<'a> {
    pub fn parse(encoded: &'a [u8]) -> Self {
        Self(form_urlencoded::parse(encoded).filter(|(_, value)| !value.is_empty()).collect())
    }

    pub fn list(&self, name: &'static str) -> impl Iterator<Item = &str> {
        self.0.iter().filter(move |(key, _)| key == name).map(|(_, value)| &**value)
    }

    /// Fails if `name` is repeated.
    pub fn find(&self, name: &'static str) -> Result<Option<&str>> {
        let mut values = self.list(name);
        match (values.next(), values.next()) {
            (value, None) => Ok(value),
            _ => Err(OAuthCode::InvalidRequest.describe(format!("{name} is repeated"))),
        }
    }

    pub fn require(&self, name: &'static str) -> Result<&str> {
        let value = self.find(name)?;
        value.ok_or_else(|| OAuthCode::InvalidRequest.describe(format!("{name} is missing")))
    }
}
