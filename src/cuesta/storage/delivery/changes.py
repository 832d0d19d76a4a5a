"""Loads the state that a ranch's owner delivers from.

A ranch's revision rises, under the ranch lock, with every operation and every move that becomes due, but not
with receipts or contacts: the owner learns those from uplinks. Polling `list_revisions` repairs a missed
notification.
"""

from bisect import bisect_right
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass
from functools import cache
from math import inf
from sys import intern
from typing import NamedTuple

from asyncpg import Record

from cuesta.domain.network_ids import DEFAULT_NETWORK_ID
from cuesta.domain.schedules import MOVE_HORIZON
from cuesta.protocol.capabilities import Capabilities
from cuesta.protocol.fence import MAX_VERSION, Assignment, Fence
from cuesta.protocol.group_records import RanchGroups
from cuesta.protocol.handover import MAX_OPEN_FENCE_COUNT
from cuesta.protocol.records import CollarRecord
from cuesta.protocol.report import Containment
from cuesta.storage.collars.collar_states import (
    AWAITS_REPORT,
    JOIN_CONTACTS,
    RELEASE_VERSION,
    UNKNOWN_VERSION,
    CollarPlan,
    fetch_collar_plans,
)
from cuesta.storage.collars.keys import resolve_key
from cuesta.storage.connection.batches import iterate_batches
from cuesta.storage.connection.database import BULK_TIMEOUT_S, TIMEOUT_S, Connection, Database
from cuesta.storage.delivery.multicast_groups import fetch_groups
from cuesta.storage.plans.possible_versions import fetch_possible_versions
from cuesta.storage.plans.versions import fetch_assignments
from cuesta.storage.ranches.ranch_records import RanchNotFoundError

_PAGE_SIZE = 2000  # Reading or freeing a page blocks the event loop for a few milliseconds.

_Versions = tuple[int, ...]

# The concatenation rules out a scan of the ranch's receipts for each collar, whatever the statistics say.
_SELECT_COLLARS = f"""
    SELECT dev_eui, key, retired_at, confirmed_version, confirmed_at, stored_version, seen_at, cohort_id,
        held_versions[:CASE WHEN capabilities IS NULL THEN 8 ELSE 255 END], capabilities,
        (SELECT ranch_id = $1 FROM receipts r
            WHERE r.dev_eui = c.dev_eui AND version = confirmed_version LIMIT 1) AS is_confirmed_here,
        CASE WHEN desired_version > confirmed_version AND cardinality(held_versions) > 2 THEN ARRAY(
            SELECT (version, kind, previous_fingerprint) FROM receipts r
            WHERE r.dev_eui = c.dev_eui AND r.ranch_id || '' = $1 AND version <= confirmed_version
                AND version >= least(
                    confirmed_version,
                    CASE WHEN capabilities IS NOT NULL THEN coalesce(settled_version, 0) + 1 END
                )
            ORDER BY version DESC LIMIT {2 * MAX_OPEN_FENCE_COUNT}
        ) END AS previous_fingerprints,
        greatest(confirmed_version, stored_version, 1) <= (SELECT version_floor FROM installation)
            AS may_be_ahead_of_backup, (SELECT version_floor FROM installation),
        {RELEASE_VERSION} AS release_version,
        CASE WHEN {AWAITS_REPORT} THEN (
            SELECT counter_floor / 1e6::float8 FROM installation WHERE NOT has_uplink_orders
        ) END AS order_lost_at,
        CASE WHEN restored_version > 0 AND ({AWAITS_REPORT} OR {UNKNOWN_VERSION} > 0)
            THEN restored_version ELSE 0 END AS restored_version,
        herd_id, has_wrong_clock, has_valid_time, containment, reported_version, uplink_order, gateway_id,
        is_key_rotation_pending
    FROM collars c {JOIN_CONTACTS} WHERE ranch_id = $1 AND revision > $2 AND dev_eui > $3
    ORDER BY dev_eui LIMIT {_PAGE_SIZE}
"""


class _Page(NamedTuple):
    rows: list[Record]
    selected: list[tuple[Record, _Versions, _Versions]]
    assignments: dict[int, Assignment]
    superseded: dict[str, _Versions]  # The key is the DevEUI.


@dataclass(frozen=True, slots=True)
class RanchChanges:
    revision: int
    # This is true for the first load, and after a restore: `collars` then replaces all that is known of the
    # ranch.
    is_complete: bool
    collars: list[CollarRecord]
    removed_dev_euis: list[str]
    groups: RanchGroups
    signing_generation: int = 0
    network_id: str = DEFAULT_NETWORK_ID
    previous_network_id: str | None = None


async def list_revisions(database: Database, ranch_ids: Collection[str]) -> dict[str, int]:
    """Return the revision of each of `ranch_ids` that exists."""
    query = "SELECT ranch_id, revision FROM ranches WHERE ranch_id = ANY ($1)"
    rows = await database.fetch(query, ranch_ids, reuses_plans=True)
    return {row[0]: row[1] for row in rows}


async def load_ranch(
    database: Database, ranch_id: str, fleet_key: bytes, since_revision: int = 0
) -> RanchChanges:
    """Return what has changed after `since_revision`, which is 0 or an earlier result's `revision`."""
    async with database.read(
        TIMEOUT_S if since_revision else BULK_TIMEOUT_S, reuses_plans=True
    ) as connection:
        ranch = await connection.fetchrow(
            """
            SELECT revision, plan_time, last_version, ARRAY(
                SELECT dev_eui FROM departures d WHERE ranch_id = $1 AND d.revision > $2
            ) AS departed, $2 <= counter_floor OR $2 > revision AS is_complete, signing_generation,
                network_id, previous_network_id
            FROM ranches, installation WHERE ranch_id = $1
            """,
            ranch_id,
            since_revision,
        )
        if ranch is None:
            raise RanchNotFoundError(ranch_id)
        since_revision = 0 if ranch["is_complete"] else since_revision
        groups = await fetch_groups(connection, ranch_id, ranch["last_version"])
        pages = [await _fetch_page(connection, ranch_id, since_revision, "")]
        while len(rows := pages[-1].rows) == _PAGE_SIZE:
            pages.append(await _fetch_page(connection, ranch_id, since_revision, rows[-1]["dev_eui"]))

    collars = []
    removed = set(ranch["departed"])
    while pages:
        rows, selected, assignments, superseded = pages.pop(0)
        records = await _build_records(selected, assignments, superseded, fleet_key, ranch["plan_time"])
        removed.update(row["dev_eui"] for row in rows if row["retired_at"] is not None)
        removed.difference_update(each.dev_eui for each in records)
        collars += records
    return RanchChanges(
        ranch["revision"],
        ranch["is_complete"],
        collars,
        sorted(removed),
        groups,
        ranch["signing_generation"],
        ranch["network_id"],
        ranch["previous_network_id"],
    )


async def _fetch_page(connection: Connection, ranch_id: str, since_revision: int, after: str) -> _Page:
    rows = await connection.fetch(_SELECT_COLLARS, ranch_id, since_revision, after)
    plans = await fetch_collar_plans(connection, {row["cohort_id"] for row in rows})
    selected = [
        (row, *_select_versions(row, plans[row["cohort_id"]]))
        for row in rows
        if row["retired_at"] is None or row["release_version"]
    ]
    version_lists = {versions for _, pending, held in selected for versions in (pending, held)}
    superseded = await _fetch_superseded(
        connection, ranch_id, [row for row, pending, _ in selected if pending], plans
    )
    version_lists.update(superseded.values())
    keys = {(ranch_id, version) for versions in version_lists for version in versions}
    keys.update((ranch_id, version) for version in {row["confirmed_version"] for row in rows})
    assignments = await fetch_assignments(connection, keys)
    return _Page(rows, selected, {each.version: each for each in assignments.values()}, superseded)


async def _fetch_superseded(
    connection: Connection, ranch_id: str, rows: list[Record], plans: Mapping[str | None, CollarPlan]
) -> dict[str, _Versions]:
    """Return, by DevEUI, the unconfirmed versions that a collar can hold although its plan lacks them."""
    since_versions = {row["dev_eui"]: row["confirmed_version"] + 1 for row in rows}
    possible = await fetch_possible_versions(connection, ranch_id, since_versions)
    remove_planned = cache(
        lambda versions, cohort_id: tuple(
            sorted({each.version for each in versions}.difference(plans[cohort_id].versions))
        )
    )
    return {
        row["dev_eui"]: remove_planned(possible.get(row["dev_eui"], ()), row["cohort_id"]) for row in rows
    }


def _select_versions(row: Record, plan: CollarPlan) -> tuple[_Versions, _Versions]:
    """Return the versions that a collar has yet to confirm and, if there are any, those that it holds."""
    if row["release_version"]:  # The collar is retired.
        return (row["release_version"],), ()
    pending = tuple(plan.versions[bisect_right(plan.versions, row["confirmed_version"]) : MOVE_HORIZON + 1])
    return pending, tuple(row["held_versions"]) if pending else ()


async def _build_records(
    selected: list[tuple[Record, _Versions, _Versions]],
    assignments: Mapping[int, Assignment],
    superseded: Mapping[str, _Versions],
    fleet_key: bytes,
    plan_time: float,
) -> list[CollarRecord]:
    """Build records in which the collars of a herd share their tuples."""

    @cache
    def get_assignments(versions: _Versions) -> tuple[Assignment, ...]:
        return tuple(assignments[version] for version in versions)

    @cache
    def get_held_fences(versions: _Versions) -> tuple[Fence, ...]:
        # Data retention can have deleted a version.
        fences = dict.fromkeys(assignments[version].fence for version in versions if version in assignments)
        return tuple(fence for fence in fences if fence.rings)

    @cache
    def get_earliest_starts(versions: _Versions) -> dict[Fence, int]:
        moves = [assignments[version] for version in versions if version in assignments]
        moves.sort(key=lambda move: move.activate_at or 0, reverse=True)
        return {move.fence: move.activate_at or 0 for move in moves}

    def list_unactivated_fences(row: Record, versions: _Versions) -> tuple[Fence, ...]:
        starts = get_earliest_starts(tuple(each for each in versions if each <= row["confirmed_version"]))
        return tuple(fence for fence, starts_at in starts.items() if starts_at > (row["confirmed_at"] or inf))

    def get_confirmed_fence(row: Record) -> Fence | None:
        assignment = assignments.get(row["confirmed_version"])
        return assignment.fence if assignment and row["is_confirmed_here"] else None

    def iterate_confirmed_predecessors(row: Record) -> Iterator[tuple[Fence, int]]:
        """A stored move counts if the next one names it. Had it not been active, no fence would be open."""
        fingerprint = None
        for version, kind, named_fingerprint in row["previous_fingerprints"] or ():
            move = assignments.get(version)
            if move and (kind == "confirmed" or move.fence.fingerprint == fingerprint):
                fingerprint = named_fingerprint if move.predecessor_set else move.previous_fingerprint
                if fingerprint is not None:
                    yield move.fence, fingerprint

    return [
        CollarRecord(
            dev_eui=row["dev_eui"],
            key=resolve_key(row["key"], fleet_key, row["dev_eui"]),
            confirmed_version=row["confirmed_version"],
            confirmed_at=row["confirmed_at"] or 0.0,
            stored_version=row["stored_version"],
            last_seen_at=row["seen_at"] or 0.0,
            assignments=get_assignments(pending),
            superseded=get_assignments(superseded.get(row["dev_eui"], ())),
            herd_id=intern(row["herd_id"]) if row["retired_at"] is None else "",
            is_retired=row["retired_at"] is not None,
            plan_time=plan_time,
            held_fences=get_held_fences(held),
            unactivated_fences=list_unactivated_fences(row, held) if held else (),
            capabilities=row["capabilities"] and Capabilities.from_int(row["capabilities"]),
            may_be_ahead_of_backup=row["may_be_ahead_of_backup"],
            confirmed_fence=get_confirmed_fence(row),
            confirmed_predecessors=tuple(iterate_confirmed_predecessors(row)),
            has_wrong_clock=row["has_wrong_clock"],
            has_valid_time=row["has_valid_time"] is not False,
            reported_version=row["reported_version"] or 0,
            is_escaped=row["containment"] == Containment.ESCAPED,
            uplink_order=row["uplink_order"] or b"",
            order_lost_at=row["order_lost_at"] or 0.0,
            restored_version=row["restored_version"],
            is_key_rotation_pending=row["is_key_rotation_pending"],
            version_floor=row["version_floor"] or MAX_VERSION,
            gateway_id=row["gateway_id"] and intern(row["gateway_id"]),
        )
        async for batch in iterate_batches(selected)
        for row, pending, held in batch
    ]
