"""The public API on a real socket and database, without the rest of a node."""

import asyncio
import contextlib
import itertools
import json
import socket
import time
from dataclasses import dataclass
from typing import Any, get_args

import pytest
import uvicorn
from anyio.from_thread import start_blocking_portal
from pyreqwest.client import Client, ClientBuilder

from cuesta.api.app import create_app
from cuesta.api.live_view import NodeView, RanchView
from cuesta.client.api import CuestaClient
from cuesta.client.ranch import RanchClient
from cuesta.client.transport import ApiError, RetryPolicy
from cuesta.geometry.geojson import parse_fence
from cuesta.protocol.fence import NO_FENCE, Assignment, snap_point
from cuesta.protocol.records import ClaimResult, ReceiptClaim
from cuesta.protocol.report import Containment
from cuesta.protocol.tags import ReceiptKind, compute_receipt_tag, derive_collar_key
from cuesta.reconciler.airtime.gateways import GatewayLoad
from cuesta.reconciler.estimates.model import Estimate
from cuesta.reconciler.trace import DeliveryTrace
from cuesta.schema.collars import CollarRegistration
from cuesta.schema.edits import EditRequest
from cuesta.schema.people import StaffRole
from cuesta.schema.ranches import RanchRequest
from cuesta.service.settings import NodeSettings
from cuesta.storage.connection.database import Database
from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.delivery.claims import record_claims
from cuesta.storage.delivery.rollouts import check_rollouts
from cuesta.storage.maintenance.upgrade import migrate
from tests.support.shapes import convert_offset, make_polygon, make_rectangle
from tests.support.storage import build_contact

ADMIN_TOKEN = "administrator-token"
FLEET_KEY = bytes(range(32))
SIGNING_KEY = bytes(range(32, 64))
ESTIMATED_DURATION_S = 600
ESTIMATE = Estimate(400, ESTIMATED_DURATION_S, 450, 1200)
HERD_ID = "heifers"
WEST_PADDOCK = make_polygon(make_rectangle(0, 0, 200, 200))
EAST_PADDOCK = make_polygon(make_rectangle(300, 0, 600, 200))
# The ranches of a module have the same land, so each would be warned of the herds of earlier tests.
FORGET_FENCES = "DELETE FROM herd_fences WHERE herd_key IN (SELECT herd_key FROM herds WHERE ranch_id = $1)"

_indexes = itertools.count(1)


class ConstantLiveView:
    async def get_ranch(self, ranch_id, versions=(), with_completion=False):
        now = time.time()
        loads = [
            GatewayLoad("idle", now, 0, 0, 0.0, 0.0, 1.0),
            GatewayLoad("busy", now, 40, 80, 6.0, 1.0, 0.7),
        ]
        return RanchView("node:1", now, dict.fromkeys(versions, ESTIMATE), loads)

    async def estimate_proposal(self, ranch_id, proposal):
        return None

    async def get_trace(self, ranch_id, dev_eui):
        return DeliveryTrace(None, None, None, 0, [], [], [])

    async def get_survey(self, ranch_id):
        return None

    async def wait_for_version(self, ranch_id, version):
        pass

    async def count_other_cpus(self):
        return {}

    async def get_nodes(self):
        return [NodeView("node:1", True, 1, 3)]


class OffsetClock:
    def __init__(self):
        self.offsets_s = {}  # The key is the ranch id.

    def get_time(self, ranch_id):
        return time.time() + self.offsets_s.get(ranch_id, 0)


@dataclass
class Reply:
    status: int
    headers: Any
    text: str

    @property
    def json(self):
        return json.loads(self.text)


@dataclass
class ApiServer:
    url: str
    database_url: str
    http_client: Client
    clock: Any

    async def send_request(self, method, path, body=None, *, token=ADMIN_TOKEN, headers=None):
        """Send `body` unvalidated: bytes as they are, any other value as JSON."""
        builder = self.http_client.request(method, self.url + path)
        builder = builder.headers({"Content-Type": "application/json"} | (headers or {}))
        if token is not None:
            builder = builder.bearer_auth(token)
        if body is not None:
            builder = builder.body_bytes(body if isinstance(body, bytes) else json.dumps(body).encode())
        response = await builder.build().send()
        return Reply(response.status, response.headers, await response.text())


@contextlib.asynccontextmanager
async def open_database(url):
    database = Database(url, pool_size=1)
    try:
        yield database
    finally:
        await database.close()


@contextlib.asynccontextmanager
async def serve_api(database_url, clock=None):
    database = Database(database_url)
    clock = clock or OffsetClock()
    # asyncio sets TCP_NODELAY only if the protocol is explicit.
    with socket.socket(proto=socket.IPPROTO_TCP) as listener:
        listener.bind(("127.0.0.1", 0))
        listener.listen()
        host, port = listener.getsockname()
        settings = NodeSettings(
            host=host,
            port=port,
            node_address=f"{host}:{port}",
            database_url=database_url,
            admin_token=ADMIN_TOKEN,
            webhook_token="w" * 16,
            node_token="n" * 16,
            fleet_key=FLEET_KEY,
            signing_key=SIGNING_KEY,
        )
        app = create_app(database, settings, ConstantLiveView(), clock)
        server = uvicorn.Server(uvicorn.Config(app, log_config=None, timeout_graceful_shutdown=1))
        task = asyncio.create_task(server.serve([listener]))
        try:
            async with ClientBuilder().build() as http_client:
                yield ApiServer(f"http://{host}:{port}", database_url, http_client, clock)
        finally:
            server.should_exit = True
            await task
            await database.close()


@contextlib.contextmanager
def run_api_in_thread(database_url):
    async def migrate_database():
        async with open_database(database_url) as database:
            await migrate(database)

    with start_blocking_portal() as portal:
        portal.call(migrate_database)
        with portal.wrap_async_context_manager(serve_api(database_url)) as server:
            yield server


def allocate_dev_euis(count):
    return [f"C0FFEE{next(_indexes):010X}" for _ in range(count)]


@dataclass
class SampleRanch:
    """A ranch with one herd of three collars. `client` uses its token, and `admin` the administrator's."""

    server: ApiServer
    database: Database
    id: str
    token: str
    dev_euis: list[str]
    client: RanchClient
    admin: RanchClient

    async def send_request(self, method, path, body=None, headers=None):
        path = f"/v1/ranches/{self.id}{path}"
        return await self.server.send_request(method, path, body, token=self.token, headers=headers)

    @property
    def now(self):
        return self.server.clock.get_time(self.id)

    def set_time(self, moment):
        self.server.clock.offsets_s[self.id] = moment.timestamp() - time.time()

    async def check_rollouts(self):
        await check_rollouts(self.database, self.id, self.now)

    async def move_herd(self, geometry=WEST_PADDOCK, **fields):
        return await self.client.save_edit(EditRequest(herd_id=HERD_ID, geometry=geometry, **fields))

    async def acknowledge_edit(self, edit, dev_euis=None, kind=ReceiptKind.CONFIRMED):
        fence = parse_fence(edit.geometry) if edit.geometry else NO_FENCE
        assignment = Assignment(edit.version, fence, edit.activate_at and int(edit.activate_at.timestamp()))
        claims = []
        for dev_eui in dev_euis or self.dev_euis:
            tag = compute_receipt_tag(kind, derive_collar_key(FLEET_KEY, dev_eui), dev_eui, assignment)
            claims.append(ReceiptClaim(dev_eui, kind, edit.version, tag, self.now, ("hill", "barn")))
        assert set(await record_claims(self.database, claims, FLEET_KEY)) == {ClaimResult.RECORDED}

    async def report_contact(self, dev_eui, offset_m=(100, 100), age_s=0, **fields):
        values = {
            "position": snap_point(*convert_offset(*offset_m)),
            "battery_percent": 80,
            "containment": Containment.NO_FENCE,
            "reported_version": 0,
            "reported_stored_version": 0,
            "gateway_id": "hill",
            "fragment_count": 0,
            "condition": None,
            "capabilities": 0,
        }
        await write_contacts(self.database, [build_contact(dev_eui, self.now - age_s, **values | fields)])


@contextlib.asynccontextmanager
async def create_sample_ranch(server):
    ranch_id = f"ranch-{next(_indexes)}"
    dev_euis = allocate_dev_euis(3)
    no_retry = RetryPolicy(timeout_s=0)
    async with (
        open_database(server.database_url) as database,
        CuestaClient(server.url, ADMIN_TOKEN, retry=no_retry) as admin_client,
    ):
        admin = admin_client.select_ranch(ranch_id)
        await admin.put_ranch(RanchRequest(name="La Loma", time_zone="Pacific/Auckland"))
        await admin.register_collars(
            CollarRegistration(dev_eui=dev_eui, herd_id=HERD_ID, animal_id=f"NZ-{index}")
            for index, dev_eui in enumerate(dev_euis)
        )
        token = (await admin.create_token("Ana")).token
        async with CuestaClient(server.url, token, retry=no_retry) as client:
            yield SampleRanch(
                server, database, ranch_id, token, dev_euis, client.select_ranch(ranch_id), admin
            )
        await database.commit(FORGET_FENCES, ranch_id)


async def accept_code(server, code, current_token=None, device_name="Phone", query=""):
    headers = {"Current-Token": current_token} if current_token else None
    path = f"/v1/invitation/accept?device_name={device_name}{query}"
    reply = await server.send_request("POST", path, token=code, headers=headers)
    assert reply.status == 200, reply.text
    return reply.json


async def join_by_invitation(server, ranch, role, current_token=None, name="Eva"):
    """Accept a new invitation to `ranch`, or to the staff for a staff role. Return the created token."""
    path = "/v1/staff" if role in get_args(StaffRole) else f"/v1/ranches/{ranch.id}"
    invitation = await server.send_request("POST", f"{path}/invitations", {"name": name, "role": role})
    return await accept_code(server, invitation.json["code"], current_token)


async def join_as_member(server, ranch, person_id, current_token=None, device_name="New phone"):
    """Accept an invitation for a further device of a member of `ranch`. Return the created token."""
    path = f"/v1/ranches/{ranch.id}/invitations"
    invitation = await server.send_request("POST", path, {"person_id": person_id})
    return await accept_code(server, invitation.json["code"], current_token, device_name)


async def collect_items(iterator):
    return [item async for item in iterator]


def assert_problem(reply, status, code, detail=""):
    assert (reply.status, reply.headers["content-type"]) == (status, "application/problem+json"), reply.text
    assert (reply.json["status"], reply.json["code"]) == (status, code), reply.text
    assert detail in reply.json["detail"], reply.text


@contextlib.contextmanager
def expect_refusal(status, code):
    with pytest.raises(ApiError) as caught:
        yield caught
    assert (caught.value.problem.status, caught.value.problem.code) == (status, code), caught.value.problem
