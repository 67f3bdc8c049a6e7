//! A request's source and cookies.

use std::convert::Infallible;
use std::net::IpAddr;
use std::time::Duration;

use axum::extract::FromRequestParts;
use http::header::COOKIE;
use http::request::Parts;
use http::{HeaderMap, HeaderValue};

use crate::config::Config;
use crate::secrets::hash_secret;

/// The sender of a request. The server adds it to each request's extensions.
#[derive(Clone)]
pub struct Browser {
    /// Behind a trusted proxy, the address that this reports.
    pub source: IpAddr,
    /// The value of [`Cookie::Browser`].
    pub browser_secret: Option<String>,
    /// The value of [`Cookie::Session`].
    pub session_cookie: Option<String>,
    /// The existing client for which the page says that it was opened. It only labels events.
    pub client_id: Option<String>,
    /// One of the key `languages`.
    pub language: String,
}

/// A cookie that scripts cannot read and, over HTTPS, that no other host can set.
#[derive(Clone, Copy)]
pub enum Cookie {
    /// Identifies a browser to its session, its links and its permits.
    Browser,
    Session,
    /// Keeps the choice of `ui_locales` for the following pages.
    Language,
}

impl Browser {
    /// Returns what the database stores for this browser.
    pub fn get_id(&self) -> Option<String> {
        self.browser_secret.as_deref().map(hash_secret)
    }
}

impl<S: Sync> FromRequestParts<S> for Browser {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _state: &S) -> Result<Self, Infallible> {
        Ok(parts.extensions.get::<Self>().expect("the server identifies each request").clone())
    }
}

impl Cookie {
    /// Returns a value of `Set-Cookie`. Without `lifetime`, the browser's exit ends the cookie.
    pub fn format(self, config: &Config, value: &str, lifetime: Option<Duration>) -> HeaderValue {
        format_cookie(config, self.get_name(config), value, "/", lifetime)
    }

    pub fn get_name(self, config: &Config) -> &'static str {
        match (self, config.is_https()) {
            (Self::Browser, true) => "__Host-login-browser",
            (Self::Browser, false) => "login-browser",
            (Self::Session, true) => "__Host-login-session",
            (Self::Session, false) => "login-session",
            (Self::Language, true) => "__Host-login-language",
            (Self::Language, false) => "login-language",
        }
    }
}

/// Returns the first cookie with `name`, unless it is empty or not visible ASCII.
pub fn find_cookie(headers: &HeaderMap, name: &str) -> Option<String> {
    // Another application on the host may set a cookie that is not ASCII.
    let pairs = headers.get_all(COOKIE).iter().flat_map(|it| it.as_bytes().split(|it| *it == b';'));
    let mut values =
        pairs.filter_map(|it| it.trim_ascii().strip_prefix(name.as_bytes())?.strip_prefix(b"="));
    let value = values.next().filter(|it| !it.is_empty() && it.iter().all(u8::is_ascii_graphic))?;
    String::from_utf8(value.to_vec()).ok()
}

/// `name`, `value` and `path` must be visible ASCII without a semicolon.
pub fn format_cookie(
    config: &Config,
    name: &str,
    value: &str,
    path: &str,
    lifetime: Option<Duration>,
) -> HeaderValue {
    let max_age = lifetime.map(|it| format!("; Max-Age={}", it.as_secs())).unwrap_or_default();
    let secure = if config.is_https() { "; Secure" } else { "" };
    let text = format!("{name}={value}{max_age}; Path={path}; HttpOnly{secure}; SameSite=Lax");
    text.try_into().expect("the cookie is visible ASCII")
}
