//! The properties hold within the bounds, and the removal of any one rule violates one of them.

use splitpass_model::{AGREEMENT, KNOWN_TO_EVERY_QUORUM, REVOCATION, Rule, WriteModel};
use stateright::{Checker, HasDiscoveries, Model};

const THREAD_COUNT: usize = 2;

fn build_model(ballot_count: u8, rebuild_count: u8, has_commits: bool) -> WriteModel {
    WriteModel { ballot_count, rebuild_count, has_commits, removed_rule: None }
}

fn assert_properties(model: WriteModel) {
    let checker = model.checker().threads(THREAD_COUNT).spawn_dfs().join();
    checker.assert_properties();
    println!("{model:?}: {} states", checker.unique_state_count());
}

fn assert_violation(model: WriteModel, property: &'static str) {
    let finish_condition = HasDiscoveries::AnyOf([property].into());
    let checker = model.checker().threads(THREAD_COUNT).finish_when(finish_condition);
    let path = checker.spawn_bfs().join().assert_any_discovery(property);
    println!("{model:?} violates {property}: {:#?}", path.into_actions());
}

#[test]
fn properties_hold_with_three_ballots_and_commits() {
    assert_properties(build_model(3, 0, true));
}

#[test]
fn properties_hold_with_two_ballots_and_a_rebuild() {
    assert_properties(build_model(2, 1, false));
}

#[test]
fn properties_hold_with_commits_and_a_rebuild() {
    assert_properties(build_model(1, 1, true));
}

#[test]
fn properties_hold_with_two_rebuilds() {
    assert_properties(build_model(1, 2, false));
}

#[test]
fn properties_hold_with_two_ballots_commits_and_a_rebuild() {
    assert_properties(build_model(2, 1, true));
}

#[test]
fn properties_hold_with_three_ballots_and_a_rebuild() {
    assert_properties(build_model(3, 1, false));
}

/// Defines one test per rule: `name: rule, (ballot_count, rebuild_count, has_commits), property`.
macro_rules! define_removal_tests {
    ($($name:ident: $rule:ident, ($($bound:expr),*), $property:ident;)*) => {$(
        #[test]
        fn $name() {
            let model = WriteModel { removed_rule: Some(Rule::$rule), ..build_model($($bound),*) };
            assert_violation(model, $property);
        }
    )*};
}

define_removal_tests! {
    two_promises_violate_agreement: ThreePromises, (2, 0, false), AGREEMENT;
    two_votes_violate_agreement: ThreeVotes, (2, 0, false), AGREEMENT;
    ignored_promise_violates_agreement: KeepPromises, (2, 0, false), AGREEMENT;
    volatile_acceptor_state_violates_agreement: PersistBeforeReply, (2, 0, false), AGREEMENT;
    ignored_accept_violates_agreement: RepeatLatestAccept, (2, 0, false), AGREEMENT;
    abort_despite_accept_violates_agreement: AbortOnlyWithoutAccept, (2, 0, false), AGREEMENT;
    two_replies_violate_revocation: ThreeReplies, (1, 0, true), REVOCATION;
    unreconciled_replies_violate_revocation: ReconcileReplies, (1, 1, true), REVOCATION;
    rebuild_without_fencing_violates_agreement: FencePreviousEpoch, (2, 1, false), AGREEMENT;
    two_sources_violate_agreement: ThreeSources, (2, 1, false), AGREEMENT;
    rebuild_without_accepts_violates_agreement: ImportAccepts, (2, 1, false), AGREEMENT;
    copying_records_first_loses_a_proposal: CopyInstancesFirst, (1, 1, true), KNOWN_TO_EVERY_QUORUM;
    rebuild_without_promises_loses_a_proposal: ImportPromises, (1, 1, false), KNOWN_TO_EVERY_QUORUM;
    rebuild_without_epochs_loses_a_proposal: ImportEpochs, (1, 2, false), KNOWN_TO_EVERY_QUORUM;
    fenced_source_loses_a_proposal: SkipFencedSources, (1, 2, false), KNOWN_TO_EVERY_QUORUM;
}
