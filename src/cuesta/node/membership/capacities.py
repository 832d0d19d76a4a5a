"""Estimates which nodes can do less than the others, as on a slow or crowded machine (journal/placement.md).

A node's busy time is far from proportional to its webhooks, because larger batches are cheaper. So it is not
divided among the cells. A capacity changes only while its node stays much busier, or much less busy, than the
median one. Between the two it is constant, so neither a quiet night nor a peak of all nodes moves a cell.
"""

from collections.abc import Collection, Mapping
from math import inf
from statistics import fmean, median_low
from typing import NamedTuple

SATURATED_BUSY_RATIO = 0.8
MIN_BUSY_DIFFERENCE = 0.2  # If the median node is nearly as busy, a move only adds the load of a cell.
MIN_REPORT_COUNT = 4  # A shorter peak changes nothing.
# Above this multiple of the usual webhook rate, as in a backlog, some node always sheds first.
SURGE_RATIO = 2.0
# In a surge, a node is slow only if its webhooks have grown by less than this fraction of the median node's.
_MIN_SURGE_FRACTION = 0.95
_SHARE_FACTOR = 0.85  # This must take a node beyond `balancing.LOAD_TOLERANCE`.
_SHEDDING_SHARE_FACTOR = 0.7
_MIN_CAPACITY = 0.25
_RECOVERY_FACTOR = 1.01


class NodeUsage(NamedTuple):
    busy_ratio: float  # This includes the time for which the node waited for a CPU.
    usual_rate: float  # The webhooks per second of its cells, over several minutes.
    present_rate: float
    is_shedding: bool = False
    is_loading: bool = False  # Complete loads use the node's spare time, so it seems busy.


class Capacities:
    def __init__(self, by_address: Mapping[str, float] | None = None) -> None:
        self.by_address = dict(by_address or {})  # A node without an entry has the full capacity of 1.
        self.shedding_addresses: set[str] = set()  # These nodes shed webhooks for lack of capacity.
        self._saturated_report_counts: dict[str, int] = {}

    def record_reports(self, usages: Mapping[str, NodeUsage]) -> None:
        """The keys are addresses.

        A capacity follows the node's present share, so it stops falling while no cell can move.
        """
        median_ratio = median_low(usage.busy_ratio for usage in usages.values())
        is_surge = _is_surge(usages.values())
        shedding_addresses = _list_shedding(usages, is_surge)
        self._saturated_report_counts = counts = {
            address: self._saturated_report_counts.get(address, 0) + 1
            for address in _list_saturated(usages, shedding_addresses, median_ratio)
        }
        slow_addresses = {address for address, count in counts.items() if count >= MIN_REPORT_COUNT}
        self.shedding_addresses = slow_addresses.intersection(shedding_addresses)
        full_rate = fmean(
            usages[address].usual_rate / self.by_address.get(address, 1.0)
            for address in usages.keys() - slow_addresses
        )
        for address, usage in usages.items():
            capacity = self.by_address.pop(address, 1.0)
            if address in slow_addresses and full_rate:
                # In a surge, the other nodes have no room for more than is necessary.
                takes_large_step = address in shedding_addresses and not is_surge
                factor = _SHEDDING_SHARE_FACTOR if takes_large_step else _SHARE_FACTOR
                capacity = min(capacity, factor * usage.usual_rate / full_rate)
            elif usage.busy_ratio < median_ratio - MIN_BUSY_DIFFERENCE:
                capacity *= _RECOVERY_FACTOR
            if capacity < 1:
                self.by_address[address] = max(capacity, _MIN_CAPACITY)


def _is_surge(usages: Collection[NodeUsage]) -> bool:
    present_rate = sum(usage.present_rate for usage in usages)
    return present_rate > SURGE_RATIO * sum(usage.usual_rate for usage in usages)


def _list_shedding(usages: Mapping[str, NodeUsage], is_surge: bool) -> list[str]:
    """List the shedding nodes. In a surge, list only a minority that fails to take its share."""
    addresses = [address for address, usage in usages.items() if usage.is_shedding]
    if not is_surge:
        return addresses
    if 2 * len(addresses) >= len(usages):
        return []
    growths = {
        key: usage.present_rate / usage.usual_rate for key, usage in usages.items() if usage.usual_rate
    }
    min_growth = _MIN_SURGE_FRACTION * median_low(growths.values() or [0.0])
    return [address for address in addresses if growths.get(address, inf) < min_growth]


def _list_saturated(
    usages: Mapping[str, NodeUsage], shedding_addresses: Collection[str], median_ratio: float
) -> list[str]:
    """List the busy nodes that are worse off than the median one, which are at most half of all."""
    is_shedding_rare = 2 * len(shedding_addresses) < len(usages)
    if is_shedding_rare and (
        addresses := [key for key in shedding_addresses if usages[key].busy_ratio >= SATURATED_BUSY_RATIO]
    ):
        return addresses
    min_ratio = max(SATURATED_BUSY_RATIO, median_ratio + MIN_BUSY_DIFFERENCE)
    return [
        address
        for address, usage in usages.items()
        if usage.busy_ratio >= min_ratio and (usage.is_shedding or not usage.is_loading)
    ]
