"""PRF1, PRF4: a wrong clock must not rewrite history that was recorded under a right clock.

Steps: with a right clock, a herd is fenced, released for some seconds, fenced again, and a collar is retired.
The machine's clock then steps back by two hours and is corrected, twice. Nothing is sent meanwhile.
Expected: the signed proof of the period before the fault is the same before and after the fault.
CONTROL=1: the clock steps back only once.
"""

import time

from tests.reproductions.support.clocks import set_clock_offset, start_cluster_with_clock
from tests.reproductions.support.proofs import list_assignments
from tests.reproductions.support.ranch_actions import create_fenced_ranch
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def summarize_proof(ranch, start, end):
    statement = ranch.call_api(
        "GET", f"/proof?herd_id=cows&start={format_time(start)}&end={format_time(end)}"
    )["statement"]
    return {
        "periods": [(each["dev_eui"], each["started_at"], each["ended_at"]) for each in statement["periods"]],
        "incidents": [
            (each["dev_eui"], each["kind"], each["started_at"], each["ended_at"])
            for each in statement["incidents"]
            if each["kind"] != "unrecorded"
        ],
        "assignments": [
            (each["dev_eui"], each["version"], each["due_from"], each["due_until"])
            for each in list_assignments(statement)
        ],
    }


def find_violations(cluster):
    start = time.time()
    ranch = create_fenced_ranch(cluster, 2)
    ranch.call_api("POST", "/release")
    ranch.exchange_frames(8)
    ranch.call_api("POST", "/release/undo")
    ranch.wait_until_ready()
    ranch.exchange_frames(5)
    ranch.call_api("DELETE", f"/collars/{ranch.animals.pop().dev_eui}")
    ranch.exchange_frames(3)
    end = time.time()
    expected = summarize_proof(ranch, start, end)
    for _ in range(1 if IS_CONTROL else 2):
        set_clock_offset(cluster, -7200)
        time.sleep(8)
        set_clock_offset(cluster, 0)
        time.sleep(8)
    ranch.exchange_frames(3)
    actual = summarize_proof(ranch, start, end)
    for name in expected:
        if actual[name] != expected[name]:
            yield f"{name}:\n  before: {expected[name]}\n  after:  {actual[name]}"


def test_repeated_clock_step_rewrites_history():
    with start_cluster_with_clock() as cluster:
        assert_no_violations(find_violations(cluster))
