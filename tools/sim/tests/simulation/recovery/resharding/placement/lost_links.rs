//! A node that loses its links to its predecessors and successors must not free guesses.

use splitpass_sim::DiskImage;

use super::*;

const LINK_KEY: &[u8] = b"recovery/claimants/\0\0";
const PREDECESSOR_KEY: &[u8] = b"recovery/predecessor/\0\0";

impl Fixture {
    /// Leaves node 2 with a claim that fences node 1, and that no other node knows.
    async fn create_unannounced_claim(&self) {
        self.hide_claims(NodeName::new(1, 2));
        self.publish_move(2);
        self.simulation.sleep(MINUTE).await;
    }

    /// Node 2 then misses the next placement, so only node 1 can link it to node 3.
    async fn create_claim_of_stopped_node(&self) {
        self.create_unannounced_claim().await;
        self.simulation.crash(NodeName::new(1, 2));
    }

    async fn exhaust_guesses_at_node_3(&self) {
        self.publish_move(3);
        self.wait_until_served_by(3, 3 * MINUTE).await;
        self.exhaust_guesses().await;
    }

    /// Node 1 returns, and does not know that node 3 has succeeded it.
    async fn exhaust_guesses_without_node_1(&self) {
        self.simulation.crash(get_name(1));
        self.publish_placement(3, Some(1));
        self.wait_until_served_by(3, 3 * MINUTE).await;
        self.exhaust_guesses().await;
        self.simulation.start(get_name(1));
    }

    async fn count_freed_guesses_at_node_2(&self) -> usize {
        self.publish_move(2);
        self.simulation.network.clear_interceptor();
        if !self.simulation.is_running(NodeName::new(1, 2)) {
            self.simulation.start(NodeName::new(1, 2));
        }
        self.wait_until_served_by(2, 3 * MINUTE).await;
        self.count_freed_guesses().await
    }

    /// The real store opens with a corrupt row of [`Table::Metadata`] in this way.
    fn restart_without_row(&self, id: u16, key: &[u8]) {
        let name = NodeName::new(1, id);
        self.simulation.crash(name);
        let disk = self.simulation.get_disk(name);
        disk.corrupt_row(Table::Metadata, key);
        disk.clear_damaged_range(&disk.list_damaged_ranges()[0]).expect("the disk works");
        self.simulation.replace_disk(name, disk.copy_image(), StoreOrigin::Suspect);
        self.simulation.start(name);
    }
}

#[test]
fn link_that_is_corrupt_at_a_restart_frees_no_guess() {
    let fixture = Fixture::new();
    fixture.simulation.block_on(async {
        fixture.create_claim_of_stopped_node().await;
        fixture.exhaust_guesses_at_node_3().await;
        fixture.restart_without_row(1, LINK_KEY);
        // The next start finds an intact store.
        fixture.simulation.sleep(5 * SECOND).await;
        fixture.simulation.restart(get_name(1));
        assert_eq!(fixture.count_freed_guesses_at_node_2().await, 0);
    });
}

#[test]
fn link_that_a_rollback_loses_frees_no_guess() {
    for origin in [StoreOrigin::Suspect, StoreOrigin::Intact] {
        let fixture = Fixture::new();
        fixture.simulation.block_on(async {
            let image = fixture.simulation.get_disk(get_name(1)).copy_image();
            fixture.create_claim_of_stopped_node().await;
            fixture.exhaust_guesses_at_node_3().await;
            fixture.simulation.replace_disk(get_name(1), image, origin);
            fixture.simulation.start(get_name(1));
            assert_eq!(fixture.count_freed_guesses_at_node_2().await, 0, "{origin:?}");
        });
    }
}

#[test]
fn link_that_a_failing_disk_refuses_frees_no_guess() {
    let fixture = Fixture::new();
    let simulation = &fixture.simulation;
    simulation.block_on(async {
        fixture.create_claim_of_stopped_node().await;
        fixture.publish_move(3);
        simulation.get_disk(get_name(1)).set_failing(true);
        simulation.sleep(MINUTE).await;
        simulation.restart(get_name(1));
        fixture.exhaust_guesses_at_node_3().await;
        assert_eq!(fixture.count_freed_guesses_at_node_2().await, 0);
    });
}

#[test]
fn corrupt_row_at_a_restart_of_the_successor_frees_no_guess() {
    for key in [LINK_KEY, PREDECESSOR_KEY] {
        let fixture = Fixture::new();
        fixture.simulation.block_on(async {
            fixture.exhaust_guesses().await;
            fixture.drop_requests(is_state_request);
            fixture.publish_move(2);
            fixture.wait_until_fenced().await;
            fixture.restart_without_row(2, key);
            let key = String::from_utf8_lossy(key);
            assert_eq!(fixture.count_freed_guesses_at_node_2().await, 0, "{key}");
        });
    }
}

#[test]
fn takeover_without_a_lost_node_that_returns_frees_no_later_guess() {
    let fixture = Fixture::new();
    fixture.simulation.block_on(async {
        fixture.create_unannounced_claim().await;
        fixture.exhaust_guesses_without_node_1().await;
        assert_eq!(fixture.count_freed_guesses_at_node_2().await, 0);
    });
}

#[test]
#[should_panic(expected = "no node links node 2 to node 3")]
fn known_issue_claimant_that_misses_the_takeover_without_a_lost_node_frees_no_guess() {
    let fixture = Fixture::new();
    fixture.simulation.block_on(async {
        fixture.create_claim_of_stopped_node().await;
        fixture.exhaust_guesses_without_node_1().await;
        let freed_count = fixture.count_freed_guesses_at_node_2().await;
        assert_eq!(freed_count, 0, "no node links node 2 to node 3");
    });
}

/// Restores node `id` from `image`, and asserts that it serves within 30 minutes while node 3, which never had the
/// partition, is down. It must serve once node 3 has returned.
async fn assert_serving_without_node_3(fixture: &Fixture, id: u16, image: DiskImage) {
    let (simulation, name) = (&fixture.simulation, NodeName::new(1, id));
    simulation.crash(NodeName::new(1, 3));
    simulation.replace_disk(name, image, StoreOrigin::Suspect);
    simulation.start(name);
    simulation.network.clear_interceptor();
    let is_served = simulation.wait_until(30 * MINUTE, || fixture.is_served_by(id)).await;
    simulation.start(NodeName::new(1, 3));
    fixture.wait_until_served_by(id, 3 * MINUTE).await;
    assert!(is_served, "node {id} waits for an unrelated sibling");
}

#[test]
#[should_panic(expected = "node 1 waits for an unrelated sibling")]
fn known_issue_backup_from_during_a_move_serves_beside_a_dead_sibling() {
    let fixture = Fixture::new();
    fixture.simulation.block_on(async {
        fixture.publish_move(2);
        fixture.wait_until_served_by(2, MINUTE).await;
        fixture.simulation.sleep(MINUTE).await;
        let image = fixture.simulation.get_disk(get_name(1)).copy_image();
        fixture.publish_move(1);
        fixture.wait_until_served_by(1, MINUTE).await;
        assert_serving_without_node_3(&fixture, 1, image).await;
    });
}

#[test]
#[should_panic(expected = "node 2 waits for an unrelated sibling")]
fn known_issue_destination_that_restarts_as_suspect_serves_beside_a_dead_sibling() {
    let fixture = Fixture::new();
    fixture.simulation.block_on(async {
        fixture.drop_requests(is_state_request);
        fixture.publish_move(2);
        fixture.wait_until_fenced().await;
        let image = fixture.simulation.get_disk(NodeName::new(1, 2)).copy_image();
        assert_serving_without_node_3(&fixture, 2, image).await;
    });
}
