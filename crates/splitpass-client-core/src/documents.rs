//! The versions of `cluster.json` that a client knows, and the rule by which it adopts one.
//!
//! A served document binds nobody, whoever served it: it only routes requests and makes keys known.
//! The client adopts the updates that three operators' authenticated replies confirm.

use std::sync::Arc;

use splitpass_crypto::Digest;
use splitpass_protocol::cluster::{Cluster, ClusterDocument, ClusterError, Reports, Settings};
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex};

/// What an operation uses of the documents. A change of either field replaces the whole value.
pub(super) struct ClusterView {
    /// The adopted `cluster.json`.
    pub cluster: Arc<Cluster>,
    /// For each operator, the document by which to reach and authenticate it: `cluster`, or a
    /// provisional one that continues that operator's chain.
    pub routes: [Arc<Cluster>; OPERATOR_COUNT],
}

pub(super) struct Documents {
    view: Arc<ClusterView>,
    /// How many updates of each operator's chain three operators have confirmed to this client.
    confirmed_counts: [usize; OPERATOR_COUNT],
    sources: [Source; OPERATOR_COUNT],
    /// The adopted document merged with an unsealed one in each operator's name. It only routes.
    unsealed: [Option<Arc<Cluster>>; OPERATOR_COUNT],
}

/// What the client has from one operator.
#[derive(Default)]
struct Source {
    /// The last valid document that it served.
    served: Option<Arc<Cluster>>,
    /// The adopted document merged with `served`, if that adds anything.
    provisional: Option<Arc<Cluster>>,
    /// The newest known document that its replies have named.
    report: Option<Arc<Cluster>>,
    /// The digest in its last reply, while no known document has it.
    unknown_digest: Option<Digest>,
    /// The digest in the reply that carried `served`.
    served_digest: Option<Digest>,
}

impl Documents {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        let routes = std::array::from_fn(|_| Arc::clone(&cluster));
        Self {
            view: Arc::new(ClusterView { cluster, routes }),
            confirmed_counts: [0; OPERATOR_COUNT],
            sources: Default::default(),
            unsealed: Default::default(),
        }
    }

    pub fn get_view(&self) -> &Arc<ClusterView> {
        &self.view
    }

    /// Iterates over the documents that chain from the adopted one, but that fewer than three confirm.
    pub fn iter_provisional(&self) -> impl Iterator<Item = &Arc<Cluster>> {
        self.sources.iter().filter_map(|source| source.provisional.as_ref())
    }

    /// Returns how many operators list the adopted current Argon2 profile under its index.
    pub fn count_profile_holders(&self) -> usize {
        let cluster = &self.view.cluster;
        let index = cluster.get_settings().current_argon2_profile;
        let profile = cluster.get_settings().get_argon2_profile(index);
        let is_listed = |settings: &Settings| settings.get_argon2_profile(index) == profile;
        match is_listed(&cluster.get_document().genesis.settings) {
            true => OPERATOR_COUNT,
            false => self.iter_reports().filter(|it| is_listed(it.get_settings())).count(),
        }
    }

    /// Returns whether `operator` holds a settings update or a replacement that is not adopted.
    pub fn has_unadopted_update(&self, operator: OperatorIndex) -> bool {
        let report = self.sources[operator.to_offset()].report.as_ref();
        report.is_some_and(|it| self.view.cluster.lacks_quorum_updates(it.get_document()))
    }

    /// Returns whether `operator` need not be asked for the document that it names by `digest`.
    pub fn is_known(&self, operator: OperatorIndex, digest: &Digest) -> bool {
        self.find_document(digest).is_some()
            || self.sources[operator.to_offset()].served_digest == Some(*digest)
    }

    /// Returns whether [`Self::record_digest`] would change nothing.
    pub fn has_recorded(&self, operator: OperatorIndex, digest: &Digest) -> bool {
        let Source { report, unknown_digest, .. } = &self.sources[operator.to_offset()];
        unknown_digest.as_ref().or(report.as_ref().map(|it| it.get_digest())) == Some(digest)
    }

    /// Records the digest in an authenticated reply of `operator`.
    pub fn record_digest(&mut self, operator: OperatorIndex, digest: Digest) {
        // The digest authenticates an unsealed document, which spares a second download.
        let unsealed =
            self.unsealed.iter().flatten().find(|it| *it.get_digest() == digest).cloned();
        if let Some(cluster) = unsealed.filter(|_| self.find_document(&digest).is_none())
            && self.record_document(operator, digest, cluster.get_document()).is_ok()
        {
            return;
        }
        self.sources[operator.to_offset()].unknown_digest = Some(digest);
        if self.resolve_digests() {
            self.adopt_confirmed_updates();
        }
    }

    /// Records the `document` and the `digest` in an authenticated reply of `operator`.
    pub fn record_document(
        &mut self,
        operator: OperatorIndex,
        digest: Digest,
        document: &ClusterDocument,
    ) -> Result<(), ClusterError> {
        let known = self.iter_documents().find(|it| it.get_document() == document).cloned();
        let served = match known {
            Some(known) => known,
            None => Arc::new(self.view.cluster.verify_report(document.clone())?),
        };
        let provisional = self.merge_provisionally(&served);
        self.sources[operator.to_offset()] = Source {
            report: Some(Arc::clone(&served)),
            served: Some(served),
            provisional,
            unknown_digest: None,
            served_digest: Some(digest),
        };
        self.resolve_digests();
        self.adopt_confirmed_updates();
        Ok(())
    }

    /// Routes by the updates in `document` that chain. It counts as no operator's report.
    pub fn record_unsealed_document(
        &mut self,
        operator: OperatorIndex,
        document: &ClusterDocument,
    ) {
        let get_version = |cluster: &Cluster| cluster.get_operator(operator).get_version();
        let known = self.unsealed.iter().flatten().find(|it| it.get_document() == document);
        if let Some(merged) = known.cloned().or_else(|| self.merge(document)) {
            let entry = &mut self.unsealed[operator.to_offset()];
            if entry.as_deref().is_none_or(|it| get_version(it) <= get_version(&merged)) {
                *entry = Some(merged);
                self.select_routes();
            }
        }
    }

    fn merge(&self, document: &ClusterDocument) -> Option<Arc<Cluster>> {
        self.view.cluster.merge(document).ok()?.map(Arc::new)
    }

    fn iter_documents(&self) -> impl Iterator<Item = &Arc<Cluster>> {
        let served = self.sources.iter().filter_map(|source| source.served.as_ref());
        std::iter::once(&self.view.cluster).chain(served)
    }

    fn iter_reports(&self) -> impl Iterator<Item = &Arc<Cluster>> {
        self.sources.iter().filter_map(|source| source.report.as_ref())
    }

    fn find_document(&self, digest: &Digest) -> Option<&Arc<Cluster>> {
        self.iter_documents().find(|cluster| cluster.get_digest() == digest)
    }

    /// Turns digests into reports. Returns whether a report has changed.
    ///
    /// An older document replaces no report, because an operator's nodes may lag each other.
    fn resolve_digests(&mut self) -> bool {
        let mut has_changed = false;
        for offset in 0..OPERATOR_COUNT {
            let digest = self.sources[offset].unknown_digest;
            let Some(cluster) = digest.and_then(|it| self.find_document(&it)).cloned() else {
                continue;
            };
            let source = &mut self.sources[offset];
            source.unknown_digest = None;
            if source.report.as_ref().is_none_or(|it| it.get_revision() <= cluster.get_revision()) {
                source.report = Some(cluster);
                has_changed = true;
            }
        }
        has_changed
    }

    fn adopt_confirmed_updates(&mut self) {
        let reports = Reports(self.sources.each_ref().map(|source| source.report.as_deref()));
        let adopted = self.view.cluster.follow_reports(&reports, &self.confirmed_counts);
        let document = adopted.as_ref().unwrap_or(&self.view.cluster).get_document();
        for (operator, count) in std::iter::zip(OperatorIndex::ALL, &mut self.confirmed_counts) {
            *count = reports.count_confirmed_updates(document, operator).max(*count);
        }
        if let Some(adopted) = adopted {
            self.view = Self::new(Arc::new(adopted)).view;
            self.sources.iter_mut().for_each(|source| source.provisional = None);
            for offset in 0..OPERATOR_COUNT {
                let served = self.sources[offset].served.as_ref();
                self.sources[offset].provisional =
                    served.and_then(|it| self.merge_provisionally(it));
                let unsealed = self.unsealed[offset].take();
                self.unsealed[offset] = unsealed.and_then(|it| self.merge(it.get_document()));
            }
        }
        self.select_routes();
    }

    fn merge_provisionally(&self, served: &Cluster) -> Option<Arc<Cluster>> {
        let has_served = |source: &&Source| {
            source.served.as_deref().is_some_and(|other| std::ptr::eq(other, served))
        };
        let known = self.sources.iter().filter(has_served).find_map(|it| it.provisional.clone());
        known.or_else(|| self.merge(served.get_document()))
    }

    fn select_routes(&mut self) {
        let cluster = &self.view.cluster;
        let routes = OperatorIndex::ALL.map(|operator| {
            // The last of equal elements is the maximum.
            let unsealed = self.unsealed.iter().flatten();
            let candidates = unsealed.chain(self.iter_provisional()).chain([cluster]);
            let route = candidates.max_by_key(|it| it.get_operator(operator).get_version());
            Arc::clone(route.unwrap_or(cluster))
        });
        if std::iter::zip(&routes, &self.view.routes)
            .any(|(new, old)| new.get_digest() != old.get_digest())
        {
            self.view = Arc::new(ClusterView { cluster: Arc::clone(cluster), routes });
        }
    }
}
