"""What a network server knows about one device."""

from dataclasses import dataclass, field
from zlib import crc32

from msgspec import Struct

from cuesta.simulator.world.air import GatewayReception
from cuesta.simulator.world.end_device import Transmission
from cuesta.simulator.world.mac import ApplicationPayload
from cuesta.simulator.world.messages import LoggedFrame, QueueItem
from cuesta.simulator.world.network_server.frames import DataFrame
from cuesta.simulator.world.network_server.repetitions import Repetitions

DEVICE_ADDRESS_BITS = 25  # The address space of a private network (NetID 0).


class ReceivedUplink(Struct, frozen=True, gc=False):
    transmission: Transmission
    receptions: list[GatewayReception]


@dataclass(slots=True)
class Session:
    dev_eui: str
    ranch_id: str
    # The number of the active session. A join's session becomes active with its first uplink.
    number: int = 0
    join_count: int = 0
    downlink_counter: int = 0
    mac_command_bytes: int = 0  # A request is repeated in every downlink until the device answers it.
    rejects_mac_command: bool = False  # The request is then repeated until the next join.
    queue: list[QueueItem] = field(default_factory=list)
    # The latest uplink, until a downlink is attempted for it.
    open_uplink: ReceivedUplink | None = None
    task_event_id: int | None = None
    frame_log: tuple[LoggedFrame, ...] = ()
    repetitions: Repetitions = field(default_factory=Repetitions)

    @property
    def device_address(self) -> str:
        return f"{crc32(self.dev_eui.encode(), self.number) % (1 << DEVICE_ADDRESS_BITS):08X}"

    def build_frame(self, item: QueueItem | None) -> DataFrame:
        """Build a downlink with the pending MAC commands and `item`. FPending means that items remain."""
        payload = ApplicationPayload(item.port, item.payload) if item else None
        is_frame_pending = len(self.queue) > (item is not None)
        return DataFrame(
            self.number,
            self.downlink_counter,
            payload,
            self.mac_command_bytes,
            is_frame_pending,
            transmission_count=self.repetitions.requested_count,
        )
