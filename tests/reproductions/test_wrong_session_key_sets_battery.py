"""Uplinks that the network server decrypts with a wrong AppSKey are random bytes, and must not set the
battery level.
"""

import base64
import random
import time

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

SEED = 1  # One payload of this sequence decodes as a protocol 1 report with a low battery level.
UPLINK_COUNT = 288  # One day of reports at intervals of 300 s.
SHORT_REPORT_BYTES = 7


def find_violations(cluster):
    ranch, generator = Ranch(cluster), random.Random(SEED)
    [animal] = ranch.animals
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    assert ranch.exchange_until(lambda: ranch.get_collar(animal)["battery_percent"] == 80), (
        "battery_percent is not 80"
    )
    animal.start_session()
    for _ in range(UPLINK_COUNT):
        uplink = animal.build_uplink()
        if not IS_CONTROL:
            uplink["uplink_message"]["frm_payload"] = base64.b64encode(
                generator.randbytes(SHORT_REPORT_BYTES)
            ).decode()
        assert (status := ranch.post_webhook(uplink)) == 204, f"the webhook got {status=}"
        time.sleep(0.02)
    time.sleep(70)  # The backend evaluates battery_low periodically.
    collar, event_types = ranch.get_collar(animal), ranch.list_event_types()
    if collar["battery_percent"] != 80 or "battery_low" in event_types:
        yield (
            f"expected battery_percent=80; got {select_fields(collar, 'battery_percent flags')}, "
            f"{event_types=}"
        )


def test_wrong_session_key_sets_battery(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
