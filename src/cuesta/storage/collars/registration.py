"""The life cycle of collars: registration, herd changes, transfers, retirement and replacement.

A collar that joins a herd gets the herd's plan under new versions. If the herd has no current fence, the
collar's earlier fence is removed, because it would stimulate the animal for leaving with its new herd.
The queue limit does not apply. A DevEUI belongs to one ranch, even when retired, until it is transferred.
"""

from collections import defaultdict
from collections.abc import Sequence
from operator import attrgetter
from types import EllipsisType

from asyncpg import Record
from msgspec import Struct

from cuesta.protocol.fence import NO_FENCE
from cuesta.storage.collars.collar_states import CollarNotFoundError
from cuesta.storage.connection.batches import iterate_batches
from cuesta.storage.connection.database import TIMEOUT_S, Database
from cuesta.storage.edits.assignments import LockedCollar, PlanWriter, fetch_herd_plans, lock_collars
from cuesta.storage.edits.edit_records import EditDraft, insert_edit
from cuesta.storage.edits.plans import Plan, PlanChange, drop_expired_steps, get_current_step
from cuesta.storage.edits.versions import LockedRanch, lock_ranch, write_ranch
from cuesta.storage.errors import ConflictError, InvalidInputError
from cuesta.storage.ranches.applied_requests import claim_request

SYSTEM_AUTHOR = "cuesta"
TIMEOUT_PER_COLLAR_S = 0.001  # About 10 times the cost of registering one.


class Registration(Struct, frozen=True, gc=False):
    """None keeps the `key` or `animal_id` of a registered collar."""

    dev_eui: str
    herd_id: str
    key: bytes | None = None
    animal_id: str | None = None


async def register_collars(
    database: Database, ranch_id: str, registrations: Sequence[Registration], request_id: bytes | None = None
) -> int:
    """Create, update or reactivate collars, all or none. Return the number created."""
    by_dev_eui: dict[str, Registration] = {}
    async for batch in iterate_batches(registrations):
        for each in batch:
            if by_dev_eui.setdefault(each.dev_eui, each) != each:
                raise InvalidInputError(f"collar {each.dev_eui} is listed twice with different values")
    timeout_s = TIMEOUT_S + len(registrations) * TIMEOUT_PER_COLLAR_S
    async with write_ranch(database, ranch_id, timeout_s) as ranch:
        if not await claim_request(ranch.connection, request_id):
            return 0
        return await _register(ranch, list(by_dev_eui.values()))


async def update_collar(
    database: Database,
    ranch_id: str,
    dev_eui: str,
    *,
    herd_id: str | None = None,
    key: bytes | None = None,
    animal_id: str | EllipsisType | None = ...,
    request_id: bytes | None = None,
) -> None:
    """Change the given values of an active collar. `animal_id=None` clears the ear tag."""
    async with write_ranch(database, ranch_id) as ranch:
        if not await claim_request(ranch.connection, request_id):
            return
        collar = await _lock_active_collar(ranch, dev_eui)
        await _register(ranch, [Registration(dev_eui, herd_id or collar.herd_id, key)])
        if animal_id is not ...:
            await ranch.connection.execute(
                "UPDATE collars SET animal_id = $2 WHERE dev_eui = $1", dev_eui, animal_id
            )


async def retire_collar(
    database: Database, ranch_id: str, dev_eui: str, request_id: bytes | None = None
) -> None:
    """Stop delivering to a collar. Its history remains, and the device keeps the fence that it has."""
    async with write_ranch(database, ranch_id) as ranch:
        if not await claim_request(ranch.connection, request_id):
            return
        await _retire(ranch, dev_eui)


async def replace_collar(
    database: Database,
    ranch_id: str,
    dev_eui: str,
    new_dev_eui: str,
    key: bytes | None = None,
    request_id: bytes | None = None,
) -> None:
    """Retire `dev_eui`. `new_dev_eui` takes over its herd, ear tag, fence and scheduled moves."""
    if new_dev_eui == dev_eui:
        raise InvalidInputError(f"collar {dev_eui} cannot replace itself")
    async with write_ranch(database, ranch_id) as ranch:
        if not await claim_request(ranch.connection, request_id):
            return
        rows = await _lock_rows(ranch, [dev_eui, new_dev_eui])
        if dev_eui in rows and rows[dev_eui]["replaced_by"] == new_dev_eui:
            return  # A retry after an unknown outcome.
        old = await _lock_active_collar(ranch, dev_eui)
        await _upsert(ranch, [Registration(new_dev_eui, old.herd_id, key, rows[dev_eui]["animal_id"])])
        await _adopt_plan(
            ranch, await lock_collars(ranch, dev_euis=[new_dev_eui]), old.plan, old.edit_version
        )
        await _retire(ranch, dev_eui)
        await ranch.connection.execute(
            "UPDATE collars SET replaced_by = $2 WHERE dev_eui = $1", dev_eui, new_dev_eui
        )


async def transfer_collar(
    database: Database,
    ranch_id: str,
    dev_eui: str,
    new_ranch_id: str,
    new_herd_id: str,
    request_id: bytes | None = None,
) -> None:
    """Move a collar to another ranch. Its edits and receipts remain with the former ranch."""
    if new_ranch_id == ranch_id:
        raise InvalidInputError(f"collar {dev_eui} cannot be transferred to its own ranch {ranch_id!r}")
    async with database.write() as connection:
        ranches = {each: await lock_ranch(connection, each) for each in sorted((ranch_id, new_ranch_id))}
        if not await claim_request(connection, request_id):
            return
        arrived = await lock_collars(ranches[new_ranch_id], dev_euis=[dev_eui])
        if arrived and arrived[0].herd_id == new_herd_id:
            return  # A retry after an unknown outcome.
        await _retire(ranches[ranch_id], dev_eui)
        await _create_herds(ranches[new_ranch_id], {new_herd_id})
        await connection.execute(
            """
            WITH departure AS (
                INSERT INTO departures VALUES ($2, $1, $3)
                ON CONFLICT (ranch_id, dev_eui) DO UPDATE SET revision = $3
            ), contact AS (
                UPDATE contacts SET longitude = NULL, latitude = NULL, gateway_id = NULL WHERE dev_eui = $1
            ), collar AS (
                UPDATE collars SET ranch_id = $4, herd_id = $5, held_versions = '{}' WHERE dev_eui = $1
                RETURNING desired_version
            )
            UPDATE ranches SET last_version = greatest(last_version, desired_version)
            FROM collar WHERE ranch_id = $4
            """,
            *(dev_eui, ranch_id, ranches[ranch_id].revision, new_ranch_id, new_herd_id),
        )
        await _register(ranches[new_ranch_id], [Registration(dev_eui, new_herd_id)])


async def _register(ranch: LockedRanch, registrations: Sequence[Registration]) -> int:
    # The lookups are not batched: without statistics on a new ranch, each one scans all of its collars.
    rows = await _lock_rows(ranch, [each.dev_eui for each in registrations])
    joining = []
    # Every transaction locks collars in DevEUI order.
    async for batch in iterate_batches(sorted(registrations, key=attrgetter("dev_eui"))):
        await _upsert(ranch, batch)
        for each in batch:
            row = rows.get(each.dev_eui)
            if row is None or row["retired_at"] is not None or row["herd_id"] != each.herd_id:
                joining.append(each.dev_eui)
    collars_by_herd: defaultdict[str, list[LockedCollar]] = defaultdict(list)
    for collar in await lock_collars(ranch, dev_euis=joining):
        collars_by_herd[collar.herd_id].append(collar)
    for herd_id, herd in (await fetch_herd_plans(ranch, collars_by_herd)).items():
        await _adopt_plan(ranch, collars_by_herd[herd_id], herd.plan, herd.edit_version)
    return len(registrations) - len(rows)


async def _adopt_plan(
    ranch: LockedRanch, collars: Sequence[LockedCollar], plan: Plan, edit_version: int
) -> None:
    plan = drop_expired_steps(plan, ranch.plan_time)
    fenced = (
        []
        if get_current_step(plan, ranch.plan_time)
        else [each.dev_eui for each in collars if _may_have_fence(each)]
    )
    others = list({each.dev_eui for each in collars}.difference(fenced))
    changes = [(others, PlanChange(reissued=plan))] if plan else []
    if fenced:
        removal = await insert_edit(
            ranch, EditDraft(kind="removal", fence=NO_FENCE), SYSTEM_AUTHOR, len(fenced)
        )
        changes.append((fenced, PlanChange(added_version=removal.version, reissued=plan)))
    if changes:
        writer = await PlanWriter.create(ranch, (change for _, change in changes))
        await writer.update_collars(changes, edit_version)


def _may_have_fence(collar: LockedCollar) -> bool:
    if not collar.plan:  # Retirement empties a collar's plan, but leaves its fence on the device.
        return collar.desired_version > 0
    is_unconfirmed = collar.desired_version > collar.confirmed_version
    return is_unconfirmed or any(step.has_fence for step in collar.plan)


async def _lock_rows(ranch: LockedRanch, dev_euis: Sequence[str]) -> dict[str, Record]:
    rows = await ranch.connection.fetch(
        """
        SELECT dev_eui, herd_id, animal_id, retired_at, replaced_by FROM collars
        WHERE ranch_id = $1 AND dev_eui = ANY ($2) ORDER BY dev_eui FOR NO KEY UPDATE
        """,
        ranch.ranch_id,
        dev_euis,
    )
    return {row["dev_eui"]: row for row in rows}


async def _lock_active_collar(ranch: LockedRanch, dev_eui: str) -> LockedCollar:
    collars = await lock_collars(ranch, dev_euis=[dev_eui])
    if not collars:
        raise CollarNotFoundError(ranch.ranch_id, dev_eui)
    return collars[0]


async def _create_herds(ranch: LockedRanch, herd_ids: set[str]) -> None:
    await ranch.connection.execute(
        "INSERT INTO herds SELECT $1, unnest($2::text[]) ON CONFLICT DO NOTHING", ranch.ranch_id, herd_ids
    )


async def _upsert(ranch: LockedRanch, registrations: Sequence[Registration]) -> None:
    await _create_herds(ranch, {each.herd_id for each in registrations})
    columns = [[getattr(each, name) for each in registrations] for name in Registration.__struct_fields__]
    rows = await ranch.connection.fetch(
        """
        INSERT INTO collars AS c (ranch_id, registered_at, revision, dev_eui, herd_id, key, animal_id)
        SELECT $1, $2, $3, * FROM unnest($4::text[], $5::text[], $6::bytea[], $7::text[]) AS new (dev_eui)
        ORDER BY dev_eui COLLATE "C"
        ON CONFLICT (dev_eui) DO UPDATE SET revision = $3, herd_id = excluded.herd_id,
            retired_at = NULL, replaced_by = NULL,
            key = coalesce(excluded.key, c.key), animal_id = coalesce(excluded.animal_id, c.animal_id)
        WHERE c.ranch_id = $1
        RETURNING dev_eui
        """,
        *(ranch.ranch_id, ranch.now, ranch.revision, *columns),
    )
    if len(rows) < len(registrations):
        dev_eui = min(set(columns[0]) - {row["dev_eui"] for row in rows})
        raise ConflictError(f"collar {dev_eui} belongs to another ranch; an administrator can transfer it")


async def _retire(ranch: LockedRanch, dev_eui: str) -> None:
    is_found = await ranch.connection.fetchval(
        """
        UPDATE collars
        SET retired_at = coalesce(retired_at, $3), revision = $4, live_versions = '{}', queued_at = NULL
        WHERE ranch_id = $1 AND dev_eui = $2 RETURNING true
        """,
        *(ranch.ranch_id, dev_eui, ranch.now, ranch.revision),
    )
    if not is_found:
        raise CollarNotFoundError(ranch.ranch_id, dev_eui)
