"""Locks the plans of a herd or of some collars, and writes their changes."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from itertools import pairwise

from msgspec import Struct

from cuesta.protocol.fence import Assignment, Fence
from cuesta.storage.connection.batches import iterate_batches
from cuesta.storage.connection.database import Connection
from cuesta.storage.edits.plans import Plan, PlanChange, Step, list_edit_ids
from cuesta.storage.edits.versions import LockedRanch, allocate_version

PLAN_COLUMN = "previous_version || live_versions AS plan_versions"
OVERDUE_AFTER_S = 3600  # Farmers plan on an hour for a rollout.


class LockedCollar(Struct, frozen=True, gc=False):
    dev_eui: str
    herd_id: str
    plan: Plan
    edit_version: int
    desired_version: int
    confirmed_version: int
    is_queued: bool


@dataclass(frozen=True, slots=True)
class HerdPlan:
    herd_id: str
    plan: Plan
    edit_version: int


async def fetch_plans(
    connection: Connection, ranch_id: str, version_lists: Iterable[Sequence[int]]
) -> dict[tuple[int, ...], Plan]:
    """Return the plan for each distinct value of `PLAN_COLUMN`."""
    distinct_lists = {tuple(versions) for versions in version_lists}
    rows = await connection.fetch(
        """
        SELECT v.version, edit_id, coalesce(activate_at, 0), herd_id IS NULL, fence <> ''
        FROM versions v JOIN edits USING (edit_id) WHERE v.ranch_id = $1 AND v.version = ANY ($2)
        """,
        ranch_id,
        set().union(*distinct_lists),
    )
    steps = {row["version"]: tuple(row) for row in rows}
    return {
        versions: tuple(Step(previous, *steps[version]) for previous, version in pairwise(versions))
        for versions in distinct_lists
    }


async def fetch_herd_plans(ranch: LockedRanch, herd_ids: Iterable[str]) -> dict[str, HerdPlan]:
    rows = await ranch.connection.fetch(
        f"SELECT herd_id, {PLAN_COLUMN}, edit_version FROM herds WHERE ranch_id = $1 AND herd_id = ANY ($2)",
        ranch.ranch_id,
        set(herd_ids),
    )
    plans = await fetch_plans(ranch.connection, ranch.ranch_id, (row["plan_versions"] for row in rows))
    return {
        herd_id: HerdPlan(herd_id, plans[tuple(plan_versions)], edit_version)
        for herd_id, plan_versions, edit_version in rows
    }


async def lock_collars(
    ranch: LockedRanch, *, herd_id: str | None = None, dev_euis: Sequence[str] | None = None
) -> list[LockedCollar]:
    """Lock the ranch's active collars that are in `herd_id` or in `dev_euis`."""
    rows = await ranch.connection.fetch(
        f"""
        SELECT dev_eui, herd_id, {PLAN_COLUMN}, edit_version, desired_version, confirmed_version,
            queued_at IS NOT NULL
        FROM collars WHERE ranch_id = $1 AND retired_at IS NULL AND (herd_id = $2 OR dev_eui = ANY ($3))
        ORDER BY dev_eui FOR NO KEY UPDATE
        """,
        *(ranch.ranch_id, herd_id, dev_euis),
    )
    plans = await fetch_plans(ranch.connection, ranch.ranch_id, (row["plan_versions"] for row in rows))
    return [
        LockedCollar(row[0], row[1], plans[tuple(row[2])], *row[3:])
        async for batch in iterate_batches(rows)
        for row in batch
    ]


async def insert_version(ranch: LockedRanch, version: int, edit_id: str) -> None:
    """Bind `version` to an edit, and start or restart the edit's rollout."""
    await ranch.connection.execute(
        """
        WITH inserted AS (INSERT INTO versions VALUES ($1, $2, $3, $4))
        INSERT INTO rollouts (ranch_id, edit_id, due_at)
        SELECT $1, $3, greatest(activate_at, $4) + $5 FROM edits WHERE edit_id = $3
        ON CONFLICT (edit_id) DO UPDATE SET due_at = coalesce(rollouts.due_at, excluded.due_at)
        """,
        *(ranch.ranch_id, version, edit_id, ranch.now, OVERDUE_AFTER_S),
    )


class PlanWriter:
    """Writes plan changes. All of them share one new version for each reissued edit."""

    def __init__(self, ranch: LockedRanch, reissued_versions: Mapping[str, int]) -> None:
        self._ranch = ranch
        self._reissued_versions = reissued_versions

    @classmethod
    async def create(cls, ranch: LockedRanch, changes: Iterable[PlanChange]) -> "PlanWriter":
        reissued_versions = {}
        for edit_id in list_edit_ids(change.reissued for change in changes):
            reissued_versions[edit_id] = await allocate_version(ranch)
            await insert_version(ranch, reissued_versions[edit_id], edit_id)
        return cls(ranch, reissued_versions)

    async def update_herd(self, herd_id: str, change: PlanChange) -> None:
        await self._ranch.connection.execute(
            """
            UPDATE herds SET live_versions = $3, edit_version = $4, previous_version = $5
            WHERE ranch_id = $1 AND herd_id = $2
            """,
            *(self._ranch.ranch_id, herd_id, self._list_live_versions(change), change.added_version),
            change.previous_version,
        )

    async def update_collars(
        self, changes: Iterable[tuple[Sequence[str], PlanChange]], edit_version: int
    ) -> None:
        """Apply each change to its DevEUIs. An assignment is not progress, so `queued_at` is kept."""
        ranch = self._ranch
        arguments = []
        for dev_euis, change in changes:
            live_versions = self._list_live_versions(change)
            new_versions = live_versions[len(change.retained) :]
            assignment = (dev_euis, new_versions, ranch.ranch_id, change.previous_version)
            state = (live_versions, live_versions[-1], edit_version, ranch.revision, ranch.now)
            arguments.append(assignment + state)
        await ranch.connection.executemany(
            """
            WITH inserted AS (
                INSERT INTO assignments
                SELECT dev_eui, version, $3 FROM unnest($1::text[]) dev_eui, unnest($2::integer[]) version
            )
            UPDATE collars SET live_versions = $5, desired_version = $6, edit_version = $7, revision = $8,
                previous_version = $4, queued_at = coalesce(queued_at, $9)
            WHERE dev_eui = ANY ($1)
            """,
            arguments,
        )

    def _list_live_versions(self, change: PlanChange) -> list[int]:
        return [
            *(step.version for step in change.retained),
            *([change.added_version] if change.added_version else []),
            *(self._reissued_versions[step.edit_id] for step in change.reissued),
        ]


async def fetch_assignments(
    connection: Connection, keys: set[tuple[str, int]]
) -> dict[tuple[str, int], Assignment]:
    """Return what each (ranch id, version) of `keys` assigns."""
    if not keys:
        return {}
    rows = await connection.fetch(
        """
        SELECT v.ranch_id, v.version, fence, activate_at, urgent, assigned_at
        FROM unnest($1::text[], $2::integer[]) AS keys (ranch_id, version)
        JOIN versions v USING (ranch_id, version) JOIN edits USING (edit_id)
        """,
        [ranch_id for ranch_id, _ in keys],
        [version for _, version in keys],
    )
    return {
        (ranch_id, version): Assignment(version, Fence.from_bytes(fence), activate_at, urgent, assigned_at)
        for ranch_id, version, fence, activate_at, urgent, assigned_at in rows
    }
