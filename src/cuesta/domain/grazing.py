"""Derives grazing records from the fences that were due, and the collars that they were due for.

docs/reference/grazing.md states the rules.
"""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import accumulate, pairwise
from typing import NamedTuple

from cuesta.domain.history import Span

DAY_S = 86_400


class Land(NamedTuple):
    """What an edit assigns. The paddock is the one that its request named, if any."""

    fence: bytes = b""
    paddock_id: str | None = None
    paddock_name: str | None = None
    is_transit: bool = False


class Stay(NamedTuple):
    """A number of animals of one herd had one due fence, or none."""

    started_at: float
    ended_at: float
    herd_key: str
    animal_count: int
    land: Land


class Occupancy(NamedTuple):
    """A constant number of animals of one herd was in one paddock."""

    started_at: float
    ended_at: float
    paddock_id: str
    herd_key: str
    animal_count: int


def measure_animal_days(item: Stay | Occupancy, span: Span) -> float:
    return (
        item.animal_count * max(0.0, min(item.ended_at, span.end) - max(item.started_at, span.start)) / DAY_S
    )


def iterate_stays(
    herd_key: str, count_changes: Mapping[float, int], lands: Mapping[float, Land], span: Span
) -> Iterator[Stay]:
    """Yield a cohort's stays within `span`. The keys of both mappings are the times of the changes."""
    animal_count, land = 0, Land()
    for time, next_time in pairwise([*sorted(count_changes.keys() | lands.keys()), math.inf]):
        animal_count += count_changes.get(time, 0)
        land = lands.get(time, land)
        if animal_count and (start := max(time, span.start)) < (end := min(next_time, span.end)):
            yield Stay(start, end, herd_key, animal_count, land)


def attribute_transits(stays: Sequence[Stay]) -> list[Stay]:
    """Give each transit the land from which its herd came, if it had any. `stays` are in time order."""
    origins: dict[tuple[str, float], Stay] = {}  # The largest stay of a herd that ends at a time.
    result = []
    for stay in stays:
        origin = origins.get((stay.herd_key, stay.started_at))
        if stay.land.is_transit and origin:
            stay = stay._replace(land=origin.land)
        key = stay.herd_key, stay.ended_at
        if stay.land.fence and stay.animal_count > (origins[key].animal_count if key in origins else 0):
            origins[key] = stay
        result.append(stay)
    return result


def merge_stays(stays: Iterable[tuple[Stay, str]]) -> list[Occupancy]:
    """Sum the stays of each herd and paddock id, and return the result in time order."""
    count_changes: defaultdict[tuple[str, str], Counter[float]] = defaultdict(Counter)
    for stay, paddock_id in stays:
        changes = count_changes[paddock_id, stay.herd_key]
        changes[stay.started_at] += stay.animal_count
        changes[stay.ended_at] -= stay.animal_count
    occupancies = []
    for (paddock_id, herd_key), changes in count_changes.items():
        times = sorted(time for time, change in changes.items() if change)
        for (start, end), count in zip(
            pairwise(times), accumulate(map(changes.__getitem__, times)), strict=False
        ):
            if count:
                occupancies.append(Occupancy(start, end, paddock_id, herd_key, count))
    return sorted(occupancies)


def find_rest_start(grazed_spans: Sequence[Span], time: float) -> float | None:
    """Return the last time up to `time` of the `grazed_spans` that start before it, which are joined."""
    index = bisect_right(grazed_spans, (time, -math.inf))
    return min(grazed_spans[index - 1].end, time) if index else None
