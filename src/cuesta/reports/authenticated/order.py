"""What the backend stores of a protocol 3 collar's reports, to order and to complete the next ones."""

from msgspec import Struct

from cuesta.domain.clock_leads import ClockLead
from cuesta.protocol.fence import Point
from cuesta.protocol.records import ContainmentReport
from cuesta.protocol.report import Containment
from cuesta.protocol.v3.report import Condition, Status

COUNTER_MODULUS = 2**32


class CounterOrder(Struct, gc=False, array_like=True, tag="counters"):
    """An instance is stored with each contact, so add fields only at the end. None means unknown."""

    key_id: bytes = b""  # Identifies the key of the latest report
    # The latest report's counter, plus `COUNTER_MODULUS` for each earlier key, whose counters were unrelated
    report_number: int | None = None
    session: int = -1  # The CRC-32 of the session id of the latest uplink, authentic or not
    frame_counter: int = 0
    queue_address: str = ""
    # The latest report that showed the escape count, and its time on the backend's clock
    enforcement_number: int = -1
    enforced_at: float = 0.0
    clock_offset_s: float = 0.0  # `enforced_at` minus that report's timestamp
    containment: Containment | None = None
    escape_count: int | None = None
    active_version: int | None = None
    condition: int | None = None
    stored_version: int | None = None
    logged_number: int = -1  # The highest report number that was passed to the log
    nearby_point: Point | None = None  # Completes a position of which only the low bits are sent
    command_counter: int | None = None
    public_key_id: int | None = None
    # Firmware of protocol 1 or 2 can have sent receipts up to this version before the upgrade.
    upgrade_version: int = 0
    # The number and the time of the last report before the escape in progress. None if the odd count is from
    # before the collar's first report, or from an implausible fix.
    escape_bound: tuple[int, float] | None = None

    @property
    def escaped_at(self) -> float:
        return 0.0  # No return needs a challenge.

    @property
    def latest_fingerprint(self) -> None:
        return None  # The database compares `report_number`.

    @property
    def possible_returns(self) -> tuple[ContainmentReport, ...]:
        return ()  # Every return is committed before its webhook succeeds.

    def build_status(self) -> Status | None:
        count, active, stored = self.escape_count, self.active_version, self.stored_version
        if count is None or active is None or stored is None or self.condition is None:
            return None
        return Status(count, active, Condition.from_int(self.condition), stored)

    def correct_times(self, lead: ClockLead, now: float) -> None:
        enforced_at = lead.correct_time(self.enforced_at, now)
        self.clock_offset_s += enforced_at - self.enforced_at
        self.enforced_at = enforced_at
