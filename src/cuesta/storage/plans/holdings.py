"""Reads what collars hold, from their receipts, their latest reports and the versions assigned to them."""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from functools import cache
from typing import NamedTuple

from cuesta.domain.handovers import VersionFence
from cuesta.domain.holdings import Holding, ScheduledFence
from cuesta.protocol.capabilities import NO_CAPABILITIES, Capabilities
from cuesta.protocol.fence import NO_FENCE, Point
from cuesta.protocol.handover import MAX_OPEN_FENCE_COUNT
from cuesta.protocol.report import Containment, HandoverState
from cuesta.storage.connection.database import Connection
from cuesta.storage.plans.versions import fetch_version_fences
from cuesta.storage.ranches.transactions import RanchSnapshot

# Of past and of future versions, for each cohort. A collar stores at most 31 moves.
_VERSION_LIMIT = 32

_SELECT_REPORTS = f"""
    SELECT dev_eui, longitude, latitude, c.cohort_id, desired_version, stored_version, active_version,
        CASE WHEN open_count = 0 THEN active_version ELSE least(settled_version, active_version) END
            AS oldest_version,
        open_count, CASE
            -- Only a body without a handover is certain to replace a stored move that a restore has lost.
            WHEN coalesce(reported_stored_version, 0) > greatest(active_version, stored_version)
                AND NOT EXISTS (SELECT FROM find_assignment(c.dev_eui, reported_stored_version)) THEN 0
            WHEN seen_at IS NOT NULL THEN coalesce(capabilities, 0)
        END AS capabilities,
        (lost_version = active_version OR reported_version > active_version OR (
            reported_version = active_version AND containment = {Containment.NOT_ENTERED}
                AND position_at = seen_at
        )) IS NOT TRUE AS has_entered
    FROM collars c LEFT JOIN contacts USING (dev_eui), LATERAL (
        SELECT CASE WHEN coalesce(reported_version, 0) > confirmed_version
            AND EXISTS (SELECT FROM find_assignment(c.dev_eui, reported_version))
            THEN reported_version ELSE confirmed_version END AS active_version OFFSET 0
    ) AS active, LATERAL (
        -- A receipt is written before its contact. Until then, any number of fences can be open.
        SELECT CASE WHEN reported_version < active_version AND capabilities IS NOT NULL THEN NULL
            ELSE coalesce(handover, 0) END AS open_count
    ) AS open
    WHERE c.ranch_id = $1 AND dev_eui = ANY (string_to_array($2, ','))
"""

# Collars with equal reports, receipts and periods hold the same, so one of them stands for its group.
_SELECT_GROUPS = f"""
    SELECT string_agg(dev_eui, ','), array_agg(longitude), array_agg(latitude),
        active_version, oldest_version, open_count, capabilities, has_entered
    FROM ({_SELECT_REPORTS}) AS reports
    GROUP BY 4, 5, 6, 7, 8, cohort_id, stored_version, CASE WHEN desired_version > oldest_version THEN (
        SELECT array_agg(concat_ws(' ', cohort_id, greatest(first_version, oldest_version), last_version))
        FROM periods WHERE dev_eui = reports.dev_eui AND last_version >= oldest_version
    ) END
"""

# A collar that has acknowledged a stored version holds nothing that had been withdrawn by then. Collars with
# equal bounds share one lookup of their versions.
_SELECT_POSSIBLE_VERSIONS = f"""
    WITH ranges AS (
        SELECT p.cohort_id, greatest(first_version, since_version) AS first_version, last_version,
            stored_version, p.cohort_id = c.cohort_id AS is_present, array_agg(dev_eui) AS dev_euis
        FROM unnest($2::text[], $3::integer[]) AS bounds (dev_eui, since_version)
        CROSS JOIN LATERAL (
            SELECT stored_version, cohort_id FROM collars WHERE dev_eui = bounds.dev_eui OFFSET 0
        ) AS c
        CROSS JOIN LATERAL (
            SELECT cohort_id, first_version, last_version FROM periods
            WHERE dev_eui = bounds.dev_eui AND last_version >= since_version AND ranch_id || '' = $1 OFFSET 0
        ) AS p GROUP BY 1, 2, 3, 4, 5
    )
    SELECT dev_euis, ARRAY(
        WITH possible AS NOT MATERIALIZED (
            SELECT version, coalesce(activate_at, 0) AS activate_at, withdrawn_at FROM versions
            WHERE cohort_id = ranges.cohort_id AND version BETWEEN first_version AND last_version
                AND (version >= stored_version OR withdrawn_at > coalesce(stored_at, 0))
        )
        (SELECT (version, 0::bigint) FROM possible WHERE activate_at <= plan_time
            ORDER BY version DESC LIMIT {_VERSION_LIMIT})
        UNION ALL
        (SELECT (version, activate_at) FROM possible
            WHERE activate_at > plan_time AND ($5 OR withdrawn_at < 'Infinity' OR is_present IS NOT TRUE)
            ORDER BY activate_at, version LIMIT {_VERSION_LIMIT})
    ) FROM ranges LEFT JOIN LATERAL (
        SELECT assigned_at AS stored_at FROM versions WHERE ranch_id = $1 AND version = stored_version LIMIT 1
    ) AS stored ON true,
    (SELECT greatest(plan_time, $4) AS plan_time FROM ranches WHERE ranch_id = $1) AS ranch
"""


class CollarHolding(NamedTuple):
    holding: Holding
    position: Point | None


class PossibleVersion(NamedTuple):
    version: int
    activate_at: int  # 0 unless it is in the future.


class _Report(NamedTuple):
    active_version: int
    oldest_version: int  # The lowest whose fence can be open or active.
    open_count: int | None  # A `HandoverState` value, or None if it is unknown.
    capabilities: int | None  # 0 for protocol 1; None if the collar was never heard.
    has_entered: bool


async def fetch_holdings(
    ranch: RanchSnapshot, dev_euis: Collection[str], *, with_plan: bool = True
) -> dict[str, CollarHolding]:
    """Return, by DevEUI, what those of `dev_euis` that belong to the ranch hold, and where they last were.

    Call this before writing an operation's versions, which would otherwise count as unconfirmed.
    Unless `with_plan`, the scheduled fences omit the versions that are still in a collar's schedule.
    """
    rows = (
        await ranch.connection.fetch(_SELECT_GROUPS, ranch.ranch_id, ",".join(dev_euis)) if dev_euis else []
    )
    reports = {row[0].partition(",")[0]: _Report._make(row[3:]) for row in rows}
    since_versions = {dev_eui: report.oldest_version for dev_eui, report in reports.items()}
    possible = await fetch_possible_versions(
        ranch.connection, ranch.ranch_id, since_versions, ranch.plan_time, with_plan=with_plan
    )
    numbers = {each.version for versions in set(possible.values()) for each in versions}
    numbers.update(since_versions.values(), (report.active_version for report in reports.values()))
    fences = await fetch_version_fences(ranch, numbers)
    holdings = {}
    for (first_dev_eui, report), (members, longitudes, latitudes, *_) in zip(
        reports.items(), rows, strict=True
    ):
        alternatives = _list_alternatives(report, possible.get(first_dev_eui, ()), fences)
        for dev_eui, longitude, latitude in zip(members.split(","), longitudes, latitudes, strict=True):
            position = None if longitude is None else (longitude, latitude)
            holdings[dev_eui] = CollarHolding(_select_alternative(alternatives, position), position)
    return holdings


async def fetch_possible_versions(
    connection: Connection,
    ranch_id: str,
    since_versions: Mapping[str, int],
    now: float = 0,
    *,
    with_plan: bool = True,
) -> dict[str, frozenset[PossibleVersion]]:
    """Return the versions that each collar can hold or still activate, from its `since_versions` on."""
    if not since_versions:
        return {}
    rows = await connection.fetch(
        _SELECT_POSSIBLE_VERSIONS,
        ranch_id,
        list(since_versions),
        list(since_versions.values()),
        now,
        with_plan,
    )
    row_indexes: defaultdict[str, tuple[int, ...]] = defaultdict(tuple)
    for index, (dev_euis, _) in enumerate(rows):
        for dev_eui in dev_euis:
            row_indexes[dev_eui] += (index,)
    merge_rows = cache(
        lambda indexes: frozenset(PossibleVersion._make(each) for index in indexes for each in rows[index][1])
    )
    return {dev_eui: merge_rows(indexes) for dev_eui, indexes in row_indexes.items()}


def _list_alternatives(
    report: _Report, versions: Collection[PossibleVersion], fences: Mapping[int, VersionFence]
) -> list[Holding]:
    """Return the holdings that agree with `report`, the most probable first. Their open fences differ."""
    newest_first = sorted(versions, reverse=True)
    later = [each for each in newest_first if each.version > report.active_version]
    scheduled = dict.fromkeys(ScheduledFence(time, fences[version].fence) for version, time in later if time)
    active = fences.get(report.active_version)
    holding = Holding(
        active=active.fence if active else NO_FENCE,
        unconfirmed=tuple(dict.fromkeys(fences[version].fence for version, time in later if not time)),
        scheduled=tuple(sorted(scheduled, key=lambda each: each.activate_at)),
        capabilities=_decode_capabilities(report.capabilities),
        has_entered=report.has_entered,
    )
    if not active or report.open_count == 0:
        return [holding]
    passed_versions = [each.version for each in newest_first[len(later) :]] + [report.oldest_version]
    passed = dict.fromkeys(fences[version].fence for version in passed_versions if version in fences)
    route = [fence for fence in passed if fence.rings and fence != active.fence]
    predecessors = active.handover.predecessors
    if report.open_count == HandoverState.STRAGGLING or (report.open_count is None and len(route) > 1):
        open_fences = route if len(route) > 1 else list(dict.fromkeys((*predecessors, *route)))
        return [holding._replace(open_fences=tuple(open_fences[-MAX_OPEN_FENCE_COUNT:]))]
    # A single open fence is a predecessor, and most probably the oldest one that the collar has had.
    candidates = dict.fromkeys(
        (*(fence for fence in reversed(route) if fence in predecessors), *predecessors)
    )
    # A move to the active fence leaves a handover open, even if that move has no predecessors.
    return [holding._replace(open_fences=(fence,)) for fence in candidates or reversed(route)] or [holding]


def _select_alternative(alternatives: Sequence[Holding], position: Point | None) -> Holding:
    """Overlapping fences that contain `position` cannot be told apart, so all of them count as open."""
    holding = alternatives[0]
    if len(alternatives) > 1 and position and not holding.active.contains(position):
        candidates = (each.open_fences[0] for each in reversed(alternatives))
        if open_fences := tuple(fence for fence in candidates if fence.contains(position)):
            return holding._replace(open_fences=open_fences)
    return holding


def _decode_capabilities(value: int | None) -> Capabilities | None:
    if value is None:
        return None
    return Capabilities.from_int(value) if value else NO_CAPABILITIES
