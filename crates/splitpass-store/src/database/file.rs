//! Reads and verifies a database file without LMDB, which would map it and trust its pages.

use std::fs::File;
use std::io;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use splitpass_protocol::store::{DamagedRange, Row, Table};

use super::digests::DigestFile;
use super::pages::{Node, PageFile};
use super::rows::recover_row;
use super::walk::{Item, Walk};
use super::{
    DatabaseError, DatabaseState, FILE_NAME, RUNS_KEY, STATE_NAME, decode_state, get_table_name,
};
use crate::run_id::RunId;

type Result<T> = std::result::Result<T, DatabaseError>;

/// A database file that is open for reading. Another process may be writing it.
pub(crate) struct DatabaseFile {
    file: File,
    digests: Option<DigestFile>,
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
            file => Ok(Some(Self { file: file?, digests: DigestFile::open_read_only(path)? })),
        }
    }

    /// Fails if the file is unsafe to map or to write, or has lost a table, which LMDB would create anew.
    pub(crate) fn check_mappable(&self) -> Result<()> {
        self.read_unchanged(|pages| {
            pages.check_length()?;
            // This table is created last.
            if pages.find_optional_tree(STATE_NAME)?.is_some() {
                pages.check_internal_pages()?;
                read_state_rows(pages)?;
                for table in Table::ALL {
                    pages.find_tree(&get_table_name(table))?;
                }
            }
            Ok(())
        })
    }

    /// Returns `None` for a database whose creation is unfinished.
    pub(crate) fn read_state(&self) -> Result<Option<DatabaseState>> {
        Ok(self.read_unchanged(read_state_table)?.0)
    }

    /// Returns the list of runs, oldest first.
    pub(crate) fn read_run_ids(&self) -> Result<Vec<RunId>> {
        let rows = self.read_unchanged(read_state_rows)?;
        let mut rows = rows.iter().filter_map(|(key, stored)| recover_row(key, stored));
        let Some((_, value)) = rows.find(|(key, _)| key == RUNS_KEY) else { return Ok(Vec::new()) };
        borsh::from_slice(&value).map_err(|error| DatabaseError::Corrupt(error.to_string()))
    }

    /// Returns at least the first `limit` rows of `table`, without those that are lost to corruption.
    pub(crate) fn read_first_rows(&self, table: Table, limit: usize) -> Result<Vec<Row>> {
        let name = get_table_name(table);
        self.read_unchanged(|pages| read_rows(pages, &name, limit, |node| pages.recover_node(node)))
    }

    /// Fails unless every page of every table is valid and in its place. Returns the number of rows
    /// that are corrupt beyond correction. Nothing may write the file meanwhile.
    pub(crate) fn verify(&self) -> Result<u64> {
        let pages = &self.read_pages()?;
        pages.check_length()?;
        let (mut walk, mut lost_row_count) = (Walk::new(pages), 0);
        walk.exclude_free_pages()?;
        for table in Table::ALL.map(Some).into_iter().chain([None]) {
            walk.visit_table(table, &mut |item| {
                lost_row_count += u64::from(matches!(item, Item::LostRow));
                match item {
                    Item::Row(..) | Item::DetachedRow(..) | Item::LostRow => Ok(()),
                    Item::LostPage(error) | Item::WrongRowCount(error) => Err(error),
                }
            })?;
        }
        Ok(lost_row_count)
    }

    pub(super) fn read_pages(&self) -> Result<PageFile<'_>> {
        PageFile::read(&self.file)?.with_digests(self.digests.as_ref())
    }

    /// Repeats `read` until no transaction has committed meanwhile, after which pages may be reused.
    fn read_unchanged<T>(&self, read: impl Fn(&PageFile) -> Result<T>) -> Result<T> {
        loop {
            let pages = self.read_pages()?;
            let result = read(&pages);
            if PageFile::read(&self.file)?.transaction_id == pages.transaction_id {
                return result;
            }
        }
    }
}

pub(super) fn read_state_table(
    pages: &PageFile,
) -> Result<(Option<DatabaseState>, Vec<DamagedRange>)> {
    match pages.find_optional_tree(STATE_NAME)? {
        Some(_) => decode_state(&read_state_rows(pages)?),
        None => Ok((None, Vec::new())),
    }
}

/// Returns the keys and stored values of the table [`STATE_NAME`].
fn read_state_rows(pages: &PageFile) -> Result<Vec<Row>> {
    read_rows(pages, STATE_NAME, usize::MAX, |node| match pages.recover_node(node)? {
        Some(_) => Ok(Some((node.key.to_vec(), pages.read_value(node)?.into_owned()))),
        None => Err(DatabaseError::Corrupt("the state row is invalid".to_owned())),
    })
}

/// Returns what `read_row` makes of the first leaves of the table `name`, up to `limit` rows.
fn read_rows(
    pages: &PageFile,
    name: &str,
    limit: usize,
    read_row: impl Fn(&Node) -> Result<Option<Row>>,
) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    let _ = pages.visit_table(name, &[], |leaf| {
        for node in leaf {
            rows.extend(read_row(node)?);
        }
        Ok(if rows.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
    })?;
    Ok(rows)
}
