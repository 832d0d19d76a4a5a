from collections import Counter
from types import SimpleNamespace
from unittest.mock import Mock

from cuesta.node.checks import packing

RANCH_IDS = [f"ranch-{index}" for index in range(40)]


async def test_each_job_runs_once_a_period_for_each_ranch_although_one_fails(monkeypatch):
    calls, now = [], 0

    def replace_function(job):
        async def record_call(database, ranch_id, time):
            calls.append((job.name, ranch_id, time))
            if ranch_id == RANCH_IDS[0]:
                raise ValueError(ranch_id)

        return job._replace(pack_ranch=record_call)

    monkeypatch.setattr(packing, "_JOBS", list(map(replace_function, packing._JOBS)))
    ranches = SimpleNamespace(list_owned=lambda: [SimpleNamespace(ranch_id=each) for each in RANCH_IDS])
    tasks = Mock()
    scheduler = packing.Packing(Mock(), ranches, tasks, SimpleNamespace(get_time=lambda _: now))
    while now <= 86_400:
        await scheduler.pack_due_ranches()
        now += packing.INTERVAL_S
    periods = {"pack_positions": 24, "pack_receipts": 1}
    expected = {(name, ranch_id): count for name, count in periods.items() for ranch_id in RANCH_IDS}
    assert Counter(call[:2] for call in calls) == expected
    assert tasks.record_failure.call_count == 25
    assert max(Counter(time for _, _, time in calls).values()) < len(RANCH_IDS) / 4
