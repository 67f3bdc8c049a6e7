//! What handlers need of HTTP, and the client for requests to applications.

mod body;
mod browser;
mod client;
mod content;

pub use self::body::Body;
pub use self::browser::{Browser, Cookie, find_cookie, format_cookie};
pub use self::client::HttpClient;
pub use self::content::{IMMUTABLE, accepts_encoding, compress_with_gzip, escape_html};

/// The error code of a response, for the log. It is never text that a client chose.
#[derive(Clone, Copy)]
pub struct FailureCode(pub &'static str);
