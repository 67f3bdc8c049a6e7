//! Passes the key of a recovery code's backup on to the credential of a change or a refresh.
//!
//! Another device may have that backup, so the new credential gets the old one's
//! [`InheritedKey`]. Only a login reveals it, so a change builds its value after that. If this
//! device has the backup, it moves it to a new key instead.

use parking_lot::Mutex;
use splitpass_crypto::{InheritedKey, SymmetricKey};
use splitpass_protocol::AccountId;

use super::code_backup::BackupTransfer;
use super::login::{Handshake, Proof};
use super::{Client, StorageError};

/// The inherited key of one write, across its dealings.
pub(super) struct Inheritance {
    transfer: Option<BackupTransfer>,
    state: Mutex<State>,
}

struct State {
    key: InheritedKey,
    /// Whether `key` is an existing credential's. Only that credential's code may be under it.
    is_inherited: bool,
    /// Of the credential whose login has replaced `key`.
    export_key: Option<SymmetricKey>,
    /// Of the login that has replaced `key`. Its reuse costs no attempt and no Argon2id run.
    handshake: Option<Handshake>,
    /// Whether a login has accepted a key, so that a value with it may have been sent.
    has_accepted_key: bool,
}

impl Inheritance {
    pub fn new(client: &Client, account: AccountId, is_refresh: bool, key: InheritedKey) -> Self {
        let state = Mutex::new(State {
            key,
            is_inherited: is_refresh,
            export_key: None,
            handshake: None,
            has_accepted_key: false,
        });
        Self { transfer: BackupTransfer::new(client, account, is_refresh), state }
    }

    /// Returns the key that the credential must have. One with another key must not be sent.
    pub fn get_key(&self) -> InheritedKey {
        self.state.lock().key.clone()
    }

    /// Returns the export key that a change must pass on with [`crate::export_key::derive_device_key`].
    pub fn get_export_key(&self) -> Option<SymmetricKey> {
        self.state.lock().export_key.clone()
    }

    pub fn has_accepted_key(&self) -> bool {
        self.state.lock().has_accepted_key
    }

    /// Returns whether a login of this write, or the one before a refresh, has proved the password.
    pub fn has_proof(&self) -> bool {
        let state = self.state.lock();
        state.is_inherited || state.has_accepted_key
    }

    pub fn take_handshake(&self) -> Option<Handshake> {
        self.state.lock().handshake.take()
    }

    /// Keeps or replaces the key, so that a backup for the credential in `proof` outlasts the write.
    pub async fn select_key(&self, proof: &Proof) -> Result<(), StorageError> {
        let (key, proved_key) = (self.get_key(), proof.envelope.get_inherited_key());
        let is_superseded = self.state.lock().is_inherited && key != *proved_key;
        let has_copy = match &self.transfer {
            Some(transfer) if !is_superseded => transfer.copy_backup(proof, &key).await?,
            _ => false,
        };
        let mut state = self.state.lock();
        if has_copy || key == *proved_key {
            state.has_accepted_key = true;
        } else {
            (state.key, state.is_inherited) = (proved_key.clone(), true);
            state.export_key = Some(proof.envelope.get_export_key());
            state.handshake = Some(proof.handshake.clone());
        }
        Ok(())
    }

    /// Call it after the commit.
    pub async fn finish(&self) {
        if let Some(transfer) = &self.transfer {
            transfer.finish().await;
        }
    }
}
