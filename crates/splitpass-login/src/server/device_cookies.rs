//! Safari erases what scripts store after a week without a visit, but not a server's cookies. So the
//! page sends each device key here, and gets it back as a cookie for that one path.

use axum::extract::Path;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http::header::SET_COOKIE;
use http::{HeaderMap, Method, StatusCode};

use crate::http::find_cookie;

pub const ROUTE: &str = "/.well-known/splitpass/{cluster}/{file}";
const COOKIE_NAME: &str = "splitpass-device";
const MAX_ITEM_BYTES: usize = 1024;
/// The longest that browsers allow. Each login renews it.
const LIFETIME_SECONDS: u32 = 400 * 86_400;

pub async fn exchange_item(
    Path((cluster, file)): Path<(String, String)>,
    (method, headers): (Method, HeaderMap),
    body: Bytes,
) -> Response {
    let is_id = |text: &str| {
        (1..=64).contains(&text.len()) && text.bytes().all(|it| b"0123456789abcdef".contains(&it))
    };
    if !is_id(&cluster) || !file.strip_suffix(".device").is_some_and(is_id) {
        return StatusCode::NOT_FOUND.into_response();
    }
    if method != Method::PUT {
        let item = find_cookie(&headers, COOKIE_NAME).and_then(|text| hex::decode(text).ok());
        return item.unwrap_or_default().into_response();
    }
    if headers.get("sec-fetch-site").is_some_and(|site| site != "same-origin") {
        return StatusCode::FORBIDDEN.into_response();
    }
    if body.len() > MAX_ITEM_BYTES {
        return StatusCode::PAYLOAD_TOO_LARGE.into_response();
    }
    let is_http = headers.get("origin").is_some_and(|it| it.as_bytes().starts_with(b"http:"));
    let cookie = format!(
        "{COOKIE_NAME}={}; Path=/.well-known/splitpass/{cluster}/{file}; \
         Max-Age={LIFETIME_SECONDS}; HttpOnly; SameSite=Strict{}",
        hex::encode(body),
        if is_http { "" } else { "; Secure" },
    );
    [(SET_COOKIE, cookie)].into_response()
}
