//! A [`stateright`] model of one instance of the write protocol: Paxos with aborts, commits,
//! acknowledgements, and rebuilds that fence the previous node by ownership epochs.
//!
//! The model has five operators that fail by stopping or by losing their disk, and no malicious one.
//! It has no message queue: a request can be handled at any time after it was sent, any number of
//! times, or never. A replaced node keeps running beside its successor, which includes the case that
//! its disk was lost. [`WriteModel::removed_rule`] disables one rule, to show that the properties can
//! fail.
//!
//! The properties are agreement, that no quorum can sign a login at the old version after an
//! acknowledgement, and that every quorum knows of a proposed value. Liveness is not checked.
//!
//! | Ballots | Rebuilding operators | Commits and replies | States |
//! |---|---|---|---|
//! | 3 | 0 | yes | 22,105 |
//! | 2 | 1 | no | 120,191 |
//! | 1 | 1 | yes | 22,179 |
//! | 1 | 2 | no | 943,317 |
//! | 2 | 1 | yes | 2,184,882 |
//! | 3 | 1 | no | 6,717,965 |

mod properties;
mod reductions;
mod state;
mod transitions;

use stateright::{Model, Property};

pub use self::properties::{AGREEMENT, KNOWN_TO_EVERY_QUORUM, REVOCATION};
pub use self::state::State;
use self::state::{NodeSet, count_operators};
pub use self::transitions::Action;

/// The bounds of a check.
#[derive(Clone, Copy, Debug)]
pub struct WriteModel {
    /// The number of ballots, at most 3. Each proposes a write of its own, or an abort after the
    /// expiry, which may fall before any ballot but the first.
    pub ballot_count: u8,
    /// The number of operators that rebuild, at most 2.
    pub rebuild_count: u8,
    /// Whether nodes commit decisions, which discards their Paxos state, and reply to the client.
    pub has_commits: bool,
    /// The rule to disable.
    pub removed_rule: Option<Rule>,
}

/// A safety rule of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A proposal needs three promises. Removed: two.
    ThreePromises,
    /// A certificate needs three votes. Removed: two.
    ThreeVotes,
    /// An acceptor accepts nothing below its promise.
    KeepPromises,
    /// An acceptor persists its state before it replies.
    PersistBeforeReply,
    /// Before the expiry, a proposer repeats the latest accept that the promises report.
    RepeatLatestAccept,
    /// After the expiry, a proposer aborts only if the promises report no accept.
    AbortOnlyWithoutAccept,
    /// An acknowledgement needs three replies. Removed: two.
    ThreeReplies,
    /// The replies of an acknowledgement have consistent epochs.
    ReconcileReplies,
    /// A peer that granted a claim refuses the previous epoch.
    FencePreviousEpoch,
    /// A rebuild needs three sources. Removed: two.
    ThreeSources,
    /// A rebuild does not count a source that is itself fenced.
    SkipFencedSources,
    /// A rebuild takes the sources' highest promise.
    ImportPromises,
    /// A rebuild takes the sources' latest accept.
    ImportAccepts,
    /// A rebuild takes the epochs that the sources have recorded.
    ImportEpochs,
    /// A rebuild copies a source's Paxos state before its record.
    CopyInstancesFirst,
}

impl WriteModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Returns whether `nodes` and `other_count` further operators are the quorum that `rule` requires.
    fn is_quorum(&self, rule: Rule, nodes: NodeSet, other_count: u8) -> bool {
        count_operators(nodes) + usize::from(other_count) >= if self.has_rule(rule) { 3 } else { 2 }
    }
}

impl Model for WriteModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        (1..=self.ballot_count).map(|expiry| State::new(expiry, self.rebuild_count)).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.list_actions(state, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next_state = *state;
        self.apply_action(&mut next_state, action);
        (next_state != *state).then(|| self.reduce_state(next_state))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties::list_properties(self)
    }
}
