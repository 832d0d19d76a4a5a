"""The reference collar behind the line protocol that an implementation under test speaks."""

from cuesta.protocol.capabilities import Capabilities
from cuesta.protocol.collar import Collar
from cuesta.protocol.fence import Point
from cuesta.protocol.slots import find_slot_start_ms

_IDLE_INTERVAL_S = 300
_TRANSFER_INTERVAL_S = 30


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
                self.collar = Collar(dev_eui, bytes.fromhex(key), self._capabilities)
                return f"{self._capabilities.to_int():06x}" if self._capabilities else "-"
            case ["time", timer_s, unix_s]:
                collar.clock_offset_s = None if unix_s == "-" else int(unix_s) - int(timer_s)
                self._timer_s = int(timer_s)
                collar.advance_time(self._timer_s)
            case ["downlink", payload]:
                collar.receive_downlink(bytes.fromhex(payload.strip("-")), self._timer_s)
            case ["error", error_m]:
                collar.fix_error_m = int(error_m)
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
                    _parse_position(position), int(battery_percent), int(max_bytes)
                ).hex()
            case ["fence"]:
                return f"{collar.flash.active.version} {collar.flash.active.fence.to_bytes().hex() or '-'}"
            case ["interval"]:
                interval_s = collar.get_report_interval(_IDLE_INTERVAL_S, _TRANSFER_INTERVAL_S)
                return f"{interval_s} {'exact' if collar.is_next_report_timed else 'jitter'}"
            case ["slot", spreading_factor, unix_ms]:
                return (
                    str(find_slot_start_ms(int(unix_ms), int(spreading_factor)))
                    if collar.uses_slots
                    else unix_ms
                )
        raise ValueError(f"unknown command {' '.join(words)!r}")


def _parse_position(words: list[str]) -> Point | None:
    if words == ["-"]:
        return None
    longitude, latitude = map(int, words)
    return longitude, latitude
