//! Forwards sealed packets from HTTP clients to the nodes in `cluster.json`.
//!
//! A relay is trusted for nothing: it holds no secret of the cluster and no durable state. [`run`]
//! serves the relay that a [`RelayConfig`] describes. `docs/guide/relay.md` is its manual.

mod config;
mod connection;
mod limits;
mod link;
mod metrics;
mod relay;
mod request;
mod round;
mod warnings;

pub use self::config::RelayConfig;
pub use self::relay::run;
