//! Visits every row of a database file, and every place at which rows are missing.

use std::collections::BTreeMap;

use splitpass_protocol::store::Table;

use super::pages::{Bounds, NO_PAGE, PageFile, ignore_corruption, require};
use super::rows::verify_value;
use super::{DatabaseError, STATE_NAME, get_table_name};

type Result<T> = std::result::Result<T, DatabaseError>;

/// What a walk meets, in the order of the keys.
pub(super) enum Item {
    /// A key and its value, after any correction of one bit.
    Row(Vec<u8>, Vec<u8>),
    /// As `Row`, in a leaf below the preceding `LostPage`. Rows may be missing on either side.
    DetachedRow(Vec<u8>, Vec<u8>),
    /// A row that is corrupt beyond correction.
    LostRow,
    /// A page that is missing, invalid or not in its place.
    LostPage(DatabaseError),
    /// The table ends with fewer or more rows than LMDB has counted, although no page was lost.
    WrongRowCount(DatabaseError),
}

/// A walk through the tables of a file that nothing writes meanwhile.
pub(super) struct Walk<'a> {
    pages: &'a PageFile<'a>,
    /// By page: whether it is free, or was visited.
    is_taken: Vec<bool>,
    /// In the current table. `None` after a lost page.
    row_count: Option<u64>,
    /// The current table, unless that is the state table.
    table: Option<Table>,
    /// Its leaves by their first valid keys, once a branch is lost.
    leaves: Option<BTreeMap<Vec<u8>, u64>>,
}

impl<'a> Walk<'a> {
    pub(super) fn new(pages: &'a PageFile<'a>) -> Self {
        Self {
            pages,
            is_taken: vec![false; pages.file_page_count as usize],
            row_count: None,
            table: None,
            leaves: None,
        }
    }

    /// Reads the list of free pages, none of which a table may use.
    pub(super) fn exclude_free_pages(&mut self) -> Result<()> {
        let numbers = self.pages.list_free_pages(..)?;
        let page_count = self.pages.file_page_count;
        numbers.into_iter().filter(|it| *it < page_count).try_for_each(|it| self.take_page(it))
    }

    /// Visits `table`, or the state table for `None`.
    pub(super) fn visit_table(
        &mut self,
        table: Option<Table>,
        visit: &mut dyn FnMut(Item) -> Result<()>,
    ) -> Result<()> {
        let name = table.map_or_else(|| STATE_NAME.to_owned(), get_table_name);
        (self.table, self.leaves) = (table, None);
        let tree = match self.pages.find_tree(&name) {
            Err(error @ DatabaseError::Corrupt(_)) => {
                visit(Item::LostPage(error))?;
                return self.visit_detached_leaves(&[], None, visit);
            }
            tree => tree?,
        };
        self.row_count = Some(0);
        if tree.root != NO_PAGE {
            self.visit_page(tree.root, tree.depth, &[], None, visit)?;
        }
        match self.row_count.filter(|row_count| *row_count != tree.row_count) {
            Some(row_count) => visit(Item::WrongRowCount(DatabaseError::Corrupt(format!(
                "the table {name} has {row_count} of its {} rows",
                tree.row_count
            )))),
            None => Ok(()),
        }
    }

    fn take_page(&mut self, number: u64) -> Result<()> {
        require(!std::mem::replace(&mut self.is_taken[number as usize], true), number)
    }

    fn visit_page(
        &mut self,
        number: u64,
        depth: u16,
        lower_bound: &[u8],
        upper_bound: Option<&[u8]>,
        visit: &mut dyn FnMut(Item) -> Result<()>,
    ) -> Result<()> {
        let (rows, children) = match self.read_page(number, depth, lower_bound, upper_bound) {
            Err(error @ DatabaseError::Corrupt(_)) => {
                self.row_count = None;
                visit(Item::LostPage(error))?;
                return match depth {
                    1 => Ok(()),
                    _ => self.visit_detached_leaves(lower_bound, upper_bound, visit),
                };
            }
            contents => contents?,
        };
        self.row_count = self.row_count.map(|row_count| row_count + rows.len() as u64);
        rows.into_iter().try_for_each(&mut *visit)?;
        for (index, (key, child)) in children.iter().enumerate() {
            // The first child has no key.
            let lower_bound = if index > 0 { key } else { lower_bound };
            let upper_bound = children.get(index + 1).map(|(key, _)| &key[..]).or(upper_bound);
            self.visit_page(*child, depth - 1, lower_bound, upper_bound, visit)?;
        }
        Ok(())
    }

    /// Visits the rows of the leaves that the digest file lists between the bounds of a lost branch.
    fn visit_detached_leaves(
        &mut self,
        lower_bound: &[u8],
        upper_bound: Option<&[u8]>,
        visit: &mut dyn FnMut(Item) -> Result<()>,
    ) -> Result<()> {
        let leaves = self.leaves.take().map_or_else(|| self.index_leaves(), Ok)?;
        for (key, number) in leaves.range(lower_bound.to_vec()..) {
            if upper_bound.is_some_and(|bound| **key >= *bound) {
                break;
            }
            let contents = ignore_corruption(self.read_page(*number, 1, lower_bound, upper_bound))?;
            for item in contents.into_iter().flat_map(|(rows, _)| rows) {
                if let Item::Row(key, value) = item {
                    visit(Item::DetachedRow(key, value))?;
                }
            }
        }
        self.leaves = Some(leaves);
        Ok(())
    }

    fn index_leaves(&self) -> Result<BTreeMap<Vec<u8>, u64>> {
        let (pages, mut leaves) = (self.pages, BTreeMap::new());
        for number in self.table.map_or(Ok(Vec::new()), |table| pages.list_leaves(table))? {
            let first_row = ignore_corruption(pages.visit_page(number, |_, nodes| {
                nodes.iter().find_map(|node| pages.recover_node(node).transpose()).transpose()
            }))?;
            leaves.extend(first_row.flatten().map(|(key, _)| (key, number)));
        }
        Ok(leaves)
    }

    /// Returns the rows of a leaf, or the key and number of each child of a branch.
    fn read_page(
        &mut self,
        number: u64,
        depth: u16,
        lower_bound: &[u8],
        upper_bound: Option<&[u8]>,
    ) -> Result<(Vec<Item>, Vec<Child>)> {
        let page = self.pages.read_pages(number, 1)?;
        let bounds = Bounds { lower: lower_bound, upper: upper_bound };
        let nodes = self.pages.check_page(number, &page, depth, bounds, self.table)?;
        self.take_page(number)?;
        if depth > 1 {
            let children = nodes.iter().map(|node| (node.key.to_vec(), node.get_child()));
            return Ok((Vec::new(), children.collect()));
        }
        let (mut rows, mut valid_keys) = (Vec::new(), Vec::new());
        for node in &nodes {
            let stored = self.pages.read_value(node)?;
            valid_keys.extend(verify_value(node.key, &stored).map(|_| node.key));
            let row = self.pages.recover_node(node)?;
            rows.push(row.map_or(Item::LostRow, |(key, value)| Item::Row(key, value)));
        }
        require(valid_keys.is_sorted_by(|left, right| left < right), number)?;
        Ok((rows, Vec::new()))
    }
}

type Child = (Vec<u8>, u64);
