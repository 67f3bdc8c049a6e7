//! What lookups remember of verified pages: copies of branches, and filters of the leaves of attempts.
//!
//! LMDB never changes a page in use, so an entry stays true for as long as its page is in the table.
//! No write updates an entry, and a start has none. See `journal/page-cache.md`.

use std::sync::atomic::AtomicIsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use splitpass_protocol::store::Table;

use super::DatabaseError;
use super::pages::{Bounds, NO_PAGE, PageFile, Tree, require};
use crate::filter::FilterBlock;
use crate::memtable::get_key_prefix;

/// By table: the bytes that remain for its branches.
#[derive(Default)]
pub(super) struct CacheBudget([AtomicIsize; Table::ALL.len()]);

/// A key, or the position just before it.
#[derive(Clone, Copy)]
pub(super) struct Target<'a> {
    key: &'a [u8],
    is_inclusive: bool,
}

/// A verified copy of a branch page, or the parent of a table's root.
pub(super) struct Branch {
    table: Table,
    /// That of the children: 1 for leaves.
    child_depth: u16,
    /// The children's keys, concatenated.
    keys: Box<[u8]>,
    /// Their first bytes, so that a search touches few cache lines.
    key_prefixes: Box<[u64]>,
    children: Box<[ChildEntry]>,
    /// By child, if these are branches.
    branches: Box<[OnceLock<Arc<Branch>>]>,
    /// By child, if these are leaves of [`Table::Attempts`].
    filters: Box<[OnceLock<KeyFilter>]>,
    budget: Arc<CacheBudget>,
}

/// The page number in the upper 48 bits, and the end of the key in [`Branch::keys`] in the lower 16.
#[derive(Clone, Copy)]
struct ChildEntry(u64);

/// One child of a branch.
#[derive(Clone, Copy)]
pub(super) struct Child<'a> {
    parent: &'a Branch,
    index: usize,
    pub(super) bounds: Bounds<'a>,
}

/// A Bloom filter of one leaf's keys. With 20 rows, 1% of the absent keys pass.
pub(super) type KeyFilter = FilterBlock<4>;

impl CacheBudget {
    pub(super) fn add_bytes_per_table(&self, byte_count: usize) {
        for remaining_bytes in &self.0 {
            remaining_bytes.fetch_add(byte_count as isize, Relaxed);
        }
    }

    #[cfg(test)]
    pub(super) fn get_remaining_bytes(&self, table: Table) -> isize {
        self.0[table as usize].load(Relaxed)
    }
}

impl<'a> Target<'a> {
    pub(super) fn at(key: &'a [u8]) -> Self {
        Self { key, is_inclusive: true }
    }

    pub(super) fn before(key: &'a [u8]) -> Self {
        Self { key, is_inclusive: false }
    }

    fn follows(self, separator: &[u8]) -> bool {
        separator < self.key || self.is_inclusive && separator == self.key
    }
}

impl Branch {
    /// Returns a branch whose only child is the root of `tree`, or `None` for an empty table.
    pub(super) fn above_root(table: Table, tree: Tree, budget: &Arc<CacheBudget>) -> Option<Self> {
        let is_empty = (tree.root, tree.depth, tree.row_count) == (NO_PAGE, 0, 0);
        let children = [(&[][..], tree.root)].into_iter();
        (!is_empty).then(|| Self::new(table, tree.depth, children, budget))
    }

    fn new<'a>(
        table: Table,
        child_depth: u16,
        children: impl Iterator<Item = (&'a [u8], u64)>,
        budget: &Arc<CacheBudget>,
    ) -> Self {
        let (mut keys, mut key_prefixes) = (Vec::new(), Vec::new());
        let children: Box<[_]> = children
            .map(|(key, number)| {
                keys.extend_from_slice(key);
                key_prefixes.push(get_key_prefix(key));
                ChildEntry(number.min(u64::MAX >> 16) << 16 | keys.len() as u64)
            })
            .collect();
        let has_filters = child_depth == 1 && table == Table::Attempts;
        let branch = Self {
            table,
            child_depth,
            keys: keys.into(),
            key_prefixes: key_prefixes.into(),
            branches: children
                .iter()
                .filter(|_| child_depth != 1)
                .map(|_| OnceLock::new())
                .collect(),
            filters: children.iter().filter(|_| has_filters).map(|_| OnceLock::new()).collect(),
            children,
            budget: Arc::clone(budget),
        };
        branch.get_remaining_bytes().fetch_sub(branch.get_memory_bytes(), Relaxed);
        branch
    }

    /// Returns the child that covers `target`.
    pub(super) fn find_child<'a>(&'a self, bounds: Bounds<'a>, target: Target) -> Child<'a> {
        // The first child has no key.
        let (prefixes, prefix) = (&self.key_prefixes[1..], get_key_prefix(target.key));
        let mut index = prefixes.partition_point(|other| *other < prefix);
        while prefixes.get(index) == Some(&prefix) && target.follows(self.get_key(index + 1)) {
            index += 1;
        }
        self.get_child(bounds, index)
    }

    /// Takes over the entries below `previous_root` whose pages are also below this branch, whose keys
    /// are within `bounds`. The transaction of `pages` directly follows that of `previous_root`, so it has
    /// reused none of that one's page numbers.
    pub(super) fn inherit_entries(&self, pages: &PageFile, bounds: Bounds, previous_root: &Self) {
        for index in 0..self.branches.len().max(self.filters.len()) {
            let child = self.get_child(bounds, index);
            let previous =
                previous_root.find_cached_descendant(child.bounds.lower, self.child_depth);
            let Some(previous) = previous else { continue };
            // A filter says nothing about the keys outside its bounds.
            let is_same =
                (previous.get_number(), previous.bounds) == (child.get_number(), child.bounds);
            if let Some(filter) = previous.get_filter().filter(|_| is_same) {
                child.set_filter(*filter);
            } else if let Some(branch) = previous.get_cached_branch() {
                if is_same {
                    self.branches[index].get_or_init(|| Arc::clone(branch));
                // After an error, the next lookup reads the page again and reports it.
                } else if let Ok(branch) = child.read_branch(pages) {
                    branch.inherit_entries(pages, child.bounds, previous_root);
                }
            }
        }
    }

    /// Returns the page at `depth` that covers `key`, if its parent is cached below this root.
    pub(super) fn find_cached_descendant(&self, key: &[u8], depth: u16) -> Option<Child<'_>> {
        let mut child = self.get_child(Bounds::default(), 0);
        while child.parent.child_depth != depth {
            let branch = child.get_cached_branch()?;
            child = branch.find_child(child.bounds, Target::at(key));
        }
        Some(child)
    }

    fn get_child<'a>(&'a self, bounds: Bounds<'a>, index: usize) -> Child<'a> {
        let lower = if index > 0 { self.get_key(index) } else { bounds.lower };
        let upper = (index + 1 < self.children.len()).then(|| self.get_key(index + 1));
        Child { parent: self, index, bounds: Bounds { lower, upper: upper.or(bounds.upper) } }
    }

    /// `index` must be at least 1.
    fn get_key(&self, index: usize) -> &[u8] {
        let [start, end] = [index - 1, index].map(|it| usize::from(self.children[it].0 as u16));
        &self.keys[start..end]
    }

    /// Returns whether the branch may stay in memory. The upper levels are 1% of the lowest.
    fn is_retainable(&self) -> bool {
        let is_read_by_logins = matches!(self.table, Table::Logins | Table::Attempts);
        self.child_depth > 1 || is_read_by_logins && self.get_remaining_bytes().load(Relaxed) >= 0
    }

    fn get_remaining_bytes(&self) -> &AtomicIsize {
        &self.budget.0[self.table as usize]
    }

    fn get_memory_bytes(&self) -> isize {
        let slot_bytes = size_of_val(&*self.branches) + size_of_val(&*self.filters);
        (size_of::<Self>() + self.keys.len() + 2 * size_of_val(&*self.children) + slot_bytes)
            as isize
    }
}

impl Drop for Branch {
    fn drop(&mut self) {
        self.get_remaining_bytes().fetch_add(self.get_memory_bytes(), Relaxed);
    }
}

impl<'a> Child<'a> {
    pub(super) fn get_number(self) -> u64 {
        self.parent.children[self.index].0 >> 16
    }

    pub(super) fn is_leaf(self) -> bool {
        self.parent.child_depth == 1
    }

    pub(super) fn get_cached_branch(self) -> Option<&'a Arc<Branch>> {
        self.parent.branches.get(self.index)?.get()
    }

    /// Reads and verifies this child, which is no leaf, and retains it if the budget permits.
    pub(super) fn read_branch(self, pages: &PageFile) -> Result<Arc<Branch>, DatabaseError> {
        let (Branch { table, child_depth: depth, budget, .. }, number) =
            (self.parent, self.get_number());
        require(*depth > 1, number)?;
        let page = pages.read_pages(number, 1)?;
        let nodes = pages.check_page(number, &page, *depth, self.bounds, Some(*table))?;
        let children = nodes.iter().map(|node| (node.key, node.get_child()));
        let branch = Arc::new(Branch::new(*table, depth - 1, children, budget));
        Ok(match branch.is_retainable() {
            true => Arc::clone(self.parent.branches[self.index].get_or_init(|| branch)),
            false => branch,
        })
    }

    pub(super) fn get_filter(self) -> Option<&'a KeyFilter> {
        self.parent.filters.get(self.index)?.get()
    }

    /// Returns whether this leaf lacks a filter, and one would outlast the lookup.
    pub(super) fn needs_filter(self, root: &Branch) -> bool {
        self.parent.filters.get(self.index).is_some_and(|slot| slot.get().is_none())
            && root.find_cached_descendant(self.bounds.lower, 1).is_some()
    }

    /// `filter` must have every key of the table within the bounds.
    pub(super) fn set_filter(self, filter: KeyFilter) {
        self.parent.filters[self.index].get_or_init(|| filter);
    }
}
