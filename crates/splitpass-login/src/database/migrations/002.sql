ALTER TABLE accounts ADD COLUMN is_suspended integer NOT NULL DEFAULT 0;
ALTER TABLE accounts ADD COLUMN is_change_pending integer NOT NULL DEFAULT 0;

CREATE TABLE sessions (
    id text PRIMARY KEY,
    account_id text NOT NULL,
    epoch integer NOT NULL,
    secret_hash text NOT NULL,
    token text NOT NULL,
    login_time double precision NOT NULL,
    expiry_time double precision NOT NULL,
    source text
);
CREATE INDEX sessions_by_account_id ON sessions (account_id);
CREATE INDEX sessions_by_expiry_time ON sessions (expiry_time);

CREATE TABLE grants (
    id text PRIMARY KEY,
    session_id text REFERENCES sessions (id) ON DELETE SET NULL,
    sid text NOT NULL,
    account_id text NOT NULL,
    client_id text NOT NULL,
    is_revoked integer NOT NULL DEFAULT 0,
    notice_count integer NOT NULL DEFAULT 0,
    notice_time double precision NOT NULL DEFAULT 0
);
CREATE INDEX grants_by_session_id ON grants (session_id, notice_time);

CREATE TABLE events (
    account_id text NOT NULL,
    time double precision NOT NULL,
    type text NOT NULL,
    source text NOT NULL
);
CREATE INDEX events_by_account_id ON events (account_id, time);
CREATE INDEX events_by_time ON events (time);
