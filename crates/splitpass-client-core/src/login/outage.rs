//! Whether an operator that is silent toward the client is out of service, stalled, or only slow.

use std::mem::discriminant;
use std::time::Duration;

use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::{PeerStatus, Refusal, Request, Response};
use splitpass_protocol::subsets::OperatorSet;
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex};

use crate::Carrier;
use crate::delivery::ConnectionPolicy;
use crate::delivery::timers::REQUEST_TIMEOUT;
use crate::exchange::{Event, Exchange, OperatorReply};
use crate::operation::{Failure, Operation};

/// Asks `witnesses` about `suspects` until each has reported the outage of all.
///
/// After the first round it asks one witness every [`REQUEST_TIMEOUT`], in turn, because a liar may
/// repeat an outdated report. If that one's report has changed, it asks the others too.
///
/// These polls decide whether a suspect gets a connection. So a client that has only a relay omits them
/// while all witnesses report a stall, and asks again when they expect the outage.
pub(super) struct OutageQuery {
    exchange: Exchange,
    witnesses: OperatorSet,
    suspects: OperatorSet,
    /// The witnesses that have refused [`Request::GetPeerStatuses`], as release 0.4.1 does.
    legacy_witnesses: [bool; OPERATOR_COUNT],
    /// Each witness's last report.
    reports: [[PeerStatus; OPERATOR_COUNT]; OPERATOR_COUNT],
    /// The witness whose turn it is, until its reply.
    polled_witness: Option<OperatorIndex>,
    /// Whether the next poll asks every undecided witness.
    expects_outage: bool,
    poll_count: usize,
    poll_time: Duration,
    /// The latest time at which a witness has expected a stall to become an outage.
    outage_time: Duration,
}

impl OutageQuery {
    pub fn start(operation: Operation, witnesses: OperatorSet, suspects: OperatorSet) -> Self {
        let mut exchange = Exchange::new(operation);
        let conditions = &mut exchange.driver.scheduler.conditions;
        (conditions.connection_policy, conditions.needs_all_replies) =
            (ConnectionPolicy::Never, true);
        let mut query = Self {
            poll_time: exchange.get_time() + REQUEST_TIMEOUT,
            exchange,
            witnesses,
            suspects,
            legacy_witnesses: Default::default(),
            reports: [[PeerStatus::Responsive; OPERATOR_COUNT]; OPERATOR_COUNT],
            polled_witness: None,
            expects_outage: false,
            poll_count: 0,
            outage_time: Duration::ZERO,
        };
        witnesses.iter().for_each(|witness| query.ask_witness(witness));
        query
    }

    /// Returns the suspects that every witness has last reported as stalled or silent.
    pub fn list_stalled(&self) -> OperatorSet {
        let is_stalled = |suspect: &OperatorIndex| {
            self.witnesses.iter().all(|it| self.get_status(it, *suspect) != PeerStatus::Responsive)
        };
        self.suspects.iter().filter(is_stalled).collect()
    }

    /// Returns all suspects once every witness has reported all as silent, and none before.
    pub fn list_outages(&self) -> OperatorSet {
        if self.list_undecided().is_empty() { self.suspects } else { OperatorSet::default() }
    }

    /// Returns the query when a report has changed, and `None` at the operation's deadline.
    pub async fn wait_for_change(mut self: Box<Self>) -> Option<Box<Self>> {
        loop {
            let (witness, result) = match self.exchange.wait_for_event_until(self.poll_time).await {
                Some(Event::Reply(OperatorReply { operator, result, .. })) => (operator, result),
                Some(Event::Deadline) => return None,
                Some(Event::Stall | Event::Retry) => continue,
                None => {
                    self.poll_next_witness();
                    continue;
                }
            };
            let offset = witness.to_offset();
            let report = match result {
                Ok(Response::PeerStatuses(statuses)) => statuses,
                Ok(Response::SilentOperators(is_silent)) => {
                    is_silent.map(|it| if it { PeerStatus::Silent } else { PeerStatus::Responsive })
                }
                Err(Failure::Refused(Refusal::InvalidRequest(_)))
                    if !self.legacy_witnesses[offset] =>
                {
                    self.legacy_witnesses[offset] = true;
                    self.ask_witness(witness);
                    continue;
                }
                _ => continue,
            };
            let was_polled = self.polled_witness.take_if(|it| *it == witness).is_some();
            let previous = std::mem::replace(&mut self.reports[offset], report);
            self.postpone_poll(witness);
            if previous.each_ref().map(discriminant) != report.each_ref().map(discriminant) {
                for other in self.list_undecided().iter().filter(|it| was_polled && *it != witness)
                {
                    self.ask_witness(other);
                }
                return Some(self);
            }
        }
    }

    fn poll_next_witness(&mut self) {
        let candidates = self.list_undecided();
        self.polled_witness = candidates.iter().cycle().nth(self.poll_count);
        self.poll_count += 1;
        self.poll_time = self.exchange.get_time() + REQUEST_TIMEOUT;
        let asks_all = std::mem::take(&mut self.expects_outage);
        for witness in candidates.iter() {
            if asks_all || Some(witness) == self.polled_witness {
                self.ask_witness(witness);
            }
        }
    }

    /// Takes the new report of `witness` into account for the time of the next poll.
    fn postpone_poll(&mut self, witness: OperatorIndex) {
        for suspect in self.suspects.iter() {
            if let PeerStatus::Stalled(remaining_s) = self.get_status(witness, suspect) {
                let time = self.exchange.get_time() + Duration::from_secs(remaining_s.into());
                self.outage_time = self.outage_time.max(time);
            }
        }
        let has_only_relay =
            self.exchange.operation.client.config.transport == Some(Carrier::Relay);
        if has_only_relay && self.list_stalled() == self.suspects {
            (self.poll_time, self.expects_outage) = (self.poll_time.max(self.outage_time), true);
        }
    }

    fn ask_witness(&mut self, witness: OperatorIndex) {
        let account = self.exchange.operation.account;
        let request = match self.legacy_witnesses[witness.to_offset()] {
            true => Request::GetSilentOperators(account),
            false => Request::GetPeerStatuses(account),
        };
        if self.exchange.list_due().contains(witness) {
            self.exchange.send(witness, &encode(&request));
        }
    }

    /// Returns the witnesses that have not reported every suspect as silent.
    fn list_undecided(&self) -> OperatorSet {
        let is_undecided = |witness: &OperatorIndex| {
            self.suspects.iter().any(|it| self.get_status(*witness, it) != PeerStatus::Silent)
        };
        self.witnesses.iter().filter(is_undecided).collect()
    }

    fn get_status(&self, witness: OperatorIndex, suspect: OperatorIndex) -> PeerStatus {
        self.reports[witness.to_offset()][suspect.to_offset()]
    }
}
