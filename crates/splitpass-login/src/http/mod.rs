//! The HTTP server, and the client for requests to applications.

mod assets;
mod browser;
mod client;
mod connections;
mod device_cookies;
mod documents;
mod listener;
mod overload;
mod preface;
mod relay;
mod requests;
mod server;

pub use self::assets::{IMMUTABLE, accepts_encoding, compress_with_gzip};
pub use self::browser::{Browser, Cookie, find_cookie, format_cookie};
pub use self::client::HttpClient;
pub use self::connections::{CLOSE_TIMEOUT, load_tls_acceptor};
pub use self::documents::escape_html;
pub use self::listener::open_listener;
pub use self::requests::FailureCode;
pub use self::server::Server;
