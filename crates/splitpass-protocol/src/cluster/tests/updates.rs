use super::*;

fn fetch_pages(sender: &Cluster, receiver: &Cluster) -> Option<Vec<UpdatesPage>> {
    let lengths = receiver.get_document().get_chain_lengths();
    let fetch_page =
        |page_index| sender.build_updates_page(&UpdatesRequest { lengths, page_index });
    (0..fetch_page(0)?.page_count).map(fetch_page).collect()
}

fn transfer_updates(sender: &Cluster, receiver: &Cluster) -> Option<ClusterDocument> {
    receiver.apply_updates(&fetch_pages(sender, receiver).unwrap())
}

#[test]
fn updates_rebuild_an_older_a_newer_or_a_concurrent_document() {
    let mut fixture = Fixture::new(1);
    let genesis = fixture.genesis.clone();
    let with_node = fixture.add_node(&genesis, 0, 7);
    let with_settings =
        with_node.append_settings_update(fixture.sign_guess_limit(&with_node, 9)).unwrap();
    let rotated = fixture.rotate_keys(&genesis, 3);
    let clusters = [&genesis, &with_node, &with_settings, &rotated];
    for sender in clusters {
        for receiver in clusters {
            assert_eq!(transfer_updates(sender, receiver).as_ref(), Some(sender.get_document()));
        }
    }
    assert_eq!(fetch_pages(&rotated, &rotated).unwrap()[0].bytes.len(), 84);
}

#[test]
fn updates_do_not_apply_to_a_fork_or_to_another_cluster() {
    let fixture = Fixture::new(1);
    let [left, right] = [7, 8].map(|id| fixture.add_node(&fixture.genesis, 0, id));
    let longer_left = fixture.add_node(&left, 0, 9);
    for (sender, receiver) in [(&left, &right), (&longer_left, &right), (&right, &longer_left)] {
        assert_eq!(transfer_updates(sender, receiver), None);
    }
    assert_eq!(transfer_updates(&fixture.genesis, &Fixture::new(2).genesis), None);

    assert_eq!(fixture.genesis.apply_updates(&fetch_pages(&longer_left, &left).unwrap()), None);
}

#[test]
fn large_updates_take_pages_that_apply_only_together() {
    let fixture = Fixture::new(1);
    let add_nodes = |cluster: &Cluster, ids: std::ops::Range<u16>| {
        ids.fold(cluster.clone(), |cluster, id| fixture.add_node(&cluster, 0, id))
    };
    let (genesis, older) = (&fixture.genesis, add_nodes(&fixture.genesis, 10..25));
    let newer = add_nodes(&older, 25..26);
    let [older_pages, mut pages] = [&older, &newer].map(|it| fetch_pages(it, genesis).unwrap());
    assert!(pages.len() > 2);
    assert_eq!(genesis.apply_updates(&pages).as_ref(), Some(newer.get_document()));
    assert_eq!(genesis.apply_updates(&pages[..2]), None);
    pages[1] = older_pages[1].clone();
    assert_eq!(genesis.apply_updates(&pages), None);
    assert_eq!(fetch_pages(&add_nodes(&newer, 26..120), genesis), None);
}
