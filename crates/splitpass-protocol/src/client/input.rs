//! Normalization of usernames and passwords (RFC 8265), and the policy for new passwords.

use precis_profiles::precis_core::profile::PrecisFastInvocation;
use precis_profiles::{OpaqueString, UsernameCaseMapped};
use zeroize::Zeroizing;

use super::InputError;
use crate::encoding::encode_with_domain;
use crate::{AccountId, ClusterId};

/// The longest username, in UTF-8 before normalization.
pub const MAX_USERNAME_BYTES: usize = 1024;
/// The longest password, in UTF-8 before normalization: at least 1024 characters of any script.
pub const MAX_PASSWORD_BYTES: usize = 4096;

/// A username in UsernameCaseMapped form.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Username(String);

/// A password in OpaqueString form: NFC, never trimmed or truncated.
#[derive(Clone)]
pub struct Password(Zeroizing<String>);

/// The rules for a new password. A login never applies them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PasswordPolicy {
    /// The fewest Unicode scalar values, after normalization. Default: 8.
    pub minimum_length: usize,
    /// Whether to reject commonly used passwords. Default: `true`.
    pub reject_common: bool,
}

impl Username {
    /// Validates and normalizes `text`.
    pub fn parse(text: &str) -> Result<Self, InputError> {
        if !(1..=MAX_USERNAME_BYTES).contains(&text.len()) {
            return Err(InputError::UsernameLength(text.len()));
        }
        let normalized =
            UsernameCaseMapped::enforce(text).map_err(|_| InputError::UsernameCharacters)?;
        Ok(Self(normalized.into_owned()))
    }

    /// Returns the normalized text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns the identifier under which the operators of `cluster_id` know the account.
    pub fn derive_account(&self, cluster_id: &ClusterId) -> AccountId {
        AccountId::derive(cluster_id, &self.0)
    }
}

impl Password {
    /// Validates and normalizes `text`.
    pub fn parse(text: &str) -> Result<Self, InputError> {
        if text.is_empty() {
            return Err(InputError::EmptyPassword);
        }
        if text.len() > MAX_PASSWORD_BYTES {
            return Err(InputError::PasswordTooLong);
        }
        let normalized = OpaqueString::enforce(text).map_err(|_| InputError::PasswordCharacters)?;
        Ok(Self(Zeroizing::new(normalized.into_owned())))
    }

    /// Returns the OPRF input, which binds the cluster and the username.
    pub fn build_oprf_input(
        &self,
        cluster_id: &ClusterId,
        username: &Username,
    ) -> Zeroizing<Vec<u8>> {
        let prefix = encode_with_domain("splitpass/1/password", &(cluster_id, username.as_str()));
        Zeroizing::new([&prefix, self.0.as_bytes()].concat())
    }
}

impl PasswordPolicy {
    /// Accepts every valid password: for passwords that already exist in another system.
    pub const UNRESTRICTED: Self = Self { minimum_length: 1, reject_common: false };

    /// Normalizes `text` and checks it against the policy.
    pub fn parse_new_password(&self, text: &str) -> Result<Password, InputError> {
        let password = Password::parse(text)?;
        if password.0.chars().count() < self.minimum_length {
            return Err(InputError::PasswordTooShort { minimum_length: self.minimum_length });
        }
        Ok(password)
    }
}

impl Default for PasswordPolicy {
    fn default() -> Self {
        Self { minimum_length: 8, reject_common: true }
    }
}

impl std::fmt::Debug for Password {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Password(<redacted>)")
    }
}
