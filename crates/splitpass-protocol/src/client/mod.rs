//! The client's flows: registration, login, change, reset, deletion and revocation check.
#![allow(unused)]

mod device;
mod error;
mod input;
mod platform;
mod recovery_code;

use std::sync::Arc;
use std::time::Duration;

use rand_core::CryptoRng;
use splitpass_crypto::{Digest, Element, SigningKey, SymmetricKey};

pub use device::DeviceState;
pub use error::{ClientError, InputError};
pub use input::{MAX_PASSWORD_BYTES, MAX_USERNAME_BYTES, Password, PasswordPolicy, Username};
pub use platform::{Channel, ChannelError, Platform, PlatformFuture, PlatformRng, ThreadSafe};
pub use recovery_code::RecoveryCode;

use crate::account::{Credential, WriteValue};
use crate::cluster::Cluster;
use crate::message::RegistrationGrant;
use crate::session::Token;
use crate::statement::{Certified, SessionClaims};
use crate::{AccountId, Nonce, OperatorIndex, THRESHOLD};

/// A client of one cluster. Clones share their state, and operations may run concurrently.
#[derive(Clone)]
pub struct Client {}

/// The options of a [`Client`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientConfig {
    /// The operators to contact. Default: all five.
    pub operators: Vec<OperatorIndex>,
    /// The longest that one operation waits for operators. Default: 10 s.
    pub timeout: Duration,
    /// The rules for new passwords.
    pub password_policy: PasswordPolicy,
    /// Whether a login replaces an outdated credential in the background. Default: `true`.
    pub refresh_at_login: bool,
}

impl Default for ClientConfig {
    fn default() -> Self {
        Self {
            operators: OperatorIndex::ALL.to_vec(),
            timeout: Duration::from_secs(10),
            password_policy: PasswordPolicy::default(),
            refresh_at_login: true,
        }
    }
}

/// The application that a login is for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SessionRequest {
    /// The application's name.
    pub audience: String,
    /// The application's challenge, or `None` for a random nonce.
    pub nonce: Option<Nonce>,
    /// The application's public key, or `None` for its static key in `cluster.json`.
    pub application_key: Option<Element>,
}

impl Default for SessionRequest {
    fn default() -> Self {
        Self { audience: "default".to_owned(), nonce: None, application_key: None }
    }
}

/// The result of a login: three verified signatures and the key shared with the application.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Session {
    /// The claims and their signatures.
    pub certified: Certified<SessionClaims>,
    /// The key that the application also derives.
    pub session_key: SymmetricKey,
}

impl Session {
    /// Returns the token for the application.
    pub fn encode_token(&self) -> Token {
        Token::encode(&self.certified)
    }

    /// Returns the proof for the application.
    pub fn compute_proof(&self) -> Digest {
        crate::session::compute_proof(&self.session_key)
    }

    /// Returns the operators that signed, in ascending order.
    pub fn get_operators(&self) -> [OperatorIndex; THRESHOLD] {
        self.certified.signatures.map(|signature| signature.operator)
    }
}

/// An acknowledged write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteReceipt {
    /// The account version that the write created.
    pub version: u64,
    /// The new recovery code, after a registration or a reset.
    pub recovery_code: Option<RecoveryCode>,
}

/// A registration that has not been sent.
#[derive(Clone, Debug)]
pub struct Registration {
    /// The account.
    pub account: AccountId,
    /// A [`WriteValue::Register`].
    pub value: WriteValue,
    /// The code that derives the value's recovery key.
    pub recovery_code: RecoveryCode,
    /// The private half of the credential's device key.
    pub device_key: SigningKey,
}

/// Deals a credential, running Argon2id on this thread. It applies no password policy.
pub fn build_credential(
    cluster: &Cluster,
    username: &Username,
    password: &Password,
    device_key: &SigningKey,
    rng: &mut (impl CryptoRng + ?Sized),
) -> Result<Credential, ClientError> {
    todo!()
}

/// Builds a registration with [`build_credential`], a new device key and a new recovery code.
pub fn build_registration(
    cluster: &Cluster,
    username: &str,
    password: &str,
    rng: &mut (impl CryptoRng + ?Sized),
) -> Result<Registration, ClientError> {
    todo!()
}

#[allow(missing_docs)]
impl Client {
    pub fn new(cluster: Arc<Cluster>, platform: Arc<dyn Platform>, config: ClientConfig) -> Self {
        todo!()
    }
    /// Returns a client with other options that shares this one's state.
    pub fn with_config(&self, config: ClientConfig) -> Self {
        todo!()
    }
    pub fn get_cluster(&self) -> Arc<Cluster> {
        todo!()
    }
    pub async fn register(
        &self,
        username: &str,
        password: &str,
        grant: Option<RegistrationGrant>,
        device: Option<&mut DeviceState>,
    ) -> Result<WriteReceipt, ClientError> {
        todo!()
    }
    pub async fn login(
        &self,
        username: &str,
        password: &str,
        request: &SessionRequest,
        device: Option<&mut DeviceState>,
    ) -> Result<Session, ClientError> {
        todo!()
    }
    pub async fn change_password(
        &self,
        username: &str,
        old_password: &str,
        new_password: &str,
        device: Option<&mut DeviceState>,
    ) -> Result<WriteReceipt, ClientError> {
        todo!()
    }
    pub async fn reset(
        &self,
        username: &str,
        recovery_code: &RecoveryCode,
        new_password: &str,
        device: Option<&mut DeviceState>,
    ) -> Result<WriteReceipt, ClientError> {
        todo!()
    }
    pub async fn delete(
        &self,
        username: &str,
        password: &str,
        device: Option<&mut DeviceState>,
    ) -> Result<WriteReceipt, ClientError> {
        todo!()
    }
    /// Returns whether the token's password is still current.
    pub async fn check_session(
        &self,
        token: &Certified<SessionClaims>,
    ) -> Result<bool, ClientError> {
        todo!()
    }
    /// Waits until the background work of earlier operations has ended. That work is bounded.
    pub async fn wait_until_idle(&self) {
        todo!()
    }
}
