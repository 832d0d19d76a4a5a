"""The reference collar behind the line protocol that an implementation under test speaks."""

from msgspec import structs

from cuesta.protocol.capabilities import PROTOCOL_3_BIT, Capabilities
from cuesta.protocol.collar import Collar
from cuesta.protocol.fence import HALF_TURN, MAX_LATITUDE, Point
from cuesta.protocol.handover import MAX_FIX_ERROR_M, MIN_FIX_ERROR_M
from cuesta.protocol.slots import SLOT_DURATIONS_MS, find_slot_start_ms
from cuesta.protocol.tags import KEY_BYTES
from cuesta.protocol.v3.bursts import Burst
from cuesta.protocol.v3.collar import REFERENCE_FIRMWARE_VERSION, Protocol3Collar
from cuesta.protocol.v3.membership import Group
from cuesta.protocol.v3.report import FirmwareVersion
from cuesta.protocol.v3.signatures import PUBLIC_KEY_BYTES

_IDLE_INTERVAL_S = 300
_TRANSFER_INTERVAL_S = 30
_ARGUMENT_RANGES = {
    "METRES": (MIN_FIX_ERROR_M, MAX_FIX_ERROR_M),
    "MAX_BYTES": (11, 242),
    "BATTERY": (0, 100),
    "SPREADING_FACTOR": (min(SLOT_DURATIONS_MS), max(SLOT_DURATIONS_MS)),
    "LONGITUDE": (-HALF_TURN, HALF_TURN - 1),
    "SESSION_PERIOD": (0, 2**32 - 1),
    "LATITUDE": (-MAX_LATITUDE, MAX_LATITUDE),
}


class CollarShell:
    def __init__(
        self,
        capabilities: Capabilities | None,
        firmware_version: FirmwareVersion = REFERENCE_FIRMWARE_VERSION,
    ) -> None:
        self._capabilities = capabilities
        self._firmware_version = firmware_version
        self._timer_s = 0
        self._reset_collar("0" * 16, bytes(KEY_BYTES))

    def _reset_collar(self, dev_eui: str, key: bytes) -> str:
        capabilities = self._capabilities
        self.collar = Collar(dev_eui, key, capabilities)
        if capabilities is None:
            return "-"
        field = f"{capabilities.to_int() & ~PROTOCOL_3_BIT:06x}"
        if not capabilities.is_protocol_3:
            return field
        self.collar = Protocol3Collar(dev_eui, key, None, capabilities, self._firmware_version)
        return f"{field} {self._firmware_version}"

    def execute_command(self, line: str) -> str:
        """Return the reply, or raise ValueError for a malformed `line`."""
        collar = self.collar
        match line.split():
            case ["reset", dev_eui, key]:
                if (len(bytes.fromhex(dev_eui)), len(bytes.fromhex(key))) != (8, KEY_BYTES):
                    raise ValueError(f"DEV_EUI must have 8 bytes, and KEY {KEY_BYTES}")
                return self._reset_collar(dev_eui, bytes.fromhex(key))
            case ["time", timer_s, unix_s]:
                collar.clock_offset_s = None if unix_s == "-" else int(unix_s) - int(timer_s)
                self._timer_s = int(timer_s)
                collar.advance_time(self._timer_s)
            case ["downlink", payload]:
                collar.receive_downlink(bytes.fromhex(payload.strip("-")), self._timer_s)
            case ["error", error_m]:
                collar.enforcer.fix_error_m = _parse_integer("METRES", error_m)
            case ["reboot"]:
                collar.reboot()
            case ["erase"]:
                collar.erase_storage()
            case words:
                return self._execute_query(words)
        return "ok"

    def _execute_query(self, words: list[str]) -> str:
        collar = self.collar
        match words:
            case ["fix", *position]:
                return str(int(collar.observe_position(_parse_position(position))))
            case ["report", max_bytes, battery_percent, *position]:
                return collar.build_report(
                    _parse_position(position),
                    _parse_integer("BATTERY", battery_percent),
                    _parse_integer("MAX_BYTES", max_bytes),
                ).hex()
            case ["fence"]:
                return f"{collar.flash.active.version} {collar.flash.active.fence.to_bytes().hex() or '-'}"
            case ["interval"]:
                interval_s = collar.get_report_interval(_IDLE_INTERVAL_S, _TRANSFER_INTERVAL_S)
                return f"{interval_s} {'exact' if collar.is_next_report_timed else 'jitter'}"
            case ["power"]:
                return "low" if collar.is_low_power else "normal"
            case ["slot", spreading_factor, unix_ms]:
                start_ms = find_slot_start_ms(
                    int(unix_ms), _parse_integer("SPREADING_FACTOR", spreading_factor)
                )
                return str(start_ms) if collar.uses_slots else unix_ms
        if isinstance(collar, Protocol3Collar):
            return self._execute_protocol_3_command(collar, words)
        raise ValueError(f"unknown command {' '.join(words)!r}")

    def _execute_protocol_3_command(self, collar: Protocol3Collar, words: list[str]) -> str:
        group = collar.membership.group if collar.membership else None
        match words:
            case ["provision", public_key]:
                if len(bytes.fromhex(public_key)) != PUBLIC_KEY_BYTES:
                    raise ValueError(f"PUBLIC_KEY must have {PUBLIC_KEY_BYTES} bytes")
                collar.secure_state = structs.replace(
                    collar.secure_state, public_key=bytes.fromhex(public_key)
                )
            case ["stimulus", "cue" | "pulse" as kind]:
                return "given" if collar.give_stimulus(is_pulse=kind == "pulse") else "withheld"
            case ["motion", "still" | "moving" as motion]:
                still_since = self._timer_s if collar.motionless_since is None else collar.motionless_since
                collar.motionless_since = still_since if motion == "still" else None
            case ["frame", payload]:
                is_taken = collar.receive_group_frame(bytes.fromhex(payload.strip("-")), self._timer_s)
                return "taken" if is_taken else "ignored"
            case ["group", session_period]:
                return (
                    _format_session(group, _parse_integer("SESSION_PERIOD", session_period)) if group else "-"
                )
            case ["burst", unix_ms]:
                burst = collar.plan_burst(int(unix_ms))
                return _format_burst(burst) if burst else "-"
            case _:
                raise ValueError(f"unknown command {' '.join(words)!r}")
        return "ok"


def _format_session(group: Group, session_period: int) -> str:
    network_key, application_key = group.derive_session_keys(session_period)
    return (
        f"{group.address:08x} {network_key.hex()} {application_key.hex()} "
        f"{group.frequency_hz} {group.spreading_factor} {group.tolerance_ms}"
    )


def _format_burst(burst: Burst) -> str:
    windows = " ".join(f"{window.start_ms} {window.frame_counters.start}" for window in burst.windows)
    return f"{burst.uplink_at_ms} {burst.channel_number} {burst.windows[0].session_period} {windows}"


def _parse_position(words: list[str]) -> Point | None:
    if words == ["-"]:
        return None
    longitude, latitude = words
    return _parse_integer("LONGITUDE", longitude), _parse_integer("LATITUDE", latitude)


def _parse_integer(name: str, word: str) -> int:
    minimum, maximum = _ARGUMENT_RANGES[name]
    if not minimum <= (value := int(word)) <= maximum:
        raise ValueError(f"{name} {value} is not between {minimum} and {maximum}")
    return value
