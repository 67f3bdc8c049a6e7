//! One column of a CSV file, such as a list of accounts.

use std::io::{self, BufReader, Read};

use csv_core::Reader;

use crate::csv::{
    DELIMITERS, MAX_HEADER_RECORD_COUNT, Record, create_parser, is_converted_integer, read_record,
    unquote,
};
use crate::source::Source;
use crate::{DecodedInput, FormatError, decode_input};

/// Yields the values of one column. A bad row does not stop it.
pub struct ListReader<R> {
    source: Source<BufReader<DecodedInput<R>>>,
    parser: Reader,
    header: Header,
}

/// One row of a list.
pub struct ListEntry {
    /// The row's first line, counted from 1.
    pub line: u64,
    /// The column's text, which is not empty.
    pub value: Result<String, FormatError>,
}

struct Header {
    /// 0 if the file has no header.
    line: u64,
    name: &'static str,
    column_index: usize,
    column_count: usize,
    delimiter: u8,
}

impl<R: Read> ListReader<R> {
    /// Selects the first of `names` that the header has. A file without a header is one column, whose
    /// name `infer_name` gives from its first value. The encodings are those of [`crate::RowReader`].
    pub fn new(
        input: R,
        names: &[&'static str],
        infer_name: fn(&str) -> Option<&'static str>,
    ) -> io::Result<Self> {
        let input = decode_input(input)?;
        let start = input.get_ref().0.get_ref();
        if start.starts_with(b"PK\x03\x04") {
            return Err(io::Error::other("it is a workbook or a ZIP archive; save it as CSV"));
        }
        let mut headers = Vec::new();
        for delimiter in DELIMITERS {
            let (mut parser, mut source) = (create_parser(delimiter), Source::new(&start[..]));
            for _ in 0..MAX_HEADER_RECORD_COUNT {
                let Some(record) = read_record(&mut parser, &mut source)? else { break };
                headers.extend(Header::parse(&record, delimiter, names)?);
            }
        }
        let first_value = String::from_utf8_lossy(start.trim_ascii_start());
        let first_value = first_value.split(['\r', '\n']).next().unwrap_or_default();
        let implicit_header = infer_name(first_value.trim_matches(['"', ' '])).map(|name| Header {
            line: 0,
            name,
            column_index: 0,
            column_count: 1,
            delimiter: b',',
        });
        // A title may be one of `names`, so the header with the most columns counts.
        let header = headers.into_iter().min_by_key(|it| (usize::MAX - it.column_count, it.line));
        // A value that equals a name must not turn the values above it into titles.
        let header = implicit_header.or(header).ok_or_else(|| {
            let names = names.join("`, `");
            io::Error::other(format!("it is no CSV whose header has one of the columns `{names}`"))
        })?;
        let parser = create_parser(header.delimiter);
        Ok(Self { source: Source::new(BufReader::new(input)), parser, header })
    }

    /// Returns the name of the selected column.
    pub fn get_name(&self) -> &'static str {
        self.header.name
    }

    /// Returns the next entry, or `None` at the end.
    pub fn read_entry(&mut self) -> io::Result<Option<ListEntry>> {
        let Header { line: header_line, name, column_index, column_count, .. } = self.header;
        while let Some(Record { lines, fields }) = read_record(&mut self.parser, &mut self.source)?
        {
            let build_entry = |value| Ok(Some(ListEntry { line: lines[0], value }));
            let Some(fields) = fields else { return build_entry(Err(FormatError::TooLong)) };
            let used_count = fields.iter().rposition(|it| !it.trim().is_empty()).map(|it| it + 1);
            let text = fields.get(column_index).map_or("", |field| unquote(field).trim());
            if used_count.is_none() || lines[0] <= header_line || matches_name(text, name) {
                continue;
            }
            // Such a field has probably absorbed the following rows.
            let has_rows = |field: &String| {
                field.trim().contains(['\n', '\r'])
                    && (column_count == 1 || field.contains(char::from(self.header.delimiter)))
            };
            return build_entry(if fields.iter().any(has_rows) {
                Err(FormatError::UnclosedQuote)
            } else if used_count > Some(column_count) {
                Err(FormatError::FieldCount { expected: column_count, actual: fields.len() })
            } else if text.is_empty() {
                Err(FormatError::Missing(name))
            } else if text.contains(['\0', char::REPLACEMENT_CHARACTER]) {
                Err(FormatError::Encoding(name))
            } else if is_converted_integer(text) {
                Err(FormatError::FloatingPointId)
            } else {
                Ok(text.to_owned())
            });
        }
        Ok(None)
    }
}

impl Header {
    fn parse(record: &Record, delimiter: u8, names: &[&'static str]) -> io::Result<Option<Self>> {
        let (line, fields) = (record.lines[0], record.fields.as_deref().unwrap_or_default());
        for &name in names {
            let mut indexes = (0..fields.len()).filter(|it| matches_name(&fields[*it], name));
            let Some(column_index) = indexes.next() else { continue };
            if indexes.next().is_some() {
                let error = FormatError::Repeated(name);
                return Err(io::Error::other(format!("line {line}: {error}")));
            }
            return Ok(Some(Self {
                line,
                name,
                column_index,
                column_count: fields.len(),
                delimiter,
            }));
        }
        Ok(None)
    }
}

/// Ignores case, separators and a byte-order mark, so that `E-Mail` is `email`.
fn matches_name(text: &str, name: &str) -> bool {
    fn list_letters(text: &str) -> impl Iterator<Item = char> {
        let letters = text.chars().filter(|it| !matches!(it, ' ' | '_' | '-' | '"' | '\u{feff}'));
        letters.map(|letter| letter.to_ascii_lowercase())
    }
    list_letters(text.trim()).eq(list_letters(name))
}
