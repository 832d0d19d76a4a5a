"""Reference collars behind a network server that has no radio model."""

from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.regions import Channel
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES, Capabilities
from cuesta.protocol.collar import Collar
from cuesta.protocol.fragment import PORT
from cuesta.simulator.run.recorder import convert_to_geojson
from cuesta.simulator.world.mac import ApplicationPayload
from cuesta.simulator.world.messages import QueueResponse
from cuesta.simulator.world.network_server import tts_messages
from cuesta.simulator.world.network_server.frames import DataFrame
from tests.support.fences import CENTER

COLLAR_NAMES = tuple(f"c{index}" for index in range(9))
_CAPABILITIES = (None, REFERENCE_CAPABILITIES, Capabilities(plan_size=2), REFERENCE_CAPABILITIES)
_CHANNEL = Channel(868_100_000, DataRate(7, 125_000))
_AIRTIME_S = 0.08


class Device:
    def __init__(self, index, dev_eui, key):
        self.firmware = Collar(dev_eui, key, _CAPABILITIES[index % len(_CAPABILITIES)])
        self.dev_eui, self.key = dev_eui, key
        self.geometries = {0: None}  # Of all versions that it has enforced.
        self.delivered_frames = []
        self.max_report_bytes = 51
        self.faults = set()  # The flags that its faults so far can cause.
        self.has_undetected_fault = False  # The backend cannot know yet what this collar enforces.
        self._queue = []
        self._session_number = self._frame_counter = 0

    @property
    def geometry(self):
        return convert_to_geojson(self.firmware.flash.active.fence)

    def add_fault(self, *flags):
        self.faults.update(flags)
        self.has_undetected_fault = True

    def advance_time(self, now):
        self.firmware.advance_time(now)
        self.geometries[self.firmware.flash.active.version] = self.geometry

    def reboot(self):
        self.firmware.reboot()
        self._session_number, self._frame_counter = self._session_number + 1, 0

    def build_frame(self):
        """The animal stands at the centre of the fence that its collar enforces."""
        [corners] = self.firmware.flash.active.fence.rings[:1] or [[CENTER]]
        position = tuple(sum(values) // len(corners) for values in zip(*corners, strict=True))
        self._frame_counter += 1
        payload = ApplicationPayload(PORT, self.firmware.build_report(position, 90, self.max_report_bytes))
        return DataFrame(self._session_number, self._frame_counter, payload)

    def encode_uplink(self, ranch_id, frame, timestamp):
        receptions = [tts_messages.RxMetadata({"gateway_id": f"{ranch_id}-{self.dev_eui[-1]}"}, -80, snr=10)]
        device = tts_messages.Device(ranch_id, self.dev_eui)
        return tts_messages.encode_uplinks(device, frame, _CHANNEL, timestamp, _AIRTIME_S, [receptions])[0]

    def update_queue(self, request):
        response = QueueResponse(200, queue=tuple(self._queue))
        self._queue = ([] if request.replace else self._queue) + request.items
        return response

    def pop_downlink(self):
        return self._queue.pop(0).payload if self._queue else None
