//! One operator's public keys, nodes and shard map.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use litemap::LiteMap;
use serde::{Deserialize, Serialize};
use splitpass_crypto::{
    Digest, Element, PublicSealingKey, PublicSigningKey, VerifyingKey, validate_element,
    validate_sealing_key,
};

use super::error::{ClusterError, SignatureError, ensure_valid};
use super::fork::ForkedKeys;
use super::placement::AdoptedPlacement;
use super::settings::name_field;
use super::{KeyPolicy, OperatorChange, RegistrarLimits, ShardMap};
use crate::{NodeId, OperatorIndex, Partition};

/// How far a [`OperatorChange::Replace`] advances the revision and the key epoch: further than a
/// chain of own updates can, so that both exceed those of any branch that it supersedes.
const REPLACEMENT_STEP: u32 = 10_000;
/// Bounds the time of verification, because an insertion into the sorted list of nodes is linear.
const MAX_NODE_COUNT: usize = 4096;
pub(super) const MAX_TLS_ROOT_BYTES: usize = 4096;

/// What an operator publishes at setup, or after it lost its keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorEntry {
    /// The keys of the first epoch.
    pub keys: PublicKeys,
    /// The nodes.
    pub nodes: Vec<NodeAddress>,
    /// The assignment of partitions to `nodes`.
    pub shard_map: ShardMap,
}

/// An operator's public keys of one key epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublicKeys {
    /// Verifies tokens, authorizations, votes and updates to `cluster.json`.
    pub signing_key: PublicSigningKey,
    /// The 3DH key.
    pub exchange_key: Element,
    /// The HPKE key to which clients seal shares.
    pub sealing_key: PublicSealingKey,
    /// The HPKE key to which clients seal requests. Format version 1 has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transport_key: Option<PublicSealingKey>,
    /// The DER certificate of the authority that issues the nodes' TLS certificates.
    #[serde(with = "hex")]
    pub tls_root: Vec<u8>,
}

/// How to reach one node.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeAddress {
    /// The node's number within its operator.
    pub id: NodeId,
    /// `host:port` for clients.
    pub client_address: String,
    /// `host:port` for other nodes.
    pub peer_address: String,
}

/// An operator's entry after all its updates.
#[derive(Clone, Debug)]
pub struct Operator {
    index: OperatorIndex,
    /// By key epoch.
    keys: LiteMap<u32, (PublicKeys, VerifyingKey)>,
    pub(super) forked_keys: ForkedKeys,
    key_epoch: u32,
    oldest_active_epoch: u32,
    nodes: LiteMap<NodeId, NodeAddress>,
    shard_map: ShardMap,
    shard_map_version: u64,
    pub(super) placement: Option<AdoptedPlacement>,
    registrar_limits: Vec<RegistrarLimits>,
    pub(super) revision: u64,
    pub(super) head: Digest,
}

/// Keys without a `transport_key` keep the encoding of format version 1, which is hashed and signed.
/// In version 2 the `transport_key` follows an empty `tls_root`, which version 1 does not allow.
impl BorshSerialize for PublicKeys {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        borsh::to_writer(&mut *writer, &(self.signing_key, self.exchange_key, self.sealing_key))?;
        if let Some(transport_key) = self.transport_key {
            borsh::to_writer(&mut *writer, &(Vec::<u8>::new(), transport_key))?;
        }
        borsh::to_writer(writer, &self.tls_root)
    }
}

impl BorshDeserialize for PublicKeys {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (signing_key, exchange_key, sealing_key, tls_root): (_, _, _, Vec<u8>) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (transport_key, tls_root) = match tls_root.is_empty() {
            true => {
                BorshDeserialize::deserialize_reader(reader).map(|(key, root)| (Some(key), root))?
            }
            false => (None, tls_root),
        };
        Ok(Self { signing_key, exchange_key, sealing_key, transport_key, tls_root })
    }
}

impl NodeAddress {
    /// Splits `host:port`. The host is a DNS name or an IP address, returned without brackets.
    pub fn split_host_and_port(address: &str) -> Result<(&str, u16), ClusterError> {
        let parts = address.rsplit_once(':').and_then(|(host, port)| {
            let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b".-".contains(&byte);
            let host = match host.strip_prefix('[').and_then(|host| host.strip_suffix(']')) {
                Some(host) => host.parse::<std::net::Ipv6Addr>().ok().map(|_| host),
                None => ((1..=253).contains(&host.len()) && host.bytes().all(is_name_byte))
                    .then_some(host),
            };
            let port = port.parse().ok().filter(|&number| number != 0 && !port.starts_with('+'));
            host.zip(port)
        });
        parts.ok_or_else(|| {
            ClusterError::InvalidValue(format!("the address {address:?} is not HOST:PORT"))
        })
    }
}

impl Operator {
    /// Returns the epoch of the keys that the operator signs with and that clients seal to.
    pub fn get_key_epoch(&self) -> u32 {
        self.key_epoch
    }

    /// Returns the highest listed epoch. It exceeds [`Self::get_key_epoch`] during a rotation.
    pub fn get_newest_key_epoch(&self) -> u32 {
        self.keys.last().map_or(0, |(key_epoch, _)| *key_epoch)
    }

    /// Returns the lowest epoch that is not retired.
    pub fn get_oldest_active_epoch(&self) -> u32 {
        self.oldest_active_epoch
    }

    /// Returns the keys of [`Self::get_key_epoch`].
    pub fn get_current_keys(&self) -> &PublicKeys {
        &self.keys[&self.key_epoch].0
    }

    /// Returns the keys of `key_epoch`.
    pub fn get_keys(
        &self,
        key_epoch: u32,
        policy: KeyPolicy,
    ) -> Result<&PublicKeys, SignatureError> {
        self.get_epoch(key_epoch, policy).map(|(keys, _)| keys)
    }

    /// Returns the transport key of `key_epoch`, if that epoch is active and has one.
    pub fn get_transport_key(&self, key_epoch: u32) -> Option<&PublicSealingKey> {
        self.get_keys(key_epoch, KeyPolicy::Active).ok()?.transport_key.as_ref()
    }

    /// Iterates over the active epochs whose keys have format version 1.
    pub fn iter_epochs_without_transport_key(&self) -> impl Iterator<Item = u32> {
        (self.oldest_active_epoch..=self.get_newest_key_epoch())
            .filter(|key_epoch| self.get_transport_key(*key_epoch).is_none())
    }

    /// Returns the parsed signing key of `key_epoch`.
    pub fn get_verifying_key(
        &self,
        key_epoch: u32,
        policy: KeyPolicy,
    ) -> Result<&VerifyingKey, SignatureError> {
        self.get_epoch(key_epoch, policy).map(|(_, key)| key)
    }

    /// Iterates over the DER root certificates of all epochs that are not retired.
    pub fn iter_tls_roots(&self) -> impl Iterator<Item = &[u8]> {
        let active_keys = self.keys.iter().filter(|(epoch, _)| **epoch >= self.oldest_active_epoch);
        active_keys.map(|(_, (keys, _))| keys.tls_root.as_slice())
    }

    /// Iterates over the DER root certificates of all epochs, retired ones included.
    pub fn iter_listed_tls_roots(&self) -> impl Iterator<Item = &[u8]> {
        self.keys.values().map(|(keys, _)| keys.tls_root.as_slice())
    }

    /// Returns the number of known keys that the operator added on forked chains, and at least 1
    /// if [`Self::is_forked`].
    pub fn count_forked_keys(&self) -> usize {
        self.forked_keys.count_keys()
    }

    /// Returns whether the operator has signed contradicting updates since its last replacement.
    pub fn is_forked(&self) -> bool {
        self.forked_keys.has_proof
    }

    /// Returns the hash of the last update to this entry, or the cluster's identifier.
    pub fn get_head(&self) -> &Digest {
        &self.head
    }

    pub(super) fn iter_signing_keys(&self) -> impl Iterator<Item = PublicSigningKey> {
        self.keys.values().map(|(keys, _)| keys.signing_key)
    }

    /// Iterates over the nodes in ascending order of identifier.
    pub fn iter_nodes(&self) -> impl ExactSizeIterator<Item = &NodeAddress> {
        self.nodes.as_slice().iter().map(|(_, node)| node)
    }

    /// Returns the addresses of the node `id`.
    pub fn get_node(&self, id: NodeId) -> Option<&NodeAddress> {
        self.nodes.get(&id)
    }

    /// Returns the node that owns `partition`, or the last partition if it is out of range.
    pub fn get_owner(&self, partition: Partition) -> &NodeAddress {
        &self.nodes[&self.get_shard_map().get_owner(partition)]
    }

    /// Returns the assignment of partitions to nodes, with the placement's moves.
    pub fn get_shard_map(&self) -> &ShardMap {
        self.placement.as_ref().map_or(&self.shard_map, |it| &it.shard_map)
    }

    /// Returns the shard map in the chain.
    pub fn get_base_shard_map(&self) -> &ShardMap {
        &self.shard_map
    }

    /// Returns the operator's limits for `registrar`.
    pub fn get_registrar_limits(&self, registrar: &PublicSigningKey) -> RegistrarLimits {
        let listed = self.registrar_limits.iter().find(|limits| limits.registrar == *registrar);
        listed.copied().unwrap_or(RegistrarLimits {
            registrar: *registrar,
            is_suspended: false,
            hourly_cap: RegistrarLimits::DEFAULT_HOURLY_CAP,
        })
    }

    /// Returns a number that increases with every new base shard map, from 0.
    pub fn get_shard_map_version(&self) -> u64 {
        self.shard_map_version
    }

    /// Returns a number that increases with every update to this entry, from 0.
    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    pub(super) fn new(
        index: OperatorIndex,
        entry: &OperatorEntry,
        head: Digest,
        partition_count: u16,
    ) -> Result<Self, ClusterError> {
        let mut operator = Self {
            index,
            keys: LiteMap::new(),
            forked_keys: ForkedKeys::default(),
            key_epoch: 0,
            oldest_active_epoch: 0,
            nodes: LiteMap::new(),
            shard_map: entry.shard_map.clone(),
            shard_map_version: 0,
            placement: None,
            registrar_limits: Vec::new(),
            revision: 0,
            head,
        };
        operator.replace_entry(0, entry, partition_count)?;
        Ok(operator)
    }

    /// Applies `change`. After an error the entry is inconsistent and must be discarded.
    pub(super) fn apply_change(
        &mut self,
        change: &OperatorChange,
        partition_count: u16,
    ) -> Result<(), ClusterError> {
        self.revision += 1;
        match change {
            OperatorChange::AddKeys(keys) => {
                self.add_keys(self.get_newest_key_epoch() + 1, keys)?
            }
            &OperatorChange::ActivateKeys(key_epoch) => {
                ensure_valid!(
                    self.key_epoch < key_epoch && key_epoch <= self.get_newest_key_epoch(),
                    "key epoch {key_epoch} is not a listed epoch after the current epoch {}",
                    self.key_epoch
                );
                self.key_epoch = key_epoch;
            }
            &OperatorChange::RetireKeysBefore(key_epoch) => {
                ensure_valid!(
                    self.oldest_active_epoch < key_epoch && key_epoch <= self.key_epoch,
                    "retiring the epochs before {key_epoch} retires none, or the current epoch {}",
                    self.key_epoch
                );
                self.oldest_active_epoch = key_epoch;
            }
            OperatorChange::PutNodes(nodes) => self.put_nodes(nodes)?,
            OperatorChange::RemoveNode(id) => {
                ensure_valid!(self.nodes.remove(id).is_some(), "node {} is not listed", id.0);
                self.validate_owners()?;
            }
            OperatorChange::SetShardMap(shard_map) => {
                self.set_shard_map(shard_map, partition_count)?
            }
            &OperatorChange::AddTransportKey { key_epoch, key } => {
                ensure_valid!(
                    self.iter_epochs_without_transport_key().any(|it| it == key_epoch),
                    "key epoch {key_epoch} is not active, or already has a transport_key"
                );
                let keys =
                    PublicKeys { transport_key: Some(key), ..self.keys[&key_epoch].0.clone() };
                self.add_keys(key_epoch, &keys)?;
            }
            OperatorChange::LimitRegistrar(limits) => {
                ensure_valid!(
                    limits.hourly_cap <= RegistrarLimits::MAX_HOURLY_CAP,
                    "hourly_cap is above {}",
                    RegistrarLimits::MAX_HOURLY_CAP
                );
                self.registrar_limits.retain(|listed| listed.registrar != limits.registrar);
                self.registrar_limits.push(*limits);
            }
            OperatorChange::Replace(entry) => {
                self.revision += u64::from(REPLACEMENT_STEP) - 1;
                let key_epoch = (self.key_epoch + 1).next_multiple_of(REPLACEMENT_STEP);
                self.replace_entry(key_epoch, entry, partition_count)?;
            }
        }
        Ok(())
    }

    fn get_epoch(
        &self,
        key_epoch: u32,
        policy: KeyPolicy,
    ) -> Result<&(PublicKeys, VerifyingKey), SignatureError> {
        if policy == KeyPolicy::Active && key_epoch < self.oldest_active_epoch {
            return Err(SignatureError::RetiredKeyEpoch(self.index, key_epoch));
        }
        let error = SignatureError::UnknownKeyEpoch(self.index, key_epoch);
        self.keys.get(&key_epoch).ok_or(error)
    }

    fn replace_entry(
        &mut self,
        key_epoch: u32,
        entry: &OperatorEntry,
        partition_count: u16,
    ) -> Result<(), ClusterError> {
        self.add_keys(key_epoch, &entry.keys)?;
        (self.key_epoch, self.oldest_active_epoch) = (key_epoch, key_epoch);
        self.nodes.clear();
        self.put_nodes(&entry.nodes)?;
        self.set_shard_map(&entry.shard_map, partition_count)
    }

    fn add_keys(&mut self, key_epoch: u32, keys: &PublicKeys) -> Result<(), ClusterError> {
        self.keys.insert(key_epoch, (keys.clone(), parse_keys(keys)?));
        Ok(())
    }

    fn put_nodes(&mut self, nodes: &[NodeAddress]) -> Result<(), ClusterError> {
        let mut new_ids: LiteMap<NodeId, ()> = LiteMap::new();
        for node in nodes {
            ensure_valid!(node.id.0 > 0, "node id 0 is invalid; ids start at 1");
            NodeAddress::split_host_and_port(&node.client_address)?;
            NodeAddress::split_host_and_port(&node.peer_address)?;
            let duplicate = new_ids.insert(node.id, ());
            ensure_valid!(duplicate.is_none(), "node {} is listed twice", node.id.0);
            self.nodes.insert(node.id, node.clone());
            ensure_valid!(
                self.nodes.len() <= MAX_NODE_COUNT,
                "operator {} lists more than {MAX_NODE_COUNT} nodes",
                self.index
            );
        }
        Ok(())
    }

    fn set_shard_map(
        &mut self,
        shard_map: &ShardMap,
        partition_count: u16,
    ) -> Result<(), ClusterError> {
        shard_map.validate(partition_count)?;
        self.shard_map = shard_map.clone();
        self.shard_map_version = self.revision;
        self.validate_owners()
    }

    fn validate_owners(&self) -> Result<(), ClusterError> {
        for range in self.shard_map.get_ranges() {
            ensure_valid!(
                self.nodes.contains_key(&range.node),
                "the shard_map of operator {} assigns partitions to the unlisted node {}",
                self.index,
                range.node.0
            );
        }
        Ok(())
    }
}

/// Validates `keys` and returns the parsed signing key.
pub(super) fn parse_keys(keys: &PublicKeys) -> Result<VerifyingKey, ClusterError> {
    let verifying_key =
        VerifyingKey::parse(&keys.signing_key).map_err(name_field("signing_key"))?;
    validate_element(&keys.exchange_key, "public key").map_err(name_field("exchange_key"))?;
    validate_sealing_key(&keys.sealing_key).map_err(name_field("sealing_key"))?;
    if let Some(transport_key) = &keys.transport_key {
        validate_sealing_key(transport_key).map_err(name_field("transport_key"))?;
        ensure_valid!(*transport_key != keys.sealing_key, "transport_key equals sealing_key");
    }
    ensure_valid!(
        (1..=MAX_TLS_ROOT_BYTES).contains(&keys.tls_root.len()),
        "tls_root has {} bytes; it must have 1 to {MAX_TLS_ROOT_BYTES}",
        keys.tls_root.len()
    );
    Ok(verifying_key)
}
