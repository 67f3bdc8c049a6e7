//! Encryption of requests and replies under one key exchange.
//!
//! No key and nonce encrypt two plaintexts. A request's nonce is its counter, which only
//! [`ClientChannel`] assigns. A reply's nonce is random, because a replayed request may reach a
//! restarted node, or two processes of one node, with the same keys.

use rand_core::CryptoRng;
use splitpass_crypto::{
    ChannelKeys, EncapsulatedKey, PublicSealingKey, SymmetricKey, Zeroizing, encapsulate_batch,
};

use super::{RequestId, SealedRequest};
use crate::encoding::encode_with_domain;
use crate::{ClusterId, NodeId, OperatorIndex};

/// A client's end of a channel. It is not `Clone`, because two copies would repeat a counter.
#[derive(Debug)]
pub struct ClientChannel {
    key_epoch: u32,
    encapsulated_key: EncapsulatedKey,
    keys: ChannelKeys,
    request_count: u32,
}

/// A node's end of a channel.
#[derive(Debug)]
pub struct NodeChannel(pub ChannelKeys);

/// Returns the HPKE `info`, which binds a channel to its cluster, operator and key epoch.
pub fn build_channel_info(cluster: &ClusterId, operator: OperatorIndex, key_epoch: u32) -> Vec<u8> {
    encode_with_domain("splitpass/2/channel", &(cluster, operator, key_epoch))
}

impl ClientChannel {
    /// Opens a channel for each operator, key epoch and transport key, in one batch.
    ///
    /// A transport key of small order gives `None`.
    pub fn open_all(
        cluster: &ClusterId,
        recipients: &[(OperatorIndex, u32, PublicSealingKey)],
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Vec<Option<Self>> {
        let jobs = recipients.iter().map(|(operator, key_epoch, transport_key)| {
            (*transport_key, build_channel_info(cluster, *operator, *key_epoch))
        });
        let outputs = encapsulate_batch(&jobs.collect::<Vec<_>>(), rng);
        let channels = outputs.iter().zip(recipients).map(|(output, &(_, key_epoch, _))| {
            // Cloned, so that dropping `outputs` erases its buffer.
            let (encapsulated_key, keys) = output.clone()?;
            Some(Self { key_epoch, encapsulated_key, keys, request_count: 0 })
        });
        channels.collect()
    }

    /// Returns the epoch of the transport key that the channel is sealed to.
    pub fn get_key_epoch(&self) -> u32 {
        self.key_epoch
    }

    /// Returns whether `id` names a request on this channel.
    pub fn has_request(&self, id: RequestId) -> bool {
        self.encapsulated_key.0.starts_with(&id.channel) && id.counter < self.request_count
    }

    /// Encrypts the channel's next request for `node`. A retransmission must send the result again.
    pub fn seal_request(
        &mut self,
        node: NodeId,
        shedding_tag: u32,
        request: &[u8],
    ) -> SealedRequest {
        let counter = self.request_count;
        self.request_count = counter.checked_add(1).expect("an operation has a deadline");
        let (nonce, associated_data) =
            (build_nonce(counter), build_associated_data(node, shedding_tag));
        SealedRequest {
            key_epoch: self.key_epoch,
            shedding_tag,
            encapsulated_key: self.encapsulated_key,
            counter,
            ciphertext: self.keys.request_key.encrypt_with_nonce(&nonce, &associated_data, request),
        }
    }

    /// Returns `None` unless the operator sealed `reply` for the request with `counter`.
    pub fn open_reply(&self, counter: u32, reply: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        self.keys.reply_key.decrypt(&counter.to_le_bytes(), reply).ok()
    }
}

impl NodeChannel {
    /// Returns `None` unless the channel's client sealed `request` for `node`.
    pub fn open_request(
        &self,
        node: NodeId,
        request: &SealedRequest,
    ) -> Option<Zeroizing<Vec<u8>>> {
        let (nonce, associated_data) =
            (build_nonce(request.counter), build_associated_data(node, request.shedding_tag));
        self.0.request_key.decrypt_with_nonce(&nonce, &associated_data, &request.ciphertext).ok()
    }

    /// Encrypts `reply` to the request with `counter`. `nonce` must be fresh random bytes.
    pub fn seal_reply(
        &self,
        counter: u32,
        reply: &[u8],
        nonce: &[u8; SymmetricKey::NONCE_LENGTH],
    ) -> Vec<u8> {
        [&nonce[..], &self.0.reply_key.encrypt_with_nonce(nonce, &counter.to_le_bytes(), reply)]
            .concat()
    }
}

/// Only one node can recognize duplicates. A copy that another node forwarded to the owner would use
/// up a handshake, and the client would get a refusal in place of its signature.
fn build_associated_data(node: NodeId, shedding_tag: u32) -> [u8; 6] {
    let ([a, b], [c, d, e, f]) = (node.0.to_le_bytes(), shedding_tag.to_le_bytes());
    [a, b, c, d, e, f]
}

/// Returns 20 zero bytes and the little-endian `counter`.
fn build_nonce(counter: u32) -> [u8; SymmetricKey::NONCE_LENGTH] {
    let mut nonce = [0; SymmetricKey::NONCE_LENGTH];
    nonce[20..].copy_from_slice(&counter.to_le_bytes());
    nonce
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand_chacha::ChaCha8Rng;
    use rand_core::SeedableRng;
    use splitpass_crypto::{DecapsulationJob, SealingKey, decapsulate_batch};

    use super::*;

    const CLUSTER: ClusterId = ClusterId([1; 32]);
    const NODE: NodeId = NodeId(1);
    const OPERATOR: OperatorIndex = OperatorIndex::ALL[0];

    fn open_client(seed: u64) -> ClientChannel {
        let recipient = (OPERATOR, 4, SealingKey::from_seed(&[2; 32]).get_public_key());
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        ClientChannel::open_all(&CLUSTER, &[recipient], rng).remove(0).unwrap()
    }

    fn open_node(
        request: &SealedRequest,
        cluster: ClusterId,
        operator: OperatorIndex,
    ) -> NodeChannel {
        let job = DecapsulationJob {
            key: Arc::new(SealingKey::from_seed(&[2; 32])),
            info: build_channel_info(&cluster, operator, request.key_epoch),
            encapsulated_key: request.encapsulated_key,
        };
        NodeChannel(decapsulate_batch(&[job]).remove(0).unwrap())
    }

    #[test]
    fn seal_binds_cluster_operator_and_every_header_field() {
        let request = open_client(0).seal_request(NODE, 9, b"start");
        let open = |request: &SealedRequest, cluster, operator| {
            open_node(request, cluster, operator).open_request(NODE, request).map(|it| it.to_vec())
        };
        assert_eq!(open(&request, CLUSTER, OPERATOR), Some(b"start".to_vec()));
        assert_eq!(open(&request, ClusterId([3; 32]), OPERATOR), None);
        assert_eq!(open(&request, CLUSTER, OperatorIndex::ALL[1]), None);
        assert!(open_node(&request, CLUSTER, OPERATOR).open_request(NodeId(2), &request).is_none());
        let changes: [fn(&mut SealedRequest); 5] = [
            |it| it.key_epoch += 1,
            |it| it.shedding_tag += 1,
            |it| it.counter += 1,
            // X25519 ignores this bit, and the key schedule does not.
            |it| it.encapsulated_key.0[31] ^= 0x80,
            |it| it.ciphertext[0] ^= 1,
        ];
        for change in changes {
            let mut changed = request.clone();
            change(&mut changed);
            assert_eq!(open(&changed, CLUSTER, OPERATOR), None);
        }
    }

    #[test]
    fn reply_opens_only_for_its_own_request() {
        let mut client = open_client(0);
        let request = client.seal_request(NODE, 0, b"start");
        let reply = open_node(&request, CLUSTER, OPERATOR).seal_reply(0, b"answer", &[1; 24]);
        assert_eq!(*client.open_reply(0, &reply).unwrap(), b"answer");
        assert!(client.open_reply(1, &reply).is_none());
        assert!(open_client(1).open_reply(0, &reply).is_none());
        let reflected = [&build_nonce(0)[..], &request.ciphertext].concat();
        assert!(client.open_reply(0, &reflected).is_none());
    }

    #[test]
    fn requests_never_share_a_nonce() {
        let mut client = open_client(0);
        let requests = [(); 2].map(|()| client.seal_request(NODE, 0, &[0; 32]));
        assert_ne!(requests[0].ciphertext[..32], requests[1].ciphertext[..32]);
    }
}
