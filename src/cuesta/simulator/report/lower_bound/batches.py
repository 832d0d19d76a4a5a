"""Bounds the probability that few collars are late, when some of them can only be late together."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from cuesta.simulator.report.lower_bound.demands import Demand

_EXPONENTS = np.geomspace(1e-6, 20, 100)[:, np.newaxis]  # Chernoff's bound holds for each of these.


class BatchSet(NamedTuple):
    """Divides the collars of `demands` into independent batches of `batch_size`."""

    demands: list[Demand]
    batch_size: int

    @property
    def collar_count(self) -> int:
        return sum(demand.collar_count for demand in self.demands)


def list_batch_sets(cell_demands: Sequence[Demand]) -> list[BatchSet]:
    """Collars with groups that are edited together can report together. Every other collar is a batch."""
    grouped_demands: defaultdict[float, list[Demand]] = defaultdict(list)  # The key is the time of the edit.
    batch_sets = []
    for demand in cell_demands:
        if demand.has_groups:
            grouped_demands[demand.start_s].append(demand)
        else:
            batch_sets.append(BatchSet([demand], 1))
    return batch_sets + [
        BatchSet(demands, sum(demand.collar_count for demand in demands))
        for demands in grouped_demands.values()
    ]


def bound_success_probability(
    batch_sets: Sequence[BatchSet], timely_counts: Mapping[Demand, float], max_late_count: float
) -> float:
    """Bound the probability of at most `max_late_count` late collars. `timely_counts` are expected values.

    No dependence within a batch gives a higher bound than all of its collars being late together, or none.
    """
    collar_counts, batch_sizes, timely_totals = np.array(
        [
            (
                batch_set.collar_count,
                batch_set.batch_size,
                sum(map(timely_counts.__getitem__, batch_set.demands)),
            )
            for batch_set in batch_sets
        ]
    ).T
    timely_shares = np.minimum(timely_totals / collar_counts, 1)
    with np.errstate(divide="ignore"):
        logarithms = np.logaddexp(np.log(timely_shares), np.log1p(-timely_shares) - _EXPONENTS * batch_sizes)
    bounds = _EXPONENTS[:, 0] * np.floor(max_late_count) + logarithms @ (collar_counts / batch_sizes)
    return float(np.exp(min(bounds.min(), 0)))
