//! Reads LMDB's file page by page, for what its API lacks: checking the structure without mapping
//! the file, and zeroing the bytes that no row uses. The layout is LMDB's data version 1 on a 64-bit
//! machine.

use std::borrow::Cow;
use std::fs::File;
use std::io;
use std::ops::{ControlFlow, Range, RangeBounds};
use std::os::unix::fs::FileExt;

use smallvec::SmallVec;
use splitpass_protocol::store::Table;
use twox_hash::XxHash3_64;

use super::digests::DigestFile;
use super::rows::verify_value;
use super::{DatabaseError, PAGE_HEADER_BYTES};

const MAGIC_AND_VERSION: [u32; 2] = [0xbeef_c0de, 1];
const META_BYTES: usize = 152;
const META_PAGE_COUNT: u64 = 2;
pub(super) const NO_PAGE: u64 = u64::MAX;
pub(super) const MAX_DEPTH: usize = 32;
const NODE_HEADER_BYTES: usize = 8;
const BRANCH_PAGE_FLAG: u16 = 1;
const LEAF_PAGE_FLAG: u16 = 2;
const OVERFLOW_PAGE_FLAG: u16 = 4;
const OVERFLOW_NODE_FLAG: u16 = 1;
const TABLE_NODE_FLAG: u16 = 2;
/// The offsets of the depth, the row count and the root's page number in the description of a tree.
const DEPTH_OFFSET: usize = 6;
const ROW_COUNT_OFFSET: usize = 32;
const ROOT_OFFSET: usize = 40;

type Result<T> = std::result::Result<T, DatabaseError>;

/// The last committed transaction. It is valid until the next write transaction begins.
#[derive(Clone, Copy)]
pub(super) struct PageFile<'a> {
    file: &'a File,
    pub(super) page_bytes: usize,
    pub(super) transaction_id: u64,
    /// The hash of the transaction's meta page.
    pub(super) meta_digest: u64,
    /// Includes free pages.
    pub(super) used_page_count: u64,
    pub(super) file_page_count: u64,
    /// Whether to zero the unused bytes of each page that is read. LMDB leaves old rows there.
    pub(super) is_zeroing: bool,
    /// The digests that each page must match, if they describe this transaction.
    pub(super) digests: Option<&'a DigestFile>,
    pub(super) free_tree: Tree,
    pub(super) main_tree: Tree,
}

/// The pages of one table.
#[derive(Clone, Copy)]
pub(super) struct Tree {
    pub(super) root: u64,
    pub(super) depth: u16,
    pub(super) row_count: u64,
}

/// A row of a leaf page, or a child of a branch page.
pub(super) struct Node<'a> {
    pub(super) key: &'a [u8],
    /// The node's header, key and data, once its page is parsed.
    pub(super) bytes: &'a [u8],
    /// Whether the page's digest shows that the row is corrupt beyond correction.
    pub(super) is_lost: bool,
    /// The length of the value, or the low bits of the child's page number.
    size: u32,
    flags: u16,
    /// From the end of the key to the end of the page.
    data: &'a [u8],
    offset: usize,
}

/// The keys that lead to a page are at least `lower`, and below `upper`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Bounds<'a> {
    pub(super) lower: &'a [u8],
    pub(super) upper: Option<&'a [u8]>,
}

impl<'a> PageFile<'a> {
    pub(super) fn read(file: &'a File) -> Result<Self> {
        Self::read_meta(file, true)
    }

    /// Returns the transaction before the last.
    pub(super) fn read_previous(file: &'a File) -> Result<Self> {
        Self::read_meta(file, false)
    }

    /// Checks each page against `digests`, unless they describe another transaction.
    pub(super) fn with_digests(self, digests: Option<&'a DigestFile>) -> Result<Self> {
        let header = digests.map(DigestFile::read_header).transpose()?.flatten();
        let is_current = header.is_some_and(|header| header.meta_digest == self.meta_digest);
        Ok(Self { digests: digests.filter(|_| is_current), ..self })
    }

    fn read_meta(file: &'a File, is_last: bool) -> Result<Self> {
        let first = read_bytes(file, 0, META_BYTES)?;
        let page_bytes = u32::from_ne_bytes(get_field(&first, 40)?) as usize;
        require(page_bytes.is_power_of_two() && (512..=1 << 16).contains(&page_bytes), 0)?;
        let second = read_bytes(file, page_bytes as u64, META_BYTES)?;
        for (number, meta) in [(0, &first), (1, &second)] {
            let identity = [get_field(meta, 16)?, get_field(meta, 20)?].map(u32::from_ne_bytes);
            require(identity == MAGIC_AND_VERSION, number)?;
        }
        let is_second_last = get_u64(&first, 144)? < get_u64(&second, 144)?;
        let meta = if is_second_last == is_last { second } else { first };
        Ok(Self {
            file,
            page_bytes,
            transaction_id: get_u64(&meta, 144)?,
            meta_digest: XxHash3_64::oneshot(&meta[40..]),
            used_page_count: get_u64(&meta, 136)?.saturating_add(1),
            file_page_count: file.metadata()?.len() / page_bytes as u64,
            is_zeroing: false,
            digests: None,
            free_tree: Tree::parse(&meta[40..])?,
            main_tree: Tree::parse(&meta[88..])?,
        })
    }

    /// Returns a reader of single pages, which knows of no transaction.
    pub(super) fn with_size(file: &'a File, page_bytes: usize, file_page_count: u64) -> Self {
        Self {
            file,
            page_bytes,
            transaction_id: 0,
            meta_digest: 0,
            used_page_count: file_page_count,
            file_page_count,
            is_zeroing: false,
            digests: None,
            free_tree: Tree::EMPTY,
            main_tree: Tree::EMPTY,
        }
    }

    /// Fails if the file lacks a page in use, which would be a `SIGBUS` in the mapped file. LMDB may
    /// leave free pages at the end unwritten.
    pub(super) fn check_length(&self) -> Result<()> {
        let missing_count = self.used_page_count.saturating_sub(self.file_page_count);
        let is_free = |free_pages: Vec<u64>| {
            let missing_pages = free_pages.iter().filter(|page| **page >= self.file_page_count);
            missing_pages.count() as u64 == missing_count
        };
        match (missing_count > 0).then(|| self.list_free_pages(..).map(is_free)) {
            None | Some(Ok(true)) => Ok(()),
            Some(Err(DatabaseError::Io(error))) => Err(error.into()),
            Some(_) => Err(DatabaseError::Corrupt(format!(
                "the file is truncated to {} of {} pages",
                self.file_page_count, self.used_page_count
            ))),
        }
    }

    /// Returns the free pages that the list has under `transaction_ids`, in no order. No snapshot from
    /// that transaction on uses them, and the last transaction has all that it freed.
    pub(super) fn list_free_pages(
        &self,
        transaction_ids: impl RangeBounds<u64>,
    ) -> Result<Vec<u64>> {
        let mut pages = Vec::new();
        let _ = self.visit_tree(self.free_tree.root, &[], 0, &mut |leaf| {
            for node in leaf {
                if transaction_ids.contains(&get_u64(node.key, 0)?) {
                    let list = self.read_value(node)?;
                    for index in 1..=get_u64(&list, 0)? as usize {
                        let page = get_u64(&list, 8 * index)?;
                        require((META_PAGE_COUNT..self.used_page_count).contains(&page), page)?;
                        pages.push(page);
                    }
                }
            }
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(pages)
    }

    /// Checks and visits the leaves of the table `name` in order, from the one that covers
    /// `first_key`.
    pub(super) fn visit_table(
        &self,
        name: &str,
        first_key: &[u8],
        mut visit: impl FnMut(&[Node]) -> Result<ControlFlow<()>>,
    ) -> Result<ControlFlow<()>> {
        self.visit_tree(self.find_tree(name)?.root, first_key, 0, &mut visit)
    }

    /// Checks the pages from which LMDB reads the root of each table.
    pub(super) fn check_main_tree(&self) -> Result<()> {
        let mut accept_leaf = |_: &[Node]| Ok(ControlFlow::Continue(()));
        self.visit_tree(self.main_tree.root, &[], 0, &mut accept_leaf).map(drop)
    }

    /// Returns the id of the file's last transaction, which may be later than [`Self::transaction_id`].
    pub(super) fn read_last_transaction_id(&self) -> Result<u64> {
        Ok(Self::read(self.file)?.transaction_id)
    }

    /// Returns the tree of the table `name`, which must exist.
    pub(super) fn find_tree(&self, name: &str) -> Result<Tree> {
        let build_error = || DatabaseError::Corrupt(format!("the table {name} is missing"));
        self.find_optional_tree(name)?.ok_or_else(build_error)
    }

    pub(super) fn find_optional_tree(&self, name: &str) -> Result<Option<Tree>> {
        let mut tree = None;
        let _ = self.visit_tree(self.main_tree.root, &[], 0, &mut |leaf| {
            let is_table =
                |node: &&Node| node.key.strip_suffix(&[0]).unwrap_or(node.key) == name.as_bytes();
            if let Some(Node { data, .. }) = leaf.iter().find(is_table) {
                tree = Some(Tree::parse(data)?);
            }
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(tree)
    }

    /// Returns the value of a leaf's `node`.
    pub(super) fn read_value<'b>(&self, node: &Node<'b>) -> Result<Cow<'b, [u8]>> {
        let length = node.size as usize;
        if node.flags != OVERFLOW_NODE_FLAG {
            return Ok(get_slice(node.data, 0..length)?.into());
        }
        let number = get_u64(node.data, 0)?;
        let header = self.read_pages(number, 1)?;
        let is_valid =
            get_u64(&header, 0)? == number && get_u16(&header, 10)? == OVERFLOW_PAGE_FLAG;
        let page_count = u32::from_ne_bytes(get_field(&header, 12)?) as usize;
        let end = PAGE_HEADER_BYTES + length;
        require(is_valid && page_count >= end.div_ceil(self.page_bytes), number)?;
        let pages = self.read_pages(number, end.div_ceil(self.page_bytes))?;
        self.verify_overflow(number, node.key, &pages[PAGE_HEADER_BYTES..end])?;
        self.zero_unused_bytes(number, &pages, end..pages.len())?;
        Ok(pages[PAGE_HEADER_BYTES..end].to_vec().into())
    }

    /// Zeroes a page that nothing uses.
    pub(super) fn zero_free_page(&self, number: u64) -> Result<()> {
        self.zero_unused_bytes(number, &self.read_pages(number, 1)?, 0..self.page_bytes)
    }

    pub(super) fn read_pages(&self, number: u64, page_count: usize) -> Result<Vec<u8>> {
        require(number.saturating_add(page_count as u64) <= self.file_page_count, number)?;
        read_bytes(self.file, number * self.page_bytes as u64, page_count * self.page_bytes)
    }

    /// Zeroes `range` of `pages`, which were read from the page `number` on.
    fn zero_unused_bytes(&self, number: u64, pages: &[u8], range: Range<usize>) -> Result<()> {
        let offset = number * self.page_bytes as u64 + range.start as u64;
        let bytes = get_slice(pages, range)?;
        if self.is_zeroing && bytes.iter().fold(0, |bits, byte| bits | byte) != 0 {
            self.file.write_all_at(&vec![0; bytes.len()], offset)?;
        }
        Ok(())
    }

    /// Passes to `visit` whether the page `number` is a leaf, and its nodes.
    pub(super) fn visit_page<T>(
        &self,
        number: u64,
        visit: impl FnOnce(bool, &[Node]) -> Result<T>,
    ) -> Result<T> {
        let page = self.read_pages(number, 1)?;
        let (is_leaf, nodes) = self.parse_page(number, &page, None)?;
        visit(is_leaf, &nodes)
    }

    fn visit_tree(
        &self,
        number: u64,
        first_key: &[u8],
        depth: usize,
        visit: &mut dyn FnMut(&[Node]) -> Result<ControlFlow<()>>,
    ) -> Result<ControlFlow<()>> {
        if number == NO_PAGE {
            return Ok(ControlFlow::Continue(()));
        }
        let page = self.read_pages(number, 1)?;
        require(depth < MAX_DEPTH, number)?;
        let (is_leaf, nodes) = self.parse_page(number, &page, None)?;
        if is_leaf {
            return visit(&nodes);
        }
        // The first child has no key.
        let first_index = nodes[1..].partition_point(|node| node.key <= first_key);
        for node in &nodes[first_index..] {
            if self.visit_tree(node.get_child(), first_key, depth + 1, visit)?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Returns the nodes of `page`, if it is valid as the root of `depth` levels of `table` whose keys
    /// are within `bounds`. A leaf may have corrupt rows.
    pub(super) fn check_page<'b>(
        &self,
        number: u64,
        page: &'b [u8],
        depth: u16,
        bounds: Bounds,
        table: Option<Table>,
    ) -> Result<Vec<Node<'b>>> {
        let (is_leaf, nodes) = self.parse_page(number, page, table.filter(|_| depth == 1))?;
        let is_depth_valid = (1..=MAX_DEPTH).contains(&depth.into()) && is_leaf == (depth == 1);
        require(is_depth_valid && !nodes.is_empty(), number)?;
        // The first child has no key.
        let keyed_nodes = &nodes[usize::from(!is_leaf)..];
        for node in keyed_nodes.first().into_iter().chain(keyed_nodes.last()) {
            if node.key < bounds.lower || bounds.upper.is_some_and(|bound| node.key >= bound) {
                require(
                    is_leaf && verify_value(node.key, &self.read_value(node)?).is_none(),
                    number,
                )?;
            }
        }
        if !is_leaf {
            require(keyed_nodes.is_sorted_by(|left, right| left.key < right.key), number)?;
        }
        for node in nodes.iter().filter(|node| is_leaf && node.flags == OVERFLOW_NODE_FLAG) {
            let page_count = (PAGE_HEADER_BYTES + node.size as usize).div_ceil(self.page_bytes);
            let end = get_u64(node.data, 0)?.saturating_add(page_count as u64);
            require(end <= self.file_page_count, number)?;
        }
        Ok(nodes)
    }

    /// Checks the layout and the digest of `page`, and returns whether it is a leaf, and its nodes.
    fn parse_page<'b>(
        &self,
        number: u64,
        page: &'b [u8],
        leaf_owner: Option<Table>,
    ) -> Result<(bool, Vec<Node<'b>>)> {
        require(get_u64(page, 0)? == number, number)?;
        let [lower, upper] = [get_u16(page, 12)?, get_u16(page, 14)?].map(usize::from);
        let pointers = get_slice(page, PAGE_HEADER_BYTES..lower)?;
        let mut nodes = Vec::with_capacity(pointers.len() / 2);
        for pointer in pointers.chunks(2) {
            nodes.push(Node::parse(page, get_u16(pointer, 0)?.into())?);
        }
        let page_flags = get_u16(page, 10)?;
        let is_valid = match page_flags {
            BRANCH_PAGE_FLAG => !nodes.is_empty(),
            LEAF_PAGE_FLAG => nodes.iter().all(|node| node.flags <= TABLE_NODE_FLAG),
            _ => false,
        };
        // Nodes fill the page from `upper` on, so a gap is a node whose pointer is lost.
        // Each begins where another ends, so that only the two outer boundaries occur once.
        let (mut boundaries, mut node_bytes) =
            (SmallVec::<[u64; 65]>::from_elem(0, self.page_bytes / 64 + 1), 0);
        for extent in nodes
            .iter()
            .map(|node| node.get_extent(page_flags))
            .chain(std::iter::once(upper..page.len()))
        {
            require(extent.start <= extent.end && extent.end <= page.len(), number)?;
            node_bytes += extent.len();
            for offset in [extent.start, extent.end] {
                boundaries[offset / 64] ^= 1 << (offset % 64);
            }
        }
        let is_filled =
            node_bytes == 2 * (page.len() - upper) && boundaries.iter().all(|it| *it == 0);
        require(is_valid && is_filled, number)?;
        for node in &mut nodes {
            node.bytes = &page[node.offset..][..node.get_length(page_flags)];
        }
        self.verify_nodes(number, &mut nodes, leaf_owner)?;
        self.zero_unused_bytes(number, page, lower..upper)?;
        Ok((page_flags == LEAF_PAGE_FLAG, nodes))
    }
}

impl Tree {
    const EMPTY: Self = Self { root: NO_PAGE, depth: 0, row_count: 0 };

    fn parse(description: &[u8]) -> Result<Self> {
        Ok(Self {
            root: get_u64(description, ROOT_OFFSET)?,
            depth: get_u16(description, DEPTH_OFFSET)?,
            row_count: get_u64(description, ROW_COUNT_OFFSET)?,
        })
    }
}

/// A branch page that has been checked.
pub(super) struct CheckedBranch(pub(super) Vec<u8>);

impl CheckedBranch {
    /// Returns the child that follows the separators which `is_passed` selects, and the next child.
    /// The first child has no key.
    pub(super) fn find_child(
        &self,
        is_passed: impl Fn(&[u8]) -> bool,
    ) -> Result<(usize, Node<'_>, Option<Node<'_>>)> {
        let page = &self.0;
        let pointers = get_slice(page, PAGE_HEADER_BYTES..get_u16(page, 12)?.into())?.as_chunks().0;
        let parse = |pointer: &[u8; 2]| Node::parse(page, u16::from_ne_bytes(*pointer).into());
        let index = pointers[1..].partition_point(|it| parse(it).is_ok_and(|it| is_passed(it.key)));
        Ok((index, parse(&pointers[index])?, pointers.get(index + 1).map(parse).transpose()?))
    }
}

impl<'a> Node<'a> {
    pub(super) fn get_child(&self) -> u64 {
        u64::from(self.flags) << 32 | u64::from(self.size)
    }

    /// Returns the first page of a leaf's value that is too large for the leaf.
    pub(super) fn get_overflow_page(&self) -> Option<u64> {
        get_u64(self.data, 0).ok().filter(|_| self.flags == OVERFLOW_NODE_FLAG)
    }

    /// Returns [`Self::bytes`] of a leaf's node with another `key` and `stored` value of equal lengths.
    pub(super) fn encode_with(&self, key: &[u8], stored: &[u8]) -> Vec<u8> {
        let data = if self.flags == OVERFLOW_NODE_FLAG { &self.data[..8] } else { stored };
        [&self.bytes[..NODE_HEADER_BYTES], key, data].concat()
    }

    fn parse(page: &'a [u8], offset: usize) -> Result<Self> {
        let key_start = offset + NODE_HEADER_BYTES;
        let key_end = key_start + usize::from(get_u16(page, offset + 6)?);
        Ok(Self {
            key: get_slice(page, key_start..key_end)?,
            bytes: &[],
            is_lost: false,
            size: u32::from_ne_bytes(get_field(page, offset)?),
            flags: get_u16(page, offset + 4)?,
            data: &page[key_end..],
            offset,
        })
    }

    fn get_extent(&self, page_flags: u16) -> Range<usize> {
        self.offset..self.offset + self.get_length(page_flags).next_multiple_of(2)
    }

    fn get_length(&self, page_flags: u16) -> usize {
        let data_bytes = match (page_flags, self.flags) {
            (BRANCH_PAGE_FLAG, _) => 0,
            (_, OVERFLOW_NODE_FLAG) => 8,
            _ => self.size as usize,
        };
        NODE_HEADER_BYTES + self.key.len() + data_bytes
    }
}

pub(super) fn require(is_valid: bool, page_number: u64) -> Result<()> {
    let build_error =
        || DatabaseError::Corrupt(format!("page {page_number} is missing or invalid"));
    is_valid.then_some(()).ok_or_else(build_error)
}

fn read_bytes(file: &File, offset: u64, length: usize) -> Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    match file.read_exact_at(&mut bytes, offset) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
            Err(DatabaseError::Corrupt(format!("the file is truncated before byte {offset}")))
        }
        result => Ok(result.map(|()| bytes)?),
    }
}

fn get_slice(bytes: &[u8], range: Range<usize>) -> Result<&[u8]> {
    bytes.get(range).ok_or_else(|| DatabaseError::Corrupt("a field exceeds its page".to_owned()))
}

fn get_field<const N: usize>(bytes: &[u8], offset: usize) -> Result<[u8; N]> {
    let field = get_slice(bytes, offset..offset + N)?;
    Ok(std::array::from_fn(|index| field[index]))
}

fn get_u16(bytes: &[u8], offset: usize) -> Result<u16> {
    get_field(bytes, offset).map(u16::from_ne_bytes)
}

fn get_u64(bytes: &[u8], offset: usize) -> Result<u64> {
    get_field(bytes, offset).map(u64::from_ne_bytes)
}

pub(super) fn ignore_corruption<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(DatabaseError::Corrupt(_)) => Ok(None),
        result => result.map(Some),
    }
}
