//! Keeps a new recovery code on the device from before its write until the user has it.
//!
//! The code is encrypted under the new credential's export key, so only a login with the new
//! password opens it. Every write has its own item, so concurrent clients need no lock. A
//! credential has a backup only if the account has that code at the credential's version.
//!
//! | Item | Contents |
//! |---|---|
//! | `BACKUP_ID.code` | The request's digest and the encrypted code. The export key derives the ID. |
//! | `CODE_ID.copies` | The [`Copies`] of one code. The code derives the ID. |
//! | `REQUEST_DIGEST.sent` | The device has sent this request, so a refusal may be due to that write. |
//! | `ACCOUNT_ID.returned` | The [`Returned`] code |

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join;
use parking_lot::Mutex;
use splitpass_crypto::{Digest, SigningKey, SymmetricKey, compute_digest};
use splitpass_protocol::{AccountId, Timestamp};

use super::items::{Items, log_failure};
use super::login::Proof;
use super::{Client, ClientError, InputError, PlatformRng, RecoveryCode, StorageError, Username};

/// A login this long after a code was first returned removes its backup, even if it is unconfirmed.
const RETENTION: Duration = Duration::from_secs(600);

/// One account's backups.
#[derive(Clone)]
pub(super) struct Backups {
    client: Client,
    items: Items,
    account: AccountId,
    /// As it was before the operation's first request. So its code is not later than any that the
    /// operation finds to be the account's.
    returned: Option<Returned>,
}

/// The new recovery code of one write.
pub(super) struct CodeBackup {
    backups: Backups,
    code: SavedCode,
    /// The backup for the credential that was dealt last.
    saved_id: Mutex<Option<Digest>>,
    /// Whether this write has created the item `.sent`.
    is_first_sender: Mutex<bool>,
}

/// Moves an unconfirmed code's backup to the credential of a change or a refresh.
pub(super) struct BackupTransfer {
    backups: Backups,
    /// A refresh has no user to whom it could show a code.
    is_refresh: bool,
    copied: Mutex<Option<CopiedBackup>>,
}

#[derive(Clone)]
struct CopiedBackup {
    saved: SavedCode,
    original_id: Digest,
    copy_id: Digest,
    /// The device key of the original's credential.
    device_key: Option<SigningKey>,
}

/// The contents of a backup.
#[derive(Clone)]
struct SavedCode {
    code: RecoveryCode,
    /// Equal for a request and its repetitions.
    request_digest: Digest,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct EncryptedCode {
    request_digest: Digest,
    ciphertext: Vec<u8>,
}

/// The items that the confirmation of one code removes.
#[derive(BorshSerialize, BorshDeserialize)]
struct Copies {
    request_digest: Digest,
    backup_ids: Vec<Digest>,
}

/// The code that an operation has last returned to the application, and when it first did.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Returned {
    code_id: Digest,
    time: Timestamp,
}

impl Client {
    /// Removes the device's backup of `code`, and of no other. Call it when the user has saved `code`.
    ///
    /// Until then, a login on this device and a repetition of the request return the code again.
    /// The first login after ten minutes does so for the last time.
    pub async fn confirm_saved_code(
        &self,
        username: &str,
        code: &RecoveryCode,
    ) -> Result<(), ClientError> {
        let account = Username::parse(username)?.derive_account(self.get_cluster().get_id());
        if let Some(backups) = Backups::new(self, account) {
            backups.remove_code(&derive_code_id(code)).await;
        }
        Ok(())
    }

    /// As [`Self::confirm_saved_code`], for the code that an operation on this device has last
    /// returned for `username`. If programs share the storage, the user may have seen another one.
    pub async fn confirm_recovery_code(&self, username: &str) -> Result<(), ClientError> {
        let account = Username::parse(username)?.derive_account(self.get_cluster().get_id());
        if let Some(backups) = Backups::open(self, account).await
            && let Some(returned) = backups.returned
        {
            backups.remove_code(&returned.code_id).await;
        }
        Ok(())
    }
}

impl CodeBackup {
    /// Returns `None` if `client` has no storage. `request` is equal for a write and its repetitions.
    pub async fn open(
        client: &Client,
        account: AccountId,
        request: &[u8],
        code: &RecoveryCode,
    ) -> Option<Self> {
        let request_digest = compute_digest("splitpass/1/request", &[request]);
        Some(Self {
            backups: Backups::open(client, account).await?,
            code: SavedCode { code: code.clone(), request_digest },
            saved_id: Mutex::default(),
            is_first_sender: Mutex::default(),
        })
    }

    /// Must succeed before a write with the credential of `export_key` is sent.
    ///
    /// A failed write's item stays, because an operator can still commit that write until its
    /// authorization expires. If none does, the item's key exists nowhere.
    pub async fn save(&self, export_key: &SymmetricKey) -> Result<(), InputError> {
        let Self { backups, code, .. } = self;
        let backup_id = derive_backup_id(export_key);
        // On a slow disk, saving again could outlast every new authorization.
        if *self.saved_id.lock() == Some(backup_id) {
            return Ok(());
        }
        if !self.is_sent().await {
            *self.is_first_sender.lock() = true;
        }
        let marking = backups.items.save(&code.request_digest, "sent", &());
        match join(backups.save_code(export_key, code), marking).await {
            (Ok(()), Ok(())) => *self.saved_id.lock() = Some(backup_id),
            (Err(error), _) | (_, Err(error)) => {
                let storage = &backups.items.storage;
                storage.show_unsaved_code(&code.code, error).map_err(InputError::Storage)?;
            }
        }
        Ok(())
    }

    /// Starts the retention period of the code, whose write has committed.
    pub async fn mark_returned(&self) {
        let saved_id = *self.saved_id.lock();
        if let Some(backup_id) = saved_id {
            self.backups.mark_returned(backup_id, &self.code).await;
        }
    }

    /// After a refusal of this write, returns whether the device has sent another copy of its request.
    pub async fn has_other_copy(&self, has_concurrent_write: bool) -> bool {
        if *self.is_first_sender.lock() && !has_concurrent_write {
            self.backups.remove(&self.code.request_digest, "sent").await;
            return false;
        }
        self.is_sent().await
    }

    /// Returns the code of this request's copy that set the credential with `export_key`.
    pub async fn find_code(&self, export_key: &SymmetricKey) -> Option<RecoveryCode> {
        let saved = self.backups.load_code(export_key).await;
        let saved = saved.filter(|it| it.request_digest == self.code.request_digest)?;
        self.backups.mark_returned(derive_backup_id(export_key), &saved).await;
        Some(saved.code)
    }

    async fn is_sent(&self) -> bool {
        self.backups.load::<()>(&self.code.request_digest, "sent").await.is_some()
    }
}

impl BackupTransfer {
    pub fn new(client: &Client, account: AccountId, is_refresh: bool) -> Option<Self> {
        Some(Self { backups: Backups::new(client, account)?, is_refresh, copied: Mutex::default() })
    }

    /// Gives the credential of `new_export_key` the backup of the one in `proof`, which it will
    /// replace, or none. Must succeed before the write is sent.
    pub async fn copy_backup(
        &self,
        proof: &Proof,
        new_export_key: &SymmetricKey,
    ) -> Result<(), StorageError> {
        let (backups, earlier) = (&self.backups, self.copied.lock().clone());
        let (old_export_key, device_key) = (proof.get_export_key(), proof.unwrap_device_key());
        let (original_id, copy_id) =
            (derive_backup_id(&old_export_key), derive_backup_id(new_export_key));
        if earlier.as_ref().is_some_and(|it| (it.original_id, it.copy_id) == (original_id, copy_id))
        {
            return Ok(());
        }
        let has_copy = earlier.is_some();
        let saved = match backups.try_load_code(&old_export_key).await {
            // A device whose storage fails altogether must still be able to change its password.
            Err(error) if backups.is_readable().await => return Err(error),
            result => log_failure(result).flatten(),
        };
        let copied = match saved {
            Some(saved) => Some(CopiedBackup { saved, original_id, copy_id, device_key }),
            // Of the writes that may have won, only a refresh keeps the device key, and so the code.
            None => earlier.map(|it| CopiedBackup { copy_id, ..it }).filter(|it| {
                let keys = it.device_key.as_ref().zip(device_key.as_ref());
                keys.is_some_and(|(old, new)| old.expose_seed() == new.expose_seed())
            }),
        };
        match &copied {
            Some(CopiedBackup { saved, .. }) => {
                match backups.save_code(new_export_key, saved).await {
                    Err(error) if !self.is_refresh && !has_copy => {
                        backups.items.storage.show_unsaved_code(&saved.code, error)?;
                    }
                    result => result?,
                }
            }
            None if has_copy => backups.items.remove(&copy_id, "code").await?,
            None => {}
        }
        *self.copied.lock() = copied;
        Ok(())
    }

    /// Removes the original after the commit, and the copy if the user has confirmed the code meanwhile.
    pub async fn finish(&self) {
        let copied = self.copied.lock().take();
        let Some(CopiedBackup { saved, original_id, copy_id, .. }) = copied else { return };
        let (backups, code_id) = (&self.backups, derive_code_id(&saved.code));
        if matches!(backups.items.load::<EncryptedCode>(&original_id, "code").await, Ok(None))
            || matches!(backups.items.load::<Copies>(&code_id, "copies").await, Ok(None))
        {
            backups.remove(&copy_id, "code").await;
            backups.remove_code(&code_id).await;
        }
        backups.remove(&original_id, "code").await;
    }
}

impl Backups {
    /// Returns `None` if `client` has no storage. Call it before the operation's first request.
    pub async fn open(client: &Client, account: AccountId) -> Option<Self> {
        let mut backups = Self::new(client, account)?;
        backups.returned = backups.load_returned().await;
        Some(backups)
    }

    /// Returns the unconfirmed code of the credential with `export_key`. The login must return it
    /// without a further wait, because it may be the last one to do so.
    pub async fn take_unconfirmed_code(self, export_key: &SymmetricKey) -> Option<RecoveryCode> {
        let saved = self.load_code(export_key).await?;
        let (client, code_id) = (self.client.clone(), derive_code_id(&saved.code));
        if !client.get_platform().admit_result() {
            return None;
        }
        self.mark_returned(derive_backup_id(export_key), &saved).await;
        let now = client.get_platform().get_wall_time();
        if let Some(Returned { time, .. }) = self.returned.filter(|it| it.code_id == code_id)
            && now.abs_diff(time) >= RETENTION
        {
            // A caller that drops the login while it waits for the storage would lose the code.
            client.spawn(async move { self.remove_code(&code_id).await });
        }
        Some(saved.code)
    }

    fn new(client: &Client, account: AccountId) -> Option<Self> {
        Some(Self { items: Items::open(client)?, client: client.clone(), account, returned: None })
    }

    async fn save_code(
        &self,
        export_key: &SymmetricKey,
        saved @ SavedCode { code, request_digest }: &SavedCode,
    ) -> Result<(), StorageError> {
        let ciphertext = derive_encryption_key(export_key).encrypt(
            &request_digest.0,
            code.expose_text().as_bytes(),
            &mut PlatformRng(self.client.get_platform()),
        );
        let encrypted = EncryptedCode { request_digest: *request_digest, ciphertext };
        let backup_id = derive_backup_id(export_key);
        let saving = self.items.save(&backup_id, "code", &encrypted);
        let (code_result, copies_result) = join(saving, self.add_copy(backup_id, saved)).await;
        code_result.and(copies_result)
    }

    async fn load_code(&self, export_key: &SymmetricKey) -> Option<SavedCode> {
        log_failure(self.try_load_code(export_key).await)?
    }

    async fn try_load_code(
        &self,
        export_key: &SymmetricKey,
    ) -> Result<Option<SavedCode>, StorageError> {
        let encrypted = self.items.load(&derive_backup_id(export_key), "code").await?;
        Ok(encrypted.and_then(|EncryptedCode { request_digest, ciphertext }| {
            let text = derive_encryption_key(export_key).decrypt(&request_digest.0, &ciphertext);
            let code = RecoveryCode::parse(std::str::from_utf8(&text.ok()?).ok()?).ok()?;
            Some(SavedCode { code, request_digest })
        }))
    }

    async fn is_readable(&self) -> bool {
        self.items.load::<Returned>(&Digest(self.account.0), "returned").await.is_ok()
    }

    async fn add_copy(&self, backup_id: Digest, saved: &SavedCode) -> Result<(), StorageError> {
        let (code_id, request_digest) = (derive_code_id(&saved.code), saved.request_digest);
        let copies = self.load(&code_id, "copies").await;
        let mut copies = copies.unwrap_or(Copies { request_digest, backup_ids: Vec::new() });
        if copies.backup_ids.contains(&backup_id) {
            return Ok(());
        }
        copies.backup_ids.push(backup_id);
        self.items.save(&code_id, "copies", &copies).await
    }

    async fn load_returned(&self) -> Option<Returned> {
        self.load(&Digest(self.account.0), "returned").await
    }

    /// Starts the retention period of the account's code, and removes the code that it replaced.
    async fn mark_returned(&self, backup_id: Digest, saved: &SavedCode) {
        // Earlier releases kept no list, and two concurrent transfers can lose an entry.
        log_failure(self.add_copy(backup_id, saved).await);
        let code_id = derive_code_id(&saved.code);
        match self.returned {
            Some(earlier) if earlier.code_id == code_id => return,
            Some(earlier) => self.remove_copies(&earlier.code_id, Some(saved.request_digest)).await,
            None => {}
        }
        let returned = Returned { code_id, time: self.client.get_platform().get_wall_time() };
        log_failure(self.items.save(&Digest(self.account.0), "returned", &returned).await);
    }

    async fn remove_code(&self, code_id: &Digest) {
        self.remove_copies(code_id, None).await;
        if self.load_returned().await.is_some_and(|it| it.code_id == *code_id) {
            self.remove(&Digest(self.account.0), "returned").await;
        }
    }

    /// The item `.sent` stays if it is also that of `kept_request_digest`.
    async fn remove_copies(&self, code_id: &Digest, kept_request_digest: Option<Digest>) {
        let Some(Copies { request_digest, backup_ids }) = self.load(code_id, "copies").await else {
            return;
        };
        for backup_id in &backup_ids {
            self.remove(backup_id, "code").await;
        }
        if kept_request_digest != Some(request_digest) {
            self.remove(&request_digest, "sent").await;
        }
        self.remove(code_id, "copies").await;
    }

    async fn load<T: BorshDeserialize>(&self, name: &Digest, extension: &str) -> Option<T> {
        log_failure(self.items.load(name, extension).await)?
    }

    async fn remove(&self, name: &Digest, extension: &str) {
        log_failure(self.items.remove(name, extension).await);
    }
}

fn derive_backup_id(export_key: &SymmetricKey) -> Digest {
    export_key.compute_mac("splitpass/1/code-backup-id", &[])
}

fn derive_code_id(code: &RecoveryCode) -> Digest {
    compute_digest("splitpass/1/code-id", &[code.expose_text().as_bytes()])
}

fn derive_encryption_key(export_key: &SymmetricKey) -> SymmetricKey {
    export_key.derive("splitpass/1/code-backup", &[])
}
