"""Saving edits: responses, idempotency, refusals, warnings and progress."""

import asyncio

import pytest

from cuesta.schema.edits import EditRequest
from cuesta.schema.features import FeatureRequest
from cuesta.schema.ranches import RanchRequest
from tests.support.api import (
    EAST_PADDOCK,
    ESTIMATED_DURATION_S,
    HERD_ID,
    WEST_PADDOCK,
    assert_problem,
    collect_items,
    expect_refusal,
)
from tests.support.shapes import close_rings, convert_offset

KEY_HEADER = {"Idempotency-Key": "first"}
SWAPPED_PADDOCK = close_rings([[-43.5, 72.6], [-43.5, 72.602], [-43.494, 72.602], [-43.494, 72.6]])


async def test_a_collar_is_synced_only_after_its_acknowledgement(ranch):
    path = f"/collars/{ranch.dev_euis[0].lower()}"

    async def get_state():
        collar = (await ranch.send_request("GET", path)).json
        return collar["desired_version"], collar["confirmed_version"], collar["status"]

    assert await get_state() == (0, 0, "unassigned")
    edit = await ranch.move_herd()
    assert await get_state() == (edit.version, 0, "pending")
    await ranch.acknowledge_edit(edit)
    assert await get_state() == (edit.version, edit.version, "synced")


async def test_the_saved_edit_has_the_snapped_geometry_and_reads_back_unchanged(ranch):
    saved = await ranch.send_request("POST", "/edits", {"herd_id": HERD_ID, "geometry": WEST_PADDOCK})
    assert saved.status == 201
    assert saved.json["warnings"] == []
    expected_ring = [[round(x, 5), round(y, 5)] for x, y in WEST_PADDOCK["coordinates"][0]]
    assert saved.json["geometry"] == {"type": "Polygon", "coordinates": [expected_ring]}
    assert saved.json["author"] == "Ana"
    read = (await ranch.send_request("GET", f"/edits/{saved.json['id']}")).json
    assert {name: read[name] for name in saved.json} == saved.json


async def test_progress_counts_each_state_and_the_estimate_lasts_while_collars_are_pending(ranch):
    edit = await ranch.move_herd()
    assert (await ranch.client.get_edit(edit.id)).estimated_remaining_s == pytest.approx(ESTIMATED_DURATION_S)
    await ranch.acknowledge_edit(edit, ranch.dev_euis[:1])
    await ranch.report_contact(ranch.dev_euis[1], age_s=7200)
    await ranch.client.save_edit(EditRequest(dev_euis=ranch.dev_euis[2:], geometry=EAST_PADDOCK))

    read = await ranch.client.get_edit(edit.id)
    assert dict(read.progress) == {
        "confirmed": 1,
        "stored": 0,
        "superseded": 1,
        "pending": 0,
        "unreachable": 1,
    }
    assert read.estimated_completion_at is None
    entries = await collect_items(ranch.client.list_edit_collars(edit.id))
    assert [(entry.state, entry.probable_cause) for entry in entries] == [
        ("confirmed", None),
        ("unreachable", "silent"),
        ("superseded", None),
    ]


async def test_concurrent_and_later_repetitions_get_the_same_response(ranch):
    body = {"herd_id": HERD_ID, "geometry": WEST_PADDOCK, "expected_version": 0}
    replies = await asyncio.gather(
        *(ranch.send_request("POST", "/edits", body, KEY_HEADER) for _ in range(5))
    )
    await ranch.move_herd(EAST_PADDOCK)
    await ranch.report_contact(ranch.dev_euis[0], offset_m=(400, 100))
    replies.append(await ranch.send_request("POST", "/edits", dict(reversed(body.items())), KEY_HEADER))
    assert {(reply.status, reply.text) for reply in replies} == {(201, replies[0].text)}
    assert len(await collect_items(ranch.client.list_edits())) == 2


async def test_a_repetition_succeeds_although_the_request_would_now_be_refused(ranch):
    await ranch.client.put_feature("paddock", "west", FeatureRequest(name="West", geometry=WEST_PADDOCK))
    body = {"herd_id": HERD_ID, "paddock_id": "west"}
    first = await ranch.send_request("POST", "/edits", body, KEY_HEADER)
    assert first.json["paddock_name"] == "West"
    await ranch.client.delete_feature("paddock", "west")
    assert_problem(await ranch.send_request("POST", "/edits", body), 422, "invalid_request", "'west'")
    assert (await ranch.send_request("POST", "/edits", body, KEY_HEADER)).text == first.text


async def test_a_key_cannot_be_reused_for_another_body(ranch):
    await ranch.send_request("POST", "/edits", {"herd_id": HERD_ID, "geometry": WEST_PADDOCK}, KEY_HEADER)
    reply = await ranch.send_request("POST", "/edits", {"herd_id": HERD_ID, "geometry": None}, KEY_HEADER)
    assert_problem(reply, 422, "idempotency_key_reused")


async def test_a_stale_version_is_refused(ranch):
    edit = await ranch.move_herd(expected_version=0)
    with expect_refusal(409, "stale_version"):
        await ranch.move_herd(EAST_PADDOCK, expected_version=0)
    await ranch.move_herd(EAST_PADDOCK, expected_version=edit.version)


async def test_a_full_queue_refuses_a_fence_but_admits_a_removal(ranch):
    await ranch.admin.put_ranch(RanchRequest(name="La Loma", queue_limit=1))
    await ranch.client.save_edit(EditRequest(dev_euis=ranch.dev_euis[:1], geometry=WEST_PADDOCK))
    with expect_refusal(429, "queue_full") as caught:
        await ranch.client.save_edit(EditRequest(dev_euis=ranch.dev_euis[1:], geometry=WEST_PADDOCK))
    assert caught.value.attempt.retry_after_s > 0
    removal = await ranch.client.save_edit(EditRequest(dev_euis=ranch.dev_euis[1:], geometry=None))
    assert (removal.kind, removal.geometry) == ("removal", None)


async def test_a_dry_run_has_the_warnings_of_the_edit_and_saves_nothing(ranch):
    road = {"type": "LineString", "coordinates": [convert_offset(100, -50), convert_offset(100, 250)]}
    trough = {"type": "Point", "coordinates": convert_offset(400, 100)}
    await ranch.client.put_feature("hazard", "road", FeatureRequest(name="Main road", geometry=road))
    await ranch.client.put_feature("water_point", "trough", FeatureRequest(name="Trough", geometry=trough))
    await ranch.report_contact(ranch.dev_euis[0], offset_m=(400, 100))
    await ranch.client.save_edit(EditRequest(dev_euis=ranch.dev_euis[2:], geometry=EAST_PADDOCK))

    preview = await ranch.client.preview_edit(EditRequest(herd_id=HERD_ID, geometry=WEST_PADDOCK))
    assert {warning.code: warning.dev_euis for warning in preview.warnings} == {
        "animals_outside": ranch.dev_euis[:1],
        "hazard_overlap": [],
        "no_water": [],
        "keeps_individual_fences": ranch.dev_euis[2:],
    }
    assert (await ranch.client.get_herd(HERD_ID)).version == 0
    assert (await ranch.move_herd()).warnings == preview.warnings


async def test_a_far_fence_needs_confirmation_only_where_positions_are_known(ranch):
    await ranch.move_herd(SWAPPED_PADDOCK)
    await ranch.report_contact(ranch.dev_euis[0])
    with expect_refusal(422, "far_from_herd"):
        await ranch.move_herd(SWAPPED_PADDOCK)
    edit = await ranch.move_herd(SWAPPED_PADDOCK, confirm_far_fence=True)
    assert edit.warnings[0].code == "far_from_herd"


async def test_undo_restores_the_herds_and_the_individual_fences_under_new_versions(ranch):
    first = await ranch.move_herd()
    individual = await ranch.client.save_edit(EditRequest(dev_euis=ranch.dev_euis[:1], geometry=EAST_PADDOCK))
    removal = await ranch.move_herd(None, individual_fences="replace")
    undo = await ranch.client.undo_edit(removal.id, idempotency_key="undo")
    assert (undo.kind, undo.geometry, undo.reverted_edit_id) == ("undo", first.geometry, removal.id)
    assert undo.version > removal.version
    assert [edit.geometry for edit in undo.additional_edits] == [individual.geometry]
    assert await ranch.client.undo_edit(removal.id, idempotency_key="undo") == undo


async def test_the_history_is_paged_newest_first(ranch):
    edit_ids = [(await ranch.move_herd()).id for _ in range(4)]
    first = (await ranch.send_request("GET", "/edits?limit=2")).json
    second = (await ranch.send_request("GET", f"/edits?limit=2&cursor={first['next_cursor']}")).json
    assert [edit["id"] for edit in first["items"] + second["items"]] == edit_ids[::-1]
    assert second["next_cursor"] is None
