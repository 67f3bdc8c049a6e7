//! Derives a request's [`Browser`] from its headers and its query.

use std::net::IpAddr;
use std::time::Duration;

use http::request::Parts;
use http::{HeaderMap, HeaderValue};
use percent_encoding::percent_decode;

use crate::config::Config;
use crate::http::{Browser, Cookie, find_cookie};
use crate::pages::find_parameter;
use crate::provider::rules::AUTHORIZATION_PATH;
use crate::service::Service;

pub(super) fn identify_browser(service: &Service, source: IpAddr, headers: &HeaderMap) -> Browser {
    let read_value = |cookie: Cookie| find_cookie(headers, cookie.get_name(&service.config));
    let client_id = (headers.get("login-client"))
        .map(|value| percent_decode(value.as_bytes()).decode_utf8_lossy().into_owned());
    let languages = &service.config.languages;
    let language = (languages.find(read_value(Cookie::Language).as_deref()))
        .or_else(|| languages.find_accepted(headers));
    Browser {
        source,
        language: language.unwrap_or(languages.get_default()).to_owned(),
        browser_secret: read_value(Cookie::Browser),
        session_cookie: read_value(Cookie::Session),
        client_id: client_id.filter(|id| service.oidc.has_client(id)),
    }
}

/// Applies the `ui_locales` of a navigation, and returns a value of `Set-Cookie` if that changes
/// the choice. An authorization request without one ends the choice of an earlier one.
pub(super) fn select_language(
    browser: &mut Browser,
    config: &Config,
    head: &Parts,
) -> Option<HeaderValue> {
    let (languages, list) = (&config.languages, find_parameter(head.uri.query(), "ui_locales"));
    if let Some(tag) = languages.find(list.iter().flat_map(|it| it.split_ascii_whitespace())) {
        tag.clone_into(&mut browser.language);
        return Some(Cookie::Language.format(config, tag, None));
    }
    (head.uri.path() == AUTHORIZATION_PATH).then_some(())?;
    find_cookie(&head.headers, Cookie::Language.get_name(config))?;
    let tag = languages.find_accepted(&head.headers).unwrap_or(languages.get_default());
    tag.clone_into(&mut browser.language);
    Some(Cookie::Language.format(config, "", Some(Duration::ZERO)))
}
