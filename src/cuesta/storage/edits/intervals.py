"""Reads when each version was due for a collar, and from when the collar can have enforced it."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, field
from functools import cache
from itertools import pairwise
from operator import attrgetter

from cuesta.domain.enforcement import find_earliest_activations
from cuesta.domain.history import CohortVersion, Interval, Membership, Period, list_intervals
from cuesta.protocol.fence import MAX_VERSION
from cuesta.storage.collars.history import fetch_periods
from cuesta.storage.connection.batches import iterate_batches
from cuesta.storage.connection.threads import compute_in_transaction
from cuesta.storage.errors import InvalidInputError
from cuesta.storage.ranches.transactions import RanchSnapshot

MAX_ENTRY_COUNT = 50_000  # This limits a proof's assignments, and separately its incidents.
_MAX_RECEIPTS_PER_ENTRY = 4
_MAX_VERSIONS_PER_ENTRY = 200  # Most versions of a plan that is often reissued are ruled out quickly.

# This selects each collar's receipts from its confirmed version at $4 until its end, and its next
# confirmation.
_SELECT_RECEIPT_TIMES = """
    SELECT dev_eui, r.version, kind = 'confirmed', received_at
    FROM unnest($2::text[], $3::float8[]) AS c (dev_eui, ended_at), LATERAL (
        SELECT coalesce(max(version), 0) AS first_version FROM receipts
        WHERE dev_eui = c.dev_eui AND kind = 'confirmed' AND received_at <= $4
    ) AS confirmed, LATERAL (
        SELECT version, kind, received_at, ranch_id FROM receipts
        WHERE dev_eui = c.dev_eui AND version >= first_version AND received_at <= ended_at
        UNION ALL (
            SELECT version, kind, received_at, ranch_id FROM receipts
            WHERE dev_eui = c.dev_eui AND version >= first_version AND received_at > ended_at
                AND kind = 'confirmed' ORDER BY version LIMIT 1
        )
    ) r WHERE ranch_id || '' = $1 LIMIT $5
"""

IntervalLookup = Callable[[tuple[Membership, ...]], dict[int, Interval]]


@dataclass(slots=True)
class CollarHistory:
    """One collar in a ranch, on any animal and in any herd. The keys are versions."""

    confirmed_times: dict[int, float] = field(default_factory=dict)
    stored_times: dict[int, float] = field(default_factory=dict)
    # These are the earliest possible activation times.
    activation_times: dict[int, float] = field(default_factory=dict)
    intervals: dict[int, Interval] = field(default_factory=dict)

    def get_confirmed_version(self, time: float) -> int:
        return max((version for version, each in self.confirmed_times.items() if each <= time), default=0)


def check_entry_count(entry_count: int) -> None:
    if entry_count > MAX_ENTRY_COUNT:
        message = (
            f"the proof would have more than {MAX_ENTRY_COUNT} assignments or incidents; "
            "choose a shorter period"
        )
        raise InvalidInputError(message, "proof_too_large", limit=MAX_ENTRY_COUNT)


async def fetch_histories(
    ranch: RanchSnapshot, start: float, end_times: Mapping[str, float]
) -> tuple[dict[str, CollarHistory], IntervalLookup]:
    """Return the history of each collar in `end_times` from `start`, and the lookup of their intervals."""
    histories = {dev_eui: CollarHistory() for dev_eui in end_times}
    rows = await ranch.connection.fetch(
        _SELECT_RECEIPT_TIMES,
        ranch.ranch_id,
        list(end_times),
        list(end_times.values()),
        start,
        _MAX_RECEIPTS_PER_ENTRY * (MAX_ENTRY_COUNT + 1),
    )
    check_entry_count(len(rows) // _MAX_RECEIPTS_PER_ENTRY)
    async for batch in iterate_batches(rows):
        for dev_eui, version, is_confirmed, received_at in batch:
            history = histories[dev_eui]
            (history.confirmed_times if is_confirmed else history.stored_times)[version] = received_at

    periods = await fetch_periods(ranch, "dev_eui = ANY ($2)", list(end_times))
    periods = await _add_retirements(ranch, periods)
    memberships: defaultdict[str, tuple[Membership, ...]] = defaultdict(tuple)
    for period in periods:
        memberships[period.dev_eui] += period.memberships
    first_versions = {dev_eui: each.get_confirmed_version(start) for dev_eui, each in histories.items()}
    end = max(end_times.values(), default=start)
    get_intervals = await load_intervals(
        ranch, periods, {row["version"] for row in rows}, start, end, min(first_versions.values(), default=0)
    )

    @cache
    def sort_intervals(collar_memberships: tuple[Membership, ...]) -> list[Interval]:
        return sorted(each for each in get_intervals(collar_memberships).values() if each.assigned_at <= end)

    def add_activation_times() -> None:
        version_count = 0
        for dev_eui, history in histories.items():
            history.intervals = get_intervals(memberships[dev_eui])
            intervals = sort_intervals(memberships[dev_eui])
            intervals = intervals[
                bisect_left(intervals, first_versions[dev_eui], key=attrgetter("version")) :
            ]
            version_count += len(intervals)
            check_entry_count(version_count // _MAX_VERSIONS_PER_ENTRY)
            times = find_earliest_activations(intervals, history.confirmed_times, history.stored_times)
            history.activation_times = {
                key: time for key, time in times.items() if time <= end_times[dev_eui]
            }

    await compute_in_transaction(ranch.connection, add_activation_times)
    return histories, get_intervals


async def _add_retirements(ranch: RanchSnapshot, periods: list[Period]) -> list[Period]:
    """Prepend a period with the releases that each reused collar can have received while it was retired."""
    reused_dev_euis = {
        earlier.dev_eui
        for earlier, later in pairwise(periods)
        if earlier.dev_eui == later.dev_eui and earlier.end_reason in ("retired", "replaced")
    }
    query = "SELECT dev_eui, build_retired_cohort_id(dev_eui) FROM unnest($1::text[]) AS dev_eui"
    retirements = [
        Period(dev_eui, None, None, None, None, (Membership(cohort_id, 0, MAX_VERSION, 0, math.inf),))
        for dev_eui, cohort_id in await ranch.connection.fetch(query, reused_dev_euis)
    ]
    return retirements + periods


async def load_intervals(
    ranch: RanchSnapshot,
    periods: Collection[Period],
    required_versions: Collection[int],
    start: float = 0,
    end: float = 0,
    first_version: float = math.inf,
) -> IntervalLookup:
    """Return a cached function, because most collars of a herd have the same memberships.

    Of the withdrawn versions, it knows `required_versions`, those timed between `start` and `end`, and those
    from `first_version` that are timed before `start`.
    """
    rows = await ranch.connection.fetch(
        f"""
        SELECT cohort_id, {", ".join(CohortVersion._fields)} FROM versions WHERE cohort_id = ANY ($1) AND (
            withdrawn_at = 'Infinity' OR version = ANY ($2)
            OR (activate_at::float8 <= $4 AND (activate_at::float8 >= $3 OR version >= $5::float8))
        )
        """,
        {membership.cohort_id for period in periods for membership in period.memberships},
        required_versions,
        start,
        end,
        first_version,
    )
    versions = defaultdict(list)
    async for batch in iterate_batches(rows):
        for cohort_id, *values in batch:
            versions[cohort_id].append(CohortVersion(*values))
    return cache(lambda memberships: list_intervals(memberships, versions))
