from math import nan

import pytest

from cuesta.service.runtime import loop_monitor


@pytest.mark.parametrize(
    ("times_s", "expected"), [((10.9, 50.1), False), ((10.3, 50.3), True), ((nan, nan), True)]
)
def test_contention_follows_the_recent_wait_for_a_cpu(monkeypatch, times_s, expected):
    monkeypatch.setattr(loop_monitor, "_read_scheduler_times_s", iter([(10, 50), times_s]).__next__)
    assert loop_monitor.CpuContention().is_contended() == expected
