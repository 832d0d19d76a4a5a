"""SQL conditions that decide what the destination `d` may be told (journal/people-and-devices.md).

A destination belongs to a person, to the ranch, or is unassigned. An unassigned one can be the address of
anyone who has left. Stopping it could hide an escape from someone who has stayed, so its events are withheld:
its recipients learn only that there is news, and get the events when an owner has assigned it.
"""

HAS_ACCESS = """(d.person_id IS NULL
    OR EXISTS (SELECT FROM tokens WHERE person_id = d.person_id AND grants_access(tokens)))"""

IS_UNASSIGNED = "(d.person_id IS NULL AND d.unassigned_since IS NOT NULL)"

# Someone of the ranch or the staff has lost their last token since the destination was added.
IS_WITHHELD = f"""({IS_UNASSIGNED} AND EXISTS (
    SELECT FROM tokens t WHERE coalesce(t.ranch_id, '') IN (d.ranch_id, '')
    GROUP BY t.person_id
    HAVING NOT bool_or(grants_access(t)) AND d.unassigned_since < max(
        least(t.revoked_at, t.expires_at, CASE WHEN t.token_hash IS NULL THEN t.invitation_expires_at END)
    )
))"""
