"""Known issues of the API, as strict expected failures."""

import unicodedata

from cuesta.schema.collars import CollarUpdate
from tests.api.test_collar_imports import approve_import
from tests.reproductions.support.violations import IS_CONTROL, ViolationError, mark_open_bug
from tests.support.api import WEST_PADDOCK, assert_problem


@mark_open_bug()
async def test_an_idempotency_key_with_another_body_creates_no_second_token(ranch):
    """docs/reference/api.md#errors: a key that is reused with another body gets 422."""
    collection, field = ("herds", "id") if IS_CONTROL else ("tokens", "name")
    path, headers = f"/v1/ranches/{ranch.id}/{collection}", {"Idempotency-Key": ranch.id}
    first = await ranch.server.send_request("POST", path, {field: "luis"}, headers=headers)
    assert first.status == 201, first.text
    second = await ranch.server.send_request("POST", path, {field: "eva"}, headers=headers)
    if second.status == 201:
        raise ViolationError("a second body with the same Idempotency-Key got 201 instead of 422")
    assert_problem(second, 422, "idempotency_key_reused")


@mark_open_bug()
async def test_importing_an_export_keeps_a_decomposed_ear_tag(ranch):
    """docs/reference/files.md#exports: importing an export changes nothing."""
    dev_eui = ranch.dev_euis[0]
    ear_tag = unicodedata.normalize("NFC" if IS_CONTROL else "NFD", "Añoja 7")
    await ranch.client.update_collar(dev_eui, CollarUpdate(animal_id=ear_tag))
    expected = (await ranch.client.get_collar(dev_eui)).animal_id
    await approve_import(ranch.client, await ranch.client.export_status())
    if (actual := (await ranch.client.get_collar(dev_eui)).animal_id) != expected:
        raise ViolationError(f"the import changed animal_id from {expected!a} to {actual!a}")


@mark_open_bug()
async def test_strips_of_a_degenerate_polar_paddock_cause_no_server_error(ranch):
    """docs/reference/fences.md#fences: an invalid fence gets 422."""
    ring = [[0.001, 89.9999], [0.001, 90], [0, 90], [0.001, 89.9999]]
    geometry = WEST_PADDOCK if IS_CONTROL else {"type": "Polygon", "coordinates": [ring]}
    reply = await ranch.send_request("PUT", "/paddocks/pole", {"name": "Pole", "geometry": geometry})
    if reply.status != 422:
        assert reply.status in (200, 201), reply.text
        reply = await ranch.send_request("POST", "/paddocks/pole/strips", {"count": 4, "bearing_deg": 0})
    if reply.status == 500:
        raise ViolationError(f"the request for 4 strips got 500: {reply.text}")
    assert reply.status == (200 if IS_CONTROL else 422), reply.text
