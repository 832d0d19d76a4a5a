"""Estimates which nodes can do less than the others, as on a slow or crowded machine (journal/placement.md).

A node's busy time is far from proportional to its webhooks, because larger batches are cheaper. So it is not
divided among the cells. A node that stays much busier than its peers gets a smaller share of the webhooks.
"""

from collections.abc import Collection, Mapping
from statistics import fmean, median_low

SATURATED_BUSY_RATIO = 0.8
RELAXED_BUSY_RATIO = 0.5  # Below this, a node's capacity returns towards that of the others.
MIN_BUSY_DIFFERENCE = 0.2  # If the median node is nearly as busy, a move only adds the load of a cell.
MIN_REPORT_COUNT = 4  # A shorter peak, such as the loading of ranches, changes nothing.
_SHARE_FACTOR = 0.85  # This must take a node beyond `balancing.LOAD_TOLERANCE`.
_SHEDDING_SHARE_FACTOR = 0.7
_MIN_CAPACITY = 0.25
_RECOVERY_FACTOR = 1.01


class Capacities:
    def __init__(self) -> None:
        self.by_address: dict[str, float] = {}  # A node without an entry has the full capacity of 1.
        self.shedding_addresses: set[str] = set()  # These nodes shed webhooks for lack of capacity.
        self._saturated_report_counts: dict[str, int] = {}

    def record_reports(
        self,
        busy_ratios: Mapping[str, float],
        webhook_rates: Mapping[str, float],
        shedding_addresses: Collection[str] = (),
    ) -> None:
        """The keys are addresses. A busy ratio includes the time for which the node waited for a CPU.

        A capacity follows the node's present share, so it stops falling while no cell can move.
        """
        self._saturated_report_counts = counts = {
            address: self._saturated_report_counts.get(address, 0) + 1
            for address in _list_saturated(busy_ratios, shedding_addresses)
        }
        slow_addresses = {address for address, count in counts.items() if count >= MIN_REPORT_COUNT}
        self.shedding_addresses = slow_addresses.intersection(shedding_addresses)
        full_rate = fmean(
            webhook_rates[address] / self.by_address.get(address, 1.0)
            for address in busy_ratios.keys() - slow_addresses
        )
        for address, ratio in busy_ratios.items():
            capacity = self.by_address.pop(address, 1.0)
            if address in slow_addresses and full_rate:
                factor = _SHEDDING_SHARE_FACTOR if address in shedding_addresses else _SHARE_FACTOR
                capacity = min(capacity, factor * webhook_rates[address] / full_rate)
            elif ratio < RELAXED_BUSY_RATIO:
                capacity *= _RECOVERY_FACTOR
            if capacity < 1:
                self.by_address[address] = max(capacity, _MIN_CAPACITY)


def _list_saturated(busy_ratios: Mapping[str, float], shedding_addresses: Collection[str]) -> list[str]:
    """List the busy nodes that are worse off than the median one, which are at most half of all."""
    is_shedding_rare = 2 * len(shedding_addresses) < len(busy_ratios)
    if is_shedding_rare and (
        addresses := [key for key in shedding_addresses if busy_ratios[key] >= SATURATED_BUSY_RATIO]
    ):
        return addresses
    min_ratio = max(SATURATED_BUSY_RATIO, median_low(busy_ratios.values()) + MIN_BUSY_DIFFERENCE)
    return [address for address, ratio in busy_ratios.items() if ratio >= min_ratio]
