//! Keeps a new recovery code on the device from before its write until the user has it.
//!
//! The code is encrypted under the new credential's [`InheritedKey`], so only a login opens it.
//! Every write has its own item, so concurrent clients need no lock. A credential has a backup only
//! if the account has that code at the credential's version. Earlier releases used the export key.
//!
//! | Item | Contents |
//! |---|---|
//! | `BACKUP_ID.code` | The request's digest and the encrypted code. Its key derives the ID. |
//! | `CODE_ID.copies` | The [`Copies`] of one code. The code derives the ID. |
//! | `CODE_ID.confirmed` | The user has saved this code, whose backup no `.copies` item lists. |
//! | `REQUEST_DIGEST.sent` | The device has sent this request, so a refusal may be due to that write. |
//! | `ACCOUNT_ID.returned` | The [`Returned`] code |

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::{join, join3};
use parking_lot::Mutex;
use splitpass_crypto::{Digest, InheritedKey, SymmetricKey, compute_digest};
use splitpass_protocol::encoding::decode;
use splitpass_protocol::{AccountId, Timestamp};

use super::export_key::recover_previous_export_key;
use super::items::{Items, log_failure};
use super::login::Proof;
use super::{Client, ClientError, InputError, PlatformRng, RecoveryCode, StorageError, Username};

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
    /// In an item of 339ba26 or earlier, the ID of the code's backup.
    code_id: Digest,
    time: Timestamp,
}

impl Client {
    /// Removes the device's backup of `code`, and of no other. Call it when the user has saved `code`.
    ///
    /// Until then, a login on this device and a repetition of the request return the code again.
    pub async fn confirm_saved_code(
        &self,
        username: &str,
        code: &RecoveryCode,
    ) -> Result<(), ClientError> {
        let account = Username::parse(username)?.derive_account(self.get_cluster().get_id());
        if let Some(backups) = Backups::open(self, account).await {
            let code_id = derive_code_id(code);
            // Only a login can tell whether an earlier release's backup holds `code`.
            if let Some(returned) = backups.returned
                && backups.load::<EncryptedCode>(&returned.code_id, "code").await.is_some()
            {
                log_failure(backups.items.save(&code_id, "confirmed", &()).await);
            }
            backups.remove_code(&code_id).await;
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

    /// Must succeed before a write with the credential of `inherited_key` is sent.
    ///
    /// A failed write's item stays, because an operator can still commit that write until its
    /// authorization expires. If none does, the item's key exists nowhere.
    pub async fn save(&self, inherited_key: &InheritedKey) -> Result<(), InputError> {
        let Self { backups, code, .. } = self;
        let key = inherited_key.derive_key(&backups.account.0);
        let backup_id = derive_backup_id(&key);
        // On a slow disk, saving again could outlast every new authorization.
        if *self.saved_id.lock() == Some(backup_id) {
            return Ok(());
        }
        if !self.is_sent().await {
            *self.is_first_sender.lock() = true;
        }
        let marking = backups.items.save(&code.request_digest, "sent", &());
        match join(backups.save_code(&key, code), marking).await {
            (Ok(()), Ok(())) => *self.saved_id.lock() = Some(backup_id),
            (Err(error), _) | (_, Err(error)) => {
                let storage = &backups.items.storage;
                storage.show_unsaved_code(&code.code, error).map_err(InputError::Storage)?;
            }
        }
        Ok(())
    }

    /// Records that the application receives the code, whose write has committed.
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

    /// Returns the code of this request's copy, if it is that of the credential in `proof`.
    pub async fn find_code(&self, proof: &Proof) -> Option<RecoveryCode> {
        let backup = log_failure(self.backups.find_backup(proof).await)?;
        let (backup_id, saved) =
            backup.filter(|(_, it)| it.request_digest == self.code.request_digest)?;
        self.backups.mark_returned(backup_id, &saved).await;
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

    /// Gives the credential of `inherited_key` the backup of the one in `proof`, which it will
    /// replace, or none. Returns whether it has a copy. Must succeed before the write is sent.
    pub async fn copy_backup(
        &self,
        proof: &Proof,
        inherited_key: &InheritedKey,
    ) -> Result<bool, StorageError> {
        let (backups, earlier) = (&self.backups, self.copied.lock().clone());
        let key = inherited_key.derive_key(&backups.account.0);
        let copy_id = derive_backup_id(&key);
        let is_copied = |it: &CopiedBackup| {
            let keys = backups.list_keys(proof);
            it.copy_id == copy_id && keys.iter().any(|key| derive_backup_id(key) == it.original_id)
        };
        if earlier.as_ref().is_some_and(is_copied) {
            return Ok(true);
        }
        let has_copy = earlier.is_some();
        let original = match backups.find_backup(proof).await {
            // The unread item may be under the export key, which a refresh does not pass on. But a
            // device whose storage fails altogether must still be able to change its password.
            Err(error) if backups.is_readable().await => return Err(error),
            result => log_failure(result).flatten(),
        };
        let copied = match original {
            Some((original_id, _)) if original_id == copy_id => return Ok(has_copy),
            Some((original_id, saved)) => Some(CopiedBackup { saved, original_id, copy_id }),
            // A refresh passes the backup's key on, so the write that has won has replaced the code.
            None => None,
        };
        match &copied {
            Some(CopiedBackup { saved, .. }) => match backups.save_code(&key, saved).await {
                Err(error) if !self.is_refresh && !has_copy => {
                    backups.items.storage.show_unsaved_code(&saved.code, error)?;
                }
                result => result?,
            },
            None if has_copy => backups.items.remove(&copy_id, "code").await?,
            None => {}
        }
        let has_copy = copied.is_some();
        *self.copied.lock() = copied;
        Ok(has_copy)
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
        if let Some(returned) = backups.load_returned().await.filter(|it| it.code_id == original_id)
        {
            backups.save_returned(Returned { code_id, ..returned }).await;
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

    /// Returns the unconfirmed code of the credential in `proof`, for the login to return.
    pub async fn take_unconfirmed_code(self, proof: &Proof) -> Option<RecoveryCode> {
        let (backup_id, saved) = log_failure(self.find_backup(proof).await)??;
        if !self.client.get_platform().admit_result() {
            return None;
        }
        self.mark_returned(backup_id, &saved).await;
        Some(saved.code)
    }

    fn new(client: &Client, account: AccountId) -> Option<Self> {
        Some(Self { items: Items::open(client)?, client: client.clone(), account, returned: None })
    }

    async fn save_code(
        &self,
        key: &SymmetricKey,
        saved @ SavedCode { code, request_digest }: &SavedCode,
    ) -> Result<(), StorageError> {
        let ciphertext = derive_encryption_key(key).encrypt(
            &request_digest.0,
            code.expose_text().as_bytes(),
            &mut PlatformRng(self.client.get_platform()),
        );
        let encrypted = EncryptedCode { request_digest: *request_digest, ciphertext };
        let backup_id = derive_backup_id(key);
        let saving = self.items.save(&backup_id, "code", &encrypted);
        let (code_result, copies_result) = join(saving, self.add_copy(backup_id, saved)).await;
        code_result.and(copies_result)
    }

    /// Returns the keys under which the credential in `proof` may have a backup.
    fn list_keys(&self, proof: &Proof) -> [SymmetricKey; 3] {
        let export_key = proof.envelope.get_export_key();
        let previous_key = recover_previous_export_key(proof).unwrap_or_else(|| export_key.clone());
        [proof.envelope.get_inherited_key().derive_key(&self.account.0), export_key, previous_key]
    }

    /// Returns the ID and the contents of the backup of the credential in `proof`.
    async fn find_backup(
        &self,
        proof: &Proof,
    ) -> Result<Option<(Digest, SavedCode)>, StorageError> {
        let [key, export_key, previous_key] = &self.list_keys(proof);
        let (backup, earlier_backup, previous_backup) =
            join3(self.load_code(key), self.load_code(export_key), self.load_code(previous_key))
                .await;
        if let Ok(Some(_)) = backup {
            return backup;
        }
        let earlier_backup = earlier_backup.transpose().or(previous_backup.transpose());
        let Some((backup_id, saved)) = earlier_backup.transpose()? else { return backup };
        let code_id = derive_code_id(&saved.code);
        if self.load::<()>(&code_id, "confirmed").await.is_none() {
            return Ok(Some((backup_id, saved)));
        }
        self.remove_code(&backup_id).await;
        self.remove(&code_id, "confirmed").await;
        Ok(None)
    }

    async fn load_code(
        &self,
        key: &SymmetricKey,
    ) -> Result<Option<(Digest, SavedCode)>, StorageError> {
        let backup_id = derive_backup_id(key);
        let encrypted = self.items.load(&backup_id, "code").await?;
        Ok(encrypted.and_then(|EncryptedCode { request_digest, ciphertext }| {
            let text = derive_encryption_key(key).decrypt(&request_digest.0, &ciphertext);
            let code = RecoveryCode::parse(std::str::from_utf8(&text.ok()?).ok()?).ok()?;
            Some((backup_id, SavedCode { code, request_digest }))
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
        let bytes = log_failure(self.items.load_bytes(&Digest(self.account.0), "returned").await)?;
        let bytes = bytes.as_ref()?;
        decode(bytes).ok().or_else(|| {
            let (backup_id, _request_digest, time): (_, Digest, _) = decode(bytes).ok()?;
            Some(Returned { code_id: backup_id, time })
        })
    }

    /// Records that the application receives the account's code, and removes the code that it replaced.
    async fn mark_returned(&self, backup_id: Digest, saved: &SavedCode) {
        // Earlier releases kept no list, and two concurrent transfers can lose an entry.
        log_failure(self.add_copy(backup_id, saved).await);
        let code_id = derive_code_id(&saved.code);
        match self.returned {
            Some(earlier) if earlier.code_id == code_id => return,
            Some(earlier) if earlier.code_id != backup_id => {
                self.remove_copies(&earlier.code_id, Some(saved.request_digest)).await;
            }
            _ => {}
        }
        let time = self.client.get_platform().get_wall_time();
        self.save_returned(Returned { code_id, time }).await;
    }

    async fn save_returned(&self, returned: Returned) {
        log_failure(self.items.save(&Digest(self.account.0), "returned", &returned).await);
    }

    async fn remove_code(&self, code_id: &Digest) {
        self.remove_copies(code_id, None).await;
        if self.load_returned().await.is_some_and(|it| it.code_id == *code_id) {
            self.remove(&Digest(self.account.0), "returned").await;
        }
    }

    /// `code_id` may be a backup's ID, as in [`Returned`]. The item `.sent` stays if it is also that of `kept_request_digest`.
    async fn remove_copies(&self, code_id: &Digest, kept_request_digest: Option<Digest>) {
        let (request_digest, backup_ids) = match self.load(code_id, "copies").await {
            Some(Copies { request_digest, backup_ids }) => (request_digest, backup_ids),
            None => match self.load::<EncryptedCode>(code_id, "code").await {
                Some(backup) => (backup.request_digest, vec![*code_id]),
                None => return,
            },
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

fn derive_backup_id(key: &SymmetricKey) -> Digest {
    key.compute_mac("splitpass/1/code-backup-id", &[])
}

fn derive_code_id(code: &RecoveryCode) -> Digest {
    compute_digest("splitpass/1/code-id", &[code.expose_text().as_bytes()])
}

fn derive_encryption_key(key: &SymmetricKey) -> SymmetricKey {
    key.derive("splitpass/1/code-backup", &[])
}
