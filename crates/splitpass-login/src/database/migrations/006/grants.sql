-- Offline grants, and the list of sessions.

-- It is set in the row of an offline grant, which has no browser and no login event.
ALTER TABLE sessions ADD COLUMN offline_client_id text;
-- When the token of `refresh_token_id` was first used.
ALTER TABLE grants ADD COLUMN refresh_time bigint NOT NULL DEFAULT 0;
-- The cluster's claim `rst`, and the time of the first login that had it.
ALTER TABLE accounts ADD COLUMN provider_reset_version bigint;
ALTER TABLE accounts ADD COLUMN provider_reset_time bigint;
