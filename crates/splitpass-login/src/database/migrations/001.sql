CREATE TABLE accounts (
    id text PRIMARY KEY,
    email text UNIQUE,
    username text UNIQUE,
    subject text,
    deletion_token text,
    cleanup_time double precision,
    is_email_verified integer NOT NULL DEFAULT 0,
    has_legacy_account integer NOT NULL DEFAULT 0,
    generation integer NOT NULL DEFAULT 0,
    session_epoch integer NOT NULL DEFAULT 0,
    link_epoch integer NOT NULL DEFAULT 0,
    code_serial integer NOT NULL DEFAULT 0,
    saved_code_serial integer NOT NULL DEFAULT 0
);
CREATE INDEX accounts_by_cleanup_time ON accounts (cleanup_time) WHERE cleanup_time IS NOT NULL;

CREATE TABLE items (
    key text PRIMARY KEY,
    value text NOT NULL,
    tag text,
    counter integer NOT NULL DEFAULT 0,
    expiry_time double precision NOT NULL
);
CREATE INDEX items_by_tag ON items (tag);
CREATE INDEX items_by_expiry_time ON items (expiry_time);
