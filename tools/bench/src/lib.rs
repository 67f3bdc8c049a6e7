//! Fills a test cluster with accounts and measures it under open-loop load.
//!
//! [`preload`] registers an [`AccountSet`]. A [`load::Generator`] runs one [`Shard`] of a
//! [`load::Workload`] through the real client, and returns a [`report::Report`] and the history of
//! every operation. `docs/internals/benchmarks.md` describes the commands.

mod accounts;
pub mod audit;
pub mod chaos;
pub mod check;
mod cluster_file;
pub mod hosts;
pub mod load;
pub mod one_node;
pub mod preload;
pub mod report;
mod shard;
pub mod stall;
pub mod table;

pub use accounts::AccountSet;
pub use cluster_file::ClusterFile;
pub use shard::Shard;
