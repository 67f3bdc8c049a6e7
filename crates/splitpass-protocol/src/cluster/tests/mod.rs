use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

use super::*;

mod forks;
mod placements;
mod updates;

struct Fixture {
    genesis: Cluster,
    keys: [OperatorKeys; OPERATOR_COUNT],
    rng: ChaCha20Rng,
}

impl Fixture {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(seed);
        let generated = generate_cluster(Settings::default(), [2; _], &mut rng).unwrap();
        let keys = generated.keys.map(|keys| (*keys).clone());
        Self { genesis: (*generated.cluster).clone(), keys, rng }
    }

    fn build_replacement(&mut self, cluster: &Cluster, offset: usize) -> OperatorUpdate {
        let mut entry = cluster.get_document().genesis.operators[offset].clone();
        entry.keys = EpochKeys::generate(&mut self.rng).build_public_keys(vec![9]);
        cluster.propose_operator_change(OperatorIndex::ALL[offset], OperatorChange::Replace(entry))
    }

    fn sign<T: Signable>(
        &self,
        cluster: &Cluster,
        update: T,
        offsets: &[usize],
    ) -> SignedUpdate<T> {
        let signatures = offsets.iter().map(|&offset| self.keys[offset].sign(cluster, &update));
        SignedUpdate { signatures: signatures.collect(), update }
    }

    fn sign_guess_limit(
        &self,
        cluster: &Cluster,
        guess_limit: u32,
    ) -> SignedUpdate<SettingsUpdate> {
        let settings = Settings { guess_limit, ..Settings::default() };
        self.sign(cluster, cluster.propose_settings(settings), &[0, 1, 2])
    }

    /// Adds, activates and retires: afterwards only a new epoch of the operator is accepted.
    fn rotate_keys(&mut self, cluster: &Cluster, offset: usize) -> Cluster {
        let epoch_keys = EpochKeys::generate(&mut self.rng);
        let key_epoch = self.keys[offset].get_newest_key_epoch() + 1;
        let changes = [
            OperatorChange::AddKeys(epoch_keys.build_public_keys(vec![9])),
            OperatorChange::ActivateKeys(key_epoch),
            OperatorChange::RetireKeysBefore(key_epoch),
        ];
        self.keys[offset] = self.keys[offset].with_epoch(key_epoch, epoch_keys);
        changes.into_iter().fold(cluster.clone(), |cluster, change| {
            cluster.change_own_entry(&self.keys[offset], change).unwrap()
        })
    }

    fn add_node(&self, cluster: &Cluster, offset: usize, id: u16) -> Cluster {
        let node = NodeAddress::build_placeholder(OperatorIndex::ALL[offset], NodeId(id));
        cluster.change_own_entry(&self.keys[offset], OperatorChange::PutNodes(vec![node])).unwrap()
    }
}

/// Merges an update the way it would arrive from the network, without the checks of `append_*`.
fn merge_update(
    cluster: &Cluster,
    signed: SignedUpdate<OperatorUpdate>,
) -> Result<Option<Cluster>, ClusterError> {
    let mut document = cluster.get_document().clone();
    document.operator_updates[signed.update.operator.to_offset()].push(signed);
    cluster.merge(&document)
}

fn merge(pinned: &Cluster, other: &Cluster) -> Cluster {
    pinned.merge(other.get_document()).unwrap().unwrap()
}

#[test]
fn two_operators_cannot_change_another_entry() {
    let mut fixture = Fixture::new(1);
    let cluster = fixture.genesis.clone();
    let replacement = fixture.build_replacement(&cluster, 4);
    let OperatorChange::Replace(entry) = replacement.change.clone() else { unreachable!() };
    let addition = OperatorUpdate { change: OperatorChange::AddKeys(entry.keys), ..replacement };
    for update in [&replacement, &addition] {
        for offsets in [&[][..], &[0], &[0, 1], &[0, 1, 0], &[0, 0, 0]] {
            let signed = fixture.sign(&cluster, update.clone(), offsets);
            assert!(merge_update(&cluster, signed).is_err(), "{offsets:?}");
        }
    }
    for (update, offsets) in [(&replacement, &[0, 1, 1][..]), (&addition, &[0])] {
        let mut signed = fixture.sign(&cluster, update.clone(), offsets);
        signed.signatures.last_mut().unwrap().operator = OperatorIndex::ALL[4];
        let expected = SignatureError::Invalid(OperatorIndex::ALL[4]).into();
        assert_eq!(merge_update(&cluster, signed).unwrap_err(), expected);
    }
    let merged = merge_update(&cluster, fixture.sign(&cluster, replacement, &[0, 1, 2]));
    assert_eq!(merged.unwrap().unwrap().get_key_epochs(), [0, 0, 0, 0, 10_000]);
    assert!(merge_update(&cluster, fixture.sign(&cluster, addition, &[4])).unwrap().is_some());
}

#[test]
fn two_key_epochs_of_one_operator_count_once() {
    let mut fixture = Fixture::new(2);
    let genesis = fixture.genesis.clone();
    let mut signed = fixture.sign_guess_limit(&genesis, 999);
    let rotated = fixture.rotate_keys(&genesis, 0);
    signed.signatures[2] = fixture.keys[0].sign(&rotated, &signed.update);
    let mut document = rotated.get_document().clone();
    document.settings_updates.push(signed);
    let expected = SignatureError::DuplicateSigner(OperatorIndex::ALL[0]).into();
    assert_eq!(genesis.merge(&document).unwrap().unwrap().get_digest(), rotated.get_digest());
    assert_eq!(Cluster::verify(document).unwrap_err(), expected);
}

#[test]
fn settings_need_three_operators_and_keep_their_fixed_values() {
    let fixture = Fixture::new(3);
    let cluster = &fixture.genesis;
    let mut signed = fixture.sign_guess_limit(cluster, 20);
    assert_eq!(cluster.append_settings_update(signed.clone()).unwrap().settings.guess_limit, 20);
    signed.signatures.pop();
    let error = cluster.append_settings_update(signed).unwrap_err();
    assert!(matches!(error, ClusterError::Unauthorized { .. }), "{error}");
    let argon2_profiles = vec![splitpass_crypto::Argon2Profile::MINIMAL];
    for (settings, key) in [
        (Settings { partition_count: 2, ..Settings::default() }, "partition_count"),
        (Settings { guess_window_s: 2, ..Settings::default() }, "guess_window_s"),
        (Settings { argon2_profiles, ..Settings::default() }, "argon2_profiles"),
    ] {
        let signed = fixture.sign(cluster, cluster.propose_settings(settings), &[0, 1, 2]);
        assert!(cluster.append_settings_update(signed).unwrap_err().to_string().contains(key));
    }
}

#[test]
fn a_substituted_genesis_is_refused() {
    let (cluster, other) = (Fixture::new(4).genesis, Fixture::new(5).genesis);
    let mut document = cluster.get_document().clone();
    let sealing_key = other.operators[1].get_current_keys().sealing_key;
    document.genesis.operators[1].keys.sealing_key = sealing_key;
    assert!(matches!(cluster.merge(&document), Err(ClusterError::DifferentCluster { .. })));
}

#[test]
fn concurrent_updates_merge_in_any_order_and_nothing_rolls_back() {
    let mut fixture = Fixture::new(6);
    let genesis = fixture.genesis.clone();
    let (first, second) = (fixture.rotate_keys(&genesis, 0), fixture.add_node(&genesis, 1, 3));
    let merged = merge(&first, &second);
    assert_eq!(merged.get_digest(), merge(&second, &first).get_digest());
    assert_eq!(merged.get_revision(), 4);
    for older in [&genesis, &first, &second, &merged] {
        assert!(merged.merge(older.get_document()).unwrap().is_none());
    }
}

#[test]
fn updates_cannot_be_replayed_or_skipped() {
    let fixture = Fixture::new(7);
    let first = fixture.add_node(&fixture.genesis, 0, 3);
    let chain = fixture.add_node(&first, 0, 4).document.operator_updates[0].clone();
    for (cluster, signed) in [(&first, &chain[0]), (&fixture.genesis, &chain[1])] {
        let error = merge_update(cluster, signed.clone()).unwrap_err();
        assert!(matches!(error, ClusterError::WrongPredecessor(_)), "{error}");
    }
}

#[test]
fn a_fork_is_refused_and_does_not_block_other_chains() {
    let fixture = Fixture::new(8);
    let pinned = fixture.add_node(&fixture.genesis, 0, 3);
    let fork = fixture.add_node(&fixture.add_node(&fixture.genesis, 0, 4), 0, 5);
    assert!(matches!(pinned.merge(fork.get_document()), Err(ClusterError::Fork(_))));
    let merged = merge(&pinned, &fixture.add_node(&fork, 1, 3));
    assert_eq!(merged.operators.each_ref().map(|entry| entry.iter_nodes().len()), [3, 3, 2, 2, 2]);
}

#[test]
fn three_operators_override_a_stolen_key_that_stays_ahead() {
    let mut fixture = Fixture::new(9);
    let genesis = fixture.genesis.clone();
    let replacement = fixture.build_replacement(&genesis, 4);
    let signed = fixture.sign(&genesis, replacement, &[0, 1, 2]);
    let moved = fixture.add_node(&genesis, 4, 3);
    let replaced = moved.append_operator_update(signed).unwrap();
    // A client may have pinned a branch with keys that no honest node has seen.
    for hijacked in [fixture.rotate_keys(&moved, 4), moved] {
        assert_eq!(merge(&hijacked, &replaced).operators[4].head, replaced.operators[4].head);
        assert!(replaced.get_revision() > hijacked.get_revision());
        let merged = replaced.merge(hijacked.get_document()).ok().flatten();
        assert!(merged.is_none_or(|it| it.operators[4].head == replaced.operators[4].head));
    }
    assert!(fixture.keys[4].validate(&replaced).is_err());
}

#[test]
fn a_full_chain_can_still_be_replaced() {
    let mut fixture = Fixture::new(10);
    let mut cluster = fixture.genesis.clone();
    for node_count in [4000, 400, 40, 4, 1] {
        let build_node = |id| NodeAddress::build_placeholder(OperatorIndex::ALL[4], NodeId(id));
        let change = OperatorChange::PutNodes((1..=node_count).map(build_node).collect());
        while let Ok(next) = cluster.change_own_entry(&fixture.keys[4], change.clone()) {
            cluster = next;
        }
    }
    let replacement = fixture.build_replacement(&cluster, 4);
    cluster.append_operator_update(fixture.sign(&cluster, replacement, &[0, 1, 2])).unwrap();
}

#[test]
fn a_replacement_of_a_full_chain_leaves_its_successor_room() {
    let mut fixture = Fixture::new(19);
    let operator = OperatorIndex::ALL[4];
    let mut cluster = fixture.rotate_keys(&fixture.genesis.clone(), 4);
    assert_eq!(cluster.find_common_link(operator, []), cluster.operators[4].head);
    let build_change = |node_count| {
        let build_node = |id| NodeAddress::build_placeholder(operator, NodeId(id));
        OperatorChange::PutNodes((1..=node_count).map(build_node).collect())
    };
    for node_count in [4000, 400, 40, 4, 1] {
        while let Ok(next) = cluster.change_own_entry(&fixture.keys[4], build_change(node_count)) {
            cluster = next;
        }
    }
    let epoch_keys = EpochKeys::generate(&mut fixture.rng);
    let mut entry = cluster.get_document().genesis.operators[4].clone();
    entry.keys = epoch_keys.build_public_keys(vec![9]);
    let (predecessor, change) =
        (cluster.find_common_link(operator, []), OperatorChange::Replace(entry));
    let signed =
        fixture.sign(&cluster, OperatorUpdate { operator, predecessor, change }, &[0, 1, 2]);
    let replaced = cluster.append_operator_update(signed).unwrap();
    assert_eq!(replaced.operators[4].count_forked_keys(), 0);
    let keys = fixture.keys[4].with_epoch(10_000, epoch_keys);
    replaced.change_own_entry(&keys, build_change(400)).unwrap();
}

#[test]
fn an_operator_lists_at_most_4096_nodes() {
    let fixture = Fixture::new(18);
    let build_node = |id| NodeAddress::build_placeholder(OperatorIndex::ALL[0], NodeId(id));
    let put_nodes = |cluster: &Cluster, ids: std::ops::RangeInclusive<u16>| {
        let change = OperatorChange::PutNodes(ids.map(build_node).collect());
        cluster.change_own_entry(&fixture.keys[0], change)
    };
    let error =
        put_nodes(&put_nodes(&fixture.genesis, 1..=4096).unwrap(), 4097..=4097).unwrap_err();
    assert!(error.to_string().contains("more than 4096 nodes"), "{error}");
}

#[test]
fn retired_keys_sign_nothing_new() {
    let mut fixture = Fixture::new(11);
    let genesis = fixture.genesis.clone();
    let replacement = fixture.build_replacement(&genesis, 4);
    let replacement = fixture.sign(&genesis, replacement, &[0, 1, 2]);
    let old_settings = fixture.sign_guess_limit(&genesis, 999);
    let old_keys = fixture.keys[0].clone();
    let rotated = fixture.rotate_keys(&genesis, 0);
    let expected = SignatureError::RetiredKeyEpoch(OperatorIndex::ALL[0], 0);

    assert_eq!(merge_update(&rotated, replacement).unwrap_err(), expected.into());
    assert!(rotated.change_own_entry(&old_keys, OperatorChange::PutNodes(Vec::new())).is_err());
    let SignedUpdate { update, signatures } = &old_settings;
    assert_eq!(rotated.verify_signature(update, &signatures[0], KeyPolicy::Active), Err(expected));
    assert_eq!(rotated.verify_signature(update, &signatures[0], KeyPolicy::Historical), Ok(()));
    let changed = genesis.append_settings_update(old_settings).unwrap();
    assert_eq!(rotated.merge(changed.get_document()).unwrap_err(), expected.into());

    // Three current keys vouch for the earlier update by signing the next.
    let changed = merge(&changed, &rotated);
    let changed = changed.append_settings_update(fixture.sign_guess_limit(&changed, 20)).unwrap();
    assert_eq!(merge(&rotated, &changed).get_digest(), changed.get_digest());
}

#[test]
fn a_node_that_owns_partitions_cannot_be_removed() {
    let fixture = Fixture::new(12);
    let change = OperatorChange::RemoveNode(NodeId(2));
    let error = fixture.genesis.change_own_entry(&fixture.keys[0], change).unwrap_err();
    assert!(error.to_string().contains("unlisted node 2"), "{error}");
}

#[test]
fn json_loads_with_byte_order_mark_and_crlf_and_errors_name_the_cause() {
    let mut fixture = Fixture::new(13);
    let cluster = fixture.rotate_keys(&fixture.genesis.clone(), 2);
    let text = cluster.get_document().to_json();
    let loaded = Cluster::from_json(&format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    assert_eq!(loaded.get_digest(), cluster.get_digest());
    for (from, to, expected) in [
        ("guess_limit", "guess_limt", "guess_limt"),
        ("\"format_version\": 2", "\"format_version\": 3", "unknown format_version 3"),
        ("\"guess_limit\": 12", "\"guess_limit\": 99", "the file was edited"),
        ("\"activate_keys\": 1", "\"activate_keys\": 2", "not validly signed"),
    ] {
        let message = Cluster::from_json(&text.replace(from, to)).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn the_key_file_keeps_only_the_sealing_key_of_a_retired_epoch() {
    let mut fixture = Fixture::new(14);
    let cluster = fixture.rotate_keys(&fixture.genesis.clone(), 0);
    let old_keys = fixture.keys[0].get_epoch(0).unwrap();
    let text = fixture.keys[0].without_retired_keys(&cluster).unwrap().to_file_text();
    assert!(!text.contains(&hex::encode(old_keys.signing_key.expose_seed())));
    assert!(!text.contains(&hex::encode(old_keys.exchange_key.expose_seed())));
    let keys = OperatorKeys::from_file_text(&text).unwrap();
    keys.validate(&cluster).unwrap();
    let sealing_key = keys.get_sealing_key(0).unwrap();
    assert_eq!(sealing_key.get_public_key(), old_keys.sealing_key.get_public_key());
    assert_eq!(keys.get_storage_key(), fixture.keys[0].get_storage_key());
}

#[test]
fn an_error_in_a_key_file_does_not_quote_the_key() {
    let secret = "ab".repeat(32);
    for text in [format!(r#"{{"format_version": "{secret}"}}"#), format!(r#""{secret}""#)] {
        let message = parse_application_key(&text).unwrap_err().to_string();
        assert!(!message.contains(&secret) && message.contains("line 1"), "{message}");
    }
}

#[test]
fn rebalancing_is_even_minimal_and_idempotent() {
    let list_ids = |ids: std::ops::RangeInclusive<u16>| ids.map(NodeId).collect::<Vec<_>>();
    let mut map = ShardMap::distribute(1024, &list_ids(1..=4));
    for ids in [1..=6, 1..=7, 3..=7, 5..=200, 7..=7].map(list_ids) {
        let next = map.rebalance(&ids);
        next.validate(1024).unwrap();
        let mut gained_count = 0;
        for &id in &ids {
            let size = next.list_partitions(id).len();
            assert!((1024 / ids.len()..=1024usize.div_ceil(ids.len())).contains(&size));
            gained_count += size.saturating_sub(map.list_partitions(id).len());
        }
        let moved = map.iter_owners().zip(next.iter_owners()).filter(|(old, new)| old != new);
        assert_eq!(moved.count(), gained_count);
        assert_eq!(next.rebalance(&ids), next);
        map = next;
    }
}

/// No client could seal a share to such a key, so nobody could register or change a password.
#[test]
fn a_sealing_key_of_small_order_is_refused() {
    let mut fixture = Fixture::new(15);
    let order_8 = "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800";
    for sealing_key in [&"00".repeat(32), &format!("ec{}7f", "ff".repeat(30)), order_8] {
        let mut keys = EpochKeys::generate(&mut fixture.rng).build_public_keys(vec![9]);
        keys.sealing_key = sealing_key.parse().unwrap();
        let change = OperatorChange::AddKeys(keys);
        let error = fixture.genesis.change_own_entry(&fixture.keys[0], change).unwrap_err();
        assert!(error.to_string().contains("sealing_key"), "{error}");
    }
}

#[test]
fn unequal_contributions_give_unequal_fingerprints() {
    let mut fixture = Fixture::new(17);
    let mut contribute = |operator: OperatorIndex| {
        let keys = fixture.keys[operator.to_offset()].get_epoch(0).unwrap();
        EnumerationContribution::generate(&fixture.genesis, operator, keys, &mut fixture.rng)
            .unwrap()
    };
    let contributions = OperatorIndex::ALL.map(&mut contribute);
    let mut unequal = contributions.clone();
    unequal[4] = contribute(OperatorIndex::ALL[4]);
    let compute_fingerprint = |offset: usize, contributions: &[_]| {
        let (operator, keys) =
            (OperatorIndex::ALL[offset], fixture.keys[offset].get_epoch(0).unwrap());
        let key = combine_contributions(&fixture.genesis, operator, keys, contributions).unwrap();
        let keys = OperatorKeys::new(operator, [(0, keys.clone())].into(), key.clone(), key);
        keys.unwrap().compute_enumeration_fingerprint()
    };
    assert_eq!(compute_fingerprint(0, &contributions), compute_fingerprint(1, &contributions));
    assert_ne!(compute_fingerprint(0, &contributions), compute_fingerprint(1, &unequal));
}

#[test]
fn relay_range_is_uniform_and_depends_only_on_the_owners() {
    let cluster = Fixture::new(1).genesis;
    let last_index = cluster.get_settings().partition_count - 1;
    for (indices, first_range) in [([0, last_index / 2], 0), ([last_index / 2 + 1, last_index], 8)]
    {
        for random in 0..=u16::MAX {
            let ranges = indices.map(|index| cluster.select_relay_range(Partition(index), random));
            assert_eq!(ranges, [first_range + (random >> 13) as u8; 2]);
        }
    }
}
