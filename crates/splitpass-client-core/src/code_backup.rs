//! Keeps a new recovery code on the device from before its write until the user has it.
//!
//! The code is encrypted under the new credential's export key, so only a login with the new
//! password opens it. Every write has its own item, so concurrent clients need no lock.
//!
//! | Item | Contents |
//! |---|---|
//! | `BACKUP_ID.code` | The request's digest and the encrypted code. The export key derives the ID. |
//! | `REQUEST_DIGEST.sent` | The device has sent this request, so a refusal may be due to that write. |
//! | `ACCOUNT_ID.returned` | The [`Returned`] backup |

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join;
use parking_lot::Mutex;
use splitpass_crypto::{Digest, SymmetricKey, compute_digest};
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::{AccountId, Timestamp};

use super::{
    Client, ClientError, InputError, PlatformRng, RecoveryCode, Storage, StorageError, Username,
};

/// A login this long after a code was first returned removes its backup, even if it is unconfirmed.
const RETENTION: Duration = Duration::from_secs(600);

/// The new recovery code of one write.
pub(super) struct CodeBackup {
    items: Items,
    /// Equal for a request and its repetitions.
    request_digest: Digest,
    code: RecoveryCode,
    /// The backup for the credential that was dealt last.
    saved_id: Mutex<Option<Digest>>,
}

/// Moves an unconfirmed code's backup to the credential of a change or a refresh.
pub(super) struct BackupTransfer {
    items: Items,
    new_export_key: SymmetricKey,
    /// The backup that has been copied.
    old_id: Mutex<Option<Digest>>,
}

/// One account's items.
struct Items {
    client: Client,
    storage: Arc<dyn Storage>,
    account: AccountId,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct EncryptedCode {
    request_digest: Digest,
    ciphertext: Vec<u8>,
}

/// The backup whose code an operation has returned to the application, and when it first did.
#[derive(BorshSerialize, BorshDeserialize)]
struct Returned {
    backup_id: Digest,
    request_digest: Digest,
    time: Timestamp,
}

impl Client {
    /// Removes the device's backup of the recovery code that an operation has returned for
    /// `username`. Call it when the user has saved that code.
    ///
    /// Until then, a login on this device and a repetition of the request return the code again.
    /// The first login after ten minutes does so for the last time.
    pub async fn confirm_recovery_code(&self, username: &str) -> Result<(), ClientError> {
        let account = Username::parse(username)?.derive_account(self.get_cluster().get_id());
        if let Some(items) = Items::open(self, account)
            && let Some(returned) = items.load_returned().await
        {
            items.remove_backup(&returned).await;
        }
        Ok(())
    }

    /// Returns the unconfirmed recovery code that belongs to the credential with `export_key`.
    pub(super) async fn find_unconfirmed_code(
        &self,
        account: AccountId,
        export_key: &SymmetricKey,
    ) -> Option<RecoveryCode> {
        let items = Items::open(self, account)?;
        let backup_id = derive_backup_id(export_key);
        let (backup, returned) = join(items.load_code(export_key), items.load_returned()).await;
        let now = self.shared.platform.get_wall_time();
        if let Some((_, request_digest)) = &backup
            && returned.as_ref().is_none_or(|returned| returned.backup_id != backup_id)
        {
            items.mark_returned(backup_id, *request_digest).await;
        } else if let Some(returned) = returned
            && (now >= returned.time + RETENTION || now + RETENTION <= returned.time)
        {
            items.remove_backup(&returned).await;
        }
        backup.map(|(code, _)| code)
    }
}

impl CodeBackup {
    /// Returns `None` if `client` has no storage. `request` is equal for a write and its repetitions.
    pub fn new(
        client: &Client,
        account: AccountId,
        request: &[u8],
        code: &RecoveryCode,
    ) -> Option<Self> {
        Some(Self {
            items: Items::open(client, account)?,
            request_digest: compute_digest("splitpass/1/request", &[request]),
            code: code.clone(),
            saved_id: Mutex::default(),
        })
    }

    /// Must succeed before a write with the credential of `export_key` is sent.
    ///
    /// A failed write's item stays, because an operator can still commit that write until its
    /// authorization expires. If none does, the item's key exists nowhere.
    pub async fn save(&self, export_key: &SymmetricKey) -> Result<(), InputError> {
        let Self { items, request_digest, code, .. } = self;
        let backup_id = derive_backup_id(export_key);
        // On a slow disk, saving again could outlast every new authorization.
        if *self.saved_id.lock() == Some(backup_id) {
            return Ok(());
        }
        let results = join(
            items.save_code(export_key, code, *request_digest),
            items.save(request_digest, "sent", &()),
        );
        match results.await {
            (Ok(()), Ok(())) => *self.saved_id.lock() = Some(backup_id),
            (Err(error), _) | (_, Err(error)) => {
                items.storage.show_unsaved_code(code, error).map_err(InputError::Storage)?;
            }
        }
        Ok(())
    }

    /// Starts the retention period of the code, whose write has committed.
    pub async fn mark_returned(&self) {
        let saved_id = *self.saved_id.lock();
        if let Some(backup_id) = saved_id {
            self.items.mark_returned(backup_id, self.request_digest).await;
        }
    }

    /// Returns whether this device has sent the same request before.
    pub async fn is_sent(&self) -> bool {
        self.items.load::<()>(&self.request_digest, "sent").await.is_some()
    }

    /// Returns the code of this request's copy that set the credential with `export_key`.
    pub async fn find_code(&self, export_key: &SymmetricKey) -> Option<RecoveryCode> {
        let (code, digest) =
            self.items.load_code(export_key).await.filter(|it| it.1 == self.request_digest)?;
        self.items.mark_returned(derive_backup_id(export_key), digest).await;
        Some(code)
    }
}

impl BackupTransfer {
    pub fn new(client: &Client, account: AccountId, new_export_key: SymmetricKey) -> Option<Self> {
        Some(Self {
            items: Items::open(client, account)?,
            new_export_key,
            old_id: Mutex::default(),
        })
    }

    /// Copies the backup of the credential that the write will replace, if there is one.
    pub async fn copy_backup(&self, old_export_key: &SymmetricKey) {
        let Self { items, new_export_key, old_id } = self;
        let backup_id = Some(derive_backup_id(old_export_key));
        if *old_id.lock() != backup_id
            && let Some((code, request_digest)) = items.load_code(old_export_key).await
            && log_failure(items.save_code(new_export_key, &code, request_digest).await).is_some()
        {
            *old_id.lock() = backup_id;
        }
    }

    /// Removes the original after the commit, or the copy if the user has confirmed the code meanwhile.
    pub async fn finish(&self) {
        let Self { items, new_export_key, old_id } = self;
        let Some(old_id) = *old_id.lock() else { return };
        let backup_id = derive_backup_id(new_export_key);
        let returned = items.load_returned().await;
        // A login with the new password also removes the original, but marks the copy as returned.
        if returned.is_none() && items.load::<EncryptedCode>(&old_id, "code").await.is_none() {
            return items.remove(&backup_id, "code").await;
        }
        if let Some(returned) = returned.filter(|it| it.backup_id == old_id) {
            items.save_returned(&Returned { backup_id, ..returned }).await;
        }
        items.remove(&old_id, "code").await;
    }
}

impl Items {
    fn open(client: &Client, account: AccountId) -> Option<Self> {
        Some(Self { storage: client.storage.clone()?, client: client.clone(), account })
    }

    fn save_code(
        &self,
        export_key: &SymmetricKey,
        code: &RecoveryCode,
        request_digest: Digest,
    ) -> impl Future<Output = Result<(), StorageError>> + use<> {
        let (key, text) = (derive_encryption_key(export_key), code.expose_text());
        let rng = &mut PlatformRng(&*self.client.shared.platform);
        let ciphertext = key.encrypt(&request_digest.0, text.as_bytes(), rng);
        let encrypted = EncryptedCode { request_digest, ciphertext };
        self.save(&derive_backup_id(export_key), "code", &encrypted)
    }

    /// Returns the code that is saved under `export_key`, and the digest of its request.
    async fn load_code(&self, export_key: &SymmetricKey) -> Option<(RecoveryCode, Digest)> {
        let EncryptedCode { request_digest, ciphertext } =
            self.load(&derive_backup_id(export_key), "code").await?;
        let text = derive_encryption_key(export_key).decrypt(&request_digest.0, &ciphertext);
        let code = RecoveryCode::parse(std::str::from_utf8(&text.ok()?).ok()?).ok()?;
        Some((code, request_digest))
    }

    async fn load_returned(&self) -> Option<Returned> {
        self.load(&Digest(self.account.0), "returned").await
    }

    /// Starts the retention period of `backup_id`, and removes the backup that it supersedes.
    async fn mark_returned(&self, backup_id: Digest, request_digest: Digest) {
        match self.load_returned().await {
            Some(earlier) if earlier.backup_id == backup_id => return,
            Some(earlier) => {
                self.remove(&earlier.backup_id, "code").await;
                if earlier.request_digest != request_digest {
                    self.remove(&earlier.request_digest, "sent").await;
                }
            }
            None => {}
        }
        let time = self.client.shared.platform.get_wall_time();
        self.save_returned(&Returned { backup_id, request_digest, time }).await;
    }

    async fn save_returned(&self, returned: &Returned) {
        log_failure(self.save(&Digest(self.account.0), "returned", returned).await);
    }

    async fn remove_backup(&self, returned: &Returned) {
        self.remove(&returned.backup_id, "code").await;
        self.remove(&returned.request_digest, "sent").await;
        self.remove(&Digest(self.account.0), "returned").await;
    }

    async fn load<T: BorshDeserialize>(&self, name: &Digest, extension: &str) -> Option<T> {
        let result = self.storage.load_item(&self.build_key(name, extension)).await;
        decode(&log_failure(result)??).ok()
    }

    fn save<T: BorshSerialize>(
        &self,
        name: &Digest,
        extension: &str,
        value: &T,
    ) -> impl Future<Output = Result<(), StorageError>> + use<T> {
        self.storage.save_item(&self.build_key(name, extension), encode(value))
    }

    async fn remove(&self, name: &Digest, extension: &str) {
        log_failure(self.storage.remove_item(&self.build_key(name, extension)).await);
    }

    fn build_key(&self, name: &Digest, extension: &str) -> String {
        format!("{}/{name}.{extension}", self.client.get_cluster().get_id())
    }
}

fn derive_backup_id(export_key: &SymmetricKey) -> Digest {
    export_key.compute_mac("splitpass/1/code-backup-id", &[])
}

fn derive_encryption_key(export_key: &SymmetricKey) -> SymmetricKey {
    export_key.derive("splitpass/1/code-backup", &[])
}

/// Only the save before a write is essential. No other storage failure fails an operation.
fn log_failure<T>(result: Result<T, StorageError>) -> Option<T> {
    result.inspect_err(|error| tracing::warn!(%error, "the client's storage failed")).ok()
}
