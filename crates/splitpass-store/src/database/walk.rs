//! Visits every row of a database file, and every place at which rows are missing.

use super::DatabaseError;
use super::pages::{NO_PAGE, PageFile, require};
use super::rows::{recover_row, verify_value};

type Result<T> = std::result::Result<T, DatabaseError>;

/// What a walk meets, in the order of the keys.
pub(super) enum Item {
    /// A key and its value, after any correction of one bit.
    Row(Vec<u8>, Vec<u8>),
    /// A row that is corrupt beyond correction.
    LostRow,
    /// A page that is missing, invalid or not in its place, with all rows below it.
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
}

impl<'a> Walk<'a> {
    pub(super) fn new(pages: &'a PageFile<'a>) -> Self {
        Self { pages, is_taken: vec![false; pages.file_page_count as usize], row_count: None }
    }

    /// Reads the list of free pages, none of which a table may use.
    pub(super) fn exclude_free_pages(&mut self) -> Result<()> {
        let numbers = self.pages.list_free_pages(u64::MAX)?;
        let page_count = self.pages.file_page_count;
        numbers.into_iter().filter(|it| *it < page_count).try_for_each(|it| self.take_page(it))
    }

    pub(super) fn visit_table(
        &mut self,
        name: &str,
        visit: &mut dyn FnMut(Item) -> Result<()>,
    ) -> Result<()> {
        let tree = match self.pages.find_tree(name) {
            Err(error @ DatabaseError::Corrupt(_)) => return visit(Item::LostPage(error)),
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
                return visit(Item::LostPage(error));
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

    /// Returns the rows of a leaf, or the key and number of each child of a branch.
    fn read_page(
        &mut self,
        number: u64,
        depth: u16,
        lower_bound: &[u8],
        upper_bound: Option<&[u8]>,
    ) -> Result<(Vec<Item>, Vec<Child>)> {
        let page = self.pages.read_pages(number, 1)?;
        let nodes = self.pages.check_page(number, &page, depth, lower_bound, upper_bound)?;
        self.take_page(number)?;
        if depth > 1 {
            let children = nodes.iter().map(|node| (node.key.to_vec(), node.get_child()));
            return Ok((Vec::new(), children.collect()));
        }
        let (mut rows, mut valid_keys) = (Vec::new(), Vec::new());
        for node in &nodes {
            let stored = self.pages.read_value(node)?;
            valid_keys.extend(verify_value(node.key, &stored).map(|_| node.key));
            let row = recover_row(node.key, &stored);
            rows.push(row.map_or(Item::LostRow, |(key, value)| Item::Row(key, value)));
        }
        require(valid_keys.is_sorted_by(|left, right| left < right), number)?;
        Ok((rows, Vec::new()))
    }
}

type Child = (Vec<u8>, u64);
