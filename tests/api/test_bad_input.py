"""Bad input gets problem details that name the cause, and never a server error."""

import json
import math
import socket

import pytest

from cuesta.schema.base import MAX_JSON_BYTES, MAX_JSON_DELIMITER_COUNT
from tests.support.api import HERD_ID, WEST_PADDOCK, assert_problem, collect_items, serve_api
from tests.support.shapes import close_rings

EDIT = {"herd_id": HERD_ID, "geometry": WEST_PADDOCK}


def build_edit(corner):
    return EDIT | {"geometry": close_rings([[0, 0], [0.01, 0], corner])}


INVALID_EDITS = [
    (b"", "body: Field required"),
    (b"{", "not valid JSON"),
    (b"\xff\xfe", "not valid JSON"),
    (b"[" * 100_000, "recursion limit"),
    ([], "body"),
    ({"herd_id": HERD_ID}, "exactly one of geometry"),
    ({"geometry": WEST_PADDOCK}, "exactly one of herd_id and dev_euis"),
    ({"geometry": WEST_PADDOCK, "dev_euis": []}, "at least 1"),
    ({"geometry": WEST_PADDOCK, "dev_euis": ["0" * 16 + "\n"]}, "dev_euis.0: must not contain a control"),
    ({"geometry": WEST_PADDOCK, "dev_euis": ["0" * 16]}, "0" * 16),
    (EDIT | {"herd_id": "unknown"}, "'unknown'"),
    (EDIT | {"herd_id": "a\0b"}, "control characters"),
    (EDIT | {"herd_id": "\ud800"}, "not valid JSON"),
    (EDIT | {"activateAt": "2090-01-01T00:00:00Z"}, "activateAt"),
    (EDIT | {"activate_at": "2090-01-01T00:00:00"}, "timezone"),
    (EDIT | {"activate_at": "9999-12-31T23:59:59-12:00"}, "year 9999"),
    (EDIT | {"activate_at": 4e9}, "expected a date and time"),
    (EDIT | {"activate_at_local": "2090-01-01"}, "expected a date and time"),
    (EDIT | {"urgent": "no"}, "urgent"),
    (EDIT | {"expected_version": 2**70}, "expected_version"),
    (EDIT | {"expected_version": math.nan}, "expected_version"),
    (EDIT | {"geometry": {}}, "type"),
    (build_edit([math.nan, 0.01]), "finite"),
    (build_edit([0, math.inf]), "finite"),
    (build_edit([0, 10**400]), "position"),
    (build_edit([0, 91]), "latitude"),
]


async def test_an_invalid_edit_is_refused_with_its_cause(ranch):
    for body, expected_detail in INVALID_EDITS:
        reply = await ranch.send_request("POST", "/edits", body)
        assert_problem(reply, 422, reply.json["code"], expected_detail)
    assert await collect_items(ranch.client.list_edits()) == []


async def test_foreign_members_of_a_geometry_cannot_break_its_storage(ranch):
    for value in ["\0", math.nan, 10**400, json.loads("[" * 195 + "]" * 195), {"\0": 1}]:
        reply = await ranch.send_request("POST", "/edits", EDIT | {"geometry": WEST_PADDOCK | {"x": value}})
        assert reply.status in (201, 422), reply.text
        assert (await ranch.send_request("GET", "/edits")).status == 200


async def test_invalid_parameters_are_refused(ranch):
    for path in [
        "/herds/%00",
        "/edits/%00",
        "/collars/%00",
        "/collars?search=%00",
        "/collars?cursor=%00",
        "/collars?limit=10001",
        "/edits?cursor=99999999999",
        "/events?after=99999999999999999999",
        "/proof",
        f"/proof?dev_eui={ranch.dev_euis[0]}&date=9999-12-31",
    ]:
        assert_problem(await ranch.send_request("GET", path), 422, "invalid_request")
    reply = await ranch.send_request("PUT", "", {"name": "La Loma", "time_zone": "../Mars"})
    assert_problem(reply, 422, "invalid_request", "IANA")


async def test_a_validation_error_is_bounded_and_does_not_repeat_a_key(ranch):
    collars = [{"dev_eui": "0" * 16, "herd_id": HERD_ID, "key": "5EC2E7"}] * 10_000
    reply = await ranch.send_request("POST", "/collars", {"collars": collars})
    assert_problem(reply, 422, "invalid_request", "collars.0.key: must be 32 hexadecimal digits")
    assert "5EC2E7" not in reply.text
    assert len(reply.text) < 1000


async def test_a_body_with_too_many_members_or_values_gets_one_error(ranch):
    reply = await ranch.send_request("POST", "/edits", dict.fromkeys(range(1000)))
    assert_problem(reply, 422, "invalid_request", "has 1000 members")
    reply = await ranch.send_request("POST", "/collars", {"collars": [0] * MAX_JSON_DELIMITER_COUNT})
    assert_problem(reply, 413, "too_large", "values")


@pytest.mark.parametrize("is_chunked", [False, True])
async def test_an_oversized_body_is_refused(server, ranch, is_chunked):
    body = b" " * (MAX_JSON_BYTES + 1)
    builder = server.http_client.post(f"{server.url}/v1/ranches/{ranch.id}/edits").bearer_auth(ranch.token)
    builder = builder.body_stream([body]) if is_chunked else builder.body_bytes(body)
    response = await builder.build().send()
    assert (response.status, (await response.json())["code"]) == (413, "too_large")


async def test_routing_errors_are_problem_details(server, ranch):
    assert_problem(await server.send_request("GET", "/v1/unknown"), 404, "not_found")
    assert_problem(await server.send_request("POST", "/v1/ranches/unknown/edits", EDIT), 404, "not_found")
    assert_problem(await ranch.send_request("GET", "/edits/unknown"), 404, "not_found")
    assert_problem(await ranch.send_request("DELETE", "/edits"), 405, "method_not_allowed")
    reply = await ranch.send_request("POST", "/edits", EDIT, {"Content-Type": "text/plain"})
    assert_problem(reply, 415, "unsupported_media_type")


async def test_an_unavailable_store_gives_503_with_retry_after():
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        async with serve_api(
            f"postgresql://cuesta@127.0.0.1:{refusing_socket.getsockname()[1]}/cuesta"
        ) as server:
            reply = await server.send_request("POST", "/v1/ranches/a/edits", EDIT, token="cuesta_token")
    assert_problem(reply, 503, "store_unavailable")
    assert reply.headers["Retry-After"] == "1"
    assert "127.0.0.1" not in reply.text


@pytest.mark.parametrize(
    ("method", "path"),
    [
        ("POST", "/release?dryrun"),
        ("DELETE", "/paddocks/a?expected_changes"),
        ("GET", "/events?since"),
        ("GET", "/events?ranch_id"),
        ("GET", "/collars/ES-101?at"),
    ],
)
async def test_a_request_with_an_unknown_query_parameter_is_refused(ranch, method, path):
    reply = await ranch.send_request(method, f"{path}=true")
    assert_problem(reply, 422, "invalid_request", path.partition("?")[2])
