//! JSON Lines.

use std::fmt;
use std::io::{self, BufRead};

use serde::de::{Error as _, IgnoredAny, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Value;

use super::{Fields, MAX_ROW_BYTES, Row, Source, build_fields, has_name, is_line_end};
use crate::RowError;

/// The members `id` and `hash`, in any case.
#[derive(Default)]
struct Members([Option<Value>; 2]);

pub(super) fn read_row(source: &mut Source<impl BufRead>) -> io::Result<Option<Row>> {
    while let Some(line) = source.find_next_line()? {
        let mut bytes = Vec::new();
        loop {
            let input = source.input.fill_buf()?;
            let length = input.iter().position(|byte| is_line_end(*byte)).unwrap_or(input.len());
            if length == 0 {
                break;
            }
            bytes.extend(&input[..length.min(MAX_ROW_BYTES + 1 - bytes.len())]);
            source.consume(length)?;
        }
        // Concatenated files have a byte-order mark each.
        let text = String::from_utf8_lossy(&bytes);
        let fields = match text.trim_start_matches('\u{feff}') {
            _ if bytes.len() > MAX_ROW_BYTES => Err(RowError::TooLong),
            text if text.trim().is_empty() => continue,
            text => parse_fields(text),
        };
        return Ok(Some(Row { lines: [line; 2], fields }));
    }
    Ok(None)
}

/// Returns whether any line of `start` is a complete row.
pub(super) fn has_row(start: &[u8]) -> io::Result<bool> {
    let mut source = Source::new(start);
    while let Some(row) = read_row(&mut source)? {
        if row.fields.is_ok() {
            return Ok(true);
        }
    }
    Ok(false)
}

fn parse_fields(text: &str) -> Fields {
    let Members([id, hash]) =
        serde_json::from_str(text).map_err(|error| RowError::Json(error.column()))?;
    let get_text = |name, value| match value {
        None | Some(Value::Null) => Err(RowError::Missing(name)),
        Some(Value::String(text)) => Ok(text),
        // Any other number has no exact text.
        Some(Value::Number(number)) if !number.is_f64() => Ok(number.to_string()),
        Some(_) => Err(RowError::NotString(name)),
    };
    build_fields(&get_text("id", id)?, &get_text("hash", hash)?)
}

impl<'de> Deserialize<'de> for Members {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for Members {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(name) = map.next_key::<String>()? {
            if let Some(index) = ["id", "hash"].iter().position(|other| has_name(&name, other)) {
                if self.0[index].replace(map.next_value()?).is_some() {
                    return Err(A::Error::custom("a member is repeated"));
                }
            } else {
                map.next_value::<IgnoredAny>()?;
            }
        }
        Ok(self)
    }
}
