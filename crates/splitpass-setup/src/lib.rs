//! Sets up a cluster without a trusted dealer, and maintains an operator's files.
//!
//! Each operator runs the steps of [`ceremony`] on its own machine and exchanges only public or
//! sealed files. The result is an [`OperatorDirectory`] with one self-contained directory per node.
//! [`development`] runs the same steps for all five operators. `docs/guide/runbook.md` is the procedure.

mod activation;
mod authority;
mod backup;
pub mod ceremony;
pub mod development;
mod directory;
pub mod files;
mod node_directory;
mod ports;
mod process;
mod proposal;
mod signed_proposals;

pub use backup::{BackupPassphrase, restore_keys};
pub use directory::OperatorDirectory;
pub use node_directory::{parse_node_address, parse_node_template};
pub use ports::PortRange;
pub use process::{NodeProcess, RelayProcess, fetch_page, terminate_at_end_of_input};
pub use proposal::{CHANGE_TICKET_NOTICE, Proposal};
pub use rustix::process::Signal;
