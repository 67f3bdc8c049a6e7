//! When a login retries, whom it asks again, and when it gives up.

use std::time::Duration;

use super::{Context, Login, Rejection, Stage};
use crate::client::operation::Failure;
use crate::client::subsets::OperatorSet;
use crate::client::{ChannelError, ClientError};
use crate::message::{Refusal, Request};
use crate::{OPERATOR_COUNT, THRESHOLD};

/// How long a rejection waits for a fourth answer. Any three are consistent, even if one is a lie.
const FOURTH_ANSWER_TIMEOUT: Duration = Duration::from_millis(500);

impl Login {
    /// Returns all operators, or a random selection if the client hedges.
    pub(super) fn select_first_operators(&mut self) -> OperatorSet {
        let operators = self.exchange.operation.get_operators();
        let Some(hedging) = self.exchange.operation.client.config.hedging else { return operators };
        self.exchange.hedge_time = Some(self.exchange.get_time() + hedging.delay);
        let skipped_count = usize::from(self.attempt.0[0]) % OPERATOR_COUNT;
        operators
            .iter()
            .cycle()
            .skip(skipped_count)
            .take(hedging.operator_count.min(OPERATOR_COUNT))
            .collect()
    }

    /// Restarts the hedging delay for the second round.
    pub(super) fn delay_hedge(&mut self) {
        let hedging = self.exchange.hedge_time.and(self.exchange.operation.client.config.hedging);
        self.exchange.hedge_time = hedging.map(|hedging| self.exchange.get_time() + hedging.delay);
    }

    /// Returns whether no further operator could have joined the rejected search.
    pub(super) fn has_all_answers(&self) -> bool {
        let operators = self.exchange.operation.get_operators();
        self.rejection.is_some_and(|rejection| rejection.members == operators)
    }

    /// Fails if the result is certain. Otherwise releases the reservations until the retry.
    pub(super) fn handle_stall(&mut self) -> Result<(), ClientError> {
        if self.rejection.is_some_and(|rejection| self.is_final(rejection)) {
            return Err(ClientError::InvalidCredentials);
        }
        self.exchange.check_permanent_failures()?;
        let unable = self.exchange.list_failed(|failure| {
            matches!(failure, Failure::Refused(Refusal::Throttled { .. })) || failure.is_not_sent()
        });
        if !self.exchange.operation.has_quorum_without(unable)
            && let Some(error) = self.build_throttled_error()
        {
            // If another operator accepts the key, those that throttle may hold an older version.
            let may_be_stale = !self.exchange.operation.sync
                && !self.reserve_keys.is_empty()
                && self.offers.iter().any(Option::is_some);
            if may_be_stale {
                self.exchange.operation.sync = true;
            } else {
                self.reserve_keys.pop();
                if self.reserve_keys.is_empty() {
                    return Err(error);
                }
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

    pub(super) fn retry(&mut self) {
        let is_shed = !self.exchange.list_failed(Failure::is_overload).is_empty();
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
        let reserve_key_count = self.reserve_keys.len();
        let is_usable = now.abs_diff(self.context.timestamp) <= max_age
            && operation.epochs == self.context.epochs
            && reserve_key_count == self.context.reserve_key_count
            && (!is_shed || self.rejection.is_some() || self.opened.is_some());
        let operators = if !is_usable {
            self.context = Context { timestamp: now, epochs: operation.epochs, reserve_key_count };
            (self.offers, self.latest_groups) = Default::default();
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
    }

    pub(super) fn build_deadline_error(&self) -> ClientError {
        if self.rejection.is_some() {
            return ClientError::InvalidCredentials;
        }
        self.build_throttled_error().unwrap_or_else(|| self.exchange.build_unavailable_error())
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
            let group = self.latest_groups[operator.to_offset()];
            group.is_some_and(|group| group != rejection.group) || excluded.contains(operator)
        }) - rejection.members;
        let is_corroborated = rejection.is_consistent && rejection.members.count() > THRESHOLD;
        let has_waited = self.exchange.get_time() >= rejection.first_time + FOURTH_ANSWER_TIMEOUT;
        if dissenters.is_empty() && (is_corroborated || has_waited) && !self.requires_all_answers {
            return true;
        }
        // A dissenter may be the stale third of three honest operators, and a member a liar. Only
        // four consistent answers and a sync make that unlikely enough to end the login early.
        let is_conclusive = self.exchange.operation.sync && is_corroborated;
        let may_be_stale = !(dissenters.is_empty() || is_conclusive);
        let may_answer_later = self.exchange.list_failed(|failure| {
            failure.is_overload()
                || matches!(
                    failure,
                    Failure::Refused(Refusal::Busy)
                        | Failure::Channel(ChannelError::Interrupted(_))
                )
        });
        !may_be_stale && may_answer_later.is_empty() && self.exchange.list_outstanding().is_empty()
    }

    /// Returns an error if three operators have replied and fewer than three of them have room.
    fn build_throttled_error(&self) -> Option<ClientError> {
        let mut delays: Vec<_> = (self.exchange.operation.get_operators().iter())
            .filter_map(|operator| match self.exchange.get_failure(operator) {
                Some(Failure::Refused(Refusal::Throttled { retry_after_s })) => {
                    Some((*retry_after_s).max(1))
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
