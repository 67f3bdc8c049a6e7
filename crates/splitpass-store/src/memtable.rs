//! Rows that were written since a checkpoint began.

use std::collections::BTreeMap;
use std::ops::Bound::Included;

use smallvec::SmallVec;
use splitpass_protocol::store::{Mutation, Table};

/// An estimate of a row's share of the tree's nodes and of allocator overhead.
const ROW_OVERHEAD_BYTES: usize = 128;

/// A key's first bits select one of a table's trees. One tree of all rows costs a cache miss per level.
const BUCKET_BITS: u32 = 12;

/// Account identifiers are stored inline, so that a lookup follows no pointer per comparison.
type Key = SmallVec<[u8; 40]>;
type Bucket = BTreeMap<Key, Option<Box<[u8]>>>;

/// A key and its value, or `None` for a tombstone.
pub(crate) type Change<'a> = (&'a [u8], Option<&'a [u8]>);
pub(crate) type OwnedChange = (Vec<u8>, Option<Vec<u8>>);

#[derive(Default)]
pub(crate) struct Memtable {
    /// A table has no buckets until its first mutation.
    tables: [Vec<Bucket>; Table::ALL.len()],
    memory_bytes: usize,
}

impl Memtable {
    pub(crate) fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// Returns `Some(None)` for a tombstone.
    pub(crate) fn get(&self, table: Table, key: &[u8]) -> Option<Option<&[u8]>> {
        self.tables[table as usize].get(get_bucket_index(key))?.get(key).map(Option::as_deref)
    }

    /// Applies `mutation`. Without `needs_tombstone`, a deletion leaves no trace.
    pub(crate) fn apply_mutation(&mut self, mutation: Mutation, needs_tombstone: bool) {
        let Mutation { table, key, value } = mutation;
        // An encoder's buffer is several times as large as an attempt's row.
        let value = value.map(Vec::into_boxed_slice);
        let get_row_bytes = |value: &Option<Box<[u8]>>| {
            ROW_OVERHEAD_BYTES + key.len() + value.as_deref().map_or(0, <[u8]>::len)
        };
        let buckets = &mut self.tables[table as usize];
        buckets.resize_with(1 << BUCKET_BITS, Bucket::new);
        let rows = &mut buckets[get_bucket_index(&key)];
        let previous_value = if value.is_some() || needs_tombstone {
            self.memory_bytes += get_row_bytes(&value);
            rows.insert(Key::from_slice(&key), value)
        } else {
            rows.remove(key.as_slice())
        };
        if rows.is_empty() {
            // An emptied tree keeps its root.
            *rows = Bucket::new();
        }
        self.memory_bytes -= previous_value.as_ref().map_or(0, get_row_bytes);
    }

    pub(crate) fn iter_table(&self, table: Table) -> impl Iterator<Item = Change<'_>> {
        self.tables[table as usize]
            .iter()
            .flatten()
            .map(|(key, value)| (key.as_slice(), value.as_deref()))
    }

    /// Iterates over an inclusive range. `first_key` must not exceed `last_key`.
    pub(crate) fn iter_range<'a>(
        &'a self,
        table: Table,
        first_key: &'a [u8],
        last_key: &'a [u8],
    ) -> impl Iterator<Item = Change<'a>> {
        let indices = get_bucket_index(first_key)..=get_bucket_index(last_key);
        (self.tables[table as usize].get(indices).unwrap_or_default().iter())
            .flat_map(move |rows| rows.range::<[u8], _>((Included(first_key), Included(last_key))))
            .map(|(key, value)| (key.as_slice(), value.as_deref()))
    }
}

fn get_bucket_index(key: &[u8]) -> usize {
    (get_key_prefix(key) >> (u64::BITS - BUCKET_BITS)) as usize
}

/// Returns a number that never decreases as `key` increases.
pub(crate) fn get_key_prefix(key: &[u8]) -> u64 {
    let pad_key = || std::array::from_fn(|index| key.get(index).copied().unwrap_or(0));
    u64::from_be_bytes(key.first_chunk().copied().unwrap_or_else(pad_key))
}
