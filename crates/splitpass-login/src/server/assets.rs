//! The page's files, in memory. Each name has a hash of its contents.

use std::collections::HashMap;
use std::path::Path;

use anyhow::Context as _;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http::header::{CACHE_CONTROL, CONTENT_ENCODING, CONTENT_TYPE, VARY};
use http::{HeaderMap, HeaderValue};

use crate::http::{IMMUTABLE, accepts_encoding};

/// In the order of preference, with the suffixes of the files that the build has compressed.
const ENCODINGS: [(&str, &str); 2] = [("br", ".br"), ("gzip", ".gz")];

pub struct Assets(HashMap<String, Bytes>);

impl Assets {
    pub fn read(directory: &Path) -> anyhow::Result<Self> {
        let read_entry = |entry: std::io::Result<std::fs::DirEntry>| {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            Ok((name, std::fs::read(entry.path())?.into()))
        };
        let files = std::fs::read_dir(directory).and_then(|it| it.map(read_entry).collect());
        files.map(Self).with_context(|| format!("cannot read {}", directory.display()))
    }

    pub fn find(&self, name: &str, request_headers: &HeaderMap) -> Option<Response> {
        let original = self.0.get(name)?;
        let compressed = ENCODINGS.into_iter().find_map(|(encoding, suffix)| {
            accepts_encoding(request_headers, encoding).then_some(())?;
            Some((encoding, self.0.get(&format!("{name}{suffix}"))?))
        });
        let content_type = mime_guess::from_path(name).first_raw();
        let content_type = content_type.unwrap_or("application/octet-stream");
        let headers = [
            (CONTENT_TYPE, HeaderValue::from_static(content_type)),
            (CACHE_CONTROL, IMMUTABLE),
            (VARY, HeaderValue::from_static("accept-encoding")),
        ];
        let encoding_header = compressed.map(|(encoding, _)| [(CONTENT_ENCODING, encoding)]);
        let body = compressed.map_or(original, |(_, bytes)| bytes).clone();
        Some((headers, encoding_header, body).into_response())
    }
}

#[cfg(test)]
mod tests {
    use http::header::ACCEPT_ENCODING;

    use super::*;

    #[test]
    fn selects_the_smallest_accepted_file() {
        let names = ["a.wasm", "a.wasm.br", "a.wasm.gz", "b.js"];
        let assets = Assets(names.map(|name| (name.to_owned(), Bytes::new())).into());
        for (name, accepted, expected_encoding) in [
            ("a.wasm", "gzip, deflate, br", Some("br")),
            ("a.wasm", "br;q=0, GZIP;q=0.5", Some("gzip")),
            ("a.wasm", "identity", None),
            ("b.js", "br", None),
        ] {
            let headers = [(ACCEPT_ENCODING, accepted.parse().unwrap())].into_iter().collect();
            let response = assets.find(name, &headers).unwrap();
            let encoding = response.headers().get(CONTENT_ENCODING);
            assert_eq!(encoding.map(|it| it.to_str().unwrap()), expected_encoding, "{accepted}");
        }
        let response = assets.find("a.wasm", &HeaderMap::new()).unwrap();
        assert_eq!(response.headers()[CONTENT_TYPE], "application/wasm");
        assert!(assets.find("../index.html", &HeaderMap::new()).is_none());
    }
}
