"""Steps of farmers and collars that several reproductions share."""

import time
import uuid

from tests.reproductions.support.ranches import Animal, Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import wait_until


def register_animal(ranch, herd_id, ear_tag, position=None, protocol=2):
    animal = Animal(protocol)
    animal.position = position or animal.position
    ranch.call_api(
        "POST",
        "/collars",
        {
            "collars": [
                {"dev_eui": animal.dev_eui, "herd_id": herd_id, "key": animal.key.hex(), "animal_id": ear_tag}
            ]
        },
    )
    ranch.animals.append(animal)
    return animal


def wait_until_herd_ready(ranch, herd_id):
    is_ready = ranch.exchange_until(
        lambda: ranch.call_api("GET", f"/herds/{herd_id}")["readiness"] == "ready"
    )
    assert is_ready, f"herd {herd_id!r} did not become ready"


def send_uplink_without_fix(ranch, animal):
    """Send one report of the reference collar whose GPS fix is invalid, and deliver any queued downlink."""
    build_report = animal.collar.build_report
    animal.collar.build_report = lambda position, *arguments: build_report(None, *arguments)
    try:
        return ranch.send_uplink(animal)
    finally:
        del animal.collar.build_report


def send_small_uplink(ranch, animal):
    """Send one report of at most 11 bytes, and deliver any queued downlink."""
    ranch.post_webhook(animal.build_uplink(11))
    ranch.transmit_item(animal)


def list_events(ranch, event_type):
    return [
        event
        for event in ranch.call_api("GET", "/events?limit=10000")["items"]
        if event["type"] == event_type
    ]


def save_feature(ranch, collection, name, geometry):
    return ranch.call_api("PUT", f"/{collection}/{name}", {"name": name, "geometry": geometry})


def create_fenced_ranch(cluster, animal_count=1):
    ranch = Ranch(cluster, (2,) * animal_count)
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    return ranch


def report_escapes(ranch, animals):
    for animal in animals:
        assert animal.walk_to((-300, 150)) == "escaped", "the collar did not detect the escape"
        ranch.send_uplink(animal)
    assert wait_until(lambda: ranch.list_event_types().count("animal_outside") == len(animals), 20), (
        "animal_outside is missing"
    )


def report_escape(ranch):
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    assert ranch.animals[0].walk_to((-300, 150)) == "escaped", "the collar did not detect the escape"
    assert ranch.exchange_until(lambda: "animal_outside" in ranch.list_event_types()), (
        "no animal_outside event"
    )


def send_write(ranch, method, path, body=None, token=None):
    """Return the status and body of the first response that is not 503."""
    headers = {"Idempotency-Key": uuid.uuid4().hex}
    for _ in range(60):
        status, response, _ = ranch.send_request(method, path, body, headers, token=token)
        if 0 < status < 500:
            break
        time.sleep(1)
    return status, response
