//! The second round of a login, and the third round of a write whose value depends on the second.

use std::fmt;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::{ClientSignature, Digest, Ke3, SymmetricKey, WrappedDeviceKey};

use crate::account_key::{KeyAccess, KeyReport};
use crate::encoding::{decode, encode, read_extension, write_extension};
use crate::statement::{OperatorSignature, Statement};
use crate::ticket::TicketProof;
use crate::transport::PriorityToken;
use crate::{AccountId, HandshakeId, OPERATOR_COUNT, Timestamp};

const VALUE_MAC_LABEL: &str = "splitpass/8/value";

/// The second round of a login.
#[derive(Clone, PartialEq, Eq)]
pub struct FinishRequest {
    /// The account.
    pub account: AccountId,
    /// From this operator's [`crate::message::Evaluation`].
    pub handshake: HandshakeId,
    /// The proof of the password.
    pub ke3: Ke3,
    /// As in [`crate::message::PasswordProof`], for the operator to pass on to peers that miss their
    /// own `KE3`. Present only if [`HandshakeId::accepts_signature`].
    pub signature: Option<ClientSignature>,
    /// The expiry of a write's authorization, unless a [`ValueRequest`] follows. For a session it is
    /// optional, and can only shorten the token's lifetime.
    pub expiry: Option<Timestamp>,
    /// Asks for a [`KeyPayload`] in place of the [`FinishPayload`]. A node decodes it only if
    /// [`HandshakeId::accepts_key_access`].
    pub account_key: Option<KeyAccess>,
    /// The `change` or `recovery-code` ticket of a write.
    pub ticket: Option<Box<TicketProof>>,
}

/// What an operator returns for a valid KE3.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinishPayload {
    /// Built by the operator.
    pub statement: Statement,
    /// The operator's signature over `statement`.
    pub signature: OperatorSignature,
    /// From the credential header.
    pub wrapped_device_key: WrappedDeviceKey,
    /// From the credential header: tells the client whether to refresh.
    pub key_epochs: [u32; OPERATOR_COUNT],
    /// Asks that only one in this many logins refresh an outdated credential.
    pub refresh_interval: u32,
    /// For the device's next login.
    pub priority_token: PriorityToken,
}

/// As [`FinishPayload`], for a request with [`FinishRequest::account_key`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyPayload {
    /// `None` for a [deferred](crate::account::WriteIntent::is_deferred) intent.
    pub signed_statement: Option<(Statement, OperatorSignature)>,
    /// The account version whose password was proved.
    pub version: u64,
    /// As in [`FinishPayload`].
    pub wrapped_device_key: WrappedDeviceKey,
    /// As in [`FinishPayload`].
    pub key_epochs: [u32; OPERATOR_COUNT],
    /// As in [`FinishPayload`].
    pub refresh_interval: u32,
    /// As in [`FinishPayload`].
    pub priority_token: PriorityToken,
    /// The account key at `version`, under the export key.
    pub key_report: Option<KeyReport>,
}

/// The third round of a write whose intent was [deferred](crate::account::WriteIntent::is_deferred).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ValueRequest {
    /// The account.
    pub account: AccountId,
    /// The handshake that has proved the password.
    pub handshake: HandshakeId,
    /// What the operator should authorize.
    pub terms: ValueTerms,
    /// [`ValueTerms::compute_mac`] under the handshake's session key.
    pub mac: Digest,
}

/// What a [`FinishRequest`] and its start would have said about a write.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ValueTerms {
    /// The hash of the whole value.
    pub value_digest: Digest,
    /// The expiry of the authorization.
    pub expiry: Timestamp,
    /// The write's `change` or `recovery-code` ticket.
    pub ticket: Option<Box<TicketProof>>,
}

/// Omits an absent `signature`, as the encoding does.
impl fmt::Debug for FinishRequest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { account, handshake, ke3, signature, expiry, account_key, ticket } = self;
        let mut fields = formatter.debug_struct("FinishRequest");
        fields.field("account", account).field("handshake", handshake).field("ke3", ke3);
        if let Some(signature) = signature {
            fields.field("signature", signature);
        }
        fields.field("expiry", expiry).field("account_key", account_key);
        fields.field("ticket", ticket).finish()
    }
}

impl BorshSerialize for FinishRequest {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.account, self.handshake, self.ke3).serialize(writer)?;
        write_extension(writer, &self.signature, &self.expiry)?;
        write_extension(writer, &self.account_key, &self.ticket)
    }
}

impl BorshDeserialize for FinishRequest {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (account, handshake, ke3) = BorshDeserialize::deserialize_reader(reader)?;
        let (signature, expiry) = read_extension(reader)?;
        let (account_key, ticket) = read_extension(reader)?;
        Ok(Self { account, handshake, ke3, signature, expiry, account_key, ticket })
    }
}

impl FinishPayload {
    /// Encrypts the payload under the OPAQUE `session_key`, which encrypts nothing else.
    pub fn encrypt(&self, session_key: &SymmetricKey) -> Vec<u8> {
        encrypt_payload(session_key, self)
    }

    /// Reverses [`Self::encrypt`].
    pub fn decrypt(session_key: &SymmetricKey, ciphertext: &[u8]) -> Option<Self> {
        decrypt_payload(session_key, ciphertext)
    }
}

impl KeyPayload {
    /// As [`FinishPayload::encrypt`].
    pub fn encrypt(&self, session_key: &SymmetricKey) -> Vec<u8> {
        encrypt_payload(session_key, self)
    }

    /// Reverses [`Self::encrypt`].
    pub fn decrypt(session_key: &SymmetricKey, ciphertext: &[u8]) -> Option<Self> {
        decrypt_payload(session_key, ciphertext)
    }
}

impl From<FinishPayload> for KeyPayload {
    fn from(payload: FinishPayload) -> Self {
        Self {
            version: payload.statement.get_proved_version(),
            signed_statement: Some((payload.statement, payload.signature)),
            wrapped_device_key: payload.wrapped_device_key,
            key_epochs: payload.key_epochs,
            refresh_interval: payload.refresh_interval,
            priority_token: payload.priority_token,
            key_report: None,
        }
    }
}

impl ValueTerms {
    /// Returns the MAC that shows the terms to be those of the client that has `session_key`.
    pub fn compute_mac(&self, session_key: &SymmetricKey) -> Digest {
        session_key.compute_mac(VALUE_MAC_LABEL, &[&encode(self)])
    }

    /// Compares `mac` with [`Self::compute_mac`] in constant time.
    #[must_use]
    pub fn verify_mac(&self, session_key: &SymmetricKey, mac: &Digest) -> bool {
        session_key.verify_mac(VALUE_MAC_LABEL, &[&encode(self)], mac)
    }
}

fn encrypt_payload(session_key: &SymmetricKey, payload: &impl BorshSerialize) -> Vec<u8> {
    session_key.encrypt_with_nonce(&[0; 24], &[], &encode(payload))
}

fn decrypt_payload<T: BorshDeserialize>(key: &SymmetricKey, ciphertext: &[u8]) -> Option<T> {
    decode(&key.decrypt_with_nonce(&[0; 24], &[], ciphertext).ok()?).ok()
}
