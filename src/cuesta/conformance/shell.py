"""The reference collar behind the line protocol that an implementation under test speaks."""

from cuesta.protocol.bursts import Burst
from cuesta.protocol.capabilities import Capabilities
from cuesta.protocol.collar import Collar
from cuesta.protocol.fence import HALF_TURN, MAX_LATITUDE, Point
from cuesta.protocol.group import Group
from cuesta.protocol.handover import MAX_FIX_ERROR_M, MIN_FIX_ERROR_M
from cuesta.protocol.slots import SLOT_DURATIONS_MS, find_slot_start_ms
from cuesta.protocol.tags import KEY_BYTES

_IDLE_INTERVAL_S = 300
_TRANSFER_INTERVAL_S = 30
_ARGUMENT_RANGES = {
    "METRES": (MIN_FIX_ERROR_M, MAX_FIX_ERROR_M),
    "MAX_BYTES": (11, 242),
    "BATTERY": (0, 100),
    "SPREADING_FACTOR": (min(SLOT_DURATIONS_MS), max(SLOT_DURATIONS_MS)),
    "LONGITUDE": (-HALF_TURN, HALF_TURN - 1),
    "LATITUDE": (-MAX_LATITUDE, MAX_LATITUDE),
}


class CollarShell:
    def __init__(self, capabilities: Capabilities | None) -> None:
        self._capabilities = capabilities
        self._timer_s = 0
        self.collar = Collar("0" * 16, bytes(16), capabilities)

    def execute_command(self, line: str) -> str:
        """Return the reply, or raise ValueError for a malformed `line`."""
        collar = self.collar
        match line.split():
            case ["reset", dev_eui, key]:
                if (len(bytes.fromhex(dev_eui)), len(bytes.fromhex(key))) != (8, KEY_BYTES):
                    raise ValueError(f"DEV_EUI must have 8 bytes, and KEY {KEY_BYTES}")
                self.collar = Collar(dev_eui, bytes.fromhex(key), self._capabilities)
                return f"{self._capabilities.to_int():06x}" if self._capabilities else "-"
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
        return self._execute_group_command(words)

    def _execute_group_command(self, words: list[str]) -> str:
        match words:
            case ["frame", payload]:
                is_named = self.collar.receive_group_frame(bytes.fromhex(payload.strip("-")), self._timer_s)
                return "named" if is_named else "ignored"
            case ["group"]:
                membership = self.collar.flash.membership
                return _format_session(membership.group) if membership else "-"
            case ["burst", unix_ms]:
                burst = self.collar.plan_burst(int(unix_ms))
                return _format_burst(burst) if burst else "-"
        raise ValueError(f"unknown command {' '.join(words)!r}")


def _format_session(group: Group) -> str:
    network_key, application_key = group.derive_session_keys()
    return (
        f"{group.address:08x} {network_key.hex()} {application_key.hex()} "
        f"{group.frequency_hz} {group.spreading_factor} {group.tolerance_ms}"
    )


def _format_burst(burst: Burst) -> str:
    windows = " ".join(f"{window.start_ms} {window.frame_counters.start}" for window in burst.windows)
    return f"{burst.uplink_at_ms} {burst.channel_number} {windows}"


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
