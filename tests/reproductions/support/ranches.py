"""A ranch whose reference collars report only when a test says so."""

import base64
import os
import time
import uuid

from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.collar import Collar
from cuesta.protocol.v3.collar import Protocol3Collar
from tests.reproductions.support.responses import send_request
from tests.reproductions.support.shapes import SOUTH, WEST, convert_geometry, get_center
from tests.reproductions.support.times import format_time


class Animal:
    """`position` is an offset from (WEST, SOUTH). A `clock_error_s` of None means no valid time."""

    def __init__(self, protocol=2):
        self.dev_eui, self.key, self.protocol = f"02C0{os.urandom(6).hex().upper()}", os.urandom(16), protocol
        self.device_id = f"eui-{self.dev_eui.lower()}"
        capabilities = None if protocol == 1 else REFERENCE_CAPABILITIES
        if protocol == 3:
            self.collar = Protocol3Collar(self.dev_eui, self.key, capabilities=capabilities)
        else:
            self.collar = Collar(self.dev_eui, self.key, capabilities)
        self.position, self.clock_error_s, self.timer_offset_s = get_center(0), 0, 0
        self.has_coverage = True
        self.start_session()

    def start_session(self):
        self.session_id, self.frame_counter = base64.b64encode(os.urandom(9)).decode(), 0

    def advance_timer(self):
        self.collar.clock_offset_s = (
            None if self.clock_error_s is None else self.clock_error_s - self.timer_offset_s
        )
        timer = time.time() + self.timer_offset_s
        self.collar.advance_time(timer)
        return timer

    def take_fix(self):
        self.advance_timer()
        return self.collar.observe_position((WEST + self.position[0], SOUTH + self.position[1])).name.lower()

    def walk_to(self, position):
        """Take four fixes at `position`, 30 s apart on the collar's timer.

        The collar's clock does not step.
        """
        self.position = position
        for _ in range(4):
            self.timer_offset_s += 30
            containment = self.take_fix()
        return containment

    def is_enforcing(self, geometry):
        self.advance_timer()
        return self.collar.flash.active.fence.rings == convert_geometry(geometry)

    def build_identifiers(self):
        return {
            "device_id": self.device_id,
            "application_ids": {"application_id": "collars"},
            "dev_eui": self.dev_eui,
            "dev_addr": "26000001",
        }

    def build_uplink(self, max_payload_bytes=51):
        self.advance_timer()
        self.frame_counter += 1
        payload = self.collar.build_report(
            (WEST + self.position[0], SOUTH + self.position[1]), 80, max_payload_bytes
        )
        return {
            "end_device_ids": self.build_identifiers(),
            "received_at": format_time(time.time()),
            "uplink_message": {
                "session_key_id": self.session_id,
                "f_port": self.collar.report_port,
                "f_cnt": self.frame_counter,
                "frm_payload": base64.b64encode(payload).decode(),
                "rx_metadata": [
                    {"gateway_ids": {"gateway_id": f"gateway-{self.device_id}"}, "rssi": -90, "snr": 8}
                ],
                "settings": {
                    "data_rate": {"lora": {"bandwidth": 125000, "spreading_factor": 7}},
                    "frequency": "868100000",
                },
            },
        }


def restamp_uplink(uplink):
    return uplink | {"received_at": format_time(time.time())}


class Ranch:
    def __init__(self, cluster, protocols=(2,), **fields):
        self.cluster, self.ranch_id = cluster, f"ranch-{uuid.uuid4().hex[:8]}"
        self.animals = []
        self.call_api("PUT", "", {"name": self.ranch_id, "time_zone": "UTC", **fields})
        self.register_animals(protocols, "cows")

    def register_animals(self, protocols, herd_id):
        animals = [Animal(protocol) for protocol in protocols]
        self.call_api(
            "POST",
            "/collars",
            {
                "collars": [
                    {"dev_eui": animal.dev_eui, "herd_id": herd_id, "key": animal.key.hex()}
                    for animal in animals
                ]
            },
        )
        self.animals += animals
        return animals

    def send_request(self, method, path, body=None, headers=None, url=None, token=None, timeout_s=20):
        return send_request(
            url or self.cluster.url,
            token or self.cluster.admin_token,
            method,
            f"/v1/ranches/{self.ranch_id}{path}",
            body,
            headers,
            timeout_s,
        )

    def call_api(self, method, path, body=None):
        headers = {} if method == "GET" else {"Idempotency-Key": uuid.uuid4().hex}
        for _ in range(60):
            status, response, _ = self.send_request(method, path, body, headers)
            if 0 < status < 500:
                break
            time.sleep(1)
        assert 200 <= status < 300, f"{method} {path}: status {status}: {response}"
        return response

    def save_edit(self, geometry, activate_at=None, **fields):
        if activate_at:
            fields["activate_at"] = format_time(activate_at)
        return self.call_api("POST", "/edits", {"herd_id": "cows", "geometry": geometry, **fields})

    def get_herd(self):
        return self.call_api("GET", "/herds/cows")

    def get_collar(self, animal):
        return self.call_api("GET", f"/collars/{animal.dev_eui}")

    def list_event_types(self):
        return [event["type"] for event in self.call_api("GET", "/events?limit=10000")["items"]]

    def post_webhook(self, body, url=None, timeout_s=10):
        return send_request(
            url or self.cluster.url,
            self.cluster.descriptor["webhook_token"],
            "POST",
            f"/v1/webhooks/tts/{self.ranch_id}",
            body,
            timeout_s=timeout_s,
        )[0]

    def transmit_item(self, animal):
        if item := self.cluster.mock.pop_item(animal.device_id):
            if item["f_port"] == 10:
                animal.collar.receive_downlink(base64.b64decode(item["frm_payload"]), animal.advance_timer())
            self.post_webhook(
                {
                    "end_device_ids": animal.build_identifiers(),
                    "received_at": format_time(time.time()),
                    "downlink_sent": {"f_port": item["f_port"]},
                }
            )
        return item

    def send_uplink(self, animal):
        uplink = animal.build_uplink()
        if animal.has_coverage:
            self.post_webhook(uplink)
            self.transmit_item(animal)
        return uplink

    def exchange_frames(self, round_count=3):
        for _ in range(round_count):
            for animal in self.animals:
                self.send_uplink(animal)
            time.sleep(1)

    def exchange_until(self, predicate, max_round_count=40):
        for _ in range(max_round_count):
            self.exchange_frames(1)
            if predicate():
                return True
        return False

    def wait_until_ready(self):
        assert self.exchange_until(lambda: self.get_herd()["readiness"] == "ready"), (
            "readiness did not become ready"
        )
