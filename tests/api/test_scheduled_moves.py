"""Scheduled and transit moves."""

from datetime import UTC, datetime, timedelta

import pytest
import shapely.geometry

from cuesta.protocol.tags import ReceiptKind
from cuesta.schema.edits import TransitMoveRequest
from tests.support.api import EAST_PADDOCK, HERD_ID, WEST_PADDOCK, collect_items, expect_refusal

TOMORROW = datetime.now(UTC).replace(microsecond=0) + timedelta(days=1)


@pytest.fixture
async def stored_move(ranch):
    await ranch.acknowledge_edit(await ranch.move_herd())
    edit = await ranch.move_herd(EAST_PADDOCK, activate_at=TOMORROW)
    await ranch.acknowledge_edit(edit, kind=ReceiptKind.STORED)
    return edit


async def test_a_stored_fence_is_not_synced_until_its_activation_is_acknowledged(ranch, stored_move):
    collar = await ranch.client.get_collar(ranch.dev_euis[0])
    assert (collar.status, collar.stored_version) == ("stored", stored_move.version)
    assert collar.confirmed_version < stored_move.version
    (scheduled,) = (await ranch.client.get_herd(HERD_ID)).scheduled_edits
    assert (scheduled.activate_at, scheduled.progress.stored, scheduled.progress.confirmed) == (
        TOMORROW,
        3,
        0,
    )

    ranch.set_time(TOMORROW)
    await ranch.acknowledge_edit(stored_move)
    herd = await ranch.client.get_herd(HERD_ID)
    assert (herd.synced_count, herd.current_edit.id, herd.scheduled_edits) == (3, stored_move.id, [])


@pytest.mark.parametrize(("policy", "expected_count"), [("keep", 1), ("cancel", 0)])
async def test_an_earlier_edit_must_cancel_or_keep_the_move(ranch, stored_move, policy, expected_count):
    with expect_refusal(409, "scheduled_move_conflict"):
        await ranch.move_herd()
    await ranch.move_herd(scheduled_moves=policy)
    herd = await ranch.client.get_herd(HERD_ID)
    assert [edit.id for edit in herd.scheduled_edits] == [stored_move.id] * expected_count


async def test_collars_are_listed_until_they_confirm_a_cancellation(ranch, stored_move):
    cancellation = await ranch.client.cancel_edit(stored_move.id)
    await ranch.acknowledge_edit(cancellation, ranch.dev_euis[:1])
    reply = await ranch.send_request("GET", f"/edits/{stored_move.id}/collars?may_still_switch=true")
    assert [entry["dev_eui"] for entry in reply.json["items"]] == ranch.dev_euis[1:]


async def test_a_local_time_is_in_the_ranchs_time_zone(ranch):
    edit = await ranch.move_herd(activate_at_local="2090-01-10T06:00")
    assert edit.activate_at == datetime(2090, 1, 9, 17, tzinfo=UTC)


@pytest.mark.parametrize("local_time", ["2090-04-02T02:30", "2090-09-24T02:30"], ids=["repeated", "skipped"])
async def test_a_local_time_within_a_clock_change_is_refused(ranch, local_time):
    with expect_refusal(422, "ambiguous_local_time"):
        await ranch.move_herd(activate_at_local=local_time)


async def test_a_past_activation_is_refused(ranch):
    with expect_refusal(422, "activation_in_past"):
        await ranch.move_herd(activate_at=TOMORROW - timedelta(days=2))


async def test_a_transit_fence_covers_both_paddocks_until_the_destination_activates(ranch):
    request = TransitMoveRequest(herd_id=HERD_ID, geometry=EAST_PADDOCK, activate_at=TOMORROW)
    with expect_refusal(409, "no_current_fence"):
        await ranch.client.save_transit_move(request)
    origin = await ranch.move_herd(WEST_PADDOCK)

    preview = await ranch.client.preview_transit_move(request)
    move = await ranch.client.save_transit_move(request, idempotency_key="transit")
    assert move.transit.geometry == preview.transit.geometry
    transit = shapely.geometry.shape(move.transit.geometry).buffer(1e-9)
    assert all(transit.covers(shapely.geometry.shape(edit.geometry)) for edit in (origin, move.destination))
    herd = await ranch.client.get_herd(HERD_ID)
    assert (herd.current_edit.id, herd.scheduled_edits[0].id) == (move.transit.id, move.destination.id)
    assert await ranch.client.save_transit_move(request, idempotency_key="transit") == move
    assert len(await collect_items(ranch.client.list_edits())) == 3
