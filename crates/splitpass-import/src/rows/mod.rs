//! Reads ids and hashes from CSV or JSON Lines, in bounded memory.

mod csv;
mod json;
#[cfg(test)]
mod tests;

use std::io::{self, BufRead, BufReader, Chain, Cursor, Read};

use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};

use self::csv::CsvReader;
use crate::{Error, RowError};

/// The longest row, with its ignored fields. The header must also end within as many bytes.
pub(crate) const MAX_ROW_BYTES: usize = 1 << 20;

/// An id and the text of a hash, without the white space around them.
type Fields = Result<(String, String), RowError>;

/// The start that the format was determined from, and the rest.
type DecodedInput<R> = Chain<Cursor<Vec<u8>>, DecodeReaderBytes<R, Vec<u8>>>;

pub(crate) struct Row {
    /// The first and the last line, counted from 1.
    pub lines: [u64; 2],
    pub fields: Fields,
}

pub(crate) struct RowReader<R> {
    source: Source<BufReader<DecodedInput<R>>>,
    /// `None` for JSON Lines.
    csv_reader: Option<CsvReader>,
}

/// Input that counts its lines, which end with LF, CRLF or CR.
struct Source<R> {
    input: R,
    /// The line of the last consumed byte.
    line: u64,
    last_byte: u8,
}

impl<R: Read> RowReader<R> {
    /// Determines the format from the start of `input`, which is UTF-8 unless a byte-order mark
    /// names UTF-16.
    pub fn new(input: R) -> Result<Self, Error> {
        let mut input =
            DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
        let mut start = Vec::new();
        input.by_ref().take(MAX_ROW_BYTES as u64).read_to_end(&mut start)?;
        let csv_reader = match start.trim_ascii_start().first() {
            None => return Err(Error::Input("it is empty".to_owned())),
            Some(b'{') => None,
            Some(_) => match CsvReader::from_header(&start)? {
                None if !json::has_row(&start)? => {
                    let reason = "it is neither CSV whose header has the columns `id` and `hash`, \
                                  nor JSON Lines with one object per line";
                    return Err(Error::Input(reason.to_owned()));
                }
                csv_reader => csv_reader,
            },
        };
        let source = Source::new(BufReader::new(Cursor::new(start).chain(input)));
        Ok(Self { source, csv_reader })
    }

    pub fn read_row(&mut self) -> io::Result<Option<Row>> {
        match &mut self.csv_reader {
            Some(reader) => reader.read_row(&mut self.source),
            None => json::read_row(&mut self.source),
        }
    }
}

impl<R: BufRead> Source<R> {
    fn new(input: R) -> Self {
        Self { input, line: 0, last_byte: b'\n' }
    }

    fn consume(&mut self, byte_count: usize) -> io::Result<()> {
        if byte_count > 0 {
            for &byte in &self.input.fill_buf()?[..byte_count] {
                let is_new_line =
                    self.last_byte == b'\n' || (self.last_byte == b'\r' && byte != b'\n');
                self.line += u64::from(is_new_line);
                self.last_byte = byte;
            }
            self.input.consume(byte_count);
        }
        Ok(())
    }

    /// Skips line ends. Returns the line of the next byte, or `None` at the end of the input.
    fn find_next_line(&mut self) -> io::Result<Option<u64>> {
        loop {
            match self.input.fill_buf()?.first() {
                Some(&byte) if is_line_end(byte) => self.consume(1)?,
                Some(_) => return Ok(Some(self.line + 1)),
                None => return Ok(None),
            }
        }
    }
}

fn is_line_end(byte: u8) -> bool {
    matches!(byte, b'\n' | b'\r')
}

/// Returns whether a column or a member called `actual` is the one called `expected`.
fn has_name(actual: &str, expected: &str) -> bool {
    actual.trim().eq_ignore_ascii_case(expected)
}

fn build_fields(id: &str, hash: &str) -> Fields {
    let check = |name, text: &str| match text.trim() {
        "" => Err(RowError::Missing(name)),
        // A decoder, this one or an earlier one, has lost a character or kept padding.
        text if text.contains([char::REPLACEMENT_CHARACTER, '\0']) => Err(RowError::Encoding(name)),
        text => Ok(text.to_owned()),
    };
    Ok((check("id", id)?, check("hash", hash)?))
}
