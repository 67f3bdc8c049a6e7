//! Forwards sealed packets from HTTP clients to the nodes in `cluster.json`.
//!
//! A relay is trusted for nothing: it holds no secret of the cluster and no durable state. [`run`]
//! serves the relay that a [`RelayConfig`] describes, and `docs/guide/relay.md` is its manual. Another
//! HTTP server can embed a [`Relay`].

mod config;
mod connection;
mod document;
mod limits;
mod link;
mod listener;
mod memory;
mod metrics;
mod relay;
mod request;
mod response;
mod round;
mod server;
mod state;
mod warnings;

pub use self::config::{RelayConfig, RelayOptions};
pub use self::relay::Relay;
pub use self::response::ResponseBody;
pub use self::server::run;
