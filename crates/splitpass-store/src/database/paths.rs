//! Checks the pages on the way to a key before LMDB reads them.
//!
//! LMDB trusts its pages. A corrupt one can make it skip rows, or read outside the file and end the
//! process.

use std::fs::File;
use std::sync::Arc;

use splitpass_protocol::store::Table;

use super::pages::{NO_PAGE, PageFile, Tree};
use super::{DatabaseError, get_table_name};

type Result<T> = std::result::Result<T, DatabaseError>;

/// The tables of one committed transaction.
///
/// Its pages stay in place while the writer's lock is held, or while a snapshot is open that began
/// before these were the latest.
pub(super) struct Trees {
    file: Arc<File>,
    page_bytes: usize,
    file_page_count: u64,
    by_table: Vec<Tree>,
}

/// A leaf that has been checked.
pub(super) struct Leaf {
    /// The keys that lead to it are at least `lower_bound`, and below `upper_bound`.
    lower_bound: Vec<u8>,
    upper_bound: Option<Vec<u8>>,
    first_key: Vec<u8>,
    last_key: Vec<u8>,
}

impl Trees {
    /// The caller holds the writer's lock.
    pub(super) fn read(file: &Arc<File>) -> Result<Self> {
        let pages = PageFile::read(file)?;
        let by_table = Table::ALL.into_iter().map(|table| pages.find_tree(&get_table_name(table)));
        Ok(Self {
            by_table: by_table.collect::<Result<_>>()?,
            file: Arc::clone(file),
            page_bytes: pages.page_bytes,
            file_page_count: pages.file_page_count,
        })
    }

    pub(super) fn get_tree(&self, table: Table) -> Tree {
        self.by_table[table as usize]
    }

    /// Checks the leaves that hold `key` and its two neighbors. Returns the last of them.
    pub(super) fn check_key(&self, table: Table, key: &[u8]) -> Result<Option<Leaf>> {
        let Some(leaf) = self.check_path(table, |separator| separator <= key)? else {
            return Ok(None);
        };
        if *key <= *leaf.first_key {
            self.check_previous_leaf(table, &leaf)?;
        }
        let next_leaf =
            if *key > *leaf.last_key { self.check_next_leaf(table, &leaf)? } else { None };
        Ok(next_leaf.or(Some(leaf)))
    }

    /// Checks the leaves that LMDB may read or merge when it changes any of `keys`.
    pub(super) fn check_changes<'a>(
        &self,
        table: Table,
        keys: impl Iterator<Item = &'a [u8]>,
    ) -> Result<()> {
        let mut checked: Option<Leaf> = None;
        for key in keys {
            if !checked.as_ref().is_some_and(|leaf| leaf.covers(key)) {
                checked = self.check_path(table, |separator| separator <= key)?;
                let Some(leaf) = &checked else { break };
                self.check_previous_leaf(table, leaf)?;
                self.check_next_leaf(table, leaf)?;
            }
        }
        Ok(())
    }

    /// Checks the leaf with the row after `key`, if that follows `leaf`, which it then replaces.
    pub(super) fn check_successor(
        &self,
        table: Table,
        key: &[u8],
        leaf: &mut Option<Leaf>,
    ) -> Result<()> {
        while let Some(current) = leaf.as_ref().filter(|leaf| *key >= *leaf.last_key) {
            *leaf = self.check_next_leaf(table, current)?;
        }
        Ok(())
    }

    fn check_previous_leaf(&self, table: Table, leaf: &Leaf) -> Result<()> {
        if !leaf.lower_bound.is_empty() {
            self.check_path(table, |separator| *separator < *leaf.lower_bound)?;
        }
        Ok(())
    }

    fn check_next_leaf(&self, table: Table, leaf: &Leaf) -> Result<Option<Leaf>> {
        let Some(bound) = leaf.upper_bound.as_deref() else { return Ok(None) };
        self.check_path(table, |separator| separator <= bound)
    }

    /// Descends past each separator that `is_passed` selects. Returns `None` for an empty table.
    fn check_path(&self, table: Table, is_passed: impl Fn(&[u8]) -> bool) -> Result<Option<Leaf>> {
        let pages = PageFile::with_size(&self.file, self.page_bytes, self.file_page_count);
        let Tree { root: mut number, mut depth, row_count } = self.get_tree(table);
        if (number, depth, row_count) == (NO_PAGE, 0, 0) {
            return Ok(None);
        }
        let (mut lower_bound, mut upper_bound) = (Vec::new(), None);
        loop {
            let page = pages.read_pages(number, 1)?;
            let nodes =
                pages.check_page(number, &page, depth, &lower_bound, upper_bound.as_deref())?;
            if depth == 1 {
                let [first_key, last_key] = [0, nodes.len() - 1].map(|it| nodes[it].key.to_vec());
                return Ok(Some(Leaf { lower_bound, upper_bound, first_key, last_key }));
            }
            // The first child has no key.
            let index = nodes[1..].partition_point(|node| is_passed(node.key));
            if index > 0 {
                lower_bound = nodes[index].key.to_vec();
            }
            upper_bound = nodes.get(index + 1).map(|node| node.key.to_vec()).or(upper_bound);
            (number, depth) = (nodes[index].get_child(), depth - 1);
        }
    }
}

impl Leaf {
    fn covers(&self, key: &[u8]) -> bool {
        *key >= *self.lower_bound && self.upper_bound.as_deref().is_none_or(|bound| key < bound)
    }
}
