//! The file of an operation, and its invalid rows.

use std::fs::File;
use std::io::{self, Cursor, Read};
use std::path::PathBuf;

use bytes::Bytes;
use serde_json::{Value, json};

use super::{Error, Output, Result};

/// How many rows a result names. A command also prints every rejected row.
pub(super) const MAX_LISTED_ROW_COUNT: usize = 100;

/// A command's file, or a request's body. No request can name a path.
#[derive(Clone)]
pub enum InputFile {
    Path(PathBuf),
    Body(Bytes),
}

pub(super) struct Rejections {
    path: Option<PathBuf>,
    pub count: u64,
    first_rows: Vec<Value>,
}

impl InputFile {
    /// Returns the result of `read`, with an error that names the file.
    pub(super) fn open<T>(
        &self,
        read: impl FnOnce(Box<dyn Read + Send>) -> io::Result<T>,
    ) -> Result<T> {
        let result = match self {
            Self::Path(path) => File::open(path).and_then(|file| read(Box::new(file))),
            Self::Body(bytes) => read(Box::new(Cursor::new(bytes.clone()))),
        };
        result.map_err(|error| self.describe_error(&error))
    }

    pub(super) fn describe_error(&self, error: &io::Error) -> Error {
        Error::InvalidRequest(match self {
            Self::Path(path) => format!("cannot read {}: {error}", path.display()),
            Self::Body(_) => format!("cannot read the body: {error}"),
        })
    }
}

impl Default for InputFile {
    fn default() -> Self {
        Self::Body(Bytes::new())
    }
}

impl From<std::ffi::OsString> for InputFile {
    fn from(path: std::ffi::OsString) -> Self {
        Self::Path(path.into())
    }
}

impl Rejections {
    pub fn new(file: &InputFile) -> Self {
        let path = if let InputFile::Path(path) = file { Some(path.clone()) } else { None };
        Self { path, count: 0, first_rows: Vec::new() }
    }

    pub fn add_row(&mut self, [first, last]: [u64; 2], reason: &str) {
        self.count += 1;
        if self.first_rows.len() < MAX_LISTED_ROW_COUNT {
            self.first_rows.push(json!({ "line": first, "reason": reason }));
        }
        if let Some(path) = &self.path {
            let lines = if first == last { first.to_string() } else { format!("{first}-{last}") };
            eprintln!("{}:{lines}: {reason}", path.display());
        }
    }

    pub fn add_to_output(self, Output { mut json, text, .. }: Output) -> Output {
        json["rejected_count"] = self.count.into();
        json["rejections"] = self.first_rows.into();
        let text = format!("{text}, {} rejected", self.count);
        Output { json, text, has_rejections: self.count > 0 }
    }
}
