-- Administration, and answering a breach.

ALTER TABLE accounts ADD COLUMN is_new_password_required integer NOT NULL DEFAULT 0;
-- When the service first saw the password, or 0 if that says nothing about its age.
ALTER TABLE accounts ADD COLUMN password_time bigint NOT NULL DEFAULT 0;
-- The event `registered` does not count, because it may stand for an imported password.
UPDATE accounts SET password_time = changes.time FROM (
    SELECT account_id, max(time) AS time FROM events
    WHERE type IN ('password_changed', 'password_reset') GROUP BY account_id
) AS changes WHERE changes.account_id = accounts.id;

-- The client for which the login page was opened.
ALTER TABLE sessions ADD COLUMN login_client_id text;
ALTER TABLE events ADD COLUMN client_id text;
-- It is set while a webhook lacks this event of a deleted account. `account_id` is the pseudonym then.
ALTER TABLE events ADD COLUMN sealed_account_id text;
CREATE INDEX events_of_deleted_accounts ON events (time) WHERE sealed_account_id IS NOT NULL;

CREATE TABLE webhook_cursors (
    name text PRIMARY KEY,
    -- The endpoint has accepted every event before this time.
    time bigint NOT NULL,
    -- The end of an instance's lease, or of the delay after a failure.
    due_time bigint NOT NULL,
    failure_count integer NOT NULL DEFAULT 0
);

CREATE TABLE clients (
    id identifier PRIMARY KEY,
    sealed_metadata text NOT NULL
);

CREATE TABLE audit_entries (
    -- It starts with `time`.
    id identifier PRIMARY KEY,
    time bigint NOT NULL,
    actor text NOT NULL,
    source text NOT NULL,
    operation text NOT NULL,
    target text,
    -- It is null until the operation has ended.
    result text
);
