"""NOT3 and NOT4: each recipient gets every event, and a message fits its service with at least the counts.

Steps: a ranch has a Rocket.Chat destination with default options. Within 10 s, 60 animals with ear tags
such as ES-0810-0017 escape, and a hazard is saved in their fence. Nothing fails.
Expected: a message has a line or a count for "Hazard in a fence", or says how many events it omits.
Bug: Apprise escapes the text after Cuesta has fitted it to the limit, and then cuts off the end. The
cursor advances, so the recipient never learns of the later types of event.
Control: the ear tags have no character that Markdown escapes.
"""

import json
import time

from tests.reproductions.support.ranch_actions import report_escapes, save_feature
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.receivers import Receiver, add_destination, get_destination
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.shapes import build_line, build_paddock
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

ANIMAL_COUNT = 60
EAR_TAG_FORMAT = "ES 0810 {:04d}" if IS_CONTROL else "ES-0810-{:04d}"


def find_violations(cluster):
    receiver = Receiver()
    ranch = Ranch(cluster, (2,) * ANIMAL_COUNT, name="La Loma")
    ranch.call_api(
        "POST",
        "/collars",
        {
            "collars": [
                {"dev_eui": animal.dev_eui, "herd_id": "cows", "animal_id": EAR_TAG_FORMAT.format(index)}
                for index, animal in enumerate(ranch.animals)
            ]
        },
    )
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    url = f"rocket://{'a' * 17}/{'b' * 48}@{receiver.address}/#alerts"
    assert add_destination(ranch, url, ["animal_outside", "hazard_conflict"]) == 200
    # The test message starts the interval of 10 s in which events share one message.
    ranch.call_api("POST", "/destinations/office/test")
    assert wait_until(lambda: get_destination(ranch)["last_delivered_at"], 30), (
        "the test message did not arrive"
    )
    report_escapes(ranch, ranch.animals)
    save_feature(ranch, "hazards", "road", build_line((150, -100), (150, 500)))
    assert "hazard_conflict" in ranch.list_event_types() and len(receiver.list_bodies()) == 1, (
        "the events took over 10 s"
    )
    assert wait_until(lambda: len(receiver.list_bodies()) > 1, 30), "no message arrived"
    time.sleep(15)
    texts = [json.loads(body)["text"] for body in receiver.list_bodies()[1:]]
    if not any("Hazard in a fence" in text or "more are shown" in text for text in texts):
        yield (
            f"no message mentions hazard_conflict; message_count={len(texts)}, length={len(texts[-1])}, "
            f"end={texts[-1][-50:]!r}, {select_fields(get_destination(ranch), 'failure_count')}"
        )


def test_escaping_truncates_alerts(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
