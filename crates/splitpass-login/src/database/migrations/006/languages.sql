-- The language of an account's notices.
ALTER TABLE accounts ADD COLUMN language text;
