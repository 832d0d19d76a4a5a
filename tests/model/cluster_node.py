"""The interface of `VirtualNode` on a node of a local cluster, for tests that need its processes."""

import contextlib
import time

from cuesta.simulator.run.shared_clock import SharedClock
from cuesta.simulator.run.timers import serve_timers
from tests.model.timers import Timers
from tests.model.world import RANCH_IDS
from tests.support.node_harness import start_harness


class ClusterNode:
    contact_write_timeout_s = 10.0  # Other load on the machine can delay a real node.
    handle_queue_request = handle_multicast_request = None

    def __init__(self, harness, clock):
        cluster = harness.cluster
        self.harness = harness
        self.epoch = int(time.time())
        self.admin_token = cluster.secrets.admin_token
        self.webhook_token = cluster.secrets.webhook_token
        self.fleet_key = bytes.fromhex(cluster.secrets.fleet_key)
        self.database_url = cluster.database.url
        self.directory = cluster.config.data_directory
        self.timers = Timers()
        self._clock = clock
        harness.handle_queue_request = lambda request: self.handle_queue_request(request)
        harness.handle_multicast_request = lambda request: self.handle_multicast_request(request)

    def set_time(self, now_s, lag_s):
        for ranch_id in RANCH_IDS:
            self._clock.set_time(ranch_id, self.epoch + now_s - lag_s, is_running=False)

    async def send_request(self, method, path, query, headers, body):
        builder = self.harness.http.request(method, self.harness.cluster.nodes[0].direct_url + path)
        response = await builder.query(query).headers(headers).body_bytes(body).build().send()
        return response.status, await response.text()


@contextlib.asynccontextmanager
async def start_cluster_node(directory):
    clock = SharedClock(directory / "clock")
    async with contextlib.AsyncExitStack() as stack:
        harness = await stack.enter_async_context(start_harness(directory / "cluster", 1, clock=clock))
        node = ClusterNode(harness, clock)
        stack.push_async_callback(node.timers.cancel_timers)
        for ranch_id in RANCH_IDS:
            server = await serve_timers(clock.get_timer_address(ranch_id), node.timers, node.epoch)
            stack.callback(server.close)
        yield node
