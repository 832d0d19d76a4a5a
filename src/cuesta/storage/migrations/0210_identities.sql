-- See storage/people/__init__.py. Until now, `person_id` named a person within one ranch.
ALTER TABLE tokens
    ADD membership_id uuid,
    ADD device_id uuid,
    ADD revoked_elsewhere_at timestamptz;  -- When this device was revoked in another ranch.
UPDATE tokens SET membership_id = person_id, device_id = md5(coalesce(token_hash, invitation_hash))::uuid;
ALTER TABLE tokens ALTER membership_id SET NOT NULL, ALTER device_id SET NOT NULL;
-- The copy of a program's token had an `invitation_hash` without this column.
UPDATE tokens SET invitation_expires_at = created_at WHERE invitation_hash IS NOT NULL AND invitation_expires_at IS NULL;
ALTER TABLE destinations RENAME person_id TO membership_id;

CREATE INDEX tokens_by_membership ON tokens (membership_id);
CREATE INDEX tokens_by_device ON tokens (device_id);
CREATE INDEX tokens_by_creator ON tokens (created_by);

CREATE OR REPLACE FUNCTION get_token_status(token tokens) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT CASE
        WHEN token.revoked_at IS NOT NULL THEN 'revoked'
        WHEN token.expires_at <= now() THEN 'expired'
        WHEN token.token_hash IS NOT NULL THEN 'active'
        WHEN token.invitation_hash IS NULL THEN 'signed_out'
        WHEN token.invitation_expires_at <= now() THEN 'expired'
        ELSE 'invited'
    END
$$;

CREATE OR REPLACE FUNCTION grants_access(token tokens) RETURNS boolean LANGUAGE sql STABLE
AS $$ SELECT get_token_status(token) IN ('active', 'invited', 'signed_out') $$;

-- These two functions now return memberships.
CREATE OR REPLACE FUNCTION list_namesakes(ranch_id text, destination_id text) RETURNS SETOF uuid
LANGUAGE sql STABLE AS $$
    SELECT membership_id FROM tokens WHERE tokens.ranch_id = $1 AND is_named_after($2, name)
    ORDER BY length(name) DESC FETCH FIRST ROW WITH TIES
$$;

CREATE OR REPLACE FUNCTION find_namesake(ranch_id text, destination_id text) RETURNS uuid LANGUAGE sql STABLE AS $$
    SELECT (array_agg(membership_id))[1] FROM tokens
    WHERE membership_id IN (SELECT list_namesakes($1, $2)) AND grants_access(tokens)
    HAVING count(DISTINCT membership_id) = 1
$$;

-- Memberships become one person only if exactly the same secrets hold them, under one name. Such a merge
-- changes nothing that any device can see or do.
UPDATE tokens SET person_id = people.person_id FROM (
    SELECT membership_id, first_value(membership_id)
        OVER (PARTITION BY name, device_ids ORDER BY created_at, membership_id) AS person_id
    FROM (
        SELECT membership_id, name, array_agg(device_id ORDER BY device_id) AS device_ids, min(created_at) AS created_at
        FROM tokens WHERE grants_access(tokens) GROUP BY membership_id, name
    ) AS memberships
) AS people WHERE tokens.membership_id = people.membership_id AND tokens.person_id <> people.person_id;

-- `revocation_requested_by` is now empty once the revocation has taken effect. The ranches in which one is
-- still pending are told of it.
UPDATE tokens SET revocation_requested_by = '{}'
WHERE revocation_requested_by IS NOT NULL AND revoked_at IS NOT NULL AND NOT is_suspended;
WITH pending AS (
    UPDATE tokens SET revoked_elsewhere_at = now() WHERE revocation_requested_by <> '{}' RETURNING *
)
INSERT INTO access_log (ranch_id, author, action, subject, details)
SELECT ranch_id, '', 'revoked_elsewhere', name,
    jsonb_build_object('token_id', token_id, 'role', role, 'device_name', device_name)
FROM pending;
