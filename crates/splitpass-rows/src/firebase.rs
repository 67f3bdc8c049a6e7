//! The CSV of `firebase auth:export`, which has no header and leaves commas in URLs and quotation
//! marks in claims unescaped. So only its first columns have fixed indices.

use crate::FormatError;

const NAMES: [&str; 5] = ["localId", "email", "emailVerified", "passwordHash", "salt"];
const MIN_FIELD_COUNT: usize = 25;
/// The index of the creation time if no URL has a comma. The last login's time, the phone number
/// and `disabled` follow it.
const CREATION_TIME_INDEX: usize = 23;

pub(crate) fn is_row(fields: &[String]) -> bool {
    fields.len() >= MIN_FIELD_COUNT && fields[2].trim().to_lowercase().parse::<bool>().is_ok()
}

/// Returns the names of the fields that [`align_fields`] returns.
pub(crate) fn list_names() -> Vec<String> {
    pad_fields(NAMES.into_iter().chain(["disabled"]).map(String::from).collect())
}

/// Returns the fixed columns of a row, and then whether the user is disabled.
///
/// A user's URL can imitate the columns around `disabled`, or quote them. So quoting is ignored, and
/// any such columns that say `true` count.
pub(crate) fn align_fields(
    mut fields: Vec<String>,
    delimiter: u8,
) -> Result<Vec<String>, FormatError> {
    if !is_row(&fields) {
        return Err(FormatError::FirebaseColumns);
    }
    let parts = fields.iter().flat_map(|field| field.split(char::from(delimiter)));
    let parts: Vec<_> = parts.skip(CREATION_TIME_INDEX).map(str::trim).collect();
    // A spreadsheet writes a time or a phone number as `1,6E+12`.
    let is_number = |text: &&str| text.chars().all(|it| it.is_ascii_digit() || "+.,E".contains(it));
    let is_disabled = (parts.windows(4))
        .any(|it| it[..3].iter().all(is_number) && it[3].eq_ignore_ascii_case("true"));
    fields.truncate(NAMES.len());
    fields.push(is_disabled.to_string());
    Ok(pad_fields(fields))
}

fn pad_fields(mut fields: Vec<String>) -> Vec<String> {
    fields.resize(MIN_FIELD_COUNT, String::new());
    fields
}
