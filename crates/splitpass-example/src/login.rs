//! Exchanges a Splitpass login for the application's own cookie session.

use std::sync::Arc;
use std::time::SystemTime;

use axum::Json;
use axum::extract::State;
use axum::response::IntoResponse;
use axum_extra::extract::CookieJar;
use serde::Deserialize;
use serde_json::json;
use splitpass_client::Username;
use splitpass_verifier::{Digest, ExchangeKey, Nonce, Token};

use crate::session::start_session;
use crate::{AUDIENCE, ApiError, Application};

#[derive(Deserialize)]
pub struct LoginRequest {
    username: String,
    token: Token,
    proof: Digest,
}

/// The nonce makes a token usable once. The key gives the session key forward secrecy.
pub async fn create_challenge(State(application): State<Arc<Application>>) -> impl IntoResponse {
    let (nonce, key) = (Nonce(rand::random()), ExchangeKey::generate(&mut rand::rng()));
    let public_key = key.get_public_key();
    application.challenges.lock().insert(nonce, Arc::new(key));
    Json(json!({ "audience": AUDIENCE, "nonce": nonce, "publicKey": public_key }))
}

/// [`Json`] requires a content type that another site's page cannot send, which stops login CSRF.
pub async fn log_in(
    State(application): State<Arc<Application>>,
    cookies: CookieJar,
    Json(LoginRequest { username, token, proof }): Json<LoginRequest>,
) -> Result<impl IntoResponse, ApiError> {
    let build_replay_error =
        || ApiError::build_unauthorized("the token's challenge is used, expired or unknown");
    let nonce = token.decode().map_err(ApiError::build_unauthorized)?.statement.nonce;
    let key = application.challenges.lock().get(&nonce).ok_or_else(build_replay_error)?;

    let now = SystemTime::now().into();
    let result = application.verifier.verify(&token, &proof, &key, Some(&nonce), now).await;
    let login = result.map_err(ApiError::build_unauthorized)?;

    // The token holds only a hash of the username.
    let username = Username::parse(&username).map_err(ApiError::build_unauthorized)?;
    let claims = &login.certified.statement;
    if username.derive_account(&claims.cluster_id) != claims.account {
        return Err(ApiError::build_unauthorized("the token is for another username"));
    }
    // Only a valid proof uses up the challenge: operators see the token and could otherwise do so.
    application.challenges.lock().remove(&nonce).ok_or_else(build_replay_error)?;
    Ok(start_session(&application, cookies, username, login))
}
