//! The pages that may hold bytes of replaced rows, so that a scrub reads no others.

use fixedbitset::FixedBitSet;

/// One bit per page in each set. A start knows of none, and so scrubs the whole file.
#[derive(Default)]
pub(super) struct StalePages {
    /// Current branches and leaves whose unused bytes no scrub has zeroed.
    pub(super) written: FixedBitSet,
    /// Pages that no scrub has zeroed since they were freed. Some are in use again.
    pub(super) freed: FixedBitSet,
}

impl StalePages {
    pub(super) fn add_written_page(&mut self, number: u64) {
        self.written.grow_and_insert(number as usize);
    }

    pub(super) fn add_freed_page(&mut self, number: u64) {
        self.freed.grow_and_insert(number as usize);
        if self.written.contains(number as usize) {
            self.written.remove(number as usize);
        }
    }

    /// Records that any free page below `page_count` may have been written.
    pub(super) fn distrust_free_pages(&mut self, page_count: u64) {
        self.freed.grow(page_count as usize);
        self.freed.insert_range(..);
    }
}
