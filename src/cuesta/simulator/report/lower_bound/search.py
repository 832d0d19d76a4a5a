"""Finds the lowest latency within which 99% of the fleet's assignments can be confirmed."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Sequence
from math import ceil, inf, sqrt

import numpy as np
from msgspec import Struct

from cuesta.simulator.report.lower_bound.capacity import compute_max_confirmations
from cuesta.simulator.report.lower_bound.demands import Demand, list_demands
from cuesta.simulator.report.lower_bound.link_latency import sample_latencies
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.results import CellResult

MIN_SAMPLE_COUNT = 50_000
RESOLUTION_S = 5
_SOLVER_TOLERANCE = 1e-6


class LowerBound(Struct, frozen=True):
    links_p99_s: float | None = None  # This bound follows from the report interval and loss alone.
    p99_s: float | None = None  # This bound also includes the gateways' capacity.


def compute_lower_bound(
    scenario: Scenario, cells: Sequence[CellResult], *, can_select_gateway: bool = True
) -> LowerBound:
    """Without `can_select_gateway` the result is not strict: a server can pass over a busy gateway."""
    cell_demands = [list_demands(scenario, cell) for cell in cells]
    all_demands = [demand for demands in cell_demands for demand in demands]
    if not (assignment_count := sum(demand.collar_count for demand in all_demands)):
        return LowerBound()
    samples_per_collar = ceil(MIN_SAMPLE_COUNT / assignment_count)
    generator = np.random.default_rng(scenario.seed)
    samples = {
        each: sample_latencies(
            scenario, each, samples_per_collar, generator, can_select_gateway=can_select_gateway
        )
        for each in all_demands
    }
    late_count = 0.01 * assignment_count
    if can_select_gateway:
        # A Poisson count of late batches falls that far once in 1,000 runs.
        batch_size = max(map(_count_correlated_collars, cell_demands))
        late_count = batch_size * (sqrt(late_count / batch_size + 1) + 1.65) ** 2
    required_count = assignment_count - late_count
    uncongested_from_s = [inf] * len(cells)  # From this latency on, a cell needs no linear program.

    def count_timely_collars(demand: Demand, latency_s: float) -> float:
        return float(np.searchsorted(samples[demand], latency_s, "right")) / samples_per_collar

    def do_links_suffice(latency_s: float) -> bool:
        return sum(count_timely_collars(demand, latency_s) for demand in all_demands) >= required_count

    def does_capacity_suffice(latency_s: float) -> bool:
        count = sum(count_timely_collars(demand, latency_s) for demand in all_demands)
        for index, demands in enumerate(cell_demands):
            if count >= required_count - _SOLVER_TOLERANCE and latency_s < uncongested_from_s[index]:
                limits = [count_timely_collars(demand, latency_s) for demand in demands]
                delayed_count = sum(limits) - compute_max_confirmations(scenario, demands, limits, latency_s)
                count -= delayed_count
                if delayed_count < _SOLVER_TOLERANCE:
                    uncongested_from_s[index] = latency_s
        return count >= required_count - _SOLVER_TOLERANCE

    links_p99_s = _find_highest_insufficient(do_links_suffice, 0, scenario.max_duration_s)
    p99_s = _find_highest_insufficient(does_capacity_suffice, links_p99_s, scenario.max_duration_s)
    return LowerBound(links_p99_s, p99_s)


def _count_correlated_collars(demands: Sequence[Demand]) -> int:
    """Collars with groups that are edited together can report together, so all are early or all late."""
    counts: dict[float, int] = defaultdict(int)  # The key is the time of the edit.
    for demand in demands:
        if demand.has_groups:
            counts[demand.start_s] += demand.collar_count
    return max(counts.values(), default=1)


def _find_highest_insufficient(is_sufficient: Callable[[float], bool], low_s: int, max_s: float) -> int:
    high_s = low_s + RESOLUTION_S
    while low_s < max_s and not is_sufficient(high_s):
        low_s = high_s
        high_s = 2 * high_s
    latencies_s = range(low_s, high_s, RESOLUTION_S)
    return latencies_s[bisect_left(latencies_s, True, lo=1, key=is_sufficient) - 1]
