"""Which tokens end together. A revoked token keeps its row.

In each function, `caller_id` is the id of the token that made the request, or None for the administrator.
"""

from collections.abc import Collection, Sequence

from cuesta.storage.connection.database import Connection
from cuesta.storage.people.access_log import Action
from cuesta.storage.people.tokens import TokenRecord, fetch_tokens, log_token_changes

# The creator of a token or of an open invitation saw its secret. An accepted invitation has a new one.
IS_KNOWN_TO_CREATOR = "(invitation_hash IS NULL OR token_hash IS NULL)"


async def list_exposed_token_ids(
    connection: Connection,
    token_ids: Collection[str],
    caller_id: str | None = None,
    *,
    all_ranches: bool = False,
) -> dict[str, bool]:
    """Return `token_ids` and, recursively, each token that their holder can have obtained, but the caller's.

    Those are the other tokens of their devices, the tokens and open invitations that they created, and the
    devices that they added for their own person. The value is true for a token of that same person. Only
    such a token leads to another ranch, and only with `all_ranches`.
    """
    rows = await connection.fetch(
        f"""WITH RECURSIVE exposed AS (
            SELECT token_id, ranch_id, membership_id, device_id, true AS is_own
            FROM tokens WHERE token_id = ANY ($1)
            UNION
            SELECT t.token_id, t.ranch_id, t.membership_id, t.device_id,
                is_own AND (t.device_id = e.device_id OR t.membership_id = e.membership_id)
            FROM exposed e JOIN tokens t ON
                t.device_id = e.device_id AND (t.ranch_id IS NOT DISTINCT FROM e.ranch_id OR is_own AND $3)
                OR created_by = e.token_id AND ({IS_KNOWN_TO_CREATOR} OR t.membership_id = e.membership_id)
                    AND t.device_id IS DISTINCT FROM (SELECT device_id FROM tokens WHERE token_id = $2)
        )
        SELECT token_id::text, bool_or(is_own) FROM exposed GROUP BY token_id""",
        token_ids,
        caller_id,
        all_ranches,
    )
    return {row[0]: row[1] for row in rows}


async def revoke_with_descendants(
    connection: Connection, token_ids: Collection[str], caller_id: str | None
) -> list[TokenRecord]:
    exposed_ids = await list_exposed_token_ids(connection, token_ids, caller_id)
    return await revoke_tokens(connection, list(exposed_ids), caller_id)


async def revoke_tokens(
    connection: Connection, token_ids: Sequence[str], caller_id: str | None, action: Action = "token_revoked"
) -> list[TokenRecord]:
    """Revoke exactly `token_ids`. Return the former records of those that granted access."""
    condition = "token_id = ANY ($1) AND (revoked_at IS NULL OR is_suspended)"
    records = await fetch_tokens(connection, condition, token_ids)
    await connection.execute(
        f"UPDATE tokens SET revoked_at = coalesce(revoked_at, now()), is_suspended = false WHERE {condition}",
        token_ids,
    )
    await log_token_changes(connection, caller_id, action, records)
    return [record for record in records if record.grants_access]


async def report_to_other_ranches(connection: Connection, token_ids: Sequence[str]) -> None:
    """Mark and log those of `token_ids` that are still valid. No entry names the revoking ranch or token."""
    condition = """token_id = ANY ($1) AND get_token_status(tokens) IN ('active', 'invited')
        AND revoked_elsewhere_at IS NULL"""
    records = await fetch_tokens(connection, condition, token_ids)
    await connection.execute(f"UPDATE tokens SET revoked_elsewhere_at = now() WHERE {condition}", token_ids)
    await log_token_changes(connection, None, "revoked_elsewhere", records, author="")


async def keep_memberships(connection: Connection, ended: Sequence[TokenRecord]) -> None:
    """Add a row without a secret for each membership whose last signed-in device is among `ended`."""
    await connection.execute(
        """INSERT INTO tokens (device_id, membership_id, person_id, ranch_id, name, role, expires_at)
        SELECT DISTINCT ON (membership_id) gen_random_uuid(), membership_id, person_id, ranch_id, name, role,
            expires_at
        FROM tokens ended WHERE token_id = ANY ($1) AND NOT EXISTS (
            SELECT FROM tokens WHERE membership_id = ended.membership_id
                AND get_token_status(tokens) IN ('active', 'signed_out')
        ) ORDER BY membership_id, expires_at DESC""",
        [record.id for record in ended if record.status == "active"],
    )
