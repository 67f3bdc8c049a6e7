//! The authorization endpoint, and the login page of a request.
//!
//! A request that waits for a login is sealed in its page, and in a cookie for its path `/login/ID`,
//! to which a flow returns from other pages and tabs.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use aws_lc_rs::digest;
use axum::extract::{Path, State};
use axum::response::{Html, IntoResponse, Response};
use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use http::header::{CONTENT_SECURITY_POLICY, SET_COOKIE};
use http::{HeaderMap, HeaderValue, StatusCode, Uri};
use splitpass_verifier::Nonce;

use super::rules::authorization::{
    AuthorizationRequest, AuthorizationResponse, Login, REQUEST_LIFETIME_MS, ResponseTarget,
};
use super::rules::clients::Client;
use super::rules::error::OAuthCode::*;
use super::rules::error::{OAuthError, Result};
use super::rules::parameters::Parameters;
use super::{consent, hints, responses::has_form};
use crate::accounts::{Session, confirm_session, find_unconfirmed_session};
use crate::assurance::Level;
use crate::database::Store;
use crate::error::{ApiError, ErrorCode};
use crate::factors::create_factors_page;
use crate::http::{Browser, FailureCode, escape_html, find_cookie, format_cookie};
use crate::pages::{Page, ReturnPath, encode_parameter, redirect_to};
use crate::secrets::{create_secret, encode_base64url};
use crate::service::Service;
use crate::time::get_time_ms;

pub(super) const CODE_PURPOSE: &str = "authorization code";
const REQUEST_PURPOSE: &str = "authorization request";
/// A longer request is stored. Browsers drop a cookie above 4 KiB, and by default nginx refuses a
/// response whose headers together exceed that.
const MAX_COOKIE_LENGTH: usize = 1024;
const MAX_FORM_LENGTH: usize = 14 << 10;
const SUBMIT_SCRIPT: &str = "document.forms[0].submit()";

/// The ID in a request's path, and the request.
type PendingRequest = (String, AuthorizationRequest);

/// What a request needs next.
enum Step {
    LogIn,
    RaiseLevel(Session, Level),
    AskConsent(Session),
    Respond(Response),
}

/// The end of an authorization request.
pub struct Redirect {
    /// The application's redirect URI, with a code.
    pub location: String,
    /// A value of `Set-Cookie`.
    pub cookie: HeaderValue,
}

/// Completes the request of a login page, for the `session` that its login has just committed.
///
/// A new session has `login_nonce`, within whose lease the code's redemption needs one statement.
/// After `None`, the page goes to its return path, which handles every case.
pub fn finish_authorization(
    service: &Service,
    text: &str,
    session: &Session,
    login_nonce: Option<Nonce>,
) -> Option<Redirect> {
    let (id, request) = unseal_request(service, text)?;
    let login = describe_login(session);
    let has_level =
        request.find_missing_level(login, &service.oidc.settings.load().clients).is_none();
    (request.accepts_login(login) && has_level && !request.needs_consent(login)).then_some(())?;
    let code = issue_code(service, &request, session, login_nonce);
    match request.target.build_response(&service.config.origin, Ok(code)) {
        AuthorizationResponse::Redirect(location) => {
            Some(Redirect { location, cookie: format_request_cookie(service, &id, None) })
        }
        AuthorizationResponse::Form { .. } => None,
    }
}

pub(super) async fn authorize(
    State(service): State<Arc<Service>>,
    browser: Browser,
    uri: Uri,
) -> Result<Response, ApiError> {
    let settings = service.oidc.get_settings();
    let parameters = Parameters::parse(uri.query().unwrap_or_default().as_bytes());
    let (target, client) = match ResponseTarget::parse(&parameters, &settings.clients) {
        Ok(parsed) => parsed,
        Err(error) => return Ok(show_error(&error)),
    };
    let request = match parse_request(&service, &parameters, target.clone(), client).await {
        Ok(request) => request,
        Err(error) => return Ok(respond(&service, &target, Err(error))),
    };
    match try_authorize(&service, &browser, &request, None).await {
        Step::Respond(response) => Ok(response),
        // A reload of this URL would be a new request, which an earlier login might not satisfy.
        Step::LogIn if request.accepts_any_login() => start_login(&service, request, true).await,
        _ => start_login(&service, request, false).await,
    }
}

/// Serves `/login/ID`.
pub(super) async fn resume_authorization(
    State(service): State<Arc<Service>>,
    Path(id): Path<String>,
    (browser, uri, headers): (Browser, Uri, HeaderMap),
) -> Result<Response, ApiError> {
    let return_path = ReturnPath::parse(uri.path_and_query().map_or("", |it| it.as_str()));
    let Some((text, request)) = find_request(&service, &headers, &id).await? else {
        // It has expired, another tab has completed it, or it began in another browser. The account
        // page links to the client in the query, which a login must therefore keep.
        return Ok(match find_unconfirmed_session(&service.accounts, &browser).await? {
            Some(_) => {
                redirect_to(&uri.query().map_or("/account".into(), |it| format!("/account?{it}")))
            }
            None => Page::create_login(return_path).into_response(),
        });
    };
    Ok(match try_authorize(&service, &browser, &request, Some(&id)).await {
        Step::Respond(response) => {
            ([(SET_COOKIE, format_request_cookie(&service, &id, None))], response).into_response()
        }
        Step::RaiseLevel(session, level) => {
            let step_up = Some((level, return_path));
            create_factors_page(&service, (&browser, &session), step_up).await?.into_response()
        }
        Step::AskConsent(session) => {
            consent::create_page(&service, session, (&id, &request), return_path).into_response()
        }
        Step::LogIn => create_login_page(return_path, text, request),
    })
}

/// Ends a request whose user will not step up. Only that browser has its ID and its cookie.
pub(super) async fn decline_step_up(
    State(service): State<Arc<Service>>,
    Path(id): Path<String>,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let Some((_, request)) = find_request(&service, &headers, &id).await? else {
        return Ok(redirect_to("/account"));
    };
    let error = UnmetAuthenticationRequirements.describe("the user has not shown a second factor");
    let cookie = format_request_cookie(&service, &id, None);
    Ok(([(SET_COOKIE, cookie)], respond(&service, &request.target, Err(error))).into_response())
}

/// Returns the request `id` of the browser's cookie, sealed and unsealed.
async fn find_request(
    service: &Service,
    headers: &HeaderMap,
    id: &str,
) -> Result<Option<(String, AuthorizationRequest)>, ApiError> {
    let text = match find_cookie(headers, get_cookie_name(service)) {
        Some(key) if key.starts_with('.') => get_store(service).get(&key).await?,
        text => text,
    };
    let pending = text.as_deref().and_then(|text| unseal_request(service, text));
    Ok(text.zip(pending.filter(|(sealed_id, _)| sealed_id == id).map(|(_, request)| request)))
}

/// A browser omits `SameSite=Lax` cookies from another site's POST, but sends them with this GET.
pub(super) async fn redirect_form(uri: Uri, headers: HeaderMap, body: Bytes) -> Response {
    if body.len() > MAX_FORM_LENGTH {
        return ErrorCode::InvalidRequest.into_response();
    }
    let pairs = form_urlencoded::parse(if has_form(&headers) { &body } else { &[] });
    let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(pairs).finish();
    redirect_to(&format!("{}?{query}", uri.path()))
}

async fn parse_request(
    service: &Service,
    parameters: &Parameters<'_>,
    target: ResponseTarget,
    client: &Client,
) -> Result<AuthorizationRequest> {
    let mut request = AuthorizationRequest::parse(parameters, target, client, get_time_ms())?;
    if !client.has_reported_omission.load(Relaxed)
        && let Some(parameter) = client.find_ignored_parameter(parameters, request.scopes)
    {
        client.has_reported_omission.store(true, Relaxed);
        tracing::warn!(client = client.id, parameter, "a client does not get all that it requests");
    }
    if let Some(text) = parameters.find("id_token_hint")? {
        let hint = hints::verify_hint(service, text).await?;
        let hint =
            hint.filter(|hint| hint.get_client_id() == Some(&client.id)).ok_or_else(|| {
                InvalidRequest.describe("id_token_hint is not an ID token of this client")
            })?;
        request.required_subject = Some(hint.sub);
    }
    Ok(request)
}

/// `id` is that of a request that has a page.
async fn try_authorize(
    service: &Service,
    browser: &Browser,
    request: &AuthorizationRequest,
    id: Option<&str>,
) -> Step {
    let finish = |result| Step::Respond(respond(service, &request.target, result));
    let step = async {
        let Some(session) = find_accepted_session(service, browser, request).await? else {
            return LoginRequired
                .require(!request.is_silent, "the user must log in")
                .map(|()| Step::LogIn);
        };
        let clients = &service.oidc.get_settings().clients;
        if let Some(level) = request.find_missing_level(describe_login(&session), clients) {
            InteractionRequired
                .require(!request.is_silent, "the user must show a second factor")?;
            return Ok(Step::RaiseLevel(session, level));
        }
        if request.needs_consent(describe_login(&session)) {
            ConsentRequired.require(!request.is_silent, "the user must confirm the request")?;
            let Some(id) = id else { return Ok(Step::AskConsent(session)) };
            match consent::find_answer(service, &session, id).await? {
                Some(is_granted) => AccessDenied.require(is_granted, "the user has declined")?,
                None => return Ok(Step::AskConsent(session)),
            }
        }
        Ok(finish(Ok(issue_code(service, request, &session, None))))
    };
    step.await.unwrap_or_else(|error| finish(Err(error)))
}

async fn find_accepted_session(
    service: &Service,
    browser: &Browser,
    request: &AuthorizationRequest,
) -> Result<Option<Session>> {
    let session = find_unconfirmed_session(&service.accounts, browser).await?;
    // OpenID Connect Core, section 3.1.2.1.
    let is_declined = session.as_ref().is_some_and(|it| request.is_declined_by(describe_login(it)));
    LoginRequired.require(!is_declined, "the user is not that of id_token_hint")?;
    let Some(session) = session.filter(|it| request.accepts_login(describe_login(it))) else {
        return Ok(None);
    };
    Ok(confirm_session(&service.accounts, &session).await?.then_some(session))
}

/// Without `shows_form`, it redirects to the request's path.
async fn start_login(
    service: &Service,
    request: AuthorizationRequest,
    shows_form: bool,
) -> Result<Response, ApiError> {
    let id = encode_base64url(rand::random::<[u8; 16]>());
    let path = format!("/login/{id}?client={}", encode_parameter(&request.target.client_id));
    let text = service.seal(REQUEST_PURPOSE, &(&id, &request));
    let cookie = if is_short(&text) {
        format_request_cookie(service, &id, Some(&text))
    } else {
        let key = format!(".{}", create_secret());
        get_store(service).set(&key, &text, REQUEST_LIFETIME_MS, None).await?;
        format_request_cookie(service, &id, Some(&key))
    };
    let response = match shows_form {
        true => create_login_page(ReturnPath::parse(&path), text, request),
        false => redirect_to(&path),
    };
    Ok(([(SET_COOKIE, cookie)], response).into_response())
}

/// `text` is the sealed `request`.
fn create_login_page(
    return_path: ReturnPath,
    text: String,
    request: AuthorizationRequest,
) -> Response {
    let authorization_request = Some(text).filter(|text| is_short(text));
    Page::Login { return_path, authorization_request, login_hint: request.login_hint }
        .into_response()
}

/// Returns whether a sealed request travels in its cookie and its page.
fn is_short(text: &str) -> bool {
    text.len() <= MAX_COOKIE_LENGTH
}

fn unseal_request(service: &Service, text: &str) -> Option<PendingRequest> {
    let clients = &service.oidc.settings.load().clients;
    let pending: PendingRequest = service.unseal(REQUEST_PURPOSE, text)?;
    pending.1.is_current(clients, get_time_ms()).then_some(pending)
}

fn issue_code(
    service: &Service,
    request: &AuthorizationRequest,
    session: &Session,
    login_nonce: Option<Nonce>,
) -> String {
    let code = request.create_code(describe_login(session), rand::random(), get_time_ms());
    service.seal(CODE_PURPOSE, &(code, login_nonce))
}

fn describe_login(session: &Session) -> Login<'_> {
    Login {
        session_id: &session.id,
        subject: &session.account_id,
        time: session.login_time,
        factor: session.factor,
    }
}

fn respond(service: &Service, target: &ResponseTarget, result: Result<String>) -> Response {
    let failure_code = result.as_ref().err().map(|error| FailureCode(error.code.into()));
    let mut response = match target.build_response(&service.config.origin, result) {
        AuthorizationResponse::Redirect(location) => redirect_to(&location),
        AuthorizationResponse::Form { action, fields } => render_form(&action, &fields),
    };
    failure_code.map(|code| response.extensions_mut().insert(code));
    response
}

/// OAuth 2.0 Form Post Response Mode.
fn render_form(action: &str, fields: &[(&str, String)]) -> Response {
    let render_input = |(name, value): &(&str, String)| {
        format!(r#"<input type="hidden" name="{name}" value="{}">"#, escape_html(value))
    };
    let html = format!(
        "<!doctype html><html lang=\"en\"><meta charset=\"utf-8\"><title>Logging in</title>\
         <form method=\"post\" action=\"{}\">{}<noscript><button>Continue</button></noscript></form>\
         <script>{SUBMIT_SCRIPT}</script></html>",
        escape_html(action),
        fields.iter().map(render_input).collect::<String>(),
    );
    let hash = BASE64_STANDARD.encode(digest::digest(&digest::SHA256, SUBMIT_SCRIPT.as_bytes()));
    let policy = format!(
        "default-src 'none';script-src 'sha256-{hash}';base-uri 'none';frame-ancestors 'none'"
    );
    ([(CONTENT_SECURITY_POLICY, policy)], Html(html)).into_response()
}

fn show_error(error: &OAuthError) -> Response {
    let (title, text, details) =
        ("failed-title", "failed-application", Some(error.description.to_string()));
    let page = Page::Message { title, text, details, can_log_out: false };
    let mut response = (StatusCode::BAD_REQUEST, page).into_response();
    response.extensions_mut().insert(FailureCode(error.code.into()));
    response
}

/// `None` deletes the cookie.
fn format_request_cookie(service: &Service, id: &str, value: Option<&str>) -> HeaderValue {
    let lifetime = Duration::from_millis(value.map_or(0, |_| REQUEST_LIFETIME_MS as u64));
    let (name, path) = (get_cookie_name(service), format!("/login/{id}"));
    format_cookie(&service.config, name, value.unwrap_or_default(), &path, Some(lifetime))
}

/// Another host that sets it gains nothing over a link to its own authorization request.
fn get_cookie_name(service: &Service) -> &'static str {
    if service.config.is_https() { "__Secure-login-request" } else { "login-request" }
}

fn get_store(service: &Service) -> Store<'_> {
    Store::new(&service.database, "authorization-request")
}
