//! The operations of a [`Client`] that need a password, a token or nothing.

use crate::account_key::OpenedReport;
use crate::cluster_update;
use crate::code_backup::Backups;
use crate::device::Device;
use crate::exchange::Exchange;
use crate::key_transfer::KeyAction;
use crate::operation::{Failure, Operation};
use crate::quorum::collect_votes_with;
use crate::session_login::create_session;
use crate::write::Authority;
use crate::{
    Client, ClientError, LoginOptions, Password, RecoveryCode, RegisterOptions, Registration,
    Session, SessionRequest, Username, WriteOptions, WriteReceipt,
};
use futures::future::join;
use splitpass_protocol::account::{WriteKind, WriteValue};
use splitpass_protocol::account_key::KeyAccess;
use splitpass_protocol::cluster::{Cluster, KeyPolicy};
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::{Refusal, Request, Response};
use splitpass_protocol::statement::{Certified, SessionClaims};
use splitpass_protocol::ticket::{Action, TicketError};
use splitpass_protocol::{AccountId, OPERATOR_COUNT, THRESHOLD};
use std::sync::Arc;
use std::time::Duration;

/// Long enough for a TLS handshake and a request on a slow mobile network.
const PRECONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// The rounds of a session check that three operators refuse, if no known key verifies its token.
const MAX_UNKNOWN_KEY_ROUND_COUNT: u32 = 3;

impl Client {
    /// Fetches the operators' `cluster.json` and adopts the updates that three of them hold.
    ///
    /// Other operations do this by themselves when a reply names another document.
    /// Fails if fewer than three operators reply within the timeout.
    pub async fn update_cluster(&self) -> Result<Arc<Cluster>, ClientError> {
        self.update_cluster_through(AccountId(self.shared.platform.generate_bytes())).await
    }

    /// As [`Self::update_cluster`], from the nodes of `account` and not those of a random one.
    pub async fn update_cluster_through(
        &self,
        account: AccountId,
    ) -> Result<Arc<Cluster>, ClientError> {
        cluster_update::fetch_documents(Operation::new(self, account)).await?;
        Ok(self.get_cluster())
    }

    /// Sends a status request to the nodes of `username`, which opens the connections that a login
    /// will use. Browsers may ignore a mere hint to connect.
    pub fn preconnect(&self, username: &Username) {
        let account = username.derive_account(self.get_cluster().get_id());
        let mut exchange = Exchange::new(Operation::new(self, account));
        for operator in exchange.operation.get_operators().iter() {
            exchange.send(operator, &encode(&Request::GetStatus));
        }
        exchange.linger_for(PRECONNECT_TIMEOUT);
    }

    /// Registers a free username. Unless sign-up is open, it needs a `register` ticket.
    ///
    /// A repetition returns the same code until [`Self::confirm_saved_code`] is called.
    pub async fn register(
        &self,
        username: &str,
        password: &str,
        options: RegisterOptions<'_>,
    ) -> Result<WriteReceipt, ClientError> {
        self.run_registration(username, password, options, KeyAction::Keep).await
    }

    pub(super) async fn run_registration(
        &self,
        username: &str,
        password: &str,
        RegisterOptions { ticket, device }: RegisterOptions<'_>,
        key_action: KeyAction,
    ) -> Result<WriteReceipt, ClientError> {
        let username = Username::parse(username)?;
        let password = self.parse_new_password(password, &username).await?;
        let authority = Authority::for_registration(ticket);
        let mut device = self.open_device(&username, device).await;
        let operation = &mut self.create_operation(&username);
        let result = self
            .set_password_and_code(
                operation,
                &username,
                &password,
                (WriteKind::Register, key_action),
                authority,
                &mut device,
            )
            .await;
        device.save().await;
        result
    }

    /// As [`Self::register`], for a registration that [`crate::build_registration`] has built.
    #[doc(hidden)]
    pub async fn submit_registration(
        &self,
        registration: Registration,
        RegisterOptions { ticket, device }: RegisterOptions<'_>,
    ) -> Result<WriteReceipt, ClientError> {
        let authority = Authority::for_registration(ticket);
        self.commit_registration(registration, authority, &mut Device::new(device)).await
    }

    /// Logs in. On a device that has logged in before, a botnet cannot lock the owner out.
    pub async fn login(
        &self,
        username: &str,
        password: &str,
        request: &SessionRequest,
        options: LoginOptions<'_>,
    ) -> Result<Session, ClientError> {
        Ok(self.run_login(username, password, request, options, None).await?.0)
    }

    pub(super) async fn run_login(
        &self,
        username: &str,
        password: &str,
        request: &SessionRequest,
        LoginOptions { device, ticket, recovery_code }: LoginOptions<'_>,
        key_access: Option<KeyAccess>,
    ) -> Result<(Session, Option<Box<OpenedReport>>), ClientError> {
        let (username, password) = (Username::parse(username)?, Password::parse(password)?);
        if ticket.is_some_and(|it| !matches!(it.get_action(), Action::Admit | Action::Change)) {
            return Err(TicketError::WrongAction.into());
        }
        let cluster = self.get_cluster();
        let account = username.derive_account(cluster.get_id());
        let (mut device, backups) =
            join(self.load_device(&username, device), Backups::open(self, account)).await;
        self.get_platform().wait_for_time_slice().await;
        let state = device.get_state();
        state.recovery_code = recovery_code.cloned().or(state.recovery_code.take());
        let mut operation = Operation::new(self, account);
        let oprf_input = password.build_oprf_input(cluster.get_id(), &username);
        let result =
            create_session(&mut operation, &oprf_input, request, &mut device, ticket, key_access)
                .await;
        device.save().await;
        let (proof, certified, session_key) = result?;
        let recovery_code = match backups {
            Some(backups) => backups.take_unconfirmed_code(&proof).await,
            None => None,
        };
        if self.config.refresh_at_login {
            self.spawn_refresh(
                &operation,
                username,
                password,
                &proof,
                &certified.statement,
                ticket,
            );
        }
        Ok((Session { certified, session_key, recovery_code }, proof.key_report))
    }

    /// Replaces the password and the device key. The recovery code and the account key stay.
    pub async fn change_password(
        &self,
        username: &str,
        old_password: &str,
        new_password: &str,
        WriteOptions { device, ticket }: WriteOptions<'_>,
    ) -> Result<WriteReceipt, ClientError> {
        let (username, old_password) = (Username::parse(username)?, Password::parse(old_password)?);
        let password = self.parse_new_password(new_password, &username).await?;
        let oprf_input = old_password.build_oprf_input(self.get_cluster().get_id(), &username);
        let new_password = self.prepare_password(&username, &password);
        let authority = Authority::Password(&oprf_input, ticket);
        let mut device = self.open_device(&username, device).await;
        let operation = &mut self.create_operation(&username);
        let result = self
            .set_password(operation, new_password, WriteKind::Change, authority, None, &mut device)
            .await;
        device.save().await;
        result
    }

    /// Sets a new password and a new recovery code. `recovery_code` is the account's code, or one
    /// whose key three operators' administrators have approved. Only the former keeps the account key.
    ///
    /// A repetition returns the same code until [`Self::confirm_saved_code`] is called.
    pub async fn reset(
        &self,
        username: &str,
        recovery_code: &RecoveryCode,
        new_password: &str,
        WriteOptions { device, ticket }: WriteOptions<'_>,
    ) -> Result<WriteReceipt, ClientError> {
        let username = Username::parse(username)?;
        let password = self.parse_new_password(new_password, &username).await?;
        let account = username.derive_account(self.get_cluster().get_id());
        let key = recovery_code.derive_key(&account);
        let key_action = KeyAction::Recover(recovery_code.derive_wrapping_key(&account));
        let authority = Authority::RecoveryKey(&key, ticket);
        let mut device = self.open_device(&username, device).await;
        let operation = &mut self.create_operation(&username);
        let result = self
            .set_password_and_code(
                operation,
                &username,
                &password,
                (WriteKind::Reset, key_action),
                authority,
                &mut device,
            )
            .await;
        device.save().await;
        result
    }

    /// Deletes the account. The username can then be registered under a new subject.
    pub async fn delete(
        &self,
        username: &str,
        password: &str,
        WriteOptions { device, ticket }: WriteOptions<'_>,
    ) -> Result<WriteReceipt, ClientError> {
        let (username, password) = (Username::parse(username)?, Password::parse(password)?);
        let oprf_input = password.build_oprf_input(self.get_cluster().get_id(), &username);
        let authority = Authority::Password(&oprf_input, ticket);
        let mut device = self.open_device(&username, device).await;
        let operation = &mut self.create_operation(&username);
        let result =
            self.write_tombstone(operation, WriteValue::Delete, authority, &mut device).await;
        device.save().await;
        result
    }

    /// Asks three operators whether the token's password is still current.
    ///
    /// After an acknowledged change, reset or deletion the answer is never `true`.
    pub fn check_session(
        &self,
        token: &Certified<SessionClaims>,
    ) -> impl Future<Output = Result<bool, ClientError>> {
        self.ask_about_session(token, true)
    }

    /// As [`Self::check_session`], for a verified login that waits for the answer.
    ///
    /// Session checks yield to logins in an overload. So a late one is repeated on new channels and outside
    /// the client's window, which gives it the rank of a login, unless `may_hedge` then returns `false`.
    #[doc(hidden)]
    #[cfg(not(target_arch = "wasm32"))]
    pub async fn check_login(
        &self,
        token: &Certified<SessionClaims>,
        may_hedge: impl FnOnce() -> bool,
    ) -> Result<bool, ClientError> {
        let hedge = async {
            self.get_platform().sleep(crate::delivery::timers::HEDGE_DELAY).await;
            if !may_hedge() {
                return std::future::pending().await;
            }
            Box::pin(self.ask_about_session(token, false)).await
        };
        let (check, hedge) = (std::pin::pin!(self.check_session(token)), std::pin::pin!(hedge));
        futures::future::select(check, hedge).await.factor_first().0
    }

    /// Uses new channels at once, because every browser would download the code of the hedge.
    #[doc(hidden)]
    #[cfg(target_arch = "wasm32")]
    pub fn check_login(
        &self,
        token: &Certified<SessionClaims>,
        _may_hedge: impl FnOnce() -> bool,
    ) -> impl Future<Output = Result<bool, ClientError>> {
        self.ask_about_session(token, false)
    }

    async fn ask_about_session(
        &self,
        token: &Certified<SessionClaims>,
        is_pooled: bool,
    ) -> Result<bool, ClientError> {
        let operation = Operation::new(self, token.statement.account);
        if is_pooled {
            operation.borrow_channels();
        }
        let mut exchange = Exchange::new(operation);
        let request = Request::CheckSession(token.clone());
        let read_vote = |response: &Response| match response {
            Response::CheckSession { is_current, epochs } => Some((*is_current, *epochs)),
            _ => None,
        };
        // Operators answer a key epoch that they do not know with `NotReady`, even if it is forged.
        let mut refusal_count = 0;
        let should_retry = |exchange: &Exchange| {
            let is_not_ready = |it: &_| matches!(it, Failure::Refused(Refusal::NotReady(_)));
            refusal_count += u32::from(exchange.list_failed(is_not_ready).count() >= THRESHOLD);
            let verify = |it: Arc<Cluster>| it.verify_quorum(token, KeyPolicy::Historical);
            refusal_count < MAX_UNKNOWN_KEY_ROUND_COUNT
                || self.verify_with_provisional_keys(verify).is_ok()
        };
        let result = match is_pooled {
            #[cfg(not(target_arch = "wasm32"))]
            true => {
                crate::quorum_check::collect_votes(&mut exchange, &request, read_vote, should_retry)
                    .await
            }
            _ => {
                let votes = &mut [None; OPERATOR_COUNT];
                collect_votes_with(&mut exchange, &request, read_vote, &[], votes, should_retry)
                    .await
            }
        };
        let result = result.ok_or_else(|| {
            match exchange.list_refused(Refusal::InvalidProof).count() >= THRESHOLD {
                true => ClientError::InvalidCredentials,
                false => exchange.build_unavailable_error(),
            }
        });
        exchange.linger();
        result
    }
}
