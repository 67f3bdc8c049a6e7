//! The state of one operation that outlasts its phases: channels, deadline and operators' reports.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use splitpass_crypto::Digest;
use splitpass_protocol::EpochSelector;
use splitpass_protocol::cluster::{AcceptedEpochs, Cluster, NodeAddress};
use splitpass_protocol::encoding::{DecodeError, decode};
use splitpass_protocol::message::{
    AUTHORIZATION_LIFETIME, MAX_AUTHORIZATION_LIFETIME, Refusal, Reply, Response,
};
use splitpass_protocol::subsets::{OperatorSet, select_by_rank};
use splitpass_protocol::transport::PriorityToken;
use splitpass_protocol::{AccountId, Epochs, OPERATOR_COUNT, OperatorIndex, THRESHOLD, Timestamp};

use super::channels::Channels;
use super::documents::ClusterView;
use super::{Carrier, Client, Platform, Username};

/// An expiry that is closer than this is replaced before a retry.
const MIN_REMAINING_LIFETIME: Duration = Duration::from_secs(1);
/// The most of a round trip that a write's first try adds to its expiry. Operators tolerate that even if
/// the replies were only late.
const MAX_FIRST_LEAD: Duration = Duration::from_millis(750);
/// One each for the first search, its repetition after a concurrent refresh, and the second login of
/// a write. Without a limit, repeated aborts or key rotations could prolong a write forever.
const MAX_EXTENSION_COUNT: usize = 3;

/// Why a request has no usable [`Response`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Failure {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("the reply is undecodable: {0}")]
    Undecodable(#[from] DecodeError),
    #[error("the reply {0}")]
    Unusable(&'static str),
}

/// One registration, login, change, reset, deletion or revocation check.
#[derive(Clone)]
pub(super) struct Operation {
    pub client: Client,
    pub cluster: Arc<Cluster>,
    pub account: AccountId,
    /// On the monotonic clock.
    pub deadline: Duration,
    /// The ownership epochs to request, or `None` while the operators have recorded equal ones.
    pub epochs: Option<Epochs>,
    /// Whether requests ask operators to pull the account from their peers first.
    pub sync: bool,
    /// The three operators whose answers last opened the envelope. A write that logs in again tries
    /// them first, because each other subset costs an Argon2id run.
    pub opening_subset: Option<OperatorSet>,
    /// Whether four operators' evaluations have rejected the password while a fifth was silent.
    pub has_four_rejections: bool,
    /// Whether a try of this write has ended without a commit.
    pub has_failed_try: bool,
    /// Whether it is a refresh, which no user waits for.
    pub is_refresh: bool,
    pub channels: Arc<Mutex<Channels>>,
    /// The device's token from its last login.
    pub priority_token: Option<PriorityToken>,
    /// How far [`Self::extend_for_commit`] has moved `deadline`.
    commit_extension: Duration,
    /// How often [`Self::extend_deadline`] has moved `deadline`.
    extension_count: usize,
    epoch_selector: EpochSelector,
    /// The source of `cluster`, and of the routes to the operators.
    pub view: Arc<ClusterView>,
    is_clock_refused: bool,
    reports: [Report; OPERATOR_COUNT],
}

/// What one operator last said about itself.
#[derive(Clone, Copy, Default)]
struct Report {
    /// Its time minus the client's monotonic time, in milliseconds.
    clock_offset: Option<i64>,
    cluster_digest: Option<Digest>,
    cluster_revision: Option<u64>,
    accepted_epochs: Option<AcceptedEpochs>,
}

impl Operation {
    pub fn new(client: &Client, account: AccountId) -> Self {
        let (platform, view) = (&client.shared.platform, client.shared.get_view());
        Self {
            client: client.clone(),
            cluster: Arc::clone(&view.cluster),
            view,
            account,
            deadline: platform.get_monotonic_time().saturating_add(client.config.timeout),
            epochs: None,
            sync: false,
            opening_subset: None,
            has_four_rejections: false,
            has_failed_try: false,
            is_refresh: false,
            commit_extension: Duration::ZERO,
            extension_count: 0,
            epoch_selector: EpochSelector::default(),
            is_clock_refused: false,
            channels: Default::default(),
            priority_token: None,
            reports: Default::default(),
        }
    }

    /// Returns the next operation of the same call, which has the rest of its timeout.
    pub fn create_successor(&self) -> Self {
        let deadline = self.deadline.saturating_sub(self.commit_extension);
        Self { deadline, ..Self::new(&self.client, self.account) }
    }

    /// Returns the refresh that follows this login, on its connections.
    pub fn create_refresh(&self) -> Self {
        let refresh = Self { is_refresh: true, ..Self::new(&self.client, self.account) };
        let immediate_request = self.channels.lock().immediate_request.take();
        refresh.channels.lock().immediate_request = immediate_request;
        refresh.channels.lock().carriers.clone_from(&self.channels.lock().carriers);
        refresh
    }

    /// Continues the channels of an earlier operation that called this. It precedes any request.
    pub fn borrow_channels(&self) {
        let pool = &self.client.shared.channel_pool;
        self.channels.lock().borrow_from_pool(pool, self.get_monotonic_time());
    }

    pub fn get_platform(&self) -> &dyn Platform {
        &*self.client.shared.platform
    }

    pub fn get_monotonic_time(&self) -> Duration {
        self.get_platform().get_monotonic_time()
    }

    /// Postpones the deadline so that `remaining` is left, at most [`MAX_EXTENSION_COUNT`] times.
    pub fn extend_deadline(&mut self, remaining: Duration) {
        let deadline = self.get_platform().get_monotonic_time() + remaining;
        if deadline > self.deadline && self.extension_count < MAX_EXTENSION_COUNT {
            self.deadline = deadline;
            self.extension_count += 1;
        }
    }

    /// Postpones the deadline so that `remaining` is left, but by at most that much in total.
    pub fn extend_for_commit(&mut self, remaining: Duration) {
        let shortfall = (self.get_monotonic_time() + remaining).saturating_sub(self.deadline);
        let extension = shortfall.min(remaining.saturating_sub(self.commit_extension));
        self.deadline += extension;
        self.commit_extension += extension;
    }

    /// Awaits `future`, which waits for no operator, and postpones the deadline by its duration.
    pub async fn exclude_from_timeout<T>(&mut self, future: impl Future<Output = T>) -> T {
        let start_time = self.get_monotonic_time();
        let output = future.await;
        self.deadline = self.deadline.saturating_add(self.get_monotonic_time() - start_time);
        output
    }

    /// Gives a login's last request to the relay one round trip to end, so that the next one needs no
    /// second connection.
    pub async fn wait_for_relay_connection(&self) {
        let round_trip = self.channels.lock().round_trips[Carrier::Relay as usize];
        if let Some(round_trip) = round_trip {
            self.get_platform().sleep(round_trip).await;
        }
    }

    /// Returns the operators that the client may contact.
    pub fn get_operators(&self) -> OperatorSet {
        self.client.config.operators.iter().copied().collect()
    }

    /// Returns whether three operators remain without `excluded`.
    pub fn has_quorum_without(&self, excluded: OperatorSet) -> bool {
        (self.get_operators() - excluded).count() >= THRESHOLD
    }

    /// Returns the operators that have not replied in this operation.
    pub fn list_silent_operators(&self) -> OperatorSet {
        let is_silent = |it: &OperatorIndex| self.reports[it.to_offset()].cluster_digest.is_none();
        self.get_operators().iter().filter(is_silent).collect()
    }

    /// Decodes a reply and records the time, the epochs and the `cluster.json` in it.
    pub fn read_reply(
        &mut self,
        operator: OperatorIndex,
        bytes: &[u8],
    ) -> Result<Response, Failure> {
        let reply: Reply = decode(bytes)?;
        let clock_offset = to_milliseconds(reply.time).saturating_sub(self.get_monotonic_ms());
        let report = &mut self.reports[operator.to_offset()];
        report.clock_offset = Some(clock_offset);
        report.cluster_digest = Some(reply.get_cluster_digest());
        report.cluster_revision = Some(reply.get_cluster_revision());
        report.accepted_epochs = Some(reply.accepted_epochs);
        let shared = &self.client.shared;
        shared.record_digest(operator, reply.get_cluster_digest());
        match &reply.result {
            Err(Refusal::StaleEpochs(recorded)) => self.record_epochs(operator, *recorded),
            Err(Refusal::ClockSkew) => self.is_clock_refused = true,
            Ok(Response::Cluster(document)) => {
                shared.record_document(operator, reply.get_cluster_digest(), document);
            }
            _ => {}
        }
        Ok(reply.result?)
    }

    /// Returns the signing keys that `operator` accepted at its last reply.
    pub fn get_accepted_epochs(&self, operator: OperatorIndex) -> Option<AcceptedEpochs> {
        self.reports[operator.to_offset()].accepted_epochs
    }

    /// Records the epochs in the answer to a request that named none.
    pub fn record_epochs(&mut self, operator: OperatorIndex, recorded: Epochs) {
        self.epoch_selector.add_report(operator, recorded);
    }

    /// Selects the epochs for a retry, if the reports differ or a requested value was refused.
    pub fn select_epochs(&mut self, is_refused: bool) {
        if self.epochs.is_none() || is_refused {
            let selector = &mut self.epoch_selector;
            self.epochs = selector.has_disagreement().then(|| selector.select_next(None)).flatten();
        }
    }

    /// Returns the third-latest of the operators' times: the median of five, and never later than an
    /// honest operator's. Before three have replied, returns the corrected wall clock.
    pub fn estimate_time(&self) -> Timestamp {
        let offsets = self.reports.map(|report| report.clock_offset);
        let time = match select_by_rank(&offsets, OPERATOR_COUNT - THRESHOLD).flatten() {
            Some(offset) => self.get_monotonic_ms().saturating_add(offset),
            None => to_milliseconds(self.get_platform().get_wall_time())
                .saturating_add(self.client.shared.get_clock_correction()),
        };
        Timestamp(time.try_into().unwrap_or(0))
    }

    /// Returns whether a silent operator's report could move [`Self::estimate_time`] by so much that
    /// an authorization's lifetime depends on it.
    pub fn is_time_disputed(&self) -> bool {
        let offsets = || self.reports.iter().filter_map(|report| report.clock_offset);
        let spread_ms =
            offsets().max().zip(offsets().min()).map_or(0, |(max, min)| max.abs_diff(min));
        Duration::from_millis(spread_ms) > MIN_REMAINING_LIFETIME
            && !self.list_silent_operators().is_empty()
    }

    /// Takes the operators' reports from `other`, which is a later copy of this operation.
    pub fn copy_reports(&mut self, other: &Self) {
        self.reports = other.reports;
    }

    /// Returns `previous` if operators would still accept it, and otherwise a new expiry.
    pub fn select_expiry(&self, previous: Option<Timestamp>) -> Timestamp {
        let now = self.estimate_arrival_time();
        let usable = now + MIN_REMAINING_LIFETIME..now + MAX_AUTHORIZATION_LIFETIME;
        previous.filter(|expiry| usable.contains(expiry)).unwrap_or(now + AUTHORIZATION_LIFETIME)
    }

    pub fn record_reply_duration(&self, duration: Duration) {
        let shortest = &mut self.channels.lock().min_reply_duration;
        *shortest = Some(shortest.map_or(duration, |other| other.min(duration)));
    }

    /// Returns the operators' time when a request arrives that is sent now. Their reported times were
    /// half a round trip old, and the request takes the other half.
    fn estimate_arrival_time(&self) -> Timestamp {
        let has_reports = self.has_quorum_without(self.list_silent_operators());
        let round_trip = self.channels.lock().min_reply_duration.filter(|_| has_reports);
        let max_lead = if self.has_failed_try { Duration::MAX } else { MAX_FIRST_LEAD };
        self.estimate_time() + round_trip.unwrap_or_default().min(max_lead)
    }

    /// Spares later operations the retry that a wrong wall clock cost this one, which succeeded.
    pub fn save_clock_correction(&self) {
        if self.is_clock_refused {
            let wall_time = to_milliseconds(self.get_platform().get_wall_time());
            let correction = to_milliseconds(self.estimate_time()).saturating_sub(wall_time);
            self.client.shared.set_clock_correction(correction);
        }
    }

    /// Returns the operators for which [`Self::has_cluster_update`] holds.
    pub fn list_updated_operators(&self) -> OperatorSet {
        OperatorSet::from_fn(|operator| self.has_cluster_update(operator))
    }

    /// Returns whether the documents that are not yet fetched may give an update three holders.
    ///
    /// Placements only route, and an operator can replace its own without end, so none is awaited.
    pub fn awaits_cluster_update(&self) -> bool {
        let has_other_chains = |digest| {
            !Cluster::have_same_chains(&digest, self.client.shared.get_cluster().get_digest())
        };
        let updated = OperatorSet::from_fn(|it| {
            self.has_cluster_update(it) && self.get_cluster_digest(it).is_some_and(has_other_chains)
        });
        let may_hold = |it| updated.contains(it) || self.client.shared.has_unadopted_update(it);
        !updated.is_empty() && OperatorSet::from_fn(may_hold).count() >= THRESHOLD
    }

    /// Returns the digest of the `cluster.json` that `operator` has last reported.
    pub fn get_cluster_digest(&self, operator: OperatorIndex) -> Option<Digest> {
        self.reports[operator.to_offset()].cluster_digest
    }

    /// Returns the revision of that document.
    pub fn get_cluster_revision(&self, operator: OperatorIndex) -> Option<u64> {
        self.reports[operator.to_offset()].cluster_revision
    }

    /// Returns whether `operator` has reported a `cluster.json` that the client has not fetched.
    pub fn has_cluster_update(&self, operator: OperatorIndex) -> bool {
        self.reports[operator.to_offset()]
            .cluster_digest
            .is_some_and(|digest| !self.client.shared.has_document(operator, &digest))
    }

    /// Returns whether the client has a `cluster.json` or a route that this operation does not use yet.
    pub fn has_newer_cluster(&self) -> bool {
        !Arc::ptr_eq(&self.client.shared.get_view(), &self.view)
    }

    /// Switches to the client's latest `cluster.json`, and routes further requests by it.
    pub fn adopt_cluster(&mut self) {
        if self.has_newer_cluster() {
            self.view = self.client.shared.get_view();
            self.cluster = Arc::clone(&self.view.cluster);
        }
    }

    /// Returns the document by which to reach `operator` and seal to it.
    pub fn get_route(&self, operator: OperatorIndex) -> &Arc<Cluster> {
        &self.view.routes[operator.to_offset()]
    }

    pub fn get_owner(&self, operator: OperatorIndex) -> &NodeAddress {
        self.get_route(operator).get_owner(operator, self.cluster.get_partition(&self.account))
    }

    fn get_monotonic_ms(&self) -> i64 {
        self.get_platform().get_monotonic_time().as_millis().try_into().unwrap_or(i64::MAX)
    }
}

impl Client {
    pub(super) fn create_operation(&self, username: &Username) -> Operation {
        Operation::new(self, username.derive_account(self.get_cluster().get_id()))
    }
}

impl Failure {
    /// Returns the format version that one side does not read.
    pub fn get_unknown_version(&self) -> Option<u8> {
        match self {
            Self::Refused(Refusal::UnknownFormatVersion(version))
            | Self::Undecodable(DecodeError::UnknownVersion { found: version, .. }) => {
                Some(*version)
            }
            _ => None,
        }
    }

    /// Returns whether the same request would fail again.
    pub fn is_permanent(&self) -> bool {
        matches!(self, Self::Refused(Refusal::InvalidRequest(_)))
            || self.get_unknown_version().is_some()
    }

    /// Returns whether the operator is shedding load.
    pub fn is_overload(&self) -> bool {
        matches!(self, Self::Refused(Refusal::Overloaded | Refusal::RateLimited(_)))
    }
}

fn to_milliseconds(time: Timestamp) -> i64 {
    time.0.try_into().unwrap_or(i64::MAX)
}
