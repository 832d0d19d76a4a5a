"""Reads herds. Registering a collar creates its herd."""

from dataclasses import dataclass

from cuesta.storage.connection.database import Database
from cuesta.storage.edits.assignments import PLAN_COLUMN, fetch_plans
from cuesta.storage.edits.edit_records import parse_edit
from cuesta.storage.edits.plans import get_current_step, get_later_steps, list_edit_ids
from cuesta.storage.edits.progress import EditStatus, fetch_edit_statuses
from cuesta.storage.errors import NotFoundError
from cuesta.storage.ranches.ranch_records import RanchNotFoundError


@dataclass(frozen=True, slots=True)
class Herd:
    herd_id: str
    edit_version: int  # Of the latest edit; 0 for none.
    collar_count: int
    synced_count: int
    current_edit: EditStatus | None
    scheduled_edits: list[EditStatus]


async def get_herd(database: Database, ranch_id: str, herd_id: str) -> Herd:
    herds = await _select_herds(database, ranch_id, "herd_id = $2", herd_id, 1)
    if not herds:
        raise NotFoundError(f"ranch {ranch_id!r} has no herd {herd_id!r}")
    return herds[0]


async def list_herds(
    database: Database, ranch_id: str, *, after: str | None = None, limit: int
) -> list[Herd]:
    return await _select_herds(database, ranch_id, "herd_id > $2", after or "", limit)


async def _select_herds(
    database: Database, ranch_id: str, condition: str, herd_id: str, limit: int
) -> list[Herd]:
    async with database.read() as connection:
        now = await connection.fetchval("SELECT plan_time FROM plan_times WHERE ranch_id = $1", ranch_id)
        if now is None:
            raise RanchNotFoundError(ranch_id)
        rows = await connection.fetch(
            f"""
            SELECT herd_id, edit_version, counts.*, {PLAN_COLUMN} FROM herds h, LATERAL (
                SELECT count(*) AS collar_count, count(*) FILTER (WHERE status = 'synced') AS synced_count
                FROM collar_states c WHERE c.ranch_id = $1 AND c.herd_id = h.herd_id AND retired_at IS NULL
            ) counts
            WHERE ranch_id = $1 AND {condition} ORDER BY herd_id LIMIT $3
            """,
            *(ranch_id, herd_id, limit),
        )
        plans = await fetch_plans(connection, ranch_id, (row["plan_versions"] for row in rows))
        edit_ids = list_edit_ids(plans.values())
        edit_rows = await connection.fetch("SELECT * FROM edits WHERE edit_id = ANY ($1)", edit_ids)
        statuses = await fetch_edit_statuses(connection, [parse_edit(row) for row in edit_rows])

    statuses_by_id = {status.edit.edit_id: status for status in statuses}
    herds = []
    for row in rows:
        values = dict(row)
        plan = plans[tuple(values.pop("plan_versions"))]
        current = get_current_step(plan, now)
        herds.append(
            Herd(
                **values,
                current_edit=statuses_by_id[current.edit_id] if current else None,
                scheduled_edits=[statuses_by_id[step.edit_id] for step in get_later_steps(plan, now)],
            )
        )
    return herds
