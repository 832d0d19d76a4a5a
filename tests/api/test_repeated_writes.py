"""API1, API3 and API4 for every writing operation of the OpenAPI document."""

import uuid
from typing import Any, NamedTuple

import pytest

from tests.support.api import (
    ADMIN_TOKEN,
    HERD_ID,
    WEST_PADDOCK,
    assert_problem,
)
from tests.support.paddock_files import make_geojson
from tests.support.resources import FEATURES, RANCH, TOMORROW, WEBHOOK_URL, create_release, create_resources

# These operations compute an answer, and save nothing.
QUERIES = {
    "POST /v1/imports/release-area",
    f"POST {RANCH}/edits/dry-run",
    f"POST {RANCH}/transit-moves/dry-run",
    f"POST {RANCH}/paddocks/{{feature_id}}/strips",
}


class Write(NamedTuple):
    """A string of `body` or `other_body` can name a value of `create_resources` in braces."""

    body: Any = None
    other_body: Any = None  # For JSON, these fields replace those of `body`.
    token: str = ADMIN_TOKEN
    herd_id: str = HERD_ID


NETWORK = {"dialect": "tts", "url": "http://127.0.0.1:1", "key": "key", "region": "EU868"}
NAMED = Write({"name": "Luis"}, {"name": "Eva"})
COLLAR_IMPORT = Write("dev_eui,herd\n{new_dev_eui},heifers", "dev_eui,herd\n{new_dev_eui},empty")
WRITES = {
    f"PUT {RANCH}": NAMED,
    "PUT /v1/gateways/{gateway_id}": NAMED,
    "PUT /v1/networks/{network_id}": Write(
        NETWORK | {"url": "http://127.0.0.1:1/{{ranch_id}}"}, {"name": "Eva"}
    ),
    "DELETE /v1/networks/{network_id}": Write(),
    "POST /v1/networks/{network_id}/webhook-tokens": Write(),
    "DELETE /v1/networks/{network_id}/webhook-tokens/previous": Write(),
    "POST /v1/forecasts": Write({"deadline_s": 3600}, {"deadline_s": 1800}),
    "DELETE /v1/identity/devices/{token_id}": Write(token="{device_token}"),
    "POST /v1/identity/invitations": Write(token="{device_token}"),
    "POST /v1/identity/sign-out": Write(token="{device_token}"),
    "POST /v1/invitation/accept": Write(token="{code}"),
    **{
        key: write
        for prefix, roles in ((RANCH, ("viewer", "owner")), ("/v1/staff", ("observer", "manager")))
        for key, write in {
            f"POST {prefix}/tokens": NAMED,
            f"POST {prefix}/invitations": NAMED,
            f"DELETE {prefix}/tokens/{{token_id}}": Write(),
            f"PATCH {prefix}/people/{{person_id}}": Write({"role": roles[0]}, {"role": roles[1]}),
            f"DELETE {prefix}/people/{{person_id}}": Write(),
        }.items()
    },
    f"PUT {RANCH}/destinations/{{destination_id}}": Write(
        {"url": WEBHOOK_URL, "replace": True}, {"language": "es"}
    ),
    f"PATCH {RANCH}/destinations/{{destination_id}}": Write({"language": "es"}, {"language": "en"}),
    f"DELETE {RANCH}/destinations/{{destination_id}}": Write(),
    f"POST {RANCH}/destinations/{{destination_id}}/test": Write(),
    f"POST {RANCH}/collars": Write(
        *({"collars": [{"dev_eui": "{new_dev_eui}", "herd_id": each}]} for each in (HERD_ID, "a"))
    ),
    f"PATCH {RANCH}/collars/{{dev_eui}}": Write({"animal_id": "a"}, {"animal_id": "b"}),
    f"DELETE {RANCH}/collars/{{dev_eui}}": Write(),
    f"PUT {RANCH}/collars/{{dev_eui}}/theft": Write(),
    f"DELETE {RANCH}/collars/{{dev_eui}}/theft": Write(),
    f"POST {RANCH}/collars/{{dev_eui}}/replace": Write({"dev_eui": "{new_dev_eui}"}, {"key": "12" * 16}),
    f"POST {RANCH}/collars/{{dev_eui}}/transfer": Write(
        {"ranch_id": "{other_ranch_id}", "herd_id": HERD_ID, "confirm_fence_removal": True}, {"herd_id": "a"}
    ),
    f"POST {RANCH}/collars/{{dev_eui}}/rotate-key": Write(),
    "POST /v1/group-signing-key/rotate": Write(),
    f"PUT {RANCH}/track-settings": Write({"retention_days": 7}, {"retention_days": 60}),
    f"POST {RANCH}/herds": Write({"id": "a"}, {"id": "b"}),
    f"PATCH {RANCH}/herds/{{herd_id}}": Write({"id": "a"}, {"id": "b"}),
    f"DELETE {RANCH}/herds/{{herd_id}}": Write(herd_id="empty"),
    f"POST {RANCH}/herds/{{herd_id}}/collars": Write(
        {"dev_euis": ["{dev_eui}"], "confirm_fence_removal": True}, {"dev_euis": ["NZ-1"]}, herd_id="empty"
    ),
    f"POST {RANCH}/herds/{{herd_id}}/merge": Write({"herd_ids": ["empty"]}, {"confirm_fence_removal": True}),
    f"PUT {RANCH}/herds/{{herd_id}}/plan": Write({"moves": []}, {"confirm_far_fence": True}),
    f"POST {RANCH}/edits": Write(
        {"herd_id": HERD_ID, "paddock_id": "a", "scheduled_moves": "keep"}, {"urgent": True}
    ),
    f"POST {RANCH}/transit-moves": Write(
        {
            "herd_id": HERD_ID,
            "paddock_id": "a",
            "activate_at": TOMORROW.isoformat(),
            "scheduled_moves": "cancel",
        },
        {"urgent": True},
    ),
    f"POST {RANCH}/edits/{{edit_id}}/undo": Write(),
    f"POST {RANCH}/edits/{{edit_id}}/cancel": Write(),
    f"POST {RANCH}/rejoin": Write({"dev_euis": ["{dev_eui}"]}, {"dev_euis": ["NZ-1"]}),
    f"POST {RANCH}/changes/{{change_id}}/undo": Write(),
    f"POST {RANCH}/herds/{{herd_id}}/undo": Write(),
    f"POST {RANCH}/release": Write(),
    f"POST {RANCH}/release/undo": Write(),
    "POST /v1/releases": Write({"ranch_ids": ["{other_ranch_id}"]}, {"name": "Flood"}),
    "POST /v1/releases/{release_id}/extend": Write({"ranch_ids": ["{other_ranch_id}"]}, {"herds": []}),
    "POST /v1/releases/{release_id}/undo": Write(),
    "POST /v1/releases/{release_id}/end": Write(),
    "PUT /v1/destinations/{destination_id}": Write({"url": WEBHOOK_URL, "replace": True}, {"language": "es"}),
    "PATCH /v1/destinations/{destination_id}": Write({"language": "es"}, {"language": "en"}),
    "DELETE /v1/destinations/{destination_id}": Write(),
    "POST /v1/destinations/{destination_id}/test": Write(),
    f"POST {RANCH}/imports/collars": COLLAR_IMPORT,
    "POST /v1/imports/collars": Write(
        *(f"ranch,{each}".replace("\n", "\n{ranch_id},") for each in COLLAR_IMPORT[:2])
    ),
    f"POST {RANCH}/imports/paddocks": Write(*(make_geojson({name: WEST_PADDOCK}) for name in ("B", "C"))),
    **{
        f"{method} {RANCH}/{collection}/{{feature_id}}": write
        for collection, geometry in FEATURES.items()
        for method, write in (
            ("PUT", Write({"name": "B", "geometry": geometry}, {"name": "C"})),
            ("DELETE", Write()),
        )
    },
}


def insert_values(template, values):
    if isinstance(template, dict):
        return {name: insert_values(each, values) for name, each in template.items()}
    if isinstance(template, list):
        return [insert_values(each, values) for each in template]
    return template.format(**values) if isinstance(template, str) else template


def omit_live_fields(reply):
    """A forecast's result and the estimates of a plan's due fence can change between two responses."""
    body = reply.json if reply.text else {}
    live_fields = ("status", "ranches") if "deadline_s" in body else ("current_edit",)
    return {name: value for name, value in body.items() if name not in live_fields}


async def read_all_rows(database):
    """Omit the record of attempts, and the columns that locks, forecasts and authentication change."""
    volatile_columns = {
        "ranches": "revision, plan_time",
        "forecasts": "running_until, ranches",
        "tokens": "last_used_at",
    }
    tables = await database.fetch(
        """SELECT tablename FROM pg_tables
        WHERE schemaname = current_schema AND tablename <> 'decided_requests'"""
    )
    queries = [
        f"""SELECT '{name}', (to_jsonb(entry) - '{{{volatile_columns.get(name, "")}}}'::text[])::text
        FROM {name} AS entry"""
        for (name,) in tables
    ]
    return set(map(tuple, await database.fetch(" UNION ALL ".join(queries))))


async def test_every_writing_operation_has_a_case(server):
    paths = (await server.send_request("GET", "/openapi.json")).json["paths"]
    operations = {f"{method.upper()} {path}" for path in paths for method in paths[path] if method != "get"}
    assert operations == WRITES.keys() | QUERIES


@pytest.mark.parametrize("operation", WRITES)
async def test_a_write_is_applied_once_and_only_as_it_was_sent(ranch, operation):
    write = WRITES[operation]
    method, path = operation.split()
    values = await create_resources(ranch, is_staff="/staff/" in path, is_released="/release/" in path)
    values["herd_id"] = write.herd_id
    if "/networks/" in path:
        values["network_id"] = uuid.uuid4().hex
        await ranch.server.send_request("PUT", f"/v1/networks/{values['network_id']}?verify=false", NETWORK)
    if "/releases/" in path:
        values["release_id"] = await create_release(ranch.server, ranch.id)
    if path.startswith("/v1/destinations/"):
        values["destination_id"] = ranch.id
        await ranch.server.send_request("PUT", f"/v1/destinations/{ranch.id}", {"url": WEBHOOK_URL})
    if method == "DELETE" and path.endswith("/theft"):
        await ranch.client.set_stolen(values["dev_eui"])
    if path.endswith("/previous"):
        await ranch.server.send_request("POST", path.removesuffix("/previous").format(**values))
    path, token, body, other_body = insert_values([path, write.token, write.body, write.other_body], values)
    is_upload = "/imports/" in path
    path += "?filename=farm.geojson" if path.endswith("/imports/paddocks") else ""
    key = str(uuid.uuid4())

    async def send_request(body, key, suffix=""):
        content = body.encode() if isinstance(body, str) else body
        return await ranch.server.send_request(
            method, path + suffix, content, token=token, headers={"Idempotency-Key": key}
        )

    initial_rows = await read_all_rows(ranch.database)
    reply = await send_request(body, f"query {key}", f"{'&' if '?' in path else '?'}unknown_parameter=1")
    assert_problem(reply, 422, "invalid_request", "unknown_parameter")
    if not is_upload:
        reply = await send_request({**(body or {}), "unknown_field": 1}, f"other {key}")
        assert_problem(reply, 422, "invalid_request", "unknown_field")
    assert await read_all_rows(ranch.database) == initial_rows
    first = await send_request(body, key)
    assert first.status < 300, first.text
    rows = await read_all_rows(ranch.database)
    assert rows != initial_rows

    repeated = await send_request(body, key)
    assert repeated.status < 300, repeated.text
    assert omit_live_fields(repeated) == omit_live_fields(first)
    if other_body:
        reply = await send_request(other_body if is_upload else body | other_body, key)
        assert_problem(reply, 422, "idempotency_key_reused")
    assert await read_all_rows(ranch.database) == rows
