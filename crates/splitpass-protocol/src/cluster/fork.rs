//! Branches of an operator's chain other than the pinned one: their keys, and the proof of the fork.
//!
//! Honest nodes that followed that branch hold certificates and claims under those keys, which every
//! other node must be able to verify. Documents therefore keep the keys of all branches.
//!
//! Nodes on different branches disagree on the operator's keys, so nobody builds a quorum with its
//! signature until it is replaced. One signed update from another branch proves the fork.

use splitpass_crypto::{PublicSigningKey, Signature, VerifyingKey};

use super::entry::parse_keys;
use super::merge::{
    MAX_PART_BYTES, count_common_updates, count_replacements, needs_quorum, validate_size,
};
use super::{
    Cluster, ClusterDocument, ClusterError, KeyPolicy, OperatorChange, OperatorUpdate, SignedUpdate,
};
use crate::OperatorIndex;
use crate::statement::Signable;

/// The most forked keys of one operator that a document holds. No accident adds this many.
pub(super) const MAX_FORKED_KEY_COUNT: usize = 8;
/// The most unknown keys of one operator that one merge examines.
const MAX_CANDIDATE_COUNT: usize = 3 * MAX_FORKED_KEY_COUNT;
/// The room for own updates that a replacement frees, because a thief may have filled the chain.
const SUCCESSOR_RESERVE_BYTES: usize = MAX_PART_BYTES / 8;

/// One operator's forked keys, each added by a listed key or by an earlier forked one.
#[derive(Clone, Debug, Default)]
pub(super) struct ForkedKeys {
    keys: Vec<VerifyingKey>,
    /// Whether the newest listed key added one. These may then be the operator's regular next keys,
    /// which a malicious peer presented to an outdated node without their chain.
    extends_chain: bool,
    /// Whether the operator has signed two successors of one link since its last replacement.
    pub(super) has_proof: bool,
}

impl ForkedKeys {
    pub(super) fn count_keys(&self) -> usize {
        self.keys.len().max(self.has_proof.into())
    }

    /// Returns whether a stored `signature` counts although no listed key verifies it.
    ///
    /// Whoever forks more keys than a document holds has one of the operator's signing keys and can
    /// sign any stored statement anyway, or publish that key. Its signature then proves nothing, and
    /// requiring it would only let the forger make honest nodes' records unverifiable.
    pub(super) fn accepts_signature(&self, message: &[u8], signature: &Signature) -> bool {
        (self.is_full() && !self.extends_chain) || self.has_signed(message, signature)
    }

    /// Returns a value that is equal at two nodes once they have nothing to learn from each other.
    pub(super) fn summarize(&self) -> Option<Vec<PublicSigningKey>> {
        // The standard library's sort would add 2 KB to the npm package.
        let mut keys = Vec::new();
        for key in self.keys.iter().map(VerifyingKey::get_public_key) {
            keys.insert(keys.partition_point(|other| *other < key), key);
        }
        (!self.is_full()).then_some(keys)
    }

    fn is_full(&self) -> bool {
        self.keys.len() >= MAX_FORKED_KEY_COUNT
    }

    fn has_signed(&self, message: &[u8], signature: &Signature) -> bool {
        self.keys.iter().any(|key| key.verify(message, signature).is_ok())
    }
}

impl Cluster {
    /// Returns the last link of the chain of `operator` from which none of `others` forks.
    ///
    /// Operators on different branches can all sign a replacement that follows this link. It
    /// precedes the updates that leave the new entry less than an eighth of the size limit.
    pub fn find_common_link<'a>(
        &self,
        operator: OperatorIndex,
        others: impl IntoIterator<Item = &'a Self>,
    ) -> splitpass_crypto::Digest {
        let chain = &self.document.operator_updates[operator.to_offset()];
        let find_fork = |other: &Self| {
            let other_chain = &other.document.operator_updates[operator.to_offset()];
            std::iter::zip(chain, other_chain).position(|(own, other)| own.update != other.update)
        };
        let is_superseded = |index: &usize| {
            chain[*index..].iter().any(|it| matches!(it.update.change, OperatorChange::Replace(_)))
        };
        let forks = others.into_iter().filter(|other| other.id == self.id).filter_map(find_fork);
        (forks.filter(|index| !is_superseded(index)).chain(self.find_excess_update(operator)).min())
            .map_or(self.get_operator(operator).head, |index| chain[index].update.predecessor)
    }

    /// Returns the index of the first update of `operator` that uses the successor's reserve, and
    /// that a replacement can supersede.
    fn find_excess_update(&self, operator: OperatorIndex) -> Option<usize> {
        let chain = &self.document.operator_updates[operator.to_offset()];
        // Another operator's replacement verifies only while its signers' keys are on their chains.
        let replacements = self.document.iter_updates().filter(|it| needs_quorum(&it.update));
        let signatures = replacements.flat_map(|signed| &signed.signatures);
        let needed_keys: Vec<_> = (signatures.filter(|it| it.operator == operator))
            .filter_map(|it| self.get_verifying_key(it, KeyPolicy::Listed).ok())
            .map(VerifyingKey::get_public_key)
            .collect();
        let (mut length, mut excess_index) = (0, None);
        for (index, signed) in chain.iter().enumerate() {
            if !needs_quorum(&signed.update) {
                length += borsh::object_length(signed).unwrap_or(0);
            }
            excess_index = match &signed.update.change {
                OperatorChange::Replace(_) => None,
                OperatorChange::AddKeys(keys) if needed_keys.contains(&keys.signing_key) => None,
                _ => excess_index
                    .or((length > MAX_PART_BYTES - SUCCESSOR_RESERVE_BYTES).then_some(index)),
            };
        }
        excess_index
    }

    /// Fails if `document` forks from this cluster's chain of `operator`, and no replacement
    /// supersedes either branch.
    pub fn check_same_branch(
        &self,
        operator: OperatorIndex,
        document: &ClusterDocument,
    ) -> Result<(), ClusterError> {
        let [own, other] =
            [&self.document, document].map(|it| &it.operator_updates[operator.to_offset()]);
        let length = count_common_updates(own, other);
        let is_fork = [&own[length..], &other[length..]]
            .iter()
            .all(|branch| !branch.is_empty() && count_replacements(branch) == 0);
        if is_fork { Err(ClusterError::OwnFork(operator)) } else { Ok(()) }
    }

    /// Returns whether `source` adds a key that this cluster lacks and has room for.
    pub(super) fn lacks_keys(&self, source: &ClusterDocument) -> bool {
        source.iter_updates().any(|signed| self.is_unknown_key(&signed.update))
    }

    /// Keeps the validly added keys in `sources` that the chains lack. Returns their updates.
    pub(super) fn collect_forked_keys(
        &mut self,
        sources: &[&ClusterDocument],
    ) -> Vec<SignedUpdate<OperatorUpdate>> {
        let mut candidate_counts = [0; crate::OPERATOR_COUNT];
        let mut updates = Vec::new();
        for signed in sources.iter().flat_map(|source| source.iter_updates()) {
            let candidate_count = &mut candidate_counts[signed.update.operator.to_offset()];
            if *candidate_count < MAX_CANDIDATE_COUNT && self.is_unknown_key(&signed.update) {
                *candidate_count += 1;
                updates.extend(self.add_forked_key(signed).map(|()| signed.clone()));
            }
        }
        updates
    }

    /// Adds to `document` the first update of each of its chains that contradicts this cluster's, so
    /// that [`Self::merge`] keeps it as the proof of a fork.
    pub fn attach_fork_proofs(&self, document: &mut ClusterDocument) {
        for (own, other) in
            std::iter::zip(&self.document.operator_updates, &document.operator_updates)
        {
            let index = count_common_updates(own, other);
            document.forked_keys.extend(own.get(index).and(other.get(index)).cloned());
        }
    }

    /// Returns whether `source` may prove a fork that this cluster does not record.
    pub(super) fn lacks_fork_proof(&self, source: &ClusterDocument) -> bool {
        source.forked_keys.iter().any(|signed| {
            !self.get_operator(signed.update.operator).is_forked()
                && self.document.is_forked_by(signed)
        })
    }

    /// Marks the operators whose chains in `document` an update in `kept` or a proof in `sources`
    /// contradicts. Adds such a proof to `kept`.
    pub(super) fn collect_fork_proofs(
        &mut self,
        document: &ClusterDocument,
        sources: &[&ClusterDocument],
        kept: &mut Vec<SignedUpdate<OperatorUpdate>>,
    ) {
        for operator in OperatorIndex::ALL {
            let is_candidate = |signed: &&SignedUpdate<OperatorUpdate>| {
                signed.update.operator == operator && document.is_forked_by(signed)
            };
            let is_valid = |signed: &&SignedUpdate<OperatorUpdate>| {
                let SignedUpdate { update, signatures } = signed;
                validate_size("a proof", signed, MAX_PART_BYTES).is_ok()
                    && self
                        .verify_distinct_signatures(update, signatures, KeyPolicy::Listed)
                        .is_ok()
            };
            let candidates = kept.iter().chain(sources.iter().flat_map(|it| &it.forked_keys));
            let proof = candidates.filter(is_candidate).take(MAX_CANDIDATE_COUNT).find(is_valid);
            if let Some(proof) = proof.cloned() {
                self.operators[operator.to_offset()].forked_keys.has_proof = true;
                kept.extend((!kept.contains(&proof)).then_some(proof));
            }
        }
    }

    fn is_unknown_key(&self, update: &OperatorUpdate) -> bool {
        let OperatorChange::AddKeys(keys) = &update.change else { return false };
        let entry = self.get_operator(update.operator);
        let forked_keys = entry.forked_keys.keys.iter().map(VerifyingKey::get_public_key);
        !entry.forked_keys.is_full()
            && entry.iter_signing_keys().chain(forked_keys).all(|key| key != keys.signing_key)
    }

    fn add_forked_key(&mut self, signed: &SignedUpdate<OperatorUpdate>) -> Option<()> {
        let SignedUpdate { update, signatures } = signed;
        let (OperatorChange::AddKeys(keys), [signature]) = (&update.change, &signatures[..]) else {
            return None;
        };
        let is_by_listed_key = signature.operator == update.operator
            && self.verify_signature(update, signature, KeyPolicy::Listed).is_ok();
        let message = update.build_signing_input(&self.id, update.operator, signature.key_epoch);
        let entry = &mut self.operators[update.operator.to_offset()];
        if !is_by_listed_key && !entry.forked_keys.has_signed(&message, &signature.signature) {
            return None;
        }
        entry.forked_keys.keys.push(parse_keys(keys).ok()?);
        entry.forked_keys.extends_chain |=
            is_by_listed_key && signature.key_epoch == entry.get_newest_key_epoch();
        Some(())
    }
}

impl ClusterDocument {
    /// Returns whether `signed` names the same predecessor and signer as another update that its
    /// operator has made since its last replacement. The signature is not verified.
    fn is_forked_by(&self, signed: &SignedUpdate<OperatorUpdate>) -> bool {
        let get_signer = |it: &SignedUpdate<OperatorUpdate>| match it.signatures[..] {
            [signature] => Some((signature.operator, signature.key_epoch)),
            _ => None,
        };
        let chain = self.operator_updates[signed.update.operator.to_offset()].iter().rev();
        chain.take_while(|own| !needs_quorum(&own.update)).any(|own| {
            own.update.predecessor == signed.update.predecessor
                && own.update != signed.update
                && !needs_quorum(&signed.update)
                && get_signer(own) == get_signer(signed)
        })
    }

    /// Iterates over the chains' updates and then the forked ones: each after its signer's addition.
    pub(super) fn iter_updates(&self) -> impl Iterator<Item = &SignedUpdate<OperatorUpdate>> {
        self.operator_updates.iter().flatten().chain(&self.forked_keys)
    }
}
