//! The table `grants`: one row for each redeemed code, which all of its tokens need.

use const_format::{concatcp, str_replace};
use splitpass_verifier::Nonce;

use super::offline;
use super::refresh_tokens::ROTATE_TOKEN;
use super::rules::tokens::{AuthorizationCode, Grant};
use crate::accounts::{SESSION_COLUMNS, SESSION_CONDITION, Session, confirm_session};
use crate::database::{BatchQuery, Batcher, Database, Row, Value, params};
use crate::error::ApiError;
use crate::log::log_error;
use crate::service::Service;
use crate::time::get_time_ms;

const SESSION_TABLES: &str = "sessions JOIN accounts ON accounts.id = sessions.account_id";

/// Builds both forms of a read, in which `$1` to `$3` are the arguments of one call.
macro_rules! define_read {
    ($($sql:expr),+ $(,)?) => {{
        const SQL: &str = concatcp!($($sql),+);
        BatchQuery {
            // `OFFSET 0` keeps the planner from replacing the index probes with a scan.
            postgresql: concatcp!(
                "SELECT result.*, input.index
                FROM unnest($1, $2, $3) WITH ORDINALITY AS input (value_1, value_2, value_3, index)
                CROSS JOIN LATERAL (",
                str_replace!(SQL, "$", "input.value_"),
                " OFFSET 0) AS result"
            ),
            sqlite: SQL,
        }
    }};
}

const FIND_CODE_SESSION: BatchQuery = define_read!(
    "SELECT ",
    SESSION_COLUMNS,
    ", (SELECT min(grants.expiry_time) FROM grants
        WHERE session_id = sessions.id AND client_id = $2) AS grant_expiry_time FROM ",
    SESSION_TABLES,
    " WHERE sessions.id = $1 AND sessions.expiry_time > $3 AND ",
    SESSION_CONDITION,
);

const FIND_GRANT_SESSION: BatchQuery = define_read!(
    "SELECT ",
    SESSION_COLUMNS,
    " FROM ",
    SESSION_TABLES,
    " JOIN grants ON grants.session_id = sessions.id
    WHERE grants.id = $1 AND client_id = $2 AND is_revoked = 0 AND sessions.expiry_time > $3 AND ",
    SESSION_CONDITION,
);

/// Returns the account of a valid session, to the first call for each grant.
///
/// The lock makes a concurrent logout see the new row, or this statement see the logout.
pub(super) const INSERT_GRANT: BatchQuery = BatchQuery {
    postgresql: concatcp!(
        "WITH input AS (
            SELECT * FROM unnest($1, $2, $3, $4, $5)
            WITH ORDINALITY AS input (session_id, id, client_id, expiry_time, time, index)),
        inserted AS (
            INSERT INTO grants (id, session_id, sid, account_id, client_id, expiry_time)
            SELECT id, session_id, session_id, account_id, client_id, expiry_time FROM input
            CROSS JOIN LATERAL (SELECT account_id FROM ",
        SESSION_TABLES,
        " WHERE sessions.id = input.session_id AND sessions.expiry_time > input.time AND ",
        SESSION_CONDITION,
        " FOR SHARE OF sessions) AS session
            ON CONFLICT DO NOTHING RETURNING id, account_id)
        SELECT min(account_id) AS account_id, min(index) FROM (
            SELECT id, NULL AS account_id, index FROM input
            UNION ALL SELECT id, account_id, NULL FROM inserted
        ) AS ids GROUP BY id HAVING count(*) > count(index)"
    ),
    sqlite: concatcp!(
        "INSERT INTO grants (id, session_id, sid, account_id, client_id, expiry_time)
        SELECT $2, $1, $1, account_id, $3, $4 FROM ",
        SESSION_TABLES,
        " WHERE sessions.id = $1 AND sessions.expiry_time > $5 AND ",
        SESSION_CONDITION,
        " ON CONFLICT DO NOTHING RETURNING account_id"
    ),
};

pub struct GrantQueries {
    find_code_session: Batcher,
    find_grant_session: Batcher,
    insert_grant: Batcher,
    pub(super) rotate_token: Batcher,
}

impl GrantQueries {
    pub fn new(database: &Database) -> Self {
        Self {
            find_code_session: Batcher::new(database, FIND_CODE_SESSION),
            find_grant_session: Batcher::new(database, FIND_GRANT_SESSION).with_concurrency_limit(),
            insert_grant: Batcher::new(database, INSERT_GRANT),
            rotate_token: Batcher::new(database, ROTATE_TOKEN),
        }
    }
}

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

/// Returns the parameters of [`INSERT_GRANT`].
pub(super) fn list_grant_values(
    AuthorizationCode { grant, session_id, .. }: &AuthorizationCode,
    expiry_time: Option<i64>,
    now: i64,
) -> Vec<Value> {
    params![session_id, grant.derive_id(), &grant.client_id, expiry_time, now]
}

async fn confirm_row(service: &Service, row: Option<&Row>) -> Result<Option<Session>, ApiError> {
    let Some(session) = row.map(Session::from_row).transpose()? else { return Ok(None) };
    Ok(confirm_session(service, &session).await?.then_some(session))
}
