//! Approvals of resets across takeovers without a predecessor.

use splitpass_client_core::RecoveryCode;
use splitpass_node::records::MAX_RECENT_WRITES;
use splitpass_node::takeover;
use splitpass_protocol::AccountId;

use super::*;
use crate::support::get_operator;

/// A cluster in which operators 1 to 3 have approved a reset with `code`.
struct Fixture {
    simulation: Simulation,
    code: RecoveryCode,
}

impl Fixture {
    fn new(seed: u64) -> Self {
        let simulation = start_with_account(seed);
        let fixture =
            Self { code: simulation.scheduler.sample(RecoveryCode::generate), simulation };
        (1..=3).for_each(|it| fixture.approve_reset(it, 60 * MINUTE).expect("the node serves"));
        fixture
    }

    fn approve_reset(&self, operator: u8, lifetime: Duration) -> Result<(), Refusal> {
        self.approve_reset_at(get_name(operator), lifetime)
    }

    fn approve_reset_at(&self, name: NodeName, lifetime: Duration) -> Result<(), Refusal> {
        let account = AccountId::derive(self.simulation.get_cluster().get_id(), USERNAME);
        let (node, key) = (self.simulation.get_node(name), self.code.derive_key(&account));
        self.simulation.block_on(node.approve_reset(account, key.get_public_key(), lifetime))
    }

    fn rebuild_operator(&self, operator: u8) {
        wipe_nodes(&self.simulation, &[operator]);
        self.simulation.block_on(self.simulation.wait_until_ready());
    }

    /// Restarts the node, and waits for two passes of its repair of approvals.
    fn restart_operator(&self, operator: u8) {
        self.simulation.restart(get_name(operator));
        self.simulation.advance_time(MINUTE);
    }

    fn change_password(&self, change_count: usize) {
        let client = self.simulation.create_client();
        for _ in 0..change_count {
            let change =
                client.change_password(USERNAME, OLD_PASSWORD, OLD_PASSWORD, Default::default());
            assert_eq!(get_code(self.simulation.block_on(change)), "ok");
        }
    }

    fn reset_password(&self) -> &'static str {
        let client = self.simulation.create_client();
        let reset = client.reset(USERNAME, &self.code, NEW_PASSWORD, Default::default());
        get_code(self.simulation.block_on(reset))
    }
}

#[test]
fn approval_and_its_withdrawal_survive_a_lost_disk_a_restore_and_a_dead_predecessor() {
    for (case, is_withdrawn) in itertools::iproduct!(0..3, [false, true]) {
        let fixture @ Fixture { simulation, .. } = &Fixture::new(1);
        let image = simulation.get_disk(get_name(1)).copy_image();
        if is_withdrawn {
            assert_eq!(fixture.approve_reset(1, Duration::ZERO), Ok(()));
        }
        simulation.crash(get_name(1));
        match case {
            0 => wipe_nodes(simulation, &[1]),
            1 => {
                simulation.replace_disk(get_name(1), image, StoreOrigin::Suspect);
                simulation.start(get_name(1));
            }
            _ => add_node(simulation, NodeName::new(1, 2), &[2]),
        }
        simulation.block_on(simulation.wait_until_ready());
        let expected = if is_withdrawn { "invalid_credentials" } else { "ok" };
        assert_eq!(fixture.reset_password(), expected, "case {case}");
    }
}

/// Operators 2 and 3 hide the withdrawal, and operator 4 misses it.
#[test]
fn one_peer_that_has_a_withdrawal_keeps_a_rebuild_from_undoing_it() {
    let fixture = Fixture::new(2);
    drop_peer_requests(&fixture.simulation, |from, to, request| {
        from == get_name(1) && to != get_name(5) && matches!(request, PeerRequest::Takeover(_))
    });
    assert!(matches!(fixture.approve_reset(1, Duration::ZERO), Err(Refusal::NotReady(_))));
    fixture.simulation.network.clear_interceptor();
    assert_eq!(fixture.reset_password(), "invalid_credentials");
    fixture.rebuild_operator(1);
    assert_eq!(fixture.reset_password(), "invalid_credentials");
}

#[test]
fn rebuild_restores_no_approval_from_before_a_retirement_or_replacement_of_keys() {
    let change_keys: [fn(&Simulation); 2] =
        [Simulation::rotate_keys, |simulation| simulation.replace_operator(get_operator(1))];
    for change_keys in change_keys {
        let fixture = Fixture::new(3);
        change_keys(&fixture.simulation);
        fixture.rebuild_operator(1);
        assert_eq!(fixture.reset_password(), "invalid_credentials");
    }
}

#[test]
fn approval_survives_a_rebuild_beside_a_stopped_operator_unless_it_is_withdrawn_meanwhile() {
    for is_withdrawn in [false, true] {
        let fixture = Fixture::new(4);
        crash_nodes(&fixture.simulation, &[5]);
        fixture.rebuild_operator(1);
        if is_withdrawn {
            // No peer learns of the withdrawal, so all four still hold the approval.
            drop_peer_requests(&fixture.simulation, |_, _, request| {
                matches!(request, PeerRequest::Takeover(takeover::PeerRequest::HoldApproval { .. }))
            });
            assert!(matches!(fixture.approve_reset(1, Duration::ZERO), Err(Refusal::NotReady(_))));
        }
        start_nodes(&fixture.simulation, &[5]);
        fixture.simulation.advance_time(MINUTE);
        assert_eq!(
            fixture.reset_password(),
            if is_withdrawn { "invalid_credentials" } else { "ok" }
        );
    }
}

#[test]
fn approval_survives_the_rebuilds_of_all_operators_in_turn() {
    let fixture = Fixture::new(5);
    for operator in (1..=5).rev() {
        fixture.rebuild_operator(operator);
        fixture.simulation.advance_time(MINUTE);
    }
    assert_eq!(fixture.reset_password(), "ok");
}

/// Operator 5 is down during the last approval of operator 1, and returns `delay` before its rebuild.
fn rebuild_after_a_missed_approval(delay: Duration) -> &'static str {
    let fixture = Fixture::new(6);
    crash_nodes(&fixture.simulation, &[5]);
    assert_eq!(fixture.approve_reset(1, 120 * MINUTE), Ok(()));
    start_nodes(&fixture.simulation, &[5]);
    fixture.simulation.advance_time(delay);
    fixture.rebuild_operator(1);
    fixture.simulation.advance_time(MINUTE);
    fixture.reset_password()
}

#[test]
fn approval_reaches_an_operator_that_missed_it() {
    assert_eq!(rebuild_after_a_missed_approval(MINUTE), "ok");
}

#[test]
#[should_panic(expected = "the approval is lost")]
fn known_issue_approval_survives_a_rebuild_before_it_has_reached_all_peers() {
    let code = rebuild_after_a_missed_approval(Duration::ZERO);
    assert_ne!(code, "invalid_credentials", "the approval is lost");
    assert_eq!(code, "ok");
}

/// Rebuilds operator 1 while operator 5 is down, and restarts it before it can fetch its approval.
fn restart_before_fetch(seed: u64) -> Fixture {
    let fixture = Fixture::new(seed);
    crash_nodes(&fixture.simulation, &[5]);
    fixture.rebuild_operator(1);
    fixture.simulation.advance_time(5 * SECOND);
    fixture.restart_operator(1);
    fixture
}

#[test]
fn approval_survives_a_restart_of_a_rebuilt_node_that_has_yet_to_fetch_it() {
    let fixture = restart_before_fetch(4);
    start_nodes(&fixture.simulation, &[5]);
    fixture.simulation.advance_time(2 * MINUTE);
    assert_eq!(fixture.reset_password(), "ok");
}

#[test]
fn approval_survives_a_restart_of_a_rebuilt_node_just_before_its_last_peer_returns() {
    let fixture = Fixture::new(4);
    crash_nodes(&fixture.simulation, &[5]);
    fixture.rebuild_operator(1);
    fixture.simulation.advance_time(5 * SECOND);
    fixture.simulation.restart(get_name(1));
    start_nodes(&fixture.simulation, &[5]);
    fixture.simulation.advance_time(2 * MINUTE);
    assert_eq!(fixture.reset_password(), "ok");
}

#[test]
fn replacement_of_an_unfetched_approval_needs_three_peers_after_a_restart() {
    let mut fixture = restart_before_fetch(10);
    fixture.code = fixture.simulation.scheduler.sample(RecoveryCode::generate);
    crash_nodes(&fixture.simulation, &[4]);
    assert!(matches!(fixture.approve_reset(1, MINUTE), Err(Refusal::NotReady(_))));
}

#[test]
fn restarted_node_approves_beside_two_stopped_operators_if_it_lacks_no_approval() {
    let fixture = Fixture::new(11);
    fixture.rebuild_operator(1);
    // The peers keep their copies of the used approval.
    assert_eq!(fixture.reset_password(), "ok");
    crash_nodes(&fixture.simulation, &[4, 5]);
    fixture.simulation.restart(get_name(1));
    fixture.simulation.advance_time(5 * SECOND);
    assert_eq!(fixture.approve_reset(1, MINUTE), Ok(()));
}

/// No peer learns of the command, so all four still hold the first approval.
#[test]
fn restart_restores_no_withdrawn_or_replaced_approval() {
    for (lifetime, is_fetched) in itertools::iproduct!([Duration::ZERO, 60 * MINUTE], [false, true])
    {
        let mut fixture = restart_before_fetch(12);
        if is_fetched {
            start_nodes(&fixture.simulation, &[5]);
            fixture.simulation.advance_time(MINUTE);
        }
        drop_peer_requests(&fixture.simulation, |_, _, request| {
            matches!(request, PeerRequest::Takeover(takeover::PeerRequest::HoldApproval { .. }))
        });
        let other_code = fixture.simulation.scheduler.sample(RecoveryCode::generate);
        let code = std::mem::replace(&mut fixture.code, other_code);
        assert!(matches!(fixture.approve_reset(1, lifetime), Err(Refusal::NotReady(_))));
        fixture.code = code;
        if !is_fetched {
            start_nodes(&fixture.simulation, &[5]);
        }
        fixture.restart_operator(1);
        assert_eq!(fixture.reset_password(), "invalid_credentials", "{lifetime:?}, {is_fetched}");
    }
}

#[test]
fn repeated_replacement_of_an_approval_fails_until_three_peers_have_it() {
    let fixture = Fixture::new(7);
    drop_peer_requests(&fixture.simulation, |sender, _, _| sender == get_name(1));
    for _ in 0..2 {
        assert!(matches!(fixture.approve_reset(1, MINUTE), Err(Refusal::NotReady(_))));
    }
    fixture.simulation.network.clear_interceptor();
    assert_eq!(fixture.approve_reset(1, MINUTE), Ok(()));
    fixture.rebuild_operator(1);
    fixture.simulation.advance_time(2 * MINUTE);
    assert_eq!(fixture.reset_password(), "invalid_credentials");
}

#[test]
fn withdrawal_survives_an_immediate_rollback_of_the_machine() {
    for stopped_operators in [&[][..], &[5]] {
        let fixture @ Fixture { simulation, .. } = &Fixture::new(8);
        stopped_operators.iter().for_each(|it| simulation.partition(&[get_name(*it)]));
        simulation.advance_time(5 * SECOND);
        let image = simulation.get_disk(get_name(1)).copy_image();
        assert_eq!(fixture.approve_reset(1, Duration::ZERO), Ok(()));
        simulation.replace_disk(get_name(1), image, StoreOrigin::Intact);
        simulation.start(get_name(1));
        simulation.advance_time(20 * SECOND);
        assert_eq!(fixture.reset_password(), "invalid_credentials");
    }
}

#[test]
fn approval_survives_many_changes_and_a_rebuild() {
    let fixture = Fixture::new(9);
    fixture.change_password(MAX_RECENT_WRITES + 1);
    fixture.rebuild_operator(1);
    assert_eq!(fixture.reset_password(), "ok");
}

/// A write makes each node note that the partition holds no copy.
#[test]
fn approval_after_a_change_survives_many_changes_and_a_rebuild() {
    let simulation = start_with_account(9);
    let fixture = Fixture { code: simulation.scheduler.sample(RecoveryCode::generate), simulation };
    fixture.change_password(1);
    (1..=3).for_each(|it| fixture.approve_reset(it, 60 * MINUTE).expect("the node serves"));
    fixture.change_password(MAX_RECENT_WRITES + 1);
    fixture.rebuild_operator(1);
    assert_eq!(fixture.reset_password(), "ok");
}

#[test]
fn resharding_keeps_the_unconfirmed_withdrawal_of_a_node_that_has_missed_many_changes() {
    let fixture @ Fixture { simulation, .. } = &Fixture::new(20);
    simulation.partition(&[get_name(1)]);
    assert!(matches!(fixture.approve_reset(1, Duration::ZERO), Err(Refusal::NotReady(_))));
    fixture.change_password(MAX_RECENT_WRITES + 1);
    add_node(simulation, NodeName::new(1, 2), &[2]);
    simulation.advance_time(2 * MINUTE);
    assert_eq!(fixture.reset_password(), "invalid_credentials");
}

#[test]
#[should_panic(expected = "the stopped peer's copy is too old")]
fn known_issue_approval_survives_a_lost_disk_beside_a_peer_that_misses_many_changes() {
    let [control, result] = [2, MAX_RECENT_WRITES + 1].map(|change_count| {
        let fixture @ Fixture { simulation, .. } = &Fixture::new(21);
        crash_nodes(simulation, &[1, 5]);
        fixture.change_password(change_count);
        start_nodes(simulation, &[5]);
        fixture.rebuild_operator(1);
        simulation.advance_time(2 * MINUTE);
        fixture.reset_password()
    });
    assert_eq!(control, "ok");
    assert_ne!(result, "invalid_credentials", "the stopped peer's copy is too old");
    assert_eq!(result, "ok");
}

/// A round trip of 1.2 s is within the heartbeat's timeout.
fn set_slow_links(simulation: &Simulation) {
    let delay = 6 * SECOND / 10;
    simulation.network.set_conditions(splitpass_sim::NetworkConditions {
        minimum_delay: delay,
        maximum_delay: delay,
        ..Default::default()
    });
}

#[test]
fn restarted_node_ends_its_fetch_of_approvals_on_slow_links() {
    for stopped_operators in [&[][..], &[2, 3]] {
        let fixture @ Fixture { simulation, .. } = &Fixture::new(13);
        fixture.rebuild_operator(4);
        set_slow_links(simulation);
        fixture.restart_operator(4);
        simulation.advance_time(10 * MINUTE);
        // Without three peers, an approval succeeds only if the fetch has ended.
        crash_nodes(simulation, stopped_operators);
        assert_eq!(fixture.approve_reset(4, MINUTE), Ok(()), "{stopped_operators:?}");
    }
}

#[test]
fn withdrawal_succeeds_on_slow_links() {
    let fixture = Fixture::new(14);
    set_slow_links(&fixture.simulation);
    fixture.simulation.advance_time(MINUTE);
    assert_eq!(fixture.approve_reset(1, Duration::ZERO), Ok(()));
}

/// Rebuilds operator 1 while operator 5 is down, and moves its partitions to another node before it
/// can fetch its approval.
fn reshard_before_fetch(seed: u64) -> Fixture {
    let fixture = Fixture::new(seed);
    crash_nodes(&fixture.simulation, &[5]);
    fixture.rebuild_operator(1);
    add_node(&fixture.simulation, NodeName::new(1, 2), &[2]);
    fixture.simulation.advance_time(MINUTE);
    fixture
}

#[test]
fn approval_survives_a_resharding_of_a_rebuilt_node_that_has_yet_to_fetch_it() {
    let fixture = reshard_before_fetch(15);
    start_nodes(&fixture.simulation, &[5]);
    fixture.simulation.advance_time(2 * MINUTE);
    assert_eq!(fixture.reset_password(), "ok");
}

#[test]
fn replacement_of_an_unfetched_approval_needs_three_peers_after_a_resharding() {
    let mut fixture = reshard_before_fetch(16);
    fixture.code = fixture.simulation.scheduler.sample(RecoveryCode::generate);
    crash_nodes(&fixture.simulation, &[4]);
    let result = fixture.approve_reset_at(NodeName::new(1, 2), MINUTE);
    assert!(matches!(result, Err(Refusal::NotReady(it)) if it.contains("has taken effect")));
}

#[test]
fn rebuilt_node_that_starts_first_approves_once_three_operators_run() {
    let fixture @ Fixture { simulation, .. } = &Fixture::new(17);
    fixture.rebuild_operator(4);
    crash_nodes(simulation, &[1, 2, 3, 4, 5]);
    for operator in [4, 1, 2] {
        simulation.start(get_name(operator));
        simulation.advance_time(4 * SECOND);
    }
    assert_eq!(fixture.approve_reset(4, MINUTE), Ok(()));
}

#[test]
fn first_approval_after_a_resharding_needs_only_three_operators() {
    let fixture @ Fixture { simulation, .. } = &Fixture::new(18);
    add_node(simulation, NodeName::new(4, 2), &[2]);
    simulation.block_on(simulation.wait_until_ready());
    crash_nodes(simulation, &[3, 5]);
    assert_eq!(fixture.approve_reset_at(NodeName::new(4, 2), MINUTE), Ok(()));
}
