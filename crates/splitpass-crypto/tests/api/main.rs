//! Tests of the public API.

#![allow(clippy::unwrap_used)]

mod fixture;
mod interoperability;
mod invariants;
mod login;
mod secrets;
