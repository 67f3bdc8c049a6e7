use super::*;
use crate::Timestamp;
use crate::encoding::{decode, encode};
use crate::message::Response;

const OPERATOR: OperatorIndex = OperatorIndex::ALL[0];

/// Gives the partitions from 0 to `last` to `node`.
fn build_placement(last: u16, node: u16) -> Placement {
    let range = ShardRange { first: Partition(0), last: Partition(last), node: NodeId(node) };
    Placement { moved_ranges: vec![range], ..Placement::default() }
}

fn move_partitions(fixture: &Fixture, cluster: &Cluster, last: u16) -> Cluster {
    cluster.set_placement(&fixture.keys[0], &build_placement(last, 2)).unwrap()
}

fn get_owner(cluster: &Cluster, partition: u16) -> u16 {
    cluster.get_owner(OPERATOR, Partition(partition)).id.0
}

#[test]
fn a_thousand_moves_leave_the_chain_empty_and_the_document_as_large_as_one() {
    let fixture = Fixture::new(1);
    let first = move_partitions(&fixture, &fixture.genesis, 9);
    let last = (0..1000).fold(first.clone(), |it, index| move_partitions(&fixture, &it, index / 4));
    assert_eq!(encode(last.get_document()).len(), encode(first.get_document()).len());
    assert_eq!(last.get_revision(), 0);
    assert_eq!([get_owner(&last, 249), get_owner(&last, 250)], [2, 1]);
    assert_eq!(last.get_voter(OPERATOR).id, NodeId(1));
    assert_eq!(merge(&first, &last).get_digest(), last.get_digest());
    assert!(last.merge(first.get_document()).unwrap().is_none());
}

#[test]
fn contradicting_placements_converge_without_a_fork() {
    let fixture = Fixture::new(2);
    let [first, second] = [5, 9].map(|last| move_partitions(&fixture, &fixture.genesis, last));
    let administered = fixture.add_node(&fixture.genesis, 0, 3);
    let merge_all = |clusters: [&Cluster; 3]| {
        clusters.into_iter().fold(fixture.genesis.clone(), |pinned, other| {
            pinned.check_same_branch(OPERATOR, other.get_document()).unwrap();
            let mut document = other.get_document().clone();
            pinned.attach_fork_proofs(&mut document);
            pinned.merge(&document).unwrap().unwrap_or(pinned)
        })
    };
    let merged = merge_all([&first, &second, &administered]);
    assert_eq!(merged.get_document(), merge_all([&administered, &second, &first]).get_document());
    assert!(!merged.get_operator(OPERATOR).is_forked());
    assert_eq!((get_owner(&merged, 0), merged.get_revision()), (2, 1));
}

#[test]
fn a_new_shard_map_ends_the_placement() {
    let fixture = Fixture::new(3);
    let moved = move_partitions(&fixture, &fixture.genesis, 9);
    let change = OperatorChange::SetShardMap(ShardMap::distribute(
        Settings::default().partition_count,
        &[NodeId(1)],
    ));
    let resharded = moved.change_own_entry(&fixture.keys[0], change).unwrap();
    assert_eq!(resharded.get_operator(OPERATOR).get_placement(), None);
    assert!(resharded.merge(moved.get_document()).unwrap().is_none());
    assert_eq!(merge(&moved, &resharded).get_digest(), resharded.get_digest());
}

#[test]
fn a_rotation_keeps_the_placement_and_the_retired_key_signs_no_other() {
    let mut fixture = Fixture::new(4);
    let moved = move_partitions(&fixture, &fixture.genesis, 9);
    let stolen = (0..5).fold(moved.clone(), |it, _| move_partitions(&fixture, &it, 99));
    let rotated = fixture.rotate_keys(&moved, 0);
    assert_eq!([get_owner(&rotated, 9), get_owner(&rotated, 10)], [2, 1]);
    assert_eq!(merge(&stolen, &rotated).get_digest(), rotated.get_digest());
    let genesis = fixture.genesis.clone();
    let rotated = fixture.rotate_keys(&genesis, 1);
    let mut fixture = Fixture::new(4);
    let stolen = genesis.set_placement(&fixture.keys[1], &build_placement(9, 2)).unwrap();
    assert!(rotated.merge(stolen.get_document()).unwrap().is_none());
    assert!(fixture.rotate_keys(&genesis, 0).merge(stolen.get_document()).unwrap().is_some());
}

#[test]
fn forged_and_malformed_placements_are_ignored() {
    let fixture = Fixture::new(5);
    let valid = move_partitions(&fixture, &fixture.genesis, 9).get_document().placements[0].clone();
    let with_ranges = |ranges: &[(u16, u16, u16)]| {
        let ranges = ranges.iter().map(|&(first, last, node)| ShardRange {
            first: Partition(first),
            last: Partition(last),
            node: NodeId(node),
        });
        let change = OperatorChange::SetShardMap(ShardMap(ranges.collect()));
        OperatorUpdate { change, ..valid.update.clone() }
    };
    let sign = |ranges: &[_]| fixture.sign(&fixture.genesis, with_ranges(ranges), &[0]);
    let is_adopted = |signed| {
        let document =
            ClusterDocument { placements: vec![signed], ..fixture.genesis.get_document().clone() };
        let is_merged = fixture.genesis.merge(&document).unwrap().is_some();
        assert_eq!(Cluster::verify(document).unwrap().placement_tag != 0, is_merged);
        is_merged
    };
    let list_ranges = |count| Vec::from_iter((0..count).map(|it| (it, it, 2)).chain([(0, 0, 0)]));
    assert!(is_adopted(sign(&list_ranges(MAX_PLACEMENT_RANGE_COUNT as u16))));
    for signed in [
        sign(&list_ranges(MAX_PLACEMENT_RANGE_COUNT as u16 + 1)),
        sign(&[(0, 9, 2)]),
        sign(&[(9, 0, 2), (0, 0, 0)]),
        sign(&[(0, u16::MAX, 2), (0, 0, 0)]),
        sign(&[(0, 0, 0), (0, 9, 2), (9, 10, 2)]),
        fixture.sign(&fixture.genesis, valid.update.clone(), &[1]),
        fixture.sign(&fixture.genesis, valid.update.clone(), &[]),
        SignedUpdate { update: with_ranges(&[(0, 8, 2), (0, 0, 0)]), ..valid.clone() },
    ] {
        assert!(!is_adopted(signed.clone()), "{signed:?}");
    }
    assert!(merge_update(&fixture.genesis, valid).is_err());
}

#[test]
fn the_range_of_a_removed_node_returns_to_its_base_owner() {
    let fixture = Fixture::new(6);
    let added = fixture.add_node(&fixture.genesis, 0, 3);
    let moved = added.set_placement(&fixture.keys[0], &build_placement(9, 3)).unwrap();
    let removed = moved.change_own_entry(&fixture.keys[0], OperatorChange::RemoveNode(NodeId(3)));
    assert_eq!([get_owner(&moved, 0), get_owner(&removed.unwrap(), 0)], [3, 1]);
}

#[test]
fn a_client_adopts_a_placement_that_three_operators_hold_and_keeps_it() {
    let fixture = Fixture::new(7);
    let (old, new) = (&fixture.genesis, &move_partitions(&fixture, &fixture.genesis, 9));
    let follow = |pinned: &Cluster, reports: [&Cluster; OPERATOR_COUNT]| {
        let next = pinned.follow_reports(&Reports(reports.map(Some)), &[0; OPERATOR_COUNT]);
        next.map(|it| *it.get_digest())
    };
    assert_eq!(follow(old, [new, new, old, old, old]), None);
    assert_eq!(follow(old, [new, new, new, old, old]), Some(*new.get_digest()));
    assert_eq!(follow(new, [old; OPERATOR_COUNT]), None);
}

#[test]
fn placements_survive_every_encoding_and_five_of_the_largest_fit_the_pages() {
    let fixture = Fixture::new(8);
    let build_range =
        |index| ShardRange { first: Partition(index), last: Partition(index), node: NodeId(2) };
    let ranges = Vec::from_iter((0..MAX_PLACEMENT_RANGE_COUNT as u16 / 2).map(build_range));
    let placement = Placement { moved_ranges: ranges.clone(), lost_ranges: ranges, loss_time_s: 7 };
    let cluster = (fixture.keys.iter())
        .fold(fixture.genesis.clone(), |it, keys| it.set_placement(keys, &placement).unwrap());
    let document = cluster.get_document();
    assert_eq!(decode(&encode(document)).as_ref(), Ok(document));
    let parsed = Cluster::from_json(&document.to_json()).unwrap();
    assert_eq!(parsed.get_operator(OPERATOR).get_placement(), Some(placement));
    assert_eq!(parsed.get_digest(), cluster.get_digest());
    let lengths = fixture.genesis.get_document().get_chain_lengths();
    let pages = (0..MAX_UPDATES_PAGE_COUNT as u8)
        .map(|page_index| cluster.build_updates_page(&UpdatesRequest { lengths, page_index }));
    let pages: Vec<_> = pages.map(Option::unwrap).collect();
    assert_eq!(fixture.genesis.apply_updates(&pages).as_ref(), Some(document));
}

#[test]
fn a_reply_names_the_chains_alone_to_a_client_that_knows_no_placements() {
    let fixture = Fixture::new(9);
    let cluster = move_partitions(&fixture, &fixture.genesis, 9);
    let reply = cluster.build_reply(Timestamp(1), Ok(Response::Done));
    assert_eq!(reply.cluster_digest, *fixture.genesis.get_digest());
    assert_ne!(reply.cluster_digest, *cluster.get_digest());
    assert_eq!(
        (&reply.get_cluster_digest(), reply.get_cluster_revision()),
        (cluster.get_digest(), 0)
    );
}
