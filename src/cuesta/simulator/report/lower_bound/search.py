"""Finds the lowest latency within which 99% of the fleet's assignments can be confirmed."""

from bisect import bisect_left
from collections.abc import Callable, Sequence
from math import ceil, inf, sqrt

import numpy as np
from msgspec import Struct

from cuesta.simulator.report.lower_bound.batches import bound_success_probability, list_batch_sets
from cuesta.simulator.report.lower_bound.capacity import compute_max_confirmations
from cuesta.simulator.report.lower_bound.demands import Demand, list_demands
from cuesta.simulator.report.lower_bound.link_latency import sample_latencies
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.results import CellResult

MIN_SAMPLE_COUNT = 50_000
RESOLUTION_S = 5
MAX_SUCCESS_PROBABILITY = 0.001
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
        demand: sample_latencies(
            scenario, demand, samples_per_collar, generator, can_select_gateway=can_select_gateway
        )
        for demand in all_demands
    }
    batch_sets = [batch_set for demands in cell_demands for batch_set in list_batch_sets(demands)]
    late_count = max_late_count = 0.01 * assignment_count
    if can_select_gateway:
        # A Poisson count of late batches falls that far once in 1,000 runs.
        batch_size = max(batch_set.batch_size for batch_set in batch_sets)
        late_count = batch_size * (sqrt(late_count / batch_size + 1) + 1.65) ** 2
    required_count = assignment_count - late_count
    uncongested_from_s = [inf] * len(cells)  # From this latency on, a cell needs no linear program.

    # The bound holds for both cases of `sample_latencies`. The reference needs only the first.
    case_indexes = range(2 if can_select_gateway else 1)

    def count_in_case(demand: Demand, latency_s: float, case_index: int) -> float:
        return float(np.searchsorted(samples[demand][case_index], latency_s, "right")) / samples_per_collar

    def count_timely_collars(demand: Demand, latency_s: float) -> float:
        return max(count_in_case(demand, latency_s, index) for index in case_indexes)

    def do_links_suffice(latency_s: float) -> bool:
        return any(do_links_suffice_in_case(latency_s, index) for index in case_indexes)

    def do_links_suffice_in_case(latency_s: float, case_index: int) -> bool:
        timely_counts = {demand: count_in_case(demand, latency_s, case_index) for demand in all_demands}
        if can_select_gateway:
            return (
                bound_success_probability(batch_sets, timely_counts, max_late_count)
                >= MAX_SUCCESS_PROBABILITY
            )
        return sum(timely_counts.values()) >= required_count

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


def _find_highest_insufficient(is_sufficient: Callable[[float], bool], low_s: int, max_s: float) -> int:
    high_s = low_s + RESOLUTION_S
    while low_s < max_s and not is_sufficient(high_s):
        low_s = high_s
        high_s = 2 * high_s
    latencies_s = range(low_s, high_s, RESOLUTION_S)
    return latencies_s[bisect_left(latencies_s, True, lo=1, key=is_sufficient) - 1]
