"""Replaces keys over the air. A request only marks what is to be sent; a collar's report completes it."""

from collections.abc import Sequence
from typing import NamedTuple

from cuesta.domain.collar_keys import Keyring
from cuesta.protocol.records import KeyChange
from cuesta.storage.collars.ear_tags import resolve_collar
from cuesta.storage.collars.keys import resolve_key
from cuesta.storage.connection.database import BULK_TIMEOUT_S, Database
from cuesta.storage.errors import ConflictError
from cuesta.storage.operations.collar_rows import lock_collars
from cuesta.storage.people.access_log import NewEntry, append_entries
from cuesta.storage.ranches.attempts import Attempt, claim_request
from cuesta.storage.ranches.transactions import LockedRanch, lock_ranch, write_ranch

_COLLAR_AUTHOR = "collar"
# Waiting for one ranch would block all that are already locked. The result lists the skipped ones.
_RAISE_UNLOCKED_REVISIONS = """
    WITH raised AS (
        UPDATE ranches SET revision = revision + 1
        WHERE ranch_id IN (SELECT ranch_id FROM ranches FOR NO KEY UPDATE SKIP LOCKED) RETURNING ranch_id
    )
    SELECT ranch_id FROM ranches EXCEPT TABLE raised
"""


class SigningKeyState(NamedTuple):
    generation: int
    public_key: bytes
    collar_count: int  # The active collars of protocol 3
    updated_collar_count: int  # Those of them that have reported `public_key`


async def request_key_rotation(ranch: LockedRanch, author: str, name: str) -> None:
    """Mark the active collar whose DevEUI or ear tag is `name`. A repeated request changes nothing."""
    dev_eui = await resolve_collar(ranch, name)
    query = "SELECT is_authenticated FROM contacts WHERE dev_eui = $1"
    if not await ranch.connection.fetchval(query, dev_eui):
        message = f"collar {dev_eui} has not reported in protocol 3, so it cannot take a key over the air"
        raise ConflictError(message, "needs_protocol_3", dev_eui=dev_eui)
    is_new = await ranch.connection.fetchval(
        """UPDATE collars SET is_key_rotation_pending = true, revision = $2
        WHERE dev_eui = $1 AND NOT is_key_rotation_pending RETURNING true""",
        dev_eui,
        ranch.revision,
    )
    if is_new:
        entry = NewEntry(ranch.ranch_id, author, "key_rotation_requested", dev_eui, {})
        await append_entries(ranch.connection, [entry])


async def record_key_changes(
    database: Database, ranch_id: str, changes: Sequence[KeyChange], fleet_key: bytes, lock_timeout_s: float
) -> None:
    """Store each new key, unless the collar's key is no longer `former_key`."""
    async with database.write(lock_timeout_s=lock_timeout_s) as connection:
        ranch = await lock_ranch(connection, ranch_id, now=0)  # The ranch's time stays as it is.
        dev_euis = [change.dev_eui for change in changes]
        await lock_collars(connection, dev_euis)
        query = "SELECT dev_eui, key FROM collars WHERE ranch_id = $1 AND dev_eui = ANY ($2)"
        rows = await connection.fetch(query, ranch_id, dev_euis)
        stored_keys = {dev_eui: resolve_key(key, fleet_key, dev_eui) for dev_eui, key in rows}
        new_keys = {
            change.dev_eui: change.key
            for change in changes
            if stored_keys.get(change.dev_eui) == change.former_key
        }
        await connection.execute(
            """
            UPDATE collars c SET key = new.key, former_keys = c.former_keys || coalesce(c.key, ''),
                is_key_rotation_pending = false, revision = $3
            FROM unnest($1::text[], $2::bytea[]) AS new (dev_eui, key) WHERE c.dev_eui = new.dev_eui
            """,
            list(new_keys),
            list(new_keys.values()),
            ranch.revision,
        )
        entries = [NewEntry(ranch_id, _COLLAR_AUTHOR, "key_changed", dev_eui, {}) for dev_eui in new_keys]
        await append_entries(connection, entries)


async def fetch_signing_key(database: Database, fleet_key: bytes) -> SigningKeyState:
    async with database.read(BULK_TIMEOUT_S) as connection:
        keyring = Keyring(fleet_key, await connection.fetchval("SELECT signing_generation FROM installation"))
        [counts] = await connection.fetch(
            """SELECT count(*), count(*) FILTER (WHERE public_key_id = $1)
            FROM contacts JOIN collars USING (dev_eui) WHERE is_authenticated AND retired_at IS NULL""",
            keyring.get_public_key_id(),
        )
    return SigningKeyState(keyring.signing_generation, keyring.signing_key.public_key, *counts)


async def rotate_signing_key(
    database: Database, fleet_key: bytes, author: str, attempt: Attempt | None = None
) -> None:
    """Advance the generation once for each `attempt`, and make every ranch's owner load it."""
    async with database.write() as connection:
        generation = await connection.fetchval(
            "SELECT signing_generation FROM installation FOR NO KEY UPDATE"
        )
        if await claim_request(connection, attempt):
            generation = Keyring(fleet_key, generation).choose_next_generation()
            await connection.execute("UPDATE installation SET signing_generation = $1", generation)
            await append_entries(
                connection, [NewEntry(None, author, "signing_key_rotated", str(generation), {})]
            )
    async with database.write(BULK_TIMEOUT_S) as connection:
        locked_rows = await connection.fetch(_RAISE_UNLOCKED_REVISIONS)
    for row in locked_rows:
        async with write_ranch(database, row["ranch_id"], now=0, timeout_s=BULK_TIMEOUT_S):
            pass
