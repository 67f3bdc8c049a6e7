//! Updates the digest file after each of LMDB's transactions.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use borsh::BorshSerialize;
use splitpass_protocol::store::Table;

use super::digests::{
    DigestFile, ENTRY_BYTES, Entry, HEADER_BYTES, Header, PageDigest, PageKind, Result,
    compute_checksum,
};
use super::file::read_state_table;
use super::pages::{MAX_DEPTH, NO_PAGE, Node, PageFile, Tree, ignore_corruption};
use super::stale_pages::StalePages;
use super::{STATE_NAME, get_table_name};

const MAX_WRITE_BYTES: usize = 64 << 10;

/// Writes the entries of consecutive pages with one system call.
struct EntryWriter<'a> {
    file: &'a File,
    first_number: u64,
    bytes: Vec<u8>,
}

impl EntryWriter<'_> {
    /// Writes an entry for each value of `leaf` that is on overflow pages other than `old_numbers`.
    fn record_overflow_pages(
        &mut self,
        pages: &PageFile,
        leaf: &[Node],
        old_numbers: &BTreeSet<u64>,
        leaf_kind: PageKind,
    ) -> Result<()> {
        let kind = if leaf_kind == PageKind::Index { leaf_kind } else { PageKind::OtherRows };
        for node in leaf {
            if let Some(number) = node.get_overflow_page().filter(|it| !old_numbers.contains(it))
                && let Some(stored) = ignore_corruption(pages.read_value(node))?
            {
                self.write_entry(number, PageDigest::compute([stored]), kind)?;
            }
        }
        Ok(())
    }

    fn write_entry(&mut self, number: u64, digest: PageDigest, kind: PageKind) -> io::Result<()> {
        let next_number = self.first_number + (self.bytes.len() / ENTRY_BYTES) as u64;
        if number != next_number || self.bytes.len() >= MAX_WRITE_BYTES {
            self.flush_entries()?;
            self.first_number = number;
        }
        self.bytes.extend(encode_slot::<ENTRY_BYTES>(number, &Entry { digest, kind })?);
        Ok(())
    }

    fn flush_entries(&mut self) -> io::Result<()> {
        self.file.write_all_at(&self.bytes, self.first_number * ENTRY_BYTES as u64)?;
        self.bytes.clear();
        Ok(())
    }
}

impl DigestFile {
    /// Durably describes the last transaction of `file`. The caller holds the writer's lock.
    ///
    /// Reads the pages that this transaction changed, or all if the one before it is not described,
    /// and adds them to `stale_pages`.
    pub(super) fn record_transaction(
        &self,
        file: &File,
        stale_pages: &mut StalePages,
    ) -> Result<()> {
        let (pages, recorded_digest) =
            (PageFile::read(file)?, self.read_header()?.map(|header| header.meta_digest));
        if recorded_digest == Some(pages.meta_digest) {
            return Ok(());
        }
        let previous_pages = PageFile::read_previous(file)?;
        let previous_trees = match recorded_digest == Some(previous_pages.meta_digest) {
            true => ignore_corruption(list_trees(&previous_pages))?,
            false => None,
        };
        let trees = list_trees(&pages)?;
        if previous_trees.is_none() {
            self.0.set_len(0)?;
            stale_pages.written.clear();
            stale_pages.distrust_free_pages(pages.file_page_count);
        }
        // The trees do not show the pages that one transaction both wrote and freed.
        let freed_pages = ignore_corruption(pages.list_free_pages(pages.transaction_id..))?;
        freed_pages.into_iter().flatten().for_each(|number| stale_pages.add_freed_page(number));
        for (index, (tree, kind)) in trees.into_iter().enumerate() {
            let previous_tree = previous_trees.as_ref().map(|trees| trees[index].0);
            self.record_tree(&pages, previous_tree, tree, kind, stale_pages)?;
        }
        self.0.sync_data()?;
        let header = Header { meta_digest: pages.meta_digest, state: read_state_table(&pages)?.0 };
        self.0.write_all_at(&encode_slot::<HEADER_BYTES>(0, &header)?, 0)?;
        Ok(self.0.sync_data()?)
    }

    /// Writes the entries of the pages that `tree` does not share with `previous_tree`. An invalid page
    /// gets none, and fails the check of its layout.
    fn record_tree(
        &self,
        pages: &PageFile,
        previous_tree: Option<Tree>,
        tree: Tree,
        leaf_kind: PageKind,
        stale_pages: &mut StalePages,
    ) -> Result<()> {
        // Only its leaf knows where an overflow value ends, so the bytes after a new one are zeroed now.
        let mut overflow_pages = *pages;
        overflow_pages.is_zeroing = previous_tree.is_some();
        let select_root = |tree: Tree, depth| {
            Some(tree.root).filter(|root| *root != NO_PAGE && usize::from(tree.depth) == depth)
        };
        let (mut old_children, mut new_children) = (BTreeSet::new(), BTreeSet::new());
        let mut writer = EntryWriter { file: &self.0, first_number: 0, bytes: Vec::new() };
        for depth in (1..=MAX_DEPTH).rev() {
            let mut old_numbers = std::mem::take(&mut old_children);
            let mut new_numbers = std::mem::take(&mut new_children);
            old_numbers.extend(previous_tree.and_then(|tree| select_root(tree, depth)));
            new_numbers.extend(select_root(tree, depth));
            for &number in old_numbers.difference(&new_numbers) {
                ignore_corruption(pages.visit_page(number, |is_leaf, nodes| {
                    old_children.extend(nodes.iter().filter_map(|node| match is_leaf {
                        true => node.get_overflow_page(),
                        false => Some(node.get_child()),
                    }));
                    Ok(())
                }))?;
                if let Some(Entry { digest, kind: PageKind::Leaf(_) }) = self.read_entry(number)? {
                    writer.write_entry(number, digest, PageKind::OtherRows)?;
                }
            }
            for &number in new_numbers.difference(&old_numbers) {
                ignore_corruption(pages.visit_page(number, |is_leaf, nodes| {
                    stale_pages.add_written_page(number);
                    let digest = PageDigest::compute(nodes.iter().map(|node| node.bytes));
                    if is_leaf {
                        writer.write_entry(number, digest, leaf_kind)?;
                        writer.record_overflow_pages(
                            &overflow_pages,
                            nodes,
                            &old_children,
                            leaf_kind,
                        )
                    } else {
                        new_children.extend(nodes.iter().map(Node::get_child));
                        Ok(writer.write_entry(number, digest, PageKind::Index)?)
                    }
                }))?;
            }
        }
        Ok(writer.flush_entries()?)
    }
}

/// Returns each tree of `pages` with the kind of its leaves, always in the same order.
fn list_trees(pages: &PageFile) -> Result<Vec<(Tree, PageKind)>> {
    let mut trees = vec![
        (pages.free_tree, PageKind::Index),
        (pages.main_tree, PageKind::Index),
        (pages.find_tree(STATE_NAME)?, PageKind::OtherRows),
    ];
    for table in Table::ALL {
        trees.push((pages.find_tree(&get_table_name(table))?, PageKind::Leaf(table)));
    }
    Ok(trees)
}

fn encode_slot<const N: usize>(number: u64, value: &impl BorshSerialize) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    let (checksum, fields) = bytes.split_at_mut(4);
    value.serialize(&mut &mut *fields)?;
    checksum.copy_from_slice(&compute_checksum(number, fields));
    Ok(bytes)
}
