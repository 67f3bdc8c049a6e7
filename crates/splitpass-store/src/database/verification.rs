//! Compares pages and rows with their entries in the digest file.

use std::ops::ControlFlow;

use splitpass_protocol::store::{Row, Table};

use super::digests::{Entry, PageDigest, PageKind};
use super::pages::{Node, PageFile, require};
use super::rows::{encode_value, recover_row, verify_value};
use super::{DatabaseError, STATE_NAME};

type Result<T> = std::result::Result<T, DatabaseError>;

impl PageFile<'_> {
    /// Returns the row of a leaf's `node`, after any correction of one bit that the digests confirm.
    pub(super) fn recover_node(&self, node: &Node) -> Result<Option<Row>> {
        let row = recover_row(node.key, &self.read_value(node)?).filter(|_| !node.is_lost);
        let entry = node.get_overflow_page().map(|it| self.read_entry(it)).transpose()?.flatten();
        Ok(row.filter(|(key, value)| {
            entry.is_none_or(|it| it.digest == PageDigest::compute([encode_value(key, value)]))
        }))
    }

    /// Returns the numbers of the current leaves of `table`, whether or not a branch leads to them.
    pub(super) fn list_leaves(&self, table: Table) -> Result<Vec<u64>> {
        let mut numbers = Vec::new();
        for number in 2..self.file_page_count {
            let entry = self.read_entry(number)?;
            numbers.extend(entry.filter(|it| it.kind == PageKind::Leaf(table)).map(|_| number));
        }
        Ok(numbers)
    }

    /// Checks the pages that every write transaction reads: the free list, the main tree and the state
    /// table. An outdated free list would make LMDB overwrite pages in use.
    pub(super) fn check_internal_pages(&self) -> Result<()> {
        self.list_free_pages(..)?;
        self.check_state_table()
    }

    /// Checks the pages of the state table, and the main tree that leads to them.
    pub(super) fn check_state_table(&self) -> Result<()> {
        let check_leaf = |leaf: &[Node]| {
            leaf.iter().try_for_each(|node| self.read_value(node).map(drop))?;
            Ok(ControlFlow::Continue(()))
        };
        self.visit_table(STATE_NAME, &[], check_leaf).map(drop)
    }

    /// Fails if the page `number`, to which the tree of `table` leads, was written for another tree.
    fn verify_leaf_owner(&self, number: u64, kind: PageKind, table: Table) -> Result<()> {
        let is_valid = match kind {
            PageKind::Leaf(owner) => owner == table,
            // A later transaction may have replaced the leaf. It commits before the entry changes.
            PageKind::OtherRows => self.read_last_transaction_id()? > self.transaction_id,
            PageKind::Index => false,
        };
        require(is_valid, number)
    }

    /// Fails unless `nodes` are those that were written to the page `number`. Rows may have one flipped
    /// bit each, and one row may be corrupt beyond that, for which this sets [`Node::is_lost`].
    pub(super) fn verify_nodes(
        &self,
        number: u64,
        nodes: &mut [Node],
        leaf_owner: Option<Table>,
    ) -> Result<()> {
        let Some(entry) = self.read_entry(number)? else { return Ok(()) };
        leaf_owner
            .into_iter()
            .try_for_each(|table| self.verify_leaf_owner(number, entry.kind, table))?;
        if PageDigest::compute(nodes.iter().map(|node| node.bytes)) == entry.digest {
            return Ok(());
        }
        require(entry.kind != PageKind::Index, number)?;
        let (mut encodings, mut corrupt_indices) = (Vec::new(), Vec::new());
        for (index, node) in nodes.iter().enumerate() {
            let stored = self.read_value(node)?;
            corrupt_indices.extend(verify_value(node.key, &stored).is_none().then_some(index));
            encodings.push(match recover_row(node.key, &stored) {
                Some((key, value)) => node.encode_with(&key, &encode_value(&key, &value)),
                None => node.bytes.to_vec(),
            });
        }
        let digest = PageDigest::compute(encodings);
        if digest != entry.digest {
            let index =
                corrupt_indices.into_iter().find(|it| digest.matches_except(entry.digest, *it));
            require(index.is_some(), number)?;
            index.into_iter().for_each(|index| nodes[index].is_lost = true);
        }
        Ok(())
    }

    /// Fails if `stored`, which is on the overflow pages from `number` on, passes for a valid value of
    /// `key` but is not the one that was written there.
    pub(super) fn verify_overflow(&self, number: u64, key: &[u8], stored: &[u8]) -> Result<()> {
        let is_valid = self.read_entry(number)?.is_none_or(|entry| {
            entry.digest == PageDigest::compute([stored])
                || entry.kind != PageKind::Index && verify_value(key, stored).is_none()
        });
        require(is_valid, number)
    }

    fn read_entry(&self, number: u64) -> Result<Option<Entry>> {
        Ok(self.digests.map(|digests| digests.read_entry(number)).transpose()?.flatten())
    }
}
