"""Records one collar's uplinks and received fragments compactly, for the checker's rules on radio use."""

from array import array

from cuesta.checker.events import RadioLog, ReceivedFragment, UplinkFlag


class RadioLogger:
    def __init__(self, dev_eui: str, max_unicast_bytes: int) -> None:
        self.dev_eui = dev_eui
        self._max_unicast_bytes = max_unicast_bytes
        self._start_times_ms = array("q")
        self._listen_delays_ms = array("i")
        self._flags = array("B")
        self._fragments: list[ReceivedFragment] = []

    def record_uplink(self, start_s: float, listen_delay_s: float, flags: UplinkFlag) -> None:
        self._start_times_ms.append(round(1000 * start_s))
        self._listen_delays_ms.append(round(1000 * listen_delay_s))
        self._flags.append(flags)

    def record_fragment(self, payload: bytes, *, is_multicast: bool) -> None:
        self._fragments.append(ReceivedFragment(len(self._flags) - 1, len(payload), is_multicast))

    def build_event(self, time: float, ranch_id: str) -> RadioLog:
        return RadioLog(
            time=time,
            ranch_id=ranch_id,
            dev_eui=self.dev_eui,
            max_unicast_bytes=self._max_unicast_bytes,
            start_times_ms=self._start_times_ms.tolist(),
            listen_delays_ms=self._listen_delays_ms.tolist(),
            flags=self._flags.tolist(),
            fragments=self._fragments,
        )
