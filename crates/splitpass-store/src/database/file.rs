//! Reads and verifies a database file without LMDB, which would map it and trust its pages.

use std::fs::File;
use std::io;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use splitpass_protocol::store::{Row, Table};

use super::pages::{MAX_DEPTH, NO_PAGE, PageFile, require};
use super::rows::{recover_row, verify_value};
use super::{DatabaseError, DatabaseState, FILE_NAME, STATE_NAME, decode_state, get_table_name};

type Result<T> = std::result::Result<T, DatabaseError>;

/// A database file that is open for reading. Another process may be writing it.
pub(crate) struct DatabaseFile(File);

/// The state of a walk through all tables.
struct Verifier<'a> {
    pages: &'a PageFile<'a>,
    /// By page: whether it is free, or was visited.
    is_taken: Vec<bool>,
    /// In the current table.
    row_count: u64,
    lost_row_count: u64,
}

impl DatabaseFile {
    /// Returns the path of the database file in `directory`.
    pub(crate) fn build_path(directory: &Path) -> PathBuf {
        directory.join(FILE_NAME)
    }

    /// Returns `None` if the directory `path` has no database file.
    pub(crate) fn open(path: &Path) -> Result<Option<Self>> {
        match File::open(Self::build_path(path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            file => Ok(Some(Self(file?))),
        }
    }

    /// Fails if the file is unsafe to map, or has lost a table, which LMDB would create anew.
    pub(crate) fn check_mappable(&self) -> Result<()> {
        self.read_unchanged(|pages| {
            pages.check_length()?;
            // This table is created last.
            if pages.find_optional_tree(STATE_NAME)?.is_some() {
                for table in Table::ALL {
                    pages.find_tree(&get_table_name(table))?;
                }
            }
            Ok(())
        })
    }

    /// Returns `None` for a database whose creation is unfinished.
    pub(crate) fn read_state(&self) -> Result<Option<DatabaseState>> {
        self.read_unchanged(|pages| match pages.find_optional_tree(STATE_NAME)? {
            Some(_) => Ok(decode_state(&read_stored_rows(pages, STATE_NAME, usize::MAX)?)?.0),
            None => Ok(None),
        })
    }

    /// Returns at least the first `limit` rows of `table`, without those that are lost to corruption.
    pub(crate) fn read_first_rows(&self, table: Table, limit: usize) -> Result<Vec<Row>> {
        let name = get_table_name(table);
        let rows = self.read_unchanged(|pages| read_stored_rows(pages, &name, limit))?;
        Ok(rows.iter().filter_map(|(key, stored)| recover_row(key, stored)).collect())
    }

    /// Fails unless every page of every table is valid and in its place. Returns the number of rows
    /// that are corrupt beyond correction. Nothing may write the file meanwhile.
    pub(crate) fn verify(&self) -> Result<u64> {
        let pages = &PageFile::read(&self.0)?;
        pages.check_length()?;
        let is_taken = vec![false; pages.used_page_count as usize];
        let mut verifier = Verifier { pages, is_taken, row_count: 0, lost_row_count: 0 };
        for number in pages.list_free_pages(u64::MAX)? {
            verifier.take_page(number)?;
        }
        for name in Table::ALL.map(get_table_name).into_iter().chain([STATE_NAME.to_owned()]) {
            let tree = pages.find_tree(&name)?;
            verifier.row_count = 0;
            if tree.root != NO_PAGE {
                verifier.verify_page(tree.root, tree.depth.min(MAX_DEPTH as u16), &[], None)?;
            }
            if verifier.row_count != tree.row_count {
                return Err(DatabaseError::Corrupt(format!(
                    "the table {name} has {} of its {} rows",
                    verifier.row_count, tree.row_count
                )));
            }
        }
        Ok(verifier.lost_row_count)
    }

    /// Repeats `read` until no transaction has committed meanwhile, after which pages may be reused.
    fn read_unchanged<T>(&self, read: impl Fn(&PageFile) -> Result<T>) -> Result<T> {
        loop {
            let pages = PageFile::read(&self.0)?;
            let result = read(&pages);
            if PageFile::read(&self.0)?.transaction_id == pages.transaction_id {
                return result;
            }
        }
    }
}

impl Verifier<'_> {
    fn take_page(&mut self, number: u64) -> Result<()> {
        let slot = self.is_taken.get_mut(number as usize);
        require(slot.is_some_and(|is_taken| !std::mem::replace(is_taken, true)), number)
    }

    /// Verifies a subtree of `depth` levels, whose keys are at least `first_key` and below `end_key`.
    fn verify_page(
        &mut self,
        number: u64,
        depth: u16,
        first_key: &[u8],
        end_key: Option<&[u8]>,
    ) -> Result<()> {
        self.take_page(number)?;
        let page = self.pages.read_pages(number, 1)?;
        let (is_leaf, nodes) = self.pages.parse_page(number, &page)?;
        require(depth > 0 && is_leaf == (depth == 1), number)?;
        let mut keys = Vec::new();
        for (index, node) in nodes.iter().enumerate() {
            if is_leaf {
                let stored = self.pages.read_value(node)?;
                self.row_count += 1;
                match verify_value(node.key, &stored) {
                    Some(_) => keys.push(node.key),
                    None => {
                        self.lost_row_count += u64::from(recover_row(node.key, &stored).is_none())
                    }
                }
            } else {
                // The first child has no key.
                keys.extend((index > 0).then_some(node.key));
                let first_key = if index > 0 { node.key } else { first_key };
                let end_key = nodes.get(index + 1).map(|next| next.key).or(end_key);
                self.verify_page(node.get_child(), depth - 1, first_key, end_key)?;
            }
        }
        let is_within = |key: &&[u8]| *key >= first_key && end_key.is_none_or(|end| *key < end);
        require(keys.is_sorted_by(|left, right| left < right) && keys.iter().all(is_within), number)
    }
}

/// Returns the keys and stored values of the first leaves of the table `name`, up to `limit` rows.
fn read_stored_rows(pages: &PageFile, name: &str, limit: usize) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    let _ = pages.visit_table(name, &[], |leaf| {
        for node in leaf {
            rows.push((node.key.to_vec(), pages.read_value(node)?));
        }
        Ok(if rows.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
    })?;
    Ok(rows)
}
