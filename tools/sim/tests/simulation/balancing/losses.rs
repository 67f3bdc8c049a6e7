//! A placement that competes with a loss must not permit a second loss in the guess window.

use super::*;

impl Fixture {
    /// Has a balancer replace node 1 of operator 1. Returns that balancer.
    async fn replace_first_node(&self) -> SimulatedBalancer<'_> {
        let mut balancer = self.create_balancer(1, Host::Client);
        self.simulation.sleep(10 * SECOND).await;
        self.simulation.crash(get_name(1));
        loop {
            let plan = balancer.plan_round().await;
            if balancer.publish_plan(&plan).await {
                self.wait_until(MINUTE, || self.is_served_by(1, 2)).await;
                return balancer;
            }
        }
    }

    /// Gives node 2 the third of three placements that a balancer has signed without news of the loss.
    fn publish_competing_placement(&self, placement: &Placement) {
        let keys = self.simulation.get_keys(get_operator(1));
        let cluster = (0..3).fold((*self.simulation.get_cluster()).clone(), |cluster, _| {
            cluster.set_placement(&keys, placement).unwrap()
        });
        let node = self.simulation.get_node(NodeName::new(1, 2));
        node.update_cluster(cluster.get_document()).unwrap();
    }

    fn get_placement(&self) -> Placement {
        self.get_node_cluster(1, 2).get_operator(get_operator(1)).get_placement().unwrap()
    }
}

#[test]
fn loss_prevails_over_more_placements_of_another_balancer() {
    let fixture = Fixture::new(1);
    fixture.run_with_balancers(&[], async {
        drop(fixture.replace_first_node().await);
        fixture.publish_competing_placement(&Placement::default());
        assert_eq!(fixture.get_placement().get_lost_node(MOVED_PARTITION), Some(NodeId(1)));
    });
}

#[test]
fn balancer_restores_the_loss_that_a_later_loss_has_displaced_until_it_expires() {
    let fixture = Fixture::new(2);
    fixture.run_with_balancers(&[], async {
        let balancer = fixture.replace_first_node().await;
        let Placement { moved_ranges, loss_time_s, .. } = fixture.get_placement();
        let range = ShardRange { first: Partition(0), last: Partition(0), node: NodeId(1) };
        fixture.publish_competing_placement(&Placement {
            moved_ranges,
            lost_ranges: vec![range],
            loss_time_s: loss_time_s + 1,
        });
        assert_eq!(fixture.get_placement().get_lost_node(MOVED_PARTITION), None);
        let check_placements = async {
            fixture.simulation.sleep(10 * SECOND).await;
            assert_eq!(fixture.get_placement().get_lost_node(MOVED_PARTITION), Some(NodeId(1)));
            fixture.simulation.start(get_name(1));
            fixture.simulation.sleep(55 * MINUTE).await;
            assert!(!fixture.is_served_by(1, 1));
            fixture.wait_until(15 * MINUTE, || fixture.is_served_by(1, 1)).await;
            assert_eq!(fixture.get_placement().lost_ranges, []);
        };
        select(check_placements.boxed_local(), balancer.watch_nodes().boxed_local()).await;
    });
}
