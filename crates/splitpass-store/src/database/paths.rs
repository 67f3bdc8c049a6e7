//! Checks the pages on the way to a key before LMDB reads them.
//!
//! LMDB trusts its pages. A corrupt one can make it skip rows, or read outside the file and end the
//! process.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use splitpass_protocol::store::Table;

use super::cache::{Branch, CacheBudget};
use super::digests::DigestFile;
use super::pages::{Bounds, CheckedBranch, NO_PAGE, Node, PageFile, Tree};
use super::rows::{build_next_key, verify_value};
use super::{DatabaseError, get_table_name};
use crate::memtable::Change;

type Result<T> = std::result::Result<T, DatabaseError>;

/// LMDB keeps a row in its leaf if it is at least this much shorter than half a page.
const OVERFLOW_MARGIN_BYTES: usize = 64;

/// A branch is checked again after this many paths, because a backup's scan takes minutes.
const PATHS_PER_CHECK: u32 = 256;

trait LeafVisitor: Fn(&PageFile, &[Node]) -> Result<()> {}

impl<F: Fn(&PageFile, &[Node]) -> Result<()>> LeafVisitor for F {}

/// The tables of one committed transaction.
///
/// Its pages stay in place while the writer's lock is held, or while a snapshot is open that began
/// before these were the latest.
pub(super) struct Trees {
    file: Arc<File>,
    /// `None` if the digests of this transaction could not be written.
    digests: Option<Arc<DigestFile>>,
    page_bytes: usize,
    file_page_count: u64,
    transaction_id: u64,
    main_tree: Tree,
    is_main_tree_checked: AtomicBool,
    by_table: Vec<Tree>,
    /// By table: what lookups remember of it, unless it is empty.
    roots: Vec<Option<Branch>>,
}

/// Checks the paths of one scan or one write transaction, whose keys ascend.
pub(super) struct PathChecker<'a> {
    trees: &'a Trees,
    table: Table,
    /// By depth: the number, the lower bound and the bytes of the last branch that was checked.
    branches: BTreeMap<u16, (u64, Vec<u8>, CheckedBranch)>,
    path_count: u32,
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
    /// Keeps what lookups remember of the unchanged pages of `previous`. The caller holds the writer's lock.
    pub(super) fn read(
        file: &Arc<File>,
        digests: &Arc<DigestFile>,
        budget: &Arc<CacheBudget>,
        previous: Option<&Self>,
    ) -> Result<Self> {
        let pages = PageFile::read(file)?.with_digests(Some(digests))?;
        let by_table = Table::ALL.into_iter().map(|table| pages.find_tree(&get_table_name(table)));
        let by_table: Vec<_> = by_table.collect::<Result<_>>()?;
        // Two transactions later, a page's number may be that of another page.
        let previous =
            previous.filter(|it| pages.transaction_id.wrapping_sub(it.transaction_id) <= 1);
        let roots = Table::ALL.into_iter().zip(&by_table).map(|(table, tree)| {
            let root = Branch::above_root(table, *tree, budget)?;
            if let Some(previous_root) = previous.and_then(|it| it.get_root(table)) {
                root.inherit_entries(&pages, Bounds::default(), previous_root);
            }
            Some(root)
        });
        Ok(Self {
            roots: roots.collect(),
            by_table,
            is_main_tree_checked: AtomicBool::new(false),
            file: Arc::clone(file),
            digests: pages.digests.map(|_| Arc::clone(digests)),
            page_bytes: pages.page_bytes,
            file_page_count: pages.file_page_count,
            transaction_id: pages.transaction_id,
            main_tree: pages.main_tree,
        })
    }

    pub(super) fn get_root(&self, table: Table) -> Option<&Branch> {
        self.roots[table as usize].as_ref()
    }

    /// Checks the main tree, unless a lookup in this transaction already has.
    pub(super) fn check_main_tree_once(&self) -> Result<()> {
        if !self.is_main_tree_checked.load(Relaxed) {
            self.get_pages().check_main_tree()?;
            self.is_main_tree_checked.store(true, Relaxed);
        }
        Ok(())
    }

    pub(super) fn get_pages(&self) -> PageFile<'_> {
        let mut pages = PageFile::with_size(&self.file, self.page_bytes, self.file_page_count);
        pages.digests = self.digests.as_deref();
        (pages.transaction_id, pages.main_tree) = (self.transaction_id, self.main_tree);
        pages
    }

    pub(super) fn create_checker(&self, table: Table) -> PathChecker<'_> {
        PathChecker { trees: self, table, branches: BTreeMap::new(), path_count: 0 }
    }
}

impl PathChecker<'_> {
    /// Checks the leaves that hold `key` and its two neighbors. Returns the last of them.
    pub(super) fn check_key(&mut self, key: &[u8]) -> Result<Option<Leaf>> {
        // LMDB reads the table's root again in each transaction.
        self.trees.get_pages().check_main_tree()?;
        let Some(leaf) = self.visit_path(|separator| separator <= key, accept_leaf)? else {
            return Ok(None);
        };
        if *key <= *leaf.first_key {
            self.check_previous_leaf(&leaf, accept_leaf)?;
        }
        let next_leaf =
            if *key > *leaf.last_key { self.check_next_leaf(&leaf, accept_leaf)? } else { None };
        Ok(next_leaf.or(Some(leaf)))
    }

    /// Checks the overflow pages of `key`, if a value of `value_bytes` can have any.
    pub(super) fn check_value(&mut self, key: &[u8], value_bytes: usize) -> Result<()> {
        if key.len() + value_bytes + OVERFLOW_MARGIN_BYTES > self.trees.page_bytes / 2 {
            let read_value = |pages: &PageFile, leaf: &[Node]| {
                let mut nodes = leaf.iter().filter(|node| node.key == key);
                nodes.try_for_each(|node| pages.read_value(node).map(drop))
            };
            self.visit_path(|separator| separator <= key, read_value)?;
        }
        Ok(())
    }

    /// Checks the leaves that LMDB may read or merge when it applies `changes`. None may have a lost
    /// row, whose correction the digest of the leaf's copy could not refute.
    ///
    /// Returns whether all their rows are valid and in order, so that no search among them goes astray.
    pub(super) fn check_changes(&mut self, changes: &[Change]) -> Result<bool> {
        let (table, are_rows_valid) = (self.table, Cell::new(true));
        let refuse_lost_row = |pages: &PageFile, leaf: &[Node]| {
            let is_intact = leaf.is_sorted_by(|left, right| left.key < right.key)
                && leaf.iter().all(|node| {
                    node.get_overflow_page().is_none()
                        && pages
                            .read_value(node)
                            .is_ok_and(|it| verify_value(node.key, &it).is_some())
                });
            are_rows_valid.set(are_rows_valid.get() && is_intact);
            let Some(index) = leaf.iter().position(|node| node.is_lost) else { return Ok(()) };
            let is_valid = |node: &&Node| {
                pages.read_value(node).is_ok_and(|stored| verify_value(node.key, &stored).is_some())
            };
            // A search for either key ends next to the lost row.
            let previous_key =
                leaf[..index].iter().rfind(is_valid).map(|it| build_next_key(it.key));
            let key = previous_key.or_else(|| Some(leaf.iter().find(is_valid)?.key.to_vec()));
            Err(DatabaseError::CorruptRow(table, key.unwrap_or_else(|| leaf[index].key.to_vec())))
        };
        let mut remaining = changes;
        while let Some((key, _)) = remaining.first()
            && let Some(leaf) = self.visit_path(|separator| separator <= *key, refuse_lost_row)?
        {
            let count = 1 + remaining[1..].iter().take_while(|(key, _)| leaf.covers(key)).count();
            let covered = remaining.split_off(..count).unwrap_or_default();
            // Only a deletion merges leaves, and a search leaves one only beyond its outer keys.
            if covered.iter().any(|(key, value)| value.is_none() || **key < *leaf.first_key) {
                self.check_previous_leaf(&leaf, refuse_lost_row)?;
            }
            if covered.iter().any(|(key, value)| value.is_none() || **key > *leaf.last_key) {
                self.check_next_leaf(&leaf, refuse_lost_row)?;
            }
        }
        Ok(are_rows_valid.get())
    }

    /// Checks the leaf with the row after `key`, if that follows `leaf`, which it then replaces.
    pub(super) fn check_successor(&mut self, key: &[u8], leaf: &mut Option<Leaf>) -> Result<()> {
        while let Some(current) = leaf.as_ref().filter(|leaf| *key >= *leaf.last_key) {
            *leaf = self.check_next_leaf(current, accept_leaf)?;
        }
        Ok(())
    }

    fn check_previous_leaf(&mut self, leaf: &Leaf, visit: impl LeafVisitor) -> Result<()> {
        if !leaf.lower_bound.is_empty() {
            self.visit_path(|separator| *separator < *leaf.lower_bound, visit)?;
        }
        Ok(())
    }

    fn check_next_leaf(&mut self, leaf: &Leaf, visit: impl LeafVisitor) -> Result<Option<Leaf>> {
        let Some(bound) = leaf.upper_bound.as_deref() else { return Ok(None) };
        self.visit_path(|separator| separator <= bound, visit)
    }

    /// Checks each page while it descends past the separators that `is_passed` selects, and passes the
    /// leaf to `visit`. Returns `None` for an empty table.
    fn visit_path(
        &mut self,
        is_passed: impl Fn(&[u8]) -> bool,
        visit: impl LeafVisitor,
    ) -> Result<Option<Leaf>> {
        let pages = self.trees.get_pages();
        let Tree { root: mut number, mut depth, row_count } =
            self.trees.by_table[self.table as usize];
        if (number, depth, row_count) == (NO_PAGE, 0, 0) {
            return Ok(None);
        }
        self.path_count = (self.path_count + 1) % PATHS_PER_CHECK;
        self.branches.retain(|_, _| self.path_count > 0);
        let (mut lower_bound, mut upper_bound) = (Vec::new(), None);
        loop {
            let is_checked =
                self.branches.get(&depth).is_some_and(|it| (it.0, &it.1) == (number, &lower_bound));
            if !is_checked {
                let page = pages.read_pages(number, 1)?;
                let bounds = Bounds { lower: &lower_bound, upper: upper_bound.as_deref() };
                let nodes = pages.check_page(number, &page, depth, bounds, Some(self.table))?;
                if depth == 1 {
                    visit(&pages, &nodes)?;
                    let [first_key, last_key] =
                        [0, nodes.len() - 1].map(|index| nodes[index].key.to_vec());
                    return Ok(Some(Leaf { lower_bound, upper_bound, first_key, last_key }));
                }
                self.branches.insert(depth, (number, lower_bound.clone(), CheckedBranch(page)));
            }
            let (index, child, next_child) = self.branches[&depth].2.find_child(&is_passed)?;
            if index > 0 {
                lower_bound = child.key.to_vec();
            }
            upper_bound = next_child.map(|node| node.key.to_vec()).or(upper_bound);
            (number, depth) = (child.get_child(), depth - 1);
        }
    }
}

impl Leaf {
    fn covers(&self, key: &[u8]) -> bool {
        *key >= *self.lower_bound && self.upper_bound.as_deref().is_none_or(|bound| key < bound)
    }
}

fn accept_leaf(_: &PageFile, _: &[Node]) -> Result<()> {
    Ok(())
}
