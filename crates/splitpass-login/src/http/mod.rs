//! The HTTP server.

mod browser;

pub use self::browser::{Browser, Cookie};
