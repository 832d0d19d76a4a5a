"""The collars of one load generator. They run the reference state machine, and report when it says so."""

import heapq
import math
from dataclasses import dataclass, field
from random import Random

from cuesta.bench import plan
from cuesta.bench.plan import Mix, RanchPlan, Traffic
from cuesta.lorawan.duty_cycle import TransmitBudget
from cuesta.lorawan.regions import EU868, Channel
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.collar import Collar
from cuesta.protocol.fence import NO_FENCE, Fence
from cuesta.protocol.report import Containment, decode_report
from cuesta.protocol.tags import KEY_BYTES
from cuesta.protocol.v3 import report_codec
from cuesta.protocol.v3.bursts import MIN_REPORT_GAP_MS, Burst, GroupWindow
from cuesta.protocol.v3.collar import Protocol3Collar
from cuesta.simulator.world.messages import QueueItem
from cuesta.simulator.world.projection import Position, Projection
from cuesta.simulator.world.randomness import draw_event

PROJECTION = Projection.from_degrees(-4.5, 40.2)
RANCH_RADIUS_M = 3000
HERD_RADIUS_M = 40  # A herd of this radius fits inside the smallest paddock.
SPREADING_FACTORS = (7, 7, 7, 8, 8, 9)
INTERVAL_JITTER = 0.1


@dataclass(slots=True, eq=False)
class Gateway:
    eui: str
    budget: TransmitBudget


@dataclass(slots=True, eq=False)
class SyntheticRanch:
    ranch_id: str
    gateways: list[Gateway]
    devices: list["Device"] = field(default_factory=list)
    network_id: str | None = None  # None stands for the default network, and its token.
    webhook_token: bytes | None = None


@dataclass(slots=True, eq=False)
class Herd:
    herd_id: str
    ranch: SyntheticRanch
    center: Position
    gateways: list[Gateway]  # Those that hear the herd, the nearest first.
    spreading_factor: int
    # The fence of each saved edit, by version.
    fences: dict[int, Fence] = field(default_factory=lambda: {0: NO_FENCE})
    latest_edit_id: str | None = None


@dataclass(slots=True, eq=False)
class Device:
    collar: Collar
    key: bytes
    herd: Herd
    frame_counter: int = 0
    downlink_counter: int = 0
    reported_at_s: float = 0.0  # These two are on the fleet's clock.
    next_report_s: float = 0.0
    queue: tuple[QueueItem, ...] = ()  # The device's queue at the network server.
    # The channel of the latest uplink, until a downlink is attempted.
    open_window: Channel | None = None
    uplink_scheduled_at: float = 0.0  # On the generator's monotonic clock.
    # The highest version in an uplink that the backend answered with 2xx.
    acknowledged_version: int = 0
    next_burst: Burst | None = None
    # The windows of the latest uplink, until it brings a fragment.
    group_windows: tuple[GroupWindow, ...] = ()

    def build_report(self, now: float, random_generator: Random) -> tuple[bytes, int, bool]:
        """Return the next payload, the version of its new receipt or else 0, and whether it has an escape."""
        x, y = (center + HERD_RADIUS_M * (random_generator.random() - 0.5) for center in self.herd.center)
        is_outside = random_generator.random() < plan.ESCAPES_PER_REPORT
        position = PROJECTION.to_point((x + is_outside * RANCH_RADIUS_M, y))
        self.collar.advance_time(now)
        payload = self.collar.build_report(position, 100 - self.frame_counter % 50)
        self.frame_counter += 1
        is_acknowledged = self.collar.flash.active.version == self.acknowledged_version
        if is_acknowledged and not is_outside:
            return payload, 0, False
        version, containment = self._read_report(payload)
        return payload, 0 if is_acknowledged else version, containment is Containment.ESCAPED

    def _read_report(self, payload: bytes) -> tuple[int, Containment | None]:
        """Return the version of the payload's receipt for the active fence or else 0, and its containment."""
        if isinstance(self.collar, Protocol3Collar):
            report = report_codec.decode_report(payload)
            return report.active_receipt.version if report.active_receipt else 0, report.containment
        if (active := decode_report(payload).active) is None:
            return 0, None
        return active.receipt.version if active.receipt.tag else 0, active.containment


class Fleet:
    def __init__(self, ranch_plans: list[RanchPlan], traffic: Traffic, random_generator: Random) -> None:
        self.time_s = 0.0
        self.epoch = 0.0  # The Unix time of `time_s` 0.
        self.ranches: list[SyntheticRanch] = []
        self.herds: list[Herd] = []
        self.devices: dict[str, Device] = {}
        self._traffic = traffic
        self._random_generator = random_generator
        # A heap of times and DevEUIs, with outdated entries.
        self._reports: list[tuple[float, str]] = []
        self._shared_gateways: dict[int, Gateway] = {}  # The key is the cell index.
        for ranch_plan in ranch_plans:
            self._add_ranch(ranch_plan)

    def start_reports(self) -> None:
        for device in self.devices.values():
            self._push_report(device, self._random_generator.random() * self._get_interval_s(device))

    def find_next_report_s(self) -> float:
        """Discard outdated entries, and return the time of the next uplink."""
        while True:
            time_s, dev_eui = self._reports[0]
            if time_s == self.devices[dev_eui].next_report_s:
                return time_s
            heapq.heappop(self._reports)

    def pop_transmitter(self) -> Device:
        """Advance `time_s` to the next uplink, and return its device.

        The caller must then call `schedule_report` for it.
        """
        self.time_s = max(self.time_s, self.find_next_report_s())
        device = self.devices[heapq.heappop(self._reports)[1]]
        device.reported_at_s = self.time_s
        return device

    def schedule_report(self, device: Device) -> None:
        """Call after each downlink, which may change the interval."""
        earliest_ms = math.ceil(1000 * (self.epoch + device.reported_at_s)) + MIN_REPORT_GAP_MS
        collar = device.collar
        device.next_burst = collar.plan_burst(earliest_ms) if isinstance(collar, Protocol3Collar) else None
        if device.next_burst:
            time_s = device.next_burst.uplink_at_ms / 1000 - self.epoch
        else:
            jitter = 0.0 if device.collar.is_next_report_timed else INTERVAL_JITTER
            factor = self._random_generator.uniform(1 - jitter, 1 + jitter)
            time_s = device.reported_at_s + factor * self._get_interval_s(device)
        if time_s != device.next_report_s:
            self._push_report(device, time_s)

    def _push_report(self, device: Device, time_s: float) -> None:
        device.next_report_s = time_s
        heapq.heappush(self._reports, (time_s, device.collar.dev_eui))

    def _get_interval_s(self, device: Device) -> float:
        if self._traffic.mix == Mix.ENQUEUE_HEAVY and device.collar.flash.active.version < max(
            device.herd.fences
        ):
            return plan.TRANSFER_INTERVAL_S
        return device.collar.get_report_interval(plan.IDLE_INTERVAL_S, plan.TRANSFER_INTERVAL_S)

    def _add_ranch(self, ranch_plan: RanchPlan) -> None:
        traffic = self._traffic
        gateways = [
            Gateway(
                f"{ranch_plan.first_dev_eui + index:016x}",
                TransmitBudget(EU868, "sliding_hour", traffic.max_downlinks_per_minute),
            )
            for index in range(max(1, round(ranch_plan.collar_count / plan.COLLARS_PER_GATEWAY)))
        ]
        shared_gateway = self._shared_gateways.setdefault(ranch_plan.cell_index, gateways[0])
        ranch = SyntheticRanch(ranch_plan.ranch_id, gateways)
        herd_count = max(1, round(ranch_plan.collar_count / plan.HERD_SIZE))
        herds = [self._create_herd(ranch, index) for index in range(herd_count)]
        if shared_gateway not in gateways:
            herds[0].gateways[-1] = shared_gateway
        for index in range(ranch_plan.collar_count):
            dev_eui = f"{ranch_plan.first_dev_eui + index:016X}"
            key = self._random_generator.randbytes(KEY_BYTES)
            self.devices[dev_eui] = Device(self._create_collar(dev_eui, key), key, herds[index % herd_count])
            ranch.devices.append(self.devices[dev_eui])
        self.ranches.append(ranch)
        self.herds += herds

    def _create_collar(self, dev_eui: str, key: bytes) -> Collar:
        if self._random_generator.random() < self._traffic.protocol_1_fraction:
            return Collar(dev_eui, key, None)
        if draw_event(self._random_generator, self._traffic.group_fraction):
            return Protocol3Collar(dev_eui, key, self._traffic.public_key)
        return Collar(dev_eui, key, REFERENCE_CAPABILITIES)

    def _create_herd(self, ranch: SyntheticRanch, index: int) -> Herd:
        x, y = (self._random_generator.uniform(-RANCH_RADIUS_M, RANCH_RADIUS_M) for _ in range(2))
        # In a ranch with fewer gateways, one reports several receptions, as it would with several antennas.
        gateways = [
            ranch.gateways[(index + rank) % len(ranch.gateways)] for rank in range(plan.RECEPTION_COUNT)
        ]
        return Herd(
            f"herd-{index}", ranch, (x, y), gateways, self._random_generator.choice(SPREADING_FACTORS)
        )
