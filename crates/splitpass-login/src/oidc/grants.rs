//! The table `grants`: one row for each redeemed code, which all of its tokens need.

use splitpass_verifier::Nonce;

use super::offline;
use super::rules::tokens::{AuthorizationCode, Grant};
use crate::accounts::{Session, confirm_session};
use crate::database::{Row, params};
use crate::error::ApiError;
use crate::log::log_error;
use crate::provider::list_grant_values;
use crate::service::Service;
use crate::time::get_time_ms;

/// Returns the code's account, unless its session has ended or the code was redeemed before.
///
/// The session is confirmed first, so an outage of the operators uses up no code. The lease of the
/// login with `login_nonce` confirms it without a query.
pub async fn redeem_code(
    service: &Service,
    code: &AuthorizationCode,
    offline_grant: Option<&Grant>,
    login_nonce: Option<Nonce>,
) -> Result<Option<String>, ApiError> {
    let AuthorizationCode { grant, session_id, .. } = code;
    let (queries, now) = (&service.oidc.queries, get_time_ms());
    let mut earliest_expiry_time = None::<i64>;
    if !login_nonce.is_some_and(|nonce| service.accounts.cluster.is_leased(nonce)) {
        let row = queries.find_code_session.run(params![session_id, &grant.client_id, now]).await?;
        let Some((row, _)) = row.as_ref().zip(confirm_row(service, row.as_ref()).await?) else {
            return Ok(None);
        };
        earliest_expiry_time = row.get("grant_expiry_time")?;
    }
    let row = match offline_grant {
        Some(it) => Box::pin(offline::insert_grants(&service.database, code, it, now)).await?,
        None => {
            let values = list_grant_values(code, grant.get_expiry_time(now), now);
            queries.insert_grant.run(values).await?
        }
    };
    let Some(row) = row else {
        // RFC 6749, section 4.1.2.
        revoke_grant(service, &offline_grant.unwrap_or(grant).derive_id()).await?;
        return Ok(None);
    };
    // The new row suffices for the client's logout notice.
    if earliest_expiry_time.is_some_and(|time| time < now) {
        let sql =
            "DELETE FROM grants WHERE session_id = $1 AND client_id = $2 AND expiry_time < $3";
        let result =
            service.database.execute(sql, params![session_id, &grant.client_id, now]).await;
        if let Err(error) = result {
            log_error("cannot delete expired grants", &error.into());
        }
    }
    Ok(Some(row.get("account_id")?))
}

/// Returns the confirmed session of the grant `id`, unless either has ended.
pub async fn find_session(
    service: &Service,
    id: &str,
    client_id: &str,
) -> Result<Option<Session>, ApiError> {
    let values = params![id, client_id, get_time_ms()];
    confirm_row(service, service.oidc.queries.find_grant_session.run(values).await?.as_ref()).await
}

/// Ends all tokens of the grant, and returns whether this call did.
///
/// It keeps the row of a browser's session, because the application may still have a session of its own.
pub async fn revoke_grant(service: &Service, id: &str) -> Result<bool, ApiError> {
    if Grant::is_offline_id(id) {
        return Ok(offline::end_grant(&service.database, id).await?);
    }
    let sql = "UPDATE grants SET is_revoked = 1 WHERE id = $1 AND is_revoked = 0";
    Ok(service.database.execute(sql, params![id]).await? > 0)
}

async fn confirm_row(service: &Service, row: Option<&Row>) -> Result<Option<Session>, ApiError> {
    let Some(session) = row.map(Session::from_row).transpose()? else { return Ok(None) };
    Ok(confirm_session(&service.accounts, &session).await?.then_some(session))
}
