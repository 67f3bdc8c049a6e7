//! Each operator's own cap on a registrar, and its suspension of one.

use splitpass_protocol::cluster::{NodeAddress, OperatorChange, RegistrarLimits};
use splitpass_protocol::{NodeId, Partition};
use splitpass_sim::NodeName;

use super::*;

fn limit_registrar(
    fixture: &Fixture,
    operators: &[OperatorIndex],
    is_suspended: bool,
    hourly_cap: u32,
) {
    let limits =
        RegistrarLimits { registrar: fixture.registrar.get_public_key(), is_suspended, hourly_cap };
    for operator in operators {
        let change = OperatorChange::LimitRegistrar(limits);
        let cluster = fixture.get_cluster().change_own_entry(&fixture.get_keys(*operator), change);
        fixture.publish_cluster(cluster.unwrap());
    }
}

fn reset_new_account(fixture: &Fixture, index: usize) -> Result<(), ClientError> {
    let (client, username) = (&fixture.client, format!("user-{index}"));
    fixture.block_on(client.register(&username, PASSWORD, Default::default())).unwrap();
    let ticket = fixture.issue_ticket_at(&username, Action::Reset, fixture.get_time());
    let options = build_options(Some(&ticket));
    fixture.block_on(client.reset_with_ticket(&username, NEW_PASSWORD, options)).map(drop)
}

#[test]
fn cap_bounds_resets_and_erasures_in_a_sliding_hour() {
    let fixture = Fixture::new(1);
    limit_registrar(&fixture, &ALL, false, 2);
    let ticket = fixture.issue_ticket(Action::Reset);
    fixture.write(Action::Reset, &ticket).unwrap();
    // Neither a replay nor another action counts.
    assert_eq!(fixture.write(Action::Reset, &ticket), Err(SUPERSEDED));
    fixture.advance_time(1800 * SECOND);
    for action in [Action::RecoveryCode, Action::Erase, Action::Register] {
        fixture.write_with_new_ticket(action).unwrap();
    }
    let statistics = || fixture.get_node(get_name(1)).get_write_statistics();
    assert_eq!((statistics().capped_ticket_count, statistics().ticket_cap_refusal_count), (2, 0));
    for action in [Action::Reset, Action::Erase] {
        assert_eq!(fixture.write_with_new_ticket(action), Err(TicketError::CapReached.into()));
    }
    assert!(statistics().ticket_cap_refusal_count >= 2);
    fixture.advance_time(1801 * SECOND);
    fixture.write_with_new_ticket(Action::Reset).unwrap();
    assert_eq!(fixture.write_with_new_ticket(Action::Reset), Err(TicketError::CapReached.into()));
}

#[test]
fn nodes_of_one_operator_share_its_cap() {
    let fixture =
        Fixture::with_config(2, SimulationConfig { node_counts: [2; 5], ..Default::default() });
    limit_registrar(&fixture, &ALL, false, 4);
    let results = [(); 3].map(|()| fixture.write_with_new_ticket(Action::Reset).is_ok());
    assert_eq!(results, [true, true, false]);
}

#[test]
fn resets_in_a_staged_copy_do_not_count_against_its_nodes_share() {
    let fixture =
        Fixture::with_config(2, SimulationConfig { node_counts: [2; 5], ..Default::default() });
    limit_registrar(&fixture, &ALL, false, 2);
    fixture.write_with_new_ticket(Action::Reset).unwrap();
    let cluster = fixture.get_cluster();
    let partition = cluster.get_partition(&fixture.account);
    for name in fixture.list_nodes() {
        fixture.get_node(name).stage_partitions(&[partition], 100).unwrap();
    }
    fixture.advance_time(10 * SECOND);
    let get_owner = |partition| cluster.get_owner(ALL[0], partition).id;
    let has_other_owner = |index: &usize| {
        let account = AccountId::derive(cluster.get_id(), &format!("user-{index}"));
        get_owner(cluster.get_partition(&account)) != get_owner(partition)
    };
    assert_eq!(reset_new_account(&fixture, (0..).find(has_other_owner).unwrap()), Ok(()));
}

#[test]
fn cap_keeps_its_count_across_restarts_and_reshardings() {
    let fixture = Fixture::new(4);
    limit_registrar(&fixture, &ALL, false, 2);
    let reset = || fixture.write_with_new_ticket(Action::Reset).map(drop);
    let wait_until_ready = || {
        fixture.block_on(fixture.wait_until_ready());
        fixture.advance_time(10 * SECOND);
    };
    assert_eq!([reset(), reset()], [Ok(()), Ok(())]);
    fixture.list_nodes().into_iter().for_each(|name| fixture.restart(name));
    wait_until_ready();
    assert_eq!(reset(), Err(TicketError::CapReached.into()));

    for operator in ALL {
        let (id, keys) = (NodeId(2), fixture.get_keys(operator));
        let cluster = fixture.get_cluster();
        let shard_map = cluster.get_operator(operator).get_shard_map().rebalance(&[id]);
        let change = OperatorChange::PutNodes(vec![NodeAddress::build_placeholder(operator, id)]);
        let cluster = cluster.change_own_entry(&keys, change).unwrap();
        let cluster = cluster.change_own_entry(&keys, OperatorChange::SetShardMap(shard_map));
        fixture.publish_cluster(cluster.unwrap());
        fixture.start(NodeName { operator, id });
        wait_until_ready();
    }
    assert_eq!(reset(), Err(TicketError::CapReached.into()));
    fixture.advance_time(3600 * SECOND);
    assert_eq!(reset(), Ok(()));
}

#[test]
fn cap_counts_the_last_hours_resets_after_lost_disks() {
    let fixture = Fixture::new(5);
    limit_registrar(&fixture, &ALL, false, 1);
    let reset = || fixture.write_with_new_ticket(Action::Reset).map(drop);
    assert_eq!(reset(), Ok(()));
    fixture.advance_time(1800 * SECOND);
    for name in fixture.list_nodes() {
        fixture.wipe(name);
        fixture.start(name);
        fixture.block_on(fixture.wait_until_ready());
        fixture.restart(name);
        fixture.advance_time(10 * SECOND);
    }
    assert_eq!(reset(), Err(TicketError::CapReached.into()));
    fixture.advance_time(1800 * SECOND);
    assert_eq!(reset(), Ok(()));
}

#[test]
fn operator_suspends_a_registrar_by_itself() {
    let fixture = Fixture::new(3);
    let reset_through = |operators: &[OperatorIndex]| {
        let (client, ticket) =
            (fixture.create_client_for(operators), fixture.issue_ticket(Action::Reset));
        fixture.block_on(client.reset_with_ticket(USERNAME, PASSWORD, build_options(Some(&ticket))))
    };
    limit_registrar(&fixture, &ALL[..1], true, 10);
    assert!(matches!(reset_through(&ALL[..3]), Err(ClientError::Unavailable(_))));
    reset_through(&ALL).unwrap();

    limit_registrar(&fixture, &ALL[1..3], true, 10);
    assert_eq!(reset_through(&ALL), Err(TicketError::Suspended.into()));
    let ticket = fixture.issue_ticket_at("bob", Action::Register, fixture.get_time());
    let register = || {
        let options = RegisterOptions { ticket: Some(&ticket), ..Default::default() };
        fixture.block_on(fixture.client.register("bob", PASSWORD, options))
    };
    assert_eq!(register(), Err(TicketError::Suspended.into()));

    limit_registrar(&fixture, &ALL[..1], false, 10);
    register().unwrap();
    reset_through(&ALL).unwrap();
}

#[test]
fn report_admits_no_ticket_of_a_suspended_registrar() {
    let fixture = Fixture::new(9);
    for _ in 0..6 {
        fixture.log_in("typo", None).unwrap_err();
    }
    let admits_ticket = || {
        let report = fixture.get_node(get_name(1)).report_attempts(&fixture.account);
        report.unwrap().has_capacity.ticket
    };
    assert!(admits_ticket());
    limit_registrar(&fixture, &ALL, true, 1);
    assert!(!admits_ticket());
}

#[test]
fn operator_with_more_nodes_than_its_cap_accepts_exactly_the_cap() {
    for hourly_cap in [1, 3] {
        let config = SimulationConfig { node_counts: [4; 5], ..Default::default() };
        let fixture = Fixture::with_config(3, config);
        limit_registrar(&fixture, &ALL, false, hourly_cap);
        for index in 0..12 {
            if index == 6 {
                fixture.list_nodes().into_iter().for_each(|name| fixture.restart(name));
                fixture.block_on(fixture.wait_until_ready());
            }
            let is_under_cap = index < hourly_cap as usize;
            let expected = is_under_cap.then_some(()).ok_or(TicketError::CapReached.into());
            assert_eq!(
                reset_new_account(&fixture, index),
                expected,
                "ticket {index} of {hourly_cap}"
            );
        }
    }
}

#[test]
fn new_cap_counts_the_tickets_that_all_nodes_accepted_under_the_old_one() {
    for (old_cap, used_count, new_cap) in [(30, 6, 2), (2, 2, 4)] {
        let config = SimulationConfig { node_counts: [4; 5], ..Default::default() };
        let fixture = Fixture::with_config(5, config);
        limit_registrar(&fixture, &ALL, false, old_cap);
        assert!((0..used_count).all(|index| reset_new_account(&fixture, index).is_ok()));
        limit_registrar(&fixture, &ALL, false, new_cap);
        let count = (100..116).filter(|index| reset_new_account(&fixture, *index).is_ok()).count();
        assert_eq!(count, (new_cap as usize).saturating_sub(used_count), "{count} under {new_cap}");
    }
}

/// A cluster with two nodes per operator, whose nodes of partition 0 are down.
struct StoppedCounters {
    fixture: Fixture,
    names: [NodeName; OPERATOR_COUNT],
}

impl StoppedCounters {
    fn new(hourly_cap: u32) -> Self {
        let config = SimulationConfig { node_counts: [2; 5], ..Default::default() };
        let fixture = Fixture::with_config(6, config);
        limit_registrar(&fixture, &ALL, false, hourly_cap);
        let cluster = fixture.get_cluster();
        let names = ALL.map(|operator| NodeName {
            operator,
            id: cluster.get_owner(operator, Partition(0)).id,
        });
        names.into_iter().for_each(|name| fixture.crash(name));
        Self { fixture, names }
    }

    /// Resets the first new account from `first_index` on that the stopped nodes own or do not own.
    fn reset_account(&self, first_index: usize, is_at_counter: bool) -> Result<(), ClientError> {
        let cluster = self.fixture.get_cluster();
        let is_match = |index: &usize| {
            let account = AccountId::derive(cluster.get_id(), &format!("user-{index}"));
            let owner = cluster.get_owner(ALL[0], cluster.get_partition(&account));
            (owner.id == self.names[0].id) == is_at_counter
        };
        reset_new_account(&self.fixture, (first_index..).find(is_match).unwrap())
    }

    fn start_nodes(&self) {
        self.names.into_iter().for_each(|name| self.fixture.start(name));
        self.fixture.block_on(self.fixture.wait_until_ready());
    }
}

#[test]
fn new_cap_counts_the_tickets_that_were_accepted_while_the_counter_was_down() {
    let counters = StoppedCounters::new(30);
    [0, 100].into_iter().for_each(|index| counters.reset_account(index, false).unwrap());
    counters.start_nodes();
    counters.fixture.advance_time(10 * SECOND);
    limit_registrar(&counters.fixture, &ALL, false, 2);
    assert_eq!(counters.reset_account(200, true), Err(TicketError::CapReached.into()));
}

/// Uses a share of the cap while the counters are down for `downtime`, and again 61 minutes later.
fn reset_after_late_report(downtime: Duration) -> [Result<(), ClientError>; 2] {
    let counters = StoppedCounters::new(2);
    counters.reset_account(0, false).unwrap();
    counters.fixture.advance_time(downtime);
    counters.start_nodes();
    counters.fixture.advance_time(3660 * SECOND - downtime);
    [counters.reset_account(100, false), counters.reset_account(200, true)]
}

#[test]
#[should_panic(expected = "a ticket counts for more than an hour")]
fn known_issue_ticket_that_is_reported_late_counts_for_one_hour() {
    assert_eq!(reset_after_late_report(10 * SECOND), [Ok(()), Ok(())]);
    let results = reset_after_late_report(1800 * SECOND);
    let late_results = [Ok(()), Err(TicketError::CapReached.into())];
    assert_ne!(results, late_results, "a ticket counts for more than an hour");
    assert_eq!(results, [Ok(()), Ok(())]);
}

#[test]
#[should_panic(expected = "a ticket exceeds the new cap")]
fn known_issue_new_cap_holds_while_the_counter_is_down() {
    let counters @ StoppedCounters { fixture, names } = &StoppedCounters::new(30);
    counters.start_nodes();
    [0, 100].into_iter().for_each(|index| counters.reset_account(index, true).unwrap());
    limit_registrar(fixture, &ALL, false, 2);
    names.iter().for_each(|name| fixture.crash(*name));
    assert!(counters.reset_account(200, false).is_err(), "a ticket exceeds the new cap");
}

#[test]
#[should_panic(expected = "a small cap needs the node of partition 0")]
fn known_issue_cap_below_the_node_count_admits_a_ticket_while_the_counter_is_down() {
    let result = StoppedCounters::new(1).reset_account(0, false);
    let is_unavailable = matches!(result, Err(ClientError::Unavailable(_)));
    assert!(!is_unavailable, "a small cap needs the node of partition 0");
    result.unwrap();
}

#[test]
#[should_panic(expected = "rebuilt nodes count an account's two resets once")]
fn known_issue_cap_counts_repeated_resets_of_one_account_after_lost_disks() {
    let fixture = Fixture::new(7);
    limit_registrar(&fixture, &ALL, false, 2);
    let reset = || fixture.write_with_new_ticket(Action::Reset).map(drop);
    assert_eq!([reset(), reset(), reset()], [Ok(()), Ok(()), Err(TicketError::CapReached.into())]);
    for name in fixture.list_nodes() {
        fixture.wipe(name);
        fixture.start(name);
        fixture.block_on(fixture.wait_until_ready());
        fixture.advance_time(10 * SECOND);
    }
    let result = reset();
    assert!(result.is_err(), "rebuilt nodes count an account's two resets once");
    assert_eq!(result, Err(TicketError::CapReached.into()));
}
