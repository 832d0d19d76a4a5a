"""The webhook route of two healthy nodes behind nginx and an ingress."""

import asyncio
import os
import random
import re
import subprocess
import sys
import time
from datetime import UTC, datetime
from importlib.resources import files

import pytest
import pytest_asyncio
from websockets.asyncio.client import connect
from websockets.exceptions import InvalidStatus

from cuesta.client.api import CuestaClient
from cuesta.cluster.tasks import wait_until
from cuesta.node.commits.contact_writes import WRITE_INTERVAL_S
from cuesta.node.node import PEER_PATH
from cuesta.schema.collars import CollarRegistration
from cuesta.schema.edits import EditRequest
from cuesta.schema.ranches import RanchRequest
from cuesta.service.connections.messages import INGRESS_PATH, decode_response
from cuesta.service.overload import MAX_WAITING_WEBHOOKS_PER_RANCH
from cuesta.service.webhooks.endpoint import MAX_WEBHOOK_BYTES
from cuesta.simulator.world.messages import QueueResponse
from tests.support.cluster import connect_database
from tests.support.node_harness import UPLINK_INTERVAL_S, ScriptedCollar, start_harness
from tests.support.shapes import make_polygon, make_rectangle

pytestmark = pytest.mark.asyncio(loop_scope="module")


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def harness(tmp_path_factory):
    async with start_harness(tmp_path_factory.mktemp("cluster"), node_count=2) as running_harness:
        yield running_harness


@pytest_asyncio.fixture(loop_scope="module")
async def collar(harness):
    await harness.wait_until_healthy()
    return await harness.create_collar()


async def count_webhooks(harness, outcome):
    metrics = await asyncio.gather(*map(harness.get_metrics, harness.cluster.nodes))
    return sum(each.get(("cuesta_webhooks_total", outcome), 0) for each in metrics)


async def test_the_ingress_routes_every_ranch_to_its_owner(harness, collar):
    forwarded_count = await count_webhooks(harness, "forwarded")
    for each in [collar, *[await harness.create_collar() for _ in range(12)]]:
        await each.confirm_new_edit()
    assert await count_webhooks(harness, "forwarded") == forwarded_count


@pytest.mark.parametrize("suffix", ["/{ranch_id}", "", "/another-ranch", "/missing-ranch"])
async def test_any_node_delivers_whatever_ranch_the_url_names(harness, collar, suffix):
    await harness.client.select_ranch("another-ranch").put_ranch(RanchRequest(name="Another"))
    collar.path = "/v1/webhooks/tts" + suffix.format(ranch_id=collar.ranch_id)
    for node in harness.cluster.nodes:
        await collar.confirm_new_edit(node.url)


async def test_first_downlink_waits_for_the_contact_and_for_a_change_in_progress(harness, collar):
    def has_downlink():
        return any(each.dev_eui == collar.dev_eui and each.items for each in harness.queue_requests)

    version = await collar.save_edit()
    async with connect_database(harness.cluster.database.url) as connection, connection.transaction():
        await connection.execute("SELECT FROM ranches WHERE ranch_id = $1 FOR NO KEY UPDATE", collar.ranch_id)
        await collar.send_uplink()
        assert not has_downlink()
    await collar.receive_version(version)
    assert (await collar.get_status()).last_contact_at


async def test_delivery_resumes_after_timestamps_were_a_year_ahead(collar):
    collar.timestamp += 365 * 86400
    await collar.confirm_new_edit()

    async def has_current_contact():
        collar.timestamp = time.time() - UPLINK_INTERVAL_S
        await collar.send_uplink()
        last_contact_at = (await collar.get_status()).last_contact_at
        return last_contact_at and last_contact_at.timestamp() <= time.time()

    await wait_until("the last contact is not in the future", has_current_contact)
    await collar.confirm_new_edit()


async def test_reported_positions_become_the_track(collar):
    collar.timestamp = time.time() - UPLINK_INTERVAL_S
    assert await collar.send_uplink() == 204

    async def list_positions():
        return [item.position for item in (await collar.ranch.get_track(collar.dev_eui)).items]

    await wait_until("the track has a position", list_positions)
    assert await list_positions() == [(await collar.get_status()).position]


async def test_timestamps_in_the_future_do_not_drop_a_kept_move(collar):
    fields = {
        "herd_id": "herd",
        "geometry": make_polygon(make_rectangle(0, 0, 400, 300), origin=(-4.5, 40.2)),
    }
    activate_at = datetime.fromtimestamp(int(time.time()) + 600, UTC)
    move = await collar.ranch.save_edit(EditRequest(**fields, activate_at=activate_at))
    for error_s in (0, 800, 810, 820):
        collar.timestamp = time.time() + error_s - UPLINK_INTERVAL_S
        await collar.send_uplink()
    await asyncio.sleep(4 * WRITE_INTERVAL_S)
    await collar.ranch.save_edit(EditRequest(**fields, scheduled_moves="keep"))
    assert [edit.id for edit in (await collar.ranch.get_herd("herd")).scheduled_edits] == [move.id]


async def test_no_copy_of_an_acknowledgement_succeeds_before_its_commit(harness, collar):
    version = await collar.save_edit()
    await collar.receive_version(version)
    body = collar.build_uplink()
    url = harness.cluster.url + collar.path
    async with connect_database(harness.cluster.database.url) as connection, connection.transaction():
        await connection.execute("LOCK receipts IN SHARE MODE")
        responses = await asyncio.gather(*(harness.post(url, body) for _ in range(3)))
        assert [(each.status, each.get_header("Retry-After")) for each in responses] == [(503, "1")] * 3
        assert (await collar.get_status()).confirmed_version == 0
    assert (await harness.post(url, body)).status == 204
    assert (await collar.get_status()).confirmed_version == version


async def test_a_flood_from_one_ranch_is_refused_and_spares_the_others(harness, collar):
    await collar.receive_version(await collar.save_edit())
    owner = collar.list_nodes()[0]
    while (neighbour := await harness.create_collar()).list_nodes()[0] is not owner:
        pass
    version = await neighbour.save_edit()
    body = collar.build_uplink()
    async with connect_database(harness.cluster.database.url) as connection, connection.transaction():
        await connection.execute("LOCK receipts IN SHARE MODE")
        flood = [
            harness.post(owner.url + collar.path, body) for _ in range(2 * MAX_WAITING_WEBHOOKS_PER_RANCH)
        ]
        await asyncio.gather(*flood, neighbour.receive_version(version))
    assert await count_webhooks(harness, "overloaded") > 0


async def test_a_shuffled_replay_across_nodes_changes_and_enqueues_nothing(harness, collar):
    for _ in range(3):
        await collar.confirm_new_edit()
    sent_at = time.time()
    await collar.send_uplink()

    async def get_final_status():
        status = await collar.get_status()
        seen_at = status.last_contact_at
        return status if seen_at and seen_at.timestamp() >= sent_at else None

    expected = await wait_until("the last contact is written", get_final_status)
    request_count = len(harness.queue_requests)
    replay = [(node.url + collar.path, body) for node in harness.cluster.nodes for body in collar.sent_bodies]
    random.Random(1).shuffle(replay)
    assert {(await harness.post(url, body)).status for url, body in replay} == {204}
    await asyncio.sleep(1.5)  # This spans three contact write intervals.
    assert await collar.get_status() == expected
    assert len(harness.queue_requests) == request_count


async def test_a_collar_that_lost_its_storage_gets_its_fence_again(collar):
    await collar.confirm_new_edit()
    assignment = collar.firmware.flash.active
    collar.firmware.erase_storage()
    await collar.receive_version(assignment.version + 1)
    assert collar.firmware.flash.active.fence == assignment.fence


async def test_a_change_without_a_notification_is_found_by_polling(harness, collar):
    await collar.save_edit()
    owner = collar.list_nodes()[0]
    key = ("cuesta_pending_collars", collar.ranch_id)
    await harness.wait_for_metric(owner, key, 1)
    async with connect_database(harness.cluster.database.url) as connection, connection.transaction():
        for change in ("collars SET retired_at = 1,", "ranches SET"):
            await connection.execute(f"UPDATE {change} revision = 99 WHERE ranch_id = $1", collar.ranch_id)
    await harness.wait_for_metric(owner, key, 0)


async def test_a_confirmed_edit_produces_its_event(collar):
    await collar.confirm_new_edit()

    async def list_event_types():
        return [event.type async for event in collar.ranch.list_events()]

    assert await wait_until("there is an event", list_event_types) == ["edit_complete", "herd_ready"]


@pytest.mark.parametrize("response", [QueueResponse(429), QueueResponse(503, delay_s=3)])
async def test_a_failed_enqueue_fails_no_webhook_and_is_repeated(harness, collar, monkeypatch, response):
    version = await collar.save_edit()
    with monkeypatch.context() as patch:
        patch.setattr(harness, "queue_response", response)
        assert await collar.send_uplink() == 204
    await collar.receive_version(version)


async def test_a_slow_queue_api_gets_every_enqueue(harness, monkeypatch):
    collars = [await harness.create_collar() for _ in range(30)]
    for collar in collars:
        await collar.save_edit()
    monkeypatch.setattr(harness, "queue_response", QueueResponse(200, delay_s=1.3))
    for group in (collars[:20], collars[20:]):
        assert set(await asyncio.gather(*(collar.send_uplink() for collar in group))) == {204}

    async def has_every_enqueue():
        enqueued = {request.dev_eui for request in harness.queue_requests if request.items}
        return enqueued >= {collar.dev_eui for collar in collars}

    await asyncio.wait_for(wait_until("every collar has an enqueue", has_every_enqueue), 20)


async def test_an_unregistered_device_is_ignored(harness):
    assert await ScriptedCollar(harness, 10**6).send_uplink() == 204
    assert await count_webhooks(harness, "unknown_collar") == 1


@pytest.mark.parametrize(
    ("path", "token_name", "body_bytes", "status", "cause"),
    [
        ("/v1/webhooks/tts", "admin_token", 1, 401, "WEBHOOK_TOKEN"),
        ("/v1/webhooks/chirpstack", "webhook_token", 1, 404, "CUESTA_NETWORK_SERVER is tts"),
        ("/v1/webhooks/tts", "webhook_token", MAX_WEBHOOK_BYTES, 400, "not a JSON message"),
        ("/v1/webhooks/tts", "webhook_token", MAX_WEBHOOK_BYTES + 1, 413, str(MAX_WEBHOOK_BYTES)),
    ],
)
async def test_a_bad_request_is_refused_with_its_cause(harness, path, token_name, body_bytes, status, cause):
    token = getattr(harness.cluster.secrets, token_name)
    for url in (harness.cluster.nodes[0].url, harness.cluster.webhook_url):
        response = await harness.post(url + path, b"[" * body_bytes, token)
        assert (response.status, response.get_header("Content-Type")) == (status, "application/problem+json")
        assert cause in (await response.json())["detail"]


@pytest.mark.parametrize(
    ("path", "token_name"), [(PEER_PATH, "webhook_token"), (INGRESS_PATH, "admin_token")]
)
async def test_a_connection_requires_the_token_of_its_role(harness, path, token_name):
    headers = {"Authorization": f"Bearer {getattr(harness.cluster.secrets, token_name)}"}
    with pytest.raises(InvalidStatus, match="403"):
        await connect(
            f"ws://{harness.cluster.nodes[0].endpoint.address}{path}", additional_headers=headers, proxy=None
        )


@pytest.mark.parametrize("message", [b"\xc1", "text", [b"frag", b"ments"]])
async def test_an_invalid_message_closes_only_its_connection(harness, collar, message):
    url = f"ws://{collar.list_nodes()[0].endpoint.address}{INGRESS_PATH}"
    headers = {"Authorization": f"Bearer {harness.cluster.secrets.webhook_token}"}
    async with connect(url, additional_headers=headers, proxy=None, max_queue=None) as connection:
        assert decode_response(await connection.recv()).status
        await connection.send(message)
        await asyncio.wait_for(connection.wait_closed(), 30)
    assert await collar.send_uplink() == 204


async def test_the_ingress_learns_the_ranch_of_a_collar_whose_url_names_another(harness, collar):
    while (neighbour := await harness.create_collar()).list_nodes()[0] is collar.list_nodes()[0]:
        pass
    collar.path = neighbour.path

    async def is_routed_to_the_owner():
        forwarded_count = await count_webhooks(harness, "forwarded")
        assert await collar.send_uplink() == 204
        return await count_webhooks(harness, "forwarded") == forwarded_count

    assert not await is_routed_to_the_owner()
    await wait_until("the webhook is not forwarded", is_routed_to_the_owner)


async def test_split_pipelined_and_chunked_requests_share_a_connection_and_keep_their_order(harness, collar):
    await collar.receive_version(await collar.save_edit())
    body = collar.build_uplink()  # Its response waits for a commit.
    token = harness.cluster.secrets.webhook_token
    head = f"POST {collar.path} HTTP/1.1\r\nHost: ingress\r\nAuthorization: Bearer {token}\r\n".encode()
    webhook = head + b"Content-Length: %d\r\n\r\n%s" % (len(body), body)
    malformed = head + b"Content-Length: 1\r\n\r\n{"
    writes_and_statuses = [
        ([head + b"Expect: 100-continue\r\nContent-Length: 1\r\n\r\n", b"{"], [100, 400]),
        ([webhook, malformed], [204, 400]),
        ([webhook + malformed], [204, 400]),
        ([webhook[:20], webhook[20:-10], webhook[-10:]], [204]),
        # The second part is a body, not a request.
        ([head + b"Content-Length: %d\r\n\r\n" % len(webhook), webhook], [400]),
        ([head + b"Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n" % (len(body), body)], [204]),
        ([b"HEAD /readyz HTTP/1.1\r\n\r\nGET /v1/ranches HTTP/1.1\r\n\r\n"], [200, 404]),
        ([webhook, b"GET /healthz HTTP/1.1\r\nConnection: close\r\n\r\n"], [204, 200]),
    ]
    reader, writer = await connect_ingress(harness)
    for data in (data for writes, _ in writes_and_statuses for data in writes):
        writer.write(data)
        await asyncio.sleep(0.002)
    statuses = re.findall(rb"HTTP/1.1 (\d+)", await reader.read())
    writer.close()
    assert list(map(int, statuses)) == [status for _, expected in writes_and_statuses for status in expected]


async def connect_ingress(harness):
    host, port = harness.cluster.ingresses[0].endpoint.address.split(":")
    return await asyncio.open_connection(host, port)


@pytest.mark.parametrize(
    ("data", "expected_start"),
    [(b"\x16\x03\x01", b"HTTP/1.1 400"), (b"POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\n{", b"")],
)
async def test_the_ingress_closes_a_connection_that_is_not_http_or_stalls(harness, data, expected_start):
    reader, writer = await connect_ingress(harness)
    writer.write(data)
    assert (await asyncio.wait_for(reader.read(), 30))[:12] == expected_start
    writer.close()


async def test_alert_rules_use_only_exported_metrics(harness, collar):
    await collar.confirm_new_edit()
    used_names = set(re.findall(r"cuesta_\w+", (files("cuesta.node") / "alerts.yml").read_text()))
    assert used_names

    async def are_all_exported():  # The backup's age appears after its first query.
        return used_names <= {key[0] for key in await harness.get_metrics(collar.list_nodes()[0])}

    await wait_until("every metric of the alert rules is exported", are_all_exported)


async def test_uplink_waits_for_the_load_of_its_collars_registration(harness, collar):
    assert await collar.send_uplink() == 204
    collar.dev_eui = f"AA{collar.dev_eui[2:]}"
    async with connect_database(harness.cluster.database.url) as connection, connection.transaction():
        await connection.execute("LOCK collar_groups")  # A load reads it, and a registration does not.
        await collar.ranch.register_collars([CollarRegistration(dev_eui=collar.dev_eui, herd_id="herd")])
        uplink = asyncio.create_task(collar.send_uplink())
        await asyncio.wait([uplink], timeout=0.1)
    assert await uplink == 204


async def test_every_node_shows_the_trace_of_a_collar_whose_downlinks_are_rejected(harness, collar):
    version = await collar.save_edit()
    accepted = harness.queue_response
    harness.queue_response = QueueResponse(404)

    async def needs_attention():
        await collar.send_uplink()
        return (await collar.get_status()).needs_attention

    try:
        await wait_until("the collar needs attention", needs_attention)
    finally:
        harness.queue_response = accepted
    for node in harness.cluster.nodes:
        async with CuestaClient([node.direct_url], harness.cluster.secrets.admin_token) as client:
            trace = await client.select_ranch(collar.ranch_id).get_delivery_trace(collar.dev_eui.lower())
        assert (trace.waiting_reason, trace.target_version) == ("server_rejects", version)
        assert (trace.uplinks[0].gateway_id, trace.uplinks[0].rssi_dbm) == (collar.gateway_id, -90)
        assert "returned 404" in trace.downlinks[0].error
        assert "127.0.0.1" not in trace.downlinks[0].error
    environment = os.environ | {
        "CUESTA_URL": harness.cluster.url,
        "CUESTA_TOKEN": harness.cluster.secrets.admin_token,
        "CUESTA_RANCH": collar.ranch_id,
    }
    arguments = [sys.executable, "-m", "cuesta", "collars", "trace", collar.dev_eui]
    output = await asyncio.to_thread(subprocess.check_output, arguments, env=environment, text=True)
    assert "rejects downlinks to this collar" in output
    assert "returned 404" in output


async def test_a_burst_of_reports_keeps_every_position(collar):
    report_count = 20
    collar.timestamp = time.time() - (report_count + 1) * UPLINK_INTERVAL_S
    for _ in range(report_count):
        assert await collar.send_uplink() == 204

    async def has_last_position():
        items = (await collar.ranch.get_track(collar.dev_eui)).items
        return items and items[-1].time.timestamp() > collar.timestamp - 1 and items

    assert len(await wait_until("the track has the last position", has_last_position)) == report_count
