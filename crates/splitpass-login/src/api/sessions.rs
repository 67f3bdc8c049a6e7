//! The page that lists an account's sessions and offline grants.

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use serde_json::{Value, json};

use super::account::{Owner, begin_with_session};
use super::request::{Empty, Reply, ServiceState};
use crate::accounts::session_list::{
    end_listed_session, find_provider_reset_time, list_browser_sessions,
};
use crate::accounts::{Account, Session, find_session};
use crate::error::ApiError;
use crate::http::{Body, Browser};
use crate::oidc::list_offline_grants;
use crate::pages::{Page, ReturnPath};
use crate::service::Service;

pub(super) const PAGE_PATH: &str = "/account/sessions";
/// Of sessions, and of grants.
const MAX_LISTED_COUNT: usize = 50;

#[derive(Deserialize)]
pub(super) struct EndRequest {
    #[serde(flatten)]
    owner: Owner,
    id: String,
}

pub(super) async fn show_sessions(
    State(service): ServiceState,
    browser: Browser,
) -> Result<Page, ApiError> {
    let login_page = Page::create_login(ReturnPath::parse(PAGE_PATH));
    let Some(current) = find_session(&service.accounts, &browser).await? else {
        return Ok(login_page);
    };
    let (database, limit) = (&service.database, MAX_LISTED_COUNT as i64 + 1);
    let account = Account::find_by_id(database, &current.account_id).await?;
    let Some(account) = account.filter(|it| current.is_of(it)) else { return Ok(login_page) };

    let sessions = list_browser_sessions(database, &account.id, limit).await?;
    let grants = list_offline_grants(database, &account.id, limit).await?;
    let is_truncated = sessions.len().max(grants.len()) > MAX_LISTED_COUNT;
    let get_name = |client_id: &String| service.oidc.get_client_name(client_id);
    let sessions = sessions.iter().take(MAX_LISTED_COUNT).map(|session| {
        json!({
            "id": session.id,
            "loginTime": session.login_time,
            "source": session.source,
            "applications": session.client_ids.iter().map(get_name).collect::<Vec<_>>(),
            "isCurrent": session.id == current.id,
        })
    });
    let grants = grants.iter().take(MAX_LISTED_COUNT).map(|grant| {
        json!({
            "id": grant.id,
            "loginTime": grant.login_time,
            "source": grant.source,
            "application": get_name(&grant.client_id),
            "refreshTime": grant.refresh_time,
            "expiryTime": grant.expiry_time,
        })
    });
    let list = json!({
        "account": { "username": account.username, "email": account.email },
        "sessions": sessions.collect::<Vec<_>>(),
        "grants": grants.collect::<Vec<_>>(),
        "isTruncated": is_truncated,
        "providerReset": describe_provider_reset(&service, &account, &current).await?,
    });
    Ok(Page::Sessions { list })
}

/// A repetition after a lost response succeeds.
pub(super) async fn end_session(
    State(service): ServiceState,
    browser: Browser,
    Body(request): Body<EndRequest>,
) -> Reply {
    let (mut transaction, account) = begin_with_session(&service, &browser, &request.owner).await?;
    end_listed_session(&mut transaction, &account, &request.id).await?;
    transaction.commit().await?;
    Ok(Json(Empty {}))
}

/// The operators have signed that the reset happened, whichever program issued its ticket. Only its
/// time is the service's record.
async fn describe_provider_reset(
    service: &Service,
    account: &Account,
    session: &Session,
) -> Result<Value, ApiError> {
    let claims = session.token.decode()?.statement;
    let Some(version) = claims.provider_reset_version else { return Ok(Value::Null) };
    let time = find_provider_reset_time(&service.database, account, version as i64).await?;
    Ok(json!({ "time": time, "isCurrentPassword": version == claims.generation }))
}
