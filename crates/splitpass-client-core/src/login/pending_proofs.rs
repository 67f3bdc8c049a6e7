//! Proofs of the password for attempts whose `KE3` an operator has not acknowledged.
//!
//! A client keeps them in memory and in the item `ACCOUNT_ID.proofs`, and delivers them before its
//! next login. A proof holds no blind, so it gives no test of the password. Overlapping operations
//! can overwrite each other's item, which at worst leaves an entry until its expiry.

use std::time::Duration;

use futures::channel::oneshot;
use futures::future::select;
use splitpass_crypto::Digest;
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::{MAX_PASSWORD_PROOF_COUNT, PasswordProof, Request};
use splitpass_protocol::subsets::OperatorSet;

use crate::attempts::PendingProof;
use crate::delivery::ConnectionPolicy;
use crate::delivery::timers::{REQUEST_TIMEOUT, STRAGGLER_DELAY, scale};
use crate::exchange::{Event, Exchange, OperatorReply};
use crate::items::{Items, log_failure};
use crate::operation::Operation;

const EXTENSION: &str = "proofs";
/// The most proofs of all accounts in memory, at about 140 bytes each. The oldest is evicted.
const MAX_CACHED_COUNT: usize = 4096;
/// The most proofs in one account's item. The oldest is evicted.
const MAX_STORED_COUNT: usize = 4 * MAX_PASSWORD_PROOF_COUNT;
/// How long one delivery retries.
const DELIVERY_TIMEOUT: Duration = scale(REQUEST_TIMEOUT, 3, 1);

impl PendingProof {
    pub fn new(operation: &Operation, proof: PasswordProof, holders: OperatorSet) -> Self {
        let lifetime = operation.cluster.get_settings().get_attempt_lifetime();
        let expiry = operation.get_platform().get_wall_time() + 2 * lifetime;
        Self { proof, is_holder: OperatorIndex::ALL.map(|it| holders.contains(it)), expiry }
    }

    fn is_needed(&self, operation: &Operation) -> bool {
        self.is_holder.contains(&true) && operation.get_platform().get_wall_time() < self.expiry
    }
}

/// Adds or replaces `proofs`, which are ordered from the newest, and removes those without a holder.
pub(super) async fn save_proofs(operation: &Operation, proofs: &[PendingProof]) {
    let is_kept = |old: &PendingProof| {
        old.is_needed(operation) && proofs.iter().all(|new| new.proof != old.proof)
    };
    let needed = || proofs.iter().copied().filter(|it| it.is_needed(operation));
    {
        let mut cache = operation.client.shared.proof_cache.0.lock();
        cache.retain(|(account, old)| *account != operation.account || is_kept(old));
        needed().rev().for_each(|it| cache.push_front((operation.account, it)));
        cache.truncate(MAX_CACHED_COUNT);
    }
    let Some(items) = Items::open(&operation.client) else { return };
    let (name, stored) = (Digest(operation.account.0), load_stored_proofs(operation).await);
    let merged: Vec<_> =
        needed().chain(stored.iter().copied().filter(is_kept)).take(MAX_STORED_COUNT).collect();
    if merged != stored {
        log_failure(match merged.is_empty() {
            true => items.remove(&name, EXTENSION).await,
            false => items.save(&name, EXTENSION, &merged).await,
        });
    }
}

/// Delivers the account's proofs in the background. If a quorum needs one of their holders, waits
/// for the delivery, but at most for [`REQUEST_TIMEOUT`].
///
/// A holder is usually slow. So if the delivery `precedes_login`, one that it does not need gets no copy.
pub(super) async fn deliver_proofs(operation: &mut Operation, precedes_login: bool) {
    let stored = operation.clone();
    let stored = operation.exclude_from_timeout(load_stored_proofs(&stored)).await;
    let mut proofs: Vec<_> = (operation.client.shared.proof_cache.0.lock().iter())
        .filter_map(|(account, pending)| (*account == operation.account).then_some(*pending))
        .collect();
    for pending in stored {
        if proofs.iter().all(|cached| cached.proof != pending.proof) {
            proofs.push(pending);
        }
    }
    if proofs.is_empty() {
        return;
    }
    // It has its own channels, because a node ignores a request that four others have overtaken.
    let mut delivery = Operation::new(&operation.client, operation.account);
    delivery.priority_token.clone_from(&operation.priority_token);
    delivery.deadline = delivery.get_monotonic_time() + DELIVERY_TIMEOUT;
    // An operator that acknowledges no finish must not delay every login.
    let holders =
        OperatorSet::from_fn(|it| proofs.iter().any(|proof| proof.is_holder[it.to_offset()]));
    let (sender, receiver) = oneshot::channel();
    let has_quorum = operation.has_quorum_without(holders);
    // The login has just sent its finishes, whose replies a relay was not asked for.
    if precedes_login
        && has_quorum
        && operation.is_refresh
        && operation.client.config.relay.is_some()
    {
        return;
    }
    operation.client.spawn(async move {
        let mut exchange = Exchange::new(delivery);
        // The attempt has reached each holder on the carrier that its route remembers.
        let conditions = &mut exchange.driver.scheduler.conditions;
        conditions.connection_policy = ConnectionPolicy::Never;
        conditions.sends_datagrams_once = precedes_login && has_quorum;
        send_proofs(&mut exchange, &mut proofs, sender).await;
        save_proofs(&exchange.operation, &proofs).await;
    });
    if !has_quorum {
        // A short timeout must leave time for the login itself.
        let timeout = REQUEST_TIMEOUT.min(operation.client.config.timeout / 4);
        select(receiver, operation.get_platform().sleep(timeout)).await;
    }
}

/// Sends `proofs` until the deadline, and clears each holder that acknowledges one.
///
/// Drops `sender` once three operators hold no entry, and the others are silent for [`STRAGGLER_DELAY`].
async fn send_proofs(
    exchange: &mut Exchange,
    proofs: &mut [PendingProof],
    sender: oneshot::Sender<()>,
) {
    let (mut sender, mut requests) = (Some(sender), Vec::new());
    let mut due = exchange.list_due();
    loop {
        let mut holders = Vec::new();
        for operator in exchange.operation.get_operators().iter() {
            let is_due = |index: &usize| {
                proofs[*index].is_holder[operator.to_offset()]
                    && proofs[*index].is_needed(&exchange.operation)
            };
            let indices: Vec<_> =
                (0..proofs.len()).filter(is_due).take(MAX_PASSWORD_PROOF_COUNT).collect();
            if indices.is_empty() {
                continue;
            }
            holders.push(operator);
            if due.contains(operator) {
                let (account, proofs) = (exchange.operation.account, &*proofs);
                let proofs = indices.iter().map(|index| proofs[*index].proof).collect();
                exchange.send(operator, &encode(&Request::ProveAttempts { account, proofs }));
                requests.push(indices);
            }
        }
        if holders.is_empty() {
            return;
        }
        let has_quorum = exchange.operation.has_quorum_without(holders.into_iter().collect());
        let now = exchange.get_time();
        let wake_time =
            if has_quorum && sender.is_some() { now + STRAGGLER_DELAY } else { Duration::MAX };
        due = OperatorSet::default();
        match exchange.wait_for_event_until(wake_time).await {
            Some(Event::Reply(OperatorReply { operator, index, result: Ok(_) })) => {
                for index in &requests[index] {
                    proofs[*index].is_holder[operator.to_offset()] = false;
                }
                due = OperatorSet::from_fn(|it| it == operator);
            }
            Some(Event::Retry) if !exchange.driver.scheduler.conditions.sends_datagrams_once => {
                due = exchange.list_due()
            }
            Some(Event::Reply(_) | Event::Retry | Event::Stall) => {}
            Some(Event::Deadline) => return,
            None => sender = None,
        }
    }
}

async fn load_stored_proofs(operation: &Operation) -> Vec<PendingProof> {
    let Some(items) = Items::open(&operation.client) else { return Vec::new() };
    log_failure(items.load(&Digest(operation.account.0), EXTENSION).await)
        .flatten()
        .unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn item_fixture_is_unchanged() {
        splitpass_fixtures::check_encoding::<Vec<PendingProof>>("version-5/item-proofs");
    }
}
