"""The collars of one load generator, and the network server between them and the backend.

Collars run the reference state machine. The radio loses nothing, but a gateway sends only six downlinks a
minute. As in The Things Stack, an item that cannot be sent stays queued until the collar's next uplink.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import count
from random import Random

from cuesta.bench import plan
from cuesta.bench.plan import RanchPlan
from cuesta.bench.tts_bodies import encode_downlink_sent, encode_uplink_copies
from cuesta.lorawan.duty_cycle import TransmitBudget
from cuesta.lorawan.regions import EU868
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.collar import Collar
from cuesta.protocol.fence import NO_FENCE, Fence
from cuesta.protocol.report import decode_report
from cuesta.protocol.tags import KEY_BYTES
from cuesta.simulator.world.projection import Position, Projection

PROJECTION = Projection.from_degrees(-4.5, 40.2)
RANCH_RADIUS_M = 3000
HERD_RADIUS_M = 40  # Inside the smallest paddock.
MAX_DOWNLINKS_PER_MINUTE = 6
RX2_FREQUENCY_HZ = 869_525_000
RX2_AIRTIME_S = 0.37  # A 51-byte payload at SF9.
RSSI_DBM = (-98, -104, -110)  # At the collar's nearest gateway and the next two.
SPREADING_FACTORS = (7, 7, 7, 8, 8, 9)


@dataclass(slots=True, eq=False)
class SyntheticRanch:
    ranch_id: str
    gateways: list[tuple[str, TransmitBudget]]
    devices: list["Device"] = field(default_factory=list)


@dataclass(slots=True, eq=False)
class Herd:
    herd_id: str
    ranch: SyntheticRanch
    center: Position
    gateways: list[tuple[str, TransmitBudget]]  # Those that hear the herd, the nearest first.
    spreading_factor: int
    fences: dict[int, Fence] = field(default_factory=lambda: {0: NO_FENCE})  # Of saved edits, by version.
    latest_edit_id: str | None = None


@dataclass(slots=True, eq=False)
class Device:
    collar: Collar
    key: bytes
    herd: Herd
    frame_counter: int = 0
    queued_payload: bytes | None = None
    is_window_open: bool = False
    uplink_scheduled_at: float = 0.0  # On the generator's monotonic clock.
    reported_version: int = (
        0  # Of the latest uplink's receipt; at most `acknowledged_version` if it had none.
    )
    acknowledged_version: int = 0  # The highest in an uplink that the backend answered with 2xx.

    @property
    def is_pending(self) -> bool:
        return self.acknowledged_version < max(self.herd.fences)

    def transmit_uplink(self, now: float, stream: Random) -> list[bytes]:
        """Open a receive window, and return each gateway's webhook body."""
        herd = self.herd
        x, y = (center + HERD_RADIUS_M * (stream.random() - 0.5) for center in herd.center)
        self.collar.advance_time(now)
        payload = self.collar.build_report(PROJECTION.to_point((x, y)), 100 - self.frame_counter % 50)
        if self.collar.flash.active.version > self.acknowledged_version:
            active = decode_report(payload).active
            self.reported_version = active.receipt.version if active and active.receipt.tag else 0
        self.frame_counter += 1
        self.is_window_open = True
        return encode_uplink_copies(
            herd.ranch.ranch_id,
            self.collar.dev_eui,
            now,
            self.frame_counter,
            payload,
            herd.spreading_factor,
            [(gateway[0], rssi) for gateway, rssi in zip(herd.gateways, RSSI_DBM, strict=True)],
        )

    def transmit_downlink(self, now: float) -> bytes | None:
        """Offer the queued item to the open receive window. Return the sent event if a gateway sends it."""
        payload = self.queued_payload
        if payload is None or not self.is_window_open:
            return None
        self.is_window_open = False
        for _, budget in self.herd.gateways:
            if budget.get_remaining_frame_count(now):
                budget.record_transmission(now, RX2_AIRTIME_S, RX2_FREQUENCY_HZ)
                self.queued_payload = None
                self.collar.receive_downlink(payload, now)
                return encode_downlink_sent(self.herd.ranch.ranch_id, self.collar.dev_eui, now, payload)
        return None


class Fleet:
    def __init__(self, ranch_plans: list[RanchPlan], stream: Random) -> None:
        self.ranches: list[SyntheticRanch] = []
        self.herds: list[Herd] = []
        self.devices: dict[str, Device] = {}
        self._stream = stream
        for ranch_plan in ranch_plans:
            self._add_ranch(ranch_plan)

    def iterate_transmitters(self) -> Iterator[Device]:
        """Yield devices in the order of their uplinks, for ever."""
        devices = self._stream.sample(list(self.devices.values()), len(self.devices))
        idle_ratio = plan.IDLE_INTERVAL_S // plan.TRANSFER_INTERVAL_S
        return (
            device
            for cycle in count()
            for index, device in enumerate(devices, cycle)
            if index % idle_ratio == 0 or device.is_pending
        )

    def _add_ranch(self, ranch_plan: RanchPlan) -> None:
        gateways = [
            (
                f"{ranch_plan.ranch_id}-{index}",
                TransmitBudget(EU868, "sliding_hour", MAX_DOWNLINKS_PER_MINUTE),
            )
            for index in range(max(1, round(ranch_plan.collar_count / plan.COLLARS_PER_GATEWAY)))
        ]
        ranch = SyntheticRanch(ranch_plan.ranch_id, gateways)
        herd_count = max(1, round(ranch_plan.collar_count / plan.HERD_SIZE))
        herds = [self._create_herd(ranch, index) for index in range(herd_count)]
        for index in range(ranch_plan.collar_count):
            dev_eui, key = f"{ranch_plan.first_dev_eui + index:016X}", self._stream.randbytes(KEY_BYTES)
            capabilities = REFERENCE_CAPABILITIES if index // herd_count % 2 else None
            self.devices[dev_eui] = Device(Collar(dev_eui, key, capabilities), key, herds[index % herd_count])
            ranch.devices.append(self.devices[dev_eui])
        self.ranches.append(ranch)
        self.herds += herds

    def _create_herd(self, ranch: SyntheticRanch, index: int) -> Herd:
        x, y = (self._stream.uniform(-RANCH_RADIUS_M, RANCH_RADIUS_M) for _ in range(2))
        gateways = [ranch.gateways[(index + rank) % len(ranch.gateways)] for rank in range(plan.COPY_COUNT)]
        return Herd(f"herd-{index}", ranch, (x, y), gateways, self._stream.choice(SPREADING_FACTORS))
