//! Tests of the production nodes and clients in the deterministic simulator, by topic.

mod harness;
mod lifecycle;
mod login;
mod recovery;
mod writes;
