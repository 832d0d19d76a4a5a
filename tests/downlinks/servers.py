"""The queues of both network servers, behind stand-ins for the adapters' HTTP and gRPC connections."""

import asyncio
import base64
import json
import time
from collections import Counter, defaultdict
from dataclasses import dataclass
from math import inf
from types import SimpleNamespace

import grpc
from chirpstack_api import api

from cuesta.integrations.errors import convert_os_error
from cuesta.integrations.tts.correlation import find_downlink_id
from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.events import DownlinkFailed, DownlinkSent, FailureKind
from cuesta.lorawan.regions import EU868, Channel
from cuesta.network.grpc_client import GrpcError

RX2_CHANNEL = EU868.get_rx2_channel(9)
OTHER_SERVICE_PORT = 99
_REQUEST_TIMEOUT_S = 5.5


@dataclass(eq=False)
class Item:
    port: int
    payload: bytes
    downlink_id: int | None = None
    item_id: str | None = None
    expires_at: float = inf


class _Server:
    """`world` receives its frames and webhooks, and is told of each enqueue that a node starts."""

    def __init__(self, world):
        self.queues = defaultdict(list)
        self.clock_offset_s = world.stream.choice([0, 0, 0, -0.6, 2, -90, 300])
        self._world = world
        self._network = world.network

    def get_timestamp(self):
        return time.time() + self.clock_offset_s

    def push_item(self, dev_eui, item):
        self.queues[dev_eui].append(item)

    async def send_frame(self, ranch_id, frame):
        """Stand in for MulticastClient."""

        def schedule_frame():
            if time.time() < frame.transmit_at:
                self._world.record_frame(frame.gateway_ids[0], RX2_CHANNEL, frame.payload, frame.transmit_at)

        try:
            await self._network.call("multicast", schedule_frame, _REQUEST_TIMEOUT_S)
        except OSError as error:
            raise convert_os_error("multicast", error) from None

    def close(self):
        pass

    def _draw_route(self, uplink):
        stream = self._world.stream
        rx1_channel = Channel(uplink.frequency_hz, DataRate(uplink.spreading_factor))
        return stream.choice(uplink.receptions).gateway_id, stream.choice([rx1_channel] * 4 + [RX2_CHANNEL])


class TtsServer(_Server):
    def __init__(self, world):
        super().__init__(world)
        self._returns_ids = world.stream.random() < 0.7  # A webhook filter of release 0.2.0 omits the ids.
        self._open_uplinks = {}

    def open_windows(self, uplink):
        self._open_uplinks[uplink.dev_eui] = uplink
        asyncio.get_running_loop().call_later(0.2, self._read_queue, uplink.dev_eui)

    def push_item(self, dev_eui, item):
        super().push_item(dev_eui, item)
        asyncio.get_running_loop().call_later(0.2, self._read_queue, dev_eui)

    async def send_request(self, method, target, content_type, body, timeout_s):
        """Stand in for Http1Client."""
        dev_eui = target.decode().partition("/devices/")[2][:16].upper()
        items = [
            Item(
                each["f_port"],
                base64.b64decode(each["frm_payload"]),
                find_downlink_id(each["correlation_ids"]),
            )
            for each in json.loads(body or "{}").get("downlinks", [])
        ]
        for item in items:
            self._world.check_enqueue(dev_eui, item.payload)

        def apply_request():
            for status in (400, 429, 503):
                if self._network.draw_fault(f"status {status}"):
                    return status, {}
            if target.endswith(b"/replace"):
                self.queues[dev_eui].clear()
            for item in items:
                self.push_item(dev_eui, item)
            return 200, {"downlinks": [{"f_port": item.port} for item in self.queues[dev_eui]]}

        status, content = await self._network.call("queue", apply_request, timeout_s)
        return SimpleNamespace(status=status, body=json.dumps(content).encode(), get_header=lambda _: None)

    def _read_queue(self, dev_eui):
        uplink = self._open_uplinks.get(dev_eui)
        queue = self.queues[dev_eui]
        if not (uplink and queue) or self.get_timestamp() > uplink.received_at + 5.87:
            return
        del self._open_uplinks[dev_eui]
        if self._network.draw_fault("full gateway"):
            return
        item = queue.pop(0)
        fields = {"port": item.port, "downlink_id": item.downlink_id if self._returns_ids else None}
        if item.port != OTHER_SERVICE_PORT and self._network.draw_fault("transmission"):
            event = DownlinkFailed(
                dev_eui, self.get_timestamp(), "transmission", FailureKind.GATEWAY, **fields
            )
        else:
            self._world.transmit_item(dev_eui, *self._draw_route(uplink), item)
            event = DownlinkSent(dev_eui, self.get_timestamp(), **fields)
        self._world.send_webhook(event)


class ChirpStackServer(_Server):
    def __init__(self, world):
        super().__init__(world)
        self._read_delay_s = world.stream.choice([0.1, 4.1])
        self._counters = Counter()

    def open_windows(self, uplink):
        asyncio.get_running_loop().call_later(self._read_delay_s, self._read_queue, uplink)

    async def call(self, path, content):
        """Stand in for GrpcClient."""
        method = path.rpartition("/")[2]
        request_type, handle_request = {
            "Enqueue": (api.EnqueueDeviceQueueItemRequest, self._enqueue_item),
            "DeleteQueueItem": (api.DeleteDeviceQueueItemRequest, self._delete_item),
            "GetActivation": (api.GetDeviceActivationRequest, self._get_activation),
        }[method]
        request = request_type.FromString(content)
        if method == "Enqueue":
            self._world.check_enqueue(request.queue_item.dev_eui.upper(), request.queue_item.data)

        def apply_request():
            return (
                grpc.StatusCode.UNAVAILABLE
                if self._network.draw_fault("status 503")
                else handle_request(request)
            )

        result = await self._network.call(method, apply_request, _REQUEST_TIMEOUT_S)
        if isinstance(result, grpc.StatusCode):
            raise GrpcError(result.value[0], result.name)
        return result

    def _find_item(self, dev_eui, item_id):
        return next((item for item in self.queues[dev_eui.upper()] if item.item_id == item_id), None)

    def _enqueue_item(self, request):
        message = request.queue_item
        if self._find_item(message.dev_eui, message.id):
            return grpc.StatusCode.INTERNAL
        expires_at = message.expires_at.ToMicroseconds() / 1e6 or inf
        self.push_item(
            message.dev_eui.upper(), Item(message.f_port, message.data, None, message.id, expires_at)
        )
        return b""

    def _delete_item(self, request):
        item = self._find_item(request.dev_eui, request.id)
        if item is None:
            return grpc.StatusCode.NOT_FOUND
        self.queues[request.dev_eui.upper()].remove(item)
        return b""

    def _get_activation(self, request):
        activation = {"n_f_cnt_down": self._counters[request.dev_eui.upper()]}
        return api.GetDeviceActivationResponse(device_activation=activation).SerializeToString()

    def _read_queue(self, uplink):
        dev_eui = uplink.dev_eui
        queue = self.queues[uplink.dev_eui]
        timestamp = self.get_timestamp()
        while queue and queue[0].expires_at < timestamp:
            del queue[0]
            self._world.send_webhook(DownlinkFailed(dev_eui, timestamp, "EXPIRED", FailureKind.EXPIRED))
        if queue and self._network.draw_fault("full gateway"):
            self._world.send_webhook(
                DownlinkFailed(dev_eui, timestamp, "DOWNLINK_GATEWAY", FailureKind.GATEWAY)
            )
        elif queue:
            gateway_id, channel = self._draw_route(uplink)
            self._world.transmit_item(dev_eui, gateway_id, channel, queue[0])
            # Without an acknowledgement the server itself repeats an item, so only the backend's lose theirs.
            if queue[0].port == OTHER_SERVICE_PORT or not self._network.draw_fault("lost acknowledgement"):
                asyncio.get_running_loop().call_later(
                    0.05, self._acknowledge_item, dev_eui, queue[0], gateway_id, channel
                )

    def _acknowledge_item(self, dev_eui, sent_item, gateway_id, channel):
        item = self._find_item(dev_eui, sent_item.item_id)
        if item is None:
            return
        self.queues[dev_eui].remove(item)
        event = DownlinkSent(
            dev_eui,
            self.get_timestamp(),
            gateway_id,
            channel.frequency_hz,
            channel.data_rate.spreading_factor,
            channel.data_rate.bandwidth_hz,
            self._counters[dev_eui],
            has_foreign_id=item.port == OTHER_SERVICE_PORT,
        )
        self._counters[dev_eui] += 1
        self._world.send_webhook(event)
