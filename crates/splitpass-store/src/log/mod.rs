//! The write-ahead log.

pub mod format;
pub(crate) mod pacer;
pub(crate) mod queue;
pub(crate) mod replay;
pub(crate) mod segments;
