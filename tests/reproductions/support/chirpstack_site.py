"""A ranch's radio network behind the ChirpStack mock, with a check of its duty cycle."""

import base64
import os
import random
import threading
import time
import uuid

from tests.reproductions.support.chirpstack_mock import (
    QUEUE_READ_DELAY_S,
    RX2_FREQUENCY_HZ,
    Device,
    append_log_entry,
    build_mac_payload,
    build_tx_info,
)
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import send_request
from tests.reproductions.support.times import format_time, sleep_until

ALLOWANCE_S = 36.0  # 1% of an hour, the limit of 868.0 to 868.6 MHz.
UPLINK_FREQUENCIES_HZ = (868_100_000, 868_300_000, 868_500_000)
PAYLOAD_LIMITS = {12: 51, 11: 51, 10: 51, 9: 115, 8: 242, 7: 242}


class Site:
    """One ranch and its radio network."""

    def __init__(self, cluster, collar_count, **device_options):
        self.cluster, self.mock = cluster, cluster.mock
        self.ranch = Ranch(cluster, protocols=(2,) * collar_count)
        self.gateway_id = os.urandom(8).hex()
        self.devices = [self.add_device(animal, **device_options) for animal in self.ranch.animals]
        self.failed_webhook_count = 0

    def add_device(self, animal, **options):
        device = self.mock.devices[animal.dev_eui.lower()] = Device(
            animal, [(self.gateway_id, -8.0)], **options
        )
        return device

    def post_event(self, event_type, device, fields):
        body = {
            "deduplicationId": str(uuid.uuid4()),
            "time": format_time(time.time()),
            "deviceInfo": {"devEui": device.dev_eui},
        } | fields
        descriptor = self.cluster.descriptor
        status = send_request(
            descriptor["webhook_url"].partition("/v1/")[0],
            descriptor["webhook_token"],
            "POST",
            f"/v1/webhooks/chirpstack/{self.ranch.ranch_id}?event={event_type}",
            body,
            timeout_s=5,
        )[0]
        self.failed_webhook_count += status != 204

    def send_uplink(self, device, is_webhook_lost=False):
        """ChirpStack never retries a webhook, so a refused or lost one is the same to the nodes."""
        uplink_at, frequency_hz = time.time(), random.choice(UPLINK_FREQUENCIES_HZ)
        data = base64.b64decode(device.animal.build_uplink()["uplink_message"]["frm_payload"])
        counter, tx_info = device.uplink_counter, build_tx_info(frequency_hz, device.spreading_factor)
        device.uplink_counter += 1
        append_log_entry(
            device, "UnconfirmedDataUp", build_mac_payload(device, counter, 10, data, 0), tx_info
        )
        rx_info = [
            {
                "gatewayId": gateway_id,
                "nsTime": format_time(uplink_at),
                "rssi": round(-112 + min(snr_db, 10)),
                "snr": snr_db,
            }
            for gateway_id, snr_db in device.receptions
        ]
        start_timer(QUEUE_READ_DELAY_S, self.answer_uplink, device, uplink_at, frequency_hz, is_webhook_lost)
        if not is_webhook_lost:
            start_timer(
                0,
                self.post_event,
                "up",
                device,
                {
                    "devAddr": device.dev_addr,
                    "fCnt": counter,
                    "fPort": 10,
                    "data": base64.b64encode(data).decode(),
                    "rxInfo": rx_info,
                    "txInfo": tx_info,
                },
            )

    def answer_uplink(self, device, uplink_at, frequency_hz, is_webhook_lost):
        with self.mock.lock:
            expired = [
                each
                for each in device.queue
                if each.HasField("expires_at") and each.expires_at.ToMicroseconds() / 1e6 < time.time()
            ]
            device.queue[:] = [each for each in device.queue if each not in expired]
            mac_bytes, item = device.pending_mac_bytes, next(iter(device.queue), None)
            if item and len(item.data) + mac_bytes > PAYLOAD_LIMITS[device.spreading_factor]:
                item = None
            route = None
            if item or mac_bytes:
                phy_bytes = 12 + mac_bytes + (1 + len(item.data) if item else 0)
                route = self.mock.transmit_frame(
                    device, uplink_at, frequency_hz, "fragment" if item else "mac", phy_bytes, mac_bytes
                )
            counter = device.downlink_counter
            if route:
                device.downlink_counter += 1
                device.pending_mac_bytes = 0
                payload = build_mac_payload(
                    device, counter, item.f_port if item else None, item.data if item else b"", mac_bytes
                )
                append_log_entry(device, "UnconfirmedDataDown", payload, route[1], route[0])
                if item:
                    device.queue.remove(item)
                    device.animal.collar.receive_downlink(item.data, device.animal.advance_timer())
        if is_webhook_lost:
            return
        for each in expired:
            self.post_event(
                "log", device, {"level": "ERROR", "code": "EXPIRED", "context": {"queue_item_id": each.id}}
            )
        if route and item:
            self.post_event(
                "txack",
                device,
                {"queueItemId": item.id, "fCntDown": counter, "gatewayId": route[0], "txInfo": route[1]},
            )
        elif not route and (item or mac_bytes):
            self.post_event(
                "log",
                device,
                {"level": "ERROR", "code": "DOWNLINK_GATEWAY", "description": "COLLISION_PACKET"},
            )

    def send_join_request(self, device, is_webhook_lost=False):
        """The accept has a channel list, and so 33 bytes."""
        frequency_hz = random.choice(UPLINK_FREQUENCIES_HZ)
        append_log_entry(
            device,
            "JoinRequest",
            {"dev_eui": device.dev_eui},
            build_tx_info(frequency_hz, device.spreading_factor),
        )
        with self.mock.lock:
            device.dev_addr, device.uplink_counter, device.downlink_counter = os.urandom(4).hex(), 0, 0
            device.queue.clear()
            if route := self.mock.transmit_frame(device, time.time(), frequency_hz, "join_accept", 33):
                append_log_entry(device, "JoinAccept", {}, route[1], route[0])
        if not is_webhook_lost:
            self.post_event("join", device, {"devAddr": device.dev_addr})

    def send_round(self, devices=None, spacing_s=3.0, min_duration_s=15.0, **options):
        """Each device sends one uplink. `spacing_s` keeps the gateway's transmitter free for each answer."""
        started_at = time.time()
        for device in devices or self.devices:
            self.send_uplink(device, **options)
            time.sleep(spacing_s)
        sleep_until(started_at + min_duration_s)

    def run_rollout(self, geometry, max_round_count=8, **round_options):
        """Save an edit, and send uplinks until a whole round brings no fragment."""
        self.ranch.save_edit(geometry)
        time.sleep(2)
        for index in range(max_round_count):
            fragment_count = len(self.list_frames("fragment"))
            self.send_round(**round_options)
            time.sleep(2)
            if index and len(self.list_frames("fragment")) == fragment_count:
                break
        time.sleep(3)

    def list_frames(self, kind=None, gateway_id=None):
        """Return a gateway's frames in the sub-band of 868.0 to 868.6 MHz."""
        frames = self.mock.frames[gateway_id or self.gateway_id]
        return [
            each for each in frames if each.frequency_hz != RX2_FREQUENCY_HZ and kind in (None, each.kind)
        ]

    def find_violations(self, gateway_id=None):
        """P7: in the hour that ends with a fragment, the sub-band stays within its allowance."""
        frames = sorted(self.list_frames(gateway_id=gateway_id))
        fragments = [each for each in frames if each.kind == "fragment"]
        assert fragments, f"gateway {gateway_id or self.gateway_id} sent no fragment"
        frames = [each for each in frames if each.start <= fragments[-1].start]
        total_s = sum(each.airtime_s for each in frames)
        parts = ", ".join(
            f"{len(group)} {kind} frames {sum(each.airtime_s for each in group):.1f} s"
            for kind in ("fragment", "mac", "join_accept")
            if (group := [each for each in frames if each.kind == kind])
        )
        gateways = self.ranch.call_api("GET", "/gateways")["items"]
        utilizations = [
            round(each["utilization"], 2)
            for each in gateways
            if each["gateway_id"] == (gateway_id or self.gateway_id)
        ]
        summary = (
            f"sub-band 868.0-868.6 MHz carried {total_s:.1f} s of {ALLOWANCE_S} s ({parts}); "
            f"the API's utilization is {utilizations}"
        )
        print(summary, f"; failed_webhook_count={self.failed_webhook_count}", sep="", flush=True)
        return [summary] if total_s > ALLOWANCE_S else []


def start_timer(delay_s, function, *arguments):
    timer = threading.Timer(delay_s, function, arguments)
    timer.daemon = True
    timer.start()
