//! The end of a login, whether it has a result or is dropped: freeing what it holds at the operators.

use std::future::poll_fn;
use std::time::Duration;

use futures::FutureExt as _;
use futures::channel::oneshot;
use splitpass_protocol::message::{PasswordProof, Request};
use splitpass_protocol::statement::{Certified, Statement};
use splitpass_protocol::subsets::OperatorSet;
use splitpass_protocol::transport::PriorityToken;

use super::deferred_write::SuspendedLogin;
use super::handshake::ElementOrigin;
use super::pending_proofs::{deliver_proofs, save_proofs};
use super::state::Stage;
use super::{Login, Proof};
use crate::attempts::{PendingProof, UndecidedAttempt};
use crate::delivery::Mode;
use crate::delivery::timers::{LINGER_DURATION, REQUEST_TIMEOUT, scale};
use crate::future::Task;
use crate::operation::Operation;
use crate::{Client, ClientError, PlatformFuture};

/// How long a login that has timed out awaits the evaluations that it has claimed.
const CLAIM_LINGER_DURATION: Duration = scale(REQUEST_TIMEOUT, 3, 1);

/// What the caller needs of a login that has ended.
pub(super) struct Outcome {
    pub result: Result<Proof, ClientError>,
    pub operation: Operation,
    pub priority_token: Option<PriorityToken>,
    pub has_all_answers: bool,
    /// Whether the login has only completed an earlier attempt, and `result` means nothing.
    pub needs_own_element: bool,
    /// Present if `result` is a proof without a certificate. Its cleanup has not started.
    pub suspended: Option<SuspendedLogin>,
}

/// Moves an unfinished login to the background when it is dropped.
struct LoginGuard {
    client: Client,
    future: Option<PlatformFuture<Outcome>>,
}

impl Login {
    /// Runs the login and starts its cleanup. If the future is dropped, the login ends in the
    /// background as at a timeout, so that a correct password is still proved.
    pub(super) async fn run_to_completion(mut self) -> Outcome {
        let (_sender, cancellation) = oneshot::channel();
        let client = self.exchange.operation.client.clone();
        let future = Box::pin(async move {
            let result = self.run(cancellation).await;
            self.conclude(result).await
        });
        let mut guard = LoginGuard { client, future: Some(future) };
        poll_fn(|context| {
            // The guard must not spawn a future that has panicked.
            let mut future = guard.future.take().expect("the login has not ended");
            let poll = future.poll_unpin(context);
            guard.future = poll.is_pending().then_some(future);
            poll
        })
        .await
    }

    /// Returns the task that records which operators still need a proof, if the envelope is open.
    pub(super) fn save_proof(&mut self) -> Option<impl Task + use<>> {
        let signature = self.sign_attempt()?;
        let is_repetition = self.is_repetition();
        let holders = self
            .state
            .list_operators(|it| (it.may_have_evaluated || is_repetition) && !it.has_finished);
        if holders.is_empty() && !self.has_saved_proof {
            return None;
        }
        let proof = PasswordProof {
            blinded_element: self.handshake.get_ke1().get_blinded_element(),
            signature,
        };
        let operation = self.exchange.operation.clone();
        let pending = PendingProof::new(&operation, proof, holders);
        self.has_saved_proof = true;
        Some(async move { save_proofs(&operation, &[pending]).await })
    }

    pub(super) async fn conclude(mut self, result: Result<Proof, ClientError>) -> Outcome {
        self.outage_query = None;
        let mut outcome = Outcome {
            operation: self.exchange.operation.clone(),
            priority_token: self.find_priority_token().cloned(),
            has_all_answers: self.state.has_all_answers(),
            needs_own_element: self.needs_own_element(),
            suspended: None,
            result,
        };
        if outcome.result.as_ref().is_ok_and(|proof| proof.certified.is_none()) {
            outcome.suspended = Some(SuspendedLogin::new(self));
            return outcome;
        }
        if let Err(error) = &outcome.result {
            self.offer_attempt(error);
            // A command exits with its result.
            if let Some(task) = self.save_proof() {
                task.await;
            }
        }
        let certified = outcome.result.as_ref().ok().and_then(|proof| proof.certified.clone());
        outcome.operation.client.spawn(self.clean_up(certified));
        outcome
    }

    /// Lets the next login repeat the attempt, if it has no verdict and an operator has answered or been
    /// sent a claim. Another password would otherwise turn an attempt that never arrived into entries.
    fn offer_attempt(&mut self, error: &ClientError) {
        let may_have_entry = self.is_repetition()
            || !self.state.list_operators(|it| it.may_have_evaluated).is_empty();
        let has_verdict = *error == ClientError::InvalidCredentials
            || self.state.is_opened
            || self.needs_own_element();
        if let Some(seed) =
            self.handshake.blind_seed.take().filter(|_| may_have_entry && !has_verdict)
        {
            let Operation { client, account, .. } = &self.exchange.operation;
            *client.shared.undecided_attempt.lock() = Some(UndecidedAttempt {
                account: *account,
                owner_keys: self.owner_keys.iter().map(|(key, _)| key.get_public_key()).collect(),
                seed,
                element: self.handshake.get_ke1().get_blinded_element(),
            });
            self.is_undecided = true;
        }
    }

    /// Returns whether the cleanup may search among three late evaluations.
    ///
    /// Its reaction shows whether the passwords were equal, and one attempt pays for only one such
    /// comparison. So it withdraws the attempt, and leaves it alone if the next login has taken it.
    fn withdraw_attempt(&mut self) -> bool {
        let element = self.handshake.get_ke1().get_blinded_element();
        let mut undecided = self.exchange.operation.client.shared.undecided_attempt.lock();
        self.is_undecided &= undecided.take_if(|it| it.element == element).is_none();
        !self.is_undecided && self.handshake.origin != ElementOrigin::OtherPassword
    }

    fn is_repetition(&self) -> bool {
        self.handshake.origin != ElementOrigin::ThisLogin
    }

    /// Frees what the login holds at each operator, and keeps a proof for those that do not answer.
    async fn clean_up(mut self, certified: Option<Certified<Statement>>) {
        let is_certified = certified.is_some();
        let relayed = self.exchange.driver.scheduler.list_operators(|it| it.awaits_only_relay());
        self.free_capacity(certified).await;
        let Some(task) = self.save_proof() else { return };
        task.await;
        // After a success, three peers can vouch for the attempt. An operator that cannot reach them
        // keeps a residual evaluation, and only its refusal to evaluate without a claim limits those.
        let claimed = self.state.list_offers(|offer| matches!(offer.stage, Stage::Claimed));
        if !is_certified || claimed.iter().any(|it| relayed.contains(it)) {
            deliver_proofs(&mut self.exchange.operation, false).await;
        }
    }

    /// Frees it by `KE3`, by `certified`, or by a release.
    ///
    /// An operator that stays silent drops an abandoned start or asks its peers for signatures.
    async fn free_capacity(&mut self, certified: Option<Certified<Statement>>) {
        let claimed = self.state.list_offers(|offer| matches!(offer.stage, Stage::Claimed));
        let awaits_claims =
            !claimed.is_empty() && !self.state.is_opened && self.state.rejection.is_none();
        let mut end_time = self.exchange.get_time()
            + if awaits_claims { CLAIM_LINGER_DURATION } else { LINGER_DURATION };
        let (account, attempt) = (self.exchange.operation.account, self.attempt);
        let is_repetition = self.is_repetition();
        // A relay is not asked for late evaluations, and a silent operator may hold an earlier try's entry.
        let relayed = self.exchange.driver.scheduler.list_operators(|it| it.awaits_only_relay());
        let mut unanswered = OperatorSet::from_fn(|it| {
            let offer = self.state.get_operator(it).offer.as_ref();
            certified.is_some()
                && self.state.contacted.contains(it)
                && offer.is_none_or(|offer| matches!(offer.stage, Stage::Claimed))
                && (is_repetition || relayed.contains(it))
        });
        unanswered.iter().for_each(|it| self.state.get_operator_mut(it).may_hold_capacity = true);
        let (release, confirm) =
            (Request::Release { account, attempt }, certified.map(Request::Confirm));
        loop {
            let state = &self.state;
            if state.has_new_evaluation && !state.is_opened && state.rejection.is_none() {
                // The login timed out. Without a `KE3`, a correct password would count as a guess.
                if state.find_search_members().is_some() && self.withdraw_attempt() {
                    self.process_evaluations().await.ok();
                }
                self.state.has_new_evaluation = false;
                end_time = end_time.max(self.exchange.get_time() + LINGER_DURATION);
            } else if state.has_new_evaluation {
                self.finish_late_evaluations();
            }
            let mut holders = self.state.list_operators(|it| it.may_hold_capacity);
            if awaits_claims && !self.state.is_opened {
                // These reservations complete the evaluation that a slow operator may still send.
                let (reserved, is_quorum_likely) = self.state.list_claimable();
                if is_quorum_likely && !reserved.is_empty() {
                    self.send_claim(reserved);
                    end_time = self.exchange.get_time() + CLAIM_LINGER_DURATION;
                }
                holders = holders - reserved;
            }
            if confirm.is_none() {
                holders = holders - self.state.list_evaluated();
            }
            let pending = self.exchange.driver.scheduler.list_operators(|it| it.pending.is_some());
            for operator in (holders - (pending - std::mem::take(&mut unanswered))).iter() {
                let state = self.state.get_operator_mut(operator);
                state.may_hold_capacity = false;
                // A token costs three signature checks, and a mere reservation does not need it.
                let may_have_entry =
                    state.may_have_evaluated || is_repetition || relayed.contains(operator);
                self.exchange.notify(
                    operator,
                    confirm.as_ref().filter(|_| may_have_entry).unwrap_or(&release),
                );
            }
            let Some(reply) = self.exchange.wait_for_late_reply(Mode::Lingering, end_time).await
            else {
                return;
            };
            self.handle_replies(reply);
        }
    }
}

impl Drop for LoginGuard {
    fn drop(&mut self) {
        if let Some(future) = self.future.take() {
            self.client.spawn(future.map(drop));
        }
    }
}
