"""Which positions a track has, before and after they are packed."""

import csv
import json
from datetime import UTC, date, datetime, timedelta
from xml.etree import ElementTree

import pytest

from cuesta.protocol.fence import GRID_UNITS_PER_DEGREE
from cuesta.schema.collars import CollarReplacement, CollarTransfer, CollarUpdate
from cuesta.schema.tracks import TrackSettingsRequest
from cuesta.storage.tracks import packing
from cuesta.storage.tracks.blocks import HOUR_S, decode_block, decode_entries, encode_entries
from cuesta.storage.tracks.packing import (
    erase_transferred_positions,
    list_ranches_with_erasures,
    pack_positions,
)
from cuesta.storage.tracks.writing import append_positions
from tests.support.api import (
    ADMIN_TOKEN,
    EAST_PADDOCK,
    WEST_PADDOCK,
    allocate_dev_euis,
    assert_problem,
    expect_refusal,
    join_by_invitation,
)


def advance_time(ranch, duration_s):
    ranch.set_time(datetime.fromtimestamp(ranch.now + duration_s, UTC))


async def report_position(ranch, dev_eui, longitude, delay_s=0, after_s=300):
    advance_time(ranch, after_s)
    position = longitude * GRID_UNITS_PER_DEGREE, -1
    fix = dev_eui, ranch.now - delay_s, position
    await append_positions(ranch.database, {ranch.id: (ranch.now, encode_entries([fix]))})
    advance_time(ranch, 10)
    return fix


async def list_longitudes(ranch, name, *times):
    return [item.position.longitude for item in (await ranch.client.get_track(name, *times)).items]


async def count_rows(ranch, table):
    [(row_count,)] = await ranch.database.fetch(f"SELECT count(*) FROM {table} WHERE ranch_id = $1", ranch.id)
    return row_count


@pytest.mark.parametrize("is_packed", [False, True])
async def test_a_track_has_each_position_once_at_the_time_of_its_report(ranch, is_packed):
    cow, other = ranch.dev_euis[:2]
    fixes = [await report_position(ranch, cow, index, after_s=1500) for index in range(1, 6)]
    await report_position(ranch, other, 99)
    await report_position(ranch, cow, -7, delay_s=2000)
    await append_positions(ranch.database, {ranch.id: (ranch.now, encode_entries(fixes[1:3]))})
    if is_packed:
        advance_time(ranch, HOUR_S)
        await pack_positions(ranch.database, ranch.id, ranch.now)
        assert await count_rows(ranch, "recent_positions") == 0
    assert await list_longitudes(ranch, cow) == [1, 2, 3, 4, -7, 5]
    start, end = (datetime.fromtimestamp(int(fixes[index][1]), UTC) for index in (1, 3))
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
    advance_time(ranch, 30 * 24 * HOUR_S - 1.5 * HOUR_S)
    assert await list_longitudes(ranch, cow, start) == [3, 4]
    advance_time(ranch, 365 * 24 * HOUR_S)
    await pack_positions(ranch.database, ranch.id, ranch.now)
    assert await count_rows(ranch, "position_blocks") == 2


async def test_a_period_that_ends_before_its_start_is_refused(ranch):
    path = f"/collars/{ranch.dev_euis[0]}/positions?from=2027-01-02T00:00:00&to=2027-01-01T00:00:00"
    assert_problem(await ranch.send_request("GET", path), 422, "invalid_request", "is after to")


async def list_stored_positions(ranch):
    """Return the DevEUI and longitude of each position in the ranch's rows, whether or not reads hide it."""
    query = """SELECT true, block FROM position_blocks WHERE ranch_id = $1
        UNION ALL SELECT false, entries FROM recent_positions WHERE ranch_id = $1"""
    return sorted(
        (f"{dev_eui:016X}", longitude // GRID_UNITS_PER_DEGREE)
        for is_block, data in await ranch.database.fetch(query, ranch.id)
        for dev_eui, _, longitude, _ in (decode_block if is_block else decode_entries)(data).tolist()
    )


async def transfer_collar(dev_eui, origin, destination):
    for ranch in origin, destination:
        advance_time(ranch, max(origin.now, destination.now) - ranch.now + 10)
    await origin.admin.transfer_collar(dev_eui, CollarTransfer(ranch_id=destination.id, herd_id="bought"))


async def test_a_transfer_erases_packed_recent_and_late_positions(ranch, other_ranch, monkeypatch):
    monkeypatch.setattr(packing, "_ERASURE_BLOCK_COUNT", 2)
    before, cow, after = ranch.dev_euis
    for hour in range(5):
        await report_position(ranch, cow, hour, after_s=HOUR_S)
        for dev_eui in (before, after) if hour else ():
            await report_position(ranch, dev_eui, hour, after_s=0)
    await pack_positions(ranch.database, ranch.id, ranch.now)
    await report_position(ranch, cow, 5, after_s=0)
    expected = [each for each in await list_stored_positions(ranch) if each[0] != cow]
    await transfer_collar(cow, ranch, other_ranch)
    assert sum(cell.position_count for cell in (await ranch.client.land.get_grazing_map()).items) == 8
    assert ranch.id in await list_ranches_with_erasures(ranch.database)
    await erase_transferred_positions(ranch.database, ranch.id)
    assert await list_stored_positions(ranch) == expected
    assert ranch.id not in await list_ranches_with_erasures(ranch.database)
    await report_position(ranch, cow, 6, delay_s=2 * HOUR_S)  # The former owner had buffered it.
    await pack_positions(ranch.database, ranch.id, ranch.now + HOUR_S)
    assert await list_stored_positions(ranch) == expected
    assert await list_longitudes(ranch, after) == [1, 2, 3, 4]


async def test_a_collar_that_returns_has_only_its_positions_since_then(ranch, other_ranch):
    cow = ranch.dev_euis[0]
    await report_position(ranch, cow, 1)
    await transfer_collar(cow, ranch, other_ranch)
    await transfer_collar(cow, other_ranch, ranch)
    await report_position(ranch, cow, 2)
    await erase_transferred_positions(ranch.database, ranch.id)
    assert await list_stored_positions(ranch) == [(cow, 2)]
    assert await list_longitudes(ranch, cow) == [2]
    await transfer_collar(cow, ranch, other_ranch)
    await erase_transferred_positions(ranch.database, ranch.id)
    assert await list_stored_positions(ranch) == []


async def test_each_ranch_has_its_own_retention(ranch, other_ranch):
    cow, start = ranch.dev_euis[0], datetime.fromtimestamp(ranch.now, UTC)
    await ranch.admin.land.put_track_settings(TrackSettingsRequest(retention_days=60))
    for index in range(10):
        await report_position(ranch, cow, index, after_s=5 * 24 * HOUR_S)
    await pack_positions(ranch.database, ranch.id, ranch.now + HOUR_S)
    assert await list_longitudes(ranch, cow, start) == list(range(10))
    assert (await other_ranch.client.land.get_track_settings()).retention_days == 30
    for day_count in 7, 60:  # What the shorter retention has expired does not return.
        await ranch.admin.land.put_track_settings(TrackSettingsRequest(retention_days=day_count))
        assert await list_longitudes(ranch, cow, start) == [8, 9]
    await pack_positions(ranch.database, ranch.id, ranch.now)
    assert await list_stored_positions(ranch) == [(cow, 8), (cow, 9)]


async def test_a_viewer_reads_tracks_and_only_an_owner_sets_their_retention(server, ranch, other_ranch):
    path = f"/v1/ranches/{ranch.id}"
    for role, status in ("viewer", 403), ("farmer", 403), ("owner", 200):
        token = (await join_by_invitation(server, ranch, role, name=role))["token"]
        reply = await server.send_request("GET", f"{path}/collars/NZ-0/positions.gpx", token=token)
        assert reply.status == 200
        reply = await server.send_request("PUT", f"{path}/track-settings", {"retention_days": 9}, token=token)
        assert reply.status == status
    for route in "collars/NZ-0/positions.csv", "grazing-map", "grazing-records.csv":
        assert (await server.send_request("GET", f"{path}/{route}", token=other_ranch.token)).status == 403


async def test_a_long_track_is_refused(ranch):
    await ranch.admin.land.put_track_settings(TrackSettingsRequest(retention_days=365))
    with expect_refusal(422, "track_too_long"):
        await ranch.client.get_track("NZ-0", datetime.fromtimestamp(ranch.now, UTC) - timedelta(days=93))


async def test_a_day_is_a_whole_day_in_the_time_zone_of_the_ranch(ranch):
    ranch.set_time(datetime(2031, 1, 9, 10, 50, tzinfo=UTC))  # Auckland is 13 hours ahead.
    for index, after_s in enumerate([0, 900, 23.5 * HOUR_S, HOUR_S]):
        await report_position(ranch, ranch.dev_euis[0], index, after_s=after_s)
    assert await list_longitudes(ranch, "NZ-0", date(2031, 1, 10), date(2031, 1, 10)) == [1, 2]
    for text in "2031-13-01", "0001-01-01", "17", "":
        reply = await ranch.send_request("GET", f"/collars/NZ-0/positions?from={text}")
        assert_problem(reply, 422, "invalid_request", "from")


@pytest.fixture
async def spare(ranch):
    """NZ-0 gets the west fence, is silent for an hour, gets the east fence, and then the returned collar."""
    former, (spare,) = ranch.dev_euis[0], allocate_dev_euis(1)
    await report_position(ranch, former, 1)
    west = await ranch.move_herd(WEST_PADDOCK, paddock_name="=West")
    await report_position(ranch, former, 2)
    await ranch.acknowledge_edit(west, [former])
    await report_position(ranch, former, 3)
    east = await ranch.move_herd(EAST_PADDOCK, paddock_name="East")
    await report_position(ranch, former, 4, after_s=HOUR_S)
    await ranch.acknowledge_edit(east, [former])
    await report_position(ranch, former, 5)
    await ranch.client.replace_collar(former, CollarReplacement(dev_eui=spare))
    await report_position(ranch, spare, 6)
    return spare


async def test_a_track_has_its_gaps_and_the_fences_that_the_collar_had_confirmed(ranch, spare):
    track = await ranch.client.get_track("NZ-0")
    names = {fence.version: fence.paddock_name for fence in track.fences}
    assert [names.get(item.fence_version) for item in track.items] == [
        *(None, None, "=West", "=West", "East", None)
    ]
    assert [item.follows_gap for item in track.items] == [True, False, False, True, False, False]
    assert (track.gaps[1].started_at, track.gaps[1].ended_at) == (track.items[2].time, track.items[3].time)
    assert len(track.gaps) == 2
    part = await ranch.client.get_track("NZ-0", track.items[2].time, track.items[3].time)
    [fence] = part.fences
    assert (fence.paddock_name, fence.started_at) == ("=West", track.items[2].time)
    assert [item.fence_version for item in part.items] == [fence.version] * 2
    reply = await ranch.send_request("GET", f"/collars/{spare}/positions?by_animal=true")
    assert len(reply.json["items"]) == 6


async def test_the_exported_files_do_not_join_positions_across_a_gap(ranch, spare, run_as_farmer, tmp_path):
    for suffix in "geojson", "gpx", "csv":
        await run_as_farmer(f"tracks export NZ-0 track.{suffix}")
    features = json.loads((tmp_path / "track.geojson").read_text())["features"]
    assert [(each["properties"]["kind"], each["geometry"]["type"]) for each in features] == [
        *[("track", "LineString")] * 2,
        ("track", "Point"),
        *[("fence", "Polygon")] * 2,
    ]
    segments = ElementTree.parse(tmp_path / "track.gpx").findall("{*}trk/{*}trkseg")
    assert [[float(point.get("lon")) for point in each] for each in segments] == [[1, 2, 3], [4, 5], [6]]
    rows = list(csv.DictReader((tmp_path / "track.csv").read_text("utf-8-sig").splitlines()))
    assert [row["paddock_name"] for row in rows] == ["", "", "'=West", "'=West", "East", ""]
    assert (await run_as_farmer("tracks show NZ-0")).count("no position until") == 2
    assert "must end in one of" in await run_as_farmer("tracks export NZ-0 track.kml", 2)


async def test_the_command_confirms_a_shorter_retention(ranch, run_command, server):
    options = f"--url {server.url} --token {ADMIN_TOKEN} --ranch {ranch.id}"
    assert "confirm with --yes" in await run_command(f"tracks retention 7 {options}", 2)
    assert "30 days" in await run_command(f"tracks retention {options}")
    assert "7 days" in await run_command(f"tracks retention 7 --yes {options}")


async def test_a_stolen_collar_has_a_track_that_is_not_that_of_its_animal(ranch):
    cow = ranch.dev_euis[0]
    await report_position(ranch, cow, 1)
    await ranch.client.set_stolen(cow, True)
    await report_position(ranch, cow, 2)
    assert [await list_longitudes(ranch, name) for name in (cow.lower(), "NZ-0")] == [[1, 2], [1]]
    assert [round(cell.longitude) for cell in (await ranch.client.land.get_grazing_map()).items] == [1]
