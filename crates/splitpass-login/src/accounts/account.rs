//! The table `accounts`.
//!
//! A deleted account keeps a row without an address, so that no import revives it.

use crate::database::{Database, DatabaseError, Row, params};
use crate::error::ErrorCode;

/// An account that has not been deleted.
#[derive(Clone)]
pub struct Account {
    /// The `sub` of OpenID Connect. For an imported user it is the legacy id, which may be an address.
    pub id: String,
    pub email: String,
    pub is_email_verified: bool,
    /// The opaque name in the cluster.
    pub username: String,
    /// The cluster's subject, from the first login on.
    pub subject: Option<String>,
    /// The `gen` claim of the recorded password.
    pub generation: i64,
    /// Whether the cluster may still hold a legacy account for `id`.
    pub has_legacy_account: bool,
    pub is_suspended: bool,
    /// Whether a session needs a second factor.
    pub has_factors: bool,
    /// Whether only a link's new password logs in. An administrator has found the current one unsafe.
    pub is_new_password_required: bool,
    /// When the service first saw the password, or 0 if that says nothing about its age.
    pub password_time: i64,
    /// Whether the next new password is admitted only in a browser that has used a link.
    pub is_link_required: bool,
    /// Whether that holds for every reset by ticket, since a ticket can outlast `is_link_required`.
    pub is_reset_guarded: bool,
    /// Whether the next new password is expected from a change, which keeps the recovery code.
    pub is_change_pending: bool,
    /// An increment ends all sessions, permits and links to a new address.
    pub session_epoch: i64,
    /// An increment ends all links and permits.
    pub link_epoch: i64,
    /// No login that began before this time is admitted.
    pub logout_time: i64,
    pub codes: CodeSerials,
}

/// The serial numbers of an account's recovery codes.
#[derive(Clone, Copy)]
pub struct CodeSerials {
    /// The newest code that is known to have been created.
    pub created: i64,
    /// The last ticket for a new code. If it exceeds `created`, that code may exist.
    pub requested: i64,
    /// The newest code that the user has confirmed.
    pub saved: i64,
}

impl Account {
    pub async fn find_by_id(database: &Database, id: &str) -> Result<Option<Self>, DatabaseError> {
        Self::query(database, "SELECT * FROM accounts WHERE id = $1", id).await
    }

    pub async fn find_by_username(
        database: &Database,
        username: &str,
    ) -> Result<Option<Self>, DatabaseError> {
        Self::query(database, "SELECT * FROM accounts WHERE username = $1", username).await
    }

    pub(super) async fn query(
        database: &Database,
        sql: &'static str,
        key: &str,
    ) -> Result<Option<Self>, DatabaseError> {
        database.query_optional(sql, params![key]).await?.map_or(Ok(None), |it| Self::from_row(&it))
    }

    /// Returns `None` for a deleted account.
    pub fn from_row(row: &Row) -> Result<Option<Self>, DatabaseError> {
        let Some(email) = row.get("email")? else { return Ok(None) };
        Ok(Some(Self {
            id: row.get("id")?,
            email,
            is_email_verified: row.get("is_email_verified")?,
            username: row.get("username")?,
            subject: row.get("subject")?,
            generation: row.get("generation")?,
            has_legacy_account: row.get("has_legacy_account")?,
            is_suspended: row.get("is_suspended")?,
            has_factors: row.get("has_factors")?,
            is_new_password_required: row.get("is_new_password_required")?,
            password_time: row.get("password_time")?,
            is_link_required: row.get("is_link_required")?,
            is_reset_guarded: row.get("is_reset_guarded")?,
            is_change_pending: row.get("is_change_pending")?,
            session_epoch: row.get("session_epoch")?,
            link_epoch: row.get("link_epoch")?,
            logout_time: row.get("logout_time")?,
            codes: CodeSerials::from_row(row)?,
        }))
    }

    /// Returns whether the user was imported and has not logged in since.
    pub fn is_unmoved(&self) -> bool {
        self.has_legacy_account && self.subject.is_none()
    }

    /// Returns whether the account has had a login or was imported.
    pub fn is_registered(&self) -> bool {
        self.has_legacy_account || self.subject.is_some()
    }

    pub fn refuse_if_suspended(&self) -> Result<(), ErrorCode> {
        if self.is_suspended { Err(ErrorCode::Suspended) } else { Ok(()) }
    }

    /// Ends all sessions, and the logins in progress.
    pub fn log_out_everywhere(&mut self) {
        self.session_epoch += 1;
        self.logout_time = crate::time::get_time_ms();
    }

    /// A new address ends all sessions and links.
    pub fn change_address(&mut self, email: String, is_verified: bool) {
        (self.email, self.is_email_verified) = (email, is_verified);
        self.link_epoch += 1;
        self.log_out_everywhere();
    }

    /// A ticket can be used before its revocation arrives, so the service refuses the password
    /// that it sets.
    pub fn distrust_tickets(&mut self) {
        (self.is_link_required, self.is_reset_guarded) = (true, true);
    }
}

impl CodeSerials {
    pub fn from_row(row: &Row) -> Result<Self, DatabaseError> {
        Ok(Self {
            created: row.get("code_serial")?,
            requested: row.get("requested_code_serial")?,
            saved: row.get("saved_code_serial")?,
        })
    }

    /// Returns the serial number of the newest code that may exist.
    pub fn get_latest(self) -> i64 {
        self.created.max(self.requested)
    }

    pub fn is_saved(self) -> bool {
        self.saved == self.created
    }

    /// Returns whether the user has saved a code that no other can have replaced.
    pub fn is_settled(self) -> bool {
        self.is_saved() && self.created == self.get_latest()
    }
}
