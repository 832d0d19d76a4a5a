"""The queue client, against servers on real sockets."""

import asyncio
import uuid
from contextlib import aclosing, nullcontext
from types import SimpleNamespace

import grpc
import pytest
from chirpstack_api import api

from cuesta.integrations.chirpstack.api import InternalError, convert_status
from cuesta.integrations.chirpstack.queue_items import get_item_id
from cuesta.integrations.dialect import Dialect
from cuesta.integrations.errors import (
    NetworkServerError,
    NetworkServerUnavailableError,
    NotFoundError,
    QueueOccupiedError,
    RateLimitedError,
    ServiceRefusedError,
)
from cuesta.integrations.queue_client import FAILURE_THRESHOLD, QueueClient
from cuesta.integrations.tts import queue_api
from cuesta.lorawan.events import QueueUpdate
from cuesta.lorawan.server_records import DownlinkCounters
from tests.support.network_servers import API_KEY, FakeChirpStack, FakeTts

ADDRESS = "collars/collar-17"
UPDATE = QueueUpdate(ADDRESS, 10, b"\x01")
PUSH_PATH = "/api/v3/as/applications/collars/devices/collar-17/down/push"
DEV_EUI = "00c0ffee00000011"
FOREIGN_TTS_ITEM = {"f_port": 99, "frm_payload": "Bw==", "confirmed": True, "correlation_ids": ["vendor:1"]}


def open_client(url, dialect=Dialect.TTS, ranch_urls=(), key=API_KEY, timeout_s=60):
    return aclosing(QueueClient(dialect, url, dict(ranch_urls), key, timeout_s))


def build_tts_item(encoded_payload):
    return {
        "f_port": 10,
        "frm_payload": encoded_payload,
        "priority": "HIGH",
        "correlation_ids": ["cuesta:downlink:0"],
    }


async def send_updates(client, count, ranch_id="north", application_id="collars"):
    """Update `count` devices concurrently, and return the type of each update's error or None."""
    updates = [QueueUpdate(f"{application_id}/collar-{index}", 10, b"\x01") for index in range(count)]
    outcomes = await asyncio.gather(
        *(client.update_queue(ranch_id, update) for update in updates), return_exceptions=True
    )
    return [outcome and type(outcome) for outcome in outcomes]


async def test_tts_update_of_a_queue_without_an_own_item_is_one_push(tts):
    async with open_client(tts.url + "/") as client:
        await client.update_queue("north", UPDATE)
    assert tts.requests == [(PUSH_PATH, {"downlinks": [build_tts_item("AQ==")]})]


async def test_tts_queue_is_only_listed_and_an_own_item_is_reported(tts):
    tts.queue = [FOREIGN_TTS_ITEM]
    async with open_client(tts.url) as client:
        await client.update_queue("north", QueueUpdate(ADDRESS, 10, None))
        await client.update_queue("north", UPDATE)
        with pytest.raises(QueueOccupiedError):
            await client.update_queue("north", QueueUpdate(ADDRESS, 10, None))
    assert tts.queue == [FOREIGN_TTS_ITEM, build_tts_item("AQ==")]
    assert [path for path, body in tts.requests if body] == [PUSH_PATH]


async def test_tts_key_that_cannot_list_the_queue_still_delivers(tts):
    tts.queue = [FOREIGN_TTS_ITEM]
    tts.statuses_by_path = {"GET ": 403}
    async with open_client(tts.url) as client:
        for update in (QueueUpdate(ADDRESS, 10, None), UPDATE):
            await client.update_queue("north", update)
    assert tts.queue == [FOREIGN_TTS_ITEM, build_tts_item("AQ==")]


@pytest.mark.parametrize(("address", "listing_count"), [(ADDRESS, 2), ("collars/collar-18", 1)])
async def test_tts_listing_that_can_have_overtaken_an_unanswered_push_is_repeated(
    tts, monkeypatch, address, listing_count
):
    async def execute_late_push(_delay_s):
        tts.queue = [build_tts_item("AQ==")]

    monkeypatch.setattr(queue_api, "asyncio", SimpleNamespace(sleep=execute_late_push))
    tts.statuses_by_path = {"/push": 504}
    async with open_client(tts.url) as client:
        with pytest.raises(NetworkServerUnavailableError):
            await client.update_queue("north", UPDATE)
        with pytest.raises(QueueOccupiedError) if address == ADDRESS else nullcontext():
            await client.update_queue("north", QueueUpdate(address, 10, None))
    assert sum(body is None for _, body in tts.requests) == listing_count


async def test_tts_listing_is_not_repeated_once_the_server_has_settled(tts, monkeypatch):
    monkeypatch.setattr(queue_api, "SETTLING_TIME_S", 0.0)
    tts.statuses_by_path = {"/push": 504}
    async with open_client(tts.url) as client:
        with pytest.raises(NetworkServerUnavailableError):
            await client.update_queue("north", UPDATE)
        for address in ("collars/collar-18", ADDRESS):
            await client.update_queue("north", QueueUpdate(address, 10, None))
    assert sum(body is None for _, body in tts.requests) == 2


async def test_chirpstack_updates_keep_one_own_item_and_those_of_other_services(chirpstack):
    foreign_item = api.DeviceQueueItem(id=str(uuid.UUID(int=1)), dev_eui=DEV_EUI, f_port=99, data=b"\x07")
    chirpstack.queue = [foreign_item]
    async with open_client(chirpstack.url, Dialect.CHIRPSTACK) as client:
        await client.update_queue("north", QueueUpdate(DEV_EUI, 10, b"\x01"))
        with pytest.raises(QueueOccupiedError):
            await client.update_queue("north", QueueUpdate(DEV_EUI, 10, b"\x02"))
        assert [item.data for item in chirpstack.queue] == [b"\x07", b"\x01"]
        for _ in range(2):
            await client.update_queue("north", QueueUpdate(DEV_EUI, 10, None))
    assert chirpstack.queue == [foreign_item]
    # No request names the other item, so neither a race nor a crash between two requests can affect it.
    items = [getattr(request, "queue_item", request) for request in chirpstack.requests]
    assert {item.id for item in items} == {get_item_id(DEV_EUI)}


async def test_ranch_url_overrides_the_template(tts):
    async with open_client(tts.url + "/{ranch_id}", ranch_urls={"south": tts.url + "/other"}) as client:
        await client.update_queue("north", UPDATE)
        await client.update_queue("south", UPDATE)
    assert [path for path, _ in tts.requests] == ["/north" + PUSH_PATH, "/other" + PUSH_PATH]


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
        (429, RateLimitedError),
        (503, ServiceRefusedError),
        (504, NetworkServerUnavailableError),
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
        assert await send_updates(client, 1) == [RateLimitedError]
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
        assert await send_updates(client, 1) == [ServiceRefusedError]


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
        tts.queue_status = 503
        await send_updates(client, FAILURE_THRESHOLD)
        tts.queue_status = 200
        assert await send_updates(client, 2, "south") == [None, None]
        assert await send_updates(client, 2) == [None, ServiceRefusedError]
        assert await send_updates(client, 2) == [None, None]


async def test_rate_limit_slows_only_its_application(tts):
    async with open_client(tts.url) as client:
        tts.statuses_by_path = {"/limited/": 429}
        await send_updates(client, FAILURE_THRESHOLD, application_id="limited")
        tts.statuses_by_path = {}
        assert await send_updates(client, 3) == [None] * 3
        assert await send_updates(client, 2, application_id="limited") == [None, RateLimitedError]
        assert await send_updates(client, 2, application_id="limited") == [None, None]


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


async def test_stalled_counter_reads_do_not_delay_an_enqueue(chirpstack):
    async with open_client(chirpstack.url, Dialect.CHIRPSTACK) as client:
        reads = asyncio.create_task(client.fetch_counters("north", [DEV_EUI] * 8))
        await asyncio.sleep(0.1)
        await client.update_queue("north", QueueUpdate(DEV_EUI, 10, b"\x01"))
        assert not reads.done()
        chirpstack.answers_reads.set()
        assert [type(each) for each in await reads] == [DownlinkCounters] * 8


async def test_failing_server_gets_one_counter_read_of_each_batch(chirpstack):
    chirpstack.queue_code = grpc.StatusCode.UNAVAILABLE
    async with open_client(chirpstack.url, Dialect.CHIRPSTACK) as client:
        for _ in range(40):
            with pytest.raises(NetworkServerUnavailableError):
                await client.fetch_counters("north", [DEV_EUI] * 8)
    assert len(chirpstack.requests) < 100


def test_a_failure_of_chirpstacks_database_pool_is_no_occupied_queue():
    pool_error = "Timeout occurred while waiting for a slot to become available"
    assert isinstance(
        convert_status("url", None, grpc.StatusCode.INTERNAL, pool_error), NetworkServerUnavailableError
    )
    duplicate_error = 'duplicate key value violates unique constraint "device_queue_item_pkey"'
    assert isinstance(convert_status("url", None, grpc.StatusCode.INTERNAL, duplicate_error), InternalError)
