ALTER TABLE accounts ADD COLUMN is_link_required integer NOT NULL DEFAULT 0;
ALTER TABLE accounts ADD COLUMN legacy_row_key text;
UPDATE accounts SET cleanup_time = 0 WHERE email IS NULL;
