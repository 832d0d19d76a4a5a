-- In release 0.3.0, ending a suspended token left the tokens that it had created. Only a suspended token has a
-- `revoked_at` before the entry of its revocation. A device of the same person stays: it can be the replacement.
WITH RECURSIVE exposed AS (
    SELECT token_id, person_id FROM tokens JOIN access_log ON token_id::text = details ->> 'token_id'
    WHERE action = 'token_revoked' AND author = 'administrator' AND revoked_at < occurred_at
    UNION
    SELECT child.token_id, child.person_id FROM tokens child JOIN exposed ON created_by = exposed.token_id
    WHERE token_hash IS NULL OR (invitation_hash IS NULL AND child.person_id <> exposed.person_id)
), revoked AS (
    UPDATE tokens SET revoked_at = now(), is_suspended = false
    WHERE token_id IN (SELECT token_id FROM exposed) AND (revoked_at IS NULL OR is_suspended) RETURNING *
)
INSERT INTO access_log (ranch_id, author, action, subject, details)
SELECT ranch_id, 'administrator', 'token_revoked', name,
    jsonb_build_object('token_id', token_id, 'role', role, 'device_name', device_name)
FROM revoked;

-- A second restore opened the invitations again that the first one had expired.
UPDATE tokens SET invitation_expires_at = now()
WHERE token_hash IS NULL AND invitation_expires_at > now()
    AND token_id::text IN (SELECT details ->> 'token_id' FROM access_log WHERE action = 'token_reinstated');
