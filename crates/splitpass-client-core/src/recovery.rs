//! The writes that set a recovery code, and those that only a ticket permits.

use splitpass_crypto::ExchangeKey;
use splitpass_protocol::Nonce;
use splitpass_protocol::account::{WriteKind, WriteValue};
use splitpass_protocol::cluster::Settings;
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::Purpose;
use splitpass_protocol::session::LEASE_DURATION;
use splitpass_protocol::statement::Statement;
use splitpass_protocol::ticket::TicketError;

use super::code_backup::CodeBackup;
use super::login::{Handshake, prove_password};
use super::operation::Operation;
use super::write::Authority;
use super::{
    Client, ClientError, DeviceState, InputError, Password, PlatformRng, RecoveryCode, Username,
    WriteOptions, WriteReceipt,
};

/// How many more tickets a reset or an erasure takes from a [`crate::TicketSource`].
const MAX_TICKET_RETRY_COUNT: usize = 3;

impl Client {
    /// Sets a new password and a new recovery code with the `reset` ticket in `options` alone.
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

    /// Replaces the recovery code and the device key, with the password and a `recovery-code`
    /// ticket. Sessions continue.
    ///
    /// A repetition returns the same code until [`Self::confirm_recovery_code`] is called.
    pub async fn replace_recovery_code(
        &self,
        username: &str,
        password: &str,
        WriteOptions { device, ticket }: WriteOptions<'_>,
    ) -> Result<WriteReceipt, ClientError> {
        let (username, password) = (Username::parse(username)?, Password::parse(password)?);
        let oprf_input = password.build_oprf_input(self.get_cluster().get_id(), &username);
        let authority = Authority::Password(&oprf_input, Some(ticket.ok_or(TicketError::Missing)?));
        let mut device = self.open_device(&username, device).await;
        let state = Some(device.get_state());
        let result = self
            .set_password_and_code(
                &username,
                &password,
                WriteKind::ReplaceRecoveryCode,
                authority,
                state,
            )
            .await;
        device.save().await;
        result
    }

    /// Resets the account to `new_password`, or erases it without one.
    ///
    /// A voided ticket makes operators refuse the writes that would void the next one for some
    /// seconds, so the retry starts at once.
    async fn write_by_ticket(
        &self,
        username: &Username,
        new_password: Option<&Password>,
        WriteOptions { device, ticket }: WriteOptions<'_>,
    ) -> Result<WriteReceipt, ClientError> {
        let mut ticket = ticket.ok_or(TicketError::Missing)?.clone();
        let mut sources = std::iter::repeat_n(ticket.source.take(), MAX_TICKET_RETRY_COUNT);
        let mut device = self.open_device(username, device).await;
        loop {
            let (authority, state) = (Authority::Ticket(&ticket), Some(device.get_state()));
            let result = match new_password {
                Some(password) => {
                    let kind = WriteKind::ProviderReset;
                    self.set_password_and_code(username, password, kind, authority, state).await
                }
                None => self.write_tombstone(username, WriteValue::Erase, authority, state).await,
            };
            let is_voided = matches!(
                result,
                Err(ClientError::Conflict | ClientError::InvalidTicket(TicketError::Superseded))
            );
            let Some(source) = sources.next().flatten().filter(|_| is_voided) else {
                device.save().await;
                return result;
            };
            ticket = source.fetch_ticket().await.map_err(InputError::TicketSource)?;
        }
    }

    /// Commits a write of `kind` with a new recovery code, which is saved before the write is sent.
    /// If an earlier or concurrent copy of the request has committed, returns that copy's code.
    pub(super) async fn set_password_and_code(
        &self,
        username: &Username,
        password: &Password,
        kind: WriteKind,
        authority: Authority<'_>,
        mut device: Option<&mut DeviceState>,
    ) -> Result<WriteReceipt, ClientError> {
        let account = username.derive_account(self.get_cluster().get_id());
        let code = RecoveryCode::generate(&mut PlatformRng(&*self.shared.platform));
        let request = match authority {
            Authority::RecoveryKey(key, _) => encode(&(account, Some(key.get_public_key()))),
            _ if kind == WriteKind::Register => encode(&(account, None::<()>)),
            // A repetition may have another ticket.
            _ => encode(&(account, kind)),
        };
        let backup = CodeBackup::new(self, account, &request, &code);
        let mut new_password = self.prepare_password(username, password);
        new_password.backup = backup.as_ref();
        let result = self
            .set_password(new_password, kind, authority, Some(code), device.as_deref_mut())
            .await;

        let Some(backup) = backup else { return result };
        match result {
            Ok(receipt) => {
                backup.mark_returned().await;
                Ok(receipt)
            }
            Err(
                error @ (ClientError::UsernameTaken
                | ClientError::Conflict
                | ClientError::InvalidCredentials
                | ClientError::InvalidGrant
                | ClientError::InvalidTicket(TicketError::Superseded)),
            ) => {
                let receipt = self.find_earlier_write(&backup, username, password, device).await?;
                let receipt = receipt.ok_or(error)?;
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
        backup: &CodeBackup,
        username: &Username,
        password: &Password,
        device: Option<&mut DeviceState>,
    ) -> Result<Option<WriteReceipt>, ClientError> {
        // Each attempt to register a taken username would otherwise cost its owner a guess.
        if !backup.is_sent().await {
            return Ok(None);
        }
        let platform = &*self.shared.platform;
        let mut operation =
            Operation::new(self, username.derive_account(self.get_cluster().get_id()));
        let oprf_input = password.build_oprf_input(operation.cluster.get_id(), username);
        let handshake = Handshake::start(&operation, &oprf_input)?;
        // The session's private key is discarded, so its token has no proof.
        let purpose = Purpose::Session {
            audience: Settings::DEFAULT_AUDIENCE.to_owned(),
            nonce: Nonce(platform.generate_bytes()),
            client_key: ExchangeKey::generate(&mut PlatformRng(platform)).get_public_key(),
        };
        let proof = match prove_password(&mut operation, handshake, purpose, device, None).await {
            Err(ClientError::InvalidCredentials) => return Ok(None),
            result => result?,
        };
        let Statement::Session(claims) = &proof.certified.statement else {
            return Err(ClientError::build_wrong_statement_error());
        };
        let code = backup.find_code(&proof.get_export_key()).await;
        Ok(code.map(|code| WriteReceipt { version: claims.version, recovery_code: Some(code) }))
    }
}
