"""A network server's own records of its downlinks. Timestamps are on its clock."""

from collections.abc import Callable, Sequence
from math import inf

from msgspec import Struct, structs

from cuesta.lorawan.airtime import compute_downlink_airtime_s
from cuesta.lorawan.data_rate_index import encode_downlink_data_rate
from cuesta.lorawan.regions import Channel, Region, SubBand

_LOGGED_COUNTER_COUNT = 2**16


class DownlinkCounters(Struct, frozen=True, gc=False):
    """A session's next FCntDown values. LoRaWAN 1.0 counts all frames in `network`."""

    network: int
    application: int
    session_id: str = ""  # The id in the session's uplinks, or empty if it is unknown.

    @property
    def total(self) -> int:
        return self.network + self.application

    def count_frames_since(self, previous: "DownlinkCounters", reported_counters: Sequence[int]) -> float:
        """Count the frames that have no sent event; inf if a new session has begun."""
        if self == previous:
            return 0
        if self.network < previous.network or self.application < previous.application:
            return inf
        if self.application:
            used_counters = range(previous.application, self.application)
        else:
            used_counters = range(previous.network, self.network)
        return (
            self.total
            - previous.total
            - len({counter for counter in reported_counters if counter in used_counters})
        )


class LoggedDownlink(Struct):
    timestamp: float
    gateway_id: str
    channel: Channel
    payload_bytes: int  # The size includes MAC commands.
    uplink_counter: int = -1  # The frame counter of the uplink that the downlink answered.
    counter: int = -1
    port: int = 0


class FrameLog(Struct, frozen=True):
    """A device's latest frames. The default stands for a log that could not be read."""

    first_uplink_counter: float = inf  # The log has the answers to all uplinks from this one on.
    join_accepts: list[LoggedDownlink] = []
    answers: list[LoggedDownlink] = []

    def extend_counters(self, uplink_counter: int, downlink_counter: int) -> "FrameLog":
        """A frame has only the low 16 bits of its counter. Take the others from these full counters."""
        answers = [
            structs.replace(
                answer,
                uplink_counter=_extend_counter(answer.uplink_counter, uplink_counter),
                counter=_extend_counter(answer.counter, downlink_counter),
            )
            for answer in self.answers
        ]
        first = self.first_uplink_counter
        return FrameLog(
            first if first == inf else _extend_counter(int(first), uplink_counter), self.join_accepts, answers
        )


def _extend_counter(counter: int, reference: int) -> int:
    """Return the counter with these low bits that is nearest to `reference`. An unknown one stays -1."""
    wrap_count = round((reference - counter) / _LOGGED_COUNTER_COUNT) if counter >= 0 else 0
    return counter + wrap_count * _LOGGED_COUNTER_COUNT


class GatewayLog(Struct, frozen=True):
    """The downlinks that a gateway has sent between the first and the last logged frame."""

    first_timestamp: float
    last_timestamp: float
    downlinks: list[LoggedDownlink]
    lag_s: float = 0.0  # A read that had ended this much earlier could have returned the same entries.


class GatewayTotals(Struct, frozen=True):
    """The airtime that a server has scheduled on a gateway in the last hour, during one connection of it."""

    connection_id: str
    airtimes_s: dict[tuple[int, int], float]  # The key is the lowest and the highest frequency, in Hz.

    def sum_airtime_s(self, sub_band: SubBand) -> float:
        return sum(
            airtime_s
            for (min_hz, max_hz), airtime_s in self.airtimes_s.items()
            if min_hz < sub_band.max_frequency_hz and sub_band.min_frequency_hz < max_hz
        )


class GatewayHour(Struct, frozen=True):
    """The frames that a gateway has counted in one clock hour."""

    ends_at: float
    uplink_count: int
    downlink_count: int
    counts_by_frequency: dict[int, int]  # This counts downlinks by frequency.
    # The key is the region's data rate index. ChirpStack counts the statistics messages that name a data
    # rate, so each value is only a lower bound on its downlinks.
    counts_by_data_rate: dict[int, int]
    reported_timestamp: float = inf  # The gateway's latest statistics arrived at this time.

    def count_downlinks(self, sub_band: SubBand | None = None) -> int:
        other_count = sum(
            count
            for frequency_hz, count in self.counts_by_frequency.items()
            if sub_band and not sub_band.min_frequency_hz <= frequency_hz <= sub_band.max_frequency_hz
        )
        return max(self.downlink_count, sum(self.counts_by_frequency.values())) - other_count

    def compute_airtime_s(
        self,
        region: Region,
        sub_band: SubBand,
        max_payload_bytes: int,
        select_airtime: Callable[[list[float]], float],
    ) -> float:
        """Assume that the downlinks in `sub_band` were the slowest of all, and as long as possible.

        For a downlink without a known data rate, `select_airtime` chooses among the rates that were used.
        """
        max_airtimes_s = {
            encode_downlink_data_rate(data_rate): compute_downlink_airtime_s(
                min(payload_limit, max_payload_bytes), data_rate
            )
            for data_rate, payload_limit in region.downlink_payload_limits.items()
            if data_rate.bandwidth_hz == region.downlink_bandwidth_hz
        }
        airtimes_s = []
        for index, airtime_s in max_airtimes_s.items():
            airtimes_s += [airtime_s] * self.counts_by_data_rate.get(index, 0)
        unknown_s = select_airtime(airtimes_s) if airtimes_s else max(max_airtimes_s.values())
        airtimes_s += [unknown_s] * (self.count_downlinks() - len(airtimes_s))
        return sum(sorted(airtimes_s, reverse=True)[: self.count_downlinks(sub_band)])
