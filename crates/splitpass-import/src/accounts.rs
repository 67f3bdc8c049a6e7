//! The provider's calls at a user's first login.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use splitpass_client::{
    Action, Client, ClientError, SessionRequest, Ticket, Username, WriteOptions,
};
use splitpass_client_core::RowKey;
use splitpass_crypto::{ExchangeKey, SigningKey, Zeroizing};

use crate::table::{Entry, Table};
use crate::{DeletionKey, Error, MigrationKey};

/// The longest password that [`LegacyAccounts::check_password`] hashes.
pub const MAX_LEGACY_PASSWORD_BYTES: usize = 64 << 10;

/// No application has this audience, so none accepts the token of a legacy account.
const AUDIENCE: &str = "splitpass/legacy";
const TICKET_LIFETIME: Duration = Duration::from_secs(600);

/// The legacy accounts of one migration. Clones share their state, and calls need a Tokio runtime.
///
/// An id is any text. It is compared in NFC, without the white space around it.
#[derive(Clone)]
pub struct LegacyAccounts {
    pub(crate) client: Client,
    pub(crate) key: Arc<MigrationKey>,
    pub(crate) table: Arc<Mutex<Table>>,
    table_path: PathBuf,
    decoy_fraction: f64,
    registrar_key: Option<Arc<SigningKey>>,
}

impl LegacyAccounts {
    /// Opens the table that an import has written with `key` for the cluster of `client`.
    pub fn open(client: &Client, key: MigrationKey, table_path: &Path) -> Result<Self, Error> {
        Self::open_table(client, key, table_path, false)
    }

    /// As [`Self::open`], but creates an empty table if there is none.
    pub fn open_or_create(
        client: &Client,
        key: MigrationKey,
        table_path: &Path,
    ) -> Result<Self, Error> {
        Self::open_table(client, key, table_path, true)
    }

    /// Sets the fraction of unknown ids that [`Self::is_pending`] reports as pending. Default: 0.5.
    ///
    /// Lowering it only changes answers from `true` to `false`, as users who move do.
    pub fn with_decoy_fraction(self, decoy_fraction: f64) -> Self {
        Self { decoy_fraction, ..self }
    }

    /// Sets the key that [`Self::delete_account`] needs where the cluster requires `change` tickets.
    pub fn with_registrar_key(self, registrar_key: SigningKey) -> Self {
        Self { registrar_key: Some(Arc::new(registrar_key)), ..self }
    }

    /// Returns whether `id` was imported and has not moved. For an id that the table does not have,
    /// it returns a stable pseudorandom choice, so do not ask about a user with a Splitpass account.
    pub fn is_pending(&self, id: &str) -> Result<bool, Error> {
        let row_key = self.key.derive_row_key(id).map_err(ClientError::from)?;
        let is_decoy = self.key.derive_fraction(&row_key) < self.decoy_fraction;
        let entry = self.table.lock().get_entry(&row_key)?;
        Ok(entry.map_or(is_decoy, |entry| entry != Entry::Moved))
    }

    /// Hashes the exact bytes of `password`, and logs in to the legacy account of `id`.
    ///
    /// It fails as a login does, and a wrong password counts against the guess limit. An unknown or
    /// moved id costs the same work, and gives [`ClientError::InvalidCredentials`].
    pub async fn check_password(&self, id: &str, password: &[u8]) -> Result<DeletionKey, Error> {
        if password.len() > MAX_LEGACY_PASSWORD_BYTES {
            return Err(Error::PasswordTooLong);
        }
        let row_key = self.key.derive_row_key(id).map_err(ClientError::from)?;
        let (table, password) = (Arc::clone(&self.table), Zeroizing::new(password.to_vec()));
        // No imported digest is empty.
        let digests = run_blocking(move || {
            let row = table.lock().find_next_pending(&row_key)?;
            let Some((next_key, parameters)) = row else { return Ok(vec![Zeroizing::default()]) };
            let digests = parameters.compute_digests(&password)?;
            Ok(if next_key == row_key {
                digests
            } else {
                vec![Zeroizing::default(); digests.len()]
            })
        });
        for digest in digests.await? {
            let deletion_key = self.key.derive_password(&row_key, &digest);
            if self.is_password_correct(&row_key, &deletion_key).await? {
                return Ok(deletion_key);
            }
        }
        Err(ClientError::InvalidCredentials.into())
    }

    /// Ends the legacy password of `id` for good. Call it after the user's first verified login to
    /// the new account, and when the user is reset or removed. It can be repeated.
    ///
    /// It first records the move in the table and erases the salt, which needs no operator. With a
    /// `deletion_key`, it then deletes the legacy account from the cluster.
    pub async fn delete_account(
        &self,
        id: &str,
        deletion_key: Option<&DeletionKey>,
    ) -> Result<(), Error> {
        let (table, row_key) =
            (Arc::clone(&self.table), self.key.derive_row_key(id).map_err(ClientError::from)?);
        let erasure = run_blocking(move || table.lock().write_entries([&(row_key, Entry::Moved)]));
        let erasure = erasure.await;
        // A repetition of the call may lack the key, so a delayed erasure does not stop the deletion.
        let password = match (&erasure, deletion_key) {
            (Ok(()) | Err(Error::ErasureDelayed), Some(key)) => key.expose_text(),
            _ => return erasure,
        };
        let username = self.key.derive_username(&row_key);
        let ticket = self.issue_change_ticket(&username, self.registrar_key.as_deref())?;
        let options = WriteOptions { ticket: ticket.as_ref(), ..Default::default() };
        match self.client.delete(&username, &password, options).await {
            // Another call has deleted the account.
            Ok(_) | Err(ClientError::InvalidCredentials | ClientError::Conflict) => erasure,
            Err(error) => Err(error.into()),
        }
    }

    /// Records the moves of those of `row_keys` that are pending, and erases their salts. It blocks.
    #[doc(hidden)]
    pub fn erase_salts(&self, row_keys: &[RowKey]) -> Result<(), Error> {
        let (mut table, mut entries) = (self.table.lock(), Vec::new());
        for row_key in row_keys {
            if let Some(Entry::Pending(..)) = table.get_entry(row_key)? {
                entries.push((*row_key, Entry::Moved));
            }
        }
        if entries.is_empty() { Ok(()) } else { table.write_entries(&entries) }
    }

    pub(crate) async fn is_password_correct(
        &self,
        row_key: &RowKey,
        password: &DeletionKey,
    ) -> Result<bool, ClientError> {
        let application_key = Some(ExchangeKey::generate(&mut UnwrapErr(SysRng)).get_public_key());
        let request =
            SessionRequest { audience: AUDIENCE.to_owned(), nonce: None, application_key };
        let (username, password) = (self.key.derive_username(row_key), password.expose_text());
        match self.client.login(&username, &password, &request, Default::default()).await {
            Err(ClientError::InvalidCredentials) => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// Returns another connection to the table.
    pub(crate) fn reopen_table(&self) -> Result<Table, Error> {
        let fingerprint = self.key.compute_fingerprint(self.client.get_cluster().get_id());
        Table::open(&self.table_path, &fingerprint, false)
    }

    pub(crate) fn issue_change_ticket(
        &self,
        username: &str,
        registrar_key: Option<&SigningKey>,
    ) -> Result<Option<Ticket>, ClientError> {
        let cluster = self.client.get_cluster();
        let is_required = cluster.get_settings().is_change_ticket_required();
        let Some(key) = registrar_key.filter(|_| is_required) else {
            return Ok(None);
        };
        let (username, now) = (Username::parse(username)?, SystemTime::now().into());
        let rng = &mut UnwrapErr(SysRng);
        Ok(Some(Ticket::issue(
            &cluster,
            &username,
            Action::Change,
            key,
            now,
            TICKET_LIFETIME,
            rng,
        )?))
    }

    fn open_table(
        client: &Client,
        key: MigrationKey,
        table_path: &Path,
        may_create: bool,
    ) -> Result<Self, Error> {
        let fingerprint = key.compute_fingerprint(client.get_cluster().get_id());
        Ok(Self {
            client: client.for_legacy_accounts(),
            key: Arc::new(key),
            table: Arc::new(Mutex::new(Table::open(table_path, &fingerprint, may_create)?)),
            table_path: table_path.to_owned(),
            decoy_fraction: 0.5,
            registrar_key: None,
        })
    }
}

async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    tokio::task::spawn_blocking(work).await.expect("the task neither panics nor is aborted")
}
