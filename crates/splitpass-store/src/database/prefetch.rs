//! Begins the disk read of an account's login record, so that the reads of one batch overlap.
//!
//! A read through the mapping blocks its worker for each page in turn. See `journal/cold-reads.md`.

use std::fs::File;

use splitpass_protocol::store::Table;

use super::pages::PageFile;
use super::{Database, DatabaseError, get_table_name};

impl Database {
    /// Returns whether the leaf of `key` in [`Table::Logins`] is not in memory, and is now being read.
    pub(crate) fn prefetch_login(&self, key: &[u8]) -> bool {
        self.locate_login(key).is_some_and(|offset| request_page(&self.file, offset))
    }

    pub(crate) fn locate_login(&self, key: &[u8]) -> Option<u64> {
        let tree = (*self.login_tree.read())?;
        tree.locate_leaf(&self.file, self.page_bytes, key).ok()
    }

    /// Must follow each transaction that changes [`Table::Logins`], before the next begins.
    pub(super) fn update_login_tree(&self) {
        let find_tree = || PageFile::read(&self.file)?.find_tree(&get_table_name(Table::Logins));
        // A read of the row reports any corruption.
        *self.login_tree.write() = Result::<_, DatabaseError>::ok(find_tree());
    }
}

#[cfg(target_os = "linux")]
fn request_page(file: &File, offset: u64) -> bool {
    use rustix::fs::{Advice, fadvise};
    use rustix::io::{Errno, ReadWriteFlags, preadv2};
    let mut byte = [0];
    let buffers = &mut [std::io::IoSliceMut::new(&mut byte)];
    preadv2(file, buffers, offset, ReadWriteFlags::NOWAIT) == Err(Errno::AGAIN)
        && fadvise(file, offset, Some(std::num::NonZeroU64::MIN), Advice::WillNeed).is_ok()
}

#[cfg(not(target_os = "linux"))]
fn request_page(_: &File, _: u64) -> bool {
    false
}
