//! Tests against real node processes, one module per topic.
#![allow(clippy::unwrap_used)]

mod account_keys;
mod accounts;
mod administration;
mod audit_log;
mod background_load;
mod balancing;
mod client_library;
mod crashes;
mod dev;
mod discovery;
mod environments;
mod https;
mod import;
mod linked_files;
mod local_commands;
mod maintenance;
mod memory_limit;
mod monitoring;
mod node_check;
mod operations;
mod outdated_files;
mod peer_port;
mod priority_handshakes;
#[cfg(target_os = "linux")] // It needs `setsid --ctty`.
mod prompt;
mod proxies;
mod publication;
mod raw_http;
mod raw_packets;
mod recovery;
mod recovery_codes;
mod relay;
mod relay_link;
#[cfg(target_os = "linux")]
mod relay_memory;
mod resharding;
mod rotation;
mod runbook;
mod server;
mod shares;
mod shutdown;
mod slow_handshakes;
mod sockets;
mod stored_state;
mod tickets;
mod upgrade;
