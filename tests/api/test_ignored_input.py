"""No part of a write is ignored: a field that the operation does not read is refused."""

import re

import pytest

from tests.support.api import HERD_ID, WEST_PADDOCK, assert_problem


async def list_writes(ranch):
    """Return the method, the path and the description of each writing operation that takes a token."""
    document = (await ranch.server.send_request("GET", "/openapi.json")).json
    return [
        (method.upper(), re.sub(r"\{\w+\}", "x", path.replace("{ranch_id}", ranch.id)), operation)
        for path, operations in document["paths"].items()
        for method, operation in operations.items()
        if method != "get" and not path.startswith("/v1/invitation")
    ]


async def test_every_write_refuses_an_unknown_query_parameter(ranch):
    writes = await list_writes(ranch)
    assert len(writes) > 30
    for method, path, _ in writes:
        reply = await ranch.server.send_request(method, f"{path}?activate_at=2090-01-01T00:00:00Z")
        assert_problem(reply, 422, "invalid_request", "activate_at")


async def test_every_write_without_a_body_refuses_one(ranch):
    writes = [each[:2] for each in await list_writes(ranch) if "requestBody" not in each[2]]
    assert ("POST", f"/v1/ranches/{ranch.id}/release/undo") in writes
    for method, path in writes:
        reply = await ranch.server.send_request(method, path, {"dry_run": True})
        assert_problem(reply, 422, "invalid_request", "dry_run")


@pytest.mark.parametrize("body", [b"", b"{}", b"null"])
async def test_an_empty_body_is_accepted(ranch, body):
    await ranch.move_herd()
    assert (await ranch.send_request("POST", f"/herds/{HERD_ID}/undo", body)).status == 201


@pytest.mark.parametrize(
    ("method", "path", "fields"),
    [("POST", "/edits", {"herd_id": HERD_ID}), ("PUT", "/hazards/a", {"name": "A"})],
)
async def test_a_geometry_in_another_coordinate_system_is_refused(ranch, method, path, fields):
    def build_body(name):
        return fields | {"geometry": WEST_PADDOCK | {"crs": {"type": "name", "properties": {"name": name}}}}

    assert_problem(
        await ranch.send_request(method, path, build_body("EPSG:4230")), 422, "unknown_crs", "4230"
    )
    for name in ("EPSG:4326", "EPSG:4258", "urn:ogc:def:crs:EPSG::4326", "urn:ogc:def:crs:OGC:1.3:CRS84"):
        assert (await ranch.send_request(method, path, build_body(name))).status in (200, 201)
