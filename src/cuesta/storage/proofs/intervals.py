"""Reads when each version was due for a collar, and when the collar can have enforced it."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from functools import cache
from operator import attrgetter

from cuesta.domain.enforcement import find_earliest_activations, find_latest_deactivations
from cuesta.domain.history import (
    CohortVersion,
    Interval,
    Membership,
    Period,
    Span,
    list_intervals,
    list_release_intervals,
)
from cuesta.domain.status import EARLY_ACTIVATION_S
from cuesta.protocol.fence import MAX_VERSION
from cuesta.storage.connection.batches import iterate_batches
from cuesta.storage.connection.threads import compute_in_transaction
from cuesta.storage.errors import InvalidInputError
from cuesta.storage.plans.versions import fetch_version_fences
from cuesta.storage.ranches.transactions import RanchSnapshot

MAX_ENTRY_COUNT = 50_000  # Limits a proof's assignments, and separately its incidents.
_MAX_REPORTS_PER_ENTRY = 8
_MAX_VERSIONS_PER_ENTRY = 200  # Most versions of a plan that is often reissued are ruled out quickly.
# Without a report of closed fences, a handover is traced back through this many confirmed versions.
_MAX_LOOKBACK_COUNT = 32

# Selects the lowest version that each collar can have had active or open at $3, and the times of its
# next $4 confirmations after its end.
_SELECT_BOUNDS = f"""
    SELECT dev_eui, CASE
        WHEN has_handover OR settled_version >= oldest_version
            THEN least(coalesce(settled_version, oldest_version), confirmed_version)
        ELSE coalesce(confirmed_version, 0)
    END, ARRAY(
        SELECT received_at
        FROM find_next_confirmations(c.dev_eui, coalesce(confirmed_version, 0), ended_at, $4)
    ) FROM unnest($1::text[], $2::float8[]) AS c (dev_eui, ended_at), LATERAL (
        SELECT max(version) AS settled_version FROM find_latest_receipts(c.dev_eui, 'settled', $3, 1)
    ) AS settled, LATERAL (
        SELECT CASE WHEN count(*) = {_MAX_LOOKBACK_COUNT} THEN min(version) WHEN count(*) > 0 THEN 0 END
                AS oldest_version,
            max(version) AS confirmed_version, bool_or(has_handover) AS has_handover
        FROM find_latest_receipts(c.dev_eui, 'confirmed', $3, {_MAX_LOOKBACK_COUNT})
    ) AS confirmed
"""

# A receipt for another ranch is included, because it ends the fences of this one.
_SELECT_REPORT_TIMES = """
    SELECT dev_eui, r.*
    FROM unnest($1::text[], $2::integer[], $3::float8[]) AS c (dev_eui, first_version, ended_at), LATERAL (
        SELECT version, kind, received_at, has_handover FROM unpacked_receipts
        WHERE dev_eui = c.dev_eui AND version >= c.first_version AND received_at <= ended_at
        UNION ALL
        SELECT version, kind, received_at, has_handover FROM packed_receipts
        WHERE dev_eui = c.dev_eui AND version >= c.first_version AND received_at <= ended_at
            AND last_version >= c.first_version AND first_at <= ended_at
    ) r LIMIT $4
"""

# Selects the highest version of $2 whose first confirmation, in $3, shows a clock that is ahead.
_SELECT_LAST_EARLY_VERSION = f"""
    SELECT coalesce(max(version), 0) FROM unnest($2::integer[], $3::float8[]) AS c (version, confirmed_at)
    JOIN versions USING (version) WHERE ranch_id = $1 AND activate_at > confirmed_at + {EARLY_ACTIVATION_S}
"""


class IntervalLookup:
    """Caches the intervals of memberships, because most collars of a herd have the same ones."""

    def __init__(
        self, versions: Mapping[str, list[CohortVersion]], retired_cohort_ids: Mapping[str, str]
    ) -> None:
        self._versions = versions
        self._retired_cohort_ids = retired_cohort_ids
        self.get_intervals = cache(lambda memberships: list_intervals(memberships, versions))

    def list_retired_memberships(self, dev_eui: str) -> tuple[Membership, ...]:
        cohort_id = self._retired_cohort_ids.get(dev_eui)
        return (Membership(cohort_id, 0, MAX_VERSION, 0, math.inf),) if cohort_id else ()

    def list_with_releases(self, period: Period) -> dict[int, Interval]:
        """Return the intervals of `period` and of the retirement that follows it, if any."""
        intervals = self.get_intervals(period.memberships)
        if not period.is_retired:
            return intervals
        versions = self._versions.get(self._retired_cohort_ids[period.dev_eui], ())
        return intervals | list_release_intervals(period, versions)


@dataclass(slots=True)
class CollarHistory:
    """One collar in a ranch, on any animal and in any herd. The keys are versions."""

    first_version: int
    loaded_until: float
    confirmed_times: dict[int, float] = field(default_factory=dict)
    stored_times: dict[int, float] = field(default_factory=dict)
    settled_times: dict[int, float] = field(default_factory=dict)
    handover_versions: set[int] = field(default_factory=set)
    intervals: dict[int, Interval] = field(default_factory=dict)
    # The earliest possible activation times, and the latest possible deactivation times.
    activation_times: dict[int, float] = field(default_factory=dict)
    deactivation_times: dict[int, float] = field(default_factory=dict)

    def list_possible_spans(self, period: Period, end: float) -> dict[int, Span]:
        """Return when each version that can have activated by `end` can have been enforced in `period`."""
        spans = {}
        for version, activated_at in self.activation_times.items():
            deactivated_at = self.deactivation_times.get(version, math.inf)
            has_ended_before = activated_at < period.started_at and deactivated_at <= period.started_at
            if activated_at <= min(end, period.reassigned_at) and not has_ended_before:
                start = max(activated_at, period.started_at)
                spans[version] = Span(start, max(start, min(deactivated_at, period.reassigned_at)))
        return spans


def check_entry_count(entry_count: int) -> None:
    if entry_count > MAX_ENTRY_COUNT:
        message = (
            f"the proof would have more than {MAX_ENTRY_COUNT} assignments or incidents; "
            "choose a shorter period"
        )
        raise InvalidInputError(message, "proof_too_large", limit=MAX_ENTRY_COUNT)


async def fetch_histories(
    ranch: RanchSnapshot, periods: Collection[Period], start: float, end_times: Mapping[str, float]
) -> dict[str, CollarHistory]:
    """Return the history of each collar in `end_times` from `start`. `periods` are all of these collars.

    A history continues past its end time until the versions that can be enforced then are deactivated.
    """
    histories: dict[str, CollarHistory] = {}
    lookahead_count = 2
    while end_times:
        rows = await ranch.connection.fetch(
            _SELECT_BOUNDS, list(end_times), list(end_times.values()), start, lookahead_count
        )
        loaded = {
            dev_eui: CollarHistory(version, max(times) if len(times) == lookahead_count else math.inf)
            for dev_eui, version, times in rows
        }
        await _add_report_times(ranch, loaded)
        await _add_activation_times(
            ranch, loaded, [period for period in periods if period.dev_eui in loaded], start
        )
        await _add_deactivation_times(ranch, loaded.values())
        histories |= loaded
        end_times = {
            dev_eui: end_times[dev_eui]
            for dev_eui, history in loaded.items()
            if history.loaded_until < math.inf
            for version in history.activation_times.keys() - history.deactivation_times.keys()
            if history.activation_times[version] <= end_times[dev_eui]
        }
        lookahead_count *= 4
    return histories


async def _add_report_times(ranch: RanchSnapshot, histories: Mapping[str, CollarHistory]) -> None:
    rows = await ranch.connection.fetch(
        _SELECT_REPORT_TIMES,
        list(histories),
        [history.first_version for history in histories.values()],
        [history.loaded_until for history in histories.values()],
        _MAX_REPORTS_PER_ENTRY * (MAX_ENTRY_COUNT + 1),
    )
    check_entry_count(len(rows) // _MAX_REPORTS_PER_ENTRY)
    async for batch in iterate_batches(rows):
        for dev_eui, version, kind, time, has_handover in batch:
            history = histories[dev_eui]
            if kind == "confirmed":
                history.confirmed_times[version] = time
                if has_handover:
                    history.handover_versions.add(version)
            else:
                times = history.stored_times if kind == "stored" else history.settled_times
                times[version] = min(time, times.get(version, time))  # A packed version can be settled again.


async def _fetch_last_early_version(ranch: RanchSnapshot, histories: Collection[CollarHistory]) -> int:
    first_times: dict[int, float] = {}
    async for batch in iterate_batches(list(histories)):
        for history in batch:
            for version, time in history.confirmed_times.items():
                first_times[version] = min(time, first_times.get(version, math.inf))
    last_version: int = await ranch.connection.fetchval(
        _SELECT_LAST_EARLY_VERSION, ranch.ranch_id, list(first_times), list(first_times.values())
    )
    return last_version


async def _add_activation_times(
    ranch: RanchSnapshot, histories: Mapping[str, CollarHistory], periods: Collection[Period], start: float
) -> None:
    lookup = await load_intervals(
        ranch,
        periods,
        {
            version
            for history in histories.values()
            for version in (*history.confirmed_times, *history.stored_times)
        },
        start,
        min(ranch.plan_time, max(history.loaded_until for history in histories.values())),
        min(history.first_version for history in histories.values()),
        await _fetch_last_early_version(ranch, histories.values()),
    )
    memberships = {dev_eui: lookup.list_retired_memberships(dev_eui) for dev_eui in histories}
    for period in periods:
        memberships[period.dev_eui] += period.memberships
    sort_intervals = cache(lambda key: sorted(lookup.get_intervals(key).values()))

    def add_times() -> None:
        version_count = 0
        for dev_eui, history in histories.items():
            history.intervals = lookup.get_intervals(memberships[dev_eui])
            intervals = sort_intervals(memberships[dev_eui])
            first_index = bisect_left(intervals, history.first_version, key=attrgetter("version"))
            end = min(history.loaded_until, ranch.plan_time)
            intervals = [interval for interval in intervals[first_index:] if interval.assigned_at <= end]
            version_count += len(intervals)
            check_entry_count(version_count // _MAX_VERSIONS_PER_ENTRY)
            times = find_earliest_activations(intervals, history.confirmed_times, history.stored_times)
            history.activation_times = {version: time for version, time in times.items() if time <= end}

    await compute_in_transaction(ranch.connection, add_times)


async def _add_deactivation_times(ranch: RanchSnapshot, histories: Collection[CollarHistory]) -> None:
    fences = await fetch_version_fences(
        ranch, {version for history in histories for version in history.activation_times}
    )

    def add_times() -> None:
        for history in histories:
            possible_versions = {version: fences[version] for version in history.activation_times}
            history.deactivation_times = find_latest_deactivations(
                possible_versions, history.confirmed_times, history.handover_versions, history.settled_times
            )

    await compute_in_transaction(ranch.connection, add_times)


async def load_intervals(
    ranch: RanchSnapshot,
    periods: Collection[Period],
    required_versions: Collection[int],
    start: float = 0,
    end: float = 0,
    first_version: float = math.inf,
    last_early_version: int = 0,
) -> IntervalLookup:
    """Return the lookup for `periods` and the retirements that follow them.

    Of the withdrawn versions, it knows `required_versions`, those that applied immediately, those timed
    between `start` and `end`, and those from `first_version` that are timed before `start`. It also knows
    all from `first_version` to `last_early_version`, because a clock that is ahead can have activated them.
    Given `first_version`, it knows no lower version. An interval depends only on higher ones.
    """
    query = "SELECT dev_eui, build_retired_cohort_id(dev_eui) FROM unnest($1::text[]) AS dev_eui"
    rows = await ranch.connection.fetch(query, {period.dev_eui for period in periods if period.is_retired})
    retired_cohort_ids = {row[0]: row[1] for row in rows}
    # A collar's retired cohort has the same id in every ranch.
    rows = await ranch.connection.fetch(
        f"""
        SELECT cohort_id, {", ".join(CohortVersion._fields)} FROM versions
        WHERE cohort_id = ANY ($1) AND ranch_id || '' = $6 AND version >= $8 AND (
            withdrawn_at = 'Infinity' OR version = ANY ($2) OR activate_at::float8 IS NULL
            OR (activate_at::float8 <= $4 AND (activate_at::float8 >= $3 OR version >= $5::float8))
            OR (version >= $5::float8 AND version <= $7)
        )
        """,
        {membership.cohort_id for period in periods for membership in period.memberships}.union(
            retired_cohort_ids.values()
        ),
        required_versions,
        start,
        end,
        first_version,
        ranch.ranch_id,
        last_early_version,
        0 if first_version == math.inf else int(first_version),
    )
    versions = defaultdict(list)
    async for batch in iterate_batches(rows):
        for cohort_id, *values in batch:
            versions[cohort_id].append(CohortVersion(*values))
    return IntervalLookup(versions, retired_cohort_ids)
