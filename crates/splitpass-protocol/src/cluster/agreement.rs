//! The part of `cluster.json` that three operators hold, and how a pinned document follows it.
//!
//! An update that chains proves who signed it, but not that anyone else has seen it. Of three
//! operators that hold it one is honest, and passes it on to all others.

use borsh::{BorshDeserialize, BorshSerialize};

use super::merge::{Vouching, count_common_updates, count_replacements, needs_quorum};
use super::{Cluster, ClusterDocument, ClusterError, SettingsUpdate, SignedUpdate};
use crate::statement::OperatorSignature;
use crate::subsets::select_by_rank;
use crate::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};

/// The `cluster.json` that each operator has reported over an authenticated channel.
#[derive(Clone, Copy)]
pub struct Reports<'a>(pub [Option<&'a Cluster>; OPERATOR_COUNT]);

/// For each operator, the first and last key epoch whose signatures one `cluster.json` accepts.
///
/// The range of an operator that has forked its chain is empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AcceptedEpochs(pub [(u32, u32); OPERATOR_COUNT]);

impl AcceptedEpochs {
    /// Returns whether every honest operator will accept `signature`, given what the three signers
    /// of a statement report.
    ///
    /// One of them is honest, so any one's retirement or proof of a fork counts. A new key may be
    /// unknown to one of them, which may have been cut off during the rotation.
    pub fn accept_signature(reports: &[Self; THRESHOLD], signature: &OperatorSignature) -> bool {
        let ranges = reports.map(|report| report.0[signature.operator.to_offset()]);
        ranges.iter().all(|(first, _)| *first <= signature.key_epoch)
            && ranges.iter().filter(|(_, last)| *last < signature.key_epoch).count() <= 1
    }
}

impl Reports<'_> {
    /// Returns how many of the updates to the entry of `operator` in `document` three operators hold.
    pub fn count_confirmed_updates(
        &self,
        document: &ClusterDocument,
        operator: OperatorIndex,
    ) -> usize {
        self.measure_held_prefix(document, THRESHOLD, |it| {
            &it.operator_updates[operator.to_offset()]
        })
    }

    fn measure_held_prefix<T: PartialEq>(
        &self,
        document: &ClusterDocument,
        holder_count: usize,
        get_chain: impl Fn(&ClusterDocument) -> &Vec<SignedUpdate<T>>,
    ) -> usize {
        let count =
            |it: &Cluster| count_common_updates(get_chain(document), get_chain(&it.document));
        let lengths = self.0.map(|report| report.map_or(0, count));
        select_by_rank(&lengths, OPERATOR_COUNT - holder_count).unwrap_or(0)
    }

    /// Iterates over the distinct reports, each without the updates that fewer than `holder_count`
    /// operators hold.
    ///
    /// Copies of an update may differ in their signatures, so one that does not verify hides no other.
    pub fn iter_held_documents(
        &self,
        holder_count: usize,
    ) -> impl Iterator<Item = ClusterDocument> {
        let reports: Vec<_> = self.0.into_iter().flatten().map(Cluster::get_document).collect();
        let count = if reports.len() < holder_count { 0 } else { reports.len() };
        (0..count).filter_map(move |index| {
            let source = reports[index];
            if reports[..index].contains(&source) {
                return None;
            }
            let mut document = source.clone();
            for (operator, chain) in
                std::iter::zip(OperatorIndex::ALL, &mut document.operator_updates)
            {
                chain.truncate(self.measure_held_prefix(source, holder_count, |it| {
                    &it.operator_updates[operator.to_offset()]
                }));
            }
            let settings_count =
                self.measure_held_prefix(source, holder_count, |it| &it.settings_updates);
            document.settings_updates.truncate(settings_count);
            for updates in [&mut document.forked_keys, &mut document.placements] {
                updates.retain(|signed| {
                    let has_update = |report: &&&ClusterDocument| {
                        let mut updates = report.iter_updates();
                        updates.any(|other| other.update == signed.update)
                            || report.placements.contains(signed)
                    };
                    reports.iter().filter(has_update).count() >= holder_count
                });
            }
            Some(document)
        })
    }

    /// Returns the length to which three other operators contradict or lack the chain of `operator`
    /// in `document`. A replacement has three signatures, and is never dropped.
    fn count_undisputed_updates(
        &self,
        document: &ClusterDocument,
        operator: OperatorIndex,
    ) -> usize {
        let offset = operator.to_offset();
        let chain = &document.operator_updates[offset];
        let mut lengths = self.0.map(|report| {
            let count =
                |it: &Cluster| count_common_updates(chain, &it.document.operator_updates[offset]);
            report.map_or(chain.len(), count)
        });
        lengths[offset] = chain.len();
        let length = select_by_rank(&lengths, THRESHOLD - 1).unwrap_or(chain.len());
        let replacement_index = chain.iter().rposition(|signed| needs_quorum(&signed.update));
        length.max(replacement_index.map_or(0, |index| index + 1))
    }
}

impl Cluster {
    /// Returns what this cluster accepts of each operator in a new statement.
    pub fn get_accepted_epochs(&self) -> AcceptedEpochs {
        AcceptedEpochs(self.operators.each_ref().map(|entry| match entry.is_forked() {
            true => (u32::MAX, 0),
            false => (entry.get_oldest_active_epoch(), entry.get_newest_key_epoch()),
        }))
    }

    /// Returns a client's next `cluster.json`, or `None` if `reports` leave this one as it is.
    ///
    /// It takes the updates that three operators hold. It drops an operator's own updates that three
    /// others lack, except the first `confirmed_counts` of each chain: a saved document may hold
    /// updates that their signer showed to nobody else.
    pub fn follow_reports(
        &self,
        reports: &Reports<'_>,
        confirmed_counts: &[usize; OPERATOR_COUNT],
    ) -> Option<Self> {
        if reports.0.iter().flatten().all(|report| report.digest == self.digest) {
            return None;
        }
        let mut latest = None;
        for confirmed in reports.iter_held_documents(THRESHOLD) {
            let current: &Self = latest.as_ref().unwrap_or(self);
            let mut document = current.document.clone();
            for (operator, candidate) in
                std::iter::zip(OperatorIndex::ALL, confirmed.operator_updates)
            {
                let length = reports.count_undisputed_updates(&current.document, operator);
                let chain = &mut document.operator_updates[operator.to_offset()];
                chain.truncate(length.max(confirmed_counts[operator.to_offset()]));
                if count_common_updates(chain, &candidate) < candidate.len()
                    && count_replacements(&candidate) >= count_replacements(chain)
                {
                    *chain = candidate;
                }
            }
            let (chain, candidate) = (&mut document.settings_updates, confirmed.settings_updates);
            if count_common_updates(chain, &candidate) < candidate.len()
                && candidate.len() >= chain.len()
            {
                *chain = candidate;
            }
            document.forked_keys = confirmed.forked_keys;
            if document != current.document {
                latest = Self::verify(document).ok().or(latest);
            }
            let current = latest.as_ref().unwrap_or(self);
            latest = current.merge_placements(&confirmed.placements).or(latest);
        }
        latest.filter(|cluster| cluster.digest != self.digest)
    }

    /// As [`Self::merge`], for the updates that three operators hold.
    ///
    /// Their signers' keys may be retired by now: an honest operator took them while they were not.
    /// They also replace as many other settings updates or replacements of this cluster.
    pub fn merge_reports(&self, reports: &Reports<'_>) -> Option<Self> {
        reports.iter_held_documents(THRESHOLD).fold(None, |latest: Option<Self>, document| {
            let current = latest.as_ref().unwrap_or(self);
            current.merge_vouched(&document, Vouching::ThreeOperators).ok().flatten().or(latest)
        })
    }

    /// Returns this cluster with the lowest of the competing updates in place of its last settings
    /// update, if each operator holds one of them and none has three holders.
    ///
    /// No operator then leaves the lowest, so the result does not depend on the reports' times.
    pub fn resolve_settings_tie(&self, reports: &Reports<'_>) -> Option<Self> {
        let (_, prefix) = self.document.settings_updates.split_last()?;
        let mut candidates = Vec::new();
        for report in reports.0 {
            let chain = &report?.document.settings_updates;
            let is_sibling = count_common_updates(prefix, chain) == prefix.len();
            candidates.push(chain.get(prefix.len()).filter(|_| is_sibling)?);
        }
        let count_holders = |signed: &SignedUpdate<_>| {
            candidates.iter().filter(|it| it.update == signed.update).count()
        };
        if candidates.iter().any(|signed| count_holders(signed) >= THRESHOLD) {
            return None;
        }
        let lowest = candidates.iter().min_by_key(|signed| signed.update.compute_digest().0)?;
        let mut document = self.document.clone();
        document.settings_updates.pop();
        let resolved =
            Self::verify(document).ok()?.append_settings_update((*lowest).clone()).ok()?;
        (resolved.digest != self.digest).then_some(resolved)
    }

    /// Returns whether `document` has more settings updates or replacements than this cluster.
    pub fn lacks_quorum_updates(&self, document: &ClusterDocument) -> bool {
        let mut chains =
            std::iter::zip(&document.operator_updates, &self.document.operator_updates);
        document.settings_updates.len() > self.document.settings_updates.len()
            || chains.any(|(other, own)| count_replacements(other) > count_replacements(own))
    }

    /// Returns whether `document` has a settings update or a replacement in place of one of this
    /// cluster's.
    pub fn has_competing_update(&self, document: &ClusterDocument) -> bool {
        let has_replacements = |(own, other): (&Vec<_>, &Vec<_>)| {
            let length = count_common_updates(own, other);
            count_replacements(&own[length..]) > 0 && count_replacements(&other[length..]) > 0
        };
        let (own, other) = (&self.document.settings_updates, &document.settings_updates);
        count_common_updates(own, other) < own.len().min(other.len())
            || std::iter::zip(&self.document.operator_updates, &document.operator_updates)
                .any(has_replacements)
    }

    /// Returns whether `document` has every link of this cluster's chains.
    pub fn is_contained_in(&self, document: &ClusterDocument) -> bool {
        let own = &self.document.settings_updates;
        count_common_updates(own, &document.settings_updates) == own.len()
            && std::iter::zip(&self.document.operator_updates, &document.operator_updates)
                .all(|(own, other)| count_common_updates(own, other) == own.len())
    }

    /// Verifies `document` by itself, and that it has this cluster's genesis.
    pub fn verify_report(&self, document: ClusterDocument) -> Result<Self, ClusterError> {
        self.check_genesis(&document)?;
        Self::verify(document)
    }
}

impl ClusterDocument {
    /// Removes and returns the last settings update if it adds an Argon2 profile.
    pub fn remove_latest_profile(&mut self) -> Option<SignedUpdate<SettingsUpdate>> {
        let updates = self.settings_updates.iter().rev().map(|it| &it.update.settings);
        let mut profiles =
            updates.chain(Some(&self.genesis.settings)).map(|it| &it.argon2_profiles);
        let is_new_profile = profiles.next() != profiles.next();
        self.settings_updates.pop_if(|_| is_new_profile)
    }
}

#[cfg(test)]
mod tests {
    use splitpass_crypto::Signature;

    use super::*;

    #[test]
    fn signature_is_refused_if_one_signer_has_retired_its_key_or_two_lack_it() {
        let operator = OperatorIndex::ALL[0];
        let signature = OperatorSignature { operator, key_epoch: 1, signature: Signature([0; 64]) };
        for (ranges, expected) in [
            ([(1, 1), (0, 2), (0, 0)], true),
            ([(1, 1), (0, 0), (0, 0)], false),
            ([(1, 1), (1, 1), (2, 2)], false),
            ([(1, 1), (1, 1), (u32::MAX, 0)], false),
        ] {
            let reports = ranges.map(|range| AcceptedEpochs([range; OPERATOR_COUNT]));
            assert_eq!(
                AcceptedEpochs::accept_signature(&reports, &signature),
                expected,
                "{ranges:?}"
            );
        }
    }
}
