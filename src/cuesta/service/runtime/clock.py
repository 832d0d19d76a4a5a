"""The clock of a production node, and the check that keeps a node with a wrong clock from deciding."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from math import inf

from cuesta.domain.clock import Clock, Timer
from cuesta.storage.connection.database import Database
from cuesta.storage.connection.nodes import read_database_time
from cuesta.storage.errors import StoreUnavailableError

MAX_SKEW_S = 2.0
MEASUREMENT_INTERVAL_S = 1.0
# Above the time in which every node measures its skew and reports it in a heartbeat.
_SETTLING_TIME_S = 3.0


class ClockSkewError(StoreUnavailableError):
    """This node must not use the database or deliver, because it does not know the time."""


class SystemClock:
    """It stands still during a step back that is too small to count as skew, so what is due stays due."""

    def __init__(self) -> None:
        self._latest = 0.0

    def get_time(self, ranch_id: str) -> float:
        now = time.time()
        if not 0 < self._latest - now <= MAX_SKEW_S:
            self._latest = now
        return self._latest

    async def start_timer(self, ranch_id: str, expires_at: float) -> Timer:
        return self._wait_for_expiry(ranch_id, expires_at)

    @asynccontextmanager
    async def _wait_for_expiry(self, ranch_id: str, expires_at: float) -> AsyncIterator[None]:
        await asyncio.sleep(expires_at - self.get_time(ranch_id))
        yield


class VerifiedClock:
    """Reads `source`, or raises ClockSkewError while the system clock disagrees with the database's.

    The database's clock is extrapolated with the monotonic clock. A step of the system clock is therefore
    detected by the next read, and a database outage stops nothing.
    """

    def __init__(self, source: Clock) -> None:
        self._source = source
        # The bounds of the database's clock minus the monotonic clock.
        self.offset_bounds_s = (-inf, inf)
        self._skewed_until = self._outvoted_until = 0.0
        self._agreed_bounds_s = (-inf, inf)  # The latest bounds that the system clock agreed with.
        self._stepped_at = -inf  # When this node last saw the database's clock step.
        self._agreement_times: dict[str, float] = {}  # This has each peer's latest report without skew.
        self._peer_reports: dict[str, tuple[float, float]] = {}  # Each has its expiry time and its vote.

    def get_time(self, ranch_id: str) -> float:
        # This runs for every webhook. The usual case therefore makes no further call.
        now = time.monotonic()
        low_s, high_s = self.offset_bounds_s
        is_settled = now > self._skewed_until and now > self._outvoted_until
        is_close = low_s - MAX_SKEW_S <= time.time() - now <= high_s + MAX_SKEW_S
        if not (is_settled and is_close) and (fault := self.find_fault()):
            raise ClockSkewError(fault)
        return self._source.get_time(ranch_id)

    async def start_timer(self, ranch_id: str, expires_at: float) -> Timer:
        return await self._source.start_timer(ranch_id, expires_at)

    def find_fault(self) -> str | None:
        """Return why this node must decide nothing now, or None."""
        if self.detect_skew():
            return (
                f"this node's clock is {self.get_skew_s():+.1f} s from the database's, and must stay within "
                f"{MAX_SKEW_S:g} s for {_SETTLING_TIME_S:g} s; synchronise the clocks of all hosts"
            )
        if time.monotonic() < self._outvoted_until:
            return (
                "the clocks of most nodes disagree with the database's; synchronise the clocks of all hosts"
            )
        return None

    def detect_skew(self) -> bool:
        if abs(self.get_skew_s()) > MAX_SKEW_S:
            self._skewed_until = time.monotonic() + _SETTLING_TIME_S
        return time.monotonic() < self._skewed_until

    def get_skew_s(self) -> float:
        """Return the system clock's lead over the database's, less the uncertainty of the measurement."""
        low_s, high_s = self.offset_bounds_s
        offset_s = time.time() - time.monotonic()
        return 0.0 if low_s <= offset_s <= high_s else offset_s - (low_s if offset_s < low_s else high_s)

    async def measure_skew(self, database: Database) -> None:
        started_at = time.monotonic()
        database_time = await read_database_time(database)
        self.detect_skew()  # On the primary's host both clocks step together. The peers need time to object.
        previous_bounds_s = self.offset_bounds_s
        self.offset_bounds_s = database_time - time.monotonic(), database_time - started_at
        if self._has_left_bounds(previous_bounds_s):
            self._stepped_at = time.monotonic()
        if abs(self.get_skew_s()) <= MAX_SKEW_S:
            self._agreed_bounds_s = self.offset_bounds_s

    def has_database_clock_stepped(self) -> bool:
        """Return whether the database's clock has stepped since the system clock last agreed with it."""
        return self._has_left_bounds(self._agreed_bounds_s)

    def _has_left_bounds(self, earlier_bounds_s: tuple[float, float]) -> bool:
        (low_s, high_s), (earlier_low_s, earlier_high_s) = self.offset_bounds_s, earlier_bounds_s
        return max(low_s - earlier_high_s, earlier_low_s - high_s) > MAX_SKEW_S

    def record_peer_report(
        self, address: str, has_clock_skew: bool, has_database_clock_stepped: bool = False
    ) -> None:
        """Count a heartbeat. If most nodes disagree with the database, agreeing with it proves nothing."""
        now = time.monotonic()
        if not has_clock_skew:
            self._agreement_times[address] = now
        # A step of the database's clock breaks a tie if both nodes saw it. A peer whose own clocks stood
        # still sees one too.
        has_seen_step = self._stepped_at > self._agreement_times.get(address, -inf) - _SETTLING_TIME_S
        weight = 1.25 if has_database_clock_stepped and has_seen_step else 1.0
        self._peer_reports[address] = now + _SETTLING_TIME_S, weight * has_clock_skew
        if not has_clock_skew:  # Only a vote against the database can create a majority.
            return
        votes = [vote for expires_at, vote in self._peer_reports.values() if expires_at > now]
        if 2 * sum(votes) > len(votes) + 1:
            self._outvoted_until = now + _SETTLING_TIME_S
