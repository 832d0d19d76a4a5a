"""A herd says what holds its animals, and an animal that is unfenced without a warning raises an event."""

from dataclasses import replace
from types import SimpleNamespace

import pytest

from cuesta.domain.status import NO_FIX_TIMEOUT_S
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.report import Containment
from cuesta.schema.collars import CollarTransfer
from cuesta.storage.contacts import contacts
from tests.support.api import HERD_ID, allocate_dev_euis
from tests.support.live_herd import create_live_herd


@pytest.fixture
async def herd(server):
    async with create_live_herd(server, REFERENCE_CAPABILITIES) as herd:
        yield herd


async def get_counts(herd):
    answer = await herd.farmer.get_herd()
    states = "inside", "previous", "unfenced", "escaped"
    return {state: count for state in states if (count := answer[f"{state}_count"])}


async def list_unfenced_events(herd):
    events = (await herd.farmer.get("/events"))["items"]
    return [
        (each["dev_eui"], each["details"]["cause"]) for each in events if each["type"] == "animal_unfenced"
    ]


async def test_counts_follow_the_animals_through_a_handover(herd):
    assert await get_counts(herd) == {"inside": 3}
    await herd.farmer.move("B")
    assert await get_counts(herd) == {"previous": 3}
    await herd.deliver()
    assert (await get_counts(herd), (await herd.farmer.get_herd())["readiness"]) == ({"previous": 3}, "ready")
    herd.move_animals("B", herd.collars[:1])
    herd.move_animals("West", herd.collars[1:2])
    await herd.deliver()
    assert await get_counts(herd) == {"inside": 1, "previous": 1, "escaped": 1}
    assert await list_unfenced_events(herd) == []


async def test_animals_stay_inside_a_fence_that_is_assigned_again(herd):
    await herd.farmer.cancel(await herd.farmer.move("B", day=1))
    assert await get_counts(herd) == {"inside": 3}


@pytest.mark.parametrize("day", [None, 1])
async def test_announced_walk_is_counted_without_an_event(herd, day):
    await herd.farmer.move("Far", day=day)
    herd.farmer.set_day(1)
    await herd.deliver()
    assert (await get_counts(herd), await list_unfenced_events(herd)) == ({"unfenced": 3}, [])
    assert all(collar["is_unfenced"] for collar in (await herd.farmer.get("/collars"))["items"])


async def test_animal_that_an_unannounced_move_unfences_raises_one_event_at_once(herd):
    """The collar activates the move without its handover, which no assessment can foresee."""
    collar = herd.collars[0]
    await herd.farmer.move("B")
    payload = await herd.send_uplink(collar)
    collar.receive_downlink(payload, herd.ranch.now)
    collar.flash = replace(collar.flash, has_entered=False, open_fences=())
    for _ in range(2):
        await herd.send_uplink(collar)
        assert await list_unfenced_events(herd) == [(collar.dev_eui, "not_entered")]


async def test_unannounced_walk_raises_its_event_if_the_end_of_an_announced_one_was_not_reported(herd):
    collar = herd.collars[0]
    await herd.farmer.move("C")
    await herd.farmer.move("B", day=1)
    await herd.deliver()
    assert await list_unfenced_events(herd) == []
    herd.farmer.set_day(1)
    for _ in range(2):
        await herd.send_uplink(collar)
    assert await list_unfenced_events(herd) == [(collar.dev_eui, "not_entered")]


async def test_unfenced_animal_stays_counted_between_its_receipt_and_its_contact(herd):
    await herd.farmer.move("Far")
    await herd.deliver()
    await herd.farmer.move("C")
    herd.saves_contacts = False
    await herd.deliver()
    assert (await herd.farmer.get_herd())["readiness"] == "ready"
    assert (await get_counts(herd), await list_unfenced_events(herd)) == ({"unfenced": 3}, [])


async def test_collar_that_lost_its_storage_is_unfenced(herd):
    collar = herd.collars[0]
    collar.erase_storage()
    await herd.send_uplink(collar)
    assert await get_counts(herd) == {"inside": 2, "unfenced": 1}
    assert await list_unfenced_events(herd) == [(collar.dev_eui, "storage_lost")]


async def test_unfenced_animal_raises_its_event_while_another_transaction_regroups_it(herd, monkeypatch):
    collar = herd.collars[0]
    await herd.farmer.post("/herds", {"id": "strays", "dev_euis": [collar.dev_eui]})
    await herd.deliver()
    find_unfenced_events = contacts.find_unfenced_events

    async def find_events_during_merge(connection, dev_euis):
        async def fetch_and_merge(*arguments):
            proxy.fetch = connection.fetch
            rows = await connection.fetch(*arguments)
            await herd.farmer.post(f"/herds/{HERD_ID}/merge", {"herd_ids": ["strays"]})
            return rows

        proxy = SimpleNamespace(fetch=fetch_and_merge)
        return await find_unfenced_events(proxy, dev_euis)

    monkeypatch.setattr(contacts, "find_unfenced_events", find_events_during_merge)
    collar.erase_storage()
    await herd.send_uplink(collar)
    assert await list_unfenced_events(herd) == [(collar.dev_eui, "storage_lost")]


async def test_only_a_lasting_loss_of_gps_counts_as_unfenced(herd):
    collar = herd.collars[0]
    herd.move_animals(None, [collar])
    await herd.send_uplink(collar)
    assert (await get_counts(herd), await list_unfenced_events(herd)) == ({"inside": 2}, [])
    await herd.send_uplink(collar, after_s=NO_FIX_TIMEOUT_S)
    assert await get_counts(herd) == {"inside": 2, "unfenced": 1}
    assert await list_unfenced_events(herd) == [(collar.dev_eui, "no_valid_fix")]


async def test_released_animals_are_unfenced_only_once_a_fence_is_due_again(herd):
    await herd.farmer.post("/release")
    await herd.deliver()
    assert await get_counts(herd) == {}
    await herd.farmer.post("/release/undo")
    assert await get_counts(herd) == {"unfenced": 3}
    await herd.deliver()
    assert (await get_counts(herd), await list_unfenced_events(herd)) == ({"inside": 3}, [])


async def test_new_collar_is_unfenced_until_it_has_its_fence(herd):
    await herd.farmer.post(
        "/collars", {"collars": [{"dev_eui": allocate_dev_euis(1)[0], "herd_id": HERD_ID}]}
    )
    assert await get_counts(herd) == {"inside": 3, "unfenced": 1}


async def test_collars_may_still_switch_to_the_cancelled_first_of_two_stored_moves(herd):
    first_move = await herd.farmer.move("B", day=1)
    await herd.farmer.move("C", day=2)
    await herd.deliver()
    assert [len(collar.flash.stored_moves) for collar in herd.collars] == [2] * 3
    await herd.farmer.cancel(first_move)
    assert (await herd.farmer.get_herd())["may_still_switch_count"] == 3
    await herd.deliver()
    assert (await herd.farmer.get_herd())["may_still_switch_count"] == 0


async def test_transferred_collar_is_not_inside_a_fence_with_the_same_version_number(
    farmer, neighbour, collars
):
    assert (await neighbour.move("D"))["version"] == farmer.first_edit["version"]
    await neighbour.deliver()
    await farmer.ranch.admin.transfer_collar(
        collars[0], CollarTransfer(ranch_id=neighbour.ranch.id, herd_id=HERD_ID)
    )
    await neighbour.ranch.report_contact(collars[0], containment=Containment.CONTAINED, reported_version=1)
    answer = await neighbour.get_herd()
    assert (answer["inside_count"], answer["previous_count"]) == (3, 1)
