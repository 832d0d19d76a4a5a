"""What a cell emits and accepts. Times are simulated seconds from the start of the run."""

from typing import Literal, NamedTuple

from msgspec import Struct

from cuesta.checker.containment.observations import Containment
from cuesta.lorawan.duty_cycle import Priority
from cuesta.lorawan.frame_security import FrameNonce
from cuesta.lorawan.regions import Channel
from cuesta.protocol.fence import Fence, Point

LoggedFrameType = Literal["UnconfirmedDataUp", "UnconfirmedDataDown", "JoinAccept"]
EventType = Literal["uplink", "join", "downlink_sent", "downlink_failed", "unknown"]
GatewayStatus = Literal[
    "OK", "TOO_LATE", "TOO_EARLY", "COLLISION_PACKET", "GPS_UNLOCKED", "DUTY_CYCLE_OVERFLOW", "INTERNAL_ERROR"
]


class ReportedRecords(NamedTuple):
    """What the collar knew of its animal when it built a report."""

    time_s: float
    position: Point | None  # This and the next are None unless the report has them.
    stimulus_counts: tuple[int, int] | None = None  # The cues and the pulses.
    is_motionless: bool = False
    is_pulse_limit_reached: bool = False


class ReportedState(NamedTuple):
    """The versions that a genuine report acknowledges; 0 where it has no such receipt."""

    confirmed_version: int
    stored_version: int
    containment: Containment | None = None  # None if the report has no active version.
    run_number: int = 0  # This increases with each change of the reported containment.
    is_faulty: bool = False  # The payload is forged or random, so the backend may believe or discard it.
    escape_count: int | None = None  # Only protocol 3 has it. It rises at each escape and each return.
    records: ReportedRecords | None = None  # It is present if the scenario has `animals.duration_s`.


class Webhook(Struct, frozen=True, gc=False):
    """One HTTP request of the network server, due at `time_s`."""

    time_s: float
    ranch_id: str
    dev_eui: str
    event_type: EventType
    query: str
    content_type: str
    body: bytes
    attempt: int = 1
    report: ReportedState | None = None
    is_duplicate: bool = False  # A duplicate repeats a request that has succeeded.


class FenceEnforced(Struct, frozen=True):
    """A collar started to enforce `fence`."""

    time_s: float
    dev_eui: str
    version: int
    fence: Fence
    open_fences: tuple[Fence, ...] = ()
    is_correction: bool = False


class AnimalObserved(Struct, frozen=True, gc=False):
    """An animal's true position, with the state of its collar."""

    time_s: float
    dev_eui: str
    point: Point
    containment: Containment
    is_handover_open: bool
    supports_handover: bool
    is_protocol_1: bool


class CollarFault(Struct, frozen=True, gc=False):
    """After `storage_loss` the collar enforces no fence until its next FenceEnforced."""

    time_s: float
    dev_eui: str
    kind: Literal["reboot", "rejoin", "storage_loss", "wrong_clock", "theft"]


class DownlinkTransmitted(Struct, frozen=True, gc=False):
    """A gateway accepted an application payload for transmission. The collar may not receive it."""

    time_s: float
    dev_eui: str
    gateway_id: str
    window: Literal["rx1", "rx2"]
    port: int
    payload: bytes


Output = Webhook | FenceEnforced | AnimalObserved | CollarFault | DownlinkTransmitted


class QueueItem(Struct, frozen=True, gc=False):
    port: int
    payload: bytes
    priority: Priority = "HIGH"
    item_id: str = ""  # The server assigns an id if this is empty.
    expires_at: float = 0.0  # This time is on the server's clock, and 0 means never.
    correlation_ids: tuple[str, ...] = ()  # The Things Stack returns them in the item's events.


class QueueRequest(Struct, frozen=True):
    """Appends `items` to a device's downlink queue, after emptying it if `replace` is set."""

    dev_eui: str
    items: list[QueueItem]
    replace: bool
    deleted_item_id: str = ""
    # This marks ChirpStack's GetActivation and frame log, which do not concern the queue.
    reads_counter: bool = False

    @property
    def method(self) -> Literal["replace", "delete", "push", "list", "counter"]:
        if self.reads_counter:
            return "counter"
        if self.replace or self.deleted_item_id:
            return "replace" if self.replace else "delete"
        return "push" if self.items else "list"


class MulticastRequest(Struct, frozen=True):
    """Asks each of `gateway_ids` to transmit a frame at the Unix time `transmit_at`."""

    phy_payload: bytes
    channel: Channel
    transmit_at: float
    gateway_ids: tuple[str, ...]  # The ids that the network server uses.
    context: bytes = b""  # If set, the frame starts `delay_s` after this value of the gateway's counter.
    delay_s: float = 0.0
    # Only The Things Stack is told the remaining fields.
    application_id: str = ""
    device_id: str = ""
    item: QueueItem | None = None  # Its payload is encrypted.
    nonce: FrameNonce | None = None


class LoggedFrame(Struct, frozen=True, gc=False):
    timestamp: float  # This time is on the server's clock.
    frame_type: LoggedFrameType
    channel: Channel
    gateway_eui: str = ""  # The gateway of a downlink.
    frame_counter: int = 0
    mac_command_bytes: int = 0
    port: int | None = None
    payload: bytes = b""


class GatewayStatistics(Struct, frozen=True, gc=False):
    timestamp: float  # The server received them at this time of its clock.
    uplink_count: int
    downlink_channels: tuple[Channel, ...] = ()


class QueueResponse(Struct, frozen=True, gc=False):
    """The outcome of a QueueRequest or a MulticastRequest, which the caller receives after `delay_s`."""

    status: Literal[200, 400, 403, 404, 409, 429, 503]  # 409 means that an item with that id is queued.
    delay_s: float = 0.0
    item_id: str = ""  # The id of the last item.
    queue: tuple[QueueItem, ...] = ()  # The queue as it was before the request.
    retry_after_s: float = 0.0
    downlink_counter: int = 0
    frame_log: tuple[LoggedFrame, ...] = ()
    # The answers to a command through ChirpStack's broker.
    gateway_statuses: tuple[GatewayStatus, ...] = ()
