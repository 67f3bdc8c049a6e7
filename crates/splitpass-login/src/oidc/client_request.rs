//! A form that an authenticated client posts.

use axum::response::{IntoResponse, Response};
use http::header::{PRAGMA, WWW_AUTHENTICATE};
use http::{HeaderMap, HeaderValue};

use super::Settings;
use super::responses::{check_origin, find_header, has_form, use_once};
use super::rules::authentication::Credentials;
use super::rules::clients::Client;
use super::rules::error::OAuthCode::*;
use super::rules::error::Result;
use super::rules::parameters::Parameters;
use crate::service::Service;
use crate::time::get_time_ms;

pub struct ClientRequest<'a> {
    pub service: &'a Service,
    pub settings: &'a Settings,
    pub parameters: Parameters<'a>,
    pub client: &'a Client,
}

impl<'a> ClientRequest<'a> {
    pub async fn authenticate(
        service: &'a Service,
        settings: &'a Settings,
        headers: &HeaderMap,
        body: &'a [u8],
    ) -> Result<Self> {
        InvalidRequest.require(has_form(headers), "expected application/x-www-form-urlencoded")?;
        let parameters = Parameters::parse(body);
        let header = find_header(headers, "authorization")?;
        let (credentials, client) = Credentials::parse(header, &parameters, &settings.clients)?;
        let fetched_keys = match &credentials {
            Credentials::Assertion(jwt) => {
                let (http_client, key_id) = (&service.oidc.http_client, jwt.header.kid.as_deref());
                settings.client_keys.find_keys(http_client, client, key_id).await?
            }
            _ => None,
        };
        let keys = fetched_keys.as_deref().or(client.jwks.as_ref());
        if let Some(id) = credentials.verify(client, keys, &service.config.origin, get_time_ms())? {
            use_once(service, &id, InvalidClient).await?;
        }
        check_origin(headers, client)?;
        Ok(Self { service, settings, parameters, client })
    }
}

/// RFC 6749, sections 5.1 and 5.2.
pub fn add_headers(result: Result<Response>, headers: &HeaderMap) -> Response {
    let is_refused = result.as_ref().is_err_and(|error| error.code == InvalidClient);
    let mut response = result.into_response();
    response.headers_mut().insert(PRAGMA, HeaderValue::from_static("no-cache"));
    if is_refused && headers.contains_key("authorization") {
        let challenge = HeaderValue::from_static(r#"Basic realm="clients""#);
        response.headers_mut().insert(WWW_AUTHENTICATE, challenge);
    }
    response
}
