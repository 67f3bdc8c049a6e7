//! The click that a native application needs for an offline grant (RFC 8252, section 8.6).
//!
//! Any program on the device can claim such a client's redirect URI, so a session alone must not
//! give it lasting access.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use serde_json::{Value, json};

use super::rules::authorization::AuthorizationRequest;
use crate::accounts::{Session, find_session};
use crate::database::{DatabaseError, Store};
use crate::error::{ApiError, ErrorCode};
use crate::http::{Body, Browser};
use crate::pages::{Page, ReturnPath};
use crate::service::Service;

/// The page continues to its request at once.
const ANSWER_LIFETIME_MS: i64 = 60_000;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Answer {
    /// The account that the page shows.
    email: String,
    request_id: String,
    is_granted: bool,
}

/// A session has one answer, so that no user can fill the database.
pub async fn record_answer(
    State(service): State<Arc<Service>>,
    browser: Browser,
    Body(answer): Body<Answer>,
) -> Result<Json<Value>, ApiError> {
    let session =
        find_session(&service.accounts, &browser).await?.filter(|it| it.email == answer.email);
    let session = session.ok_or(ErrorCode::LoginRequired)?;
    let value = (answer.request_id, answer.is_granted);
    get_store(&service).set(&session.id, &value, ANSWER_LIFETIME_MS, None).await?;
    Ok(Json(json!({})))
}

/// Returns whether the user has granted the request, if the user has answered it.
pub async fn find_answer(
    service: &Service,
    session: &Session,
    request_id: &str,
) -> Result<Option<bool>, DatabaseError> {
    let answer = get_store(service).get::<(String, bool)>(&session.id).await?;
    Ok(answer.filter(|(id, _)| id == request_id).map(|(_, is_granted)| is_granted))
}

pub fn create_page(
    service: &Service,
    session: Session,
    (request_id, request): (&str, &AuthorizationRequest),
    return_path: ReturnPath,
) -> Page {
    Page::Consent {
        application: service.oidc.get_client_name(&request.target.client_id),
        email: session.email,
        request_id: request_id.to_owned(),
        return_path,
    }
}

fn get_store(service: &Service) -> Store<'_> {
    Store::new(&service.database, "consent")
}
