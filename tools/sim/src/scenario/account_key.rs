//! An owner who keeps an account key through writes of every kind, under the scenario's faults.
//!
//! The history checker does not see this account. Each login's key is checked here instead.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, OptionFuture, join, select};
use splitpass_client_core::{
    AccountKeyStatus, Client, ClientError, RecoveryCode, SessionRequest, WriteOptions, WriteReceipt,
};
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::ticket::Action;

use super::Scenario;

/// Precedes the kind of each of the owner's operations in [`super::ScenarioResult::events`].
pub const KEY_EVENT_PREFIX: &str = "key owner: ";
const USERNAME: &str = "keeper";
/// How many guess windows the last login may wait for.
const MAX_WINDOW_COUNT: usize = 4;

/// What the owner knows.
#[derive(Default)]
pub(super) struct KeyOwner {
    /// The passwords that may be current, the most likely last.
    passwords: Vec<String>,
    /// The same for recovery codes. That of an abandoned write is missing.
    codes: Vec<RecoveryCode>,
    /// The latest version that a login has seen, and its key.
    pinned: Option<(u64, AccountKeyStatus)>,
    /// The write since `pinned` that may alter the key, and its version if it was acknowledged.
    transition: Option<(Write, Option<u64>)>,
    /// The version of the last acknowledged write.
    acknowledged_version: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Write {
    Register,
    Change,
    Reset,
    ReplaceCode,
    Create,
    Rotate,
    ProviderReset,
}

impl KeyOwner {
    /// Panics unless the owner's writes explain `status`.
    fn check_status(&mut self, version: u64, status: AccountKeyStatus) {
        use AccountKeyStatus::{Available, Destroyed};
        let pinned = self.pinned.as_ref();
        // No malicious operator of these scenarios answers from an old version.
        let min_version = pinned.map_or(0, |it| it.0).max(self.acknowledged_version);
        assert!(version >= min_version, "a login returned version {version} after {min_version}");
        let before = pinned.map(|(_, status)| status);
        let is_result_of = |write| match (write, before, &status) {
            (Write::Register, None, Available { previous: None, .. })
            | (Write::Create, Some(Destroyed(_)), Available { previous: None, .. }) => true,
            (
                Write::Rotate,
                Some(Available { current: old, .. }),
                Available { current, previous },
            ) => previous.as_ref() == Some(old) && current != old,
            (Write::ProviderReset, Some(Available { current, .. }), Destroyed(key_id)) => {
                current.key_id == *key_id
            }
            _ => false,
        };
        let is_unchanged = before == Some(&status);
        let is_expected = match self.transition {
            Some((write, Some(write_version))) if version >= write_version => is_result_of(write),
            Some((write, None)) => is_unchanged || is_result_of(write),
            _ => is_unchanged,
        };
        assert!(
            is_expected,
            "the account key went from {pinned:?} to {status:?} at version {version}, after {:?}",
            self.transition
        );
        if !is_unchanged {
            self.transition = None;
        }
        self.pinned = Some((version, status));
    }

    /// `result` is `None` for an abandoned write.
    fn record_write(
        &mut self,
        write: Write,
        new_password: String,
        result: Option<Result<WriteReceipt, ClientError>>,
    ) {
        let (version, code) = match result {
            Some(Ok(WriteReceipt { version, recovery_code })) => (Some(version), recovery_code),
            Some(Err(ClientError::OutcomeUnknown { recovery_code, .. })) => (None, recovery_code),
            None => (None, None),
            Some(Err(error)) => {
                assert!(!matches!(error, ClientError::InvalidInput(_)), "{write:?}: {error}");
                if write == Write::Reset && error == ClientError::InvalidCredentials {
                    self.codes.rotate_right(1);
                }
                return;
            }
        };
        if let Some(version) = version {
            self.acknowledged_version = self.acknowledged_version.max(version);
            if code.is_some() {
                self.codes.clear();
            }
        }
        self.codes.extend(code);
        if matches!(write, Write::Register | Write::Change | Write::Reset | Write::ProviderReset) {
            if version.is_some() {
                self.passwords.clear();
            }
            self.passwords.push(new_password);
        }
        if matches!(write, Write::Register | Write::Create | Write::Rotate | Write::ProviderReset) {
            self.transition = Some((write, version));
        }
    }
}

impl Scenario {
    /// Alternates writes with logins. Some writes are abandoned, and some race a change.
    pub(super) async fn run_key_owner(&self) -> KeyOwner {
        let mut owner = KeyOwner::default();
        for index in (0..).step_by(2).take_while(|_| self.is_active()) {
            self.sleep_randomly(0.05, 5.0).await;
            // After an unknown outcome, one more registration could not tell whose value has won.
            if !owner.passwords.is_empty() && !self.check_key(&mut owner, &OperatorIndex::ALL).await
            {
                continue;
            }
            let write = self.sample_key_write(&owner);
            let is_raced = matches!(write, Write::Create | Write::Rotate) && self.sample_bool(0.5);
            let [new_password, raced_password] =
                [index, index + 1].map(|it| format!("password {it}"));
            let race = OptionFuture::from(is_raced.then_some(async {
                self.sleep_randomly(0.0001, 0.1).await;
                self.run_key_write(&owner, Write::Change, &raced_password).await
            }));
            let (result, race_result) =
                join(self.run_key_write(&owner, write, &new_password), race).await;
            // An acknowledged write ends those before it, so the next login shows their final result.
            let settled = owner.transition.filter(|_| matches!(result, Some(Ok(_))));
            owner.record_write(write, new_password, result);
            if let Some(result) = race_result {
                owner.record_write(Write::Change, raced_password, result);
            }
            if matches!(settled, Some((_, None)))
                && self.check_key(&mut owner, &OperatorIndex::ALL).await
                && owner.pinned.as_ref().is_some_and(|it| it.0 >= owner.acknowledged_version)
            {
                owner.transition = None;
            }
        }
        owner
    }

    /// Checks the key at the honest operators, after the faults. Panics if no password logs in.
    pub(super) async fn check_last_key(&self, owner: &mut KeyOwner) {
        let mut operators = OperatorIndex::ALL.to_vec();
        operators.retain(|operator| !self.malicious_operators.contains(operator));
        let window = self.simulation.get_cluster().get_settings().get_attempt_lifetime();
        for _ in 0..MAX_WINDOW_COUNT {
            if self.check_key(owner, &operators).await {
                let version = owner.pinned.as_ref().map_or(0, |(version, _)| *version);
                return assert!(version >= owner.acknowledged_version);
            } else if owner.pinned.is_none() && owner.acknowledged_version == 0 {
                return;
            }
            self.simulation.sleep(window).await;
        }
        panic!("none of the passwords {:?} opens the account with a key", owner.passwords);
    }

    /// Logs in with each possible password. Returns whether one succeeded, and checks its key.
    async fn check_key(&self, owner: &mut KeyOwner, operators: &[OperatorIndex]) -> bool {
        let (client, request) =
            (self.simulation.create_client_for(operators), SessionRequest::default());
        for _ in 0..owner.passwords.len() {
            let password = owner.passwords.last().expect("the list is not empty");
            // Its refresh must keep a key that this login has not asked for.
            if self.sample_bool(0.2) {
                client.login(USERNAME, password, &request, Default::default()).await.ok();
            }
            let login =
                client.login_with_account_key(USERNAME, password, &request, Default::default());
            match Box::pin(login).await {
                Ok((session, status)) => {
                    self.log_event(format!("{KEY_EVENT_PREFIX}Login"));
                    owner.check_status(session.certified.statement.version, status);
                    return true;
                }
                Err(ClientError::InvalidCredentials) => owner.passwords.rotate_right(1),
                Err(_) => break,
            }
        }
        false
    }

    fn sample_key_write(&self, owner: &KeyOwner) -> Write {
        let Some((_, status)) = &owner.pinned else { return Write::Register };
        let has_provider = self.provider.is_some();
        let may_alter_key = has_provider && owner.transition.is_none();
        match self.sample_range(0..10) {
            0..6 if may_alter_key && status.get_key().is_none() => Write::Create,
            0..2 if may_alter_key => Write::Rotate,
            2 if may_alter_key => Write::ProviderReset,
            3 if has_provider => Write::ReplaceCode,
            0..7 if !owner.codes.is_empty() && self.sample_bool(0.6) => Write::Reset,
            _ => Write::Change,
        }
    }

    /// Returns `None` if the owner abandons the write.
    async fn run_key_write(
        &self,
        owner: &KeyOwner,
        write: Write,
        new_password: &str,
    ) -> Option<Result<WriteReceipt, ClientError>> {
        let client = self.simulation.create_client();
        let lifetime = match write != Write::Register && self.sample_bool(0.15) {
            true => self.sample_duration(0.001, 0.6),
            false => Duration::MAX,
        };
        let call = Box::pin(self.call_key_write(&client, owner, write, new_password));
        match select(call, pin!(self.simulation.sleep(lifetime))).await {
            Either::Left((result, _)) => {
                let code = result.as_ref().map_or_else(ClientError::get_code, |_| "ok");
                self.log_event(format!("{KEY_EVENT_PREFIX}{write:?} {code}"));
                Some(result)
            }
            Either::Right(_) => {
                self.log_event(format!("{KEY_EVENT_PREFIX}{write:?} abandoned"));
                None
            }
        }
    }

    async fn call_key_write(
        &self,
        client: &Client,
        owner: &KeyOwner,
        write: Write,
        new_password: &str,
    ) -> Result<WriteReceipt, ClientError> {
        let action = match write {
            Write::ReplaceCode | Write::Create | Write::Rotate => Some(Action::RecoveryCode),
            Write::ProviderReset => Some(Action::Reset),
            Write::Register | Write::Change | Write::Reset => None,
        };
        let ticket = action.zip(self.provider.as_ref());
        let ticket = ticket
            .map(|(action, it)| self.issue_named_ticket(it, USERNAME, action, Duration::ZERO).0);
        let options = WriteOptions { ticket: ticket.as_ref(), device: None };
        let password = owner.passwords.last().map_or("", String::as_str);
        match write {
            Write::Register => {
                client.register_with_account_key(USERNAME, new_password, Default::default()).await
            }
            Write::Change => {
                client.change_password(USERNAME, password, new_password, options).await
            }
            Write::Reset => {
                let code = owner.codes.last().expect("a reset is sampled only with a code");
                client.reset(USERNAME, code, new_password, options).await
            }
            Write::ReplaceCode => client.replace_recovery_code(USERNAME, password, options).await,
            Write::Create => client.create_account_key(USERNAME, password, options).await,
            Write::Rotate => {
                let key = owner.pinned.as_ref().and_then(|(_, status)| status.get_key());
                let key_id = key.expect("a rotation is sampled only with a key").key_id;
                client.rotate_account_key(USERNAME, password, key_id, options).await
            }
            Write::ProviderReset => client.reset_with_ticket(USERNAME, new_password, options).await,
        }
    }
}
