//! Writes and repair: consensus, abandoned writes, the account lifecycle and malicious operators.

mod acceptor;
mod consensus;
mod earlier_clients;
pub mod fixture;
mod keys;
mod known_issues;
mod lifecycle;
mod malicious;
mod repair;
mod settlement;
mod two_states;
