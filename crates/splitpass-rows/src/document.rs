//! One JSON document: an array of users, or an object with the member `users`, as Firebase and
//! Keycloak export it. `serde_json` parses one value at a time, so the memory is that of one user.

use std::io::{self, BufRead, Read};

use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};

use crate::source::Source;
use crate::{Column, FormatError, MAX_ROW_BYTES, Row, json};

const SEPARATORS: &[u8] = b" \t\r\n,:";

/// Keeps the first bytes that pass through it.
struct Recorder<'a, R>(&'a mut Source<R>, Vec<u8>);

/// Returns whether `start`, which begins with a bracket, is no first line of JSON Lines or CSV.
pub(crate) fn is_document(start: &[u8], columns: &[Column]) -> io::Result<bool> {
    let is_row =
        json::read_row(&mut Source::new(start), columns)?.is_some_and(|it| it.fields.is_ok());
    // In a realm's export, `users` may begin after `start`.
    let is_indented = start.trim_ascii_start().starts_with(b"{\n")
        || start.trim_ascii_start().starts_with(b"{\r");
    let source = &mut Source::new(start);
    let has_users =
        enter_users(source).is_ok() && matches!(source.skip_bytes(SEPARATORS)?, Some(b'{' | b']'));
    Ok(!is_row && (has_users || is_indented))
}

/// Consumes the input up to the first user.
pub(crate) fn enter_users(source: &mut Source<impl BufRead>) -> io::Result<()> {
    if source.skip_bytes(SEPARATORS)? == Some(b'{') {
        source.consume(1)?;
        while source.skip_bytes(SEPARATORS)? == Some(b'"') {
            let name: String = read_value(source)?;
            source.skip_bytes(SEPARATORS)?;
            if name == "users" {
                break;
            }
            read_value::<IgnoredAny>(source)?;
        }
    }
    match source.skip_bytes(SEPARATORS)? {
        Some(b'[') => source.consume(1),
        _ => Err(io::Error::other(
            "the JSON document has no array `users`; JSON Lines must have one object per line",
        )),
    }
}

/// Returns `None` at the end of the array.
pub(crate) fn read_row(
    source: &mut Source<impl BufRead>,
    columns: &[Column],
) -> io::Result<Option<Row>> {
    match source.skip_bytes(SEPARATORS)? {
        Some(b'{') => {}
        Some(b']') => return check_end(source).map(|()| None),
        _ => return Err(build_syntax_error(source.get_next_line())),
    }
    let first_line = source.get_next_line();
    let mut recorder = Recorder(source, Vec::new());
    let result = IgnoredAny::deserialize(&mut serde_json::Deserializer::from_reader(&mut recorder));
    let Recorder(source, bytes) = recorder;
    result.map_err(|error| convert_error(error, source.line))?;
    let fields = match bytes.len() > MAX_ROW_BYTES {
        true => Err(FormatError::TooLong),
        false => json::parse_fields(&String::from_utf8_lossy(&bytes), columns),
    };
    Ok(Some(Row::new([first_line, source.line], fields)))
}

/// Fails if another document follows, whose users would otherwise be lost without a message.
fn check_end(source: &mut Source<impl BufRead>) -> io::Result<()> {
    source.consume(1)?;
    while source.skip_bytes(SEPARATORS)? == Some(b'"') {
        read_value::<IgnoredAny>(source)?;
        source.skip_bytes(SEPARATORS)?;
        read_value::<IgnoredAny>(source)?;
    }
    match source.skip_bytes(b" \t\r\n}")? {
        None => Ok(()),
        Some(_) => Err(io::Error::other(format!(
            "line {} follows the end of the JSON document; import one document at a time",
            source.get_next_line()
        ))),
    }
}

/// After a number, this also consumes the next byte, which is a separator or a closing brace.
fn read_value<T: DeserializeOwned>(source: &mut Source<impl BufRead>) -> io::Result<T> {
    let result = T::deserialize(&mut serde_json::Deserializer::from_reader(&mut *source));
    result.map_err(|error| convert_error(error, source.line))
}

fn convert_error(error: serde_json::Error, line: u64) -> io::Error {
    if error.is_io() { error.into() } else { build_syntax_error(line) }
}

fn build_syntax_error(line: u64) -> io::Error {
    io::Error::other(format!("the JSON document is truncated or malformed at line {line}"))
}

impl<R: BufRead> Read for Recorder<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.0.read(buffer)?;
        if self.1.len() <= MAX_ROW_BYTES {
            self.1.extend(&buffer[..byte_count]);
        }
        Ok(byte_count)
    }
}
