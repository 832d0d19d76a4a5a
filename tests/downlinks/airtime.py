"""Checks the nodes' charges against the frames that the gateways really sent."""

from typing import NamedTuple

from cuesta.lorawan.duty_cycle import HOUR_S
from cuesta.lorawan.regions import SubBand

_TOLERANCE_S = 1e-6
_MAX_REPORT_DELAY_S = 30.0  # A charge that was made this long after a frame may still be that frame's.


class Frame(NamedTuple):
    gateway_id: str
    sub_band: SubBand
    sent_at: float
    airtime_s: float


class Charge(NamedTuple):
    created_at: float
    expires_at: float
    airtime_s: float

    def covers_frame(self, frame):
        earliest = min(self.created_at, self.expires_at - HOUR_S) - _MAX_REPORT_DELAY_S
        return (
            earliest <= frame.sent_at <= self.expires_at - HOUR_S - frame.airtime_s
            and frame.airtime_s <= self.airtime_s + _TOLERANCE_S
        )


def find_uncharged_frame(frames, charges):
    """Match each frame to a charge of its own, so that the excess of one charge hides no missing one."""
    frames_by_charge = {}

    def assign_charge(frame, visited):
        for index, charge in enumerate(charges):
            if index not in visited and charge.covers_frame(frame):
                visited.add(index)
                if index not in frames_by_charge or assign_charge(frames_by_charge[index], visited):
                    frames_by_charge[index] = frame
                    return True
        return False

    return next((frame for frame in frames if not assign_charge(frame, set())), None)


def is_durably_charged(frames, store):
    """Return whether the store would count `frames`, all of one account, if every node crashed now."""
    gateway_id, sub_band, *_ = frames[0]
    rows = store.charges[gateway_id, sub_band.min_frequency_hz].values()
    allowance_s = sub_band.duty_cycle * HOUR_S
    stored_s = sum(airtime_s for row in rows for _, airtime_s in (*row.charges, row.lease))
    reserve_s = sum(store.reserve_fractions.values()) * allowance_s
    return sum(frame.airtime_s for frame in frames) <= min(stored_s + reserve_s, allowance_s) + _TOLERANCE_S
