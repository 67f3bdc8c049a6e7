//! Reads an exported list of users in bounded memory, for `splitpass import` and for
//! the login service's `import-users`. `docs/guide/import.md` describes the formats.

mod access;
mod column;
mod csv;
mod document;
mod factors;
mod firebase;
mod json;
mod keycloak;
mod list;
mod rules;
mod source;
#[cfg(test)]
mod tests;
mod users;
mod values;

use std::io::{self, BufReader, Chain, Cursor, Read};

pub use access::AccessRules;
pub use column::{Column, Fields};
use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};
pub use factors::{ExportedFactor, ExportedSecret};
pub use list::{ListEntry, ListReader};
pub use users::{User, UserReader, UserRow};

use self::column::{Cells, RawRow};
use self::csv::CsvReader;
use self::document::Root;
use self::source::Source;

/// The longest row, with its ignored fields. The header must also end within as many bytes.
pub const MAX_ROW_BYTES: usize = 1 << 20;

/// The start that the format was determined from, and the rest.
type DecodedInput<R> = Chain<Cursor<Vec<u8>>, DecodeReaderBytes<R, Vec<u8>>>;

/// One user's entry.
pub struct Row {
    /// The first and the last line, counted from 1.
    pub lines: [u64; 2],
    /// The requested columns, in their order. The error may also be about any other column.
    pub fields: Fields,
    /// Whether the old system refuses the user's logins.
    pub is_suspended: bool,
    /// Empty without [`AccessRules::imports_factors`].
    pub factors: Vec<ExportedFactor>,
    /// [`Column::Id`], even if another column has an error. Only the first row with an id counts,
    /// so that readers of different columns never combine two users.
    pub id: Option<String>,
}

/// Yields the rows of one input. A bad row does not stop it.
pub struct RowReader<R> {
    source: Source<BufReader<DecodedInput<R>>>,
    columns: &'static [Column],
    format: Format,
    rules: AccessRules,
}

/// Why a row has no fields. A variant may quote a column's name, but never a field, because any
/// field may be a hash.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message describes its variant")]
pub enum FormatError {
    #[error(
        "the row has more than {MAX_ROW_BYTES} bytes; a quotation mark may be unclosed. If it is a \
         whole JSON document, indent it"
    )]
    TooLong,
    #[error("the row has {actual} fields, but the header has {expected}")]
    FieldCount { expected: usize, actual: usize },
    #[error(
        "a field spans several lines and contains a row; a quotation mark may be unclosed. If the \
         field is correct, remove its line breaks or export JSON"
    )]
    UnclosedQuote,
    #[error("the row is not one JSON object; the error is at column {0}")]
    Json(usize),
    #[error("there are two columns called `{0}`")]
    Repeated(&'static str),
    #[error("`{0}` is missing or empty")]
    Missing(&'static str),
    #[error("`{0}` is not a string")]
    NotString(&'static str),
    #[error("`{0}` has a NUL or is not valid Unicode; save the file as UTF-8")]
    Encoding(&'static str),
    #[error("`id` is a floating-point number, like 1.0 or 1.2E+11; export the column as text")]
    FloatingPointId,
    #[error("`credentials` has no password with a PBKDF2 or Argon2 hash, as Keycloak exports it")]
    Credentials,
    #[error("the row does not have the columns of `firebase auth:export`; export JSON")]
    FirebaseColumns,
    #[error(
        "an unknown column may hold a ban or a second factor; if these do not, pass \
         --ignore-columns '{0}'"
    )]
    UnknownColumns(String),
    #[error("`{0}` must be true or false, yes or no, or 1 or 0")]
    Boolean(String),
    #[error(
        "`{0}` is null or empty, so the user may be banned; export a value, as with SQL's \
         COALESCE"
    )]
    NullState(String),
    #[error("`{0}` is no date, or an ambiguous one; export it like 2030-12-31")]
    Date(String),
    #[error("`{0}` is no known status; export it as `active` or `disabled`")]
    Status(String),
    #[error(
        "`{0}` is a second factor, which cannot be imported; to let the password alone log this \
         user in, pass --ignore-columns '{0}'"
    )]
    SecondFactor(String),
    #[error(
        "`{0}` is a second factor; if the login service's import-users reads this file too, pass \
         --with-factors, or to let the password alone log this user in, --ignore-columns '{0}'"
    )]
    ImportableFactor(String),
    #[error(
        "`{0}` requires a step at the next login, which cannot be imported; to let this user log \
         in without it, pass --ignore-columns '{0}'"
    )]
    RequiredAction(String),
}

enum Format {
    Csv(Box<CsvReader>),
    JsonLines,
    /// The source is inside an array of users.
    Document(Root),
    /// The document has ended.
    Finished,
}

impl Row {
    fn new(RawRow { lines, cells }: RawRow, rules: &AccessRules) -> Self {
        let id = cells.iter().flat_map(|it| &it.selected).find(|cell| cell.0 == Column::Id);
        let id = id.and_then(|cell| cell.1.clone().ok());
        let (mut is_suspended, mut factors) = (false, Vec::new());
        let fields = cells.and_then(|Cells { selected, mut members, credentials }| {
            let fields = selected.into_iter().map(|cell| cell.1).collect::<Fields>()?;
            factors = rules.extract_factors(&mut members, credentials)?;
            is_suspended = rules.check_members(&members)?;
            Ok(fields)
        });
        Self { lines, id, fields, is_suspended, factors }
    }
}

impl<R: Read> RowReader<R> {
    /// Determines the format from the start of `input`, which is UTF-8 unless a byte-order mark
    /// names UTF-16. Fails if a CSV header has a column that `rules` neither knows nor ignores.
    pub fn new(input: R, columns: &'static [Column], rules: AccessRules) -> io::Result<Self> {
        let input = decode_input(input)?;
        let format = detect_format(input.get_ref().0.get_ref(), columns)?;
        let mut source = Source::new(BufReader::new(input));
        match &format {
            Format::Document(root) => document::enter_users(&mut source, *root)?,
            Format::Csv(reader) => {
                rules.check_names(reader.list_names()).map_err(io::Error::other)?
            }
            Format::JsonLines | Format::Finished => {}
        }
        Ok(Self { source, columns, format, rules })
    }

    /// Returns the next row, or `None` at the end. After an error, the remaining rows are unknown.
    pub fn read_row(&mut self) -> io::Result<Option<Row>> {
        Ok(self.read_raw_row()?.map(|row| Row::new(row, &self.rules)))
    }

    fn read_raw_row(&mut self) -> io::Result<Option<RawRow>> {
        let Self { source, columns, format, .. } = self;
        match format {
            Format::Csv(reader) => reader.read_row(source),
            Format::JsonLines => json::read_row(source, columns),
            Format::Document(root) => {
                let row = document::read_row(source, columns, *root)?;
                if row.is_none() {
                    *format = Format::Finished;
                }
                Ok(row)
            }
            Format::Finished => Ok(None),
        }
    }
}

fn decode_input<R: Read>(input: R) -> io::Result<DecodedInput<R>> {
    let mut input =
        DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
    let mut start = Vec::new();
    input.by_ref().take(MAX_ROW_BYTES as u64).read_to_end(&mut start)?;
    Ok(Cursor::new(start).chain(input))
}

fn detect_format(start: &[u8], columns: &'static [Column]) -> io::Result<Format> {
    let is_document = |root| document::is_document(start, columns, root);
    match start.trim_ascii_start().first() {
        None => return Err(io::Error::other("it is empty")),
        Some(b'[') if is_document(Root::Array)? => return Ok(Format::Document(Root::Array)),
        Some(b'{') if is_document(Root::Object)? => return Ok(Format::Document(Root::Object)),
        Some(b'{') => return Ok(Format::JsonLines),
        Some(_) => {}
    }
    if let Some(reader) = CsvReader::from_header(start, columns)? {
        return Ok(Format::Csv(Box::new(reader)));
    }
    if json::has_row(start, columns)? {
        return Ok(Format::JsonLines);
    }
    let names = columns.iter().filter(|column| column.is_required());
    let names: Vec<_> = names.map(|column| format!("`{}`", column.get_name())).collect();
    Err(io::Error::other(format!(
        "it is neither CSV whose header has the columns {}, nor JSON with one object per user",
        names.join(" and ")
    )))
}
