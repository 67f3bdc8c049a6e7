//! Signing keys that an operator added on a branch other than its pinned chain.
//!
//! Honest nodes that followed that branch hold certificates and claims under those keys, which every
//! other node must be able to verify. Documents therefore keep the keys of all branches.

use splitpass_crypto::{PublicSigningKey, Signature, VerifyingKey};

use super::entry::parse_keys;
use super::{Cluster, ClusterDocument, KeyPolicy, OperatorChange, OperatorUpdate, SignedUpdate};
use crate::OperatorIndex;
use crate::statement::Signable;

/// The most forked keys of one operator that a document holds. No accident adds this many.
pub(super) const MAX_FORKED_KEY_COUNT: usize = 8;
/// The most unknown keys of one operator that one merge examines.
const MAX_CANDIDATE_COUNT: usize = 3 * MAX_FORKED_KEY_COUNT;

/// One operator's forked keys, each added by a listed key or by an earlier forked one.
#[derive(Clone, Debug, Default)]
pub(super) struct ForkedKeys {
    keys: Vec<VerifyingKey>,
    /// Whether the newest listed key added one. These may then be the operator's regular next keys,
    /// which a malicious peer presented to an outdated node without their chain.
    extends_chain: bool,
}

impl ForkedKeys {
    pub(super) fn count_keys(&self) -> usize {
        self.keys.len()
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
        let mut keys: Vec<_> = self.keys.iter().map(VerifyingKey::get_public_key).collect();
        keys.sort_unstable();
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
    /// Operators on different branches can all sign a replacement that follows this link.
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
        (forks.filter(|index| !is_superseded(index)).min())
            .map_or(self.get_operator(operator).head, |index| chain[index].update.predecessor)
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
    /// Iterates over the chains' updates and then the forked ones: each after its signer's addition.
    fn iter_updates(&self) -> impl Iterator<Item = &SignedUpdate<OperatorUpdate>> {
        self.operator_updates.iter().flatten().chain(&self.forked_keys)
    }
}
