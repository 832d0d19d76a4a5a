"""The devices of a person, across the ranches of the device that asks."""

from collections import defaultdict

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import NotFoundError
from cuesta.storage.people.access_changes import revoke_with_descendants
from cuesta.storage.people.tokens import TOKEN_COLUMNS, TokenRecord, lock_tokens


async def list_devices(database: Database, token_hash: bytes) -> list[list[TokenRecord]]:
    """Return the tokens of each device and invitation of the holder of `token_hash`, oldest first."""
    async with database.read() as connection:
        return list((await _fetch_devices(connection, token_hash)).values())


async def revoke_device(database: Database, token_hash: bytes, token_id: str) -> None:
    """Revoke the device that has the token `token_id`, in each ranch of the holder of `token_hash`."""
    async with database.write() as connection:
        await lock_tokens(connection, None)
        devices = await _fetch_devices(connection, token_hash)
        selected = [records for records in devices.values() if token_id in (each.id for each in records)]
        if not selected:
            raise NotFoundError(f"device {token_id!r} is not one of yours")
        caller_ids = {record.ranch_id: record.id for record in devices[token_hash]}
        for record in selected[0]:
            await revoke_with_descendants(connection, [record.id], caller_ids[record.ranch_id])


async def _fetch_devices(connection: Connection, token_hash: bytes) -> dict[bytes, list[TokenRecord]]:
    rows = await connection.fetch(
        f"""SELECT coalesce(token_hash, invitation_hash), {TOKEN_COLUMNS} FROM tokens
        WHERE person_id IN (SELECT person_id FROM tokens own WHERE token_hash = $1 AND grants_access(own))
        ORDER BY created_at""",
        token_hash,
    )
    devices = defaultdict(list)
    for secret_hash, *columns in rows:
        devices[secret_hash].append(TokenRecord(*columns))
    return devices
