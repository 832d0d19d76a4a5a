"""B3, ST11, ST7: a duplicate changes nothing, a fix at 0,0 is discarded with its containment, and a collar
that is carried away after its replacement is no escape.

Steps, case "duplicate": a collar reports a fix at 0,0, which is discarded. The farmer replaces the faulty
collar, and the network server repeats that webhook. Case "slow_clock": the network server's clock is 10
minutes slow. The farmer replaces a collar and carries it out of the paddock.
Expected: no `animal_outside`, and no escape in the animal's proof.
Bug: `animal_outside` in both cases, and in the first a signed escape at 0,0.
CONTROL=1: the duplicate arrives before the replacement, and the clock is right.
"""

import time

from tests.reproductions.support.proofs import get_statement
from tests.reproductions.support.ranch_actions import list_events, register_animal
from tests.reproductions.support.ranches import Animal, Ranch
from tests.reproductions.support.shapes import SOUTH, WEST, build_paddock, get_center
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    for case in ("duplicate", "slow_clock"):
        ranch, started_at = Ranch(cluster), time.time()
        animal, spare = register_animal(ranch, "cows", "17"), Animal()
        if case == "slow_clock" and not IS_CONTROL:
            post_webhook = ranch.post_webhook
            ranch.post_webhook = lambda body: post_webhook(
                body | {"received_at": format_time(time.time() - 600)}
            )
        ranch.save_edit(build_paddock(0))
        ranch.wait_until_ready()
        assert animal.walk_to(get_center(0)) == "contained"
        if case == "duplicate":
            assert animal.walk_to((-WEST, -SOUTH)) == "escaped"
            uplink = ranch.send_uplink(animal)
            animal.walk_to(get_center(0))
            ranch.exchange_frames(2)
            assert not IS_CONTROL or ranch.post_webhook(uplink) == 204
        assert not list_events(ranch, "animal_outside")
        ranch.call_api("POST", "/collars/17/replace", {"dev_eui": spare.dev_eui, "key": spare.key.hex()})
        time.sleep(2)
        if case == "slow_clock":
            assert animal.walk_to((-200, 150)) == "escaped"
            ranch.send_uplink(animal)
        elif not IS_CONTROL:
            assert ranch.post_webhook(uplink) == 204
        time.sleep(2)
        incidents = get_statement(ranch, f"animal_id=17&start={format_time(started_at)}")["incidents"]
        escapes = [each for each in incidents if each["kind"] == "escaped"]
        if (events := list_events(ranch, "animal_outside")) or escapes:
            yield f"case={case} events={events} escapes={escapes}"


def test_retired_collar_raises_false_escape(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
