//! What a row says about its user's access, beside the password.
//!
//! Every column has a [`Rule`] or is refused, because an unknown one may hold a ban or a second factor.

use std::collections::HashSet;
use std::time::Duration;

use crate::factors::{Credentials, ExportedFactor, select_factors};
use crate::rules::{Rule, find_rule};
use crate::values::{is_later_than, is_null, is_set, parse_boolean};
use crate::{FormatError, keycloak};

/// An error quotes at most this many characters of a column's name.
const MAX_NAME_LENGTH: usize = 64;
const ACTIVE_STATUSES: [&str; 4] = ["active", "enabled", "approved", "confirmed"];
const BANNED_STATUSES: [&str; 8] =
    ["banned", "blocked", "deactivated", "deleted", "disabled", "inactive", "locked", "suspended"];

/// The inputs of the decision about a user's access, other than the row.
#[derive(Clone, Debug)]
pub struct AccessRules {
    /// The columns that count as absent, in any case. `requiredActions` includes
    /// `requiredActions.VERIFY_EMAIL`. An id, a hash or an address is read regardless.
    pub ignored_columns: Vec<String>,
    /// The current time since 1970, with which the end of a ban is compared.
    pub unix_time: Duration,
    /// Whether the login service will check Keycloak's second factors. Otherwise each rejects its row.
    pub imports_factors: bool,
}

impl AccessRules {
    /// Returns the factors that are imported, and removes the `members` that announce them.
    pub(crate) fn extract_factors(
        &self,
        members: &mut Vec<(String, String)>,
        credentials: Credentials,
    ) -> Result<Vec<ExportedFactor>, FormatError> {
        let mut factors = select_factors(credentials);
        factors.retain(|factor| !self.is_ignored(&factor.column));
        if let Some(factor) = factors.first().filter(|_| !self.imports_factors) {
            return Err(FormatError::ImportableFactor(factor.column.clone()));
        }
        let columns: HashSet<_> = factors.iter().map(|factor| &factor.column).collect();
        members.retain(|(name, _)| !columns.contains(name));
        Ok(factors)
    }

    /// Returns whether the user with these names and values is suspended.
    pub(crate) fn check_members(&self, members: &[(String, String)]) -> Result<bool, FormatError> {
        let names = members.iter().map(|(name, _)| name.as_str());
        self.check_names(names)?;
        let mut is_suspended = false;
        for (name, text) in members.iter().filter(|(name, _)| !self.is_ignored(name)) {
            if let Some(rule) = find_rule(name) {
                is_suspended |= self.has_ban(rule, name, text.trim())?;
            }
        }
        Ok(is_suspended)
    }

    /// Fails with all `names` that are neither known nor ignored.
    pub(crate) fn check_names<'a>(
        &self,
        names: impl Iterator<Item = &'a str>,
    ) -> Result<(), FormatError> {
        let unknown_names =
            names.filter(|name| find_rule(name).is_none() && !self.is_ignored(name));
        match unknown_names.map(escape_name).collect::<Vec<_>>() {
            names if names.is_empty() => Ok(()),
            names => Err(FormatError::UnknownColumns(names.join(","))),
        }
    }

    fn is_ignored(&self, name: &str) -> bool {
        let parent = name.split_once('.').map_or(name, |(parent, _)| parent);
        (self.ignored_columns.iter().map(|ignored| ignored.trim()))
            .any(|it| it.eq_ignore_ascii_case(name) || it.eq_ignore_ascii_case(parent))
    }

    fn has_ban(&self, rule: Rule, name: &str, text: &str) -> Result<bool, FormatError> {
        let has_status =
            |statuses: &[&str]| statuses.iter().any(|it| it.eq_ignore_ascii_case(text));
        match rule {
            Rule::Unrelated | Rule::UnrelatedObject => Ok(false),
            Rule::Attributes => {
                Ok(serde_json::from_str(text).is_ok_and(|it| keycloak::has_ban(&it, false)))
            }
            Rule::Roles => {
                let mut names = text.split(|it| "\"',;|/ []{}".contains(it));
                Ok(names.any(|name| BANNED_STATUSES.iter().any(|it| it.eq_ignore_ascii_case(name))))
            }
            // The source may test `active` or `active IS NOT FALSE`, which differ for null.
            Rule::BanIf(false) | Rule::Status if is_null(text) => {
                Err(FormatError::NullState(escape_name(name)))
            }
            _ if is_null(text) => Ok(false),
            Rule::BanIf(banned_value) => match parse_boolean(text) {
                Some(value) => Ok(value == banned_value),
                None => Err(FormatError::Boolean(escape_name(name))),
            },
            Rule::BanIfSet => Ok(is_set(text)),
            Rule::BanUntil { max_lockout } => is_later_than(text, self.unix_time + max_lockout)
                .ok_or_else(|| FormatError::Date(escape_name(name))),
            Rule::Status if has_status(&ACTIVE_STATUSES) => Ok(false),
            Rule::Status if has_status(&BANNED_STATUSES) => Ok(true),
            Rule::Status => Err(FormatError::Status(escape_name(name))),
            Rule::SecondFactor if is_set(text) => Err(FormatError::SecondFactor(escape_name(name))),
            Rule::RequiredAction if is_set(text) => {
                Err(FormatError::RequiredAction(escape_name(name)))
            }
            Rule::SecondFactor | Rule::RequiredAction => Ok(false),
        }
    }
}

/// A name may have control characters, which a terminal would execute, and stands in a quoted argument.
fn escape_name(name: &str) -> String {
    let characters = name.chars().take(MAX_NAME_LENGTH).flat_map(char::escape_debug);
    characters.collect::<String>().replace('\'', "u{27}")
}
