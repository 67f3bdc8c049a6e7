-- `mod.rs` replaces `identifier`, `bytes` and `TOKEN_BYTES` for each database.

-- When all of the account's sessions were last ended. It ends the logins that had begun by then.
ALTER TABLE accounts ADD COLUMN logout_time bigint NOT NULL DEFAULT 0;

-- A login inserts one row. When its session ends, the row loses `account_id` and all else about the
-- user, and stays until its challenge has expired. It may keep `browser_id`.
CREATE TABLE new_sessions (
    login_time bigint NOT NULL,
    expiry_time bigint NOT NULL,
    -- The account's `session_epoch` at the login.
    epoch integer,
    -- Whether `events` lacks the login, which is copied there when the session ends.
    is_event_pending integer NOT NULL DEFAULT 0,
    -- The `sid` of OpenID Connect. It derives from the login's challenge, and starts with its time.
    id identifier PRIMARY KEY,
    account_id identifier,
    -- The hash of the browser's cookie.
    browser_id identifier,
    secret_hash text,
    source text,
    -- The cluster's token, for session checks.
    token bytes
);
INSERT INTO new_sessions
    (login_time, expiry_time, epoch, id, account_id, browser_id, secret_hash, source, token)
SELECT login_time, expiry_time, epoch, id, account_id,
    CASE WHEN row_number() OVER (PARTITION BY browser_id ORDER BY login_time DESC) = 1
        THEN browser_id END,
    secret_hash, source, TOKEN_BYTES
FROM sessions;

-- One authorization in a session. It outlasts the session until the application is notified.
CREATE TABLE new_grants (
    -- When its last token expires. It is null if it may have a refresh token.
    expiry_time bigint,
    -- The earliest time of the next attempt to send the logout notice.
    notice_time bigint NOT NULL DEFAULT 0,
    -- Identifies the public client's refresh tokens that are still valid.
    refresh_token_id bigint NOT NULL DEFAULT 0,
    notice_count integer NOT NULL DEFAULT 0,
    is_revoked integer NOT NULL DEFAULT 0,
    id identifier PRIMARY KEY,
    -- The transaction that ends the session sets it to null.
    session_id identifier,
    -- A copy of `session_id` for the logout notice.
    sid text NOT NULL,
    account_id text NOT NULL,
    client_id text NOT NULL
);
INSERT INTO new_grants
    (expiry_time, notice_time, notice_count, is_revoked, id, session_id, sid, account_id, client_id)
SELECT expiry_time, notice_time, notice_count, is_revoked, id, session_id, sid, account_id, client_id
FROM grants;

DROP TABLE grants;
DROP TABLE sessions;
ALTER TABLE new_sessions RENAME TO sessions;
ALTER TABLE new_grants RENAME TO grants;
CREATE INDEX sessions_by_account_id ON sessions (account_id) WHERE account_id IS NOT NULL;
CREATE UNIQUE INDEX sessions_by_browser_id ON sessions (browser_id) WHERE browser_id IS NOT NULL;
CREATE INDEX sessions_by_expiry_time ON sessions (expiry_time);
CREATE INDEX grants_by_session_id ON grants (session_id, notice_time);
