"""Estimates the airtime of the network server's MAC-only downlinks, for which it sends no event.

Each leaves a gap in its collar's downlink frame counter. The gaps give the fraction of uplinks that the
server answers by itself, and that fraction is charged for every uplink that a gateway could have answered.
"""

from math import sqrt

from cuesta.lorawan.duty_cycle import HOUR_S
from cuesta.reconciler.airtime_ledger import AirtimeAccount, Charges

MAC_FRAME_PAYLOAD_BYTES = 4  # A LinkADRReq, less the FPort that such a frame omits.
_PRIOR_UPLINK_COUNT = 20
_MAX_UPLINK_COUNT = 20_000  # Older evidence is halved here.
_STANDARD_DEVIATION_COUNT = 3
_MIN_OBSERVATION_S = 300.0  # Every collar reports once.
_MAX_ALLOWANCE_FRACTION = 0.85  # Only a fragment's sent event can correct the estimate.


class MacTraffic:
    def __init__(self) -> None:
        self._downlink_count = 0.0
        self._uplink_count = 0.0
        # The time of the first uplink, and the airtime of answering all uplinks of the last hour.
        self._answer_airtimes: dict[AirtimeAccount, tuple[float, Charges]] = {}

    def record_counter_gap(self, downlink_count: int, uplink_count: int) -> None:
        """Record that `downlink_count` unreported downlinks answered one collar's `uplink_count` uplinks."""
        weight = 0.5 if self._uplink_count > _MAX_UPLINK_COUNT else 1.0
        self._downlink_count = weight * self._downlink_count + downlink_count
        self._uplink_count = weight * self._uplink_count + uplink_count

    def record_uplink(self, account: AirtimeAccount, now: float, answer_airtime_s: float) -> None:
        if account not in self._answer_airtimes:
            self._answer_airtimes[account] = now, Charges()
        self._answer_airtimes[account][1].add_charge(now + HOUR_S, answer_airtime_s)

    def estimate_airtime_s(self, account: AirtimeAccount, now: float, frame_airtime_s: float) -> float:
        """Return an upper estimate for the last hour. `frame_airtime_s` is that of one MAC-only frame."""
        if not self._downlink_count or account not in self._answer_airtimes:
            return 0.0
        first_uplink_at, charges = self._answer_airtimes[account]
        observed_fraction = min(max(now - first_uplink_at, _MIN_OBSERVATION_S) / HOUR_S, 1.0)
        answered_fraction = _add_margin(self._downlink_count) / (self._uplink_count + _PRIOR_UPLINK_COUNT)
        frame_count = answered_fraction * charges.get_total_s(now) / observed_fraction / frame_airtime_s
        return min(_add_margin(frame_count) * frame_airtime_s, _MAX_ALLOWANCE_FRACTION * account.allowance_s)


def _add_margin(poisson_count: float) -> float:
    return poisson_count + _STANDARD_DEVIATION_COUNT * sqrt(poisson_count)
