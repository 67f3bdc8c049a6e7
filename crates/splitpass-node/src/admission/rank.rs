//! A job's position in the order of the queue.

/// A position in the order of service. The lowest is served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rank {
    /// The priority.
    pub level: Level,
    /// The order within the level. It is equal at all operators, so that they serve the same logins.
    pub hash: u64,
}

/// The priority of a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Level {
    /// It continues an admitted operation, and does not expire.
    Continuation,
    /// It has a valid priority token.
    Token,
    /// A first request whose client lacks a quorum without this operator, outside an overload.
    Needed,
    /// The first request of an operation.
    First,
    /// A first request that three other operators have as [`Self::First`].
    Fourth,
    /// A first request that a fourth has as [`Self::Fourth`].
    Fifth,
    /// A later request, which would sustain an overload if it competed with first requests.
    Retry,
    /// A request on a long-lived channel, which only session checks and imports have. They are too many to
    /// rank with the retries, on which shed logins and wrong passwords depend.
    Pooled,
    /// A retry that is left to the other operators, or a copy that shows no need.
    Redundant,
    /// A first request that has waited in the socket.
    Late,
    /// A retry that has waited in the socket, or a request from an unproved address in a flood.
    Low,
    /// A TLS handshake without a priority token. These have a fixed share.
    Connection,
}
