//! Statements that operators sign for clients, and quorums of signatures over them.

use std::io::{self, Read, Write};

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use splitpass_crypto::{Element, Signature};

use crate::account::{Instance, WriteIntent};
use crate::encoding::{read_extension, write_extension};
use crate::{
    AccountId, AttemptId, ClusterId, Epochs, Nonce, OperatorIndex, Subject, THRESHOLD, Timestamp,
};

/// One operator's Ed25519 signature.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct OperatorSignature {
    /// The signer.
    pub operator: OperatorIndex,
    /// The epoch of the signing key.
    pub key_epoch: u32,
    /// The signature over [`Signable::build_signing_input`].
    pub signature: Signature,
}

/// A statement with three signatures, which `Cluster::verify_quorum` checks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certified<T> {
    /// What was signed.
    pub statement: T,
    /// Signatures by three distinct operators.
    pub signatures: [OperatorSignature; THRESHOLD],
}

/// A value that operators sign. Each implementation has its own domain.
pub trait Signable {
    /// Returns the bytes that `operator` signs with its key of `key_epoch`.
    fn build_signing_input(
        &self,
        cluster_id: &ClusterId,
        operator: OperatorIndex,
        key_epoch: u32,
    ) -> Vec<u8>;

    /// Returns [`Self::build_signing_input`] for each of `signatures`.
    fn build_signing_inputs(
        &self,
        cluster_id: &ClusterId,
        signatures: &[OperatorSignature],
    ) -> Vec<Vec<u8>> {
        let inputs = signatures.iter();
        inputs.map(|it| self.build_signing_input(cluster_id, it.operator, it.key_epoch)).collect()
    }
}

/// Implements [`Signable`] as `domain || 0x00 || cluster_id || Borsh(value)`.
#[macro_export]
macro_rules! implement_signable {
    ($name:ty, $domain:literal) => {
        impl $crate::statement::Signable for $name {
            fn build_signing_input(
                &self,
                cluster_id: &$crate::ClusterId,
                _: $crate::OperatorIndex,
                _: u32,
            ) -> Vec<u8> {
                $crate::encoding::encode_with_domain($domain, &(cluster_id, self))
            }
        }
    };
}

/// The payload of a session token. Serde's field order is the signed JSON's member order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SessionClaims {
    /// The issuing cluster.
    #[serde(rename = "iss")]
    pub cluster_id: ClusterId,
    /// The user.
    #[serde(rename = "sub")]
    pub subject: Subject,
    /// The application.
    #[serde(rename = "aud")]
    pub audience: String,
    /// The login's timestamp, in seconds since the Unix epoch.
    #[serde(rename = "iat")]
    pub issued_at: u64,
    /// The end of the token's validity, in seconds since the Unix epoch.
    #[serde(rename = "exp")]
    pub expires_at: u64,
    /// Unique to the login.
    #[serde(rename = "jti")]
    pub attempt: AttemptId,
    /// The application's challenge.
    pub nonce: Nonce,
    /// The client's ephemeral key, from which the session key derives.
    #[serde(rename = "epk")]
    pub client_key: Element,
    /// The hash of the username.
    #[serde(rename = "acc")]
    pub account: AccountId,
    /// The account version that was evaluated.
    #[serde(rename = "ver")]
    pub version: u64,
    /// The version that last set the password.
    #[serde(rename = "gen")]
    pub generation: u64,
    /// The ownership epochs under which the operators signed.
    #[serde(rename = "own")]
    pub epochs: Epochs,
    /// The version that the provider's last reset of this username created. No write clears it.
    #[serde(rename = "rst", default, skip_serializing_if = "Option::is_none")]
    pub provider_reset_version: Option<u64>,
}

/// Permission to propose one value in one instance.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Authorization {
    /// The instance.
    pub instance: Instance,
    /// The value.
    pub intent: WriteIntent,
    /// The value may first be proposed only before this time.
    pub expiry: Timestamp,
    /// The write voids the tickets that were issued until this time. `None` for a refresh without a
    /// ticket, and in format version 1.
    pub time: Option<Timestamp>,
    /// The login that proved the password, for a write by password.
    pub attempt: Option<AttemptId>,
    /// The ownership epochs under which the operators signed.
    pub epochs: Epochs,
}

/// The fact that an attempt proved the password.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Confirmation {
    /// The account.
    pub account: AccountId,
    /// The attempt.
    pub attempt: AttemptId,
    /// The version whose password was proved.
    pub version: u64,
}

/// What an operator signs at the end of a handshake.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Statement {
    /// The result of a login.
    Session(SessionClaims),
    /// The result of proving the password for a write.
    Write(Authorization),
}

implement_signable!(Authorization, "splitpass/1/authorization");
implement_signable!(Confirmation, "splitpass/1/confirmation");

impl BorshSerialize for Authorization {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        borsh::to_writer(&mut *writer, &(self.instance, self.intent, self.expiry))?;
        write_extension(writer, &self.time, &(self.attempt, self.epochs))
    }
}

impl BorshDeserialize for Authorization {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (instance, intent, expiry) = BorshDeserialize::deserialize_reader(reader)?;
        let (time, (attempt, epochs)) = read_extension(reader)?;
        Ok(Self { instance, intent, expiry, time, attempt, epochs })
    }
}

impl SessionClaims {
    /// Returns the base64url JWS payload.
    pub fn encode_payload(&self) -> String {
        let mut json = Vec::with_capacity(1024);
        serde_json::to_writer(&mut json, self).expect("the claims have no map keys");
        URL_SAFE_NO_PAD.encode(json)
    }

    /// Returns the base64url JWS protected header of one signature.
    pub fn encode_protected_header(operator: OperatorIndex, key_epoch: u32) -> String {
        URL_SAFE_NO_PAD.encode(format!(r#"{{"alg":"EdDSA","kid":"{operator}.{key_epoch}"}}"#))
    }

    fn prepend_header(operator: OperatorIndex, key_epoch: u32, payload: &str) -> Vec<u8> {
        [&Self::encode_protected_header(operator, key_epoch), payload].join(".").into_bytes()
    }
}

impl Signable for SessionClaims {
    /// Returns the RFC 7515 signing input. It has no zero byte, which every other domain has.
    fn build_signing_input(
        &self,
        _: &ClusterId,
        operator: OperatorIndex,
        key_epoch: u32,
    ) -> Vec<u8> {
        Self::prepend_header(operator, key_epoch, &self.encode_payload())
    }

    /// Encodes the payload once, which takes as long as verifying a signature.
    fn build_signing_inputs(
        &self,
        _: &ClusterId,
        signatures: &[OperatorSignature],
    ) -> Vec<Vec<u8>> {
        let payload = self.encode_payload();
        signatures
            .iter()
            .map(|it| Self::prepend_header(it.operator, it.key_epoch, &payload))
            .collect()
    }
}

impl Statement {
    /// Returns the attempt that three signatures over this statement confirm.
    pub fn get_confirmation(&self) -> Option<Confirmation> {
        match self {
            Self::Session(claims) => Some(Confirmation {
                account: claims.account,
                attempt: claims.attempt,
                version: claims.version,
            }),
            Self::Write(authorization) => Some(Confirmation {
                account: authorization.instance.account,
                attempt: authorization.attempt?,
                version: authorization.instance.version.checked_sub(1)?,
            }),
        }
    }

    /// Returns the account version whose password the statement's login has proved.
    pub fn get_proved_version(&self) -> u64 {
        match self {
            Self::Session(claims) => claims.version,
            Self::Write(authorization) => authorization.instance.version.saturating_sub(1),
        }
    }

    /// Returns the account that the statement is about.
    pub fn get_account(&self) -> AccountId {
        match self {
            Self::Session(claims) => claims.account,
            Self::Write(authorization) => authorization.instance.account,
        }
    }
}

impl Signable for Statement {
    fn build_signing_input(
        &self,
        cluster_id: &ClusterId,
        operator: OperatorIndex,
        key_epoch: u32,
    ) -> Vec<u8> {
        match self {
            Self::Session(claims) => claims.build_signing_input(cluster_id, operator, key_epoch),
            Self::Write(authorization) => {
                authorization.build_signing_input(cluster_id, operator, key_epoch)
            }
        }
    }

    fn build_signing_inputs(
        &self,
        cluster_id: &ClusterId,
        signatures: &[OperatorSignature],
    ) -> Vec<Vec<u8>> {
        match self {
            Self::Session(claims) => claims.build_signing_inputs(cluster_id, signatures),
            Self::Write(authorization) => {
                authorization.build_signing_inputs(cluster_id, signatures)
            }
        }
    }
}
