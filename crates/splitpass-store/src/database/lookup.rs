//! Reads one row from a verified copy of its leaf, without LMDB.

use std::sync::Arc;

use splitpass_protocol::store::Table;

use super::cache::{Branch, Child, KeyFilter, Target};
use super::pages::{Bounds, Node, PageFile};
use super::paths::Trees;
use super::rows::verify_value;
use super::{Database, DatabaseError};
use crate::filter::KeyHash;

type Result<T> = std::result::Result<T, DatabaseError>;

/// The search for one key in one transaction.
struct Lookup<'a> {
    pages: PageFile<'a>,
    root: &'a Branch,
    table: Table,
    key: &'a [u8],
}

impl Database {
    /// Returns the value of `key` in the last transaction.
    pub(crate) fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>> {
        self.get_from_trees(&self.get_trees()?, table, key)
    }

    /// Returns a lookup that pauses between its choice of the transaction and its first read.
    #[cfg(test)]
    pub(crate) fn begin_lookup(&self) -> impl Fn(Table, &[u8]) -> Result<Option<Vec<u8>>> {
        let trees = self.get_trees().unwrap();
        move |table, key| self.get_from_trees(&trees, table, key)
    }

    fn get_from_trees(
        &self,
        trees: &Arc<Trees>,
        table: Table,
        key: &[u8],
    ) -> Result<Option<Vec<u8>>> {
        let result = trees.check_main_tree_once().and_then(|()| match trees.get_root(table) {
            Some(root) => Lookup { pages: trees.get_pages(), root, table, key }.find_value(),
            None => Ok(None),
        });
        // No snapshot kept the pages in place, but none is reused or zeroed until `trees` are replaced.
        let is_current = self.trees.read().as_ref().is_some_and(|it| Arc::ptr_eq(it, trees));
        match result {
            Ok(value) if is_current => Ok(value),
            // LMDB's own search determines which rows are isolated.
            _ => self.get_through_snapshot(table, key),
        }
    }

    /// As [`Self::get`], but reads and verifies every page on the way again.
    pub(crate) fn get_through_snapshot(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(self.open_snapshot()?.get(table, key)?.map(<[u8]>::to_vec))
    }

    /// Returns the number of the leaf that covers `key`, without reading that leaf. The result is
    /// arbitrary if later transactions have reused the pages on the way.
    pub(super) fn locate_leaf(&self, table: Table, key: &[u8]) -> Option<u64> {
        let trees = self.get_trees().ok()?;
        let lookup = Lookup { pages: trees.get_pages(), root: trees.get_root(table)?, table, key };
        lookup
            .descend(lookup.root, Bounds::default(), Target::at(key), |it| Ok(it.get_number()))
            .ok()
    }

    /// Lets lookups keep `byte_count` more bytes of branches and filters for logins, and as many for attempts.
    pub(crate) fn extend_cache(&self, byte_count: usize) {
        self.cache_budget.add_bytes_per_table(byte_count);
    }

    #[cfg(test)]
    pub(crate) fn get_remaining_cache_bytes(&self, table: Table) -> isize {
        self.cache_budget.get_remaining_bytes(table)
    }
}

impl Lookup<'_> {
    /// Fails if the answer depends on a corrupt page or row.
    fn find_value(&self) -> Result<Option<Vec<u8>>> {
        self.descend(self.root, Bounds::default(), Target::at(self.key), |leaf| {
            if leaf.get_filter().is_some_and(|filter| filter.excludes_key(KeyHash::new(self.key))) {
                return Ok(None);
            }
            self.visit_nodes(leaf, |nodes| {
                if leaf.needs_filter(self.root) && self.verify_completeness(leaf, nodes).is_ok() {
                    let mut filter = KeyFilter::EMPTY;
                    nodes.iter().for_each(|node| filter.insert_key(KeyHash::new(node.key)));
                    leaf.set_filter(filter);
                }
                self.search_nodes(leaf, nodes)
            })
        })
    }

    /// Two adjacent valid rows around the key prove that it has no value.
    fn search_nodes(&self, leaf: Child, nodes: &[Node]) -> Result<Option<Vec<u8>>> {
        let index = nodes.partition_point(|node| node.key < self.key);
        match nodes.get(index) {
            Some(node) if node.key == self.key => return self.read_value(node).map(Some),
            Some(node) => self.verify_row(node, node.key > self.key)?,
            None => self.verify_successor(leaf)?,
        }
        match nodes[..index].last() {
            Some(node) => self.verify_row(node, node.key < self.key)?,
            None => self.verify_predecessor(leaf)?,
        }
        Ok(None)
    }

    /// Fails unless `nodes` have the key of every row that was written within the bounds of `leaf`.
    fn verify_completeness(&self, leaf: Child, nodes: &[Node]) -> Result<()> {
        nodes.iter().try_for_each(|node| self.verify_row(node, true))?;
        self.verify_predecessor(leaf)?;
        self.verify_successor(leaf)
    }

    /// Verifies the last row before `leaf`. LMDB may have made a separator of a corrupt key.
    fn verify_predecessor(&self, leaf: Child) -> Result<()> {
        let bound = leaf.bounds.lower;
        if bound.is_empty() {
            return Ok(());
        }
        self.descend(self.root, Bounds::default(), Target::before(bound), |previous| {
            self.visit_nodes(previous, |nodes| self.verify_row(&nodes[nodes.len() - 1], true))
        })
    }

    /// Verifies the first row after `leaf`.
    fn verify_successor(&self, leaf: Child) -> Result<()> {
        let Some(bound) = leaf.bounds.upper else { return Ok(()) };
        self.descend(self.root, Bounds::default(), Target::at(bound), |next| {
            self.visit_nodes(next, |nodes| self.verify_row(&nodes[0], true))
        })
    }

    fn verify_row(&self, node: &Node, is_ordered: bool) -> Result<()> {
        let is_valid =
            is_ordered && verify_value(node.key, &self.pages.read_value(node)?).is_some();
        is_valid.then_some(()).ok_or_else(|| self.build_error())
    }

    fn read_value(&self, node: &Node) -> Result<Vec<u8>> {
        let stored = self.pages.read_value(node)?;
        verify_value(node.key, &stored).map(<[u8]>::to_vec).ok_or_else(|| self.build_error())
    }

    /// Passes to `visit` the leaf that covers `target`.
    fn descend<T>(
        &self,
        branch: &Branch,
        bounds: Bounds,
        target: Target,
        visit: impl FnOnce(Child) -> Result<T>,
    ) -> Result<T> {
        let child = branch.find_child(bounds, target);
        match child.get_cached_branch() {
            Some(branch) => self.descend(branch, child.bounds, target, visit),
            None if child.is_leaf() => visit(child),
            None => self.descend(&*child.read_branch(&self.pages)?, child.bounds, target, visit),
        }
    }

    /// Reads and verifies `leaf`, and passes its nodes to `visit`. It has at least one.
    fn visit_nodes<T>(&self, leaf: Child, visit: impl FnOnce(&[Node]) -> Result<T>) -> Result<T> {
        let number = leaf.get_number();
        let page = self.pages.read_pages(number, 1)?;
        visit(&self.pages.check_page(number, &page, 1, leaf.bounds, Some(self.table))?)
    }

    fn build_error(&self) -> DatabaseError {
        DatabaseError::CorruptRow(self.table, self.key.to_vec())
    }
}
