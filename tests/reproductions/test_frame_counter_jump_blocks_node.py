"""CL7, NET1: one device's webhooks do not stop the other ranches.

Steps, behind a mock of ChirpStack: an unregistered device of ranch A's application sends an uplink with
fCnt 1, and then one with fCnt 1,000,000,000 in the same session, as after a wrong edit of its activation.
That one is answered (`txack`), and the device then joins again. Ranch B's collar sends an uplink every
second.

Expected: ranch B's webhooks get 204.
Bug: the node iterates over every skipped frame counter on its event loop, for tens of seconds. Ranch B's
webhooks get 503. If the frame log cannot be read, the same statement builds a list of all those counters,
so this test limits the node's address space to 1 GiB more than it has.
CONTROL=1: the second uplink has fCnt 2.
"""

import json
import resource
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
from chirpstack_api import api

from tests.reproductions.support.chirpstack_mock import ChirpStackMock
from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.ranches import Animal, Ranch
from tests.reproductions.support.responses import send_request
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

TX_INFO = {"frequency": 868100000, "modulation": {"lora": {"bandwidth": 125000, "spreadingFactor": 7}}}
call_counts = Counter()


class FrameLogHandler(grpc.GenericRpcHandler):
    def service(self, details):
        call_counts[details.method.rpartition("/")[2]] += 1
        if details.method.endswith("/StreamDeviceFrames"):
            body = json.dumps({"phy_payload": {"payload": {"fhdr": {"f_cnt": 1}}}})
            entry = api.LogItem(description="UnconfirmedDataUp", body=body).SerializeToString()
            return grpc.unary_stream_rpc_method_handler(lambda request, context: iter([entry]))
        return grpc.unary_unary_rpc_method_handler(lambda request, context: b"")


class FrameLogMock(ChirpStackMock):
    def __init__(self):
        self.server = grpc.server(ThreadPoolExecutor(4), handlers=[FrameLogHandler()])
        self.url = f"http://127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"
        self.server.start()


def find_violations(cluster):
    node_pid = cluster.descriptor["nodes"][0]["pid"]
    size_limit = int(Path(f"/proc/{node_pid}/statm").read_text().split()[0]) * resource.getpagesize() + 2**30
    resource.prlimit(node_pid, resource.RLIMIT_AS, (size_limit, size_limit))
    ranch_a, ranch_b, device = Ranch(cluster), Ranch(cluster), Animal()

    def post_event(ranch, animal, event, **fields):
        body = {
            "deviceInfo": {"devEui": animal.dev_eui.lower()},
            "time": format_time(time.time()),
            "txInfo": TX_INFO,
            **fields,
        }
        return send_request(
            cluster.descriptor["webhook_url"],
            cluster.descriptor["webhook_token"],
            "POST",
            f"/v1/webhooks/chirpstack/{ranch.ranch_id}?event={event}",
            body,
            timeout_s=5,
        )[0]

    def post_uplink(ranch, animal, frame_counter):
        reception = {
            "gatewayId": f"gateway-{ranch.ranch_id}",
            "nsTime": format_time(time.time()),
            "rssi": -90,
            "snr": 5,
        }
        return post_event(
            ranch,
            animal,
            "up",
            devAddr="01020304",
            fCnt=frame_counter,
            fPort=10,
            rxInfo=[reception],
            data=animal.build_uplink()["uplink_message"]["frm_payload"],
        )

    statuses = [post_uplink(ranch_a, ranch_a.animals[0], 1), post_uplink(ranch_a, device, 1)]
    time.sleep(12)
    statuses += [
        post_uplink(ranch_a, device, 2 if IS_CONTROL else 10**9),
        post_event(ranch_a, device, "txack", gatewayId=f"gateway-{ranch_a.ranch_id}"),
        post_event(ranch_a, device, "join"),
    ]
    assert set(statuses) <= {204, 400}, f"statuses of ranch A's webhooks: {statuses}"
    outcomes = Counter()
    for frame_counter in range(1, 26):
        outcomes[post_uplink(ranch_b, ranch_b.animals[0], frame_counter)] += 1
        time.sleep(1)
    print(f"statuses of ranch B's webhooks: {dict(outcomes)}; calls of the mock: {dict(call_counts)}")
    if outcomes.total() - outcomes[204] > 2:
        yield f"{outcomes.total() - outcomes[204]} of {outcomes.total()} webhooks of another ranch failed"


def test_frame_counter_jump_blocks_node():
    with start_cluster(mock_class=FrameLogMock) as cluster:
        assert_no_violations(find_violations(cluster))
