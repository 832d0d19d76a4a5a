"""Reads what collars hold, from their receipts, their latest reports and the versions assigned to them."""

from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from itertools import compress
from typing import Any, NamedTuple

from cuesta.domain.holdings import Holding, HoldingGroup, Holdings, Transition
from cuesta.geometry.polygons import group_by_containment
from cuesta.protocol.capabilities import NO_CAPABILITIES, Capabilities
from cuesta.protocol.fence import NO_FENCE, Fence, Point
from cuesta.protocol.report import Containment, HandoverState
from cuesta.risk.inputs import MoveContent
from cuesta.storage.collars.collar_states import JOIN_CONTACTS, REPORTED_CONTAINMENT
from cuesta.storage.collars.status_counts import (
    ANIMAL_COLUMNS,
    GROUP_ANIMALS,
    AnimalGroup,
    parse_animal_group,
)
from cuesta.storage.plans.contents import fetch_contents
from cuesta.storage.plans.possible_versions import PossibleVersion, fetch_possible_versions
from cuesta.storage.plans.versions import fetch_version_fences
from cuesta.storage.ranches.transactions import RanchSnapshot

# The end of a select list, with its FROM clause.
_REPORTS = f"""
    dev_eui, longitude, latitude, c.cohort_id, cohort_version, active_version,
        CASE WHEN open_count = 0 THEN active_version
            ELSE least(coalesce(settled_version, 0), active_version) END AS oldest_version,
        open_count, CASE
            -- Only a body without a handover is certain to replace a stored move that a restore has lost.
            WHEN coalesce(reported_stored_version, 0) > greatest(active_version, stored_version)
                AND NOT EXISTS (SELECT FROM find_assignment(c.dev_eui, reported_stored_version)) THEN 0
            WHEN seen_at IS NOT NULL THEN coalesce(capabilities, 0)
        END AS capabilities,
        CASE
            WHEN lost_version = active_version OR reported_version > active_version THEN false
            WHEN reported_version IS DISTINCT FROM active_version THEN NULL
            WHEN latest_containment = {Containment.CONTAINED} OR handover > 0 THEN true
            -- An escape can have begun under an earlier version.
            WHEN latest_containment = {Containment.ESCAPED} AND position_at >= confirmed_at THEN true
            -- A collar without a valid fix reports the same, so an earlier fix under this version decides.
            WHEN latest_containment = {Containment.NOT_ENTERED}
                AND (position_at < seen_at AND position_at >= confirmed_at) IS NOT TRUE THEN false
        END AS has_entered
    FROM collars c {JOIN_CONTACTS}, LATERAL (
        SELECT CASE WHEN coalesce(reported_version, 0) > confirmed_version
            AND EXISTS (SELECT FROM find_assignment(c.dev_eui, reported_version))
            THEN reported_version ELSE confirmed_version END AS active_version OFFSET 0
    ) AS active, LATERAL (
        -- A receipt is written before its contact, and a small report has no handover state or position.
        -- Until those are known for the active version, any of the earlier fences can be open.
        SELECT CASE
            WHEN capabilities IS NULL THEN coalesce(handover, 0)
            WHEN reported_version < active_version OR (handover > 0 AND position_at < confirmed_at) THEN NULL
            WHEN handover > 0 AND active_version > confirmed_version AND position_at < reported_at THEN NULL
            ELSE handover
        END AS open_count, {REPORTED_CONTAINMENT} AS latest_containment
    ) AS open
"""

# Collars with equal reports, receipts and periods hold the same, so one of them stands for its group.
_GROUP_REPORTS = """
    SELECT min(dev_eui) AS first_dev_eui, cohort_id,
        string_agg(dev_eui, ' ') FILTER (WHERE longitude IS NULL) AS unlocated,
        string_agg(dev_eui, ' ') FILTER (WHERE longitude IS NOT NULL) AS located,
        array_agg(longitude) FILTER (WHERE longitude IS NOT NULL) AS longitudes,
        array_agg(latitude) FILTER (WHERE longitude IS NOT NULL) AS latitudes,
        (active_version, oldest_version, open_count, capabilities, has_entered,
            capabilities IS NOT NULL OR greatest(active_version, stored_version) > 0,
            (SELECT version_floor FROM installation)) AS report,
        ARRAY(
            SELECT (version, 0::bigint, edit_id, ranch_id <> $1, greatest(activate_at, assigned_at))
            FROM unnest(ARRAY[oldest_version, active_version]) AS number,
                find_assignment(min(reports.dev_eui), number)
        ) AS reported_versions
    FROM reports
    GROUP BY active_version, oldest_version, open_count, capabilities, has_entered, cohort_id, stored_version,
        CASE WHEN least(desired_version, cohort_version) > oldest_version THEN array_to_string(ARRAY(
            SELECT concat_ws(' ', cohort_id, greatest(first_version, oldest_version), last_version)
            FROM periods WHERE dev_eui = reports.dev_eui AND last_version >= oldest_version
        ), ' ') END
"""
# The concatenation rules out a scan of the ranch, which would split $2 again for each collar.
_SELECT_GROUPS_OF_COLLARS = f"""
    WITH reports AS (
        SELECT desired_version, stored_version, {_REPORTS}
        WHERE c.ranch_id || '' = $1 AND dev_eui = ANY (string_to_array($2, ','))
    ) {_GROUP_REPORTS}
"""
# Looking up the contacts is most of the cost of a herd's status and of its holdings, so the two share it.
_SELECT_GROUPS_OF_HERDS = f"""
    WITH reports AS MATERIALIZED (
        SELECT {ANIMAL_COLUMNS}, {_REPORTS}
        WHERE c.ranch_id = $1 AND herd_id = ANY ($3) AND retired_at IS NULL
    )
    SELECT ARRAY(SELECT held FROM ({_GROUP_REPORTS}) AS held),
        ARRAY(SELECT animals FROM ({GROUP_ANIMALS}) AS animals)
"""


class _GroupRow(NamedTuple):
    first_dev_eui: str
    cohort_id: str | None
    unlocated: str | None
    located: str | None
    longitudes: list[int]
    latitudes: list[int]
    report: tuple[Any, ...]
    reported_versions: list[tuple[Any, ...]]


class _Report(NamedTuple):
    active_version: int
    oldest_version: int  # The lowest version whose fence can be open or active.
    open_count: int | None  # A `HandoverState` value, or None if it is unknown.
    capabilities: int | None  # 0 for protocol 1, and None until the first contact is saved.
    has_entered: bool | None  # None if only the animal's last position can show it.
    is_heard: bool
    version_floor: int  # The highest version that can have been issued before a restore.


async def fetch_holdings(ranch: RanchSnapshot, dev_euis: Collection[str]) -> Holdings:
    """Return the holdings of those of `dev_euis` that belong to the ranch.

    Call this before writing an operation's versions, which would otherwise count as unconfirmed.
    """
    if not dev_euis:
        return Holdings([], {})
    rows = await ranch.connection.fetch(_SELECT_GROUPS_OF_COLLARS, ranch.ranch_id, ",".join(dev_euis))
    return await _resolve_groups(ranch, rows)


async def fetch_herd_collars(
    ranch: RanchSnapshot, herd_ids: Collection[str]
) -> tuple[Holdings, list[AnimalGroup]]:
    """Return the holdings of the herds' collars, and the result of `fetch_animal_groups`."""
    [(rows, animal_rows)] = await ranch.connection.fetch(
        _SELECT_GROUPS_OF_HERDS, ranch.ranch_id, ranch.now, herd_ids
    )
    return await _resolve_groups(ranch, rows), list(map(parse_animal_group, animal_rows))


async def _resolve_groups(ranch: RanchSnapshot, records: Iterable[Iterable[Any]]) -> Holdings:
    """Look up the fences for `records` of `_GROUP_REPORTS`."""
    rows = list(map(_GroupRow._make, records))
    reports = {row.first_dev_eui: _Report._make(row.report) for row in rows}
    since_versions = {dev_eui: report.oldest_version for dev_eui, report in reports.items()}
    possible = await fetch_possible_versions(
        ranch.connection, ranch.ranch_id, since_versions, ranch.plan_time, is_exhaustive=True
    )
    version_lists = [
        sorted({*possible.get(row.first_dev_eui, ()), *map(PossibleVersion._make, row.reported_versions)})
        for row in rows
    ]
    edit_ids = {version.edit_id for versions in version_lists for version in versions}
    contents = await fetch_contents(ranch.connection, edit_ids)
    open_versions = await fetch_version_fences(
        ranch, {report.active_version for report in reports.values() if report.open_count != 0}
    )
    groups: list[HoldingGroup] = []
    positions: dict[str, Point] = {}
    for report, row, versions in zip(reports.values(), rows, version_lists, strict=True):
        located, unlocated = (row.located or "").split(), (row.unlocated or "").split()
        if located:
            points = zip(row.longitudes, row.latitudes, strict=True)
            positions.update(zip(located, points, strict=True))
        holding = _build_holding(report, versions, contents)
        passed = [
            contents[version.edit_id].fence
            for version in versions
            if version.version <= report.active_version
        ]
        active = (
            None if holding.active in holding.foreign_fences else open_versions.get(report.active_version)
        )
        predecessors = active.handover.predecessors if active else ()
        alternatives = _list_alternatives(holding, report.open_count, passed, predecessors)
        for alternative, members in _select_alternatives(
            alternatives, passed, frozenset(located + unlocated), positions
        ):
            group = HoldingGroup(alternative, row.cohort_id, members)
            groups += (
                _infer_entries(group, predecessors, positions) if report.has_entered is None else [group]
            )
    return Holdings(groups, positions)


def _infer_entries(
    group: HoldingGroup, predecessors: Sequence[Fence], positions: Mapping[str, Point]
) -> list[HoldingGroup]:
    """An animal has entered if it was last seen in the active fence, or on a route of handovers to it."""
    holding = group.holding
    route = [fence for fence in holding.open_fences if fence in predecessors]
    for later in route:  # The loop also visits the fences that it appends.
        route += [
            fence
            for fence in holding.open_fences
            if fence not in route and holding.can_hand_over(fence, later)
        ]
    containments = group_by_containment([holding.active, *route], positions, group.dev_euis)
    entered = frozenset[str]().union(*(members for key, members in containments.items() if any(key)))
    return [
        HoldingGroup(holding._replace(has_entered=has_entered), group.cohort_id, dev_euis)
        for has_entered, dev_euis in [(True, entered), (False, group.dev_euis - entered)]
        if dev_euis
    ]


def _build_holding(
    report: _Report, versions: Sequence[PossibleVersion], contents: Mapping[str, MoveContent]
) -> Holding:
    """Return a holding without open fences. `versions` is in ascending order."""
    active = NO_FENCE
    moves = []
    start_times = {}
    plan: list[Transition] = []  # The plan up to each version, as it was when that was issued.
    own_fences, foreign_fences = {NO_FENCE}, set[Fence]()
    for version, activate_at, edit_id, is_foreign, starts_at in versions:
        content = contents[edit_id]
        (foreign_fences if is_foreign else own_fences).add(content.fence)
        # A version replaces each lower one with the same time or a later one.
        while plan and plan[-1].activate_at >= max(activate_at, 1):
            plan.pop()
        origin = plan[-1].fence if plan else NO_FENCE
        plan.append(Transition(activate_at, origin, content.fence, content.requests_handover))
        if version == report.active_version:
            active = content.fence
        elif version > report.active_version:
            moves.append(plan[-1])
            if not activate_at:
                start_times[content.fence] = starts_at
    return Holding(
        active=active,
        moves=tuple(reversed(dict.fromkeys(reversed(moves)))),
        capabilities=_decode_capabilities(report.capabilities),
        has_entered=bool(report.has_entered),
        is_heard=report.is_heard or (bool(versions) and versions[0].version <= report.version_floor),
        foreign_fences=frozenset(foreign_fences - own_fences),
        start_times=tuple(start_times.items()),
    )


def _list_alternatives(
    holding: Holding, open_count: int | None, passed: Sequence[Fence], predecessors: Sequence[Fence]
) -> list[Holding]:
    """Return `holding` with each set of open fences that agrees with `open_count`, the most probable first.

    `passed` has the fences of the versions up to the active one, and `predecessors` those of its handover.
    """
    if not holding.active.rings or open_count == 0:
        return [holding]
    route = [fence for fence in dict.fromkeys(reversed(passed)) if fence.rings and fence != holding.active]
    if open_count is None:  # The saved position is older too, so it selects no fence.
        return [holding._replace(open_fences=tuple(dict.fromkeys((*route, *predecessors))))]
    if open_count == HandoverState.STRAGGLING:
        open_fences = route if len(route) > 1 else list(dict.fromkeys((*predecessors, *route)))
        return [holding._replace(open_fences=tuple(open_fences))]
    # A single open fence is a predecessor, and most probably the oldest one that the collar has had.
    candidates = dict.fromkeys(
        (*(fence for fence in reversed(route) if fence in predecessors), *predecessors)
    )
    # A move to the active fence leaves a handover open, even if that move has no predecessors.
    return [holding._replace(open_fences=(fence,)) for fence in candidates or reversed(route)] or [holding]


def _select_alternatives(
    alternatives: Sequence[Holding],
    passed: Sequence[Fence],
    dev_euis: frozenset[str],
    positions: Mapping[str, Point],
) -> Iterator[tuple[Holding, frozenset[str]]]:
    """Overlapping fences that contain a position cannot be told apart, so all of them count as open."""
    holding = alternatives[0]
    if len(alternatives) > 1:
        candidates = [alternative.open_fences[0] for alternative in reversed(alternatives)]
        groups = group_by_containment([holding.active, *candidates], positions, dev_euis)
        for (has_arrived, *containments), members in groups.items():
            if has_arrived:  # The animal can have left the open fence, whichever of `passed` that is.
                containments = [
                    is_inside or fence in passed or fence == candidates[-1]
                    for fence, is_inside in zip(candidates, containments, strict=True)
                ]
            # The position of an escaped animal rules out no fence.
            open_fences = tuple(compress(candidates, containments)) or tuple(candidates)
            yield holding._replace(open_fences=open_fences), frozenset(members)
            dev_euis = dev_euis.difference(members)
        holding = holding._replace(open_fences=tuple(candidates))  # The remaining collars have no position.
    if dev_euis:
        yield holding, dev_euis


def _decode_capabilities(value: int | None) -> Capabilities | None:
    if value is None:
        return None
    return Capabilities.from_int(value) if value else NO_CAPABILITIES
