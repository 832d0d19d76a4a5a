"""The counter reads that follow each collar's first uplink behind ChirpStack.

A warm-up that outruns them makes the nodes drop reads. They then assume for an hour that those uplinks were
answered, and the load meets gateways that have no airtime left.
"""

import time
from collections import OrderedDict

from cuesta.bench.http_pool import REQUEST_TIMEOUT_S


class FirstReads:
    def __init__(self) -> None:
        self._deadlines: OrderedDict[str, float] = OrderedDict()  # The key is the DevEUI.
        self._are_enabled = False  # Nodes read no counters where the network keeps the duty cycle.

    def expect_read(self, dev_eui: str) -> None:
        if self._are_enabled:
            self._deadlines[dev_eui] = time.monotonic() + REQUEST_TIMEOUT_S

    def record_read(self, dev_eui: str) -> None:
        self._are_enabled = True
        self._deadlines.pop(dev_eui, None)

    def count_expected_reads(self) -> int:
        """A refused uplink causes no read, so each is expected only for `REQUEST_TIMEOUT_S`."""
        now = time.monotonic()
        while self._deadlines and next(iter(self._deadlines.values())) < now:
            self._deadlines.popitem(last=False)
        return len(self._deadlines)
