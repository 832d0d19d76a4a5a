"""PRF4: a proof's `incidents` has each period of over 30 minutes without a report. This test takes 33
minutes.

Steps: a collar reports, and is then silent for 31 minutes, so it is flagged `silent`. After 15 minutes
the farmer moves its animal to a new herd, with the same fence. The collar reports again. Read the
animal's proof.
Expected: `silent` incidents that cover the 31 minutes.
Bug: none. The silence is cut at the change of herd, and each part is discarded for being under 30
minutes.
CONTROL=1: no change of herd.
"""

import time

from tests.reproductions.support.proofs import get_statement
from tests.reproductions.support.ranch_actions import register_animal
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import format_time, parse_time, sleep_until
from tests.reproductions.support.violations import (
    IS_CONTROL,
    assert_no_violations,
    mark_long_running,
)


def find_violations(cluster, is_control=IS_CONTROL):
    start = time.time()
    ranch = Ranch(cluster)
    animal = register_animal(ranch, "cows", "ES-101")
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    ranch.exchange_frames(2)
    silent_since = time.time()
    sleep_until(silent_since + 900)
    if not is_control:
        ranch.call_api("POST", "/herds", {"id": "calving", "dev_euis": ["ES-101"]})
    sleep_until(silent_since + 1860)
    assert "silent" in ranch.get_collar(animal)["flags"]
    ranch.exchange_frames(4)
    incidents = get_statement(ranch, f"animal_id=ES-101&start={format_time(start)}")["incidents"]
    silent_s = sum(
        parse_time(each["ended_at"]) - parse_time(each["started_at"])
        for each in incidents
        if each["kind"] == "silent"
    )
    if silent_s < 1800:
        yield (
            f"the collar was silent for 1860 s, but the proof states {silent_s:.0f} s; "
            f"its incidents are {[each['kind'] for each in incidents]}"
        )


@mark_long_running
def test_regrouping_hides_silence_in_proof(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
