//! What `handleDeviceCookies` of the npm package does, as `docs/guide/browsers.md` specifies it.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::{Uri, header};
use axum::response::IntoResponse;
use axum_extra::extract::CookieJar;

use crate::Application;

const COOKIE_NAME: &str = "splitpass-device";
const LIFETIME_SECONDS: u32 = 400 * 86_400;

/// A `Vec<u8>` has the content type `application/octet-stream`, which the client expects.
pub async fn get_item(cookies: CookieJar) -> Vec<u8> {
    cookies.get(COOKIE_NAME).and_then(|cookie| hex::decode(cookie.value()).ok()).unwrap_or_default()
}

pub async fn save_item(
    State(application): State<Arc<Application>>,
    uri: Uri,
    body: Bytes,
) -> impl IntoResponse {
    let (value, path) = (hex::encode(body), uri.path().replace(';', "%3B"));
    let secure = if application.development_relay.is_none() { "; Secure" } else { "" };
    let attributes = format!("Max-Age={LIFETIME_SECONDS}; HttpOnly; SameSite=Strict{secure}");
    let cookie = format!("{COOKIE_NAME}={value}; Path={path}; {attributes}");
    ([(header::SET_COOKIE, cookie)], Vec::<u8>::new())
}
