//! Verification of the chains of updates, and the rule by which a pinned document advances.

use borsh::BorshSerialize;
use splitpass_crypto::Digest;

use super::entry::MAX_TLS_ROOT_BYTES;
use super::error::ensure_valid;
use super::fork::MAX_FORKED_KEY_COUNT;
use super::placement::MAX_PLACEMENT_RANGE_COUNT;
use super::{
    Cluster, ClusterDocument, ClusterError, KeyPolicy, Operator, OperatorChange, OperatorKeys,
    OperatorUpdate, Settings, SettingsUpdate, SignedUpdate,
};
use crate::encoding::hash_with_domain;
use crate::statement::{OperatorSignature, Signable};
use crate::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};

/// The largest encoding of the genesis and of each chain, so that no operator can make the document
/// too large to transmit.
pub(super) const MAX_PART_BYTES: usize = 448 << 10;
const MAX_REPLACEMENT_BYTES: usize = 128 << 10;
const MAX_FORKED_BYTES: usize = MAX_FORKED_KEY_COUNT * (MAX_TLS_ROOT_BYTES + 256) + MAX_PART_BYTES;
const _: () = assert!(
    2 * MAX_PART_BYTES
        + OPERATOR_COUNT * (MAX_PART_BYTES + MAX_REPLACEMENT_BYTES + MAX_FORKED_BYTES)
        + OPERATOR_COUNT * (MAX_PLACEMENT_RANGE_COUNT * 6 + 256)
        + 1024
        < crate::message::MAX_REPLY_BYTES
);
const SETTINGS_CHAIN: &str = "the settings";

/// Who states that a document's updates were signed while their keys were active.
#[derive(Clone, Copy)]
pub(super) enum Vouching {
    /// The keys must not be retired in the pinned cluster.
    Nobody,
    ThreeOperators,
}

impl Cluster {
    /// Verifies that every update in `document` chains from its genesis.
    ///
    /// The genesis is taken on trust. Use [`Self::merge`] for a document from the network.
    pub fn verify(document: ClusterDocument) -> Result<Self, ClusterError> {
        Self::verify_with_forks(document, &[])
    }

    /// As [`Self::verify`], and keeps the keys that `branches` add and `document` lacks.
    fn verify_with_forks(
        mut document: ClusterDocument,
        branches: &[&ClusterDocument],
    ) -> Result<Self, ClusterError> {
        let mut cluster = Self::from_genesis(&document)?;
        let mut operator_chains = document.operator_updates.each_ref().map(|c| c.iter().peekable());
        // An update waits until its signers' keys are listed, so no two can vouch for each other.
        loop {
            let revisions = cluster.operators.each_ref().map(Operator::get_revision);
            for (operator, chain) in OperatorIndex::ALL.into_iter().zip(&mut operator_chains) {
                while let Some(signed) = chain.next_if(|s| cluster.lists_keys(&s.signatures)) {
                    cluster.apply_operator_update(operator, signed)?;
                }
            }
            if revisions == cluster.operators.each_ref().map(Operator::get_revision) {
                break;
            }
        }
        for (operator, chain) in OperatorIndex::ALL.into_iter().zip(operator_chains) {
            for signed in chain {
                cluster.apply_operator_update(operator, signed)?;
            }
        }
        let sources = [branches, &[&document]].concat();
        let mut forked_updates = cluster.collect_forked_keys(&sources);
        cluster.collect_fork_proofs(&document, &sources, &mut forked_updates);
        document.forked_keys = forked_updates;
        for signed in &document.settings_updates {
            cluster.apply_settings_update(signed)?;
        }
        let operator_revisions: u64 = cluster.operators.iter().map(Operator::get_revision).sum();
        cluster.revision = operator_revisions
            + (document.settings_updates.len() + document.forked_keys.len()) as u64;
        let heads = cluster.operators.each_ref().map(|it| (it.head, it.forked_keys.summarize()));
        let heads = (heads, cluster.settings_head);
        cluster.digest = hash_with_domain("splitpass/1/cluster-heads", &heads);
        let forks = cluster.operators.each_ref().map(Operator::is_forked);
        if forks.contains(&true) {
            cluster.digest =
                hash_with_domain("splitpass/1/cluster-forks", &(cluster.digest, forks));
        }
        document.format_version = document.compute_format_version();
        let placements = std::mem::take(&mut document.placements);
        cluster.document = document;
        cluster.adopt_placements(&placements);
        Ok(cluster)
    }

    /// Returns this cluster with the updates that only `document` has, or `None` if it has none.
    ///
    /// An older document rolls nothing back. A chain that forks from the pinned one is adopted only
    /// if it has more updates signed by three operators, which is how they override a stolen key.
    /// Any other fork is skipped, so that an equivocating operator cannot hold up the others'
    /// updates, and is an error if nothing else is new. The keys of both branches are kept. A key that
    /// this cluster has retired, or a forked one, cannot sign a new update, whatever `document` claims.
    pub fn merge(&self, document: &ClusterDocument) -> Result<Option<Self>, ClusterError> {
        self.merge_vouched(document, Vouching::Nobody)
    }

    pub(super) fn check_genesis(&self, document: &ClusterDocument) -> Result<(), ClusterError> {
        if document.genesis != self.document.genesis {
            let actual = document.genesis.compute_cluster_id();
            return Err(ClusterError::DifferentCluster { expected: self.id, actual });
        }
        Ok(())
    }

    pub(super) fn merge_vouched(
        &self,
        document: &ClusterDocument,
        vouching: Vouching,
    ) -> Result<Option<Self>, ClusterError> {
        self.check_genesis(document)?;
        validate_format_version(document)?;
        let reject_retired_keys = |signatures: &[OperatorSignature]| match vouching {
            Vouching::Nobody => self.reject_retired_keys(signatures),
            Vouching::ThreeOperators => Ok(()),
        };
        let mut merged = self.document.clone();
        let mut refusal = Ok(None);
        for operator in OperatorIndex::ALL {
            let offset = operator.to_offset();
            let (chain, candidate) =
                (&mut merged.operator_updates[offset], &document.operator_updates[offset]);
            let name = name_chain(operator);
            let result = merge_chain(name, chain, candidate, vouching, needs_quorum, |new| {
                let mut replacements = new.iter().filter(|signed| needs_quorum(&signed.update));
                replacements.try_for_each(|signed| reject_retired_keys(&signed.signatures))
            });
            refusal = result.and(refusal);
        }
        let mut cluster = None;
        if merged != self.document || self.lacks_keys(document) || self.lacks_fork_proof(document) {
            let verified = Self::verify_with_forks(merged, &[&self.document, document])?;
            merged = verified.document.clone();
            cluster = Some(verified);
        }

        // The last update vouches for those before it. A node that saw a signer's retirement before
        // an update catches up at the next one, or once three operators hold it.
        let signers = cluster.as_ref().unwrap_or(self);
        // A replacement may since have superseded the rotation that added a signer's key.
        let policy = match vouching {
            Vouching::Nobody => KeyPolicy::Listed,
            Vouching::ThreeOperators => KeyPolicy::Historical,
        };
        let check_signers = |new: &[SignedUpdate<SettingsUpdate>]| {
            new.last().map_or(Ok(()), |SignedUpdate { update, signatures }| {
                reject_retired_keys(signatures)?;
                Ok(signers.verify_distinct_signatures(update, signatures, policy)?)
            })
        };
        let (chain, candidate) = (&mut merged.settings_updates, &document.settings_updates);
        let name = SETTINGS_CHAIN.to_owned();
        let mut result = merge_chain(name, chain, candidate, vouching, |_| true, check_signers);
        if merged.settings_updates != self.document.settings_updates {
            let verified = Self::verify(merged)?;
            // Clients write under no Argon2 profile of a branch that fewer than three operators hold.
            match (vouching, self.settings.validate_successor(&verified.settings)) {
                (Vouching::Nobody, Err(_)) => {
                    result = Err(ClusterError::Fork(SETTINGS_CHAIN.to_owned()));
                }
                _ => cluster = Some(verified),
            }
        }
        let cluster = cluster.filter(|cluster| cluster.digest != self.digest);
        match cluster.as_ref().unwrap_or(self).merge_placements(&document.placements).or(cluster) {
            None => result.and(refusal),
            cluster => Ok(cluster),
        }
    }

    /// Returns the unsigned update that applies `change` to the entry of `operator`.
    pub fn propose_operator_change(
        &self,
        operator: OperatorIndex,
        change: OperatorChange,
    ) -> OperatorUpdate {
        OperatorUpdate { operator, predecessor: self.get_operator(operator).head, change }
    }

    /// Returns the unsigned update that replaces the settings.
    pub fn propose_settings(&self, settings: Settings) -> SettingsUpdate {
        SettingsUpdate { predecessor: self.settings_head, settings }
    }

    /// Returns this cluster with `change` made to the entry of the operator that holds `keys`.
    ///
    /// A new shard map ends the placement. Otherwise that is signed again if its key is no longer current.
    pub fn change_own_entry(
        &self,
        keys: &OperatorKeys,
        change: OperatorChange,
    ) -> Result<Self, ClusterError> {
        let update = self.propose_operator_change(keys.get_operator(), change);
        let signatures = vec![keys.sign(self, &update)];
        let cluster = self.append_operator_update(SignedUpdate { update, signatures })?;
        let [old, new] = [self, &cluster].map(|it| it.get_operator(keys.get_operator()));
        match old.get_placement() {
            Some(placement)
                if old.get_shard_map_version() == new.get_shard_map_version()
                    && new.get_placement_number().is_none() =>
            {
                cluster.set_placement(keys, &placement)
            }
            _ => Ok(cluster),
        }
    }

    /// Returns whether `digest` is the start or a link of the chain of `operator`.
    pub fn has_link(&self, operator: OperatorIndex, digest: &Digest) -> bool {
        self.get_operator(operator).head == *digest
            || self.find_successor(operator, digest).is_some()
    }

    /// Returns this cluster with `signed` at the end of its operator's chain.
    ///
    /// A replacement may follow an earlier link, and then supersedes the operator's own later
    /// updates. Otherwise a stolen key could stay ahead of the three signers indefinitely. The keys
    /// that those updates added become forked keys.
    pub fn append_operator_update(
        &self,
        signed: SignedUpdate<OperatorUpdate>,
    ) -> Result<Self, ClusterError> {
        self.reject_retired_keys(&signed.signatures)?;
        let mut document = self.document.clone();
        let OperatorUpdate { operator, predecessor, .. } = signed.update;
        let chain = &mut document.operator_updates[operator.to_offset()];
        if let Some(index) = self.find_successor(operator, &predecessor)
            && needs_quorum(&signed.update)
            && !chain[index..].iter().any(|superseded| needs_quorum(&superseded.update))
        {
            chain.truncate(index);
        }
        chain.push(signed);
        Self::verify_with_forks(document, &[&self.document])
    }

    /// Returns this cluster with `signed` at the end of the settings' chain.
    pub fn append_settings_update(
        &self,
        signed: SignedUpdate<SettingsUpdate>,
    ) -> Result<Self, ClusterError> {
        self.verify_distinct_signatures(&signed.update, &signed.signatures, KeyPolicy::Active)?;
        let mut document = self.document.clone();
        document.settings_updates.push(signed);
        Self::verify(document)
    }

    fn from_genesis(document: &ClusterDocument) -> Result<Self, ClusterError> {
        validate_format_version(document)?;
        let genesis = &document.genesis;
        validate_size("genesis", genesis, MAX_PART_BYTES)?;
        validate_size("settings_updates", &document.settings_updates, MAX_PART_BYTES)?;
        for chain in &document.operator_updates {
            // Separate limits, so that a stolen key cannot use up the room for its replacement.
            let (replacements, own_updates): (Vec<_>, Vec<_>) =
                chain.iter().partition(|signed| needs_quorum(&signed.update));
            validate_size("an operator's replacements", &replacements, MAX_REPLACEMENT_BYTES)?;
            validate_size("an operator's own updates", &own_updates, MAX_PART_BYTES)?;
        }
        genesis.settings.validate()?;
        let keys = genesis.operators.each_ref().map(|entry| &entry.keys);
        let has_duplicate = (0..OPERATOR_COUNT).any(|offset| {
            keys[..offset].iter().any(|other| {
                other.signing_key == keys[offset].signing_key
                    || other.sealing_key == keys[offset].sealing_key
            })
        });
        ensure_valid!(!has_duplicate, "two operators have the same signing_key or sealing_key");
        let id = genesis.compute_cluster_id();
        let head = Digest(id.0);
        let [first, second, third, fourth, fifth] = OperatorIndex::ALL.map(|index| {
            let entry = &genesis.operators[index.to_offset()];
            Operator::new(index, entry, head, genesis.settings.partition_count)
        });
        Ok(Self {
            id,
            digest: head,
            placement_tag: 0,
            revision: 0,
            document: ClusterDocument::new(genesis.clone()),
            settings: genesis.settings.clone(),
            settings_head: head,
            operators: [first?, second?, third?, fourth?, fifth?],
        })
    }

    fn find_successor(&self, operator: OperatorIndex, digest: &Digest) -> Option<usize> {
        let chain = &self.document.operator_updates[operator.to_offset()];
        chain.iter().position(|signed| signed.update.predecessor == *digest)
    }

    fn lists_keys(&self, signatures: &[OperatorSignature]) -> bool {
        signatures.iter().all(|signed| self.get_verifying_key(signed, KeyPolicy::Listed).is_ok())
    }

    fn apply_operator_update(
        &mut self,
        operator: OperatorIndex,
        SignedUpdate { update, signatures }: &SignedUpdate<OperatorUpdate>,
    ) -> Result<(), ClusterError> {
        let entry = self.get_operator(operator);
        if update.operator != operator || update.predecessor != entry.head {
            return Err(ClusterError::WrongPredecessor(name_chain(operator)));
        }
        if needs_quorum(update) {
            self.verify_update_quorum(name_chain(operator), update, signatures)?;
        } else {
            let signers = signatures.iter().map(|signed| (signed.operator, signed.key_epoch));
            if !signers.eq([(operator, entry.get_key_epoch())]) {
                let required = "the signature of that operator's current key, and no other";
                return Err(ClusterError::Unauthorized { chain: name_chain(operator), required });
            }
            self.verify_distinct_signatures(update, signatures, KeyPolicy::Active)?;
        }
        let entry = &mut self.operators[operator.to_offset()];
        entry.head = update.compute_digest();
        entry.apply_change(&update.change, self.settings.partition_count)
    }

    fn apply_settings_update(
        &mut self,
        SignedUpdate { update, signatures }: &SignedUpdate<SettingsUpdate>,
    ) -> Result<(), ClusterError> {
        if update.predecessor != self.settings_head {
            return Err(ClusterError::WrongPredecessor(SETTINGS_CHAIN.to_owned()));
        }
        self.verify_update_quorum(SETTINGS_CHAIN.to_owned(), update, signatures)?;
        self.settings.validate_successor(&update.settings)?;
        self.settings = update.settings.clone();
        self.settings_head = update.compute_digest();
        Ok(())
    }

    fn verify_update_quorum(
        &self,
        chain: String,
        update: &impl Signable,
        signatures: &[OperatorSignature],
    ) -> Result<(), ClusterError> {
        if signatures.len() < THRESHOLD {
            let required = "the signatures of three operators";
            return Err(ClusterError::Unauthorized { chain, required });
        }
        // Forked keys are collected after the operators' chains, so they count only for the settings.
        Ok(self.verify_distinct_signatures(update, signatures, KeyPolicy::Historical)?)
    }

    fn reject_retired_keys(&self, signatures: &[OperatorSignature]) -> Result<(), ClusterError> {
        signatures.iter().find(|it| self.has_retired_key(it)).map_or(Ok(()), |retired| {
            Err(super::SignatureError::RetiredKeyEpoch(retired.operator, retired.key_epoch).into())
        })
    }
}

/// Advances `pinned` to `candidate` if the fork rule and `check_signers` accept the new updates.
fn merge_chain<T: Clone + PartialEq>(
    name: String,
    pinned: &mut Vec<SignedUpdate<T>>,
    candidate: &[SignedUpdate<T>],
    vouching: Vouching,
    needs_quorum: impl Fn(&T) -> bool,
    check_signers: impl FnOnce(&[SignedUpdate<T>]) -> Result<(), ClusterError>,
) -> Result<(), ClusterError> {
    let common_length = count_common_updates(pinned, candidate);
    let (old_branch, new_branch) = (&pinned[common_length..], &candidate[common_length..]);
    if new_branch.is_empty() {
        return Ok(());
    }
    let count_quorums = |branch: &[SignedUpdate<T>]| {
        branch.iter().filter(|signed| needs_quorum(&signed.update)).count()
    };
    let (old_count, new_count) = (count_quorums(old_branch), count_quorums(new_branch));
    // Two proposals can both have three signatures, but only one can have three holders.
    let wins_tie =
        matches!(vouching, Vouching::ThreeOperators) && new_count == old_count && new_count > 0;
    if !old_branch.is_empty() && new_count <= old_count && !wins_tie {
        return Err(ClusterError::Fork(name));
    }
    check_signers(new_branch)?;
    pinned.truncate(common_length);
    pinned.extend_from_slice(new_branch);
    Ok(())
}

/// Returns the length of the longest common prefix of two chains.
pub(super) fn count_common_updates<T: PartialEq>(
    first: &[SignedUpdate<T>],
    second: &[SignedUpdate<T>],
) -> usize {
    std::iter::zip(first, second)
        .take_while(|(first, second)| first.update == second.update)
        .count()
}

pub(super) fn count_replacements(chain: &[SignedUpdate<OperatorUpdate>]) -> usize {
    chain.iter().filter(|signed| needs_quorum(&signed.update)).count()
}

pub(super) fn needs_quorum(update: &OperatorUpdate) -> bool {
    matches!(update.change, OperatorChange::Replace(_))
}

fn validate_format_version(document: &ClusterDocument) -> Result<(), ClusterError> {
    match document.format_version {
        1..=ClusterDocument::FORMAT_VERSION => Ok(()),
        version => Err(ClusterError::UnknownFormatVersion(version)),
    }
}

fn name_chain(operator: OperatorIndex) -> String {
    format!("the entry of operator {operator}")
}

pub(super) fn validate_size(
    name: &str,
    part: &impl BorshSerialize,
    max_bytes: usize,
) -> Result<(), ClusterError> {
    let length = borsh::object_length(part).unwrap_or(usize::MAX);
    ensure_valid!(
        length <= max_bytes,
        "the encoding of {name} has {length} bytes; the maximum is {max_bytes}"
    );
    Ok(())
}
