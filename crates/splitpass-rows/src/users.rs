//! The rows of the login service's `import-users`.

use std::io::{self, Read};

use crate::values::{is_null, parse_boolean};
use crate::{AccessRules, Column, ExportedFactor, FormatError, Row, RowReader};

/// Yields the users of one input. A bad row does not stop it.
pub struct UserReader<R>(RowReader<R>);

/// One user's entry.
pub struct UserRow {
    /// The first and the last line, counted from 1.
    pub lines: [u64; 2],
    /// As [`Row::id`].
    pub id: Option<String>,
    /// The user, or why the row is rejected.
    pub user: Result<User, FormatError>,
}

/// What the login service takes from a row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct User {
    /// The user's identifier in the old system.
    pub id: String,
    /// The address as the row spells it. It is not validated.
    pub email: String,
    /// Whether the user has confirmed the address.
    pub is_email_verified: bool,
    /// Whether the old system refuses the user's logins.
    pub is_suspended: bool,
    /// As [`Row::factors`].
    pub factors: Vec<ExportedFactor>,
}

impl<R: Read> UserReader<R> {
    /// As [`RowReader::new`].
    pub fn new(input: R, rules: AccessRules) -> io::Result<Self> {
        RowReader::new(input, &[Column::Id, Column::Email, Column::EmailVerified], rules).map(Self)
    }

    /// As [`RowReader::read_row`].
    pub fn read_row(&mut self) -> io::Result<Option<UserRow>> {
        Ok(self.0.read_row()?.map(|Row { lines, id, fields, is_suspended, factors }| {
            let user = fields.and_then(|fields| {
                let [id, email, verified] =
                    fields.try_into().expect("three columns were requested");
                let is_email_verified = !is_null(&verified)
                    && parse_boolean(&verified)
                        .ok_or_else(|| FormatError::Boolean("email_verified".to_owned()))?;
                Ok(User { id, email, is_email_verified, is_suspended, factors })
            });
            UserRow { lines, id, user }
        }))
    }
}
