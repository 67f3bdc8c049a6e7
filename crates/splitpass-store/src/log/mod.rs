//! The write-ahead log.

pub mod format;
pub(crate) mod queue;
pub(crate) mod segments;
pub(crate) mod writer;
