//! Scenarios in which operators lose the keys to their shares, and must recover those.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use splitpass_client_core::build_registration;
use splitpass_crypto::Share;
use splitpass_node::records::LoginRecord;
use splitpass_protocol::cluster::OperatorChange;
use splitpass_protocol::context::build_share_context;
use splitpass_protocol::store::{Store, Table};
use splitpass_protocol::{AccountId, OPERATOR_COUNT, OperatorIndex};

use super::Scenario;
use crate::dealing::build_uncommitted_registration;
use crate::{NodeName, Simulation};

/// The share of the scenarios without malicious operators that have these faults.
pub(super) const SHARE_LOSS_PROBABILITY: f64 = 0.3;
const DORMANT_ACCOUNT_COUNT: usize = 4;
/// How long a command waits for all operators to have their shares, before it refuses.
const GUARD_TIMEOUT: Duration = Duration::from_secs(20);

/// Accounts that never log in, so that only a recovery gives an operator their shares.
pub(super) struct DormantAccounts {
    /// Each account with the shares that it dealt.
    accounts: Vec<(AccountId, [[u8; Share::LENGTH]; OPERATOR_COUNT])>,
    /// Whether one has no commitment, so that only one operator at a time may lose its share.
    has_uncommitted: bool,
    /// Whether an operator has lost a key that opens a share, or is about to.
    has_lost_key: Cell<bool>,
}

impl DormantAccounts {
    /// Registers the accounts in a cluster without faults.
    pub(super) fn register(simulation: &Simulation, has_uncommitted: bool) -> Self {
        let (cluster, client) = (simulation.get_cluster(), simulation.create_client());
        let register = async |index: usize| {
            let (username, password) = (format!("dormant-{index}"), "unused");
            let registration =
                simulation.scheduler.sample(|rng| match has_uncommitted && index == 0 {
                    true => build_uncommitted_registration(&cluster, &username, password, rng),
                    false => {
                        build_registration(&cluster, &username, password, rng).expect("it is valid")
                    }
                });
            let account = registration.account;
            let credential = registration.value.get_credential().expect("it is a registration");
            let shares = OperatorIndex::ALL.map(|operator| {
                let (keys, digest) =
                    (simulation.get_keys(operator), credential.header.compute_digest());
                let context = build_share_context(cluster.get_id(), &account, operator, &digest);
                let key = keys.get_sealing_key(0).expect("no key is erased yet");
                let share =
                    key.open_share(&context, &credential.sealed_shares[operator.to_offset()]);
                *share.expect("the client is honest").to_bytes()
            });
            let result = client.submit_registration(registration, Default::default()).await;
            result.expect("there is no fault yet");
            (account, shares)
        };
        let accounts = simulation.block_on(join_all((0..DORMANT_ACCOUNT_COUNT).map(register)));
        Self { accounts, has_uncommitted, has_lost_key: Cell::new(false) }
    }

    /// Returns whether a share could not be recovered if two operators lost their disks.
    pub(super) fn needs_four_helpers(&self) -> bool {
        self.has_uncommitted && self.has_lost_key.get()
    }
}

impl Scenario {
    /// Destroys the keys and disks of `operator`, whose successor starts after `downtime`.
    pub(super) async fn replace_operator(&self, operator: OperatorIndex, downtime: Duration) {
        let (simulation, names) = (&self.simulation, self.list_operator_nodes(operator));
        self.mark_key_as_lost();
        simulation.set_cluster(Arc::new(simulation.prepare_replacement(operator)));
        self.workload.record_retirements(&simulation.get_cluster());
        // A node that is down or has a full disk learns of it from its peers.
        let signers = simulation.list_nodes().into_iter().filter(|it| simulation.is_running(*it));
        for name in signers.filter(|_| self.sample_bool(0.5)) {
            simulation.get_node(name).update_cluster(simulation.get_cluster().get_document()).ok();
        }
        simulation.sleep(downtime).await;
        names.iter().for_each(|name| simulation.start(*name));
        self.interrupt_randomly(names[self.sample_range(0..names.len())]).await;
    }

    /// Rotates and retires the keys of `operator`, and erases them as `rotate erase` would.
    pub(super) async fn erase_keys(&self, operator: OperatorIndex) {
        let simulation = &self.simulation;
        self.rotate_keys(operator).await;
        let key_epoch = simulation.get_cluster().get_operator(operator).get_key_epoch();
        self.spread_change(operator, OperatorChange::RetireKeysBefore(key_epoch)).await;
        for name in self.list_operator_nodes(operator) {
            let node = simulation.get_node(name);
            if node.catch_up().await.is_err() || node.replicate_shares().await.is_err() {
                return;
            }
        }
        if simulation.wait_until(GUARD_TIMEOUT, || self.has_all_shares()).await {
            self.log_event(format!("operator {operator} erases its keys before epoch {key_epoch}"));
            self.mark_key_as_lost();
            simulation.erase_retired_keys(operator);
        }
    }

    /// Returns whether every node reports all its shares, without which the commands refuse.
    pub(super) fn has_all_shares(&self) -> bool {
        let has_shares = |name| {
            let counts = self.simulation.get_node(name).report_shares();
            counts.is_complete && counts.missing_count == 0
        };
        let mut names = self.simulation.list_nodes().into_iter();
        self.lost_disk_count.get() == 0
            && names.all(|name| self.simulation.is_running(name) && has_shares(name))
    }

    /// Panics unless each operator holds the share that each dormant account dealt it.
    pub(super) fn check_dormant_shares(&self) {
        let cluster = self.simulation.get_cluster();
        for (account, shares) in self.dormant_accounts.iter().flat_map(|it| &it.accounts) {
            for (operator, expected) in std::iter::zip(OperatorIndex::ALL, shares) {
                let id = cluster.get_owner(operator, cluster.get_partition(account)).id;
                let store: Arc<dyn Store> = self.simulation.get_disk(NodeName { operator, id });
                let login: Option<LoginRecord> =
                    store.read(Table::Logins, &account.0).expect("the disk works");
                let keys = self.simulation.get_keys(operator);
                let share = login.and_then(|login| login.account?.decrypt_share(&keys, account));
                let is_correct = share.is_some_and(|share| *share.to_bytes() == *expected);
                assert!(is_correct, "operator {operator} lacks its share of account {account}");
            }
        }
    }

    fn mark_key_as_lost(&self) {
        self.dormant_accounts.iter().for_each(|accounts| accounts.has_lost_key.set(true));
    }
}
