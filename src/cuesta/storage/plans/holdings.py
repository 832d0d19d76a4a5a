"""Reads what collars hold, from their receipts, their latest reports and the versions assigned to them."""

from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from functools import cache
from itertools import chain, compress
from typing import NamedTuple

from asyncpg import Record

from cuesta.domain.handovers import VersionFence
from cuesta.domain.holdings import Holding, HoldingGroup, ScheduledFence
from cuesta.geometry.polygons import group_by_containment
from cuesta.protocol.capabilities import NO_CAPABILITIES, Capabilities
from cuesta.protocol.fence import NO_FENCE, Point
from cuesta.protocol.handover import MAX_OPEN_FENCE_COUNT
from cuesta.protocol.report import Containment, HandoverState
from cuesta.storage.collars.collar_states import JOIN_CONTACTS
from cuesta.storage.connection.database import Connection
from cuesta.storage.plans.versions import fetch_version_fences
from cuesta.storage.ranches.transactions import RanchSnapshot

# This limits both the past and the future versions of each cohort. A collar stores at most 31 moves.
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
    FROM collars c {JOIN_CONTACTS}, LATERAL (
        SELECT CASE WHEN coalesce(reported_version, 0) > confirmed_version
            AND EXISTS (SELECT FROM find_assignment(c.dev_eui, reported_version))
            THEN reported_version ELSE confirmed_version END AS active_version OFFSET 0
    ) AS active, LATERAL (
        -- A receipt is written before its contact. Until then, any number of fences can be open.
        SELECT CASE WHEN reported_version < active_version AND capabilities IS NOT NULL THEN NULL
            ELSE coalesce(handover, 0) END AS open_count
    ) AS open
    WHERE c.ranch_id = $1 AND {{condition}}
"""

# Collars with equal reports, receipts and periods hold the same, so one of them stands for its group.
_SELECT_GROUPS = f"""
    SELECT min(dev_eui) AS first_dev_eui, cohort_id,
        string_agg(dev_eui, ' ') FILTER (WHERE longitude IS NULL) AS unlocated,
        string_agg(dev_eui, ' ') FILTER (WHERE longitude IS NOT NULL) AS located,
        array_agg(longitude) FILTER (WHERE longitude IS NOT NULL) AS longitudes,
        array_agg(latitude) FILTER (WHERE longitude IS NOT NULL) AS latitudes,
        (active_version, oldest_version, open_count, capabilities, has_entered,
            capabilities IS NOT NULL OR greatest(active_version, stored_version) > 0) AS report
    FROM ({_SELECT_REPORTS}) AS reports
    GROUP BY active_version, oldest_version, open_count, capabilities, has_entered, cohort_id, stored_version,
        CASE WHEN desired_version > oldest_version THEN array_to_string(ARRAY(
            SELECT concat_ws(' ', cohort_id, greatest(first_version, oldest_version), last_version)
            FROM periods WHERE dev_eui = reports.dev_eui AND last_version >= oldest_version
        ), ' ') END
"""
_SELECT_GROUPS_OF_COLLARS = _SELECT_GROUPS.format(condition="dev_eui = ANY (string_to_array($2, ','))")
_SELECT_GROUPS_OF_HERDS = _SELECT_GROUPS.format(condition="herd_id = ANY ($2) AND retired_at IS NULL")

# A collar that has acknowledged a stored version stores nothing that had been withdrawn by then. It can have
# passed such a version, whose fence can still be open. Collars with equal bounds share one lookup of their
# versions.
_SELECT_POSSIBLE_VERSIONS = f"""
    WITH ranges AS (
        SELECT p.cohort_id, greatest(first_version, since_version) AS first_version, last_version,
            stored_version, p.cohort_id = c.cohort_id AS is_present, confirmed_version,
            array_agg(dev_eui) AS dev_euis
        FROM unnest($2::text[], $3::integer[]) AS bounds (dev_eui, since_version)
        CROSS JOIN LATERAL (
            SELECT confirmed_version, stored_version, cohort_id FROM collars
            WHERE dev_eui = bounds.dev_eui OFFSET 0
        ) AS c
        CROSS JOIN LATERAL (
            SELECT cohort_id, first_version, last_version FROM periods
            WHERE dev_eui = bounds.dev_eui AND last_version >= since_version AND ranch_id || '' = $1 OFFSET 0
        ) AS p GROUP BY 1, 2, 3, 4, 5, 6
    )
    SELECT dev_euis, ARRAY(
        WITH possible AS NOT MATERIALIZED (
            SELECT version, coalesce(activate_at, 0) AS activate_at, withdrawn_at FROM versions
            WHERE cohort_id = ranges.cohort_id AND version BETWEEN first_version AND last_version
                AND (version >= stored_version OR withdrawn_at > coalesce(stored_at, 0)
                    OR version < confirmed_version AND coalesce(activate_at, 0) <= coalesce(stored_at, 0))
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


class GroupedHoldings(NamedTuple):
    groups: dict[str | None, list[HoldingGroup]]  # The key is the cohort id.
    positions: dict[str, Point]  # The keys are the DevEUIs of the collars that have reported a position.


class PossibleVersion(NamedTuple):
    version: int
    activate_at: int  # This is 0 unless the time is in the future.


class _Report(NamedTuple):
    active_version: int
    oldest_version: int  # This is the lowest version whose fence can be open or active.
    open_count: int | None  # This is a `HandoverState` value, or None if it is unknown.
    capabilities: int | None  # This is 0 for protocol 1, and None until the first contact is saved.
    has_entered: bool
    is_heard: bool


async def fetch_holdings(ranch: RanchSnapshot, dev_euis: Collection[str]) -> dict[str, CollarHolding]:
    """Return, by DevEUI, what those of `dev_euis` that belong to the ranch hold, and where they last were.

    Call this before writing an operation's versions, which would otherwise count as unconfirmed.
    """
    if not dev_euis:
        return {}
    rows = await ranch.connection.fetch(_SELECT_GROUPS_OF_COLLARS, ranch.ranch_id, ",".join(dev_euis))
    groups, positions = await _resolve_groups(ranch, rows, with_plan=True)
    return {
        dev_eui: CollarHolding(group.holding, positions.get(dev_eui))
        for group in chain.from_iterable(groups.values())
        for dev_eui in sorted(group.dev_euis)
    }


async def fetch_herd_holdings(ranch: RanchSnapshot, herd_ids: Collection[str]) -> GroupedHoldings:
    """Return what the herds' collars hold, without the scheduled fences that are still in their plans."""
    rows = await ranch.connection.fetch(_SELECT_GROUPS_OF_HERDS, ranch.ranch_id, herd_ids)
    return await _resolve_groups(ranch, rows, with_plan=False)


async def _resolve_groups(
    ranch: RanchSnapshot, rows: Sequence[Record], *, with_plan: bool
) -> GroupedHoldings:
    """Look up the fences for `rows` of `_SELECT_GROUPS`."""
    reports = {row["first_dev_eui"]: _Report._make(row["report"]) for row in rows}
    since_versions = {dev_eui: report.oldest_version for dev_eui, report in reports.items()}
    possible = await fetch_possible_versions(
        ranch.connection, ranch.ranch_id, since_versions, ranch.plan_time, with_plan=with_plan
    )
    numbers = {each.version for versions in set(possible.values()) for each in versions}
    numbers.update(since_versions.values(), (report.active_version for report in reports.values()))
    fences = await fetch_version_fences(ranch, numbers)
    holdings = GroupedHoldings({}, {})
    for (first_dev_eui, report), row in zip(reports.items(), rows, strict=True):
        located, unlocated = (row["located"] or "").split(), (row["unlocated"] or "").split()
        if located:
            points = zip(row["longitudes"], row["latitudes"], strict=True)
            holdings.positions.update(zip(located, points, strict=True))
        alternatives = _list_alternatives(report, possible.get(first_dev_eui, ()), fences)
        groups = _select_alternatives(alternatives, frozenset(located + unlocated), holdings.positions)
        holdings.groups.setdefault(row["cohort_id"], []).extend(groups)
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
        is_heard=report.is_heard,
    )
    if not active or report.open_count == 0:
        return [holding]
    passed_versions = [each.version for each in newest_first[len(later) :]] + [report.oldest_version]
    passed = dict.fromkeys(fences[version].fence for version in passed_versions if version in fences)
    route = [fence for fence in passed if fence.rings and fence != active.fence]
    predecessors = active.handover.predecessors
    if report.open_count is None and route:  # The saved position is older too, so it selects no fence.
        return [holding._replace(open_fences=tuple(route[-MAX_OPEN_FENCE_COUNT:]))]
    if report.open_count == HandoverState.STRAGGLING:
        open_fences = route if len(route) > 1 else list(dict.fromkeys((*predecessors, *route)))
        return [holding._replace(open_fences=tuple(open_fences[-MAX_OPEN_FENCE_COUNT:]))]
    # A single open fence is a predecessor, and most probably the oldest one that the collar has had.
    candidates = dict.fromkeys(
        (*(fence for fence in reversed(route) if fence in predecessors), *predecessors)
    )
    # A move to the active fence leaves a handover open, even if that move has no predecessors.
    return [holding._replace(open_fences=(fence,)) for fence in candidates or reversed(route)] or [holding]


def _select_alternatives(
    alternatives: Sequence[Holding], dev_euis: frozenset[str], positions: Mapping[str, Point]
) -> Iterator[HoldingGroup]:
    """Overlapping fences that contain a position cannot be told apart, so all of them count as open."""
    holding = alternatives[0]
    if len(alternatives) > 1:
        candidates = [each.open_fences[0] for each in reversed(alternatives)]
        groups = group_by_containment([holding.active, *candidates], positions, dev_euis)
        for (has_arrived, *containments), members in groups.items():
            containments[-1] |= has_arrived  # An animal in the active fence can have left the open one.
            # The position of an escaped animal rules out no fence.
            open_fences = tuple(compress(candidates, containments)) or tuple(candidates)
            yield HoldingGroup(holding._replace(open_fences=open_fences), frozenset(members))
            dev_euis = dev_euis.difference(members)
    if dev_euis:
        yield HoldingGroup(holding, dev_euis)


def _decode_capabilities(value: int | None) -> Capabilities | None:
    if value is None:
        return None
    return Capabilities.from_int(value) if value else NO_CAPABILITIES
