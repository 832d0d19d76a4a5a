"""Saving networks and assigning ranches, through the API and the command line."""

import uuid

import pytest
from starlette.responses import HTMLResponse

from cuesta.simulator.run.http_server import serve_application
from cuesta.storage.backups.backup import restore_backup, write_backup
from cuesta.storage.networks.records import load_networks
from tests.support.api import ADMIN_TOKEN, FLEET_KEY, assert_problem
from tests.support.network_servers import API_KEY, FakeChirpStack, FakeTts

BROKER_URL = "mqtt://cuesta:broker-password@127.0.0.1:1/eu868"


@pytest.fixture(params=["tts", "chirpstack"])
async def body(request):
    async with (FakeTts if request.param == "tts" else FakeChirpStack)().serve() as fake:
        yield {"dialect": request.param, "url": fake.url, "key": API_KEY, "region": "EU868"}


@pytest.fixture
def path():
    return f"/v1/networks/{uuid.uuid4().hex}"


async def create_network(server, **fields):
    body = {"dialect": "tts", "url": "http://127.0.0.1:1", "key": API_KEY, "region": "EU868"} | fields
    reply = await server.send_request("PUT", f"/v1/networks/{uuid.uuid4().hex}?verify=false", body)
    assert reply.status == 201, reply.text
    return reply.json["id"]


async def test_secrets_are_neither_returned_nor_stored_in_plain_text(server, ranch, body, path):
    body |= {"gateway_broker_url": BROKER_URL} if body["dialect"] == "chirpstack" else {}
    created = await server.send_request("PUT", path, body)
    token = created.json["webhook_token"]
    changed = await server.send_request(
        "PUT", path, {name: body[name] for name in ("dialect", "url", "region")}
    )
    assert (created.status, changed.status, changed.json["webhook_token"]) == (201, 200, None)
    assert changed.json["has_gateway_broker"] == (body["dialect"] == "chirpstack")
    assert (await server.send_request("GET", f"{path}/health")).json["status"] == "ok"
    texts = [changed.text, created.text.replace(token, "")]
    texts += [
        (await server.send_request("GET", each)).text for each in (path, "/v1/networks", "/v1/access-log")
    ]
    texts.append(str([tuple(row) for row in await ranch.database.fetch("SELECT * FROM networks")]))
    assert not any(secret in text for secret in (API_KEY, "broker-password", token) for text in texts)


@pytest.mark.parametrize(
    ("changes", "field"),
    [
        ({"url": "http://127.0.0.1:1"}, "url"),
        ({"url": "ftp://127.0.0.1"}, "url"),
        ({"key": "wrong"}, "key"),
        ({"key": "two words"}, "key"),
        ({"url": "http://127.0.0.1:1", "key": None}, "key"),
        ({"region": "EU433"}, "region"),
        ({"region": "AS923-1-DWELL", "rx2_spreading_factor": 10}, "region"),
        ({"gateway_broker_url": "http://127.0.0.1"}, "gateway_broker_url"),
        ({"shared_gateways": {"hill": "missing:hill"}}, "shared_gateways"),
    ],
)
async def test_a_wrong_value_is_named_and_changes_nothing(server, body, path, changes, field):
    await server.send_request("PUT", path, body)
    before = (await server.send_request("GET", path)).json
    reply = await server.send_request("PUT", path, body | changes | {"name": "Changed"})
    assert reply.status == 422 and field in reply.json["detail"].split(":")[0], reply.text
    assert (await server.send_request("GET", path)).json == before
    assert (await server.send_request("GET", f"{path}/health")).json["status"] == "ok"


async def test_a_web_server_is_not_taken_for_a_network_server(server, body, path):
    async with serve_application(HTMLResponse("<h1>Not found</h1>", 404), "127.0.0.1") as url:
        assert_problem(
            await server.send_request("PUT", path, body | {"url": url}), 422, "invalid_network", "url"
        )


async def test_a_ranch_keeps_its_previous_network_until_the_move_ends(server, ranch):
    first, second = await create_network(server), await create_network(server)

    async def put_ranch(body, token=ADMIN_TOKEN):
        return await server.send_request("PUT", f"/v1/ranches/{ranch.id}", body, token=token)

    async def move_ranch(**body):
        result = (await put_ranch(body)).json
        return result["network_id"], result["previous_network_id"]

    assert_problem(await put_ranch({"network_id": first}, ranch.token), 403, "forbidden")
    assert_problem(await put_ranch({"network_id": "missing"}), 422, "unknown_network")
    assert await move_ranch(network_id=first) == await move_ranch(name="Other") == (first, "default")
    assert_problem(await put_ranch({"network_id": second}), 409, "move_in_progress")
    assert await move_ranch(network_id="default") == ("default", first)
    assert_problem(
        await server.send_request("DELETE", f"/v1/networks/{first}"), 409, "network_in_use", ranch.id
    )
    assert await move_ranch(previous_network_id=None) == ("default", None)
    assert (await server.send_request("DELETE", f"/v1/networks/{first}")).status == 204
    assert_problem(await server.send_request("DELETE", "/v1/networks/default"), 409, "default_network")


async def test_a_gateway_has_one_id_on_all_networks_that_share_it(server):
    first = await create_network(server)
    second = await create_network(server, shared_gateways={"mast": f"{first}:hill"})
    body = {"dialect": "tts", "url": "http://127.0.0.1:1", "key": API_KEY, "region": "EU868"}
    reply = await server.send_request(
        "PUT", "/v1/networks/third?verify=false", body | {"shared_gateways": {"a": f"{second}:mast"}}
    )
    assert_problem(reply, 422, "invalid_shared_gateway", "itself declares")
    assert_problem(
        await server.send_request("DELETE", f"/v1/networks/{first}"), 422, "invalid_shared_gateway"
    )


async def test_a_restore_keeps_later_keys_tokens_and_moves(server, ranch, tmp_path):
    kept, deleted = await create_network(server), await create_network(server)
    await write_backup(ranch.database, tmp_path / "backup", FLEET_KEY)
    added = await create_network(server)
    await server.send_request("DELETE", f"/v1/networks/{deleted}")
    await server.send_request("POST", f"/v1/networks/{kept}/webhook-tokens")
    await server.send_request("DELETE", f"/v1/networks/{kept}/webhook-tokens/previous")
    await server.send_request("PUT", f"/v1/ranches/{ranch.id}", {"network_id": added})
    revision, records = await load_networks(ranch.database, FLEET_KEY)

    await restore_backup(ranch.database, tmp_path / "backup", replace=True, fleet_key=FLEET_KEY)

    restored_revision, restored = await load_networks(ranch.database, FLEET_KEY)
    assert restored_revision > revision
    assert [each for each in restored if each.network_id != deleted] == records
    assert [each.token_digests for each in restored if each.network_id == deleted] == [()]
    assert (await ranch.admin.get_ranch()).network_id == added


async def test_the_command_line_saves_changes_and_uses_a_network(run_command, server, ranch, body):
    access = f"--url {server.url} --token {ADMIN_TOKEN} --ranch {ranch.id}"
    network_id = uuid.uuid4().hex
    options = f"--dialect {body['dialect']} --server-url {body['url']} --region AS923-1"
    assert "a new one needs --dialect" in await run_command(f"networks save {network_id} {access}", 2)
    assert "key" in await run_command(f"networks save {network_id} {options} --key wrong {access}", 2)
    assert "webhook token" in await run_command(
        f"networks save {network_id} {options} --key {API_KEY} {access}"
    )
    changes = "--set rx1_delay_s=1 --set group_delivery=false --share-gateway mast=hill"
    saved = await run_command(f"networks save {network_id} {changes} --json {access}")
    assert (saved["region"], saved["rx1_delay_s"], saved["group_delivery"]) == ("AS923-1", 1, False)
    assert saved["shared_gateways"] == {"mast": "hill"}
    assert "rx1_dealy" in await run_command(f"networks save {network_id} --set rx1_dealy=1 {access}", 2)
    assert "answered" in await run_command(f"networks check {network_id} {access}")
    assert "finish-move" in await run_command(f"networks move-ranch {network_id} {access}")
    assert "only 0 of" in await run_command(f"networks finish-move {access}", 2)
    await run_command(f"networks finish-move --force {access}")
    assert "default" in await run_command(f"networks {access}")
    assert "still uses" in await run_command(f"networks delete {network_id} {access}", 2)
