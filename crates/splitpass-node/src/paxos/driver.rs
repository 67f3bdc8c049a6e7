//! When a node proposes: by rank at first, in time slots after contention, and for abandoned writes.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{FutureExt, Shared, select};
use parking_lot::Mutex;
use splitpass_protocol::account::{Instance, WriteKind};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::statement::Authorization;
use splitpass_protocol::{AccountId, OPERATOR_COUNT, OperatorIndex};

use super::instance::export_instances;
use super::proposer::{Candidate, Proposer};
use super::schedule::{SLOT_DURATION, get_next_slot_start, get_rank};
use crate::records::AcceptorState;
use crate::{Node, records, repair};

/// The delay between the first ballots of successive ranks: the cost of one paused operator. It
/// exceeds the time in which the first proposer's prepare reaches the others.
const RANK_STAGGER: Duration = Duration::from_millis(120);
/// How long a node leaves each phase of another operator's first ballot undisturbed.
const PHASE_GRACE_PERIOD: Duration = Duration::from_millis(800);
/// How often a node looks for promises whose authorization has expired.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
const SWEEP_PAGE_SIZE: usize = 1024;
/// The most instances that a node drives at once.
const MAX_DRIVEN_INSTANCES: usize = 8192;

/// Completes when an instance is decided at this node, or the node stops driving it.
pub(super) type Completion = Shared<oneshot::Receiver<()>>;

/// The instances for which this node runs a proposer.
#[derive(Default)]
pub(super) struct DrivenInstances(Mutex<BTreeMap<Instance, DrivenInstance>>);

struct DrivenInstance {
    candidate: Candidate,
    /// The monotonic time until which a client waits for the outcome.
    deadline: Duration,
    completion: Completion,
    /// Dropping it resolves `completion`.
    _sender: oneshot::Sender<()>,
}

impl DrivenInstances {
    pub(super) fn count_instances(&self) -> usize {
        self.0.lock().len()
    }

    /// Stops the proposers and wakes the clients of the account's instances before `next_instance`.
    pub(super) fn complete_instances(&self, next_instance: Instance) {
        let first_instance = Instance { version: 0, abort_count: 0, ..next_instance };
        self.0.lock().extract_if(first_instance..next_instance, |_, _| true).for_each(drop);
    }
}

/// Makes this node work on the instance of the verified `candidate` for at least `timeout`, and for
/// as long as it holds a promise in it.
pub(super) fn drive_instance(
    node: &Arc<Node>,
    candidate: Candidate,
    timeout: Duration,
) -> Result<Completion, Refusal> {
    let instance = candidate.authorization.statement.instance;
    let deadline = node.environment.get_monotonic_time() + timeout;
    let mut instances = node.paxos.driven.0.lock();
    if let Some(driven) = instances.get_mut(&instance) {
        let now = node.get_time();
        let get_priority = |it: &Candidate| {
            let Authorization { intent, expiry, .. } = it.authorization.statement;
            let authority = (intent.kind.is_by_provider(), intent.kind == WriteKind::Reset);
            (it.value.is_some(), if now < expiry { authority } else { (false, false) }, expiry)
        };
        if get_priority(&candidate) > get_priority(&driven.candidate) {
            driven.candidate = candidate;
        }
        driven.deadline = driven.deadline.max(deadline);
        return Ok(driven.completion.clone());
    }
    if instances.len() >= MAX_DRIVEN_INSTANCES {
        return Err(Refusal::Overloaded);
    }
    let (_sender, receiver) = oneshot::channel();
    let completion = receiver.shared();
    let driven = DrivenInstance { candidate, deadline, completion: completion.clone(), _sender };
    instances.insert(instance, driven);
    drop(instances);

    let (task_node, task_completion) = (Arc::clone(node), completion.clone());
    node.environment.spawn(Box::pin(async move {
        let proposals = async {
            if let Err(error) = propose_until_decided(&task_node, instance).await {
                tracing::debug!(account = %instance.account, %error, "stopped proposing");
            }
            task_node.paxos.driven.0.lock().remove(&instance);
        };
        select(task_completion, pin!(proposals)).await;
    }));
    Ok(completion)
}

/// Drives every instance in which this node holds a promise past the authorization's expiry. Reading
/// them from the store also covers a restart and a rebuild.
pub(super) async fn sweep_instances(node: Arc<Node>) {
    let mut first_account = AccountId([0; 32]);
    loop {
        node.environment.sleep(SWEEP_INTERVAL).await;
        node.remove_expired_resets();
        let accounts = first_account..=AccountId([0xff; 32]);
        let page = export_instances(&node, accounts, SWEEP_PAGE_SIZE).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read the undecided instances");
            Vec::new()
        });
        let last_of_full_page = page.get(SWEEP_PAGE_SIZE - 1);
        first_account = last_of_full_page.map_or(AccountId([0; 32]), |last| last.account);
        for exported in page {
            let authorization = exported.state.authorization;
            let is_served = node.lock_account(&exported.account).check_serving().is_ok();
            if is_served && node.get_time() >= authorization.statement.expiry {
                let candidate = Candidate { authorization, value: None };
                // A full table is retried by the next sweep.
                drop(drive_instance(&node, candidate, Duration::ZERO));
            }
        }
    }
}

async fn propose_until_decided(node: &Arc<Node>, instance: Instance) -> Result<(), Refusal> {
    let mut proposer = Proposer::new(node);
    wait_for_first_turn(node, &instance).await?;
    loop {
        let (record, recorded_epochs, has_promise) = {
            let guard = node.lock_account(&instance.account);
            let has_promise = read_state(node, &instance)?.is_some();
            (records::read_record(node, &instance.account)?, guard.check_serving()?, has_promise)
        };
        let now = node.environment.get_monotonic_time();
        let candidate = match node.paxos.driven.0.lock().get(&instance) {
            Some(driven) if has_promise || now < driven.deadline => driven.candidate.clone(),
            _ => return Ok(()),
        };
        match record.get_next_instance().cmp(&instance) {
            std::cmp::Ordering::Greater => return Ok(()),
            std::cmp::Ordering::Less => repair::sync_account(node, instance.account).await,
            std::cmp::Ordering::Equal => {
                if proposer.run_ballot(&record, candidate, recorded_epochs).await.is_ok() {
                    return Ok(());
                }
                // Acceptors that refused the first ballot's epochs are still in their open period.
                if proposer.has_stale_epochs() && proposer.get_ballot_count() == 1 {
                    continue;
                }
            }
        }
        wait_for_slot(node, &instance, proposer.get_ballot_count()).await?;
    }
}

/// Waits for the reachable operators of lower rank, and for a ballot that is already in progress.
async fn wait_for_first_turn(node: &Node, instance: &Instance) -> Result<(), Refusal> {
    let (cluster, account) = (node.get_cluster(), &instance.account);
    let has_priority = |peer: &OperatorIndex| {
        let holder = node.get_holder(&cluster, *peer, cluster.get_partition(account));
        get_rank(account, *peer) < get_rank(account, node.operator)
            && node.is_reachable(*peer, holder.id)
    };
    let priority_count = node.operator.iter_peers().filter(has_priority).count() as u32;
    if priority_count > 0 {
        node.environment.sleep(RANK_STAGGER * priority_count).await;
    }
    let Some(first_state) = read_state(node, instance)? else {
        return Ok(());
    };
    let age = node.get_time().saturating_duration_since(first_state.opened_at);
    node.environment.sleep(PHASE_GRACE_PERIOD.saturating_sub(age)).await;
    let has_accepted = read_state(node, instance)?.is_some_and(|state| state.accepted.is_some());
    if has_accepted && age < PHASE_GRACE_PERIOD {
        node.environment.sleep(PHASE_GRACE_PERIOD).await;
    }
    wait_for_slot(node, instance, 0).await
}

/// Waits for one of this operator's time slots.
///
/// While another operator's ballot is recent, the node skips each slot with probability 1/2, so that
/// a ballot that needs longer than a slot completes and a malicious proposer suppresses nobody.
async fn wait_for_slot(node: &Node, instance: &Instance, ballot_count: u32) -> Result<(), Refusal> {
    let recent_period = SLOT_DURATION * (ballot_count + 1).min(OPERATOR_COUNT as u32);
    loop {
        let now = node.get_time();
        // The margin covers the difference between the timer and the node's time.
        let start = get_next_slot_start(&instance.account, node.operator, now) + SLOT_DURATION / 30;
        node.environment.sleep(start.saturating_duration_since(now)).await;
        let is_contended = read_state(node, instance)?.is_some_and(|state| {
            state.promised.operator != node.operator && state.promised.time + recent_period > start
        });
        if !is_contended || node.environment.generate_bytes::<1>()[0] & 1 == 0 {
            return Ok(());
        }
    }
}

fn read_state(node: &Node, instance: &Instance) -> Result<Option<AcceptorState>, Refusal> {
    let state = AcceptorState::read(node, &instance.account)?;
    Ok(state.filter(|state| state.get_instance() == *instance))
}
