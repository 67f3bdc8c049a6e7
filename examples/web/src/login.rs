//! Exchanges a Splitpass login for the application's own cookie session.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::IntoResponse;
use axum_extra::extract::CookieJar;
use serde::Deserialize;
use splitpass_client::Username;
use splitpass_verifier::{Challenge, Digest, LoginRequest, Token};

use crate::session::start_session;
use crate::{ApiError, Application};

#[derive(Deserialize)]
pub struct LoginBody {
    username: String,
    token: Token,
    proof: Digest,
}

/// The nonce makes a token usable once. The key gives the session key forward secrecy.
pub async fn create_challenge(
    State(application): State<Arc<Application>>,
) -> Result<Json<Challenge>, ApiError> {
    Ok(Json(application.verifier.create_challenge().await?))
}

/// [`Json`] requires a content type that another site's page cannot send, which stops login CSRF.
pub async fn log_in(
    State(application): State<Arc<Application>>,
    cookies: CookieJar,
    Json(LoginBody { username, token, proof }): Json<LoginBody>,
) -> Result<impl IntoResponse, ApiError> {
    let mut request = LoginRequest::new(token, proof);
    request.username = Some(username.clone());
    let login = application.verifier.verify(&request).await?;
    let username = Username::parse(&username).map_err(ApiError::build_unauthorized)?;
    Ok(start_session(&application, cookies, username, login))
}
