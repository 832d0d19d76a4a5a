"""Reference collars behind a network server that has no radio model."""

from datetime import UTC, datetime
from math import inf
from typing import NamedTuple

from cuesta.checker.containment.observations import Observation
from cuesta.checker.containment.reports import ReportLog
from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.regions import Channel
from cuesta.protocol.capabilities import (
    GROUP_CAPABILITIES,
    PROTOCOL_3_CAPABILITIES,
    REFERENCE_CAPABILITIES,
    Capabilities,
)
from cuesta.protocol.collar import Collar
from cuesta.protocol.fence import NO_FENCE, convert_to_degrees
from cuesta.protocol.handover import MAX_FIX_ERROR_M, MIN_FIX_ERROR_M
from cuesta.protocol.v3.collar import Protocol3Collar
from cuesta.protocol.v3.report import REPORT_PORT
from cuesta.protocol.v3.report_codec import decode_report
from cuesta.simulator.run.recorder import convert_to_geojson
from cuesta.simulator.world.animal_monitor import get_containment
from cuesta.simulator.world.mac import ApplicationPayload
from cuesta.simulator.world.messages import QueueResponse, ReportedState
from cuesta.simulator.world.network_server import tts_messages
from cuesta.simulator.world.network_server.frames import DataFrame
from cuesta.simulator.world.report_reader import ReportReader
from tests.model.animals import GRAZING_POINTS

COLLAR_NAMES = tuple(f"c{index}" for index in range(9))
FIRMWARES = {
    "protocol 1": None,
    "no handover": Capabilities(plan_size=2),
    "reference": REFERENCE_CAPABILITIES,
    "groups": GROUP_CAPABILITIES,  # Released firmware, whose shared-key groups the backend does not use.
    "protocol 3": PROTOCOL_3_CAPABILITIES,
}
_DEFAULT_FIRMWARES = ("protocol 1", "reference", "no handover", "groups", "reference")
_CHANNEL = Channel(868_100_000, DataRate(7, 125_000))
_AIRTIME_S = 0.08


class Uplink(NamedTuple):
    frame: DataFrame
    report: ReportedState
    sent_s: int
    clock_error_s: int  # The error of the network server's timestamp.
    position: tuple[int, int]

    @property
    def is_contact(self):
        """docs/reference/reports.md: an untagged receipt or progress of protocol 3 is no contact."""
        payload = self.frame.payload
        return payload.port != REPORT_PORT or decode_report(payload.data).counter is not None


class Device:
    def __init__(self, index, dev_eui, key):
        self.dev_eui = dev_eui
        self.key = key
        self._activated_fences = []
        self.install_firmware(_DEFAULT_FIRMWARES[index % len(_DEFAULT_FIRMWARES)])
        self.position = GRAZING_POINTS["A"]  # The animal's true position, which every fix equals.
        self.geometries = {0: None}  # The geometries of all versions that the collar has enforced.
        self.enforcements = [(0, 0)]  # Each pair is the time of an activation and its version.
        self.open_geometries = [(0, ())]  # Each pair is a time, and the fences that were open from then on.
        self.has_mistyped_key = False
        self.delivered_uplinks = []
        self.webhook_times_s = []  # Each is the time of a report with a containment, and of its webhook.
        # These payloads were sent to this collar, lost or not. Each has its group, or else None.
        self.transmitted_payloads = []
        self.latest_uplink = None
        self.max_timestamp_s = -inf  # This covers the true and the stated time of every webhook.
        self.last_webhook_s = -inf
        self.write_deadlines = []  # Each of `delivered_uplinks` is in the database by this monotonic time.
        self.is_in_coverage = True
        self.is_off_plan = self.has_foreign_versions = False
        self.has_sent_partial_report = False
        self.reused_s, self.former_version = inf, 0  # The collar held up to this version at its latest reuse.
        self.reset_reports(event_sequence=0)
        self.is_reported_escaped = self.may_continue_escape = False
        self._fix_error_m = (MIN_FIX_ERROR_M, MAX_FIX_ERROR_M)[index % 2]
        self._report_reader = ReportReader()
        self.max_report_bytes = 51
        self.faults = set()  # The flags that the collar's faults so far can cause.
        self.has_undetected_fault = False  # The backend cannot know yet what this collar enforces.
        self._queue = []
        self._session_number = self._frame_counter = 0

    @property
    def geometry(self):
        return convert_to_geojson(self.firmware.flash.active.fence)

    @property
    def membership(self):
        return self.firmware.membership if isinstance(self.firmware, Protocol3Collar) else None

    def add_fault(self, *flags):
        self.faults.update(flags)
        self.has_undetected_fault = True

    def record_restore(self):
        self.add_fault("unknown_version")
        self.is_off_plan = True

    def record_foreign_versions(self):
        """Record that the collar's ranch can lack its versions for another reason than a restore."""
        self.faults.add("unknown_version")
        self.has_foreign_versions = True

    def record_reuse(self, time_s):
        self.reused_s, self.former_version = time_s, max(self.list_versions())

    def list_versions(self):
        return [move.version for move in (self.firmware.flash.active, *self.firmware.flash.stored_moves)]

    def install_firmware(self, name):
        if name == "protocol 3":
            self.firmware = Protocol3Collar(self.dev_eui, self.key)
        else:
            self.firmware = Collar(self.dev_eui, self.key, FIRMWARES[name])
        self.firmware.activation_listener = lambda flash: self._activated_fences.append(flash.active.fence)

    def reset_reports(self, event_sequence):
        """Start anew, because the backend may have lost what it knew. Earlier events no longer count."""
        self.reports = ReportLog()
        self.event_sequence = event_sequence
        self.is_reported_escaped = None  # Unknown until the collar reports an escape or a return.
        self.may_continue_escape = True

    def advance_time(self, epoch, time_s):
        self.firmware.advance_time(epoch + time_s)
        version = self.firmware.flash.active.version
        self.geometries[version] = self.geometry
        if version != self.enforcements[-1][1]:
            self.enforcements.append((time_s, version))

    def get_next_activation_s(self, epoch):
        moves = self.firmware.flash.stored_moves
        offset_s = self.firmware.clock_offset_s
        return moves[0].activate_at - offset_s - epoch if moves and offset_s is not None else inf

    def get_enforced_version(self, time_s):
        return next(version for start_s, version in reversed(self.enforcements) if start_s <= time_s)

    def record_open_geometries(self, time_s, geometries):
        if geometries != self.open_geometries[-1][1]:
            self.open_geometries.append((time_s, geometries))

    def get_open_geometries(self, time_s):
        return next(geometries for start_s, geometries in reversed(self.open_geometries) if start_s <= time_s)

    def take_fix(self):
        self.firmware.enforcer.fix_error_m = self._fix_error_m
        return self.firmware.observe_position(self.position)

    def build_observation(self, time_s):
        flash = self.firmware.flash
        return Observation(
            time_s=time_s,
            position=convert_to_degrees(self.position),
            containment=get_containment(self.firmware),
            version=flash.active.version,
            geometry=self.geometry,
            open_geometries=tuple(convert_to_geojson(item.fence) for item in flash.open_fences),
            supports_handover=self.firmware.capabilities.handover,
            is_protocol_1=not self.firmware.is_protocol_2,
            follows_removal=self._activated_fences[-2:-1] == [NO_FENCE],
            preceding_geometry=next(map(convert_to_geojson, self._activated_fences[-2:-1]), None),
            is_off_plan=self.is_off_plan,
        )

    def reboot(self):
        self.firmware.reboot()
        self._session_number = self._session_number + 1
        self._frame_counter = 0

    def build_uplink(self, time_s, clock_error_s):
        self._frame_counter += 1
        data = self.firmware.build_report(self.position, 90, self.max_report_bytes)
        payload = ApplicationPayload(self.firmware.report_port, data)
        frame = DataFrame(self._session_number, self._frame_counter, payload)
        self.latest_uplink = Uplink(
            frame, self._report_reader.read_report(payload).state, time_s, clock_error_s, self.position
        )
        return self.latest_uplink

    def encode_uplink(self, ranch_id, frame, timestamp):
        receptions = [tts_messages.RxMetadata({"gateway_id": f"{ranch_id}-{self.dev_eui[-1]}"}, -80, snr=10)]
        if self.firmware.capabilities.groups:  # A group needs one gateway with GPS that hears all members.
            gps_time = datetime.fromtimestamp(timestamp, UTC)
            receptions.append(
                tts_messages.RxMetadata({"gateway_id": f"{ranch_id}-gps"}, -90, snr=7, gps_time=gps_time)
            )
        device = tts_messages.Device(ranch_id, self.dev_eui)
        return tts_messages.encode_uplinks(device, frame, _CHANNEL, timestamp, _AIRTIME_S, [receptions])[0]

    def update_queue(self, request):
        response = QueueResponse(200, queue=tuple(self._queue))
        self._queue = ([] if request.replace else self._queue) + request.items
        return response

    def pop_downlink(self):
        return self._queue.pop(0).payload if self._queue else None
