//! Moves a provider's password hashes into *legacy accounts*: ordinary Splitpass accounts that only
//! the holder of the [`MigrationKey`] can name. `docs/guide/import.md` describes the migration.
//!
//! [`LegacyAccounts::import_rows`] registers the accounts and fills a table of algorithms, costs and
//! salts. The provider then deletes the hashes. At each user's first login it does this:
//!
//! ```no_run
//! # use splitpass_client::Client;
//! use splitpass_import::{Error, LegacyAccounts, MigrationKey};
//!
//! # async fn move_user(client: &Client, key: MigrationKey) -> Result<(), Error> {
//! let legacy = LegacyAccounts::open(client, key, "legacy.table".as_ref())?;
//! if legacy.is_pending("1001")? {
//!     let deletion_key = legacy.check_password("1001", b"the password as typed").await?;
//!     // Issue a `register` ticket, and verify the user's first login to the new account. Then:
//!     legacy.delete_account("1001", Some(&deletion_key)).await?;
//! }
//! # Ok(())
//! # }
//! ```

mod accounts;
mod error;
mod hash;
mod import;
mod input;
mod table;
mod window;

pub use accounts::{LegacyAccounts, MAX_LEGACY_PASSWORD_BYTES};
pub use error::{Error, RowError};
pub use hash::{FirebaseConfig, HashOptions};
pub use import::{ImportEvent, ImportOptions, ImportSummary};
pub use splitpass_client_core::{DeletionKey, MigrationKey};
pub use splitpass_rows::FormatError;
