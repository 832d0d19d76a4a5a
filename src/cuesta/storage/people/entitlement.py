"""SQL conditions that decide what the destination `d` may be told (journal/withheld-alert-times.md).

A destination belongs to a person, to the ranch, or is unassigned. An unassigned one can be the address of
anyone who has left. Its events are then withheld until an owner has assigned it. Its recipients are told so
once, whether or not there is an event, because it can also be the address of someone who has stayed.
"""

HAS_ACCESS = """(d.membership_id IS NULL
    OR EXISTS (SELECT FROM tokens WHERE membership_id = d.membership_id AND grants_access(tokens)))"""

# A restore has suspended its person's tokens, so its events wait for the operator's decision.
AWAITS_REINSTATEMENT = (
    "EXISTS (SELECT FROM tokens t WHERE membership_id = d.membership_id AND t.is_suspended)"
)

IS_UNASSIGNED = "(d.membership_id IS NULL AND d.unassigned_since IS NOT NULL)"

# Someone of the ranch or the staff has lost their access since the destination was added.
IS_WITHHELD = f"""({IS_UNASSIGNED} AND EXISTS (
    SELECT FROM tokens t WHERE coalesce(t.ranch_id, '') IN (d.ranch_id, '')
    GROUP BY t.membership_id
    HAVING NOT bool_or(grants_access(t)) AND d.unassigned_since < max(
        least(t.revoked_at, t.expires_at, CASE WHEN t.token_hash IS NULL THEN t.invitation_expires_at END)
    )
))"""
