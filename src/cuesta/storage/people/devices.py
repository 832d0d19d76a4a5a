"""The devices of a person, across the ranches of the device that asks.

An owner can add a device for anyone in their ranch, so a device proves who holds it only in its own ranches.
A revocation therefore reaches a further ranch once the revoking device has signed in to it as that person.
"""

from collections import defaultdict
from collections.abc import Sequence

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import NotFoundError
from cuesta.storage.people.access_changes import revoke_with_descendants
from cuesta.storage.people.tokens import TOKEN_COLUMNS, TokenRecord, lock_tokens


async def list_devices(
    database: Database, token_hash: bytes, revoked_by: Sequence[str] | None = None
) -> list[list[TokenRecord]]:
    """Return the tokens of each device and invitation of the holder of `token_hash`, oldest first.

    `revoked_by` selects the devices that one of those tokens has revoked in another ranch.
    """
    async with database.read() as connection:
        return list((await _fetch_devices(connection, token_hash, revoked_by)).values())


async def revoke_device(database: Database, token_hash: bytes, token_id: str) -> None:
    """Revoke the device that has the token `token_id`, in each ranch of the holder of `token_hash`."""
    async with database.write() as connection:
        await lock_tokens(connection, None)
        devices = await _fetch_devices(connection, token_hash)
        hashes = {record.id: secret_hash for secret_hash, records in devices.items() for record in records}
        if token_id not in hashes:
            raise NotFoundError(f"device {token_id!r} is not one of yours")
        await _revoke_records(connection, devices[hashes[token_id]], devices[token_hash])
        await connection.execute(
            """UPDATE tokens SET revocation_requested_by = revocation_requested_by || $2::uuid[]
            WHERE coalesce(token_hash, invitation_hash) = $1 AND grants_access(tokens)""",
            hashes[token_id],
            [record.id for record in devices[token_hash]],
        )


async def complete_revocations(connection: Connection, token_hash: bytes) -> None:
    """Apply the revocations that the device of `token_hash` made before it had all of its present ranches."""
    own_records = (await _fetch_devices(connection, token_hash))[token_hash]
    revoked = await _fetch_devices(connection, token_hash, [record.id for record in own_records])
    for secret_hash in revoked.keys() - {token_hash}:
        await _revoke_records(connection, revoked[secret_hash], own_records)


async def _revoke_records(
    connection: Connection, records: list[TokenRecord], caller_records: list[TokenRecord]
) -> None:
    caller_ids = {record.ranch_id: record.id for record in caller_records}
    for record in records:
        await revoke_with_descendants(connection, [record.id], caller_ids[record.ranch_id])


async def _fetch_devices(
    connection: Connection, token_hash: bytes, revoked_by: Sequence[str] | None = None
) -> dict[bytes, list[TokenRecord]]:
    rows = await connection.fetch(
        f"""SELECT coalesce(token_hash, invitation_hash), {TOKEN_COLUMNS} FROM tokens
        WHERE person_id IN (SELECT person_id FROM tokens own WHERE token_hash = $1 AND grants_access(own))
            AND ($2::text[] IS NULL OR revocation_requested_by::text[] && $2)
        ORDER BY created_at""",
        token_hash,
        revoked_by,
    )
    devices = defaultdict(list)
    for secret_hash, *columns in rows:
        devices[secret_hash].append(TokenRecord(*columns))
    return devices
