//! A user's device.

use std::sync::Arc;

use splitpass_client::{
    Challenge, ClientConfig, ClientError, FileStorage, LoginOptions, RecoveryCode, RegisterOptions,
    SessionRequest, StateDirectory, Ticket, WriteOptions, WriteReceipt, Zeroizing, create_client,
};

use crate::executor::run_with_stack;
use crate::runtime::{BlockingRuntime, build_config, parse_cluster};
use crate::ticket::parse_ticket;
use crate::{AccountKeyLogin, SplitpassError, TicketSource};

/// Registers, logs in and changes passwords. The password never leaves the process.
#[derive(uniffi::Object)]
pub struct Client {
    client: splitpass_client::Client,
    audience: String,
    state: StateDirectory,
    runtime: BlockingRuntime,
}

/// The options of a client.
#[derive(uniffi::Record)]
pub struct ClientOptions {
    /// The application that logins are for. Never take it from the back end.
    #[uniffi(default = "default")]
    pub audience: String,
    /// Holds device keys, unconfirmed recovery codes and updates of `cluster.json`. The default is
    /// the command line's, in the home directory; on a phone, pass the app's private directory.
    #[uniffi(default = None)]
    pub state_directory: Option<String>,
    /// The URL of a relay to try first.
    #[uniffi(default = None)]
    pub relay: Option<String>,
    /// The longest that one call waits for operators, not counting Argon2id.
    #[uniffi(default = 10000)]
    pub timeout_ms: i32,
}

/// A completed login.
#[derive(uniffi::Record)]
pub struct Session {
    /// A JSON object with `token` and `proof`, for the back end's verifier.
    pub login: String,
    /// The key that the back end also derives.
    pub session_key: Vec<u8>,
    /// A code that the user may not have yet. Show it, and then call `confirm_saved_code`.
    pub recovery_code: Option<String>,
}

/// An acknowledged write.
#[derive(uniffi::Record)]
pub struct WriteResult {
    /// The new code, if the write made one. Show it, and then call `confirm_saved_code`.
    pub recovery_code: Option<String>,
}

#[uniffi::export]
impl Client {
    /// Creates a client that trusts the text of `cluster.json`. It contacts no operator.
    #[uniffi::constructor]
    pub fn new(cluster_json: &str, options: ClientOptions) -> Result<Self, SplitpassError> {
        run_with_stack(|| Self::open(cluster_json, options, false))
    }

    /// Creates a client to which only the device's own user can submit passwords. A password that is
    /// repeated through an outage then counts as one attempt. Never use it in a back end.
    #[uniffi::constructor]
    pub fn for_single_user(
        cluster_json: &str,
        options: ClientOptions,
    ) -> Result<Self, SplitpassError> {
        run_with_stack(|| Self::open(cluster_json, options, true))
    }

    /// Registers a free username. Unless sign-up is open, it needs a `register` ticket.
    #[uniffi::method(default(ticket = None))]
    pub fn register(
        &self,
        username: &str,
        password: String,
        ticket: Option<String>,
    ) -> Result<WriteResult, SplitpassError> {
        let password = Zeroizing::new(password);
        self.run_write(parse_ticket(ticket, None)?, async |WriteOptions { device, ticket }| {
            self.client.register(username, &password, RegisterOptions { ticket, device }).await
        })
    }

    /// As `register`, for an account with a key. Three operators must have enabled account keys.
    #[uniffi::method(default(ticket = None))]
    pub fn register_with_account_key(
        &self,
        username: &str,
        password: String,
        ticket: Option<String>,
    ) -> Result<WriteResult, SplitpassError> {
        let password = Zeroizing::new(password);
        self.run_write(parse_ticket(ticket, None)?, async |WriteOptions { device, ticket }| {
            let options = RegisterOptions { ticket, device };
            self.client.register_with_account_key(username, &password, options).await
        })
    }

    /// Logs in, in answer to the JSON of a back end's `challenge`, or without one to the
    /// application's static key. A `recovery_code` or an `admit` ticket admits a new device to a
    /// throttled account.
    #[uniffi::method(default(challenge = None, recovery_code = None, ticket = None))]
    pub fn login(
        &self,
        username: &str,
        password: String,
        challenge: Option<String>,
        recovery_code: Option<String>,
        ticket: Option<String>,
    ) -> Result<Session, SplitpassError> {
        let password = Zeroizing::new(password);
        let session = self.run_login(challenge, recovery_code, ticket, async |request, options| {
            self.client.login(username, &password, request, options).await
        });
        session.map(Session::from)
    }

    /// As `login`, and also returns the account's key for the client's audience.
    #[uniffi::method(default(challenge = None, recovery_code = None, ticket = None))]
    pub fn login_with_account_key(
        &self,
        username: &str,
        password: String,
        challenge: Option<String>,
        recovery_code: Option<String>,
        ticket: Option<String>,
    ) -> Result<AccountKeyLogin, SplitpassError> {
        let password = Zeroizing::new(password);
        let (session, status) =
            self.run_login(challenge, recovery_code, ticket, async |request, options| {
                self.client.login_with_account_key(username, &password, request, options).await
            })?;
        Ok(AccountKeyLogin::new(session.into(), status))
    }

    /// Replaces the password. The recovery code stays valid.
    #[uniffi::method(default(ticket = None))]
    pub fn change_password(
        &self,
        username: &str,
        old_password: String,
        new_password: String,
        ticket: Option<String>,
    ) -> Result<WriteResult, SplitpassError> {
        let [old_password, new_password] = [old_password, new_password].map(Zeroizing::new);
        self.run_write(parse_ticket(ticket, None)?, async |options| {
            self.client.change_password(username, &old_password, &new_password, options).await
        })
    }

    /// Sets a new password and a new recovery code.
    #[uniffi::method(default(ticket = None))]
    pub fn reset(
        &self,
        username: &str,
        recovery_code: String,
        new_password: String,
        ticket: Option<String>,
    ) -> Result<WriteResult, SplitpassError> {
        let (code, new_password) = (parse_code(recovery_code)?, Zeroizing::new(new_password));
        self.run_write(parse_ticket(ticket, None)?, async |options| {
            self.client.reset(username, &code, &new_password, options).await
        })
    }

    /// As `reset`, with a `reset` ticket in place of the recovery code. If another write voids the
    /// ticket, it retries with up to three more from `source`.
    #[uniffi::method(default(source = None))]
    pub fn reset_with_ticket(
        &self,
        username: &str,
        new_password: String,
        ticket: String,
        source: Option<Arc<dyn TicketSource>>,
    ) -> Result<WriteResult, SplitpassError> {
        let new_password = Zeroizing::new(new_password);
        self.run_write(parse_ticket(Some(ticket), source)?, async |options| {
            self.client.reset_with_ticket(username, &new_password, options).await
        })
    }

    /// Sets a new recovery code, with the password and a `recovery-code` ticket.
    pub fn replace_recovery_code(
        &self,
        username: &str,
        password: String,
        ticket: String,
    ) -> Result<WriteResult, SplitpassError> {
        let password = Zeroizing::new(password);
        self.run_write(parse_ticket(Some(ticket), None)?, async |options| {
            self.client.replace_recovery_code(username, &password, options).await
        })
    }

    /// As `replace_recovery_code`, and also gives the account a key unless it has one.
    pub fn create_account_key(
        &self,
        username: &str,
        password: String,
        ticket: String,
    ) -> Result<WriteResult, SplitpassError> {
        let password = Zeroizing::new(password);
        self.run_write(parse_ticket(Some(ticket), None)?, async |options| {
            self.client.create_account_key(username, &password, options).await
        })
    }

    /// As `replace_recovery_code`, and also replaces the key `key_id`, unless it is the previous one
    /// already. Only one previous key is kept, so re-encrypt the data of all audiences before the next
    /// rotation.
    pub fn rotate_account_key(
        &self,
        username: &str,
        password: String,
        key_id: &str,
        ticket: String,
    ) -> Result<WriteResult, SplitpassError> {
        let password = Zeroizing::new(password);
        let key_id = key_id.parse().map_err(SplitpassError::blame_argument("key_id"))?;
        self.run_write(parse_ticket(Some(ticket), None)?, async |options| {
            self.client.rotate_account_key(username, &password, key_id, options).await
        })
    }

    /// Deletes the account.
    #[uniffi::method(default(ticket = None))]
    pub fn delete(
        &self,
        username: &str,
        password: String,
        ticket: Option<String>,
    ) -> Result<WriteResult, SplitpassError> {
        let password = Zeroizing::new(password);
        self.run_write(parse_ticket(ticket, None)?, async |options| {
            self.client.delete(username, &password, options).await
        })
    }

    /// As `delete`, with an `erase` ticket in place of the password. It uses `source` as
    /// `reset_with_ticket` does.
    #[uniffi::method(default(source = None))]
    pub fn erase(
        &self,
        username: &str,
        ticket: String,
        source: Option<Arc<dyn TicketSource>>,
    ) -> Result<WriteResult, SplitpassError> {
        self.run_write(parse_ticket(Some(ticket), source)?, async |options| {
            self.client.erase(username, options).await
        })
    }

    /// Removes the device's copy of `recovery_code`, which the user now has.
    pub fn confirm_saved_code(
        &self,
        username: &str,
        recovery_code: String,
    ) -> Result<(), SplitpassError> {
        self.runtime.block_on(self.client.confirm_saved_code(username, &parse_code(recovery_code)?))
    }

    /// As `confirm_saved_code`, for the code that was returned last, even to another program.
    pub fn confirm_recovery_code(&self, username: &str) -> Result<(), SplitpassError> {
        self.runtime.block_on(self.client.confirm_recovery_code(username))
    }

    /// Waits for the background work of earlier calls. Call it before a short-lived process exits.
    pub fn wait_until_idle(&self) -> Result<(), SplitpassError> {
        self.runtime.block_on(async {
            self.client.wait_until_idle().await;
            Ok::<_, SplitpassError>(())
        })
    }
}

impl Client {
    fn open(
        cluster_json: &str,
        options: ClientOptions,
        is_single_user: bool,
    ) -> Result<Self, SplitpassError> {
        let ClientOptions { audience, state_directory, relay, timeout_ms } = options;
        let files = state_directory.map(FileStorage::new).unwrap_or_default();
        let report_warning = |text: &str| tracing::warn!("{text}");
        let state =
            StateDirectory::open(files.clone(), parse_cluster(cluster_json)?, report_warning);
        let config = ClientConfig { is_single_user, ..build_config(relay, timeout_ms)? };
        let client = create_client(state.get_cluster(), config);
        Ok(Self {
            client: client.with_storage(Some(Arc::new(files))),
            audience,
            state,
            runtime: BlockingRuntime::start()?,
        })
    }

    /// Runs `operation`, and saves any update of `cluster.json` whatever the result.
    fn run_operation<T>(
        &self,
        operation: impl AsyncFnOnce() -> Result<T, ClientError>,
    ) -> Result<T, SplitpassError> {
        // The future has tens of kilobytes, and each move would copy it on the caller's stack.
        let result = self.runtime.block_on(run_with_stack(|| Box::pin(operation())));
        run_with_stack(|| self.state.save_cluster(&self.client.get_cluster()));
        result
    }

    fn run_login<T>(
        &self,
        challenge: Option<String>,
        recovery_code: Option<String>,
        ticket: Option<String>,
        login: impl AsyncFnOnce(&SessionRequest, LoginOptions<'_>) -> Result<T, ClientError>,
    ) -> Result<T, SplitpassError> {
        let request = match challenge {
            Some(json) => {
                let challenge: Challenge = serde_json::from_str(&json)
                    .map_err(SplitpassError::blame_argument("challenge"))?;
                SessionRequest::from_challenge(&self.audience, &challenge)?
            }
            None => SessionRequest { audience: self.audience.clone(), ..SessionRequest::default() },
        };
        let recovery_code = recovery_code.map(parse_code).transpose()?;
        let ticket = parse_ticket(ticket, None)?;
        let (ticket, recovery_code) = (ticket.as_ref(), recovery_code.as_ref());
        self.run_operation(|| login(&request, LoginOptions { device: None, ticket, recovery_code }))
    }

    fn run_write(
        &self,
        ticket: Option<Ticket>,
        write: impl AsyncFnOnce(WriteOptions<'_>) -> Result<WriteReceipt, ClientError>,
    ) -> Result<WriteResult, SplitpassError> {
        let receipt =
            self.run_operation(|| write(WriteOptions { device: None, ticket: ticket.as_ref() }))?;
        Ok(WriteResult {
            recovery_code: receipt.recovery_code.map(|code| code.expose_text().to_string()),
        })
    }
}

impl From<splitpass_client::Session> for Session {
    fn from(session: splitpass_client::Session) -> Self {
        let login = serde_json::json!({ "token": session.encode_token(), "proof": session.compute_proof() });
        Self {
            login: login.to_string(),
            session_key: session.session_key.expose_secret().to_vec(),
            recovery_code: session.recovery_code.map(|code| code.expose_text().to_string()),
        }
    }
}

impl Drop for Client {
    /// Lets a login's cleanup and refresh complete.
    fn drop(&mut self) {
        let client = self.client.clone();
        self.runtime.shut_down_after(async move { client.wait_until_idle().await });
    }
}

fn parse_code(text: String) -> Result<RecoveryCode, SplitpassError> {
    Ok(RecoveryCode::parse(&Zeroizing::new(text))?)
}
