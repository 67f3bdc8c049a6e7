//! Maps states that have the same futures to one state, which keeps the search small.

use crate::state::{Ballot, BallotIndex, Node, OPERATOR_COUNT, State, Transfer};
use crate::{Rule, WriteModel};

impl WriteModel {
    /// Drops what can no longer have an effect.
    pub(crate) fn reduce_state(&self, mut state: State) -> State {
        let mut last_open_ballot = None;
        for ballot in 0..self.ballot_count {
            if self.reduce_ballot(&mut state, ballot) {
                last_open_ballot = Some(ballot);
            }
        }
        // An accept is read only in a ballot above the node's promise, which a rebuild copies with it.
        if self.has_rule(Rule::ImportPromises) {
            state
                .nodes
                .iter_mut()
                .filter(|it| it.promised >= last_open_ballot)
                .for_each(|it| it.accepted = None);
        }
        // The expiry affects only the ballots that have yet to propose.
        while state.expiry > 1 && state.ballots[usize::from(state.expiry) - 1].proposal.is_some() {
            state.expiry -= 1;
        }
        self.normalize_state(state)
    }

    /// Drops the steps of completed quorums, and sorts the interchangeable nodes: those of the
    /// operators that never rebuild.
    fn normalize_state(&self, mut state: State) -> State {
        for (index, ballot) in state.ballots.iter().enumerate() {
            for node in &mut state.nodes {
                node.sent_promises[index] &= ballot.proposal.is_none();
                node.sent_votes[index] &= !ballot.has_certificate;
            }
        }
        for operator in 0..usize::from(self.rebuild_count) {
            if state.nodes[OPERATOR_COUNT + operator].is_serving {
                state.nodes.iter_mut().for_each(|it| it.transfers[operator] = Transfer::NotStarted);
            }
        }
        state.nodes[usize::from(self.rebuild_count)..OPERATOR_COUNT]
            .sort_unstable_by_key(Node::pack);
        state
    }

    /// Drops the replies in `ballot` that can complete no quorum. Returns whether it can still propose.
    fn reduce_ballot(&self, state: &mut State, ballot: BallotIndex) -> bool {
        let index = usize::from(ballot);
        // With both rules, a node never returns to a ballot that it has passed.
        let is_monotonic =
            self.has_rule(Rule::KeepPromises) && self.has_rule(Rule::PersistBeforeReply);
        let has_passed =
            |node: &Node| is_monotonic && (node.has_committed || node.promised > Some(ballot));
        // An operator with one node cannot be counted twice, so its identity does not matter.
        for node in &mut state.nodes[usize::from(self.rebuild_count)..OPERATOR_COUNT] {
            let Ballot { promise_count, vote_count, .. } = &mut state.ballots[index];
            if is_monotonic {
                *promise_count += u8::from(std::mem::take(&mut node.sent_promises[index]));
            }
            if has_passed(node) {
                *vote_count += u8::from(std::mem::take(&mut node.sent_votes[index]));
            }
        }

        let Ballot { epochs, proposal, has_certificate, promise_count, vote_count, .. } =
            state.ballots[index];
        let can_vote = |node_index, node: &Node| {
            node_index < OPERATOR_COUNT + usize::from(self.rebuild_count)
                && !has_passed(node)
                && epochs.is_none_or(|it| self.accepts_epochs(state, node_index, it))
        };
        let promisers = state.select_nodes(|node_index, node| {
            node.sent_promises[index]
                || can_vote(node_index, node) && !(is_monotonic && node.promised == Some(ballot))
        });
        let voters = state
            .select_nodes(|node_index, node| node.sent_votes[index] || can_vote(node_index, node));
        let can_propose =
            proposal.is_none() && self.is_quorum(Rule::ThreePromises, promisers, promise_count);
        if !can_propose {
            (state.ballots[index].promise_count, state.ballots[index].latest_accept) = (0, None);
            state.nodes.iter_mut().for_each(|node| node.sent_promises[index] = false);
        }
        if has_certificate || !self.is_quorum(Rule::ThreeVotes, voters, vote_count) {
            state.ballots[index].vote_count = 0;
            state.nodes.iter_mut().for_each(|node| node.sent_votes[index] = false);
        }
        can_propose
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use stateright::Model as _;

    use super::*;

    /// Returns the reachable states, of which `reduce` merges some.
    fn list_states(model: &WriteModel, reduce: impl Fn(State) -> State) -> HashSet<State> {
        let mut pending = model.init_states();
        let mut states: HashSet<_> = pending.iter().copied().collect();
        while let Some(state) = pending.pop() {
            let mut actions = Vec::new();
            model.list_actions(&state, &mut actions);
            let successors = actions.into_iter().map(|action| {
                let mut successor = state;
                model.apply_action(&mut successor, action);
                reduce(successor)
            });
            pending.extend(successors.filter(|successor| states.insert(*successor)));
        }
        states
    }

    #[test]
    fn reductions_lose_no_state_and_add_none() {
        for (ballot_count, rebuild_count, has_commits) in
            [(3, 0, false), (2, 0, true), (1, 1, true), (2, 1, false)]
        {
            let model = WriteModel { ballot_count, rebuild_count, has_commits, removed_rule: None };
            let reduce = |state| model.reduce_state(state);
            let expected: HashSet<_> = list_states(&model, |state| model.normalize_state(state))
                .into_iter()
                .map(reduce)
                .collect();
            let states = list_states(&model, reduce);
            assert!(
                states == expected,
                "{model:?}: {} states, not {}",
                states.len(),
                expected.len()
            );
        }
    }
}
