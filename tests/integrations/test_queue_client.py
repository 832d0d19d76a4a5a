"""The queue client, against servers on real sockets."""

import asyncio
import uuid
from contextlib import aclosing

import grpc
import pytest
from chirpstack_api import api

from cuesta.integrations.dialect import Dialect
from cuesta.integrations.errors import NetworkServerError, NetworkServerUnavailableError, NotFoundError
from cuesta.integrations.queue_client import FAILURE_THRESHOLD, QueueClient
from cuesta.lorawan.events import QueueUpdate
from tests.support.network_servers import API_KEY, FakeChirpStack, FakeTts

UPDATE = QueueUpdate("collars/collar-17", 10, b"\x01")
REPLACE_PATH = "/api/v3/as/applications/collars/devices/collar-17/down/replace"
DEV_EUI = "00c0ffee00000011"


def open_client(url, dialect=Dialect.TTS, ranch_urls=(), key=API_KEY, timeout_s=60):
    return aclosing(QueueClient(dialect, url, dict(ranch_urls), key, timeout_s))


async def send_updates(client, count, ranch_id="north"):
    """Send `count` updates concurrently, and return the type of each one's error or None."""
    outcomes = await asyncio.gather(
        *(client.update_queue(ranch_id, UPDATE) for _ in range(count)), return_exceptions=True
    )
    return [outcome and type(outcome) for outcome in outcomes]


async def test_tts_update_replaces_the_queue_at_high_priority(tts):
    async with open_client(tts.url + "/") as client:
        await client.update_queue("north", UPDATE)
        await client.update_queue("north", QueueUpdate(UPDATE.queue_address, 10, None))
    item = {"f_port": 10, "frm_payload": "AQ==", "priority": "HIGH"}
    assert tts.requests == [(REPLACE_PATH, {"downlinks": [item]}), (REPLACE_PATH, {"downlinks": []})]


async def test_chirpstack_update_flushes_and_reuses_one_item_id_per_device(chirpstack):
    async with open_client(chirpstack.url, Dialect.CHIRPSTACK) as client:
        for dev_eui, payload in [
            (DEV_EUI, b"\x01"),
            (DEV_EUI, b"\x02"),
            ("f" * 16, b"\x01"),
            (DEV_EUI, None),
        ]:
            await client.update_queue("north", QueueUpdate(dev_eui, 10, payload))
    *enqueues, flush = chirpstack.requests
    first, second, other = (request.queue_item for request in enqueues)
    assert all(request.flush_queue for request in enqueues)
    assert second == api.DeviceQueueItem(id=first.id, dev_eui=DEV_EUI, f_port=10, data=b"\x02")
    assert uuid.UUID(other.id) != uuid.UUID(first.id)
    assert flush == api.FlushDeviceQueueRequest(dev_eui=DEV_EUI)


async def test_ranch_url_overrides_the_template(tts):
    async with open_client(tts.url + "/{ranch_id}", ranch_urls={"south": tts.url + "/other"}) as client:
        await client.update_queue("north", UPDATE)
        await client.update_queue("south", UPDATE)
    assert [path for path, _ in tts.requests] == ["/north" + REPLACE_PATH, "/other" + REPLACE_PATH]


async def test_ranch_without_a_url_is_an_error():
    async with open_client(None, key="") as client:
        with pytest.raises(NetworkServerError, match="ranch 'north'"):
            await client.update_queue("north", UPDATE)


@pytest.mark.parametrize(
    "address",
    ["collars/..", "../collar", "collars/a/b", "collars/ab?c", "collars/%2e%2e", "collars/", "collars/ab\n"],
)
async def test_identifiers_from_a_webhook_cannot_alter_the_path(tts, address):
    async with open_client(tts.url) as client:
        with pytest.raises(NetworkServerError, match="identifier"):
            await client.update_queue("north", QueueUpdate(address, 10, b"\x01"))
    assert tts.requests == []


@pytest.mark.parametrize(
    ("status", "error_type"),
    [
        (307, NetworkServerError),
        (404, NotFoundError),
        (429, NetworkServerUnavailableError),
        (503, NetworkServerUnavailableError),
    ],
)
async def test_tts_refusal_is_neither_retried_nor_redirected(tts, status, error_type):
    tts.queue_status = status
    async with open_client(tts.url) as client:
        assert await send_updates(client, 1) == [error_type]
    assert len(tts.requests) == 1


async def test_chirpstack_rate_limit_and_invalid_key(chirpstack):
    chirpstack.queue_code = grpc.StatusCode.RESOURCE_EXHAUSTED
    async with open_client(chirpstack.url, Dialect.CHIRPSTACK) as client:
        assert await send_updates(client, 1) == [NetworkServerUnavailableError]
    async with open_client(chirpstack.url, Dialect.CHIRPSTACK, key="wrong") as client:
        with pytest.raises(NetworkServerError, match="API key is invalid"):
            await client.update_queue("north", UPDATE)


@pytest.mark.parametrize(
    ("dialect", "server_type"), [(Dialect.TTS, FakeTts), (Dialect.CHIRPSTACK, FakeChirpStack)]
)
async def test_stopped_server_is_unavailable(dialect, server_type):
    async with server_type().serve() as server:
        url = server.url
    async with open_client(url, dialect) as client:
        assert await send_updates(client, 1) == [NetworkServerUnavailableError]


@pytest.mark.parametrize("dialect", Dialect)
async def test_unresponsive_server_times_out(dialect):
    server = await asyncio.get_running_loop().create_server(asyncio.Protocol, "127.0.0.1", 0)
    async with open_client(
        f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", dialect, timeout_s=0.1
    ) as client:
        assert await send_updates(client, 1) == [NetworkServerUnavailableError]
    server.close()


async def test_open_circuit_breaker_admits_one_probe_and_closes_on_its_success(tts):
    async with open_client(tts.url + "/{ranch_id}") as client:
        tts.queue_status = 429
        await send_updates(client, FAILURE_THRESHOLD)
        tts.queue_status = 200
        assert await send_updates(client, 2, "south") == [None, None]
        assert await send_updates(client, 2) == [None, NetworkServerUnavailableError]
        assert await send_updates(client, 2) == [None, None]


async def test_unknown_devices_do_not_open_the_circuit_breaker(tts):
    async with open_client(tts.url) as client:
        tts.queue_status = 404
        await send_updates(client, FAILURE_THRESHOLD)
        tts.queue_status = 200
        assert await send_updates(client, 2) == [None, None]


@pytest.mark.parametrize(
    "url",
    [
        "127.0.0.1:8080",
        "ftp://127.0.0.1",
        "http://",
        "http://127.0.0.1:port",
        "http://127.0.0.1/?a",
        "http://a:b@127.0.0.1",
    ],
)
def test_invalid_url_is_refused_at_start(url):
    with pytest.raises(ValueError, match=r"URL|Port"):
        QueueClient(Dialect.TTS, url, {}, API_KEY, timeout_s=1)
