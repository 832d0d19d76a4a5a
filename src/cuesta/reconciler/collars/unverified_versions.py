"""Finds the collars that keep reporting a version without a valid receipt.

Such a version comes from another database or from a stolen group key. A few such reports can be forged.
"""

from collections import Counter

from cuesta.protocol.report import Report
from cuesta.reconciler.collars.state import CollarState

_MIN_REPORT_COUNT = 4


class UnverifiedVersions:
    def __init__(self) -> None:
        self._report_counts: Counter[str] = Counter()  # These count consecutive reports, by DevEUI.

    def record_report(self, collar: CollarState, report: Report) -> None:
        """Count a new report, which `collar` already reflects."""
        record = collar.record
        version = collar.newest_version
        if version <= record.confirmed_version or version <= record.stored_version:
            self._report_counts.pop(record.dev_eui, None)
        elif report.active or report.stored:
            self._report_counts[record.dev_eui] += 1

    def remove_collar(self, dev_eui: str) -> None:
        self._report_counts.pop(dev_eui, None)

    def list_overtaken_collars(self) -> list[str]:
        return [dev_eui for dev_eui, count in self._report_counts.items() if count >= _MIN_REPORT_COUNT]
