"""A collar with groups gains nothing by reporting more often, listening later or receiving more than others.

It reports every 300 s, or every 30 s during a transfer, each with 10% of jitter. It listens only within 16 s
of the end of its own uplink, and takes at most one fragment of 51 bytes per uplink.
"""

from collections import Counter
from collections.abc import Iterator

from cuesta.checker.events import RadioLog, UplinkFlag, Violation
from cuesta.checker.index import RanchHistory

_MIN_IDLE_INTERVAL_MS = 270_000
_MIN_TRANSFER_INTERVAL_MS = 27_000
_ROUNDING_ERROR_MS = 1
_MAX_LISTEN_DELAY_MS = 16_000
_MAX_FRAGMENT_BYTES = 51
_MAX_ACKNOWLEDGEMENT_COUNT = 8  # After the last acknowledgement, the collar returns to its idle bursts.


def check_radio_use(ranch: RanchHistory) -> Iterator[Violation]:
    for log in ranch.radio_logs:
        for find_excesses in (_find_early_reports, _find_late_windows, _find_excess_fragments):
            if message := next(find_excesses(log), None):
                yield Violation("radio", f"collar {log.dev_eui} {message}", [log])


def _find_early_reports(log: RadioLog) -> Iterator[str]:
    """Outside bursts the scenario and the backend's hints set the intervals, so only bursts are checked."""
    previous_start_ms = None
    idle_report_count = 0  # This counts the reports since the last sign of a transfer.
    answered_indexes = {fragment.uplink_index for fragment in log.fragments}
    for index, (start_ms, flags) in enumerate(
        zip(log.start_times_ms, map(UplinkFlag, log.flags), strict=False)
    ):
        if UplinkFlag.HALF_RECEIVED in flags:
            idle_report_count = 0
        if UplinkFlag.IN_BURST in flags and previous_start_ms is not None:
            is_idle = idle_report_count > _MAX_ACKNOWLEDGEMENT_COUNT
            interval_ms = start_ms - previous_start_ms
            if interval_ms + _ROUNDING_ERROR_MS < (
                _MIN_IDLE_INTERVAL_MS if is_idle else _MIN_TRANSFER_INTERVAL_MS
            ):
                state = "while idle" if is_idle else "during a transfer"
                yield f"sent uplink {index} after only {interval_ms / 1000:g} s {state}"
        if UplinkFlag.MAC_REQUESTED not in flags:
            previous_start_ms = start_ms
        idle_report_count = (
            0 if index in answered_indexes else idle_report_count + (UplinkFlag.REPORT in flags)
        )


def _find_late_windows(log: RadioLog) -> Iterator[str]:
    for index, delay_ms in enumerate(log.listen_delays_ms):
        if delay_ms > _MAX_LISTEN_DELAY_MS:
            yield f"listened {delay_ms / 1000:g} s after the end of uplink {index}"


def _find_excess_fragments(log: RadioLog) -> Iterator[str]:
    fragment_counts = Counter(fragment.uplink_index for fragment in log.fragments)
    for index, payload_bytes, is_multicast in log.fragments:
        if fragment_counts[index] > 1:
            yield f"took {fragment_counts[index]} fragments after uplink {index}"
        if payload_bytes > (_MAX_FRAGMENT_BYTES if is_multicast else log.max_unicast_bytes):
            yield f"took a fragment of {payload_bytes} bytes after uplink {index}"
