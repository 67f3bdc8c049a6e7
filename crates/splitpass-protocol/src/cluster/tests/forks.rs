//! Keys on forked chains. The fifth operator forks.

use super::super::fork::MAX_FORKED_KEY_COUNT;
use super::*;

type Statement = SignedUpdate<SettingsUpdate>;

impl Fixture {
    /// Returns a branch with `rotation_count` rotations, and a statement under its last key.
    fn build_branch(&mut self, rotation_count: usize) -> (Cluster, Statement) {
        let (mut branch, genesis_keys) = (self.genesis.clone(), self.keys[4].clone());
        for _ in 0..rotation_count {
            branch = self.rotate_keys(&branch, 4);
        }
        let settings = Settings { guess_limit: 20, ..Settings::default() };
        let statement = self.sign(&branch, branch.propose_settings(settings), &[0, 1, 4]);
        self.keys[4] = genesis_keys;
        (branch, statement)
    }

    fn replace_entry(&mut self, cluster: &Cluster) -> Cluster {
        let replacement = self.build_replacement(&self.genesis.clone(), 4);
        cluster.append_operator_update(self.sign(cluster, replacement, &[0, 1, 2])).unwrap()
    }
}

fn is_valid(cluster: &Cluster, statement: &Statement, policy: KeyPolicy) -> bool {
    cluster.verify_distinct_signatures(&statement.update, &statement.signatures, policy).is_ok()
}

fn corrupt_signature(statement: &Statement, index: usize) -> Statement {
    let mut statement = statement.clone();
    statement.signatures[index].signature.0[0] ^= 1;
    statement
}

#[test]
fn stored_signatures_of_both_branches_verify_before_and_after_the_replacement() {
    let mut fixture = Fixture::new(20);
    let ((first, first_statement), (second, second_statement)) =
        (fixture.build_branch(1), fixture.build_branch(2));
    assert!(!is_valid(&first, &second_statement, KeyPolicy::Historical));
    let (first, second) = (merge(&first, &second), merge(&second, &first));
    assert!(!is_valid(&first, &second_statement, KeyPolicy::Active));
    assert!(!is_valid(&first, &second_statement, KeyPolicy::Listed));
    assert!(matches!(first.merge(second.get_document()), Err(ClusterError::Fork(_))));

    let replaced = fixture.replace_entry(&first);
    assert_eq!(merge(&second, &replaced).get_digest(), replaced.get_digest());
    let loaded = Cluster::from_json(&replaced.get_document().to_json()).unwrap();
    for cluster in [&first, &second, &replaced, &loaded, &merge(&fixture.genesis, &replaced)] {
        for statement in [&first_statement, &second_statement] {
            assert!(is_valid(cluster, statement, KeyPolicy::Historical));
            assert!(!is_valid(cluster, &corrupt_signature(statement, 2), KeyPolicy::Historical));
        }
    }
    // Otherwise no login would refresh a credential that is sealed to a forked key.
    assert!(replaced.get_key_epochs()[4] > second.get_key_epochs()[4]);
}

#[test]
fn a_replacement_follows_the_last_link_that_all_branches_share() {
    let mut fixture = Fixture::new(21);
    let common = fixture.add_node(&fixture.genesis, 4, 3);
    let (first, second) = (fixture.add_node(&common, 4, 4), fixture.add_node(&common, 4, 5));
    let find_link =
        |cluster: &Cluster, other| cluster.find_common_link(OperatorIndex::ALL[4], [other]);
    assert_eq!(find_link(&first, &second), common.operators[4].head);
    assert_eq!(find_link(&first, &common), first.operators[4].head);
    let replaced = fixture.replace_entry(&first);
    assert_eq!(find_link(&replaced, &second), replaced.operators[4].head);
}

#[test]
fn a_replaced_operator_adopts_the_sealing_keys_of_its_superseded_rotations() {
    let mut fixture = Fixture::new(26);
    let (genesis, last_epoch) = (fixture.genesis.clone(), MAX_FORKED_KEY_COUNT as u32 + 1);
    let mut keys = fixture.keys[4].clone();
    let rotated = (0..last_epoch).fold(genesis, |cluster, _| fixture.rotate_keys(&cluster, 4));
    let replaced = fixture.replace_entry(&rotated);

    assert_eq!(keys.adopt_sealing_keys(&fixture.keys[3], &replaced), 0);
    assert_eq!(keys.adopt_sealing_keys(&Fixture::new(27).keys[4], &replaced), 0);
    keys.adopt_sealing_keys(&fixture.keys[4], &replaced);
    for key_epoch in 0..=last_epoch {
        let expected = rotated.operators[4].get_keys(key_epoch, KeyPolicy::Listed).unwrap();
        let actual = keys.get_sealing_key(key_epoch).map(|key| key.get_public_key());
        assert_eq!(actual, Some(expected.sealing_key), "key epoch {key_epoch}");
    }
}

#[test]
fn other_operators_cannot_add_a_forked_key() {
    let mut fixture = Fixture::new(22);
    let keys = EpochKeys::generate(&mut fixture.rng).build_public_keys(vec![9]);
    let cluster = &fixture.genesis;
    let update =
        cluster.propose_operator_change(OperatorIndex::ALL[4], OperatorChange::AddKeys(keys));
    let mut mislabeled = fixture.sign(cluster, update.clone(), &[0]);
    mislabeled.signatures[0].operator = OperatorIndex::ALL[4];
    let mut document = cluster.get_document().clone();
    document.forked_keys = [&[][..], &[0], &[0, 1, 2]]
        .map(|offsets| fixture.sign(cluster, update.clone(), offsets))
        .into();
    document.forked_keys.push(mislabeled);
    assert!(cluster.merge(&document).unwrap().is_none());
    document.forked_keys.push(fixture.sign(cluster, update, &[4]));
    assert_eq!(cluster.merge(&document).unwrap().unwrap().operators[4].count_forked_keys(), 1);
}

/// The holder of a retired key can fork the chain at any time.
#[test]
fn a_forked_key_signs_no_new_update() {
    let mut fixture = Fixture::new(23);
    let ((pinned, _), (fork, statement)) = (fixture.build_branch(1), fixture.build_branch(1));
    let pinned = merge(&pinned, &fork);
    assert!(pinned.append_settings_update(statement.clone()).is_err());
    let changed = fork.append_settings_update(statement).unwrap();
    assert!(matches!(pinned.merge(changed.get_document()), Err(ClusterError::Signature(_))));

    // A node that has applied the update can still follow the replacement.
    let replaced = fixture.replace_entry(&pinned);
    assert_eq!(merge(&changed, &replaced).get_settings().guess_limit, 20);
}

#[test]
fn a_flood_of_forks_neither_grows_the_document_nor_leaves_a_signature_unverifiable() {
    let mut fixture = Fixture::new(24);
    let branches: Vec<_> = (0..3 * MAX_FORKED_KEY_COUNT).map(|_| fixture.build_branch(1)).collect();
    let merge_all = |branches: Vec<&(Cluster, Statement)>| {
        branches.into_iter().fold(fixture.genesis.clone(), |cluster, (branch, _)| {
            cluster.merge(branch.get_document()).ok().flatten().unwrap_or(cluster)
        })
    };
    let (first, second) =
        (merge_all(branches.iter().collect()), merge_all(branches.iter().rev().collect()));
    let replaced = fixture.replace_entry(&first);
    assert_eq!(merge(&second, &replaced).get_digest(), replaced.get_digest());
    for cluster in [&first, &second, &replaced] {
        assert_eq!(cluster.get_document().forked_keys.len(), MAX_FORKED_KEY_COUNT);
        for (_, statement) in &branches {
            assert!(is_valid(cluster, statement, KeyPolicy::Historical));
            assert!(!is_valid(cluster, &corrupt_signature(statement, 0), KeyPolicy::Historical));
        }
        assert!(!is_valid(cluster, &branches[1].1, KeyPolicy::Active));
    }
}

#[test]
fn regular_rotations_shown_without_their_chain_do_not_pass_for_a_flood() {
    let mut fixture = Fixture::new(25);
    let (rotated, statement) = fixture.build_branch(MAX_FORKED_KEY_COUNT);
    let mut document = fixture.genesis.get_document().clone();
    document.forked_keys = rotated.get_document().operator_updates[4].clone();
    let outdated = fixture.genesis.merge(&document).unwrap().unwrap();
    assert_eq!(outdated.operators[4].count_forked_keys(), MAX_FORKED_KEY_COUNT);
    assert!(!is_valid(&outdated, &corrupt_signature(&statement, 2), KeyPolicy::Historical));
    assert_eq!(merge(&outdated, &rotated).get_digest(), rotated.get_digest());
}
