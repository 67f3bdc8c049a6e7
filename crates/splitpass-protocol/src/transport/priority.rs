//! Priority tokens, with which a device that has logged in is served first during an overload.
//!
//! A token is a secret, an account and an expiry, encrypted under a key that all operators share.
//! The device gets the secret in a sealed reply, and proves it anew for each packet and connection.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::{SymmetricKey, Zeroizing, define_byte_array};
use subtle::ConstantTimeEq;

use super::{RequestBody, RequestId, RequestPacket};
use crate::{AccountId, AttemptId, NodeId, OperatorIndex, Timestamp};

/// How long a token is valid. Each login replaces it.
pub const PRIORITY_TOKEN_LIFETIME: Duration = Duration::from_secs(30 * 86_400);
/// How far a proof's time may be from the node's, so that an observer cannot save proofs up.
const MAX_PROOF_AGE: Duration = Duration::from_secs(30);
const NONCE_BYTES: usize = 16;
/// The start of the ALPN protocol name that carries a connection's proof. No server selects it.
pub const PRIORITY_PROTOCOL_PREFIX: &str = "splitpass-priority/";

define_byte_array!(
    /// A nonce, then the encrypted secret, account prefix and expiry, then the tag.
    EncryptedPriorityToken, 60
);

/// What a device keeps between logins.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PriorityToken {
    encrypted: EncryptedPriorityToken,
    secret: [u8; 16],
}

/// One use of a [`PriorityToken`], which is valid only for its packet or connection.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PriorityProof {
    token: EncryptedPriorityToken,
    time_s: u32,
    mac: [u8; 16],
}

/// What a valid [`PriorityProof`] shows to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PriorityUse {
    /// The start of the account's identifier. All tokens of an account share one rate.
    pub account_prefix: [u8; 8],
    /// Equal for the copies of one packet, and otherwise random.
    pub id: u64,
}

/// Issues and verifies tokens. It is the same at all operators.
#[derive(Debug)]
pub struct PriorityKey {
    derivation_key: SymmetricKey,
    encryption_key: SymmetricKey,
}

/// The secret, the account prefix and the expiry in Unix seconds.
type Contents = ([u8; 16], [u8; 8], u32);

impl PriorityKey {
    /// Derives the key from the one that hides which accounts exist.
    pub fn new(enumeration_key: &SymmetricKey) -> Self {
        Self {
            derivation_key: enumeration_key.derive("splitpass/2/priority-derivation", &[]),
            encryption_key: enumeration_key.derive("splitpass/2/priority-encryption", &[]),
        }
    }

    /// Returns the token for a login that began at `time`. All operators return the same one.
    pub fn issue(
        &self,
        account: &AccountId,
        attempt: &AttemptId,
        time: Timestamp,
    ) -> PriorityToken {
        let expiry_s = convert_to_seconds(time + PRIORITY_TOKEN_LIFETIME);
        // The nonce is a MAC of everything that it encrypts, so it never serves two plaintexts.
        let parts = [&account.0[..], &attempt.0, &expiry_s.to_le_bytes()];
        let derived = self.derivation_key.derive("splitpass/2/priority-token", &parts);
        let (nonce, secret) = derived.expose_secret().split_at(NONCE_BYTES);
        let contents = Zeroizing::new([secret, &account.0[..8], &expiry_s.to_le_bytes()].concat());
        let ciphertext = self.encryption_key.encrypt_with_nonce(&extend(nonce), &[], &contents);
        let encrypted = EncryptedPriorityToken(extend(&[nonce, &ciphertext].concat()));
        PriorityToken { encrypted, secret: extend(secret) }
    }

    /// Returns `None` unless `packet` has a recent proof of an unexpired token.
    pub fn verify(&self, packet: &RequestPacket, now: Timestamp) -> Option<PriorityUse> {
        let proof = packet.priority.as_ref()?;
        self.verify_proof(proof, now, |secret| compute_mac(secret, packet, proof.time_s))
    }

    /// Returns `None` unless the ALPN name `protocol` has such a proof for a connection to `node`.
    pub fn verify_connection(
        &self,
        protocol: &[u8],
        node: (OperatorIndex, NodeId),
        now: Timestamp,
    ) -> Option<PriorityUse> {
        let bytes =
            hex::decode(protocol.strip_prefix(PRIORITY_PROTOCOL_PREFIX.as_bytes())?).ok()?;
        let (id, proof): (RequestId, PriorityProof) = borsh::from_slice(&bytes).ok()?;
        self.verify_proof(&proof, now, |secret| {
            compute_connection_mac(secret, node, id, proof.time_s)
        })
    }

    fn verify_proof(
        &self,
        proof: &PriorityProof,
        now: Timestamp,
        compute_expected_mac: impl FnOnce(&[u8; 16]) -> Option<[u8; 16]>,
    ) -> Option<PriorityUse> {
        let now_s = convert_to_seconds(now);
        if u64::from(proof.time_s.abs_diff(now_s)) > MAX_PROOF_AGE.as_secs() {
            return None;
        }
        let (nonce, ciphertext) = proof.token.0.split_at(NONCE_BYTES);
        let contents = self.encryption_key.decrypt_with_nonce(&extend(nonce), &[], ciphertext);
        let (secret, account_prefix, expiry_s): Contents =
            borsh::from_slice(&contents.ok()?).ok()?;
        let mac = compute_expected_mac(&secret)?;
        let id = u64::from_le_bytes(extend(&mac[..8]));
        (bool::from(mac.ct_eq(&proof.mac)) && now_s < expiry_s)
            .then_some(PriorityUse { account_prefix, id })
    }
}

impl PriorityToken {
    /// Returns the value for [`RequestPacket::priority`], or `None` if `packet` is not sealed.
    pub fn prove(&self, packet: &RequestPacket, now: Timestamp) -> Option<PriorityProof> {
        let time_s = convert_to_seconds(now);
        let mac = compute_mac(&self.secret, packet, time_s)?;
        Some(PriorityProof { token: self.encrypted, time_s, mac })
    }

    /// Returns the ALPN name for a connection that is opened for `packet`. A node ranks the TLS
    /// handshake before it can read the packet.
    pub fn prove_connection(&self, packet: &RequestPacket, now: Timestamp) -> Option<String> {
        let (id, time_s) = (packet.get_id(), convert_to_seconds(now));
        let mac = compute_connection_mac(&self.secret, (packet.operator, packet.node), id, time_s)?;
        let proof = PriorityProof { token: self.encrypted, time_s, mac };
        Some([PRIORITY_PROTOCOL_PREFIX, &hex::encode(borsh::to_vec(&(id, proof)).ok()?)].concat())
    }
}

impl Drop for PriorityToken {
    fn drop(&mut self) {
        zeroize::Zeroize::zeroize(&mut self.secret);
    }
}

impl std::fmt::Debug for PriorityToken {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("PriorityToken")
            .field("encrypted", &self.encrypted)
            .finish_non_exhaustive()
    }
}

fn compute_mac(secret: &[u8; 16], packet: &RequestPacket, time_s: u32) -> Option<[u8; 16]> {
    let RequestBody::Sealed(sealed) = &packet.body else { return None };
    let input = borsh::to_vec(&(packet.operator, packet.node, time_s, sealed)).ok()?;
    Some(compute_short_mac(secret, "splitpass/2/priority-proof", &input))
}

fn compute_connection_mac(
    secret: &[u8; 16],
    node: (OperatorIndex, NodeId),
    id: RequestId,
    time_s: u32,
) -> Option<[u8; 16]> {
    let input = borsh::to_vec(&(node, time_s, id)).ok()?;
    Some(compute_short_mac(secret, "splitpass/6/priority-connection", &input))
}

fn compute_short_mac(secret: &[u8; 16], label: &'static str, input: &[u8]) -> [u8; 16] {
    extend(&SymmetricKey::from_bytes(&extend(secret)).compute_mac(label, &[input]).0[..16])
}

/// Appends zeros to `bytes`, which must have at most `N`.
fn extend<const N: usize>(bytes: &[u8]) -> [u8; N] {
    let mut array = [0; N];
    array[..bytes.len()].copy_from_slice(bytes);
    array
}

fn convert_to_seconds(time: Timestamp) -> u32 {
    (time.0 / 1000).try_into().unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use splitpass_crypto::EncapsulatedKey;

    use super::*;
    use crate::transport::SealedRequest;

    const ACCOUNT: AccountId = AccountId([7; 32]);
    const NOW: Timestamp = Timestamp(1_800_000_000_000);

    fn build_key(byte: u8) -> PriorityKey {
        PriorityKey::new(&SymmetricKey::from_bytes(&[byte; 32]))
    }

    fn build_packet(token: &PriorityToken, time: Timestamp) -> RequestPacket {
        let body = RequestBody::Sealed(SealedRequest {
            key_epoch: 1,
            shedding_tag: 2,
            encapsulated_key: EncapsulatedKey([3; 32]),
            counter: 0,
            ciphertext: vec![4; 100],
        });
        let (operator, node) = (OperatorIndex::ALL[0], NodeId(1));
        let packet = RequestPacket { operator, node, cookie: None, priority: None, body };
        RequestPacket { priority: token.prove(&packet, time), ..packet }
    }

    #[test]
    fn operators_issue_one_token_that_expires_and_shows_no_account() {
        let issue = |attempt| build_key(1).issue(&ACCOUNT, &AttemptId([attempt; 32]), NOW);
        let verify = |key, time| build_key(key).verify(&build_packet(&issue(1), time), time);
        assert_eq!(issue(1), issue(1));
        assert_eq!(verify(1, NOW).unwrap().account_prefix, [7; 8]);
        assert_eq!(verify(2, NOW), None);
        assert!(verify(1, NOW + (PRIORITY_TOKEN_LIFETIME - Duration::from_secs(1))).is_some());
        assert_eq!(verify(1, NOW + PRIORITY_TOKEN_LIFETIME), None);

        let bytes = issue(1).encrypted.0;
        let is_shared = |window: &[u8]| issue(2).encrypted.0.windows(4).any(|it| it == window);
        assert!(!bytes.windows(4).any(|window| is_shared(window) || window == [7; 4]));
    }

    #[test]
    fn an_observer_cannot_move_a_proof_to_another_packet_node_or_time() {
        let key = build_key(1);
        let token = key.issue(&ACCOUNT, &AttemptId([1; 32]), NOW);
        let packet = build_packet(&token, NOW);
        assert!(key.verify(&packet, NOW + MAX_PROOF_AGE).is_some());
        assert_eq!(key.verify(&packet, NOW + 2 * MAX_PROOF_AGE), None);
        let bytes = packet.encode(0);
        for index in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[index] ^= 2;
            let changed = RequestPacket::decode(&changed).ok();
            assert_eq!(changed.and_then(|it| key.verify(&it, NOW)), None, "byte {index}");
        }
        let observed = PriorityToken { encrypted: token.encrypted, secret: [0; 16] };
        assert_eq!(key.verify(&build_packet(&observed, NOW), NOW), None);
    }

    #[test]
    fn an_observer_cannot_move_a_connection_proof_to_another_node_request_or_time() {
        let key = build_key(1);
        let token = key.issue(&ACCOUNT, &AttemptId([1; 32]), NOW);
        let packet = build_packet(&token, NOW);
        let node = (packet.operator, packet.node);
        let protocol = token.prove_connection(&packet, NOW).unwrap().into_bytes();
        assert!(protocol.len() <= 255, "the ALPN name has {} bytes", protocol.len());
        assert_eq!(key.verify_connection(&protocol, node, NOW).unwrap().account_prefix, [7; 8]);
        assert_eq!(key.verify_connection(&protocol, node, NOW + 2 * MAX_PROOF_AGE), None);
        for other_node in [(OperatorIndex::ALL[1], node.1), (node.0, NodeId(2))] {
            assert_eq!(key.verify_connection(&protocol, other_node, NOW), None);
        }
        for index in 0..protocol.len() {
            let mut changed = protocol.clone();
            changed[index] = if changed[index] == b'0' { b'1' } else { b'0' };
            assert_eq!(key.verify_connection(&changed, node, NOW), None, "byte {index}");
            assert_eq!(key.verify_connection(&protocol[..index], node, NOW), None);
        }
    }
}
