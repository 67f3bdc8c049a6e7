//! The limits of `docs/threat-model.md` under which the checker permits a result.

/// Defines [`Excuse`]. Each variant has the name of its limit in the threat model.
macro_rules! define_excuses {
    ($($(#[doc = $documentation:literal])* $variant:ident: $limit:literal,)*) => {
        /// A rule that permits a result which a promise would otherwise forbid.
        ///
        /// Every such rule of the checker asks for its variant, so [`crate::check_without`] can
        /// remove it. An entry of the guess limit lasts for W + 3C unless its variant says otherwise.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Excuse {
            $($(#[doc = $documentation])* $variant,)*
        }

        impl Excuse {
            /// Every excuse.
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            /// Returns the name under which the threat model states the limit.
            pub fn get_limit_name(self) -> &'static str {
                match self {
                    $(Self::$variant => $limit,)*
                }
            }
        }
    };
}

define_excuses! {
    /// A timeout, unless three of the client's operators had no outage for some 6 s of the operation.
    NoQuorum: "No quorum",
    /// One entry for a guess or a password that may have been wrong, at the operators that it was
    /// sent to, unless all refused it. Only an attempt that may have had an owner's key counts against the
    /// owner's part, and a stale operator does not know the device key.
    WrongPassword: "Throttled accounts",
    /// One entry for a login that was abandoned, or that timed out while fewer than three of its
    /// operators were free of outages and three were running.
    UnfinishedLogin: "Unfinished logins",
    /// One entry for any other refused login, up to L/4 such entries per operator.
    UnreservedEvaluation: "Evaluations without a quorum",
    /// One entry for a refused login that overlapped a write. A successful one leaves one of the L/4
    /// unreserved entries at an operator that had a newer version or missed a reset. At one that
    /// missed another write, that lasts until 5 s after its repair.
    LoginDuringWrite: "Logins during a write",
    /// One entry for a successful login at an operator that had an outage during it, until 5 s after
    /// that operator can reach three peers that remember the proof.
    LostProof: "Lost proofs",
    /// The peers' entries at a node that took over the account's partition while they lasted.
    ImportedEntries: "Rebuilt nodes",
    /// A later expiry at one operator: by its suspension, by downtime that no two peers confirmed, or
    /// by 2C if an outage delayed the start.
    DelayedExpiry: "Delayed expiry",
    /// One entry at the operator to which a malicious one replays a failed attempt.
    ReplayedStart: "Replayed starts",
    /// `throttled` without a quorum, if the attempts of the last 3 s may have held all reservations.
    SimultaneousLogins: "Simultaneous logins",
    /// A refusal of a wrong password, beside an operator that may have withheld its evaluation for
    /// the whole operation. A stopped operator counts only for a timeout below 6 s.
    UnprovenRejection: "Unproven rejections",
    /// `invalid_credentials` or `throttled` for the correct password, if the client contacted a malicious
    /// operator and had no 6 s with three working honest ones.
    FalseRejection: "False rejections",
    /// A refusal of a weaker write, during a reset or an erasure that could have committed and for
    /// 5 s (9 s for a ticket) after it failed.
    PendingReset: "Pending resets",
    /// The same for an authentic ticket that the owner has voided, in its first 5 minutes, if it follows
    /// another ticket.
    VoidedTicket: "Voided tickets",
    /// A `conflict` of a write that overlaps a possible winner which it does not override.
    CompetingWrite: "Competing writes",
    /// A write without a result takes effect later, until three operators have worked together for 10 s.
    UnsettledWrite: "Writes without a result",
    /// A held login, a session or a write at a replaced version, while three of the operators were
    /// malicious or may have been stale. An honest one is stale for 250 ms, or for 3 s after an outage.
    StaleQuorum: "Stale quorums",
    /// A verification that times out while fewer than three working operators certainly had a write.
    VerificationDuringWrite: "Verifications during a write",
    /// Either verdict on a ticket whose issue time is within 6 s of a write.
    TicketTime: "Ticket times",
    /// (5 - c)/(3 - c) guesses per entry and not 5/3, with c malicious operators.
    UncountedAnswers: "Uncounted answers",
}
