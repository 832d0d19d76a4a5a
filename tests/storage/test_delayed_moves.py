"""`move_delayed` and `collar_overdue` for edits that belong to no single herd."""

import asyncio

import pytest

from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.cooperative.health import check_delays, poll_health
from cuesta.storage.gateways.links import GatewayContact, write_gateway_contacts
from cuesta.storage.operations.editing import release_ranch
from cuesta.storage.operations.reverting import undo_release
from cuesta.storage.ranches.event_log import list_events
from tests.support.storage import BULL_1, COW_1, FENCE_A, HOUR, START, build_contact


async def silence_gateway(ranch, dev_eui):
    await write_contacts(ranch.database, [build_contact(dev_eui, START)])
    contact = GatewayContact(ranch.id, "g1", START, START, None, None, None)
    await write_gateway_contacts(ranch.database, [contact])
    async with ranch.database.write() as connection:
        await connection.execute("UPDATE gateway_links SET is_announced_silent = true")


async def count_delayed_herds(ranch, completion_time=None):
    """Run the check concurrently, as two owners of the ranch would."""
    [health] = (await poll_health(ranch.database, {ranch.id: ranch.now}, {ranch.id: []})).values()
    edit_ids = health.list_suspect_edits(ranch.now, lambda _: completion_time)
    checks = [
        check_delays(ranch.database, ranch.id, edit_ids, ranch.now, lambda _: completion_time)
        for _ in range(2)
    ]
    [herd_count] = {delays.delayed_herd_count for delays in await asyncio.gather(*checks)}
    return herd_count


async def list_alerts(ranch, event_type="move_delayed"):
    return [
        (event.dev_eui or event.details["herd_id"], event.details.get("is_removal"))
        for event in await list_events(ranch.database, ranch.id, 0, 99)
        if event.type == event_type
    ]


async def test_delayed_release_is_announced_once_for_each_herd(ranch):
    for herd_id in ("cows", "bulls"):
        await ranch.save(herd_id, FENCE_A)
    await ranch.run(release_ranch)
    assert await count_delayed_herds(ranch) == 0
    await silence_gateway(ranch, COW_1)
    assert await count_delayed_herds(ranch) == 1
    assert await list_alerts(ranch) == [("cows", True)]
    await silence_gateway(ranch, BULL_1)
    assert await count_delayed_herds(ranch) == 2
    assert await list_alerts(ranch) == [("cows", True), ("bulls", True)]


async def test_delayed_pen_is_announced_with_its_herd(ranch):
    await ranch.save([COW_1], FENCE_A)
    for _ in range(2):
        assert await count_delayed_herds(ranch, START + 2 * HOUR) == 1
    assert await list_alerts(ranch) == [("cows", False)]


@pytest.mark.parametrize("is_released", [True, False])
async def test_only_a_release_that_is_not_undone_is_reported_as_a_removal(ranch, is_released):
    await ranch.save("cows", FENCE_A)
    await ranch.run(release_ranch)
    if not is_released:
        await ranch.run(undo_release)
    await silence_gateway(ranch, COW_1)
    await count_delayed_herds(ranch)
    ranch.now += 2 * HOUR
    await ranch.check_rollouts()
    assert dict(await list_alerts(ranch, "collar_overdue"))[COW_1] is is_released
    assert await list_alerts(ranch) == [("cows", is_released)]
