"""What a network server tells an application and accepts from it, independent of its dialect.

A DevEUI is 16 uppercase hexadecimal digits. Times are Unix seconds on the network server's clock.
"""

from enum import Enum, IntEnum

from msgspec import Struct

Location = tuple[float, float]  # A location is a longitude and a latitude in degrees.


class PathRank(IntEnum):
    """The Things Stack tries the downlink paths of a higher rank first, whatever their signal."""

    NEVER = 0  # The gateway can only receive.
    FORWARDED = 1  # The path leads through Packet Broker or a relay.
    PREFER_OTHER = 2
    NORMAL = 3


class Reception(Struct, gc=False, array_like=True, omit_defaults=True):
    """One gateway's copy of an uplink."""

    gateway_id: str
    rssi_dbm: float
    snr_db: float
    rank: PathRank = PathRank.NORMAL
    location: Location | None = None  # The location of the gateway.
    has_gps_time: bool = False  # The gateway then accepts an absolute time, which may still be inexact.
    # This value is derived. RSSI measures signal plus noise, and this omits the noise to within 1 dB.
    signal_dbm: float = 0.0
    # Only uplinks of protocol 3 have the remaining fields.
    # A frame that is requested for this absolute time would start at the end of the uplink. 0 if unknown.
    gateway_time: float = 0.0
    context: bytes = b""  # A gateway without GPS time has this. See `concentrator_counter`.
    round_trip_s: float = 0.0  # The median round trip to the gateway, if the server estimates its time.

    def __post_init__(self) -> None:
        snr_db = self.snr_db
        correction_db = snr_db if snr_db <= -5 else (snr_db - 10) / 3
        self.signal_dbm = self.rssi_dbm + correction_db if correction_db < 0 else self.rssi_dbm


class Uplink(Struct, frozen=True, gc=False, tag=True, array_like=True):
    dev_eui: str
    queue_address: str  # This identifies the device to the queue API. Only the adapter interprets it.
    received_at: float
    frame_counter: int
    port: int
    payload: bytes
    frequency_hz: int
    spreading_factor: int
    bandwidth_hz: int
    receptions: list[Reception]
    session_id: str = ""  # The id changes with each join. Sessions have no order.
    has_gateway_time: bool = False  # `received_at` can be from a gateway's clock.

    def get_server_time(self, now: float) -> float:
        """Return the time of the uplink on the network server's clock, or `now` if the event lacks that."""
        return now if self.has_gateway_time else self.received_at


class _DownlinkEvent(Struct, frozen=True, gc=False, tag=True, array_like=True, kw_only=True):
    """Other services share a device's queue. One server names the item's port, and the other its id."""

    port: int | None = None
    has_foreign_id: bool = False
    # The id of the backend's QueueUpdate, where the server returns it.
    downlink_id: int | None = None

    def is_own(self, own_port: int) -> bool:
        """Return False if the event is known to concern another service's item."""
        return not self.has_foreign_id and self.port in (None, own_port)


class DownlinkSent(_DownlinkEvent, frozen=True):
    """A gateway accepted the queued item. The Things Stack supplies none of the optional fields."""

    dev_eui: str
    sent_at: float
    gateway_id: str | None = None
    frequency_hz: int | None = None
    spreading_factor: int | None = None
    bandwidth_hz: int | None = None
    downlink_counter: int | None = None


class FailureKind(Enum):
    ITEM = "item"  # The server discarded the item, for example because the device has no session.
    GATEWAY = "gateway"  # The gateway transmitted no answer to the uplink.
    EXPIRED = "expired"
    GROUP_FRAME = "group_frame"  # No gateway accepted a frame for the group of the device.


class DownlinkFailed(_DownlinkEvent, frozen=True):
    """The network server or the gateway refused the queued item."""

    dev_eui: str
    failed_at: float
    reason: str
    kind: FailureKind = FailureKind.ITEM


class Join(Struct, frozen=True, gc=False, tag=True, array_like=True):
    """The device has a new session. Its queue may have been flushed."""

    dev_eui: str


NetworkEvent = Uplink | DownlinkSent | DownlinkFailed | Join
UplinkPreview = tuple[str, int, bytes]  # An uplink's DevEUI, port and payload, which decide its priority.


class QueueUpdate(Struct, frozen=True, gc=False):
    """Appends `payload` to a device's queue. None makes sure that no item of the backend is queued."""

    queue_address: str
    port: int
    payload: bytes | None
    expires_at: float | None = None  # Only ChirpStack discards an item that is unsent by then.
    downlink_id: int = 0
    is_release: bool = False  # The payload belongs to an emergency release.
