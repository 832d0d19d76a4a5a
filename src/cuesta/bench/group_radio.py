"""Carries group frames to a load generator's collars. Every member that is listening receives one."""

import heapq
import itertools
from collections import defaultdict
from math import inf

from cuesta.bench.fleet import Device, Fleet
from cuesta.lorawan.airtime import compute_airtime_s
from cuesta.lorawan.frame_security import DATA_HEADER
from cuesta.protocol.v3.collar import Protocol3Collar
from cuesta.simulator.world.group_member import open_group_frame
from cuesta.simulator.world.messages import GatewayStatus, MulticastRequest


class GroupRadio:
    def __init__(self, fleet: Fleet) -> None:
        self.reached_devices: set[Device] = set()  # Those that have received a group frame.
        self._fleet = fleet
        self._gateways = {gateway.eui: gateway for ranch in fleet.ranches for gateway in ranch.gateways}
        # By group address. A device stays listed under a group that it has left.
        self._members: defaultdict[int, dict[Device, Protocol3Collar]] = defaultdict(dict)
        # A heap, and each entry ends with a gateway id.
        self._frames: list[tuple[float, int, MulticastRequest, str]] = []
        self._sequence = itertools.count()

    @property
    def next_frame_s(self) -> float:
        return self._frames[0][0] if self._frames else inf

    def open_windows(self, device: Device) -> None:
        """Call at each uplink of `device`."""
        collar = device.collar
        device.group_windows = device.next_burst.windows if device.next_burst else ()
        if isinstance(collar, Protocol3Collar) and collar.membership:
            self._members[collar.membership.group.address][device] = collar

    def schedule_frame(self, request: MulticastRequest, gateway_id: str) -> GatewayStatus:
        budget = self._gateways[gateway_id].budget
        if not budget.get_remaining_frame_count(request.transmit_at):
            return "DUTY_CYCLE_OVERFLOW"
        airtime_s = compute_airtime_s(len(request.phy_payload), request.channel.data_rate, crc_enabled=False)
        budget.record_transmission(request.transmit_at, airtime_s, request.channel.frequency_hz)
        heapq.heappush(
            self._frames, (request.transmit_at - self._fleet.epoch, next(self._sequence), request, gateway_id)
        )
        return "OK"

    def transmit_next_frame(self) -> int:
        """Return the count of members that take a fragment from the frame."""
        _, _, request, gateway_id = heapq.heappop(self._frames)
        _, address, _, _ = DATA_HEADER.unpack_from(request.phy_payload)
        gateway = self._gateways[gateway_id]
        return sum(
            self._receive_frame(device, collar, request)
            for device, collar in self._members[address].items()
            if gateway in device.herd.gateways
        )

    def _receive_frame(self, device: Device, collar: Protocol3Collar, request: MulticastRequest) -> bool:
        start_ms = round(1000 * request.transmit_at)
        window = next((window for window in device.group_windows if window.start_ms == start_ms), None)
        if window is None or collar.membership is None:
            return False
        payload = open_group_frame(collar.membership.group, window, request.phy_payload)
        if payload is None:
            return False
        self.reached_devices.add(device)
        if not collar.receive_group_frame(payload, request.transmit_at):
            return False
        device.group_windows = ()
        device.open_window = None
        self._fleet.schedule_report(device)
        return True
