//! The steps of acceptors, proposers and rebuilding nodes.

use crate::state::{
    Ballot, BallotIndex, Epochs, MAX_NODES, Node, OPERATOR_COUNT, Outcome, State, Transfer,
    get_operator, is_owner, is_permitted,
};
use crate::{Rule, WriteModel};

/// One atomic step. `node` and `source` are indexes of nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Action {
    /// An acceptor promises. With the last promise of a quorum, the proposer chooses its proposal.
    Promise { node: usize, ballot: BallotIndex, epochs: Epochs },
    /// An acceptor votes.
    Accept { node: usize, ballot: BallotIndex },
    /// A node adopts the certified record.
    Commit { node: usize },
    /// A node restarts without its Paxos state. Only without [`Rule::PersistBeforeReply`].
    LoseState { node: usize },
    /// The successor of `operator` performs the next step of its transfer from `source`.
    Transfer { operator: usize, source: usize },
    /// The successor of `operator` starts to serve.
    CompleteRebuild { operator: usize },
}

impl WriteModel {
    pub(crate) fn list_actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (index, node) in state.nodes.iter().enumerate() {
            if node.is_serving && !node.has_committed {
                self.list_acceptor_actions(state, index, actions);
            }
        }
        for operator in 0..usize::from(self.rebuild_count) {
            if !state.nodes[OPERATOR_COUNT + operator].is_serving {
                self.list_rebuild_actions(state, operator, actions);
            }
        }
    }

    fn list_acceptor_actions(&self, state: &State, node: usize, actions: &mut Vec<Action>) {
        let promised = state.nodes[node].promised;
        for (ballot, ballot_state) in (0..self.ballot_count).zip(state.ballots) {
            let permitted_epochs = state.iter_epochs().filter(|&epochs| {
                ballot_state.epochs.is_none_or(|chosen| chosen == epochs)
                    && self.accepts_epochs(state, node, epochs)
            });
            for epochs in permitted_epochs {
                // A promise beyond the quorum only disables steps, so it is omitted.
                if ballot_state.proposal.is_none() && promised < Some(ballot) {
                    actions.push(Action::Promise { node, ballot, epochs });
                }
                if ballot_state.proposal.is_some()
                    && (promised <= Some(ballot) || !self.has_rule(Rule::KeepPromises))
                {
                    actions.push(Action::Accept { node, ballot });
                }
            }
        }
        if self.has_commits && state.iter_decisions().next().is_some() {
            actions.push(Action::Commit { node });
        }
        if !self.has_rule(Rule::PersistBeforeReply) {
            actions.push(Action::LoseState { node });
        }
    }

    /// Returns whether `node` acts in a ballot under `epochs`.
    pub(crate) fn accepts_epochs(&self, state: &State, node: usize, epochs: Epochs) -> bool {
        let is_fencing = self.has_rule(Rule::FencePreviousEpoch);
        is_permitted(node, if is_fencing { state.nodes[node].recorded_epochs } else { 0 }, epochs)
    }

    fn list_rebuild_actions(&self, state: &State, operator: usize, actions: &mut Vec<Action>) {
        let is_source =
            |&source: &usize| get_operator(source) != operator && state.nodes[source].is_serving;
        let sources = (0..MAX_NODES).filter(is_source);
        actions.extend(sources.map(|source| Action::Transfer { operator, source }));

        let recorded = state.nodes[OPERATOR_COUNT + operator].recorded_epochs;
        let complete_sources = state.select_nodes(|source, node| {
            let is_fenced = source < OPERATOR_COUNT && !is_owner(source, recorded);
            node.transfers[operator] == Transfer::Complete
                && !(is_fenced && self.has_rule(Rule::SkipFencedSources))
        });
        if self.is_quorum(Rule::ThreeSources, complete_sources, 0) {
            actions.push(Action::CompleteRebuild { operator });
        }
    }

    pub(crate) fn apply_action(&self, state: &mut State, action: Action) {
        match action {
            Action::Promise { node, ballot, epochs } => {
                let (node, index) = (&mut state.nodes[node], usize::from(ballot));
                node.promised = Some(ballot);
                node.sent_promises[index] = true;
                let Ballot { epochs: chosen_epochs, latest_accept, .. } = &mut state.ballots[index];
                (*chosen_epochs, *latest_accept) =
                    (Some(epochs), node.accepted.max(*latest_accept));
                let promisers = state.select_nodes(|_, node| node.sent_promises[index]);
                if self.is_quorum(
                    Rule::ThreePromises,
                    promisers,
                    state.ballots[index].promise_count,
                ) {
                    state.ballots[index].proposal = Some(self.choose_proposal(state, ballot));
                }
            }
            Action::Accept { node, ballot } => {
                let (node, index) = (&mut state.nodes[node], usize::from(ballot));
                node.promised = node.promised.max(Some(ballot));
                node.accepted = Some(ballot);
                node.sent_votes[index] = true;
                let voters = state.select_nodes(|_, node| node.sent_votes[index]);
                state.ballots[index].has_certificate |=
                    self.is_quorum(Rule::ThreeVotes, voters, state.ballots[index].vote_count);
            }
            Action::Commit { node } => state.nodes[node].has_committed = true,
            Action::LoseState { node } => discard_paxos_state(&mut state.nodes[node]),
            Action::Transfer { operator, source } => self.advance_transfer(state, operator, source),
            Action::CompleteRebuild { operator } => {
                state.nodes[OPERATOR_COUNT + operator].is_serving = true;
            }
        }
        for node in state.nodes.iter_mut().filter(|node| node.has_committed) {
            discard_paxos_state(node);
            // Recorded epochs only grow, so the earliest reply is consistent with the most others.
            if node.is_serving {
                node.sent_reply.get_or_insert(node.recorded_epochs);
            }
        }
    }

    fn choose_proposal(&self, state: &State, ballot: BallotIndex) -> Outcome {
        let (own_proposal, rule) = if ballot < state.expiry {
            (Outcome::Write(ballot), Rule::RepeatLatestAccept)
        } else {
            (Outcome::Abort, Rule::AbortOnlyWithoutAccept)
        };
        (state.ballots[usize::from(ballot)].latest_accept)
            .filter(|_| self.has_rule(rule))
            .and_then(|accepted| state.ballots[usize::from(accepted)].proposal)
            .unwrap_or(own_proposal)
    }

    fn advance_transfer(&self, state: &mut State, operator: usize, source: usize) {
        let [source, successor] = (state.nodes)
            .get_disjoint_mut([source, OPERATOR_COUNT + operator])
            .expect("a source belongs to another operator");
        let copy_instance = |successor: &mut Node| {
            if self.has_rule(Rule::ImportPromises) {
                successor.promised = successor.promised.max(source.promised);
            }
            if self.has_rule(Rule::ImportAccepts) {
                successor.accepted = successor.accepted.max(source.accepted);
                successor.promised = successor.promised.max(successor.accepted);
            }
        };
        let is_instance_first = self.has_rule(Rule::CopyInstancesFirst);
        source.transfers[operator] = match source.transfers[operator] {
            Transfer::NotStarted => {
                if self.has_rule(Rule::ImportEpochs) {
                    successor.recorded_epochs |= source.recorded_epochs;
                }
                source.recorded_epochs |= 1 << operator;
                Transfer::Granted
            }
            // Without commits there is no record to copy.
            Transfer::Granted if !self.has_commits => {
                copy_instance(successor);
                Transfer::Complete
            }
            Transfer::Complete => Transfer::Complete,
            step => {
                let is_first_table = step == Transfer::Granted;
                if is_first_table == is_instance_first {
                    copy_instance(successor);
                } else {
                    successor.has_committed |= source.has_committed;
                }
                if is_first_table { Transfer::FirstTableCopied } else { Transfer::Complete }
            }
        };
    }
}

fn discard_paxos_state(node: &mut Node) {
    (node.promised, node.accepted) = (None, None);
}
