//! When a login retries, whom it asks again, and when it gives up.

use std::time::Duration;

use splitpass_crypto::Digest;

use super::{Context, Login, Rejection, Stage};
use crate::client::operation::Failure;
use crate::client::{ChannelError, ClientError};
use crate::message::{Refusal, Request};
use crate::subsets::OperatorSet;
use crate::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};

/// How long a rejection by exactly three operators waits for one that has not replied at all. Any
/// three answers are consistent, even if one is a lie. It covers a start that waits for room, for a
/// slow disk, or for its repetition after a loss.
const FOURTH_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

impl Login {
    /// Returns whether no further operator could have joined the rejected search.
    pub(super) fn has_all_answers(&self) -> bool {
        let operators = self.exchange.operation.get_operators();
        self.rejection.is_some_and(|rejection| rejection.members == operators)
    }

    /// Fails if the result is certain. Otherwise releases the reservations until the retry.
    pub(super) fn handle_stall(&mut self) -> Result<(), ClientError> {
        self.check_rejection()?;
        self.exchange.check_permanent_failures()?;
        let unable = self.exchange.list_failed(|failure| {
            matches!(failure, Failure::Refused(Refusal::Throttled { .. })) || failure.is_not_sent()
        });
        let operation = &self.exchange.operation;
        if !operation.has_quorum_without(unable) {
            if let Some(error) = self.build_throttled_error() {
                let is_waiting =
                    operation.has_quorum_without(unable - self.list_unconfirmed_holders());
                if self.owner_keys.len() > 1 && is_waiting {
                    self.owner_keys.rotate_right(1);
                } else if self.owner_keys.len() > 1 {
                    self.owner_keys.pop();
                } else if !is_waiting {
                    // The login's own retries at newer versions may have filled the limit.
                    let is_rejected = self.rejection.is_some_and(|it| it.is_consistent);
                    return Err(if is_rejected { ClientError::InvalidCredentials } else { error });
                }
            } else if self.has_disagreement && !self.owner_keys.is_empty() {
                // Either the key or an operator is out of date. The retry syncs, with the next key.
                self.owner_keys.rotate_right(1);
            }
        }

        let (account, attempt) = (self.exchange.operation.account, self.attempt);
        for operator in self.list_offers(|offer| matches!(offer.stage, Stage::Reserved)).iter() {
            self.offers[operator.to_offset()] = None;
            self.may_hold_room[operator.to_offset()] = false;
            self.exchange.notify(operator, &Request::Release { account, attempt });
        }
        Ok(())
    }

    /// Fails if replies during the backoff have made the rejection final.
    pub(super) fn retry(&mut self) -> Result<(), ClientError> {
        self.check_rejection()?;
        let needs_timestamp = self.is_blocked_by_shedding();
        let is_epoch_refused = !self.exchange.list_stale_epochs().is_empty();
        let is_unusable = |failure: &Failure| matches!(failure, Failure::Unusable(_));
        let needs_sync = self.has_disagreement
            || is_epoch_refused
            || self.opened.is_some()
            || self.rejection.is_some() && !self.exchange.list_failed(is_unusable).is_empty();
        let operation = &mut self.exchange.operation;
        operation.sync |= needs_sync;
        operation.select_epochs(is_epoch_refused);

        // The timestamp is the login's rank among those that wait, so it is kept while it is fresh.
        // Operators shed by timestamp, so a shed login needs another.
        let now = operation.estimate_time();
        let max_age = operation.cluster.get_settings().get_context_lifetime() / 3;
        let owner_key = self.owner_keys.last().map(|(key, _)| key.get_public_key());
        let is_usable = now.abs_diff(self.context.timestamp) <= max_age
            && operation.epochs == self.context.epochs
            && owner_key == self.context.owner_key
            && !needs_timestamp;
        let operators = if !is_usable {
            self.context = Context { timestamp: now, epochs: operation.epochs, owner_key };
            self.context_time = operation.get_platform().get_monotonic_time();
            (self.offers, self.version_tags) = Default::default();
            operation.get_operators()
        } else if needs_sync {
            self.exchange.list_due()
        } else {
            let evaluated = self.list_offers(|offer| matches!(offer.stage, Stage::Evaluated(_)));
            self.exchange.list_due() - evaluated
        };
        for operator in operators.iter() {
            self.offers[operator.to_offset()]
                .take_if(|offer| !matches!(offer.stage, Stage::Evaluated(_)));
        }
        self.send_start(operators, false);
        Ok(())
    }

    pub(super) fn build_deadline_error(&self) -> ClientError {
        if self.rejection.is_some() {
            return ClientError::InvalidCredentials;
        }
        self.build_throttled_error().unwrap_or_else(|| self.exchange.build_unavailable_error())
    }

    /// Returns the unreachable operators that may hold an entry of a login whose envelope has opened.
    ///
    /// They admit its retry, and only that removes the entry while fewer than three have signed.
    fn list_unconfirmed_holders(&self) -> OperatorSet {
        let unreachable = self.exchange.list_failed(Failure::is_not_sent).iter();
        unreachable
            .filter(|it| self.opened.is_some() && self.may_hold_room[it.to_offset()])
            .collect()
    }

    /// Returns whether operators shed the current timestamp and the others are not awaited longer.
    fn is_blocked_by_shedding(&self) -> bool {
        let is_shed = !self.exchange.list_failed(Failure::is_overload).is_empty();
        // A new timestamp discards a slow operator's answer. While the others could still make a
        // quorum, each context therefore lasts twice as long as all earlier ones together.
        let is_awaited =
            self.exchange.operation.has_quorum_without(self.exchange.list_failed(|_| true))
                && self.exchange.get_time() - self.context_time
                    < 2 * (self.context_time - self.start_time);
        is_shed && !is_awaited && self.rejection.is_none() && self.opened.is_none()
    }

    fn check_rejection(&self) -> Result<(), ClientError> {
        let is_final = self.rejection.is_some_and(|rejection| self.is_final(rejection));
        if is_final { Err(ClientError::InvalidCredentials) } else { Ok(()) }
    }

    /// Returns whether more answers could not turn `rejection` into a success, or are not awaited.
    fn is_final(&self, rejection: Rejection) -> bool {
        // After a proven lie, a missing operator may be the third honest one.
        let is_credible = rejection.is_consistent || rejection.members.count() == OPERATOR_COUNT;
        if rejection.context != self.context || !is_credible {
            return false;
        }
        // These may answer once the client has other epochs or a newer cluster.json.
        let excluded = self.exchange.list_failed(|failure| {
            matches!(failure, Failure::Unusable(_) | Failure::Refused(Refusal::StaleEpochs(_)))
        });
        let dissenters = OperatorSet::from_fn(|operator| {
            let version_tag = self.version_tags[operator.to_offset()];
            version_tag.is_some_and(|it| it != rejection.version_tag) || excluded.contains(operator)
        }) - rejection.members;
        // Four consistent answers exclude one liar, but not two that collude.
        let is_corroborated = rejection.is_consistent && rejection.members.count() > THRESHOLD;
        if dissenters.is_empty() && is_corroborated && !self.requires_all_answers {
            return true;
        }
        // A dissenter may be the stale third of three honest operators, and a member a liar. Only
        // four consistent answers and a sync make that unlikely enough to end the login early.
        let is_conclusive = self.exchange.operation.sync && is_corroborated;
        let may_be_stale = !(dissenters.is_empty() || is_conclusive);
        let busy = self.exchange.list_failed(|failure| {
            failure.is_overload() || *failure == Failure::Refused(Refusal::Busy)
        });
        // A browser cannot tell a refused connection from an interrupted request.
        let interrupted = self.exchange.list_failed(|failure| {
            matches!(failure, Failure::Channel(ChannelError::Interrupted(_)))
        });
        let mut silent = self.exchange.list_outstanding().iter().chain(interrupted.iter());
        let is_silence_final = !self.requires_all_answers
            && self.exchange.get_time() >= rejection.first_time + FOURTH_ANSWER_TIMEOUT;
        let is_awaited = |it: OperatorIndex| self.has_replied[it.to_offset()] || !is_silence_final;
        !may_be_stale && busy.is_empty() && !silent.any(is_awaited)
    }

    /// Returns an error if three operators have replied and fewer than three of them have room.
    ///
    /// A stale operator refuses the current device key, so the refusal of an owner proof counts only
    /// if three operators have reported its version tag. One of them has every acknowledged write.
    fn build_throttled_error(&self) -> Option<ClientError> {
        let is_current = |version_tag: &Digest| {
            let reporters = self.version_tags.iter().flatten().filter(|it| *it == version_tag);
            self.context.owner_key.is_none() || reporters.count() >= THRESHOLD
        };
        let mut delays: Vec<_> = (self.exchange.operation.get_operators().iter())
            .filter_map(|operator| match self.exchange.get_failure(operator) {
                Some(Failure::Refused(Refusal::Throttled { retry_after_s, version_tag })) => {
                    Some(if is_current(version_tag) { (*retry_after_s).max(1) } else { 0 })
                }
                Some(Failure::Refused(Refusal::Busy)) => Some(0),
                Some(_) => None,
                None => self.exchange.has_answered(operator).then_some(0),
            })
            .collect();
        delays.sort_unstable();
        let retry_after_s = delays.get(THRESHOLD - 1).copied().filter(|delay| *delay > 0)?;
        Some(ClientError::Throttled { retry_after_s })
    }
}
