"""The mocks of both network servers, behind one interface. An uplink has the format of The Things Stack."""

import base64
import hashlib
import json
import time
import uuid
from collections import deque
from typing import NamedTuple

from cuesta.simulator.world.network_server.tts_multicast_devices import MulticastDeviceRegistry
from tests.reproductions.support.chirpstack_mock import (
    Device,
    append_log_entry,
    build_mac_payload,
    build_tx_info,
)
from tests.reproductions.support.times import format_time
from tests.reproductions.support.tts_mock import MockHandler, MockServer

FREQUENCY_HZ, SPREADING_FACTOR = 868_100_000, 7


class Downlink(NamedTuple):
    payload: bytes
    queue_length: int  # This includes the downlink itself.
    sent_event: tuple  # The query string and the body of the webhook that reports its transmission


class MulticastHandler(MockHandler):
    """Adds the registries of devices, and pushes to multicast devices."""

    def parse_device_path(self):
        """Return the component, the application id and the device id."""
        component, _, rest = self.path.removeprefix("/api/v3/").partition("applications/")
        return component, rest.partition("/")[0], self.get_device_id().partition("?")[0]

    def send_status(self, status):
        self.send_response(status)
        self.send_header("Content-Length", "2")
        self.end_headers()
        self.wfile.write(b"{}")

    def do_GET(self):  # noqa: N802
        if self.path.endswith("/down"):
            return super().do_GET()
        return self.send_status(self.server.registry.find_record(*self.parse_device_path()))

    def do_DELETE(self):  # noqa: N802
        self.send_status(self.server.registry.delete_record(*self.parse_device_path()))

    def do_POST(self):  # noqa: N802
        component, application_id, device_id = self.parse_device_path()
        if not (self.path.endswith("/devices") or device_id.startswith("cuesta-session-")):
            return super().do_POST()
        body, registry = self.rfile.read(int(self.headers["Content-Length"])), self.server.registry
        if not device_id:
            return self.send_status(registry.create_record(component, application_id, body))
        if request := registry.parse_push(application_id, device_id, body):
            self.server.group_frames.append(request)
        return self.send_status(200 if request else 404)


class MulticastMock(MockServer):
    def __init__(self):
        super().__init__()
        self.RequestHandlerClass = MulticastHandler
        self.registry, self.group_frames = MulticastDeviceRegistry(), deque()


class TtsServer:
    dialect, network_id, queue_read_delay_s = "tts", "default", 0

    def __init__(self, mock, proxy, token):
        self.mock, self.proxy, self.token = mock, proxy, token

    def register_uplink(self, _animal, _uplink):
        """The Things Stack's mock has no state of a session."""

    def encode_uplink(self, uplink):
        return "", uplink

    def pop_downlink(self, animal):
        queue_length = len(self.mock.queues[animal.device_id])
        if not (item := self.mock.pop_item(animal.device_id)):
            return None
        event = {"end_device_ids": animal.build_identifiers(), "received_at": format_time(time.time())}
        event["downlink_sent"] = {"f_port": item["f_port"]}
        return Downlink(base64.b64decode(item["frm_payload"]), queue_length, ("", event))


def derive_identifier(text, byte_count):
    return hashlib.sha256(text.encode()).hexdigest()[: 2 * byte_count]


class ChirpStackServer:
    dialect, network_id, queue_read_delay_s = "chirpstack", "second", 1

    def __init__(self, mock, proxy, token):
        self.mock, self.proxy, self.token = mock, proxy, token

    def register_uplink(self, animal, uplink):
        """A new session resets the device's counters and flushes its queue."""
        event, devices = self.encode_uplink(uplink)[1], self.mock.devices
        device = devices.get(animal.dev_eui.lower())
        if device is None or device.dev_addr != event["devAddr"]:
            device = Device(animal, [(event["rxInfo"][0]["gatewayId"], 8)], SPREADING_FACTOR)
            device.dev_addr, devices[device.dev_eui] = event["devAddr"], device
        device.uplink_counter = event["fCnt"] + 1
        payload = build_mac_payload(device, event["fCnt"], event["fPort"], base64.b64decode(event["data"]), 0)
        append_log_entry(device, "UnconfirmedDataUp", payload, event["txInfo"])

    def encode_uplink(self, uplink):
        message, received_at = uplink["uplink_message"], uplink["received_at"]
        gateway_ids = (each["gateway_ids"]["gateway_id"] for each in message["rx_metadata"])
        return "?event=up", {
            "deduplicationId": str(uuid.UUID(derive_identifier(json.dumps(uplink), 16))),
            "time": received_at,
            "deviceInfo": {"devEui": uplink["end_device_ids"]["dev_eui"].lower()},
            "devAddr": derive_identifier(message["session_key_id"], 4),
            "fCnt": message["f_cnt"],
            "fPort": message["f_port"],
            "data": message["frm_payload"],
            "rxInfo": [
                {"gatewayId": derive_identifier(each, 8), "nsTime": received_at, "rssi": -90, "snr": 8}
                for each in gateway_ids
            ],
            "txInfo": build_tx_info(FREQUENCY_HZ, SPREADING_FACTOR),
        }

    def pop_downlink(self, animal):
        with self.mock.lock:
            device = self.mock.devices.get(animal.dev_eui.lower())
            if not (device and device.queue):
                return None
            queue_length, item = len(device.queue), device.queue.pop(0)
            if item.HasField("expires_at") and item.expires_at.ToMicroseconds() / 1e6 < time.time():
                return None
            counter, gateway_id = device.downlink_counter, device.receptions[0][0]
            device.downlink_counter += 1
        tx_info = build_tx_info(FREQUENCY_HZ, SPREADING_FACTOR)
        payload = build_mac_payload(device, counter, item.f_port, item.data, 0)
        append_log_entry(device, "UnconfirmedDataDown", payload, tx_info, gateway_id)
        event = {"time": format_time(time.time()), "deviceInfo": {"devEui": device.dev_eui}}
        event |= {"queueItemId": item.id, "fCntDown": counter, "gatewayId": gateway_id, "txInfo": tx_info}
        return Downlink(item.data, queue_length, ("?event=txack", event))
