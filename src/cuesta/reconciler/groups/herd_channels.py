"""What the latest uplinks show about how a ranch's herds share their gateways and channels."""

from collections import Counter, defaultdict
from collections.abc import Iterable

from cuesta.protocol.v3.bursts import BURST_SLOT_DURATIONS_MS, CYCLE_MS
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.groups.burst_layout import MIN_CHANNEL_COUNT, SlotPlan

# Transfers multiply the uplinks by four, so they fill the channels if idle reports take this share of them.
_MIN_COMPACT_LOAD = 0.25
# Full channels hide collars from the count. Further ones that were never heard are probably not in use.
_MAX_UNHEARD_RATIO = 2.0
_MIN_CROWDED_COLLAR_COUNT = 250  # With so many collars for each gateway, its frames are the limit.


class HerdChannels:
    def __init__(self) -> None:
        self._gateway_ids: dict[str, set[str]] = defaultdict(set)
        self._collar_counts: Counter[tuple[str, int]] = Counter()  # By herd id and spreading factor
        self._frequencies_hz: dict[str, set[int]] = defaultdict(set)
        self._unheard_count = 0

    def add_collars(self, collars: Iterable[CollarState]) -> None:
        for collar in collars:
            if collar.receptions:
                herd_id = collar.record.herd_id
                self._collar_counts[herd_id, collar.spreading_factor] += 1
                self._frequencies_hz[herd_id].add(collar.frequency_hz)
                self._gateway_ids[herd_id].update(reception.gateway_id for reception in collar.receptions)
            else:
                self._unheard_count += 1

    def share_gateway(self, herd_id: str, other_herd_id: str) -> bool:
        return not self._gateway_ids[herd_id].isdisjoint(self._gateway_ids[other_herd_id])

    def plan_slots(self, herd_id: str, spreading_factor: int) -> SlotPlan:
        """Only uplinks of one spreading factor collide."""
        channel_count = max(len(self._frequencies_hz[herd_id]), MIN_CHANNEL_COUNT)
        unheard_ratio = min(self._unheard_count / max(self._collar_counts.total(), 1), _MAX_UNHEARD_RATIO)
        counts_by_factor: dict[int, float] = defaultdict(float)
        gateway_ids: set[str] = set()
        for (other_herd_id, other_factor), count in self._collar_counts.items():
            if self.share_gateway(herd_id, other_herd_id):
                counts_by_factor[other_factor] += count * (1 + unheard_ratio)
                gateway_ids |= self._gateway_ids[other_herd_id]
        airtime_ms = counts_by_factor[spreading_factor] * BURST_SLOT_DURATIONS_MS[spreading_factor]
        return SlotPlan(
            spreading_factor,
            channel_count,
            is_compact=airtime_ms >= _MIN_COMPACT_LOAD * channel_count * CYCLE_MS,
            is_large=sum(counts_by_factor.values()) >= _MIN_CROWDED_COLLAR_COUNT * len(gateway_ids),
        )
