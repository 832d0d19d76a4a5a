"""What a node knows of the frames that the network server has sent to one device."""

from collections.abc import Sequence

from msgspec import Struct

from cuesta.lorawan.server_records import DownlinkCounters
from cuesta.reconciler.airtime.gateways import Gateway
from cuesta.reconciler.airtime.ledger import AirtimeAccount
from cuesta.reconciler.airtime.reservation import Reservation, Transmission
from cuesta.reconciler.links.windows import Window


class UnreadUplink(Struct, gc=False):
    received_at: float
    timestamp: float  # This time is on the network server's clock.
    frame_counter: int
    gateways: tuple[Gateway, ...]  # The server draws one of these, with weights that only its operator knows.
    windows: tuple[Window, ...]
    reservation: Reservation | None  # The reservation of the downlink that should answer the uplink.
    is_assumed: bool = False  # Its read has failed, so the charge for its answer is durable.

    @property
    def window(self) -> Window:
        return self.windows[0]


class Device(Struct, gc=False):
    session_id: str = ""
    frame_counter: int = -1
    counters: DownlinkCounters | None = None  # The counters that were last read in this session.
    needs_log: bool = False  # `counters` can include the answer to an unread uplink.
    has_missed_uplinks: bool = False  # Their answers need a read, even if every later one has a sent event.
    first_unread_counter: int = 0  # The answers to uplinks with a lower frame counter are charged.
    reported_counters: tuple[int, ...] = ()  # The counters of the sent events since the last read.
    unread_uplinks: tuple[UnreadUplink, ...] = ()
    latest_uplink: UnreadUplink | None = None
    # These frames of the backend are charged with possible MAC commands. Each has its uplink's frame counter.
    padded_frames: tuple[tuple[int, Transmission], ...] = ()
    join_count: int = 0  # This counts the joins that are not charged yet.
    # The accounts, times and airtimes with which those joins count as unread.
    join_charges: tuple[tuple[AirtimeAccount, float, float], ...] = ()
    charged_join_count: int = 0  # Reads of the overdue device have already charged this many of them.
    has_failed_read: bool = False  # The latest read has failed.
    is_unreadable: bool = False  # The latest read was denied, as is each of another tenant's device.
    has_join_event: bool = False  # One has come since the latest uplink.
    has_unread_session: bool = False  # A join has reset counters that can have had uncharged frames.
    charged_timestamps: tuple[float, ...] = ()  # These identify the latest logged frames that are charged.
    is_first_read_late: bool = False  # It ended after the server could have answered the first uplink.
    overdue_counters: DownlinkCounters | None = None  # The log was read for these, without a new uplink.


class CounterRead(Struct, frozen=True):
    """What a device's counter shows about the answers to the uplinks with `uplink_counters`."""

    device: Device
    uplink_counters: range
    uplinks: Sequence[UnreadUplink]  # This node has handled these uplinks. They still count as answered.
    reported_counters: tuple[int, ...]
    # This counts the frames that are neither reported nor reserved. Without `uplinks` it is an estimate.
    frame_count: float
    join_count: int
    padded_frames: tuple[tuple[int, Transmission], ...] = ()
