"""Accounts for one transmitter's use of its duty cycles and of an optional limit on frames per minute.

Each sub-band has its own duty cycle, enforced by one of two models:

- `sliding_hour`: the airtime in any hour stays within the allowance, which may be used in one burst.
- `off_time`: after a frame starts, the sub-band is blocked for its airtime divided by the duty cycle.

Frames may be recorded ahead of their start and a few seconds out of order, as receive windows are. A frame
that is already recorded counts against an earlier candidate too, so no order of calls exceeds a limit.
"""

from bisect import bisect_left, bisect_right, insort
from math import inf
from typing import Literal

from cuesta.lorawan.regions import Region, SubBand

DutyCycleModel = Literal["sliding_hour", "off_time"]
Priority = Literal["LOWEST", "LOW", "BELOW_NORMAL", "NORMAL", "ABOVE_NORMAL", "HIGH", "HIGHEST"]

HOUR_S = 3600.0
MINUTE_S = 60.0

# The fraction of the hourly allowance up to which The Things Stack schedules a downlink of each
# priority.
PRIORITY_CEILINGS: dict[Priority, float] = {
    "LOWEST": 0.6,
    "LOW": 0.7,
    "BELOW_NORMAL": 0.8,
    "NORMAL": 0.9,
    "ABOVE_NORMAL": 0.95,
    "HIGH": 1.0,
    "HIGHEST": 1.0,
}


class _SlidingHourAccount:
    """The recent frames of one sub-band. A frame counts in full until an hour after its end."""

    __slots__ = ("_cumulative_airtimes_s", "_duty_cycle", "_expiry_times_s")

    def __init__(self, duty_cycle: float) -> None:
        self._duty_cycle = duty_cycle
        self._expiry_times_s: list[float] = []
        self._cumulative_airtimes_s = [0.0]  # Element i is the airtime of all frames before frame i.

    def get_earliest_start(self, airtime_s: float, ceiling: float) -> float:
        excess_s = self._cumulative_airtimes_s[-1] + airtime_s - ceiling * self._duty_cycle * HOUR_S
        blocking_count = bisect_left(self._cumulative_airtimes_s, excess_s)
        if blocking_count == 0:
            return -inf
        if blocking_count > len(self._expiry_times_s):
            return inf
        return self._expiry_times_s[blocking_count - 1]

    def record_frame(self, start_s: float, airtime_s: float) -> None:
        expiry_times_s = self._expiry_times_s
        expiry_s = start_s + airtime_s + HOUR_S
        expiry_times_s.append(max(expiry_s, expiry_times_s[-1]) if expiry_times_s else expiry_s)
        self._cumulative_airtimes_s.append(self._cumulative_airtimes_s[-1] + airtime_s)
        # The margin of one minute keeps the frames that an out-of-order candidate still has to count.
        if expired_count := bisect_right(expiry_times_s, start_s - MINUTE_S):
            del expiry_times_s[:expired_count], self._cumulative_airtimes_s[:expired_count]


class _OffTimeAccount(_SlidingHourAccount):
    """Adds an off time after each frame to the hourly allowance."""

    __slots__ = ("_blocked_until_s",)

    def __init__(self, duty_cycle: float) -> None:
        super().__init__(duty_cycle)
        self._blocked_until_s = -inf

    def get_earliest_start(self, airtime_s: float, ceiling: float) -> float:
        return max(self._blocked_until_s, super().get_earliest_start(airtime_s, ceiling))

    def record_frame(self, start_s: float, airtime_s: float) -> None:
        super().record_frame(start_s, airtime_s)
        self._blocked_until_s = max(self._blocked_until_s, start_s + airtime_s / self._duty_cycle)


class TransmitBudget:
    """The limits of one gateway or device. A `max_per_minute` of 0 disables the per-minute limit.

    Methods that take a `frequency_hz` raise ValueError if it is outside the region.
    """

    __slots__ = ("_account_type", "_accounts", "_max_per_minute", "_minute_expiry_times_s", "_region")

    def __init__(self, region: Region, model: DutyCycleModel, max_per_minute: int = 0) -> None:
        self._region = region
        self._account_type = _OffTimeAccount if model == "off_time" else _SlidingHourAccount
        self._max_per_minute = max_per_minute
        self._accounts: dict[SubBand, _SlidingHourAccount] = {}
        # The sorted expiry times of the latest `max_per_minute` frames.
        self._minute_expiry_times_s: list[float] = []

    def set_max_per_minute(self, max_per_minute: int) -> None:
        """The frames that are already recorded do not count against the new limit."""
        self._max_per_minute = max_per_minute
        self._minute_expiry_times_s.clear()

    def can_transmit(self, start_s: float, airtime_s: float, frequency_hz: int, ceiling: float = 1.0) -> bool:
        return self.get_earliest_start(start_s, airtime_s, frequency_hz, ceiling) == start_s

    def get_earliest_start(
        self, time_s: float, airtime_s: float, frequency_hz: int, ceiling: float = 1.0
    ) -> float:
        """Return the first time from `time_s` at which the frame is within all limits; inf if never.

        `ceiling` is the usable fraction of the hourly allowance (see PRIORITY_CEILINGS).
        """
        if 0 < self._max_per_minute == len(self._minute_expiry_times_s):
            time_s = max(time_s, self._minute_expiry_times_s[0])
        sub_band = self._region.get_sub_band(frequency_hz)
        if sub_band.duty_cycle == 1:
            return time_s
        return max(time_s, self._get_account(sub_band).get_earliest_start(airtime_s, ceiling))

    def record_transmission(self, start_s: float, airtime_s: float, frequency_hz: int) -> None:
        self._get_account(self._region.get_sub_band(frequency_hz)).record_frame(start_s, airtime_s)
        if self._max_per_minute:
            insort(self._minute_expiry_times_s, start_s + MINUTE_S)
            del self._minute_expiry_times_s[: -self._max_per_minute]

    def get_remaining_frame_count(self, time_s: float) -> float:
        """Return how many more frames the per-minute limit admits at `time_s`; inf if it is disabled."""
        if not self._max_per_minute:
            return inf
        expiry_times_s = self._minute_expiry_times_s
        return self._max_per_minute - len(expiry_times_s) + bisect_right(expiry_times_s, time_s)

    def _get_account(self, sub_band: SubBand) -> _SlidingHourAccount:
        account = self._accounts.get(sub_band)
        if account is None:
            account = self._accounts[sub_band] = self._account_type(sub_band.duty_cycle)
        return account
