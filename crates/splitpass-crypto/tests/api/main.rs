//! Tests of the public API.

#![allow(clippy::unwrap_used)]

mod backend;
mod fixture;
mod interoperability;
mod invariants;
mod login;
mod secrets;
