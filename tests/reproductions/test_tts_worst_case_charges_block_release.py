"""PLAN14, P4: behind The Things Stack without `enforce_duty_cycle`, a few joins block almost idle gateways
for an hour.

Steps: three gateways hear 12 collars at SF12, and each is the best for four. Two collars get a fence. All
12 join again, which takes 7.2 s of each gateway. The farmer starts an emergency release, and the two
collars report twice. With `short`, an unregistered sensor gets 12 downlinks of 2 bytes instead
(13.9 s), whose events have the payload.
Expected: the collars get the release, as with 0.3.0.
Bug: no downlink. Each frame is charged with 2.8 s to all three gateways.
CONTROL=1: no joins or other downlinks.
"""

import base64
import time
from collections import Counter

import pytest

from tests.reproductions.support.chirpstack_mock import compute_airtime_s
from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.ranches import Animal, Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster, variant, is_control=IS_CONTROL):
    ranch, airtimes_s = Ranch(cluster, protocols=(2, 2)), Counter()
    cows = list(ranch.animals)
    ranch.register_animals((2,) * 10, "heifers")
    sensor = Animal()
    gateway_indexes = {animal: index % 3 for index, animal in enumerate([*ranch.animals, sensor])}

    def post_event(animal, **fields):
        assert (
            ranch.post_webhook(
                {"end_device_ids": animal.build_identifiers(), "received_at": format_time(time.time())}
                | fields
            )
            == 204
        )

    def send_uplink(animal):
        message = animal.build_uplink()["uplink_message"]
        message["rx_metadata"] = [
            {
                "gateway_ids": {"gateway_id": f"{ranch.ranch_id}-{(gateway_indexes[animal] + rank) % 3}"},
                "rssi": -100 - 15 * rank,
                "snr": 5 - 11 * rank,
            }
            for rank in range(3)
        ]
        message["settings"]["data_rate"]["lora"]["spreading_factor"] = 12
        post_event(animal, uplink_message=message)
        time.sleep(0.8 if animal in cows else 0.1)
        if item := cluster.mock.pop_item(animal.device_id):
            payload = base64.b64decode(item["frm_payload"])
            airtimes_s[gateway_indexes[animal]] += compute_airtime_s(13 + len(payload), 12)
            animal.collar.receive_downlink(payload, animal.advance_timer())
            post_event(animal, downlink_sent={"f_port": 10, "correlation_ids": item["correlation_ids"]})
            time.sleep(3.2)

    ranch.save_edit(build_paddock(0))
    time.sleep(2)
    for animal in ranch.animals:
        send_uplink(animal)
    assert all(animal.is_enforcing(build_paddock(0)) for animal in cows), "the first fence did not arrive"
    for animal in () if is_control else ranch.animals:
        if variant == "short":
            send_uplink(sensor)
            airtimes_s[gateway_indexes[sensor]] += compute_airtime_s(15, 12)
            post_event(
                sensor,
                downlink_sent={"f_port": 2, "frm_payload": "AQI=", "correlation_ids": ["as:downlink:other"]},
            )
        else:
            animal.start_session()
            airtimes_s[gateway_indexes[animal]] += compute_airtime_s(33, 12)
            post_event(animal, join_accept={"received_at": format_time(time.time())})
        time.sleep(1.2)
    ranch.call_api("POST", "/release", {})
    for delay_s in 4, 11:
        time.sleep(delay_s)
        for animal in cows:
            send_uplink(animal)
    fenced_count = sum(not animal.is_enforcing(None) for animal in cows)
    trace = ranch.call_api("GET", f"/collars/{cows[0].dev_eui}/trace")
    summary = (
        f"{fenced_count} of 2 collars still enforce the fence; waiting_reason={trace.get('waiting_reason')}; "
        f"the gateways have sent {[round(each, 1) for each in airtimes_s.values()]} s of 36 s"
    )
    print(summary, flush=True)
    return [summary] if fenced_count else []


@pytest.mark.parametrize("variant", ["joins", "short"])
def test_tts_worst_case_charges_block_release(variant):
    with start_cluster(variables={"CUESTA_NETWORK_ENFORCES_DUTY_CYCLE": "false"}) as cluster:
        assert_no_violations(find_violations(cluster, variant))
