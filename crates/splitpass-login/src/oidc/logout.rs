//! The logout endpoint. Its page ends the session.

use std::sync::Arc;

use axum::extract::State;
use axum::response::{IntoResponse, Response};
use http::Uri;

use super::hints::verify_hint;
use super::rules::logout::find_return_url;
use super::rules::parameters::Parameters;
use crate::accounts::can_end_session;
use crate::error::ApiError;
use crate::http::Browser;
use crate::pages::{Page, redirect_to};
use crate::service::Service;

pub async fn confirm_logout(
    State(service): State<Arc<Service>>,
    browser: Browser,
    uri: Uri,
) -> Result<Response, ApiError> {
    let parameters = Parameters::parse(uri.query().unwrap_or_default().as_bytes());
    let hint = match parameters.find("id_token_hint") {
        Ok(Some(text)) => verify_hint(&service, text).await?,
        _ => None,
    };
    let settings = service.oidc.get_settings();
    let return_url = find_return_url(&parameters, hint.as_ref(), &settings.clients).map(Into::into);
    Ok(match can_end_session(&service.accounts, &browser).await? {
        true => Page::Logout { return_url }.into_response(),
        false => redirect_to(return_url.as_deref().unwrap_or("/logged-out")),
    })
}
