//! The operations of a [`Client`] that create, rotate and return the account key.

use splitpass_crypto::{AccountKeyId, AccountRootKey};
use splitpass_protocol::account_key::KeyAccess;
use splitpass_protocol::encoding::DecodeError;
use splitpass_protocol::message::Refusal;

use crate::key_transfer::KeyAction;
use crate::{
    AccountKeyStatus, Client, ClientError, LoginOptions, PlatformRng, RegisterOptions, Session,
    SessionRequest, WriteOptions, WriteReceipt,
};

impl Client {
    /// As [`Self::login`], and also returns the account's key for the audience of `request`. It takes
    /// no further request.
    ///
    /// Only a login returns a key, so an application never has one that the operators lack.
    pub async fn login_with_account_key(
        &self,
        username: &str,
        password: &str,
        request: &SessionRequest,
        options: LoginOptions<'_>,
    ) -> Result<(Session, AccountKeyStatus), ClientError> {
        let (session, report) =
            self.run_login(username, password, request, options, Some(KeyAccess::Read)).await?;
        let account = &session.certified.statement.account;
        let status = AccountKeyStatus::new(report.as_deref(), account, &request.audience);
        Ok((session, status))
    }

    /// As [`Self::register`], for an account with a key.
    ///
    /// Fails with [`ClientError::Unavailable`] unless three operators have enabled account keys.
    pub async fn register_with_account_key(
        &self,
        username: &str,
        password: &str,
        options: RegisterOptions<'_>,
    ) -> Result<WriteReceipt, ClientError> {
        let action = KeyAction::Create(self.generate_root_key());
        self.run_registration(username, password, options, action).await.map_err(explain_refusal)
    }

    /// As [`Self::replace_recovery_code`], and also gives the account a key unless it has one. The new
    /// code protects that key, so the call needs the password and a `recovery-code` ticket.
    ///
    /// Fails with [`ClientError::Unavailable`] unless three operators have enabled account keys.
    pub async fn create_account_key(
        &self,
        username: &str,
        password: &str,
        options: WriteOptions<'_>,
    ) -> Result<WriteReceipt, ClientError> {
        let action = KeyAction::Create(self.generate_root_key());
        let result = self.run_code_replacement(username, password, options, action).await;
        result.map_err(explain_refusal)
    }

    /// As [`Self::replace_recovery_code`], and also replaces the key `key_id`. Logins return that one
    /// as the previous key until the next rotation, so re-encrypt all data of all audiences before that.
    ///
    /// If `key_id` is the previous key already, the call replaces only the code, so a repetition is
    /// safe. Any other ID gives [`crate::InputError::WrongAccountKeyId`].
    pub async fn rotate_account_key(
        &self,
        username: &str,
        password: &str,
        key_id: AccountKeyId,
        options: WriteOptions<'_>,
    ) -> Result<WriteReceipt, ClientError> {
        let action = KeyAction::Rotate(key_id, self.generate_root_key());
        self.run_code_replacement(username, password, options, action).await
    }

    fn generate_root_key(&self) -> AccountRootKey {
        AccountRootKey::generate(&mut PlatformRng(self.get_platform()))
    }
}

/// Names the cause if an operator could not decode the request to create a key.
fn explain_refusal(error: ClientError) -> ClientError {
    let refusal = Refusal::from(DecodeError::Malformed(String::new())).to_string();
    match error {
        ClientError::Unavailable(detail) if detail.contains(&refusal) => {
            ClientError::Unavailable(format!("release 0.4.1 has no account keys; {detail}"))
        }
        error => error,
    }
}
