//! The rows of an import, with their parsed hashes.
//!
//! An Argon2 digest of 64 bytes that a narrow column cuts to 32 is well-formed in one row of four,
//! and then matches no password. Only the other rows show the cut, so the reader looks ahead.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, Read};
use std::time::SystemTime;

use splitpass_rows::{AccessRules, Column, Row, RowReader};

use crate::hash::{LegacyHash, Parameters};
use crate::{HashOptions, RowError};

const LOOKAHEAD_ROW_COUNT: usize = 256;

pub(crate) struct HashRow {
    pub lines: [u64; 2],
    /// The id, also of a row whose hash is rejected.
    pub id: Option<String>,
    pub hash: Result<LegacyHash, RowError>,
}

pub(crate) struct HashReader<R> {
    reader: RowReader<R>,
    options: HashOptions,
    /// The results of `reader`, up to its end or its first error.
    queue: VecDeque<io::Result<Option<HashRow>>>,
    /// The lengths after which some Argon2 digest was cut, unless `options` states them.
    truncated_lengths: BTreeSet<usize>,
}

impl<R: Read> HashReader<R> {
    pub fn new(
        input: R,
        options: HashOptions,
        ignored_columns: Vec<String>,
        imports_factors: bool,
    ) -> io::Result<Self> {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let rules = AccessRules { ignored_columns, unix_time, imports_factors };
        let reader = RowReader::new(input, &[Column::Id, Column::Hash, Column::Salt], rules)?;
        Ok(Self { reader, options, queue: VecDeque::new(), truncated_lengths: BTreeSet::new() })
    }

    /// Returns the next row, or `None` at the end.
    pub fn read_row(&mut self) -> io::Result<Option<HashRow>> {
        while self.queue.len() <= LOOKAHEAD_ROW_COUNT
            && matches!(self.queue.back(), None | Some(Ok(Some(_))))
        {
            let result = self.reader.read_row().map(|row| row.map(|row| self.parse_row(row)));
            self.queue.push_back(result);
        }
        let Some(mut row) = self.queue.pop_front().transpose()?.flatten() else { return Ok(None) };
        if let Ok(LegacyHash { parameters: Parameters::Argon2 { length, .. }, .. }) = row.hash
            && self.truncated_lengths.contains(&length)
        {
            row.hash = Err(RowError::DigestLength(length));
        }
        Ok(Some(row))
    }

    fn parse_row(&mut self, Row { lines, id, fields, .. }: Row) -> HashRow {
        let hash = (fields.map_err(RowError::from))
            .and_then(|fields| LegacyHash::parse(&fields[1], &fields[2], &self.options));
        if let Err(RowError::TruncatedDigest(length)) = hash
            && !self.options.digest_lengths.contains(&length)
        {
            self.truncated_lengths.insert(length);
        }
        HashRow { lines, id, hash }
    }
}
