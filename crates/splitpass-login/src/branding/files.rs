//! The files under `/branding/`: the page's texts, and the provider's style and images.

use std::collections::HashMap;

use aws_lc_rs::digest;
use axum::response::{IntoResponse as _, Response};
use bytes::Bytes;
use http::HeaderValue;
use http::header::{CACHE_CONTROL, CONTENT_ENCODING, CONTENT_TYPE, VARY};
use http::request::Parts;

use crate::http::{IMMUTABLE, accepts_encoding, compress_with_gzip};

pub const PATH_PREFIX: &str = "/branding/";
/// For a URL without the digest, as in `style.css`.
const SHORT_LIFETIME: HeaderValue = HeaderValue::from_static("public, max-age=300");

#[derive(Default)]
pub struct Files(HashMap<String, File>);

struct File {
    content_type: String,
    contents: Bytes,
    gzipped_contents: Bytes,
    query: String,
}

impl Files {
    /// Returns the file's URL. Its query names the contents, so a browser fetches each version once,
    /// and an instance with another version still answers.
    pub fn add(&mut self, name: &str, contents: Vec<u8>) -> String {
        let hash = digest::digest(&digest::SHA256, &contents);
        let query = format!("digest={}", hex::encode(&hash.as_ref()[..8]));
        let url = format!("{PATH_PREFIX}{name}?{query}");
        let mut content_type = mime_guess::from_path(name).first_or_octet_stream().to_string();
        if content_type.starts_with("text/") {
            content_type += "; charset=utf-8";
        }
        let gzipped_contents = compress_with_gzip(&contents);
        let file = File { content_type, contents: contents.into(), gzipped_contents, query };
        self.0.insert(name.to_owned(), file);
        url
    }

    pub fn find(&self, name: &str, head: &Parts) -> Option<Response> {
        let file = self.0.get(name)?;
        let caching = match head.uri.query() {
            None => Some([(CACHE_CONTROL, SHORT_LIFETIME)]),
            Some(query) => (query == file.query).then_some([(CACHE_CONTROL, IMMUTABLE)]),
        };
        let (encoding, body) = match accepts_encoding(&head.headers, "gzip") {
            true => (Some([(CONTENT_ENCODING, "gzip")]), &file.gzipped_contents),
            false => (None, &file.contents),
        };
        let headers = [(CONTENT_TYPE, file.content_type.as_str()), (VARY, "accept-encoding")];
        Some((headers, caching, encoding, body.clone()).into_response())
    }
}
