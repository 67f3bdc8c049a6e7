//! `cluster.json`: the operators' public keys and addresses, and the cluster's settings.
//!
//! A [`ClusterDocument`] holds a [`Genesis`], whose hash is the cluster's identifier, and six
//! append-only chains of signed updates: one for each operator and one for the settings. A
//! [`Cluster`] is the result of verifying and applying all of them. The chains are independent, so
//! operators update their entries concurrently and [`Cluster::merge`] takes the union. Each operator
//! may also have one [`Placement`], which overrides its shard map.

mod agreement;
mod document;
mod entry;
mod error;
mod fork;
mod generate;
mod key_file;
mod keys;
mod merge;
mod placement;
mod registrars;
mod settings;
mod shard_map;
#[cfg(test)]
mod tests;
mod updates;

use splitpass_crypto::{Digest, VerifyJob, VerifyingKey, verify_batch};

pub use self::agreement::{AcceptedEpochs, Reports};
pub use self::document::{
    ClusterDocument, Genesis, OperatorChange, OperatorUpdate, SettingsUpdate, SignedUpdate,
    parse_json_up_to, parse_versioned_json,
};
pub use self::entry::{NodeAddress, Operator, OperatorEntry, PublicKeys};
pub use self::error::{ClusterError, SignatureError};
pub use self::generate::{GeneratedCluster, generate_cluster};
pub use self::key_file::{
    encode_application_key, encode_migration_key, encode_registrar_key, encode_relay_key,
    parse_application_key, parse_migration_key, parse_registrar_key, parse_relay_key,
};
pub use self::keys::{EnumerationContribution, EpochKeys, OperatorKeys, combine_contributions};
pub use self::placement::{EntryVersion, MAX_PLACEMENT_RANGE_COUNT, Placement};
pub use self::registrars::{Permission, RegistrarLimits, TicketSettings};
pub use self::settings::{Settings, SignUp};
pub use self::shard_map::{ShardMap, ShardRange};
pub use self::updates::{ChainLengths, MAX_UPDATES_PAGE_COUNT, UpdatesPage, UpdatesRequest};
use crate::statement::{Certified, OperatorSignature, Signable};
use crate::transport::RELAY_RANGE_COUNT;
use crate::{AccountId, ClusterId, NodeId, OPERATOR_COUNT, OperatorIndex, Partition};

/// A verified `cluster.json`.
#[derive(Clone, Debug)]
pub struct Cluster {
    id: ClusterId,
    digest: Digest,
    /// A hash of the placements, which is 0 only without any.
    placement_tag: u32,
    revision: u64,
    document: ClusterDocument,
    settings: Settings,
    settings_head: Digest,
    operators: [Operator; OPERATOR_COUNT],
}

/// Which of an operator's keys are acceptable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyPolicy {
    /// Only keys that are not retired: for tokens, authorizations and votes.
    Active,
    /// Any key on the operator's chain, even a retired one.
    Listed,
    /// Any key that the operator ever had, even on a forked chain: for stored certificates and claims.
    Historical,
}

/// Returns the DNS name in the TLS certificate of every node of `operator`.
///
/// Nodes and native clients verify this name, against that operator's roots alone.
pub fn build_operator_tls_name(operator: OperatorIndex) -> String {
    format!("operator-{operator}.splitpass.internal")
}

/// Returns the DNS name that identifies one node in its TLS certificate.
pub fn build_node_tls_name(operator: OperatorIndex, node: NodeId) -> String {
    format!("node-{}.{}", node.0, build_operator_tls_name(operator))
}

impl Cluster {
    /// Parses and verifies the text of a `cluster.json`.
    pub fn from_json(text: &str) -> Result<Self, ClusterError> {
        Self::verify(ClusterDocument::from_json(text)?)
    }

    /// Returns the hash of the genesis.
    pub fn get_id(&self) -> &ClusterId {
        &self.id
    }

    /// Returns a number that increases with every accepted update, from 0.
    ///
    /// Concurrent updates give different documents the same revision: see [`Self::get_digest`].
    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    /// Returns a hash that is equal for two clusters exactly if they hold the same updates and placements.
    pub fn get_digest(&self) -> &Digest {
        &self.digest
    }

    /// Returns the document that was verified.
    pub fn get_document(&self) -> &ClusterDocument {
        &self.document
    }

    /// Returns the current settings.
    pub fn get_settings(&self) -> &Settings {
        &self.settings
    }

    /// Returns the keys, nodes and shard map of `operator`.
    pub fn get_operator(&self, operator: OperatorIndex) -> &Operator {
        &self.operators[operator.to_offset()]
    }

    /// Returns each operator's current key epoch, to which a new credential is sealed.
    pub fn get_key_epochs(&self) -> [u32; OPERATOR_COUNT] {
        self.operators.each_ref().map(Operator::get_key_epoch)
    }

    /// Returns the partition of `account`.
    pub fn get_partition(&self, account: &AccountId) -> Partition {
        account.get_partition(self.settings.partition_count)
    }

    /// Returns the node to which the shard map of `operator` assigns `partition`.
    pub fn get_owner(&self, operator: OperatorIndex, partition: Partition) -> &NodeAddress {
        self.get_operator(operator).get_owner(partition)
    }

    /// Returns the node that answers for `operator` when updates compete: the owner of partition 0 in
    /// the base shard map. No placement moves that role, because release 0.4.1 would not follow.
    pub fn get_voter(&self, operator: OperatorIndex) -> &NodeAddress {
        let entry = self.get_operator(operator);
        let id = entry.get_base_shard_map().get_owner(Partition(0));
        entry.get_node(id).expect("every owner is listed")
    }

    /// Returns which of [`RELAY_RANGE_COUNT`] equal ranges of partitions names the relay for `partition`.
    ///
    /// `random` draws it among the partitions with the same five owners. So it reveals no more than the
    /// nodes' identifiers do, and all ranges get the same load, even that of one busy account.
    pub fn select_relay_range(&self, partition: Partition, random: u16) -> u8 {
        let ranges = self.operators.iter().map(|it| it.get_shard_map().get_range(partition));
        let (first, last) = ranges.fold((0, u16::MAX), |(first, last), range| {
            (first.max(range.first.0), last.min(range.last.0))
        });
        // In units of 2^-16 partitions.
        let position = (u64::from(first) << 16) + u64::from(last - first + 1) * u64::from(random);
        let scaled_position = position * u64::from(RELAY_RANGE_COUNT);
        ((scaled_position / u64::from(self.settings.partition_count)) >> 16) as u8
    }

    /// Returns the node of `operator` that owned `partition` at setup.
    pub fn get_initial_owner(&self, operator: OperatorIndex, partition: Partition) -> NodeId {
        self.document.genesis.operators[operator.to_offset()].shard_map.get_owner(partition)
    }

    /// Returns the partitions that the shard map of `operator` assigns to `node`, ascending.
    pub fn list_partitions(&self, operator: OperatorIndex, node: NodeId) -> Vec<Partition> {
        self.get_operator(operator).get_shard_map().list_partitions(node)
    }

    /// Returns the listed key that `signature` names.
    pub fn get_verifying_key(
        &self,
        signature: &OperatorSignature,
        policy: KeyPolicy,
    ) -> Result<&VerifyingKey, SignatureError> {
        self.get_operator(signature.operator).get_verifying_key(signature.key_epoch, policy)
    }

    /// Verifies one operator's signature over `statement`.
    pub fn verify_signature(
        &self,
        statement: &impl Signable,
        signature: &OperatorSignature,
        policy: KeyPolicy,
    ) -> Result<(), SignatureError> {
        self.verify_distinct_signatures(statement, std::slice::from_ref(signature), policy)
    }

    /// Verifies that three distinct operators signed the statement.
    pub fn verify_quorum(
        &self,
        certified: &Certified<impl Signable>,
        policy: KeyPolicy,
    ) -> Result<(), SignatureError> {
        self.verify_distinct_signatures(&certified.statement, &certified.signatures, policy)
    }

    /// Verifies, in one batch, that all `signatures` are valid and by distinct operators.
    pub fn verify_distinct_signatures(
        &self,
        statement: &impl Signable,
        signatures: &[OperatorSignature],
        policy: KeyPolicy,
    ) -> Result<(), SignatureError> {
        self.verify_statements([(statement, signatures)], policy).remove(0)
    }

    /// As [`Self::verify_distinct_signatures`] for each of `statements`, all in one batch.
    pub fn verify_statements<'a, S: Signable + 'a>(
        &self,
        statements: impl IntoIterator<Item = (&'a S, &'a [OperatorSignature])>,
        policy: KeyPolicy,
    ) -> Vec<Result<(), SignatureError>> {
        let mut inputs = Vec::with_capacity(OPERATOR_COUNT);
        let add_inputs = |(index, (statement, signatures)): (usize, (&S, &'a [_]))| {
            let mut has_signed = [false; OPERATOR_COUNT];
            let messages = statement.build_signing_inputs(&self.id, signatures);
            for (signature @ OperatorSignature { operator, .. }, message) in
                signatures.iter().zip(messages)
            {
                if std::mem::replace(&mut has_signed[operator.to_offset()], true) {
                    return Err(SignatureError::DuplicateSigner(*operator));
                }
                match self.get_verifying_key(signature, policy) {
                    Ok(key) => inputs.push((index, key, message, signature)),
                    Err(_) if self.is_forked_signature(&message, signature, policy) => {}
                    Err(error) => return Err(error),
                }
            }
            Ok(())
        };
        let mut results: Vec<_> = statements.into_iter().enumerate().map(add_inputs).collect();
        let jobs: Vec<_> = (inputs.iter())
            .map(|(_, key, message, it)| VerifyJob { key, message, signature: &it.signature })
            .collect();
        for (is_valid, (index, _, message, signature)) in
            verify_batch(&jobs).into_iter().zip(&inputs)
        {
            if !is_valid
                && results[*index].is_ok()
                && !self.is_forked_signature(message, signature, policy)
            {
                results[*index] = Err(SignatureError::Invalid(signature.operator));
            }
        }
        results
    }

    /// Returns whether `policy` accepts `signature` over `message` under a key of a forked chain.
    pub fn is_forked_signature(
        &self,
        message: &[u8],
        signature: &OperatorSignature,
        policy: KeyPolicy,
    ) -> bool {
        let forked_keys = &self.get_operator(signature.operator).forked_keys;
        policy == KeyPolicy::Historical
            && forked_keys.accepts_signature(message, &signature.signature)
    }

    /// Returns whether the key that `signature` names is retired.
    pub fn has_retired_key(&self, signature: &OperatorSignature) -> bool {
        signature.key_epoch < self.get_operator(signature.operator).get_oldest_active_epoch()
    }
}
