//! The batched statements on the table `grants`.

use const_format::{concatcp, str_replace};

use super::rules::tokens::AuthorizationCode;
use crate::accounts::{SESSION_COLUMNS, SESSION_CONDITION};
use crate::database::{BatchQuery, Batcher, Database, Value, params};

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
pub const INSERT_GRANT: BatchQuery = BatchQuery {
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

/// `$2` is the token's `id`, `$3` its `parent_id`, and `$4` the start of the grace period.
pub const IS_USABLE: &str =
    "id = $1 AND (refresh_token_id = $3 OR (refresh_token_id = $2 AND refresh_time > $4))";

/// A repetition keeps `refresh_time`, so it does not extend the grace period.
pub const ROTATE_TOKEN: BatchQuery = BatchQuery {
    postgresql: "UPDATE grants SET refresh_token_id = token_id,
            refresh_time = CASE WHEN refresh_token_id = token_id THEN refresh_time ELSE time END
        FROM unnest($1, $2, $3, $4, $5) WITH ORDINALITY
            AS input (id, token_id, parent_id, min_time, time, index)
        WHERE grants.id = input.id AND (refresh_token_id = parent_id
            OR (refresh_token_id = token_id AND refresh_time > min_time))
        RETURNING index",
    sqlite: concatcp!(
        "UPDATE grants SET refresh_token_id = $2,
            refresh_time = CASE WHEN refresh_token_id = $2 THEN refresh_time ELSE $5 END WHERE ",
        IS_USABLE,
        " RETURNING id"
    ),
};

pub struct GrantQueries {
    pub find_code_session: Batcher,
    pub find_grant_session: Batcher,
    pub insert_grant: Batcher,
    pub rotate_token: Batcher,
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

/// Returns the parameters of [`INSERT_GRANT`].
pub fn list_grant_values(
    AuthorizationCode { grant, session_id, .. }: &AuthorizationCode,
    expiry_time: Option<i64>,
    now: i64,
) -> Vec<Value> {
    params![session_id, grant.derive_id(), &grant.client_id, expiry_time, now]
}
