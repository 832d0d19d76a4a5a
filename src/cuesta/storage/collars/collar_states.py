"""Reads the facts about collars from which `cuesta.domain.status` derives their status."""

import itertools
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from asyncpg import Record
from msgspec import Struct

from cuesta.domain.ear_tags import remove_separators
from cuesta.domain.status import (
    NO_FIX_TIMEOUT_S,
    SILENCE_S,
    AnimalFacts,
    AnimalState,
    CollarFacts,
    get_collar_readiness,
)
from cuesta.protocol.fence import Point
from cuesta.protocol.report import Containment
from cuesta.storage.collars.animal_states import AnimalReport, fetch_animal_states
from cuesta.storage.collars.ear_tags import resolve_collar
from cuesta.storage.connection.batches import BATCH_SIZE, iterate_batches
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.plans.loading import decode_timeline
from cuesta.storage.ranches.transactions import RanchSnapshot

# OFFSET 0 keeps each lookup an index scan, even in a plan that was made while the tables were small.
JOIN_CONTACTS = """
    LEFT JOIN LATERAL (SELECT * FROM contacts WHERE dev_eui = c.dev_eui OFFSET 0) AS contacts USING (dev_eui)
"""

RESTORED_AT = "(SELECT counter_floor / 1e6::float8 FROM installation)"  # 0 without a restore.
# True for a collar of a restored backup or plan, until it confirms a version from after the restore.
IS_RESTORED = f"""(
    confirmed_version <= (SELECT version_floor FROM installation)
    AND (confirmed_version > 0 OR restored_version > 0 OR registered_at < {RESTORED_AT})
)"""
AWAITS_REPORT = f"""(
    {IS_RESTORED} AND (reported_version IS NULL OR reported_stored_version IS NULL
        OR least(reported_at, stored_reported_at) < {RESTORED_AT}) IS TRUE
)"""
UNKNOWN_VERSION = """CASE
    WHEN coalesce(reported_version, 0) > confirmed_version
        AND NOT EXISTS (SELECT FROM find_assignment(c.dev_eui, reported_version)) THEN reported_version
    WHEN coalesce(reported_stored_version, 0) > greatest(confirmed_version, stored_version)
        AND NOT EXISTS (SELECT FROM find_assignment(c.dev_eui, reported_stored_version))
        THEN reported_stored_version
    ELSE 0
END"""
# The fields of `CollarFacts`, from `collars c LEFT JOIN contacts`, at the time `now`.
_format_fact_columns = f"""
    desired_version, confirmed_version, stored_version, {UNKNOWN_VERSION} AS unknown_version,
    (SELECT version_floor FROM installation),
    seen_at IS NOT NULL OR greatest(confirmed_version, stored_version) > 0 AS is_heard,
    coalesce(seen_at, registered_at) < {{now}} - {SILENCE_S} AS is_silent,
    CASE WHEN rejected_after >= coalesce(seen_at, 0) THEN rejection ELSE condition END AS condition,
    lost_version IS NOT DISTINCT FROM confirmed_version AS has_lost_storage, has_wrong_clock,
    has_valid_time IS FALSE AS lacks_valid_time,
    (reported_version < confirmed_version AND seen_at > confirmed_at) IS TRUE AS reports_older_version,
    {AWAITS_REPORT} AS awaits_report,
    (reported_version > confirmed_version
        OR (reported_version < confirmed_version AND reported_at > confirmed_at)) IS TRUE AS is_contradicted,
    CASE WHEN greatest(reported_stored_version, reported_version, confirmed_version) < stored_version
        AND reported_stored_version IS NOT NULL THEN (
            -- A small report can have the active version alone, so the stored one has its own time.
            SELECT reported_at > received_at AND (stored_reported_at <= received_at) IS NOT TRUE
            FROM receipts r
            WHERE r.dev_eui = c.dev_eui AND r.version = c.stored_version AND kind = 'stored'
        ) AND (
            -- A later small report also lacks a move that the collar has activated since.
            stored_reported_at > reported_at AND EXISTS (
                SELECT FROM find_assignment(c.dev_eui, c.stored_version) v
                WHERE v.activate_at <= stored_reported_at
            )
        ) IS NOT TRUE
    END IS TRUE AS has_lost_stored_move
""".format
FACT_COLUMNS = _format_fact_columns(now="$2::float8")
FACT_NAMES = ", ".join(CollarFacts._fields)

# The version of the release that a retired collar `c` has yet to confirm, or NULL.
RELEASE_VERSION = """CASE WHEN retired_at IS NOT NULL AND desired_version > confirmed_version THEN (
    SELECT version FROM versions v WHERE v.cohort_id = build_retired_cohort_id(c.dev_eui)
        AND version = desired_version AND withdrawn_at = 'Infinity'
) END"""

# Contacts are saved later than receipts, so the last one can still refer to the previous fence.
IS_REPORT_CURRENT = "(reported_version >= confirmed_version OR reported_at > confirmed_at)"
# An escape outlasts its fence, so an escaped animal can be unfenced too.
REPORTED_CONTAINMENT = (
    f"coalesce(CASE containment WHEN {Containment.ESCAPED} THEN reported_containment END, containment)"
)
HAS_FIX_WHILE_UNFENCED = "position_at >= coalesce(unfenced_since, seen_at)"
IS_UNENFORCED = f"""(CASE
    WHEN is_pulse_limit_reached THEN true
    WHEN reported_version IS NULL THEN confirmed_version = 0
    WHEN {REPORTED_CONTAINMENT} = {Containment.NOT_ENTERED}
        THEN {HAS_FIX_WHILE_UNFENCED} OR seen_at >= unfenced_since + {NO_FIX_TIMEOUT_S}
    ELSE {REPORTED_CONTAINMENT} = {Containment.NO_FENCE}
END IS TRUE)"""
# 0 for a version that the collar's ranch has not assigned to it, because the number can be another's.
_OWN_REPORTED_VERSION = """CASE
    WHEN (reported_version = confirmed_version AND confirmed_version >= cohort_version)
        OR (SELECT v.ranch_id FROM find_assignment(c.dev_eui, reported_version) v) = c.ranch_id
    THEN reported_version ELSE 0
END"""
# This selects the fields of `AnimalFacts` from the same tables as the collar's facts.
ANIMAL_FACTS = f"""ROW(
    CASE WHEN {IS_REPORT_CURRENT} THEN {_OWN_REPORTED_VERSION} END,
    (containment = {Containment.ESCAPED}) IS TRUE,
    (containment = {Containment.CONTAINED} AND (handover IS NOT NULL OR capabilities IS NULL)) IS TRUE,
    (handover > 0) IS TRUE, {IS_UNENFORCED}
)"""

# Unless this is true, or the collar is silent, a routine contact changes none of those facts.
_HAS_TIMED_FACTS = f"""(
    rejected_after >= seen_at OR reported_version < confirmed_version OR {AWAITS_REPORT}
    OR greatest(reported_stored_version, reported_version, confirmed_version) < stored_version
    OR {REPORTED_CONTAINMENT} = {Containment.NOT_ENTERED}
) IS TRUE"""


class CollarPlan(NamedTuple):
    versions: Sequence[int] = (0,)  # The due version is first.
    is_penned: bool = False
    is_fence_due: bool = False


class Collar(Struct, frozen=True, gc=False):
    facts: CollarFacts
    plan: CollarPlan
    animal_facts: AnimalFacts
    animal_state: AnimalState | None
    has_timed_facts: bool  # A routine contact can change more than the collar's `Telemetry`.
    ranch_id: str
    cohort_id: str | None
    dev_eui: str
    herd_id: str
    animal_key: str
    animal_id: str | None
    registered_at: float
    retired_at: float | None
    seen_at: float | None
    longitude: int | None
    latitude: int | None
    position_at: float | None
    battery_percent: int | None
    containment: int | None  # A `Containment` value, for the fence of `reported_version`.
    reported_version: int | None
    gateway_id: str | None
    fragment_count: int | None
    capabilities: int | None
    handover: int | None  # A `HandoverState` value.
    is_authenticated: bool | None
    firmware_version: int | None
    is_key_rotation_pending: bool
    is_pulse_limit_reached: bool | None
    is_motionless: bool | None
    stolen_at: float | None

    @property
    def position(self) -> Point | None:
        return None if self.longitude is None or self.latitude is None else (self.longitude, self.latitude)

    @property
    def due_version(self) -> int:
        return self.plan.versions[0] if self.retired_at is None else self.facts.desired_version

    @property
    def has_due_fence(self) -> bool:
        return get_collar_readiness(self.facts, self.due_version) == "ready"


# True for a row of `cohorts` whose due version has a fence.
IS_FENCE_DUE = """coalesce((
    SELECT fence <> '' FROM versions v JOIN edits USING (edit_id)
    WHERE v.cohort_id = cohorts.cohort_id AND v.version = cohorts.versions[1]
), false)"""
_FACT_COUNT = len(CollarFacts._fields)
_COLUMNS = f"{ANIMAL_FACTS}, {_HAS_TIMED_FACTS}, c.{', '.join(Collar.__struct_fields__[5:])}"
# A merge join would read, for each page, all contacts that precede it. The change feed needs `xmin`.
_SELECT_COLLARS = f"""
    SELECT {FACT_COLUMNS}, {_COLUMNS} FROM collars c {JOIN_CONTACTS.replace("*", "xmin, *")}
    WHERE c.ranch_id = $1
"""
_SELECT_COLLARS_AT_TIMES = f"""
    SELECT collar.* FROM unnest($1::text[], $2::float8[]) AS listed (id, now), LATERAL (
        SELECT {_format_fact_columns(now="listed.now")}, {_COLUMNS}
        FROM collars c {JOIN_CONTACTS} WHERE c.dev_eui = listed.id OFFSET 0
    ) AS collar
"""


async def fetch_collar(ranch: RanchSnapshot, name: str) -> Collar:
    """Return the collar, even a retired one, whose DevEUI or ear tag is `name`."""
    collars = await select_collars(ranch, "dev_eui = $3", name.upper())
    return collars[0] if collars else await fetch_collar(ranch, await resolve_collar(ranch, name))


async def select_collars(ranch: RanchSnapshot, condition: str, *arguments: object) -> list[Collar]:
    """Return the ranch's collars that meet an SQL `condition`, whose parameters start at $3."""
    query = f"{_SELECT_COLLARS} AND {condition}"
    rows = await ranch.connection.fetch(query, ranch.ranch_id, ranch.now, *arguments)
    return await _parse_collars(ranch.connection, rows)


async def fetch_collars_at(connection: Connection, times: Mapping[str, float]) -> list[Collar]:
    """Return collars of any ranches. `times` maps each DevEUI to the present time of its ranch."""
    if not times:
        return []
    rows = await connection.fetch(_SELECT_COLLARS_AT_TIMES, list(times), list(times.values()))
    return await _parse_collars(connection, rows)


async def _parse_collars(connection: Connection, rows: Sequence[Record]) -> list[Collar]:
    if not rows:
        return []
    plans = await fetch_collar_plans(connection, {row["cohort_id"] for row in rows})
    keys = [(row["ranch_id"], row["cohort_id"], row[_FACT_COUNT]) for row in rows]
    reports = {
        (ranch_id, cohort_id, facts): AnimalReport(
            ranch_id, plans[cohort_id].versions[0], plans[cohort_id].is_fence_due, AnimalFacts._make(facts)
        )
        for ranch_id, cohort_id, facts in set(keys)
    }
    states = await fetch_animal_states(connection, reports.values())
    return [
        Collar(
            CollarFacts._make(row[:_FACT_COUNT]),
            plans[key[1]],
            reports[key].facts,
            states[reports[key]] if key[1] else None,
            *row[_FACT_COUNT + 1 :],
        )
        async for batch in iterate_batches(list(zip(rows, keys, strict=True)))
        for row, key in batch
    ]


async def fetch_collar_plans(
    connection: Connection, cohort_ids: Collection[str | None]
) -> dict[str | None, CollarPlan]:
    query = f"""
        SELECT cohort_id, versions, move_keys[1], individual_moves::text, {IS_FENCE_DUE} FROM cohorts
        WHERE cohort_id = ANY ($1)
    """
    return {None: CollarPlan()} | {
        cohort_id: CollarPlan(
            versions, any(move.key == due_key for move in decode_timeline(moves)), is_fence_due
        )
        for cohort_id, versions, due_key, moves, is_fence_due in await connection.fetch(query, cohort_ids)
    }


async def list_collars(
    ranch: RanchSnapshot,
    *,
    herd_id: str | None = None,
    only_unconfirmed: bool = False,
    only_unreachable: bool = False,
    search: str | None = None,
    include_retired: bool = False,
    only_stolen: bool = False,
    after: str | None = None,
    limit: int,
) -> list[Collar]:
    """Return collars in DevEUI order. `search` is a part of an ear tag or a DevEUI."""
    condition = """
        dev_eui > $3 AND (retired_at IS NULL OR $4) AND (herd_id = $5 OR $5 IS NULL) AND ($6::text IS NULL
            OR strpos(build_ear_tag_key(concat(animal_id, dev_eui)), build_ear_tag_key($6)) > 0
        )
    """
    if only_stolen:
        condition += " AND stolen_at NOTNULL"
    arguments = include_retired or only_stolen, herd_id, search
    selected = None
    if only_unconfirmed or only_unreachable:
        selected = sorted(
            dev_eui
            for facts, due_version, dev_euis in await _group_collars(
                ranch, condition, after or "", *arguments
            )
            if not (only_unconfirmed and get_collar_readiness(facts, due_version) == "ready")
            and (not only_unreachable or facts.is_unreachable)
            for dev_eui in dev_euis
        )
    text = remove_separators(search or "")
    batch_size = min(limit, BATCH_SIZE)
    collars: list[Collar] = []
    for start in itertools.count(0, batch_size):
        if selected is None:
            query = f"{condition} ORDER BY dev_eui LIMIT $7"
            batch = await select_collars(ranch, query, after or "", *arguments, batch_size)
        else:
            query = "dev_eui = ANY ($3) ORDER BY dev_eui"
            batch = await select_collars(ranch, query, selected[start : start + batch_size])
        collars += (
            collar
            for collar in batch
            if text in collar.dev_eui.lower() or text in remove_separators(collar.animal_id or "")
        )
        if len(batch) < batch_size or len(collars) >= limit:
            break
        after = batch[-1].dev_eui
    return collars[:limit]


async def _group_collars(
    ranch: RanchSnapshot, condition: str, *arguments: object
) -> list[tuple[CollarFacts, int, list[str]]]:
    """Return the facts, the due version and the DevEUIs of each group of equal collars."""
    query = f"""
        SELECT {FACT_NAMES}, array_agg(dev_eui),
            coalesce((SELECT versions[1] FROM cohorts WHERE cohort_id = facts.cohort_id), desired_version)
        FROM (
            SELECT dev_eui, cohort_id, {FACT_COLUMNS} FROM collars c LEFT JOIN contacts USING (dev_eui)
            WHERE c.ranch_id = $1 AND {condition}
        ) AS facts GROUP BY cohort_id, {FACT_NAMES}
    """
    rows = await ranch.connection.fetch(query, ranch.ranch_id, ranch.now, *arguments)
    return [(CollarFacts._make(row[:-2]), row[-1], row[-2]) for row in rows]


async def find_ranch_ids(database: Database, dev_euis: Sequence[str]) -> dict[str, str]:
    """Return the ranch of each of `dev_euis` that is active, is stolen or awaits a release."""
    query = f"""
        SELECT dev_eui, ranch_id FROM collars c
        WHERE dev_eui = ANY ($1) AND (retired_at IS NULL OR stolen_at NOTNULL OR {RELEASE_VERSION} NOTNULL)
    """
    return {row["dev_eui"]: row["ranch_id"] for row in await database.fetch(query, dev_euis)}
