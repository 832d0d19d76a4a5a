"""What a person does to their own devices.

Their devices are those that have or had one of the asking device's memberships, and those added from them.
An owner can add a device in a member's name, so a device sees and revokes only the rows that it controls:
those of the ranches that have admitted it as that person. On any other row, a revocation is a request.

A row's `revocation_requested_by` has the token ids of the pending requests. It is empty once the person's
revocation has taken effect, and NULL if there has been none.
"""

import unicodedata
from collections import defaultdict
from collections.abc import Sequence

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import NotFoundError
from cuesta.storage.people.consequences import Actor, Consequences, add_scopes, change_access, describe_change
from cuesta.storage.people.revocation import (
    keep_memberships,
    list_exposed_token_ids,
    report_to_other_ranches,
    revoke_tokens,
)
from cuesta.storage.people.tokens import (
    IS_SIGNED_IN,
    NewToken,
    TokenRecord,
    fetch_tokens,
    find_tokens,
    insert_token,
    lock_tokens,
)


async def list_devices(
    database: Database, token_hash: bytes, *, include_revoked: bool = False
) -> list[list[TokenRecord]]:
    """Return the valid tokens of each device and invitation of the holder of `token_hash`, oldest first.

    `include_revoked` appends the devices that the person has revoked, with their revoked tokens. They are
    returned whether or not they keep another ranch, because the difference would disclose that ranch.
    """
    async with database.read() as connection:
        caller = await fetch_tokens(connection, IS_SIGNED_IN, token_hash)
        records = _filter_controlled(await _fetch_own_tokens(connection, caller), caller)
        revoked = await fetch_tokens(
            connection,
            "token_id = ANY ($1) AND revocation_requested_by = '{}' AND token_hash IS NOT NULL",
            [record.id for record in records if include_revoked],
        )
    valid = [record for record in records if record.status in ("active", "invited")]
    valid_device_ids = {record.device_id for record in valid}
    devices = defaultdict(list)
    for record in valid + [record for record in revoked if record.device_id not in valid_device_ids]:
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
        caller = await fetch_tokens(connection, IS_SIGNED_IN, token_hash)
        records = await _fetch_own_tokens(connection, caller)
        device_ids = {record.device_id for record in records if device_id in (record.device_id, record.id)}
        selected = [
            record for record in records if record.device_id in device_ids and record.status != "signed_out"
        ]
        if not selected:
            raise NotFoundError(f"device {device_id!r} is not one of yours")
        exposed = await _fetch_same_person_tokens(connection, [row.id for row in selected], actor.token_id)
        ended = await _end_tokens(connection, _filter_controlled(exposed, caller), caller)
        await _request_revocation(connection, exposed, caller[0])
        consequences = await describe_change(connection, actor, _filter_controlled(selected, caller), ended)
    if caller[0].device_id not in device_ids:
        device_records = [record for record in consequences.ended_tokens if record.device_id in device_ids]
        add_scopes(consequences, device_records, "ranches_ended", "staff_role_ended")
        if actor.visible_ranch_ids is not None:  # This must not depend on the device's other ranches.
            consequences.names_by_code["revocation_requested"] = []
    return consequences


async def complete_revocations(
    connection: Connection, admitted: Sequence[TokenRecord], current: Sequence[TokenRecord]
) -> None:
    """Apply the requests of the device of `current` that its new rows `admitted` control."""
    pending = await fetch_tokens(
        connection,
        """revocation_requested_by && ARRAY(SELECT token_id FROM tokens WHERE device_id = $1)
        AND device_id <> ALL ($2)""",
        current[0].device_id,
        [current[0].device_id, admitted[0].device_id],
    )
    await _end_tokens(connection, _filter_controlled(pending, admitted), [*admitted, *current])


def is_same_name(first_name: str, second_name: str) -> bool:
    """Compare without case, diacritics, punctuation and whitespace."""
    return _normalize_name(first_name) == _normalize_name(second_name)


def _normalize_name(name: str) -> str:
    return "".join(filter(str.isalnum, unicodedata.normalize("NFKD", name).casefold())) or name


def _filter_controlled(records: Sequence[TokenRecord], caller: Sequence[TokenRecord]) -> list[TokenRecord]:
    """Keep the rows whose ranch has given `caller` the same membership or name. A manager controls all."""
    return [
        record
        for record in records
        if any(
            own.role == "manager"
            or own.membership_id == record.membership_id
            or (own.ranch_id == record.ranch_id and is_same_name(own.name, record.name))
            for own in caller
        )
    ]


async def _end_tokens(
    connection: Connection, roots: Sequence[TokenRecord], caller: Sequence[TokenRecord]
) -> list[TokenRecord]:
    """Revoke `roots` and their descendants, other than `caller`. The person keeps their memberships."""
    root_ids = {record.id for record in roots}
    exposed_ids = await list_exposed_token_ids(connection, root_ids, caller[0].id)
    spared_ids = {record.id for record in caller} - root_ids
    ended = await revoke_tokens(connection, list(exposed_ids.keys() - spared_ids), caller[0].id)
    own = [record for record in ended if exposed_ids[record.id]]
    await keep_memberships(connection, own)
    await connection.execute(
        """UPDATE tokens SET revocation_requested_by = '{}'
        WHERE token_id = ANY ($1) OR token_id = ANY ($2) AND revocation_requested_by IS NOT NULL""",
        [record.id for record in own],
        root_ids,
    )
    return ended


async def _request_revocation(
    connection: Connection, records: Sequence[TokenRecord], requester: TokenRecord
) -> None:
    """Save the request on those of `records` that are still valid, and tell their ranches."""
    token_ids = [record.id for record in records]
    await connection.execute(
        """UPDATE tokens SET revocation_requested_by = array_remove(revocation_requested_by, $2) || $2::uuid
        WHERE token_id = ANY ($1) AND (grants_access(tokens) OR is_suspended)""",
        token_ids,
        requester.id,
    )
    await report_to_other_ranches(connection, token_ids)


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


async def _fetch_own_tokens(connection: Connection, caller: Sequence[TokenRecord]) -> list[TokenRecord]:
    membership_ids = [record.membership_id for record in caller]
    records = await fetch_tokens(connection, "membership_id = ANY ($1)", membership_ids)
    return await _fetch_same_person_tokens(connection, [record.id for record in records])


async def _fetch_same_person_tokens(
    connection: Connection, token_ids: Sequence[str], caller_id: str | None = None
) -> list[TokenRecord]:
    """Return the rows, in all ranches, of the devices of `token_ids` and of those added from them."""
    exposed_ids = await list_exposed_token_ids(connection, token_ids, caller_id, all_ranches=True)
    own_ids = [token_id for token_id, is_own in exposed_ids.items() if is_own]
    return await fetch_tokens(connection, "token_id = ANY ($1)", own_ids)
