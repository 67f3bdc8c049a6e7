//! One JSON document: an array of users, or an object with such arrays, as Firebase and
//! Keycloak export it. `serde_json` parses one value at a time, so the memory is that of one user.

use std::io::{self, BufRead, Read};

use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};

use crate::column::RawRow;
use crate::source::Source;
use crate::{Column, FormatError, MAX_ROW_BYTES, json};

const SEPARATORS: &[u8] = b" \t\r\n,:";
const NUMBER_BYTES: &[u8] = b"0123456789+-.eE";
/// Keycloak lists the users of a storage provider separately, with any hashes that it holds for them.
const USER_ARRAY_NAMES: [&str; 2] = ["users", "federatedUsers"];

/// The type of the document's outermost value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Root {
    Array,
    Object,
}

/// Keeps the first bytes that pass through it.
struct Recorder<'a, R>(&'a mut Source<R>, Vec<u8>);

/// Returns whether `start`, which begins with a bracket, is no first line of JSON Lines or CSV.
pub(crate) fn is_document(start: &[u8], columns: &[Column], root: Root) -> io::Result<bool> {
    let is_row =
        json::read_row(&mut Source::new(start), columns)?.is_some_and(|it| it.is_complete());
    // In a realm's export, `users` may begin after `start`.
    let is_indented = start.trim_ascii_start().starts_with(b"{\n")
        || start.trim_ascii_start().starts_with(b"{\r");
    let source = &mut Source::new(start);
    let has_users = enter_users(source, root).is_ok()
        && matches!(source.skip_bytes(SEPARATORS)?, Some(b'{' | b']'));
    Ok(!is_row && (has_users || is_indented))
}

/// Consumes the input up to the first user.
pub(crate) fn enter_users(source: &mut Source<impl BufRead>, root: Root) -> io::Result<()> {
    source.skip_bytes(SEPARATORS)?;
    source.consume(1)?;
    match root == Root::Array || enter_next_array(source)? {
        true => Ok(()),
        false => Err(io::Error::other(
            "the JSON document has no array `users`; JSON Lines must have one object per line",
        )),
    }
}

/// Returns `None` after the last array of users.
pub(crate) fn read_row(
    source: &mut Source<impl BufRead>,
    columns: &[Column],
    root: Root,
) -> io::Result<Option<RawRow>> {
    loop {
        match source.skip_bytes(SEPARATORS)? {
            Some(b'{') => break,
            Some(b']') => source.consume(1)?,
            _ => return Err(build_syntax_error(source.get_next_line())),
        }
        if root == Root::Array || !enter_next_array(source)? {
            return check_end(source, root).map(|()| None);
        }
    }
    let first_line = source.get_next_line();
    let mut recorder = Recorder(source, Vec::new());
    let result = IgnoredAny::deserialize(&mut serde_json::Deserializer::from_reader(&mut recorder));
    let Recorder(source, bytes) = recorder;
    result.map_err(|error| convert_error(error, source.line))?;
    let cells = match bytes.len() > MAX_ROW_BYTES {
        true => Err(FormatError::TooLong),
        false => json::parse_fields(&String::from_utf8_lossy(&bytes), columns),
    };
    Ok(Some(RawRow { lines: [first_line, source.line], cells }))
}

/// Consumes the root's members up to the start of an array of users. Returns `false` if none follows.
fn enter_next_array(source: &mut Source<impl BufRead>) -> io::Result<bool> {
    while source.skip_bytes(SEPARATORS)? == Some(b'"') {
        let name: String = read_value(source)?;
        let has_users = USER_ARRAY_NAMES.contains(&name.as_str());
        match source.skip_bytes(SEPARATORS)? {
            Some(b'[') if has_users => return source.consume(1).map(|()| true),
            Some(byte) if has_users && byte != b'n' => {
                let line = source.get_next_line();
                return Err(io::Error::other(format!("`{name}` in line {line} is not an array")));
            }
            Some(b'-' | b'0'..=b'9') => _ = source.skip_bytes(NUMBER_BYTES)?,
            _ => _ = read_value::<IgnoredAny>(source)?,
        }
    }
    Ok(false)
}

/// Fails if the document is truncated or another follows. Either would lose users without a message.
fn check_end(source: &mut Source<impl BufRead>, root: Root) -> io::Result<()> {
    if root == Root::Object {
        if source.skip_bytes(SEPARATORS)? != Some(b'}') {
            return Err(build_syntax_error(source.get_next_line()));
        }
        source.consume(1)?;
    }
    match source.skip_bytes(SEPARATORS)? {
        None => Ok(()),
        Some(_) => Err(io::Error::other(format!(
            "line {} follows the end of the JSON document; import one document at a time",
            source.get_next_line()
        ))),
    }
}

/// The value must not be a number, after which `serde_json` also consumes the next byte.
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
