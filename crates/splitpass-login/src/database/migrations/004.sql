ALTER TABLE accounts ADD COLUMN is_id_replaced integer NOT NULL DEFAULT 0;
ALTER TABLE accounts ADD COLUMN is_reset_guarded integer NOT NULL DEFAULT 0;
ALTER TABLE accounts ADD COLUMN requested_code_serial integer NOT NULL DEFAULT 0;
UPDATE accounts SET is_reset_guarded = 1 WHERE is_link_required = 1;

ALTER TABLE sessions ADD COLUMN id_salt text;
ALTER TABLE sessions ADD COLUMN browser_id text;
CREATE INDEX sessions_by_browser_id ON sessions (browser_id);

ALTER TABLE grants ADD COLUMN expiry_time double precision;

CREATE TABLE messages (
    id text PRIMARY KEY,
    content text NOT NULL,
    request_time double precision NOT NULL,
    due_time double precision NOT NULL
);
CREATE INDEX messages_by_due_time ON messages (due_time);
