"""The warm-up's count of the counter reads that it waits for."""

import time

from cuesta.bench.first_reads import FirstReads
from cuesta.bench.http_pool import REQUEST_TIMEOUT_S


def test_reads_are_expected_only_from_nodes_that_read_and_until_the_timeout(monkeypatch):
    reads = FirstReads()
    reads.expect_read("A")
    assert reads.count_expected_reads() == 0
    reads.record_read("A")
    for dev_eui in "BCD":
        reads.expect_read(dev_eui)
    reads.record_read("C")
    assert reads.count_expected_reads() == 2
    expired_at = time.monotonic() + REQUEST_TIMEOUT_S + 1
    monkeypatch.setattr(time, "monotonic", lambda: expired_at)
    assert reads.count_expected_reads() == 0
