//! What every request passes through: limits before its handler, and its page and headers after it.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::MatchedPath;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::future::BoxFuture;
use http::header::{self, HeaderValue};
use http::request::Parts;
use http::{HeaderMap, Method, Request, StatusCode, Uri};
use http_body_util::{BodyExt as _, Limited};
use hyper::body::{Body as _, Incoming};
use splitpass_protocol::transport::{MAX_RELAY_REQUEST_BYTES, RELAY_PATH};
use splitpass_server::service::{RateTable, identify_source};
use tokio_util::task::TaskTracker;
use tower::ServiceExt as _;

use super::Server;
use super::browsers::{identify_browser, select_language};
use super::overload::Priority;
use crate::accounts::can_end_session;
use crate::config::RateLimitConfig;
use crate::error::{ApiError, ErrorCode};
use crate::http::{Browser, Cookie, FailureCode};
use crate::pages::{Page, find_parameter};
use crate::provider::rules;
use crate::provider::rules::error::OAuthError;
use crate::secrets::create_secret;

const MAX_BODY_BYTES: usize = 32 << 10;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
pub const OVERLOAD_RETRY_DELAY: Duration = Duration::from_secs(5);

/// The other end of a connection.
#[derive(Clone, Copy)]
pub struct Peer {
    pub address: IpAddr,
    /// Until then, it can begin no login, because it has connected in an overload.
    pub refusal_end_time: Option<tokio::time::Instant>,
}

/// The limits on each IPv4 address or IPv6 /56, at this instance.
pub struct SourceLimits {
    requests: SourceLimit,
    legacy_checks: SourceLimit,
    mails: SourceLimit,
    start_time: Instant,
}

struct SourceLimit {
    table: RateTable,
    interval: Duration,
}

/// Who sends a request, which decides its limits and the form of its errors.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// A navigation that reads the database or seals a request.
    SessionPage,
    Api,
    Relay,
    /// An application, which has one address for all of its users.
    Application,
    Other,
}

pub async fn serve_request(
    server: &Arc<Server>,
    peer: Peer,
    request: Request<Incoming>,
) -> Response {
    let (start_time, (head, body)) = (Instant::now(), request.into_parts());
    let (kind, uri, method) = (classify_request(&head), head.uri.clone(), head.method.clone());
    let has_origin = head.headers.contains_key(header::ORIGIN);
    let source = find_source(server, peer.address, &head.headers);
    let mut browser = identify_browser(&server.service, source, &head.headers);
    let language_cookie = match kind {
        Kind::SessionPage | Kind::Other => {
            select_language(&mut browser, &server.service.config, &head)
        }
        _ => None,
    };
    let mut response = match admit_request(server, kind, &head, (peer, source)) {
        None => run_handler(server, kind, (head, body), &browser).await,
        Some(refusal) => {
            // Closing a connection with unread bytes would reset it, and lose the response.
            let _ = read_body(kind, body).await;
            refusal
        }
    };

    let error_code = response.extensions().get::<ErrorCode>().copied();
    if let Some(code) = error_code {
        if kind == Kind::Application {
            *response.body_mut() =
                OAuthError::from(ApiError::new(code)).into_response().into_body();
        } else if kind != Kind::Api && (method == Method::GET || kind == Kind::SessionPage) {
            let can_log_out = code == ErrorCode::Unavailable
                && response.extensions().get::<Overloaded>().is_none()
                && can_end_session(&server.service.accounts, &browser).await.unwrap_or(false);
            let page = describe_error(code, can_log_out);
            response.extensions_mut().insert(Arc::new(page));
        }
    }
    if let Some(page) = response.extensions_mut().remove::<Arc<Page>>() {
        render_page(server, Arc::unwrap_or_clone(page), &uri, &browser, &mut response);
    }
    let headers = response.headers_mut();
    if let Some(cookie) = language_cookie {
        headers.append(header::SET_COOKIE, cookie);
    }
    headers.entry(header::CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    match kind {
        Kind::SessionPage | Kind::Other => {
            server.documents.add_security_headers(&server.service, headers)
        }
        Kind::Application if has_origin => allow_scripts(headers),
        _ => {}
    }
    observe_response(server, (kind, uri.path()), &response, start_time.elapsed());
    response
}

/// Lets [`serve_request`] name the route of `response`.
pub async fn record_route(request: Request<Body>, next: axum::middleware::Next) -> Response {
    let route = request.extensions().get::<MatchedPath>().cloned();
    let mut response = next.run(request).await;
    route.map(|route| response.extensions_mut().insert(route));
    response
}

/// No endpoint for applications reads a cookie, so any origin may read its responses.
fn allow_scripts(headers: &mut HeaderMap) {
    headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
    let names = HeaderValue::from_static("retry-after, www-authenticate");
    headers.insert(header::ACCESS_CONTROL_EXPOSE_HEADERS, names);
}

fn classify_request(head: &Parts) -> Kind {
    match head.uri.path() {
        rules::TOKEN_PATH | rules::USERINFO_PATH | rules::REVOCATION_PATH | rules::JWKS_PATH => {
            Kind::Application
        }
        rules::INTROSPECTION_PATH => Kind::Application,
        path if rules::METADATA_PATHS.contains(&path) => Kind::Application,
        rules::AUTHORIZATION_PATH | rules::LOGOUT_PATH => Kind::SessionPage,
        path if head.method == Method::POST && path.strip_prefix("/relay") == Some(RELAY_PATH) => {
            Kind::Relay
        }
        path => match path.split('/').nth(1) {
            Some("api") => Kind::Api,
            Some("account" | "login" | "logged-out" | "save-code" | "second-factor") => {
                Kind::SessionPage
            }
            _ => Kind::Other,
        },
    }
}

fn find_source(server: &Server, peer_address: IpAddr, headers: &HeaderMap) -> IpAddr {
    // Behind a proxy that is not trusted, all users would share one limit and one event source.
    if headers.contains_key("x-forwarded-for")
        && !server.is_trusted_proxy(peer_address)
        && !server.has_reported_proxy.swap(true, Relaxed)
    {
        let sender = peer_address.to_string();
        tracing::warn!(
            sender,
            "X-Forwarded-For is ignored: trustedProxies does not list its sender"
        );
    }
    identify_source(&server.trusted_proxies, peer_address, headers)
}

/// Returns the response to a refused request.
fn admit_request(
    server: &Server,
    kind: Kind,
    head: &Parts,
    (peer, source): (Peer, IpAddr),
) -> Option<Response> {
    let (limits, path) = (&server.source_limits, head.uri.path());
    let refuse = |code: ErrorCode, delay_seconds: u64| {
        Some(([(header::RETRY_AFTER, delay_seconds)], code).into_response())
    };
    let charge_source = |limit: &SourceLimit| {
        let is_admitted = limit.admit(source, limits.start_time.elapsed());
        if is_admitted {
            None
        } else {
            refuse(ErrorCode::RateLimited, limit.interval.as_secs() + 1)
        }
    };
    if matches!(kind, Kind::Api | Kind::SessionPage)
        && let Some(refusal) = charge_source(&limits.requests)
    {
        return Some(refusal);
    }
    let (priority, label) = match path {
        rules::AUTHORIZATION_PATH | "/login" | "/sign-up" => (Priority::Page, "page"),
        "/api/lookup" => (Priority::Lookup, "lookup"),
        _ => (Priority::InProgress, "request"),
    };
    let is_refused = priority != Priority::InProgress
        && peer.refusal_end_time.is_some_and(|time| tokio::time::Instant::now() < time);
    if is_refused || !server.overload.admits(priority) {
        server.refusals.increment(label);
        let mut refusal = refuse(ErrorCode::Unavailable, OVERLOAD_RETRY_DELAY.as_secs())?;
        refusal.extensions_mut().insert(Overloaded);
        return Some(refusal);
    }
    // The page then reaches the operators directly, whose own limits apply.
    if kind == Kind::Relay && !server.service.attempts.admit_relay_request(source) {
        return Some(StatusCode::TOO_MANY_REQUESTS.into_response());
    }
    let origin = head.headers.get(header::ORIGIN);
    if kind == Kind::Api && origin.is_none_or(|origin| *origin != server.service.config.origin) {
        return Some(ErrorCode::ForbiddenOrigin.into_response());
    }
    match path {
        "/api/mail" | "/api/account/address" => charge_source(&limits.mails),
        "/api/legacy/check" => charge_source(&limits.legacy_checks),
        _ => None,
    }
}

/// Marks a refusal that must cost no query and no line in the log.
#[derive(Clone, Copy)]
struct Overloaded;

async fn run_handler(
    server: &Arc<Server>,
    kind: Kind,
    (mut head, body): (Parts, Incoming),
    browser: &Browser,
) -> Response {
    let Some(body) = read_body(kind, body).await else {
        return ErrorCode::InvalidRequest.into_response();
    };
    match (kind, head.uri.path()) {
        (Kind::Relay, _) => return server.relay.serve(browser.source, body).await,
        (Kind::Other, _) if matches!(head.method, Method::GET | Method::HEAD) => {
            if let Some(response) = server.find_file(&head) {
                return response;
            }
        }
        _ => {}
    }
    let pending_request = server.overload.track_request();
    head.extensions.insert(browser.clone());
    let handler = server.router.clone().oneshot(Request::from_parts(head, Body::from(body)));
    let handler = Box::pin(async move {
        let Ok(response) = handler.await;
        drop(pending_request);
        response
    });
    let mut guard = HandlerGuard { handler: Some(handler), tasks: &server.tasks };
    let response = guard.handler.as_mut().expect("it was just set").await;
    guard.handler = None;
    response
}

/// Finishes a handler whose connection has closed. That must not cancel the steps after a commit.
struct HandlerGuard<'a> {
    handler: Option<BoxFuture<'static, Response>>,
    tasks: &'a TaskTracker,
}

impl Drop for HandlerGuard<'_> {
    fn drop(&mut self) {
        if let Some(handler) = self.handler.take().filter(|_| !std::thread::panicking()) {
            self.tasks.spawn(handler);
        }
    }
}

/// Returns `None` for a body that is too large, too slow or cut off.
async fn read_body(kind: Kind, body: Incoming) -> Option<Bytes> {
    if body.is_end_stream() {
        return Some(Bytes::new());
    }
    let max_bytes = if kind == Kind::Relay { MAX_RELAY_REQUEST_BYTES } else { MAX_BODY_BYTES };
    let body = tokio::time::timeout(BODY_TIMEOUT, Limited::new(body, max_bytes).collect()).await;
    Some(body.ok()?.ok()?.to_bytes())
}

fn describe_error(code: ErrorCode, can_log_out: bool) -> Page {
    let (title, text) = match code {
        ErrorCode::InvalidRequest => ("failed-title", "failed-malformed"),
        ErrorCode::RateLimited => ("rate-limited-title", "rate-limited-text"),
        _ => ("unavailable-title", "unavailable-text"),
    };
    Page::Message { title, text, details: None, can_log_out }
}

fn render_page(
    server: &Server,
    mut page: Page,
    uri: &Uri,
    browser: &Browser,
    response: &mut Response,
) {
    let service = &server.service;
    if let Page::Account { application, .. } = &mut page {
        let client_id = find_parameter(uri.query(), "client");
        *application = client_id.and_then(|id| service.oidc.find_application(&id));
    }
    *response.body_mut() = server.documents.render_page(service, &page, &browser.language).into();
    let headers = response.headers_mut();
    headers.remove(header::CONTENT_LENGTH);
    headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("text/html; charset=utf-8"));
    // The message may answer another site's POST, which omits the cookie that the browser has.
    if browser.browser_secret.is_none() && !matches!(page, Page::Message { can_log_out: false, .. })
    {
        let cookie = Cookie::Browser.format(&service.config, &create_secret(), None);
        headers.append(header::SET_COOKIE, cookie);
    }
}

fn observe_response(
    server: &Server,
    (kind, path): (Kind, &str),
    response: &Response,
    duration: Duration,
) {
    let (extensions, status) = (response.extensions(), response.status());
    let route = match path {
        rules::AUTHORIZATION_PATH => "oidc:authorization",
        rules::TOKEN_PATH => "oidc:token",
        rules::USERINFO_PATH => "oidc:userinfo",
        rules::REVOCATION_PATH => "oidc:revocation",
        rules::INTROSPECTION_PATH => "oidc:introspection",
        _ if matches!(kind, Kind::Relay | Kind::Application) => path,
        _ => extensions.get::<MatchedPath>().map_or("other", MatchedPath::as_str),
    };
    server.service.metrics.observe_request(route, status, duration);
    let error_code = extensions.get::<ErrorCode>().map(<&str>::from);
    let code = extensions.get::<FailureCode>().map(|code| code.0).or(error_code);
    if let Some(code) = code.filter(|_| extensions.get::<Overloaded>().is_none()) {
        match (status.is_server_error(), status.as_u16()) {
            (true, status) => tracing::warn!(route, status, code, "request failed"),
            (false, status) => tracing::info!(route, status, code, "request failed"),
        }
    }
}

pub async fn show_missing_page() -> (StatusCode, Page) {
    let (title, text) = ("not-found-title", "not-found-text");
    (StatusCode::NOT_FOUND, Page::Message { title, text, details: None, can_log_out: false })
}

impl SourceLimits {
    pub fn new(config: &RateLimitConfig) -> Self {
        let (minute, hour) = (Duration::from_secs(60), Duration::from_secs(3600));
        Self {
            requests: SourceLimit::new(config.requests_per_minute, minute),
            legacy_checks: SourceLimit::new(config.legacy_checks_per_minute, minute),
            mails: SourceLimit::new(config.mails_per_hour, hour),
            start_time: Instant::now(),
        }
    }
}

impl SourceLimit {
    fn new(count: NonZeroU32, window: Duration) -> Self {
        let interval = window / count.get();
        Self { table: RateTable::with_interval(interval, window, &rand::random()), interval }
    }

    fn admit(&self, source: IpAddr, now: Duration) -> bool {
        match source {
            IpAddr::V4(address) => self.table.admit_key(&address.octets(), now),
            IpAddr::V6(address) => self.table.admit_key(&address.octets()[..7], now),
        }
    }
}
