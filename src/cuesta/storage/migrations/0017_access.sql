-- See storage/people/__init__.py.
ALTER TABLE tokens
    ALTER ranch_id DROP NOT NULL,  -- NULL for the cooperative's staff.
    DROP CONSTRAINT tokens_role_check,
    DROP CONSTRAINT tokens_token_hash_key,
    DROP CONSTRAINT tokens_invitation_hash_key,
    ADD CHECK (CASE WHEN ranch_id IS NULL
        THEN role IN ('observer', 'operator', 'manager') ELSE role IN ('viewer', 'farmer', 'owner') END),
    ADD person_id uuid,  -- The id of the person's first token.
    ADD device_name text,
    ADD last_used_at timestamptz;

UPDATE tokens SET person_id = people.first_token_id
FROM (
    SELECT token_id, first_value(token_id) OVER (PARTITION BY ranch_id, name, role ORDER BY created_at)
    FROM tokens
) AS people (token_id, first_token_id)
WHERE tokens.token_id = people.token_id;
ALTER TABLE tokens ALTER person_id SET NOT NULL;

CREATE UNIQUE INDEX tokens_by_secret ON tokens (token_hash, coalesce(ranch_id, ''));
CREATE UNIQUE INDEX tokens_by_invitation ON tokens (invitation_hash, coalesce(ranch_id, ''));
CREATE INDEX tokens_by_ranch ON tokens (coalesce(ranch_id, ''));
CREATE INDEX tokens_by_person ON tokens (person_id);

CREATE FUNCTION get_token_status(token tokens) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT CASE
        WHEN token.revoked_at IS NOT NULL THEN 'revoked'
        WHEN token.expires_at <= now() THEN 'expired'
        WHEN token.token_hash IS NOT NULL THEN 'active'
        WHEN token.invitation_expires_at <= now() THEN 'expired'
        ELSE 'invited'
    END
$$;

CREATE FUNCTION grants_access(token tokens) RETURNS boolean LANGUAGE sql STABLE
AS $$ SELECT get_token_status(token) IN ('active', 'invited') $$;

-- See storage/people/access_log.py.
CREATE TABLE access_log (
    -- Ids sort by time. A sequence would not be part of a backup.
    entry_id text COLLATE "C" PRIMARY KEY DEFAULT
        to_char(clock_timestamp() AT TIME ZONE 'UTC', 'YYYYMMDDHH24MISSUS-') || left(gen_random_uuid()::text, 8),
    ranch_id text COLLATE "C",  -- NULL for the cooperative's staff.
    occurred_at timestamptz NOT NULL DEFAULT now(),
    author text NOT NULL,
    action text NOT NULL,
    subject text NOT NULL,
    details jsonb NOT NULL
);
CREATE INDEX access_log_by_ranch ON access_log (ranch_id, entry_id);
