-- Second factors.

-- Whether `factors` has a row of the account. A plain login reads only this.
ALTER TABLE accounts ADD COLUMN has_factors integer NOT NULL DEFAULT 0;
-- The kind of the strongest factor that the session has shown.
ALTER TABLE sessions ADD COLUMN factor text;

CREATE TABLE factors (
    creation_time bigint NOT NULL,
    use_time bigint,
    -- How many backup codes are unused.
    code_count integer,
    account_id identifier NOT NULL,
    id identifier NOT NULL,
    kind text NOT NULL,
    name text NOT NULL,
    -- Sealed under `lookupKey`, for this row alone.
    secret text NOT NULL,
    PRIMARY KEY (account_id, id)
);
