//! A request's source and cookies.

use std::convert::Infallible;
use std::net::IpAddr;
use std::time::Duration;

use axum::extract::FromRequestParts;
use http::header::COOKIE;
use http::request::Parts;
use http::{HeaderMap, HeaderValue};
use percent_encoding::percent_decode;

use crate::config::Config;
use crate::oidc::rules::AUTHORIZATION_PATH;
use crate::pages::find_parameter;
use crate::secrets::hash_secret;
use crate::service::Service;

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
    pub fn new(service: &Service, source: IpAddr, headers: &HeaderMap) -> Self {
        let read_value = |cookie: Cookie| find_cookie(headers, cookie.get_name(&service.config));
        let client_id = (headers.get("login-client"))
            .map(|value| percent_decode(value.as_bytes()).decode_utf8_lossy().into_owned());
        let languages = &service.config.languages;
        let language = (languages.find(read_value(Cookie::Language).as_deref()))
            .or_else(|| languages.find_accepted(headers));
        Self {
            source,
            language: language.unwrap_or(languages.get_default()).to_owned(),
            browser_secret: read_value(Cookie::Browser),
            session_cookie: read_value(Cookie::Session),
            client_id: client_id.filter(|id| service.oidc.has_client(id)),
        }
    }

    /// Applies the `ui_locales` of a navigation, and returns a value of `Set-Cookie` if that changes
    /// the choice. An authorization request without one ends the choice of an earlier one.
    pub fn select_language(&mut self, config: &Config, head: &Parts) -> Option<HeaderValue> {
        let (languages, list) = (&config.languages, find_parameter(head.uri.query(), "ui_locales"));
        if let Some(tag) = languages.find(list.iter().flat_map(|it| it.split_ascii_whitespace())) {
            tag.clone_into(&mut self.language);
            return Some(Cookie::Language.format(config, tag, None));
        }
        (head.uri.path() == AUTHORIZATION_PATH).then_some(())?;
        find_cookie(&head.headers, Cookie::Language.get_name(config))?;
        let tag = languages.find_accepted(&head.headers).unwrap_or(languages.get_default());
        tag.clone_into(&mut self.language);
        Some(Cookie::Language.format(config, "", Some(Duration::ZERO)))
    }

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

    fn get_name(self, config: &Config) -> &'static str {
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
