"""Which positions a track has, before and after they are packed."""

from datetime import UTC, datetime, timedelta

import pytest

from cuesta.protocol.fence import GRID_UNITS_PER_DEGREE
from cuesta.schema.collars import CollarReplacement, CollarTransfer, CollarUpdate
from cuesta.storage.tracks.blocks import HOUR_S, encode_entries
from cuesta.storage.tracks.writing import RETENTION_S, append_positions, pack_positions
from tests.support.api import allocate_dev_euis, assert_problem, expect_refusal
from tests.support.storage import build_contact


def advance_time(ranch, duration_s):
    ranch.set_time(datetime.fromtimestamp(ranch.now + duration_s, UTC))


async def report_position(ranch, dev_eui, longitude, delay_s=0, after_s=300):
    advance_time(ranch, after_s)
    position = longitude * GRID_UNITS_PER_DEGREE, -1
    contact = build_contact(dev_eui, ranch.now, position=position, position_sent_at=ranch.now - delay_s)
    await append_positions(ranch.database, {ranch.id: (ranch.now, encode_entries([contact]))})
    advance_time(ranch, 10)
    return contact


async def list_longitudes(ranch, name, *times):
    return [item.position.longitude for item in (await ranch.client.get_track(name, *times)).items]


async def count_rows(ranch, table):
    [(row_count,)] = await ranch.database.fetch(f"SELECT count(*) FROM {table} WHERE ranch_id = $1", ranch.id)
    return row_count


@pytest.mark.parametrize("is_packed", [False, True])
async def test_a_track_has_each_position_once_at_the_time_of_its_report(ranch, is_packed):
    cow, other = ranch.dev_euis[:2]
    contacts = [await report_position(ranch, cow, index, after_s=1500) for index in range(1, 6)]
    await report_position(ranch, other, 99)
    await report_position(ranch, cow, -7, delay_s=2000)
    await append_positions(ranch.database, {ranch.id: (ranch.now, encode_entries(contacts[1:3]))})
    if is_packed:
        advance_time(ranch, HOUR_S)
        await pack_positions(ranch.database, ranch.id, ranch.now)
        assert await count_rows(ranch, "recent_positions") == 0
    assert await list_longitudes(ranch, cow) == [1, 2, 3, 4, -7, 5]
    start, end = (datetime.fromtimestamp(int(contacts[index].seen_at), UTC) for index in (1, 3))
    track = await ranch.client.get_track(cow.lower(), start, end)
    assert [item.position.longitude for item in track.items] == [2, 3, 4]
    assert (track.items[0].time, track.items[0].dev_eui) == (start, cow)
    assert await list_longitudes(ranch, cow, start + timedelta(seconds=1), end - timedelta(seconds=1)) == [3]


async def test_an_ear_tag_follows_the_animal_to_its_next_collar(ranch):
    former, (spare,) = ranch.dev_euis[0], allocate_dev_euis(1)
    await report_position(ranch, former, 1)
    await ranch.client.replace_collar(former, CollarReplacement(dev_eui=spare))
    await report_position(ranch, former, 2)
    await report_position(ranch, spare, 3)
    assert await list_longitudes(ranch, "NZ-0") == [1, 3]
    assert await list_longitudes(ranch, former) == [1]


async def test_a_transfer_hides_the_earlier_positions_from_both_ranches(ranch, other_ranch):
    cow = ranch.dev_euis[0]
    await report_position(ranch, cow, 1, after_s=1)
    advance_time(other_ranch, 300)
    await ranch.admin.transfer_collar(cow, CollarTransfer(ranch_id=other_ranch.id, herd_id="bought"))
    await report_position(ranch, cow, 2)  # The former owner has not learned of the transfer.
    await report_position(other_ranch, cow, 3)
    assert await list_longitudes(ranch, cow) == []
    assert await list_longitudes(other_ranch, cow) == [3]
    with expect_refusal(404, "not_found"):
        await other_ranch.client.get_track(ranch.dev_euis[1])


@pytest.mark.parametrize("is_retired", [False, True])
async def test_a_transfer_hides_the_positions_of_a_period_that_had_already_ended(
    ranch, other_ranch, is_retired
):
    cow = ranch.dev_euis[0]
    await report_position(ranch, cow, 1, after_s=1)
    if is_retired:
        await ranch.client.retire_collar(cow)
    else:
        await ranch.client.update_collar(cow, CollarUpdate(animal_id="NZ-99", is_same_animal=False))
    assert await list_longitudes(ranch, "NZ-0") == [1]
    advance_time(ranch, 300)
    advance_time(other_ranch, 300)
    await ranch.admin.transfer_collar(cow, CollarTransfer(ranch_id=other_ranch.id, herd_id="bought"))
    assert [await list_longitudes(ranch, name) for name in (cow, "NZ-0")] == [[], []]


async def test_positions_expire_a_few_hours_at_a_time(ranch):
    cow, start = ranch.dev_euis[0], datetime.fromtimestamp(ranch.now, UTC)
    for index in range(5):
        await report_position(ranch, cow, index, after_s=HOUR_S)
    advance_time(ranch, RETENTION_S - 1.5 * HOUR_S)
    assert await list_longitudes(ranch, cow, start) == [3, 4]
    advance_time(ranch, 365 * 24 * HOUR_S)
    await pack_positions(ranch.database, ranch.id, ranch.now)
    assert await count_rows(ranch, "position_blocks") == 2


async def test_a_period_that_ends_before_its_start_is_refused(ranch):
    path = f"/collars/{ranch.dev_euis[0]}/positions?from=2027-01-02T00:00:00&to=2027-01-01T00:00:00"
    assert_problem(await ranch.send_request("GET", path), 422, "invalid_request", "is after to")
