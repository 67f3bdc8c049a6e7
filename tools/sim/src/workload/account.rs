//! What the owner of one account knows, and what it does next.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IteratorRandom as _;
use rand::{Rng, RngExt as _};
use splitpass_client_core::{DeviceState, RecoveryCode};
use splitpass_crypto::SigningKey;
use splitpass_history::{Action, Outcome, PasswordId};

#[derive(Default)]
pub(super) struct Account {
    last_password_id: PasswordId,
    /// The highest version seen, and its password unless it is a tombstone.
    newest: (u64, Option<PasswordId>),
    previous_password: Option<PasswordId>,
    /// The passwords of writes that have no result and were not seen to take effect.
    pending_passwords: BTreeSet<PasswordId>,
    /// Passwords that the owner avoids, because each wrong one permits later refusals.
    rejected_passwords: BTreeSet<PasswordId>,
    recovery_codes: BTreeMap<PasswordId, RecoveryCode>,
    device: DeviceState,
    /// The number of writes begun, and of those that may still take effect.
    write_count: u64,
    pending_write_count: u64,
    /// The value of `write_count` for which `device` holds the key.
    device_write_count: u64,
}

impl Account {
    pub(super) fn list_candidates(&self) -> Vec<PasswordId> {
        let mut candidates = self.pending_passwords.clone();
        candidates.extend(self.newest.1);
        candidates.into_iter().rev().collect()
    }

    pub(super) fn sample_action(&mut self, rng: &mut impl Rng) -> Action {
        self.last_password_id += 1;
        let new_password = self.last_password_id;
        let is_plausible = |password: &PasswordId| !self.rejected_passwords.contains(password);
        let newest_password = self.newest.1.filter(is_plausible);
        let pending_password = (self.pending_passwords.iter().copied().rfind(is_plausible))
            .filter(|_| newest_password != self.newest.1 || rng.random_bool(0.25));
        let Some(password) = pending_password.or(newest_password) else {
            // A rejection may have come before the write took effect.
            self.rejected_passwords.clear();
            return match self.previous_password {
                Some(password) if rng.random_bool(0.2) => Action::Login { password },
                _ => Action::Register { new_password },
            };
        };
        let recovery_code = self.recovery_codes.keys().rev().take(2).choose(rng).copied();
        match (rng.random_range(0..100), recovery_code) {
            (0..4, _) => Action::Login { password: self.previous_password.unwrap_or(new_password) },
            (4..6, _) => Action::Login { password: new_password },
            (6..26, _) => Action::Change { password, new_password },
            (26..34, Some(recovery_code)) => Action::Reset { recovery_code, new_password },
            (34..37, _) => Action::Delete { password },
            (37..40, _) => Action::Register { new_password },
            _ => Action::Login { password },
        }
    }

    /// Returns whether `password` may be current, as far as the owner knows.
    pub(super) fn is_candidate(&self, password: PasswordId) -> bool {
        self.newest.1 == Some(password) || self.pending_passwords.contains(&password)
    }

    pub(super) fn get_device_key(&self) -> Option<SigningKey> {
        self.device.device_key.clone()
    }

    pub(super) fn get_recovery_code(&self, id: PasswordId) -> RecoveryCode {
        self.recovery_codes[&id].clone()
    }

    /// Returns the device's state and the number of writes begun, `action` included.
    pub(super) fn begin(&mut self, action: Action) -> (DeviceState, u64) {
        self.pending_passwords.extend(action.get_new_password());
        self.write_count += u64::from(action.is_write());
        self.pending_write_count += u64::from(action.is_write());
        (self.device.clone(), self.write_count)
    }

    /// Returns whether no write can have replaced the device key since it was saved.
    pub(super) fn is_device_key_current(&self, write_count_at_begin: u64) -> bool {
        self.pending_write_count == 0
            && self.device_write_count == write_count_at_begin
            && self.write_count == write_count_at_begin
    }

    pub(super) fn end(
        &mut self,
        action: Action,
        outcome: Outcome,
        recovery_code: Option<RecoveryCode>,
        device: DeviceState,
        write_count_at_begin: u64,
    ) {
        self.recovery_codes.extend(action.get_new_code().zip(recovery_code));
        self.rejected_passwords
            .extend(action.get_password().filter(|_| outcome == Outcome::Rejected));
        if outcome == Outcome::Unknown {
            return;
        }
        self.pending_write_count -= u64::from(action.is_write());
        let password = match (action, outcome) {
            (
                Action::Login { password } | Action::ReplaceCode { password, .. },
                Outcome::Ok { .. },
            ) => Some(password),
            _ => action.get_new_password(),
        };
        self.pending_passwords.retain(|pending| Some(*pending) != password);
        let Outcome::Ok { version } = outcome else { return };
        if version > self.newest.0 {
            self.previous_password = self.newest.1.or(self.previous_password);
            self.newest = (version, password);
            self.rejected_passwords.retain(|rejected| Some(*rejected) != password);
        }
        // A login that overlapped a write may have unwrapped the previous key.
        if version == self.newest.0 && (action.is_write() || self.device.device_key.is_none()) {
            self.device = device;
            self.device_write_count = if action.is_write() { write_count_at_begin } else { 0 };
        }
    }
}
