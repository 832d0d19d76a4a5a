"""What a person does to their own devices.

Their devices are those that have or had one of the asking device's memberships, and those added from them.
A revocation ends such a device in every ranch, but never a membership: an owner can add a device in a
member's name, so it must not be able to remove that member from another ranch.
"""

from collections import defaultdict
from collections.abc import Sequence

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import NotFoundError
from cuesta.storage.people.consequences import Actor, Consequences, change_access, describe_change
from cuesta.storage.people.revocation import keep_memberships, list_exposed_token_ids, revoke_tokens
from cuesta.storage.people.tokens import (
    NewToken,
    TokenRecord,
    fetch_tokens,
    find_tokens,
    insert_token,
    lock_tokens,
)


async def list_devices(database: Database, token_hash: bytes) -> list[list[TokenRecord]]:
    """Return the valid tokens of each device and invitation of the holder of `token_hash`, oldest first."""
    async with database.read() as connection:
        records = await _fetch_own_tokens(connection, token_hash)
    devices = defaultdict(list)
    for record in records:
        if record.status in ("active", "invited"):
            devices[record.device_id].append(record)
    return list(devices.values())


async def invite_device(
    database: Database, own_tokens: Sequence[TokenRecord], code_hash: bytes, idempotency_key: str | None
) -> TokenRecord:
    """Save an invitation to the memberships of `own_tokens`, and return its row for the first of them."""
    records = []
    async with database.write() as connection:
        await lock_tokens(connection, None)
        for own in own_tokens:
            token = NewToken(
                own.ranch_id,
                own.name,
                own.role,
                own.expires_at,
                code_hash,
                own.id,
                None,
                None,
                own.membership_id,
            )
            records.append(await insert_token(connection, token, idempotency_key, is_invitation=True))
    return records[0]


async def revoke_device(database: Database, token_hash: bytes, device_id: str, actor: Actor) -> Consequences:
    """`device_id` can also be the id of one of the device's tokens."""
    async with change_access(database, actor) as connection:
        records = await _fetch_own_tokens(connection, token_hash)
        device_ids = {record.device_id for record in records if device_id in (record.device_id, record.id)}
        selected = [
            record for record in records if record.device_id in device_ids and record.status != "signed_out"
        ]
        if not selected:
            raise NotFoundError(f"device {device_id!r} is not one of yours")
        exposed_ids = await list_exposed_token_ids(
            connection, [record.id for record in selected], actor.token_id, all_ranches=True
        )
        ended = await revoke_tokens(connection, list(exposed_ids), actor.token_id)
        await keep_memberships(connection, [record for record in ended if exposed_ids[record.id]])
        return await describe_change(connection, actor, selected, ended)


async def sign_out(database: Database, token_hash: bytes, is_dry_run: bool) -> Consequences | None:
    """End one secret, and nothing that it has created. Return None if it is unknown."""
    if not await find_tokens(database, token_hash):  # A caller without a token must not take the lock.
        return None
    actor = Actor(is_dry_run=is_dry_run)
    async with change_access(database, actor) as connection:
        ended = await end_sign_ins(connection, await fetch_tokens(connection, "token_hash = $1", token_hash))
        consequences = await describe_change(connection, actor, ended, ended)
    consequences.names_by_code.pop("invited_people_remain", None)
    return consequences


async def end_sign_ins(connection: Connection, records: Sequence[TokenRecord]) -> list[TokenRecord]:
    """Revoke `records` at their holder's request, and keep their memberships."""
    ended = []
    for record in records:
        ended += await revoke_tokens(connection, [record.id], record.id, "signed_out")
    await keep_memberships(connection, ended)
    return ended


async def _fetch_own_tokens(connection: Connection, token_hash: bytes) -> list[TokenRecord]:
    token_ids = await connection.fetchval(
        """SELECT ARRAY(SELECT token_id::text FROM tokens WHERE membership_id IN (
            SELECT membership_id FROM tokens own WHERE token_hash = $1 AND grants_access(own)
        ))""",
        token_hash,
    )
    exposed_ids = await list_exposed_token_ids(connection, token_ids, all_ranches=True)
    own_ids = [token_id for token_id, is_own in exposed_ids.items() if is_own]
    return await fetch_tokens(connection, "token_id = ANY ($1)", own_ids)
