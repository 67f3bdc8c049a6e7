//! What must hold in every state, and what some state must show so that the check is not vacuous.

use stateright::Property;

use crate::state::{Node, OPERATOR_COUNT, Outcome, State, count_operators, is_permitted};
use crate::{Rule, WriteModel};

/// All certificates of an instance name one outcome.
pub const AGREEMENT: &str = "agreement";
/// After an acknowledgement, no three nodes without the decision can sign a login together.
pub const REVOCATION: &str = "revocation";
/// Once a value is proposed, every quorum has a node that holds a promise or the decision, and so
/// drives the instance to a decision after the expiry.
pub const KNOWN_TO_EVERY_QUORUM: &str = "known to every quorum";

pub(crate) fn list_properties(model: &WriteModel) -> Vec<Property<WriteModel>> {
    let mut properties = vec![
        Property::always(AGREEMENT, |_, state: &State| {
            state.iter_decisions().min() == state.iter_decisions().max()
        }),
        Property::always(REVOCATION, |model, state| {
            !(is_acknowledged(model, state) && has_quorum(state, |node| !node.has_committed))
        }),
        Property::always(KNOWN_TO_EVERY_QUORUM, |_, state: &State| {
            state.ballots.iter().all(|ballot| ballot.proposal.is_none())
                || !has_quorum(state, |node| node.promised.is_none() && !node.has_committed)
        }),
        Property::sometimes("a write is decided", |_, state: &State| {
            state.iter_decisions().any(|outcome| outcome != Outcome::Abort)
        }),
    ];
    if model.ballot_count > 1 {
        properties.push(Property::sometimes("a proposed write is aborted", |_, state: &State| {
            state.ballots[0].proposal.is_some() && state.iter_decisions().eq([Outcome::Abort])
        }));
    }
    if model.rebuild_count > 0 {
        properties.push(Property::sometimes("all successors vote", |_, state: &State| {
            let successors = &state.nodes[OPERATOR_COUNT..][..usize::from(state.rebuild_count)];
            successors.iter().all(|node| node.sent_votes.contains(&true))
        }));
    }
    if model.has_commits {
        properties.push(Property::sometimes("a decision is acknowledged", is_acknowledged));
    }
    properties
}

fn is_acknowledged(model: &WriteModel, state: &State) -> bool {
    state.iter_epochs().any(|epochs| {
        let repliers = state.select_nodes(|index, node| {
            node.sent_reply.is_some_and(|recorded| {
                is_permitted(index, recorded, epochs) || !model.has_rule(Rule::ReconcileReplies)
            })
        });
        model.is_quorum(Rule::ThreeReplies, repliers, 0)
    })
}

/// Returns whether three serving nodes that satisfy `predicate` can act under the same epochs.
fn has_quorum(state: &State, predicate: impl Fn(&Node) -> bool) -> bool {
    state.iter_epochs().any(|epochs| {
        let members = state.select_nodes(|index, node| {
            node.is_serving && is_permitted(index, node.recorded_epochs, epochs) && predicate(node)
        });
        count_operators(members) >= 3
    })
}
