//! The application's sessions: a cookie for reading, and the session key for changing the note.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum_extra::extract::CookieJar;
use axum_extra::extract::cookie::{Cookie, SameSite};
use hmac::{Hmac, KeyInit, Mac};
use rand::RngExt;
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use serde_json::{Value, json};
use sha2::Sha256;
use splitpass_client::Username;
use splitpass_verifier::{CheckOptions, VerifiedSession};

use crate::{ApiError, Application, MAX_ENTRY_COUNT};

const COOKIE_NAME: &str = "session";

pub struct Session {
    username: Username,
    login: VerifiedSession,
    /// Each authenticated request must have a higher counter, so none can be replayed.
    last_counter: AtomicU64,
}

pub fn start_session(
    application: &Application,
    cookies: CookieJar,
    username: Username,
    login: VerifiedSession,
) -> (CookieJar, Json<Value>) {
    let id = hex::encode(UnwrapErr(SysRng).random::<[u8; 32]>());
    let session = Session { username, login, last_counter: AtomicU64::new(0) };
    let description = describe_session(application, &session);
    end_session(application, &cookies);
    application.sessions.lock().insert(id.clone(), Arc::new(session));
    let cookie = Cookie::build((COOKIE_NAME, id))
        .http_only(true)
        .same_site(SameSite::Strict)
        .secure(application.development_relay.is_none());
    (cookies.add(cookie), description)
}

/// Returns `null` to a visitor who has no cookie.
pub async fn get_session(
    State(application): State<Arc<Application>>,
    cookies: CookieJar,
) -> Result<Json<Value>, ApiError> {
    if cookies.get(COOKIE_NAME).is_none() {
        return Ok(Json(Value::Null));
    }
    Ok(describe_session(&application, &*find_session(&application, &cookies).await?))
}

pub async fn log_out(
    State(application): State<Arc<Application>>,
    cookies: CookieJar,
) -> (CookieJar, Json<()>) {
    end_session(&application, &cookies);
    (cookies.remove(COOKIE_NAME), Json(()))
}

/// Needs `X-Subject`, `X-Counter`, and `X-Mac`: HMAC-SHA-256 of the method, path, subject, counter
/// and body. A stolen cookie is not enough, because the session key never leaves the browser.
pub async fn save_note(
    State(application): State<Arc<Application>>,
    cookies: CookieJar,
    headers: HeaderMap,
    note: String,
) -> Result<Json<Value>, ApiError> {
    let session = find_session(&application, &cookies).await?;
    let build_error = |reason: &str| ApiError(StatusCode::FORBIDDEN, reason.to_owned());
    let get_header = |name| headers.get(name)?.to_str().ok();
    let counter = get_header("x-counter").and_then(|text| text.parse::<u64>().ok());
    let mac = get_header("x-mac").and_then(|text| hex::decode(text).ok());
    let (counter, mac) =
        counter.zip(mac).ok_or_else(|| build_error("X-Counter or X-Mac is missing"))?;
    let subject = session.login.get_subject();
    if get_header("x-subject") != Some(&subject.to_string()) {
        let reason = "the note was not saved, because another user has logged in in this browser";
        return Err(ApiError(StatusCode::CONFLICT, reason.to_owned()));
    }
    Hmac::<Sha256>::new_from_slice(session.login.session_key.expose_secret())
        .expect("HMAC accepts a key of any length")
        .chain_update(format!("PUT /api/note\n{subject}\n{counter}\n{note}"))
        .verify_slice(&mac)
        .map_err(|_| build_error("X-Mac does not match the session key"))?;
    if session.last_counter.fetch_max(counter, Ordering::Relaxed) >= counter {
        return Err(build_error("X-Counter is not higher than the previous request's"));
    }

    let mut notes = application.notes.lock();
    if notes.len() >= MAX_ENTRY_COUNT && !notes.contains_key(&subject) {
        return Err(ApiError(StatusCode::INSUFFICIENT_STORAGE, "no room for a note".to_owned()));
    }
    notes.insert(subject, note);
    drop(notes);
    Ok(describe_session(&application, &session))
}

/// Asks three operators on every request whether the password is still current. A busier
/// application would set `max_age` to as long as it can tolerate a revoked session.
async fn find_session(
    application: &Application,
    cookies: &CookieJar,
) -> Result<Arc<Session>, ApiError> {
    let session = get_session_id(cookies).and_then(|id| application.sessions.lock().get(&id));
    let session = session.ok_or_else(|| ApiError::build_unauthorized("the session has ended"))?;
    match application.verifier.is_current(&session.login.token, &CheckOptions::default()).await {
        Ok(true) => Ok(session),
        Ok(false) => {
            end_session(application, cookies);
            Err(ApiError::build_unauthorized("the password was changed, so the session has ended"))
        }
        Err(_) => {
            let reason = "fewer than three operators can confirm the session";
            Err(ApiError(StatusCode::SERVICE_UNAVAILABLE, reason.to_owned()))
        }
    }
}

fn end_session(application: &Application, cookies: &CookieJar) {
    if let Some(id) = get_session_id(cookies) {
        application.sessions.lock().remove(&id);
    }
}

fn get_session_id(cookies: &CookieJar) -> Option<String> {
    cookies.get(COOKIE_NAME).map(|cookie| cookie.value().to_owned())
}

fn describe_session(application: &Application, session: &Session) -> Json<Value> {
    let subject = session.login.get_subject();
    let note = application.notes.lock().get(&subject).cloned().unwrap_or_default();
    let (username, login_id) = (session.username.as_str(), session.login.claims.attempt);
    Json(json!({ "username": username, "subject": subject, "loginId": login_id, "note": note }))
}
