"""Predicts when each pending version will have reached its collars.

Versions are served in the scheduler's order. Each spreads its fragments over the gateways that reach its
collars, from the time at which earlier versions leave them free. Edits that are not yet saved are unknown.
The constants are fitted in journal/completion-estimate.md.
"""

from collections import defaultdict
from math import inf, log
from statistics import fmean
from typing import NamedTuple

from cuesta.reconciler.airtime_scheduler import MIN_FALLBACK_SUCCESS
from cuesta.reconciler.delivery import Delivery
from cuesta.reconciler.dispatcher import Dispatcher
from cuesta.reconciler.expected_uplinks import IDLE_INTERVAL_S
from cuesta.reconciler.settings import DeliverySettings
from cuesta.reconciler.windows import compute_downlink_rate, list_windows

_SAMPLE_SIZE = 28  # Collars per version.
_CACHE_LIFETIME_S = 10.0
_SILENCE_S = 3600.0  # A collar unheard for this long since its assignment is not waited for.
_HALF_USE_COLLAR_COUNT = 10.0  # A gateway that reaches this many of the collars is busy half of the time.
_SUCCESS_EXPONENT = 2.5  # A poor route loses downlinks, and is also refused more often.
_PRECEDENCE = 0.6  # The share of a gateway that an earlier version takes from later ones.
_TYPICAL_GATEWAY_COUNT = 1.5
_TYPICAL_DOWNLINK_RATE = 0.3  # Per second: what the EU868 duty cycles sustain with RX2 at SF9.
_TAIL_S = 400.0  # The wait for the last collar's uplink and acknowledgement, with no uplink loss.


class _Link(NamedTuple):
    success_probability: float
    downlink_rate: float  # Of the gateway, per second.


class CompletionEstimator:
    def __init__(self, settings: DeliverySettings, dispatcher: Dispatcher) -> None:
        self._settings = settings
        self._dispatcher = dispatcher
        self._remaining_s: dict[int, float | None] = {}
        self._computed_at = -inf

    def estimate_remaining_s(self, version: int, now: float) -> float | None:
        """Return None if no responsive collar awaits `version`."""
        if version not in self._dispatcher.backlog.by_version:
            return None
        if version not in self._remaining_s or abs(now - self._computed_at) > _CACHE_LIFETIME_S:
            self._remaining_s, self._computed_at = self._estimate_versions(now), now
        return self._remaining_s[version]

    def _estimate_versions(self, now: float) -> dict[int, float | None]:
        by_version = self._dispatcher.backlog.by_version
        remaining_s: dict[int, float | None] = dict.fromkeys(by_version)
        groups = [list(deliveries.values()) for deliveries in by_version.values()]
        busy_s: defaultdict[str, float] = defaultdict(float)
        for group in sorted(groups, key=lambda group: (not group[0].assignment.urgent, group[0].queued_at)):
            drawn = group[:: -(-len(group) // _SAMPLE_SIZE)]
            if sample := [delivery for delivery in drawn if _is_responsive(delivery, now)]:
                collar_count = len(group) * len(sample) / len(drawn)
                remaining_s[group[0].assignment.version] = self._serve_version(
                    sample, collar_count, busy_s
                ) + self._estimate_tail_s(sample, collar_count)
        return remaining_s

    def _serve_version(
        self, sample: list[Delivery], collar_count: float, busy_s: defaultdict[str, float]
    ) -> float:
        """Return the time until the gateways have sent the version's fragments, and extend `busy_s`."""
        uses, rates = {}, {}
        heard = [delivery for delivery in sample if delivery.collar.receptions] or sample
        for gateway_id, links in self._list_links(heard).items():
            reached_count = collar_count * len(links) / len(heard)
            uses[gateway_id] = reached_count / (reached_count + _HALF_USE_COLLAR_COUNT)
            rates[gateway_id] = uses[gateway_id] * fmean(
                link.downlink_rate * link.success_probability**_SUCCESS_EXPONENT for link in links
            )
        work = collar_count * fmean(delivery.missing_count for delivery in sample)
        duration_s, total_rate = inf, 0.0
        for gateway_id in sorted(rates, key=busy_s.__getitem__):
            if busy_s[gateway_id] < duration_s:
                work += rates[gateway_id] * busy_s[gateway_id]
                total_rate += rates[gateway_id]
                duration_s = work / total_rate
        for gateway_id, use in uses.items():
            busy_s[gateway_id] += _PRECEDENCE * use * max(duration_s - busy_s[gateway_id], 0.0)
        return duration_s

    def _list_links(self, sample: list[Delivery]) -> dict[str, list[_Link]]:
        """List the usable links by gateway id. A herd that is not yet heard gets typical gateways."""
        links: defaultdict[str, list[_Link]] = defaultdict(list)
        for delivery in sample:
            collar = delivery.collar
            windows = list_windows(
                self._settings, collar.frequency_hz, collar.spreading_factor, collar.bandwidth_hz
            )
            if not windows:
                continue
            rate = compute_downlink_rate(self._settings, windows, delivery.plan.payload_bytes)
            for rank, reception in enumerate(
                self._dispatcher.router.list_candidates(collar.receptions, collar.spreading_factor)
            ):
                success_probability = windows[0].predict_success(reception)
                if rank == 0 or success_probability >= MIN_FALLBACK_SUCCESS:
                    links[reception.gateway_id].append(
                        _Link(max(success_probability, MIN_FALLBACK_SUCCESS), rate)
                    )
        typical_rate = _TYPICAL_GATEWAY_COUNT * min(self._settings.max_downlink_rate, _TYPICAL_DOWNLINK_RATE)
        return links or {"": [_Link(1.0, typical_rate)] * len(sample)}

    def _estimate_tail_s(self, sample: list[Delivery], collar_count: float) -> float:
        """Add the idle intervals that the unluckiest collar loses to collisions."""
        loss_model = self._dispatcher.loss_model
        frames_per_uplink = fmean(loss_model.estimate_frames_per_uplink(item.collar.link) for item in sample)
        return _TAIL_S + IDLE_INTERVAL_S * (frames_per_uplink - 1) * (1 + log(collar_count))


def _is_responsive(delivery: Delivery, now: float) -> bool:
    silence_s = now - max(delivery.collar.last_seen_at, delivery.assignment.assigned_at)
    return delivery.condition is None and silence_s < _SILENCE_S
