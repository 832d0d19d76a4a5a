"""A track omits a shortened position for which the ranch has no reference point.

Steps: a collar reports an offset from its fence just after its transfer; or a collar without a fence reports
the low bits of its position before any report of its area has arrived. It then reports a whole position.
Expected: the track has both positions.
Bug: it has only the second, although both webhooks got 204.
CONTROL=1 omits the transfer, and delivers the area.
"""

import base64

from cuesta.protocol.v3.report_codec import decode_report
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock, convert_offset
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations, mark_open_bug

FIRST_POSITION, SECOND_POSITION = (101, 150), (102, 150)
MAX_REPORT_COUNT = 200
TRACK_TIMEOUT_S = 120


def build_uplink_with(animal, field_name, max_payload_bytes=51):
    """Return the next uplink whose report has `field_name`. Those before it are lost."""
    for _ in range(MAX_REPORT_COUNT):
        uplink = animal.build_uplink(max_payload_bytes)
        payload = base64.b64decode(uplink["uplink_message"]["frm_payload"])
        if getattr(decode_report(payload), field_name):
            return uplink
    raise AssertionError(f"none of {MAX_REPORT_COUNT} reports has {field_name}")


def deliver_uplink(ranch, uplink):
    assert wait_until(lambda: ranch.post_webhook(uplink) == 204, TRACK_TIMEOUT_S)


def find_violations(ranch, animal, field_name, max_payload_bytes):
    def has_position(position):
        items = ranch.call_api("GET", f"/collars/{animal.dev_eui}/positions")["items"]
        return convert_offset(*position)[0] in [item["position"]["longitude"] for item in items]

    def report_whole_position():
        animal.collar.reboot()
        deliver_uplink(ranch, build_uplink_with(animal, "position"))
        return has_position(SECOND_POSITION)

    animal.position = FIRST_POSITION
    deliver_uplink(ranch, build_uplink_with(animal, field_name, max_payload_bytes))
    animal.position = SECOND_POSITION
    assert wait_until(report_whole_position, TRACK_TIMEOUT_S, interval_s=2)
    if not has_position(FIRST_POSITION):
        yield f"the track lacks the position {FIRST_POSITION}"


@mark_open_bug()
def test_track_omits_an_offset_from_the_former_ranchs_fence(shared_cluster):
    ranch, buyer = Ranch(shared_cluster, (3,)), Ranch(shared_cluster)
    [animal] = ranch.animals
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    if not IS_CONTROL:
        body = {"ranch_id": buyer.ranch_id, "herd_id": "cows", "confirm_fence_removal": True}
        ranch.call_api("POST", f"/collars/{animal.dev_eui}/transfer", body)
    assert_no_violations(find_violations(ranch if IS_CONTROL else buyer, animal, "offset", 51))


@mark_open_bug()
def test_track_omits_a_partial_position_in_an_unknown_area(shared_cluster):
    ranch = Ranch(shared_cluster, (3,))
    [animal] = ranch.animals
    if IS_CONTROL:
        deliver_uplink(ranch, build_uplink_with(animal, "area", 11))
    assert_no_violations(find_violations(ranch, animal, "position", 11))
