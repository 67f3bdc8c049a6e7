//! Tests against real node processes, one module per topic.
#![allow(clippy::unwrap_used)]

mod dev;
mod https;
mod monitoring;
mod raw_http;
mod server;
