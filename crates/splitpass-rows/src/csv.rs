//! CSV, as RFC 4180 defines it and as spreadsheets and databases export it.

use std::io::{self, BufRead};

use csv_core::{ReadFieldResult, Reader, ReaderBuilder};

use crate::column::{Cells, RawRow, has_hash};
use crate::source::Source;
use crate::{Column, FormatError, MAX_ROW_BYTES, firebase};

pub(crate) const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header and the titles or comments above it.
pub(crate) const MAX_HEADER_RECORD_COUNT: usize = 20;
/// The base64 of the shortest digest that an import accepts.
const MIN_HASH_BYTES: usize = 22;

pub(crate) struct CsvReader {
    parser: Reader,
    delimiter: u8,
    header: Header,
}

struct Header {
    line: u64,
    names: Vec<String>,
    /// The requested columns, with the index of each that is present.
    columns: Vec<(Column, Option<usize>)>,
    hash_index: Option<usize>,
    is_firebase: bool,
}

pub(crate) struct Record {
    pub lines: [u64; 2],
    /// `None` if the record is too long.
    pub fields: Option<Vec<String>>,
}

impl CsvReader {
    /// Finds the header, and with it the delimiter, in the `start` of the input.
    pub fn from_header(start: &[u8], columns: &[Column]) -> io::Result<Option<Self>> {
        let mut readers = Vec::new();
        for delimiter in DELIMITERS {
            let (mut parser, mut source) = (create_parser(delimiter), Source::new(start));
            for _ in 0..MAX_HEADER_RECORD_COUNT {
                let Some(record) = read_record(&mut parser, &mut source)? else { break };
                if let Some(header) = Header::parse(record, columns)? {
                    readers.push(Self { parser: create_parser(delimiter), delimiter, header });
                    break;
                }
            }
        }
        Ok(readers.into_iter().min_by_key(|reader| reader.header.line))
    }

    /// Returns the names of the columns that have one.
    pub fn list_names(&self) -> impl Iterator<Item = &str> {
        self.header.names.iter().map(|name| unquote(name).trim()).filter(|name| !name.is_empty())
    }

    pub fn read_row(&mut self, source: &mut Source<impl BufRead>) -> io::Result<Option<RawRow>> {
        while let Some(Record { lines, fields }) = read_record(&mut self.parser, source)? {
            let cells = match fields {
                None => Err(FormatError::TooLong),
                Some(fields) if self.is_ignored(lines, &fields) => continue,
                Some(fields) => self.select_fields(fields),
            };
            return Ok(Some(RawRow { lines, cells }));
        }
        Ok(None)
    }

    /// Returns whether a record is blank, a title, the header or a repetition of the header.
    fn is_ignored(&self, lines: [u64; 2], fields: &[String]) -> bool {
        let names = fields.iter().map(|field| field.trim_start_matches('\u{feff}'));
        fields.iter().all(|field| field.trim().is_empty())
            || names.eq(&self.header.names)
            || (lines[0] < self.header.line
                && !self.resembles_row(fields.iter().map(String::as_str)))
    }

    /// Returns whether `fields` has a hash that names its algorithm, or else a row's field count and
    /// a possible address or hash.
    fn resembles_row<'a>(&self, fields: impl Iterator<Item = &'a str> + Clone) -> bool {
        let mut words = fields.clone().flat_map(str::split_whitespace);
        fields.clone().any(has_hash)
            || (fields.count() >= self.header.names.len()
                && words.any(|word| word.contains('@') || word.len() >= MIN_HASH_BYTES))
    }

    fn select_fields(&self, mut fields: Vec<String>) -> Result<Cells, FormatError> {
        let Header { ref names, ref columns, hash_index, .. } = self.header;
        // Such a field has probably absorbed the following rows. Reading them as rows instead would
        // let a user's own text, such as a name, add a row.
        let has_rows = |text: &String| {
            text.trim().contains(['\n', '\r'])
                && self.resembles_row(text.split(char::from(self.delimiter)))
        };
        if fields.iter().any(has_rows) {
            return Err(FormatError::UnclosedQuote);
        }
        if self.header.is_firebase {
            fields = firebase::align_fields(fields, self.delimiter)?;
        }
        // Scripts often do not quote the commas in `m=65536,t=3,p=4` and `i=1000,l=32`.
        let is_parameter =
            |text: &String| ["m=", "t=", "p=", "l="].iter().any(|it| text.starts_with(it));
        while let Some(hash_index) = hash_index
            && self.delimiter == b','
            && fields.len() > names.len()
            && is_parameter(&fields[hash_index + 1])
        {
            let parameter = fields.remove(hash_index + 1);
            fields[hash_index].extend([",", &parameter]);
        }
        // With another count, the id may be part of another column.
        if fields.len() < names.len()
            || fields[names.len()..].iter().any(|it| !it.trim().is_empty())
        {
            return Err(FormatError::FieldCount { expected: names.len(), actual: fields.len() });
        }
        let get_text = |&(column, index): &(Column, Option<usize>)| {
            let text = column.check_text(index.map_or("", |index| unquote(&fields[index])))?;
            match column == Column::Id && is_converted_integer(&text) {
                true => Err(FormatError::FloatingPointId),
                false => Ok(text),
            }
        };
        let selected = columns.iter().map(|it| (it.0, get_text(it))).collect();
        // A column without a name is called by its number, once it has a value.
        let members =
            names.iter().zip(&fields).zip(1..).filter_map(|((name, field), number)| {
                match (unquote(name).trim(), unquote(field).trim()) {
                    ("", "") => None,
                    ("", text) => Some((format!("#{number}"), text.to_owned())),
                    (name, text) => Some((name.to_owned(), text.to_owned())),
                }
            });
        Ok(Cells { selected, members: members.collect(), credentials: Vec::new() })
    }
}

impl Header {
    /// Returns `None` if a required column is missing.
    fn parse(Record { lines, fields }: Record, columns: &[Column]) -> io::Result<Option<Self>> {
        let (mut line, mut names) = (lines[0], fields.unwrap_or_default());
        let is_firebase = line == 1 && firebase::is_row(&names);
        if is_firebase {
            (line, names) = (0, firebase::list_names());
        }
        let find_index = |column: Column| column.find_index(names.iter().map(|name| unquote(name)));
        if columns.iter().any(|column| column.is_required() && find_index(*column) == Ok(None)) {
            return Ok(None);
        }
        let columns = (columns.iter().map(|column| Ok((*column, find_index(*column)?))))
            .collect::<Result<_, FormatError>>()
            .map_err(|error| io::Error::other(format!("line {line}: {error}")))?;
        let hash_index = find_index(Column::Hash).unwrap_or_default();
        Ok(Some(Self { line, names, columns, hash_index, is_firebase }))
    }
}

pub(crate) fn create_parser(delimiter: u8) -> Reader {
    ReaderBuilder::new().delimiter(delimiter).build()
}

pub(crate) fn read_record(
    parser: &mut Reader,
    source: &mut Source<impl BufRead>,
) -> io::Result<Option<Record>> {
    let Some(first_line) = source.find_next_line()? else { return Ok(None) };
    let (mut fields, mut field, mut byte_count) = (Vec::new(), Vec::new(), 0);
    let mut output = [0; 256];
    loop {
        let (result, input_count, output_count) =
            parser.read_field(source.fill_buffer()?, &mut output);
        source.consume(input_count)?;
        byte_count += input_count;
        let is_within_limit = byte_count <= MAX_ROW_BYTES;
        if is_within_limit {
            field.extend(&output[..output_count]);
        }
        match result {
            ReadFieldResult::InputEmpty | ReadFieldResult::OutputFull => {}
            ReadFieldResult::Field { record_end } => {
                if is_within_limit {
                    fields.push(String::from_utf8_lossy(&field).into_owned());
                }
                field.clear();
                if record_end {
                    let fields = is_within_limit.then_some(fields);
                    return Ok(Some(Record { lines: [first_line, source.line], fields }));
                }
            }
            ReadFieldResult::End => return Ok(None),
        }
    }
}

/// The parser keeps the quotation marks of a field that follows a delimiter and a space.
pub(crate) fn unquote(field: &str) -> &str {
    let inner = field.trim().strip_prefix('"').and_then(|text| text.strip_suffix('"'));
    inner.filter(|_| field.starts_with(' ')).unwrap_or(field)
}

/// Returns whether `id` is like `1001.0` or `1.23457E+11`, which data tools make of an integer.
pub(crate) fn is_converted_integer(id: &str) -> bool {
    let text = id.replace(',', ".");
    (text.contains("E+") || text.contains("e+") || text.ends_with(".0") || text.ends_with(".00"))
        && text.parse::<f64>().is_ok()
}
