//! Tests of the production nodes and clients in the deterministic simulator, by topic.

mod attacks;
mod balancing;
mod client;
mod formats;
mod harness;
mod ingress;
mod load;
mod login;
mod placement_downloads;
mod recovery;
mod support;
mod tickets;
mod writes;
