"""Real backend nodes between scripted collars and a recording downlink queue API."""

import asyncio
import contextlib
import itertools
import time

from prometheus_client.parser import text_string_to_metric_families
from pyreqwest.client import ClientBuilder

from cuesta.client.api import CuestaClient
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.cluster.tasks import wait_until
from cuesta.protocol.collar import Collar
from cuesta.schema.collars import CollarRegistration
from cuesta.schema.edits import EditRequest
from cuesta.schema.ranches import RanchRequest
from cuesta.service.membership.placement import rank_nodes
from cuesta.simulator.run.queue_api import serve_queue_api
from cuesta.simulator.world.messages import QueueResponse
from tests.support.cluster import connect_database
from tests.support.fences import CENTER
from tests.support.uplinks import encode_uplink_copies

QUEUE_KEY = "queue-key"
UPLINK_INTERVAL_S = 60


class Harness:
    def __init__(self):
        self.queue_requests = []
        self.queue_response = QueueResponse(200)
        self._ranch_numbers = itertools.count(1)

    def handle_queue_request(self, request):
        self.queue_requests.append(request)
        return self.queue_response

    def handle_multicast_request(self, _):
        return QueueResponse(404)

    async def create_collar(self, **fields):
        """Register one collar in a new ranch."""
        collar = ScriptedCollar(self, next(self._ranch_numbers))
        await collar.ranch.put_ranch(RanchRequest(name=collar.ranch_id))
        registration = CollarRegistration(
            dev_eui=collar.dev_eui, herd_id="herd", key=collar.key.hex(), **fields
        )
        await collar.ranch.register_collars([registration])
        return collar

    async def post(self, url, body, token=None):
        request = self.http.post(url).bearer_auth(token or self.cluster.secrets.webhook_token)
        return await request.body_bytes(body).build().send()

    async def get_metrics(self, node):
        """Return each sample's value by (name, *label values)."""
        text = await (await self.http.get(f"{node.direct_url}/metrics").build().send()).text()
        samples = (sample for family in text_string_to_metric_families(text) for sample in family.samples)
        return {(sample.name, *sample.labels.values()): sample.value for sample in samples}

    async def wait_for_metric(self, node, key, expected):
        async def has_expected_value():
            return (await self.get_metrics(node)).get(key) == expected

        await wait_until(f"{key} is {expected} on {node.name}", has_expected_value)

    async def wait_until_healthy(self):
        for node, peer in itertools.permutations(self.cluster.nodes, 2):
            await self.wait_for_metric(node, ("cuesta_store_available",), 1)
            await self.wait_for_metric(node, ("cuesta_peer_up", peer.endpoint.address), 1)

        async def does_ingress_reach_all():
            response = await self.http.get(f"{self.cluster.webhook_url}/readyz").build().send()
            return len((await response.json()).get("nodes", [])) == len(self.cluster.nodes)

        await wait_until("the ingress reaches every node", does_ingress_reach_all)

    async def wait_until_placed(self, ranch_id):
        """Wait until every node has a placement table with the ranch."""
        query = "SELECT version FROM placement WHERE convert_from(cells, 'UTF8')::jsonb ? $1"
        async with connect_database(self.cluster.database.url) as connection:
            version = await wait_until("the ranch is placed", lambda: connection.fetchval(query, ranch_id))
        for node in self.cluster.nodes:
            await self.wait_for_metric(node, ("cuesta_placement_version",), version)

    @contextlib.asynccontextmanager
    async def inject_fault(self, action, node=None):
        """Apply a fault to a backend node, or else to the database, for the duration of the block."""
        target = ("backend", self.cluster.nodes.index(node)) if node else ("database_primary", 0)
        fault = await self.cluster.inject_fault(action, *target)
        try:
            yield
        finally:
            await self.cluster.recover_fault(fault)


class ScriptedCollar:
    def __init__(self, harness, number, ranch_id=None):
        self.ranch_id = ranch_id or f"ranch-{number}"
        self.dev_eui = f"{number:016X}"
        self.ranch = harness.client.select_ranch(self.ranch_id)
        self.path = f"/v1/webhooks/tts/{self.ranch_id}"
        self.key = 2 * bytes.fromhex(self.dev_eui)
        self.firmware = Collar(self.dev_eui, self.key)
        self.gateway_id = f"gateway-{number}"
        self.center = CENTER
        self.spreading_factor = 7
        self.webhook_token = None  # This selects the default network.
        self.sent_bodies = []
        self._harness = harness
        self.timestamp = time.time()
        self._edit_count = 0

    def list_nodes(self):
        """Return the ranch's owner, its standby, then the others. So few collars never move."""
        nodes = {node.endpoint.address: node for node in self._harness.cluster.nodes}
        return [nodes[address] for address in rank_nodes(self.ranch_id, nodes)]

    async def save_edit(self):
        self._edit_count += 1
        ring = [[-4.501, 40.199], [-4.499, 40.199], [-4.5, 40.201 + self._edit_count / 1e4], [-4.501, 40.199]]
        request = EditRequest(herd_id="herd", geometry={"type": "Polygon", "coordinates": [ring]})
        return (await self.ranch.save_edit(request)).version

    async def get_status(self):
        return await self.ranch.get_collar(self.dev_eui)

    def build_uplink(self):
        self.timestamp += UPLINK_INTERVAL_S
        frame_counter = len(self.sent_bodies) + 1
        payload = self.firmware.build_report((self.center[0] + frame_counter % 10, self.center[1]), 90)
        [body] = encode_uplink_copies(
            self.ranch_id,
            self.dev_eui,
            self.timestamp,
            frame_counter,
            payload,
            self.spreading_factor,
            [(self.gateway_id, -90)],
            self.firmware.report_port,
        )
        self.sent_bodies.append(body)
        return body

    async def send_uplink(self, base_url=None):
        """Send a new uplink, receive what was enqueued before the response, and return the HTTP status."""
        harness = self._harness
        request_count = len(harness.queue_requests)
        response = await harness.post(
            (base_url or harness.cluster.url) + self.path, self.build_uplink(), self.webhook_token
        )
        for request in harness.queue_requests[request_count:]:
            if request.dev_eui == self.dev_eui and request.items and harness.queue_response.status == 200:
                self.firmware.receive_downlink(request.items[0].payload, self.timestamp)
        return response.status

    async def receive_version(self, version, base_url=None):
        """Send uplinks until the collar enforces `version`. It has then not acknowledged it yet."""

        async def is_enforced():
            await self.send_uplink(base_url)
            return self.firmware.flash.active.version == version

        async with asyncio.timeout(30):
            await wait_until(f"the collar enforces version {version}", is_enforced)

    async def confirm_new_edit(self, base_url=None):
        version = await self.save_edit()
        await self.receive_version(version, base_url)
        assert await self.send_uplink(base_url) == 204
        assert (await self.get_status()).confirmed_version == version


@contextlib.asynccontextmanager
async def start_harness(
    directory, node_count, partitionable=False, clock=None, settings=None, database_node_count=1, **options
):
    """With a `SharedClock`, `clock.set_time(ranch_id, now)` sets the time on every node."""
    harness = Harness()
    async with serve_queue_api(
        "tts",
        QUEUE_KEY,
        lambda request: harness.handle_queue_request(request),
        handle_multicast=lambda request: harness.handle_multicast_request(request),
    ) as queue_url:
        environment = {"CUESTA_NETWORK_SERVER_URL": queue_url, "CUESTA_NETWORK_SERVER_KEY": QUEUE_KEY}
        environment |= settings or {}
        config = ClusterConfig(
            directory, node_count, database_node_count, environment, partitionable, **options
        )
        async with (
            LocalCluster(clock.configure_nodes(config) if clock else config) as harness.cluster,
            CuestaClient(harness.cluster.urls, harness.cluster.secrets.admin_token) as harness.client,
            ClientBuilder()
            .add_root_certificate_pem(harness.cluster.context.identity.authority.encode())
            .build() as harness.http,
        ):
            yield harness
