//! A record of what clients sent and got back, and a checker of the promises against it.
//!
//! The simulator, the load generator and the fault harness all fill a [`History`] and call
//! [`check`]. The checker uses nothing that an operator says about its own state. It permits a
//! result that a promise forbids only by an [`Excuse`].

mod account;
mod availability;
mod capacity;
mod check;
mod entries;
mod excuse;
mod file;
mod guesses;
mod linearizability;
mod operation;
mod outages;
mod tickets;
mod verifications;
mod writes;

pub use check::{Promise, Report, Violation, check, check_without};
pub use excuse::Excuse;
pub use file::FileError;
pub use operation::{
    Action, History, Operation, OperatorSet, Outage, OutageKind, Outcome, Parameters, PasswordId,
    TicketUse,
};
