-- See storage/people/__init__.py. Until now, `person_id` named a person within one ranch.
ALTER TABLE tokens
    ADD membership_id uuid,
    ADD device_id uuid,
    ADD revoked_elsewhere_at timestamptz;  -- When another ranch revoked this device.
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

-- A device that its person has revoked in some ranches now ends in the others, with what it has created there.
-- The person stays a member of those ranches.
WITH RECURSIVE exposed AS (
    SELECT token_id, membership_id, true AS is_own FROM tokens WHERE revocation_requested_by IS NOT NULL
    UNION
    SELECT child.token_id, child.membership_id, is_own AND child.membership_id = exposed.membership_id
    FROM tokens child JOIN exposed ON created_by = exposed.token_id
    WHERE (invitation_hash IS NULL OR token_hash IS NULL OR child.membership_id = exposed.membership_id)
        AND child.device_id NOT IN (
            SELECT revoker.device_id FROM tokens lost
            JOIN tokens revoker ON revoker.token_id = ANY (lost.revocation_requested_by)
        )
), ended AS (
    SELECT t.*, bool_or(is_own) AND get_token_status(t) = 'active' AS was_signed_in
    FROM tokens t JOIN exposed USING (token_id) WHERE revoked_at IS NULL OR is_suspended GROUP BY token_id
), revoked AS (
    UPDATE tokens SET revoked_at = coalesce(revoked_at, now()), is_suspended = false
    WHERE token_id IN (SELECT token_id FROM ended)
), kept_memberships AS (
    INSERT INTO tokens (device_id, membership_id, person_id, ranch_id, name, role, expires_at)
    SELECT DISTINCT ON (membership_id) gen_random_uuid(), membership_id, person_id, ranch_id, name, role, expires_at
    FROM ended WHERE was_signed_in AND membership_id NOT IN (
        SELECT membership_id FROM tokens
        WHERE get_token_status(tokens) = 'active' AND token_id NOT IN (SELECT token_id FROM ended)
    )
    ORDER BY membership_id, expires_at DESC
)
INSERT INTO access_log (ranch_id, author, action, subject, details)
SELECT ranch_id, 'administrator', 'token_revoked', name,
    jsonb_build_object('token_id', token_id, 'role', role, 'device_name', device_name)
FROM ended;
ALTER TABLE tokens DROP revocation_requested_by;
