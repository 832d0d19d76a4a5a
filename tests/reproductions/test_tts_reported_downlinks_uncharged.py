"""P7: behind The Things Stack without `enforce_duty_cycle`, most reported downlinks of others are not
charged in full.

docs/operator/the-things-stack.md says that with CUESTA_NETWORK_ENFORCES_DUTY_CYCLE=false the backend
"keeps its fragments and the reported downlinks within the duty cycle, but cannot count MAC commands".
Steps: three ranches, each with one gateway and 6 collars at SF12. Before the farmer saves a fence, the
gateway sends, with a webhook for each frame:
unregistered: 5 downlinks of 51 bytes at SF12 to a device of the application that is not a collar
joins: 6 join accepts at SF12 to the ranch's collars
long: 30 downlinks of 242 bytes at SF8 from another service to registered collars, as in a firmware update
Expected: each gateway stays within 36 s in the 1% sub-band.
Bug: the first two are not charged at all, and the third as 51 bytes.
CONTROL=1: the device is a registered collar, no collar joins, and the long downlinks have 51 bytes.
"""

import base64
import time
from concurrent.futures import ThreadPoolExecutor

from tests.reproductions.support.chirpstack_mock import compute_airtime_s
from tests.reproductions.support.chirpstack_site import ALLOWANCE_S
from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.ranches import Animal, Ranch
from tests.reproductions.support.shapes import build_polygon
from tests.reproductions.support.times import format_time, sleep_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


class Site:
    def __init__(self, cluster):
        self.ranch, self.frames = Ranch(cluster, protocols=(2,) * 6), []

    def post_event(self, animal, **fields):
        status = self.ranch.post_webhook(
            {"end_device_ids": animal.build_identifiers(), "received_at": format_time(time.time())} | fields
        )
        assert status == 204, f"webhook status is {status}"

    def send_uplink(self, animal, spreading_factor=12, other_payload_bytes=0):
        """The server answers in RX1, on the uplink's channel and data rate."""
        message = animal.build_uplink()["uplink_message"]
        message["rx_metadata"] = [
            {"gateway_ids": {"gateway_id": f"gateway-{self.ranch.ranch_id}"}, "rssi": -100, "snr": 5}
        ]
        message["settings"]["data_rate"]["lora"]["spreading_factor"] = spreading_factor
        self.post_event(animal, uplink_message=message)
        time.sleep(0.8 if other_payload_bytes else 0.4)
        if other_payload_bytes:
            self.frames.append(("other", compute_airtime_s(13 + other_payload_bytes, spreading_factor)))
            self.post_event(animal, downlink_sent={"f_port": 201, "correlation_ids": ["as:downlink:other"]})
        elif item := self.ranch.cluster.mock.pop_item(animal.device_id):
            payload = base64.b64decode(item["frm_payload"])
            self.frames.append(("fragment", compute_airtime_s(13 + len(payload), spreading_factor)))
            animal.collar.receive_downlink(payload, animal.advance_timer())
            self.post_event(animal, downlink_sent={"f_port": 10, "correlation_ids": item["correlation_ids"]})
            time.sleep(3.6)  # The gateway is transmitting.

    def send_round(self, min_duration_s=12):
        started_at = time.time()
        for animal in self.ranch.animals:
            self.send_uplink(animal)
        sleep_until(started_at + min_duration_s)


def run_case(cluster, name, is_control):
    site = Site(cluster)
    animals = site.ranch.animals
    site.send_round()
    if name == "unregistered":
        device = animals[0] if is_control else Animal()
        for _ in range(5):
            site.send_uplink(device, other_payload_bytes=51)
            time.sleep(10)
    elif name == "joins" and not is_control:
        for animal in animals:
            animal.start_session()
            site.frames.append(("other", compute_airtime_s(33, 12)))
            site.post_event(animal, join_accept={"received_at": format_time(time.time())})
            time.sleep(3)
    elif name == "long":
        for index in range(30):
            site.send_uplink(animals[index % len(animals)], 8, other_payload_bytes=51 if is_control else 242)
            time.sleep(1)
    site.send_round()
    site.ranch.save_edit(build_polygon())
    for _ in range(4):
        site.send_round()
    totals_s = {
        kind: sum(airtime_s for each, airtime_s in site.frames if each == kind)
        for kind in ("other", "fragment")
    }
    assert totals_s["fragment"], f"case {name} sent no fragment"
    summary = (
        f"{name}: sub-band 868.0-868.6 MHz carried {sum(totals_s.values()):.1f} s of {ALLOWANCE_S} s "
        f"({totals_s['other']:.1f} s of reported frames, then {totals_s['fragment']:.1f} s of fragments)"
    )
    print(summary, flush=True)
    return summary if sum(totals_s.values()) > ALLOWANCE_S else None


def find_violations(cluster):
    with ThreadPoolExecutor() as executor:
        return list(
            filter(
                None,
                executor.map(
                    lambda name: run_case(cluster, name, IS_CONTROL), ("unregistered", "joins", "long")
                ),
            )
        )


def test_tts_reported_downlinks_uncharged():
    with start_cluster(variables={"CUESTA_NETWORK_ENFORCES_DUTY_CYCLE": "false"}) as cluster:
        assert_no_violations(find_violations(cluster))
