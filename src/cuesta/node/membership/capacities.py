"""Estimates which nodes can do less than the others, as on a slow or crowded machine (journal/placement.md).

A node's busy time is far from proportional to its webhooks, because larger batches are cheaper. So it is not
divided among the cells. A node that stays much busier than its peers gets a smaller share of the webhooks.
"""

from collections import Counter
from collections.abc import Mapping
from statistics import fmean, median_low

SATURATED_BUSY_RATIO = 0.8
RELAXED_BUSY_RATIO = 0.5  # Below this, a node's capacity returns towards that of the others.
MIN_BUSY_DIFFERENCE = 0.2  # If the median node is nearly as busy, a move only adds the load of a cell.
MIN_REPORT_COUNT = 4  # A shorter peak, such as the loading of ranches, changes nothing.
_SHARE_FACTOR = 0.85  # This must take a node beyond `balancing.LOAD_TOLERANCE`.
_MIN_CAPACITY = 0.25
_RECOVERY_FACTOR = 1.01


class Capacities:
    def __init__(self) -> None:
        self.by_address: dict[str, float] = {}  # A node without an entry has the full capacity of 1.
        self.saturated_addresses: set[str] = set()
        self._saturated_report_counts: Counter[str] = Counter()

    def record_reports(self, busy_ratios: Mapping[str, float], webhook_rates: Mapping[str, float]) -> None:
        """Both are by address. A busy ratio includes the time for which the node waited for a CPU.

        A capacity follows the node's present share, so it stops falling while no cell can move.
        """
        min_ratio = max(SATURATED_BUSY_RATIO, median_low(busy_ratios.values()) + MIN_BUSY_DIFFERENCE)
        counts = self._saturated_report_counts = Counter(
            {
                address: self._saturated_report_counts[address] + 1
                for address, ratio in busy_ratios.items()
                if ratio >= min_ratio
            }
        )
        self.saturated_addresses = {address for address in counts if counts[address] >= MIN_REPORT_COUNT}
        full_rate = fmean(
            webhook_rates[address] / self.by_address.get(address, 1.0)
            for address in busy_ratios.keys() - self.saturated_addresses
        )
        for address, ratio in busy_ratios.items():
            capacity = self.by_address.pop(address, 1.0)
            if address in self.saturated_addresses and full_rate:
                capacity = min(capacity, _SHARE_FACTOR * webhook_rates[address] / full_rate)
            elif ratio < RELAXED_BUSY_RATIO:
                capacity *= _RECOVERY_FACTOR
            if capacity < 1:
                self.by_address[address] = max(capacity, _MIN_CAPACITY)
