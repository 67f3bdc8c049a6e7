//! The columns that a caller can ask for, and their names in other systems' exports.

use crate::FormatError;
use crate::factors::Credentials;

/// A column of CSV, or a member of a JSON object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Column {
    /// The user's identifier in the old system.
    Id,
    /// The password hash. Keycloak's `credentials` become a PHC string.
    Hash,
    /// The salt, where the hash does not contain it. It may be absent.
    Salt,
    /// The e-mail address.
    Email,
    /// Whether the user has confirmed the address. It may be absent.
    EmailVerified,
}

/// The text of each requested column without the white space around it, or why the row has none.
/// An absent column is empty.
pub type Fields = Result<Vec<String>, FormatError>;

/// A row before the decision about its user's access.
pub(crate) struct RawRow {
    pub lines: [u64; 2],
    /// The error is why the row has no columns at all.
    pub cells: Result<Cells, FormatError>,
}

pub(crate) struct Cells {
    /// Each requested column with its text or its error.
    pub selected: Vec<(Column, Result<String, FormatError>)>,
    /// The name and the text of every column.
    pub members: Vec<(String, String)>,
    pub credentials: Credentials,
}

impl RawRow {
    /// Returns whether every requested column is readable.
    pub fn is_complete(&self) -> bool {
        self.cells.as_ref().is_ok_and(|cells| cells.selected.iter().all(|cell| cell.1.is_ok()))
    }
}

impl Column {
    /// Returns the name in the guides.
    pub fn get_name(self) -> &'static str {
        self.list_names()[0]
    }

    pub(crate) fn is_required(self) -> bool {
        matches!(self, Self::Id | Self::Hash | Self::Email)
    }

    /// Returns the index of the first of the column's names that `names` has, in any case.
    pub(crate) fn find_index<'a>(
        self,
        names: impl Iterator<Item = &'a str> + Clone,
    ) -> Result<Option<usize>, FormatError> {
        for expected in self.list_names() {
            let is_match = |(_, name): &(_, &str)| has_name(name.trim(), expected);
            let mut matches = names.clone().enumerate().filter(is_match);
            match (matches.next(), matches.next()) {
                (Some((index, _)), None) => return Ok(Some(index)),
                (Some(_), Some(_)) => return Err(FormatError::Repeated(expected)),
                _ => {}
            }
        }
        Ok(None)
    }

    pub(crate) fn check_text(self, text: &str) -> Result<String, FormatError> {
        match text.trim() {
            "" if self.is_required() => Err(FormatError::Missing(self.get_name())),
            // A decoder, this one or an earlier one, has lost a character or kept padding.
            text if text.contains([char::REPLACEMENT_CHARACTER, '\0']) && self.is_required() => {
                Err(FormatError::Encoding(self.get_name()))
            }
            text => Ok(text.to_owned()),
        }
    }

    /// The names after the first are those of Firebase, Keycloak and ASP.NET Identity.
    fn list_names(self) -> &'static [&'static str] {
        match self {
            Self::Id => &["id", "local_id"],
            Self::Hash => &["hash", "password_hash"],
            Self::Salt => &["salt"],
            Self::Email => &["email"],
            Self::EmailVerified => &["email_verified", "email_confirmed"],
        }
    }
}

/// Case is ignored, and the two words of a name may also be joined by a space or by nothing.
fn has_name(actual: &str, expected: &str) -> bool {
    let (first, second) = expected.split_once('_').unwrap_or((expected, ""));
    actual.split_at_checked(first.len()).is_some_and(|(start, rest)| {
        let rest = rest.strip_prefix(['_', ' ']).filter(|_| !second.is_empty()).unwrap_or(rest);
        start.eq_ignore_ascii_case(first) && rest.eq_ignore_ascii_case(second)
    })
}

/// Returns whether `text` contains the name of an algorithm as it stands in a hash, or the start of
/// a hash of ASP.NET Identity.
pub(crate) fn has_hash(text: &str) -> bool {
    ["$2a$", "$2b$", "$2y$", "$argon2", "$pbkdf2", "pbkdf2_sha", "pbkdf2:sha", "AQAAAA"]
        .iter()
        .any(|name| text.contains(name))
}
