//! JSON parsing whose errors name the member that is wrong.

use serde::de::{DeserializeOwned, IgnoredAny};

/// Why a text is not the JSON form of a type.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The text is not JSON.
    #[error("not JSON: {0}")]
    Syntax(serde_json::Error),
    /// A value does not suit its type. The message starts with the value's path.
    #[error("{0}")]
    Value(serde_path_to_error::Error<serde_json::Error>),
    /// As [`Self::Value`], in WebAssembly. The npm package derives the path from the line number,
    /// because tracking it would add 6 KB.
    #[error("{0}")]
    UntrackedValue(serde_json::Error),
    /// The array at this path has more elements than its type.
    #[error("{0}: too many elements")]
    Length(serde_path_to_error::Path),
}

/// Parses `text`, which must contain one JSON value and nothing else.
pub fn from_str<T: DeserializeOwned>(text: &str) -> Result<T, Error> {
    serde_json::from_str::<IgnoredAny>(text).map_err(Error::Syntax)?;
    if cfg!(target_arch = "wasm32") {
        return serde_json::from_str(text).map_err(Error::UntrackedValue);
    }
    let mut deserializer = serde_json::Deserializer::from_str(text);
    serde_path_to_error::deserialize(&mut deserializer).map_err(|error| {
        // `serde_json` describes a surplus element of a fixed-length array as trailing characters.
        if error.inner().to_string().starts_with("trailing") {
            Error::Length(error.path().clone())
        } else {
            Error::Value(error)
        }
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    fn get_error(text: &str) -> String {
        super::from_str::<BTreeMap<String, [u8; 2]>>(text).unwrap_err().to_string()
    }

    #[test]
    fn an_error_names_the_path_and_the_line() {
        assert_eq!(
            get_error("{\"limits\":\n[1, 256]}"),
            "limits[1]: invalid value: integer `256`, expected u8 at line 2 column 7"
        );
    }

    #[test]
    fn a_surplus_element_is_named_as_such() {
        assert_eq!(get_error("{\"limits\": [1, 2, 3]}"), "limits: too many elements");
    }

    #[test]
    fn truncated_and_trailing_text_is_not_json() {
        assert!(get_error("{\"limits\": [").starts_with("not JSON: EOF"));
        assert!(get_error("{} {}").starts_with("not JSON: trailing characters"));
    }
}
