//! RP-Initiated Logout 1.0 and Back-Channel Logout 1.0.

use serde_json::{Value, json};
use url::Url;

use super::clients::Clients;
use super::parameters::Parameters;
use super::tokens::Hint;

pub const LOGOUT_TOKEN_TYPE: &str = "logout+jwt";
const LOGOUT_TOKEN_LIFETIME_SECONDS: i64 = 120;

/// Returns where the browser goes after a logout. `hint` is the request's, if that is valid.
///
/// No invalid parameter prevents a logout. It only prevents the return to the application.
pub fn find_return_url(
    parameters: &Parameters,
    hint: Option<&Hint>,
    clients: &Clients,
) -> Option<Url> {
    let named_id = parameters.find("client_id").ok()?;
    let client_id = match parameters.find("id_token_hint").ok()? {
        Some(_) => hint?.get_client_id().filter(|id| named_id.is_none_or(|named| named == *id)),
        None => named_id,
    };
    let (client, uri) =
        (clients.find(client_id?)?, parameters.require("post_logout_redirect_uri").ok()?);
    client.is_listed(&client.post_logout_redirect_uris, uri).then_some(())?;
    let mut url = Url::parse(uri).ok()?;
    if let Some(state) = parameters.find("state").ok()? {
        url.query_pairs_mut().append_pair("state", state);
    }
    Some(url)
}

/// An ended session that a client has used.
pub struct Notice {
    pub client_id: String,
    pub subject: String,
    /// Without it, a notice would also end the user's sessions in other browsers.
    pub session_id: String,
}

impl Notice {
    /// `token_id` must be new.
    pub fn build_claims(&self, issuer: &str, token_id: &str, now: i64) -> Value {
        json!({
            "iss": issuer,
            "sub": self.subject,
            "aud": self.client_id,
            "sid": self.session_id,
            "iat": now / 1000,
            "exp": now / 1000 + LOGOUT_TOKEN_LIFETIME_SECONDS,
            "jti": token_id,
            "events": { "http://schemas.openid.net/event/backchannel-logout": {} },
        })
    }
}
