"""The warnings of a fence that leaves the ranch's boundary, or that overlaps another herd's."""

import json
from datetime import UTC, datetime

import pytest

from cuesta.schema.collars import CollarRegistration
from cuesta.schema.edits import EditRequest
from cuesta.schema.features import FeatureRequest
from tests.support.api import (
    EAST_PADDOCK,
    HERD_ID,
    WEST_PADDOCK,
    allocate_dev_euis,
    assert_problem,
    collect_items,
)
from tests.support.paddock_files import make_geojson, make_kml, make_placemark
from tests.support.shapes import convert_offset, make_polygon, make_rectangle

LAND_CODES = ("leaves_boundary", "overlaps_herd", "overlaps_other_ranch")


def make_area(*bounds, **options):
    return make_polygon(make_rectangle(*bounds), **options)


def list_codes(result):
    return [warning.code for warning in result.warnings if warning.code in LAND_CODES]


def get_day(ranch, day_offset):
    return datetime.fromtimestamp(ranch.now // 3600 * 3600 + day_offset * 86_400, UTC)


async def save_parcel(ranch, name, geometry):
    return await ranch.client.put_feature("boundary", name, FeatureRequest(name=name, geometry=geometry))


async def preview_move(ranch, geometry, **fields):
    return await ranch.client.preview_edit(EditRequest(herd_id=HERD_ID, geometry=geometry, **fields))


async def test_a_fence_may_span_parcels_and_follow_their_edge(ranch):
    await save_parcel(ranch, "west", make_area(0, 0, 99, 197))
    await save_parcel(ranch, "east", make_area(101, 0, 200, 200))
    assert list_codes(await ranch.move_herd(WEST_PADDOCK)) == []
    edit = await ranch.move_herd(make_area(0, 0, 240, 200))
    [warning] = [each for each in edit.warnings if each.code == "leaves_boundary"]
    assert (warning.severity, warning.herd_id) == ("caution", HERD_ID)
    assert convert_offset(205, 0)[0] < warning.locations[0][0] < convert_offset(240, 0)[0]
    assert list_codes(await ranch.client.get_herd(HERD_ID)) == ["leaves_boundary"]


async def test_a_fence_around_an_enclave_leaves_the_boundary_unless_it_excludes_it(ranch):
    rings = make_rectangle(0, 0, 200, 200), make_rectangle(80, 80, 120, 120)
    await save_parcel(ranch, "all", make_polygon(*rings))
    assert list_codes(await preview_move(ranch, WEST_PADDOCK)) == ["leaves_boundary"]
    assert list_codes(await preview_move(ranch, make_polygon(*rings))) == []


async def test_a_change_of_the_boundary_warns_of_the_fences_that_then_leave_it(ranch):
    await ranch.move_herd(WEST_PADDOCK)
    assert list_codes(await save_parcel(ranch, "west", make_area(0, 0, 100, 200))) == ["leaves_boundary"]
    assert list_codes(await save_parcel(ranch, "east", make_area(100, 0, 200, 200))) == []
    assert list_codes(await ranch.client.delete_feature("boundary", "west")) == ["leaves_boundary"]
    assert list_codes(await ranch.client.delete_feature("boundary", "east")) == []
    assert list_codes(await ranch.client.get_herd(HERD_ID)) == []


async def test_a_boundary_must_be_a_polygon(ranch):
    body = {"name": "Gate", "geometry": {"type": "Point", "coordinates": [10, 10]}}
    reply = await ranch.send_request("PUT", "/boundaries/gate", body)
    assert_problem(reply, 422, "wrong_geometry_type", "must be Polygon")


async def test_a_boundary_is_imported_and_exported_by_the_commands(ranch, run_as_farmer, tmp_path):
    (tmp_path / "parcels.json").write_bytes(make_geojson({"West": WEST_PADDOCK, "East": EAST_PADDOCK}))
    await run_as_farmer("boundaries import parcels.json --yes")
    assert sorted(each["name"] for each in await run_as_farmer("boundaries list --json")) == ["East", "West"]
    await run_as_farmer("boundaries export saved.kml")
    result = await ranch.client.import_paddocks("saved.kml", (tmp_path / "saved.kml").read_bytes())
    assert {(each.kind, each.status) for each in result.features} == {("boundary", "unchanged")}
    assert await collect_items(ranch.client.list_features("paddock")) == []


async def test_an_imported_boundary_keeps_more_corners_than_a_fence(ranch):
    ring = [convert_offset(10 * index, 5 * (index % 2)) for index in range(100)] + [convert_offset(0, 500)]
    content = make_kml(make_placemark("Farm", [*ring, ring[0]]))
    [parcel] = (await ranch.client.import_paddocks("farm.kml", content, boundaries="1")).features
    assert (parcel.kind, parcel.status, len(parcel.geometry["coordinates"][0])) == ("boundary", "new", 102)


async def test_the_warning_of_another_ranch_has_none_of_its_data(ranch, other_ranch):
    await other_ranch.client.rename_herd(HERD_ID, "secret-herd")
    request = EditRequest(herd_id="secret-herd", geometry=WEST_PADDOCK, paddock_name="secret-paddock")
    await other_ranch.client.save_edit(request)
    reply = await ranch.send_request(
        "POST", "/edits", {"herd_id": HERD_ID, "geometry": make_area(150, 0, 400, 200)}
    )
    [warning] = [each for each in reply.json["warnings"] if each["code"] in LAND_CODES]
    assert (warning["code"], warning["severity"]) == ("overlaps_other_ranch", "caution")
    assert (warning["parameters"], warning["locations"], warning["dev_euis"]) == ({}, [], [])
    assert "secret" not in reply.text
    assert json.dumps(other_ranch.id) not in reply.text


@pytest.mark.parametrize(
    ("bounds", "is_overlapping"),
    [
        ((200, 0, 400, 200), False),
        ((197, 0, 400, 200), False),
        ((190, 0, 400, 200), True),
        ((10, 10, 50, 50), True),
        ((70, 70, 130, 130), False),
        ((-100, -100, 300, 300), True),
    ],
)
@pytest.mark.parametrize("origin", [(172.6, -43.5), (179.9995, -16.8), (-58.0, -34.0)])
async def test_only_shared_land_is_an_overlap(ranch, other_ranch, bounds, is_overlapping, origin):
    rings = make_rectangle(0, 0, 200, 200), make_rectangle(60, 60, 140, 140)
    await other_ranch.move_herd(make_polygon(*rings, origin=origin))
    preview = await preview_move(ranch, make_area(*bounds, origin=origin))
    assert list_codes(preview) == ["overlaps_other_ranch"] * is_overlapping


async def test_a_herd_may_follow_another_through_a_paddock(ranch):
    await ranch.admin.register_collars([CollarRegistration(dev_eui=allocate_dev_euis(1)[0], herd_id="bulls")])
    await ranch.client.save_edit(EditRequest(herd_id="bulls", geometry=WEST_PADDOCK))
    await ranch.client.save_edit(
        EditRequest(herd_id="bulls", geometry=EAST_PADDOCK, activate_at=get_day(ranch, 2))
    )
    assert list_codes(await preview_move(ranch, WEST_PADDOCK, activate_at=get_day(ranch, 2))) == []
    preview = await preview_move(ranch, WEST_PADDOCK, activate_at=get_day(ranch, 1))
    [warning] = [each for each in preview.warnings if each.code in LAND_CODES]
    assert (warning.code, warning.parameters) == ("overlaps_herd", {"other_herd_id": "bulls"})
    assert warning.moves[0].activate_at == get_day(ranch, 1)
    await ranch.move_herd(WEST_PADDOCK, activate_at=get_day(ranch, 2))
    assert list_codes(await preview_move(ranch, EAST_PADDOCK, scheduled_moves="keep")) == []
    assert list_codes(await preview_move(ranch, EAST_PADDOCK, scheduled_moves="cancel")) == ["overlaps_herd"]


async def test_a_pen_overlaps_other_herds_but_not_its_own(ranch, other_ranch):
    await ranch.move_herd(WEST_PADDOCK)
    await other_ranch.move_herd(EAST_PADDOCK)
    for geometry, expected in (WEST_PADDOCK, []), (EAST_PADDOCK, ["overlaps_other_ranch"]):
        request = EditRequest(dev_euis=ranch.dev_euis[:1], geometry=geometry)
        assert list_codes(await ranch.client.preview_edit(request)) == expected


async def test_the_index_follows_releases_undos_and_empty_herds(ranch, other_ranch):
    async def is_overlapping():
        return bool(list_codes(await preview_move(ranch, WEST_PADDOCK)))

    await other_ranch.move_herd(WEST_PADDOCK)
    for path, expected in ("/release", False), ("/release/undo", True):
        assert (await other_ranch.send_request("POST", path)).status == 201
        assert await is_overlapping() == expected
    await other_ranch.move_herd(EAST_PADDOCK)
    assert not await is_overlapping()
    assert (await other_ranch.send_request("POST", f"/herds/{HERD_ID}/undo")).status == 201
    assert await is_overlapping()
    for dev_eui in other_ranch.dev_euis:
        await other_ranch.client.retire_collar(dev_eui)
    assert not await is_overlapping()
