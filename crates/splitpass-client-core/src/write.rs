//! Writes: obtain three operators' authorization, then three acknowledgements.

mod authorization;

use std::time::Duration;

use futures::future::try_join;
use parking_lot::Mutex;
use splitpass_crypto::{InheritedKey, SigningKey};
use splitpass_protocol::account::{Credential, WriteKind, WriteValue, is_outdated};
use splitpass_protocol::message::{Refusal, Request, Response, WriteOutcome, WriteRequest};
use splitpass_protocol::session::LEASE_DURATION;
use splitpass_protocol::ticket::TicketError;
use splitpass_protocol::{AccountId, Epochs, OPERATOR_COUNT};

use self::authorization::begin_login;
use super::cluster_update::{wait_for_cluster_update, wait_for_profile_confirmation};
use super::code_backup::CodeBackup;
use super::credential::{Dealing, DealingParameters};
use super::delivery::Mode;
use super::delivery::timers::REQUEST_TIMEOUT;
use super::device::Device;
use super::exchange::Exchange;
use super::export_key::derive_device_key;
use super::inheritance::Inheritance;
use super::key_transfer::KeyTransfer;
use super::login::{Handshake, SuspendedLogin};
use super::operation::Operation;
use super::quorum::{collect_votes, collect_votes_until, wait_for_unanimity};
use super::{
    Client, ClientError, Password, PlatformRng, RecoveryCode, Registration, Ticket, Username,
};

/// Operators may withhold an acknowledgement for a lease, whatever the client's timeout.
const MIN_COMMIT_TIMEOUT: Duration = LEASE_DURATION.saturating_add(Duration::from_secs(1));
/// How many tries of one value may extend the timeout. Together they add at most [`MIN_COMMIT_TIMEOUT`].
const MAX_EXTENDED_COMMIT_COUNT: usize = 3;

/// An acknowledged write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteReceipt {
    /// The account version that the write created.
    pub version: u64,
    /// The new recovery code, if the write set one.
    pub recovery_code: Option<RecoveryCode>,
}

/// Why operators should authorize a write.
#[derive(Clone, Copy)]
pub(super) enum Authority<'a> {
    /// The OPRF input of the current password.
    Password(&'a [u8], Option<&'a Ticket>),
    /// The handshake of a completed login, for a refresh of that login's version only.
    Refresh(&'a Handshake, u64, Option<&'a Ticket>),
    OpenSignUp,
    RecoveryKey(&'a SigningKey, Option<&'a Ticket>),
    Ticket(&'a Ticket),
}

/// A write, and what the user keeps if it takes effect.
pub(super) struct Write<'a> {
    pub value: WriteValue,
    /// What the credential in `value` was dealt with, or `None` for a deletion.
    pub parameters: Option<DealingParameters>,
    pub authority: Authority<'a>,
    /// The password that must have the cluster's `min_password_length`.
    pub new_password: Option<&'a Password>,
    /// The new credential's device key, or `None` for a deletion.
    pub device_key: Option<SigningKey>,
    pub recovery_code: Option<RecoveryCode>,
    /// Is saved under the new credential's inherited key before the value is sent.
    pub backup: Option<(&'a CodeBackup, &'a InheritedKey)>,
    /// Present, with the new credential's key, if the value keeps the recovery code.
    pub inheritance: Option<(&'a Inheritance, &'a InheritedKey)>,
    /// Present if the value has wraps, or would have them for an account with a key.
    pub key_transfer: Option<&'a KeyTransfer>,
    /// The login from which the value was built. It gives the first authorization.
    pub login: Mutex<Option<SuspendedLogin>>,
}

/// The password to set, with the keys of its credential.
pub(super) struct NewPassword<'a> {
    pub username: &'a Username,
    pub password: &'a Password,
    pub device_key: SigningKey,
    /// A change or a refresh may replace it: see [`Inheritance`].
    pub inherited_key: InheritedKey,
    pub backup: Option<&'a CodeBackup>,
    pub key_transfer: KeyTransfer,
}

impl<'a> Authority<'a> {
    pub(super) fn for_registration(ticket: Option<&'a Ticket>) -> Self {
        ticket.map_or(Self::OpenSignUp, Self::Ticket)
    }
}

impl Client {
    pub(super) fn prepare_password<'a>(
        &self,
        username: &'a Username,
        password: &'a Password,
    ) -> NewPassword<'a> {
        let rng = &mut PlatformRng(&*self.shared.platform);
        let (device_key, inherited_key) = (SigningKey::generate(rng), InheritedKey::generate(rng));
        let key_transfer = KeyTransfer::default();
        NewPassword { username, password, device_key, inherited_key, backup: None, key_transfer }
    }

    /// Deals a credential and commits it in a write of `kind`. If the operators have a newer
    /// `cluster.json`, deals again: a share that is sealed to a destroyed key would be lost.
    pub(super) async fn set_password(
        &self,
        operation: &mut Operation,
        NewPassword { username, password, mut device_key, inherited_key, backup, key_transfer }: NewPassword<'_>,
        kind: WriteKind,
        authority: Authority<'_>,
        recovery_code: Option<RecoveryCode>,
        device: &mut Device<'_>,
    ) -> Result<WriteReceipt, ClientError> {
        // An unchanged password stays, whatever its length.
        let new_password = Some(password).filter(|_| !kind.keeps_password());
        let (account, mut is_first_dealing) = (operation.account, true);
        let inheritance = recovery_code.is_none().then(|| {
            Inheritance::new(self, account, kind == WriteKind::Refresh, inherited_key.clone())
        });
        let (mut unsent_dealing, mut login) = (None::<Dealing>, None);
        loop {
            let parameters = DealingParameters::new(&self.get_cluster());
            let mut dealing = match unsent_dealing.take() {
                Some(dealing) if dealing.get_parameters() == parameters => dealing,
                _ => {
                    let check = self.check_raised_minimum(
                        operation.create_successor(),
                        new_password.filter(|_| is_first_dealing),
                    );
                    let dealing = self.start_dealing(username, password);
                    try_join(operation.exclude_from_timeout(dealing), check).await?.0
                }
            };
            operation.adopt_cluster();
            if std::mem::take(&mut is_first_dealing) {
                if self.is_legacy {
                    operation.borrow_channels();
                }
                let transfers = (inheritance.as_ref(), &key_transfer);
                login =
                    Box::pin(begin_login(operation, kind, authority, transfers, device)).await?;
                // The login authorizes only one value, and may have brought a newer `cluster.json`.
                if dealing.get_parameters() != DealingParameters::new(&self.get_cluster()) {
                    continue;
                }
            }
            let key = inheritance.as_ref().map_or_else(|| inherited_key.clone(), |it| it.get_key());
            device_key = select_kept_key(kind, device).unwrap_or(device_key);
            if kind == WriteKind::Change
                && let Some(previous_key) =
                    inheritance.as_ref().and_then(Inheritance::get_export_key)
            {
                device_key = derive_device_key(&dealing.derive_export_key(&key), &previous_key);
            }
            let credential =
                dealing.build_credential(username, &device_key, &key, self.get_platform())?;
            let mut value = build_value(kind, credential, recovery_code.as_ref(), &account);
            if let Some(update) = key_transfer.build_update(
                &account,
                || dealing.derive_export_key(&key),
                recovery_code.as_ref(),
                self.get_platform(),
            )? {
                value = WriteValue::WithKey(Box::new(value), Box::new(update));
            }
            let write = Write {
                value,
                parameters: Some(dealing.get_parameters()),
                authority,
                new_password,
                device_key: Some(device_key.clone()),
                recovery_code: recovery_code.clone(),
                backup: backup.map(|backup| (backup, &key)),
                inheritance: inheritance.as_ref().map(|inheritance| (inheritance, &key)),
                key_transfer: Some(&key_transfer),
                login: Mutex::new(login.take()),
            };
            if let Some(receipt) = write.run(operation, device).await? {
                if let Some(inheritance) = &inheritance {
                    inheritance.finish().await;
                }
                return Ok(receipt);
            }
            if inheritance.as_ref().is_some_and(|it| !it.has_accepted_key())
                || key_transfer.is_changed() && !operation.has_failed_try
            {
                unsent_dealing = Some(dealing);
            }
        }
    }

    /// Commits `registration`, or another dealing of its password if its credential is outdated.
    pub(super) async fn commit_registration(
        &self,
        registration: Registration,
        authority: Authority<'_>,
        device: &mut Device<'_>,
    ) -> Result<WriteReceipt, ClientError> {
        let Registration { account, value, recovery_code, device_key, username, password } =
            registration;
        let recovery_key = recovery_code.derive_key(&account).get_public_key();
        let mut write = Write {
            value,
            parameters: Some(DealingParameters::new(&self.get_cluster())),
            authority,
            new_password: None,
            device_key: Some(device_key.clone()),
            recovery_code: Some(recovery_code),
            backup: None,
            inheritance: None,
            key_transfer: None,
            login: Mutex::default(),
        };
        let operation = &mut Operation::new(self, account);
        loop {
            if let Some(receipt) = write.run(operation, device).await? {
                return Ok(receipt);
            }
            let dealing = self.start_dealing(&username, &password);
            let mut dealing = operation.exclude_from_timeout(dealing).await?;
            let platform = self.get_platform();
            let key = InheritedKey::generate(&mut PlatformRng(platform));
            let credential = dealing.build_credential(&username, &device_key, &key, platform)?;
            write.value = WriteValue::Register { credential, recovery_key };
            write.parameters = Some(dealing.get_parameters());
        }
    }

    /// Commits a deletion or an erasure.
    pub(super) async fn write_tombstone(
        &self,
        operation: &mut Operation,
        build_value: fn([u8; 16]) -> WriteValue,
        authority: Authority<'_>,
        device: &mut Device<'_>,
    ) -> Result<WriteReceipt, ClientError> {
        let write = Write {
            value: build_value(self.shared.platform.generate_bytes()),
            parameters: None,
            authority,
            new_password: None,
            device_key: None,
            recovery_code: None,
            backup: None,
            inheritance: None,
            key_transfer: None,
            login: Mutex::default(),
        };
        let receipt = write.run(operation, device).await?;
        Ok(receipt.expect("a tombstone has no credential to outdate"))
    }

    /// Applies a `min_password_length` above the client's own before any request names the account.
    /// An authorization without a write would show operators that the password was too short.
    ///
    /// The pinned value may have been lowered, so this asks for updates, whatever the length.
    async fn check_raised_minimum(
        &self,
        operation: Operation,
        new_password: Option<&Password>,
    ) -> Result<(), ClientError> {
        let is_raised = self.get_password_policy() != self.config.password_policy;
        let Some(password) = new_password.filter(|_| is_raised) else { return Ok(()) };
        let mut exchange = Exchange::new(operation);
        collect_votes(&mut exchange, &Request::GetStatus, |_| Some(((), Epochs::default())))
            .await
            .ok_or_else(|| exchange.build_unavailable_error())?;
        let mut operation = exchange.operation.clone();
        exchange.linger();
        wait_for_cluster_update(&mut operation).await?;
        Ok(self.get_password_policy().check_length(password)?)
    }
}

impl Write<'_> {
    /// Authorizes and commits the value. Returns `None`, with nothing committed, if the operators'
    /// `cluster.json` has outdated its credential, or that needs another inherited, device or account key.
    pub async fn run(
        &self,
        operation: &mut Operation,
        device: &mut Device<'_>,
    ) -> Result<Option<WriteReceipt>, ClientError> {
        let mut exposed_request = None;
        // The boxes keep the callers' futures small enough for a thread's stack.
        let result = Box::pin(self.run_tries(operation, device, &mut exposed_request)).await;
        match (result, exposed_request) {
            (Err(error), Some(request)) => {
                Err(Box::pin(self.confirm_failure(operation, &request, error)).await)
            }
            (result, _) => result,
        }
    }

    /// As [`Self::run`]. Sets `exposed_request` once an uncommitted try has shown operators a value that
    /// they can have authorized again, by replaying its evidence.
    async fn run_tries(
        &self,
        operation: &mut Operation,
        device: &mut Device<'_>,
        exposed_request: &mut Option<Request>,
    ) -> Result<Option<WriteReceipt>, ClientError> {
        let mut commit_count = 0;
        loop {
            let authorization = self.authorize(operation, device).await?;
            if operation.client.is_legacy
                && self.value.get_kind() == WriteKind::Register
                && authorization.statement.instance.version > 1
            {
                return Err(ClientError::Conflict);
            }
            if let Some(Credential { header, .. }) = self.value.get_credential() {
                wait_for_cluster_update(operation).await?;
                wait_for_profile_confirmation(operation).await?;
                // Only now is `min_password_length` certainly current.
                if let Some(password) = self.new_password {
                    operation.client.get_password_policy().check_length(password)?;
                }
                if is_outdated(&operation.cluster, header.argon2_profile, &header.key_epochs)
                    || self.parameters != Some(DealingParameters::new(&operation.cluster))
                    || self.inheritance.is_some_and(|(it, key)| it.get_key() != *key)
                    || self.key_transfer.is_some_and(KeyTransfer::is_changed)
                    || select_kept_key(authorization.statement.intent.kind, device)
                        .is_some_and(|key| key.get_public_key() != header.device_key)
                {
                    return Ok(None);
                }
            }
            if let Some((backup, inherited_key)) = self.backup {
                backup.save(inherited_key).await?;
            }
            let version = authorization.statement.instance.version;
            if let Some(key) = &self.device_key {
                device.save_candidate_key(version, key).await;
            }
            commit_count += 1;
            if commit_count <= MAX_EXTENDED_COMMIT_COUNT && version > 1 {
                operation.extend_for_commit(MIN_COMMIT_TIMEOUT);
            }
            let (kind, value) = (authorization.statement.intent.kind, self.value.clone());
            if operation.is_refresh {
                operation.wait_for_relay_connection().await;
            }
            let request = Request::Write(Box::new(WriteRequest { authorization, value }));
            let receipt = self.commit(operation, &request, (kind, version), device).await?;
            if receipt.is_some() {
                return Ok(receipt);
            }
            *exposed_request = (!kind.is_by_password()).then_some(request);
            (operation.sync, operation.has_failed_try) = (true, true);
        }
    }

    /// Returns `error` if no replay has committed the value of `request` and none can, and otherwise
    /// [`ClientError::OutcomeUnknown`].
    async fn confirm_failure(
        &self,
        operation: &Operation,
        request: &Request,
        error: ClientError,
    ) -> ClientError {
        let is_evidence_void = match error {
            ClientError::OutcomeUnknown { .. } => return error,
            ClientError::Conflict
            | ClientError::UsernameTaken
            | ClientError::InvalidCredentials
            | ClientError::InvalidTicket(TicketError::Superseded) => true,
            _ => false,
        };
        if is_evidence_void {
            // The write that voided the evidence may be this one.
            let (mut exchange, votes) =
                (Exchange::new(operation.clone()), &mut [None; OPERATOR_COUNT]);
            let outcome = collect_votes_until(
                &mut exchange,
                request,
                read_outcome,
                &[Refusal::Undecided],
                votes,
            )
            .await;
            exchange.linger();
            if outcome.is_some_and(|outcome| outcome != WriteOutcome::Committed) {
                return error;
            }
        }
        ClientError::OutcomeUnknown {
            detail: error.to_string(),
            recovery_code: self.recovery_code.clone(),
        }
    }

    /// Returns `None` if the value needs another authorization.
    async fn commit(
        &self,
        operation: &mut Operation,
        request: &Request,
        (kind, version): (WriteKind, u64),
        device: &mut Device<'_>,
    ) -> Result<Option<WriteReceipt>, ClientError> {
        if !operation.get_platform().admit_write() {
            return std::future::pending().await;
        }
        let mut exchange = Exchange::new(operation.clone());
        // Nodes forget an outcome after eight further writes, which a thief can make. These kinds void
        // their own evidence, so an authorization for a later version shows that they did not commit.
        let voids_evidence = kind == WriteKind::Reset || kind.is_by_provider();
        let final_refusals = if voids_evidence { &[Refusal::Undecided][..] } else { &[] };
        let mut votes = [None; OPERATOR_COUNT];
        let mut outcome =
            collect_votes_until(&mut exchange, request, read_outcome, final_refusals, &mut votes)
                .await;
        // Only this request has the value. The exchange must not linger, or it could still send it.
        if outcome.is_none() && exchange.driver.has_sent_nothing() {
            return Err(exchange.build_unavailable_error());
        }
        if outcome.is_none()
            && voids_evidence
            && !exchange.list_refused(Refusal::Undecided).is_empty()
            && exchange.get_time() < operation.deadline
        {
            outcome = match self.authorize(operation, device).await {
                Ok(next) if next.statement.instance.version > version => {
                    Some(WriteOutcome::Aborted)
                }
                _ => {
                    collect_votes_until(&mut exchange, request, read_outcome, &[], &mut votes).await
                }
            };
        }
        // The three may share only a malicious operator with a session's signers, and it ignores its lease.
        if outcome == Some(WriteOutcome::Committed) && version > 1 && !kind.keeps_password() {
            wait_for_unanimity(&mut exchange, read_outcome, votes, LEASE_DURATION).await;
        }
        // The earliest of three reported times may be a liar's, under which every authorization expires.
        if outcome == Some(WriteOutcome::Aborted) && exchange.operation.is_time_disputed() {
            let end_time = operation.deadline.min(exchange.get_time() + REQUEST_TIMEOUT);
            while exchange.operation.is_time_disputed()
                && exchange.wait_for_late_reply(Mode::Blocked, end_time).await.is_some()
            {
            }
        }
        operation.copy_reports(&exchange.operation);
        let result = outcome.ok_or_else(|| ClientError::OutcomeUnknown {
            detail: exchange.describe_operators(),
            recovery_code: self.recovery_code.clone(),
        });
        exchange.linger();

        match (result?, kind) {
            (WriteOutcome::Committed, _) => {
                device.record_commit(version, self.device_key.clone());
                Ok(Some(WriteReceipt { version, recovery_code: self.recovery_code.clone() }))
            }
            (WriteOutcome::Conflict, WriteKind::Register) => Err(ClientError::UsernameTaken),
            // The winner voids only earlier tickets. An operator could replay a later one.
            (WriteOutcome::Conflict, _) if kind.is_by_provider() => Ok(None),
            (WriteOutcome::Conflict, _) => Err(ClientError::Conflict),
            (WriteOutcome::Aborted, _) => Ok(None),
        }
    }
}

fn read_outcome(response: &Response) -> Option<(WriteOutcome, Epochs)> {
    match response {
        Response::Write { outcome, epochs } => Some((*outcome, *epochs)),
        _ => None,
    }
}

/// Returns the device key that a write of `kind` must keep, as far as `device` knows it. The write's
/// login tells it. A new recovery code keeps the password, and so the other devices' key.
fn select_kept_key(kind: WriteKind, device: &mut Device<'_>) -> Option<SigningKey> {
    device.get_state().device_key.clone().filter(|_| kind == WriteKind::ReplaceRecoveryCode)
}

/// Returns the value of `kind`. `recovery_code` is present exactly if that kind sets one.
fn build_value(
    kind: WriteKind,
    credential: Credential,
    recovery_code: Option<&RecoveryCode>,
    account: &AccountId,
) -> WriteValue {
    match (kind, recovery_code.map(|code| code.derive_key(account).get_public_key())) {
        (WriteKind::Refresh, _) => WriteValue::Refresh(credential),
        (_, None) => WriteValue::Change(credential),
        (WriteKind::Register, Some(recovery_key)) => {
            WriteValue::Register { credential, recovery_key }
        }
        (WriteKind::ReplaceRecoveryCode, Some(recovery_key)) => {
            WriteValue::ReplaceRecoveryCode { credential, recovery_key }
        }
        (WriteKind::ProviderReset, Some(recovery_key)) => {
            WriteValue::ProviderReset { credential, recovery_key }
        }
        (_, Some(recovery_key)) => WriteValue::Reset { credential, recovery_key },
    }
}
