//! The writes that set a recovery code, and those that only a ticket permits.

use std::time::Duration;

use splitpass_crypto::ExchangeKey;
use splitpass_protocol::Nonce;
use splitpass_protocol::account::{WriteKind, WriteValue};
use splitpass_protocol::cluster::Settings;
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::Purpose;
use splitpass_protocol::session::LEASE_DURATION;
use splitpass_protocol::ticket::TicketError;

use super::code_backup::CodeBackup;
use super::device::Device;
use super::key_transfer::{KeyAction, KeyTransfer};
use super::login::{Goal, Handshake, prove_password};
use super::operation::Operation;
use super::write::Authority;
use super::{
    Client, ClientError, InputError, Password, PlatformRng, RecoveryCode, Username, WriteOptions,
    WriteReceipt,
};

/// The wait before each further ticket that a reset or an erasure takes from a [`crate::TicketSource`].
///
/// A writer's clock can void the tickets of the next second, and a provider's clock may be slow. The
/// sum is below the 8 s for which a voided ticket holds back other writes.
const TICKET_RETRY_DELAYS: [Duration; 3] =
    [Duration::ZERO, Duration::from_millis(1250), Duration::from_millis(2500)];

impl Client {
    /// Sets a new password and a new recovery code with the `reset` ticket in `options` alone. It
    /// destroys the account key.
    ///
    /// Give the ticket a [source](crate::Ticket::with_source), or a thief who keeps writing can void it.
    pub async fn reset_with_ticket(
        &self,
        username: &str,
        new_password: &str,
        options: WriteOptions<'_>,
    ) -> Result<WriteReceipt, ClientError> {
        let username = Username::parse(username)?;
        let password = self.parse_new_password(new_password, &username).await?;
        self.write_by_ticket(&username, Some(&password), options).await
    }

    /// Deletes the account with the `erase` ticket in `options` alone. It uses the ticket's source as
    /// [`Self::reset_with_ticket`] does, and fails with `InvalidCredentials` for a free username.
    pub async fn erase(
        &self,
        username: &str,
        options: WriteOptions<'_>,
    ) -> Result<WriteReceipt, ClientError> {
        self.write_by_ticket(&Username::parse(username)?, None, options).await
    }

    /// Replaces the recovery code, with the password and a `recovery-code` ticket. Sessions, the
    /// device key and the account key stay.
    ///
    /// A repetition returns the same code until [`Self::confirm_saved_code`] is called.
    pub async fn replace_recovery_code(
        &self,
        username: &str,
        password: &str,
        options: WriteOptions<'_>,
    ) -> Result<WriteReceipt, ClientError> {
        self.run_code_replacement(username, password, options, KeyAction::Keep).await
    }

    pub(super) async fn run_code_replacement(
        &self,
        username: &str,
        password: &str,
        WriteOptions { device, ticket }: WriteOptions<'_>,
        key_action: KeyAction,
    ) -> Result<WriteReceipt, ClientError> {
        let (username, password) = (Username::parse(username)?, Password::parse(password)?);
        let oprf_input = password.build_oprf_input(self.get_cluster().get_id(), &username);
        let authority = Authority::Password(&oprf_input, Some(ticket.ok_or(TicketError::Missing)?));
        let mut device = self.open_device(&username, device).await;
        let (operation, kind) =
            (&mut self.create_operation(&username), (WriteKind::ReplaceRecoveryCode, key_action));
        let result = self
            .set_password_and_code(operation, &username, &password, kind, authority, &mut device)
            .await;
        device.save().await;
        result
    }

    /// Resets the account to `new_password`, or erases it without one.
    ///
    /// A voided ticket makes operators refuse the writes that would void the next one for some
    /// seconds, so a later ticket wins. All tickets share one timeout.
    async fn write_by_ticket(
        &self,
        username: &Username,
        new_password: Option<&Password>,
        WriteOptions { device, ticket }: WriteOptions<'_>,
    ) -> Result<WriteReceipt, ClientError> {
        let mut ticket = ticket.ok_or(TicketError::Missing)?.clone();
        let (source, mut delays) = (ticket.source.take(), TICKET_RETRY_DELAYS.into_iter());
        let device = &mut self.open_device(username, device).await;
        let operation = &mut self.create_operation(username);
        loop {
            let authority = Authority::Ticket(&ticket);
            let result = match new_password {
                Some(password) => {
                    let kind = (WriteKind::ProviderReset, KeyAction::Keep);
                    self.set_password_and_code(
                        operation, username, password, kind, authority, device,
                    )
                    .await
                }
                None => self.write_tombstone(operation, WriteValue::Erase, authority, device).await,
            };
            device.save().await;
            let is_voided = matches!(
                result,
                Err(ClientError::Conflict | ClientError::InvalidTicket(TicketError::Superseded))
            );
            *operation = operation.create_successor();
            let now = operation.get_monotonic_time();
            let delay = delays.next().filter(|it| is_voided && now + *it < operation.deadline);
            let Some((source, delay)) = source.as_ref().zip(delay) else { return result };
            self.shared.platform.sleep(delay).await;
            let next_ticket = operation.exclude_from_timeout(source.fetch_ticket()).await;
            ticket = next_ticket.map_err(InputError::TicketSource)?;
        }
    }

    /// Commits a write of `kind` with a new recovery code, which is saved before the write is sent.
    /// If an earlier or concurrent copy of the request has committed, returns that copy's code.
    pub(super) async fn set_password_and_code(
        &self,
        operation: &mut Operation,
        username: &Username,
        password: &Password,
        (kind, key_action): (WriteKind, KeyAction),
        authority: Authority<'_>,
        device: &mut Device<'_>,
    ) -> Result<WriteReceipt, ClientError> {
        let account = operation.account;
        let code = RecoveryCode::generate(&mut PlatformRng(&*self.shared.platform));
        let mut request = match authority {
            Authority::RecoveryKey(key, _) => encode(&(account, Some(key.get_public_key()))),
            _ if kind == WriteKind::Register => encode(&(account, None::<()>)),
            // A repetition may have another ticket.
            _ => encode(&(account, kind)),
        };
        // An earlier write that did less to the account key is no copy of this request.
        match &key_action {
            KeyAction::Keep | KeyAction::Recover(_) => {}
            KeyAction::Create(_) => request.push(0),
            KeyAction::Rotate(key_id, _) => request.extend(key_id.0),
        }
        let backup = CodeBackup::open(self, account, &request, &code).await;
        let mut new_password = self.prepare_password(username, password);
        new_password.backup = backup.as_ref();
        new_password.key_transfer = KeyTransfer::new(key_action);
        let result =
            self.set_password(operation, new_password, kind, authority, Some(code), device).await;

        let Some(backup) = backup else { return result };
        match result {
            Ok(receipt) => {
                backup.mark_returned().await;
                Ok(receipt)
            }
            // Every copy of this request has the same password, which a look-up would try again.
            Err(error @ ClientError::InvalidCredentials) if kind.keeps_password() => Err(error),
            Err(
                error @ (ClientError::UsernameTaken
                | ClientError::Conflict
                | ClientError::InvalidCredentials
                | ClientError::InvalidGrant
                | ClientError::InvalidTicket(TicketError::Superseded)),
            ) => {
                *operation = operation.create_successor();
                let lookup =
                    self.find_earlier_write(operation, &backup, kind, username, password, device);
                let receipt = lookup.await?.ok_or(error)?;
                // A login shows the commit at once, but leases on the old password may remain.
                if receipt.version > 1 && !kind.keeps_password() {
                    self.shared.platform.sleep(LEASE_DURATION).await;
                }
                Ok(receipt)
            }
            Err(error) => Err(error),
        }
    }

    /// Logs in to learn whether the account's credential is from this device's copy of the request.
    async fn find_earlier_write(
        &self,
        operation: &mut Operation,
        backup: &CodeBackup,
        kind: WriteKind,
        username: &Username,
        password: &Password,
        device: &mut Device<'_>,
    ) -> Result<Option<WriteReceipt>, ClientError> {
        // Each attempt to register a taken username would otherwise cost its owner a guess.
        // A copy that keeps the password stores no new key, and its look-up has a proven password.
        let has_concurrent_write = device.load_concurrent_keys().await || kind.keeps_password();
        if !backup.has_other_copy(has_concurrent_write).await {
            return Ok(None);
        }
        let platform = &*self.shared.platform;
        let oprf_input = password.build_oprf_input(operation.cluster.get_id(), username);
        let handshake = Handshake::start(operation, &oprf_input)?;
        // The session's private key is discarded, so its token has no proof.
        let purpose = Purpose::Session {
            audience: Settings::DEFAULT_AUDIENCE.to_owned(),
            nonce: Nonce(platform.generate_bytes()),
            client_key: ExchangeKey::generate(&mut PlatformRng(platform)).get_public_key(),
        };
        let goal = Goal { purpose, key_access: None };
        let (proof, _) = match prove_password(operation, handshake, goal, device, None).await {
            // Only the keys that the login had time for were throttled.
            Err(ClientError::Throttled { .. })
                if operation.get_monotonic_time() >= operation.deadline =>
            {
                let detail = "the login that looks for this request's earlier copy timed out";
                return Err(ClientError::Unavailable(detail.to_owned()));
            }
            // The device has the key of each write that it has sent, which would have admitted it.
            Err(ClientError::InvalidCredentials | ClientError::Throttled { .. }) => {
                return Ok(None);
            }
            result => result?,
        };
        let (version, code) = (proof.version, backup.find_code(&proof).await);
        Ok(code.map(|code| WriteReceipt { version, recovery_code: Some(code) }))
    }
}
