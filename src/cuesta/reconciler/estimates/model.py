"""The completion times of a cell's versions, from their workloads and the observed loss.

Versions are served in the scheduler's order. Each spreads its fragments over the gateways that reach its
collars, from the time at which earlier versions leave them free. Its collars also wait for their own reports,
one interval for each lost attempt. Edits that are not yet saved are unknown. The constants are fitted in
journal/completion-estimate.md.
"""

from collections import defaultdict
from math import exp, hypot, inf, log
from typing import NamedTuple

from cuesta.reconciler.estimates.workload import GatewayReach, Workload
from cuesta.reconciler.expected_uplinks import IDLE_INTERVAL_S
from cuesta.reconciler.link_survey import LinkCounts
from cuesta.reconciler.settings import DeliverySettings

OFFER_INTERVAL_S = 1050.0  # Scales how often a gateway that reaches part of a herd can answer it.
SHARING_EXPONENT = 0.15  # Several gateways of one herd leave some of each other's slots unused.
DUTY_CYCLE_BURST = 4.0  # A gateway can spend its hourly airtime this many times faster than it earns it.
TYPICAL_GATEWAY_COUNT = 1.75  # Of a herd that has not been heard.
TYPICAL_LOSS = 0.02
PRIOR_FRAME_COUNT = 30.0
TYPICAL_PERSISTENCE = 0.25  # The probability that a loss follows a loss.
PRIOR_LOSS_COUNT = 2.0
CONGESTION_S = 15.0  # Per fragment, for each uplink that is lost per one heard: polling adds collisions.
RETRY_EXPONENT = 2.0  # Losses come in bursts, and slow the poll hints.
POLL_S = 12.0  # For each fragment, beyond its time in the queue.
LAST_QUEUE_SHARE = 1.05
LAST_TAIL_WEIGHT = 1.25
RANGE_START = 0.6
RANGE_RATIO = 2.99
_MAX_PERSISTENCE = 0.9
_MAX_ODDS_BASE = 1.1  # A gateway that reaches all collars is never short of uplinks.
_TYPICAL_DUTY_CYCLE_RATE = 0.3  # What EU868 sustains with RX2 at SF9.


class Estimate(NamedTuple):
    """Seconds from now."""

    p90_s: float
    last_s: float  # The median for the last collar.
    last_min_s: float
    last_max_s: float


class CellQueue:
    def __init__(self, settings: DeliverySettings, counts: LinkCounts) -> None:
        self._settings = settings
        self._busy_s: defaultdict[str, float] = defaultdict(float)
        frame_count = counts.heard_count + counts.lost_count + PRIOR_FRAME_COUNT
        self._link_loss = (counts.lost_count + TYPICAL_LOSS * PRIOR_FRAME_COUNT) / frame_count
        self._persistence = (
            counts.lost_count - counts.burst_count + TYPICAL_PERSISTENCE * PRIOR_LOSS_COUNT
        ) / (counts.lost_count + PRIOR_LOSS_COUNT)

    def add_workload(self, workload: Workload, late_count: float) -> Estimate:
        """Queue a version behind the earlier ones. At its p90, `late_count` collars still wait."""
        uplink_loss = 1 - 1 / workload.frames_per_uplink
        # An uplink that no gateway hears has usually collided, which says nothing about downlinks.
        downlink_loss = min(max(self._link_loss - uplink_loss, 0), _MAX_PERSISTENCE)
        queue_s = self._occupy_gateways(workload, 1 - downlink_loss)
        failure = min(1 - (1 - uplink_loss) * (1 - downlink_loss), _MAX_PERSISTENCE)
        polling_s = POLL_S * workload.fragments_per_collar / (1 - failure) ** RETRY_EXPONENT
        late_fraction = min(late_count / workload.collar_count, 1)
        report_wait_s = self._compute_report_wait_s(failure, late_fraction) + polling_s * (late_fraction < 1)
        p90_s = hypot(queue_s * (1 - late_fraction) / 0.9, report_wait_s)
        tail_s = self._compute_report_wait_s(failure, 1 - 0.5 ** (1 / workload.collar_count))
        last_s = max(LAST_QUEUE_SHARE * queue_s + LAST_TAIL_WEIGHT * tail_s + polling_s, p90_s)
        last_min_s = RANGE_START * last_s
        return Estimate(p90_s, last_s, last_min_s, last_min_s * RANGE_RATIO)

    def _compute_report_wait_s(self, failure: float, late_fraction: float) -> float:
        """Return when all but `late_fraction` of the collars have their first fragment on idle gateways."""
        if late_fraction >= failure:
            return IDLE_INTERVAL_S * (1 - late_fraction) / (1 - failure)
        persistence = min(max(self._persistence, failure), _MAX_PERSISTENCE)
        return IDLE_INTERVAL_S * (1 + log(late_fraction / failure, persistence))

    def _occupy_gateways(self, workload: Workload, delivery_ratio: float) -> float:
        """Return the time until the gateways have sent the version's fragments."""
        settings, busy_s = self._settings, self._busy_s
        typical_rates = (
            TYPICAL_GATEWAY_COUNT * rate for rate in (settings.max_downlink_rate, _TYPICAL_DUTY_CYCLE_RATE)
        )
        burst = (
            DUTY_CYCLE_BURST
            if settings.duty_cycle_model == "sliding_hour" and not settings.basics_station
            else 1
        )
        congestion_s = CONGESTION_S * (workload.frames_per_uplink - 1)
        uses, rates = {}, {}
        for gateway_id, reach in (workload.reaches or {"": GatewayReach(1, *typical_rates)}).items():
            capacity = min(reach.max_frame_rate, 1 / (1 / (burst * reach.duty_cycle_rate) + congestion_s))
            odds = reach.collar_fraction / (_MAX_ODDS_BASE - reach.collar_fraction)
            offer_rate = workload.collar_count * odds / OFFER_INTERVAL_S / workload.frames_per_uplink
            uses[gateway_id] = 1 - exp(-offer_rate / capacity)
            rates[gateway_id] = uses[gateway_id] * capacity * delivery_ratio
        sharing_factor: float = max(sum(uses.values()), 1) ** SHARING_EXPONENT
        work = workload.collar_count * workload.fragments_per_collar * sharing_factor
        duration_s, total_rate = inf, 0.0
        for gateway_id in sorted(rates, key=busy_s.__getitem__):
            if busy_s[gateway_id] < duration_s:
                work += rates[gateway_id] * busy_s[gateway_id]
                total_rate += rates[gateway_id]
                duration_s = work / total_rate
        for gateway_id, use in uses.items():
            busy_s[gateway_id] += use * max(duration_s - busy_s[gateway_id], 0.0)
        return duration_s
