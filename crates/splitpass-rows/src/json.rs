//! JSON Lines, and the members of one user's object.

use std::fmt;
use std::io::{self, BufRead};

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Value;

use crate::column::{Cells, RawRow};
use crate::factors::read_credentials;
use crate::rules::{Rule, find_rule};
use crate::source::{LINE_ENDS, Source};
use crate::{Column, FormatError, MAX_ROW_BYTES, keycloak};

/// An object's members. Unlike a map, it keeps repeated names.
#[derive(Default)]
pub(crate) struct Members(Vec<(String, Value)>);

pub(crate) fn read_row(
    source: &mut Source<impl BufRead>,
    columns: &[Column],
) -> io::Result<Option<RawRow>> {
    while let Some(line) = source.find_next_line()? {
        let mut bytes = Vec::new();
        loop {
            let input = source.fill_buffer()?;
            let length = input.iter().position(|it| LINE_ENDS.contains(it)).unwrap_or(input.len());
            if length == 0 {
                break;
            }
            bytes.extend(&input[..length.min(MAX_ROW_BYTES + 1 - bytes.len())]);
            source.consume(length)?;
        }
        // Concatenated files have a byte-order mark each.
        let text = String::from_utf8_lossy(&bytes);
        let cells = match text.trim_start_matches('\u{feff}') {
            _ if bytes.len() > MAX_ROW_BYTES => Err(FormatError::TooLong),
            text if text.trim().is_empty() => continue,
            text => parse_fields(text, columns),
        };
        return Ok(Some(RawRow { lines: [line; 2], cells }));
    }
    Ok(None)
}

/// Returns whether any line of `start` is a complete row.
pub(crate) fn has_row(start: &[u8], columns: &[Column]) -> io::Result<bool> {
    let mut source = Source::new(start);
    while let Some(row) = read_row(&mut source, columns)? {
        if row.is_complete() {
            return Ok(true);
        }
    }
    Ok(false)
}

pub(crate) fn parse_fields(text: &str, columns: &[Column]) -> Result<Cells, FormatError> {
    let members: Members =
        serde_json::from_str(text).map_err(|error| FormatError::Json(error.column()))?;
    let get_text = |column: Column| column.check_text(&members.get_text(column)?);
    let selected = columns.iter().map(|column| (*column, get_text(*column))).collect();
    let credentials = members.0.iter().filter(|(name, _)| name == "credentials");
    let credentials = credentials.flat_map(|(_, value)| read_credentials(value)).collect();
    Ok(Cells { selected, members: members.into_texts(), credentials })
}

impl Members {
    /// Returns the name and the text of every member.
    fn into_texts(self) -> Vec<(String, String)> {
        let (is_federated, mut texts) = (self.is_federated(), Vec::new());
        for (name, value) in self.0 {
            match (keycloak::list_conditions(&name, &value, is_federated), value) {
                (Some(conditions), _) => texts.extend(conditions),
                (None, Value::String(text)) => texts.push((name, text)),
                (None, Value::Object(members)) if find_rule(&name) == Some(Rule::Unrelated) => {
                    texts.extend(
                        members.iter().map(|(key, it)| (format!("{name}.{key}"), it.to_string())),
                    );
                }
                (None, value) => texts.push((name, value.to_string())),
            }
        }
        texts
    }

    fn is_federated(&self) -> bool {
        (self.get_member_text(Column::Id))
            .is_ok_and(|id| id.starts_with(keycloak::FEDERATED_ID_PREFIX))
    }

    /// Returns the text of the column's member, or of Keycloak's attribute for it.
    fn get_text(&self, column: Column) -> Result<String, FormatError> {
        let text = self.get_member_text(column)?;
        let mut attributes = self.0.iter().filter(|it| it.0 == "attributes").map(|it| &it.1);
        let attribute = match column {
            // The attributes of a local user may be that user's own input.
            Column::Email if text.is_empty() && self.is_federated() => {
                attributes.find_map(|it| keycloak::get_attribute(it, "EMAIL"))
            }
            // `EMAIL_VERIFIED` does not apply to an address other than `EMAIL`.
            Column::EmailVerified if text.is_empty() && self.is_federated() => {
                let email = self.get_text(Column::Email)?;
                attributes
                    .find(|it| keycloak::get_attribute(it, "EMAIL") == Some(&email))
                    .and_then(|it| keycloak::get_attribute(it, "EMAIL_VERIFIED"))
            }
            _ => None,
        };
        Ok(attribute.map_or(text, str::to_owned))
    }

    fn get_member_text(&self, column: Column) -> Result<String, FormatError> {
        let index = column.find_index(self.0.iter().map(|(name, _)| name.as_str()))?;
        match index.map(|index| &self.0[index].1) {
            None if column == Column::Hash => {
                let credentials = self.0.iter().find(|(name, _)| name == "credentials");
                let Some((_, credentials)) = credentials else { return Ok(String::new()) };
                keycloak::format_hash(credentials).ok_or(FormatError::Credentials)
            }
            None | Some(Value::Null) => Ok(String::new()),
            Some(Value::String(text)) => Ok(text.clone()),
            // Any other number has no exact text.
            Some(Value::Number(number)) if !number.is_f64() => Ok(number.to_string()),
            Some(value) if !column.is_required() => Ok(value.to_string()),
            Some(_) => Err(FormatError::NotString(column.get_name())),
        }
    }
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
        while let Some(member) = map.next_entry()? {
            self.0.push(member);
        }
        Ok(self)
    }
}
