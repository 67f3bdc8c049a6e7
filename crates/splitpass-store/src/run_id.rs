//! The identifier by which the database lists a run.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::error::DatabaseError;

pub(crate) const EXTENSION: &str = "run";

/// What the database stores about a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RunId {
    /// It also names the file.
    pub(crate) footer_hash: u64,
    pub(crate) footer_offset: u64,
}

impl RunId {
    pub(crate) fn build_path(self, directory: &Path) -> PathBuf {
        directory.join(format!("{:016x}.{EXTENSION}", self.footer_hash))
    }

    pub(crate) fn build_error(self) -> DatabaseError {
        DatabaseError::Corrupt(format!("the run {:016x} is missing or invalid", self.footer_hash))
    }
}
