"""Checks the access of many open streams in one statement."""

from collections.abc import Collection
from typing import NamedTuple

from cuesta.storage.connection.database import Connection


class Grant(NamedTuple):
    token_id: str
    token_hash: bytes
    role: str


async def find_ended_grants(connection: Connection, grants: Collection[Grant]) -> set[Grant]:
    """Return those of `grants` whose token is no longer active, or has another secret or role."""
    if not grants:
        return set()
    rows = await connection.fetch(
        """
        SELECT * FROM unnest($1::text[], $2::bytea[], $3::text[]) AS g (id, hash, role) WHERE (
            SELECT (token_hash, role, get_token_status(tokens)) = (g.hash, g.role, 'active') FROM tokens
            WHERE token_id = g.id::uuid
        ) IS NOT TRUE
        """,
        *zip(*grants, strict=True),
    )
    return set(map(Grant._make, rows))
