//! The global state.

use std::hash::{Hash, Hasher};

pub(crate) const MAX_BALLOT_COUNT: usize = 3;
pub(crate) const MAX_REBUILD_COUNT: usize = 2;
pub(crate) const OPERATOR_COUNT: usize = 5;
/// Each operator's first node, followed by the successors of the operators that rebuild.
pub(crate) const MAX_NODES: usize = OPERATOR_COUNT + MAX_REBUILD_COUNT;

/// A ballot's index, which is also its time.
pub(crate) type BallotIndex = u8;
/// Bit `n` is the ownership epoch of operator `n`: 0 for its first node and 1 for the successor.
pub(crate) type Epochs = u8;
/// Bit `n` is set if node `n` is a member.
pub(crate) type NodeSet = u8;

/// What an instance can decide.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Outcome {
    /// The write that was first proposed in this ballot.
    Write(BallotIndex),
    Abort,
}

/// The state of all nodes and proposers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub(crate) nodes: [Node; MAX_NODES],
    pub(crate) ballots: [Ballot; MAX_BALLOT_COUNT],
    /// The first ballot after the authorization's expiry.
    pub(crate) expiry: BallotIndex,
    pub(crate) rebuild_count: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Ballot {
    /// Chosen at the first promise.
    pub epochs: Option<Epochs>,
    pub proposal: Option<Outcome>,
    pub has_certificate: bool,
    /// The latest accept that its promises have reported.
    pub latest_accept: Option<BallotIndex>,
    /// The promises and the votes that the reductions have removed from their nodes.
    pub promise_count: u8,
    pub vote_count: u8,
}

/// A node's durable state, with the replies that it has sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Node {
    pub is_serving: bool,
    pub recorded_epochs: Epochs,
    pub promised: Option<BallotIndex>,
    pub accepted: Option<BallotIndex>,
    /// Whether the node holds the certified record.
    pub has_committed: bool,
    pub sent_promises: [bool; MAX_BALLOT_COUNT],
    pub sent_votes: [bool; MAX_BALLOT_COUNT],
    /// The recorded epochs in the node's first reply to the client.
    pub sent_reply: Option<Epochs>,
    /// By rebuilding operator: how far its transfer from this node has come.
    pub transfers: [Transfer; MAX_REBUILD_COUNT],
}

/// The last completed step of a transfer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Transfer {
    #[default]
    NotStarted,
    Granted,
    FirstTableCopied,
    Complete,
}

impl Node {
    /// Returns all fields in one integer, which sorts and hashes several times faster than they do.
    pub(crate) fn pack(&self) -> u64 {
        let pack_option = |value: Option<u8>| value.map_or(0, |value| value + 1);
        let pack_flags =
            |flags: [bool; 3]| flags.into_iter().fold(0, |bits, flag| bits << 1 | u8::from(flag));
        let Self {
            is_serving,
            recorded_epochs,
            promised,
            accepted,
            has_committed,
            sent_promises,
            sent_votes,
            sent_reply,
            transfers,
        } = *self;
        u64::from_le_bytes([
            pack_flags([is_serving, has_committed, false]),
            recorded_epochs,
            pack_option(promised),
            pack_option(accepted),
            pack_flags(sent_promises),
            pack_flags(sent_votes),
            pack_option(sent_reply),
            transfers.into_iter().fold(0, |bits, step| bits << 2 | step as u8),
        ])
    }
}

impl Hash for Node {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(self.pack());
    }
}

impl State {
    pub(crate) fn new(expiry: BallotIndex, rebuild_count: u8) -> Self {
        let nodes = std::array::from_fn(|node| Node {
            is_serving: node < OPERATOR_COUNT,
            recorded_epochs: get_own_epoch(node),
            ..Node::default()
        });
        Self { nodes, ballots: Default::default(), expiry, rebuild_count }
    }

    /// Iterates over all assignments of epochs to the operators.
    pub(crate) fn iter_epochs(&self) -> impl Iterator<Item = Epochs> + use<> {
        0..1 << self.rebuild_count
    }

    /// Returns the nodes for which `predicate` holds, given the index and the node.
    pub(crate) fn select_nodes(&self, predicate: impl Fn(usize, &Node) -> bool) -> NodeSet {
        let selected = (0..MAX_NODES).filter(|&index| predicate(index, &self.nodes[index]));
        selected.map(|index| 1 << index).sum()
    }

    /// Iterates over the outcomes that have a certificate.
    pub(crate) fn iter_decisions(&self) -> impl Iterator<Item = Outcome> {
        self.ballots.iter().filter(|it| it.has_certificate).filter_map(|it| it.proposal)
    }
}

pub(crate) fn get_operator(node: usize) -> usize {
    node % OPERATOR_COUNT
}

fn get_own_epoch(node: usize) -> Epochs {
    u8::from(node >= OPERATOR_COUNT) << get_operator(node)
}

/// Returns whether `epochs` names `node` as its operator's owner.
pub(crate) fn is_owner(node: usize, epochs: Epochs) -> bool {
    epochs & 1 << get_operator(node) == get_own_epoch(node)
}

/// Returns whether `node`, having `recorded` epochs, may act under `requested` ones.
pub(crate) fn is_permitted(node: usize, recorded: Epochs, requested: Epochs) -> bool {
    is_owner(node, requested) && recorded & !requested == 0
}

/// Returns the number of operators with a node in `nodes`.
pub(crate) fn count_operators(nodes: NodeSet) -> usize {
    ((nodes | nodes >> OPERATOR_COUNT) % (1 << OPERATOR_COUNT)).count_ones() as usize
}
