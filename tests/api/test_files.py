"""A map import saves what was previewed, and exports can be read back."""

import csv
import io
import json
import random

import pytest

from cuesta.client.api import CuestaClient
from cuesta.schema.collars import CollarUpdate
from cuesta.schema.features import Feature, FeatureRequest
from tests.reproductions.support.http_proxy import Proxy
from tests.support.api import EAST_PADDOCK, WEST_PADDOCK, expect_refusal
from tests.support.paddock_files import make_geojson, read_input
from tests.support.shapes import make_polygon, make_rectangle, make_star


async def get_paddocks(ranch):
    return {paddock.name: paddock async for paddock in ranch.client.list_features("paddock")}


async def test_a_simplification_is_saved_only_on_approval_and_as_proposed(ranch):
    detailed = make_polygon(make_star(random.Random(1), 60, 400, variation=0.05))
    content = make_geojson({"West": WEST_PADDOCK, "Río / 2": detailed})
    proposal = await ranch.client.import_paddocks("farm.geojson", content, dry_run=True)
    assert proposal.features[1].simplification.original_corner_count == 60
    assert proposal.features[1].simplification.lost_area_ha > 0
    with expect_refusal(422, "simplification_required"):
        await ranch.client.import_paddocks("farm.geojson", content)
    assert await get_paddocks(ranch) == {}

    await ranch.client.import_paddocks("farm.geojson", content, approve_simplification=True)
    assert (await get_paddocks(ranch))["Río / 2"].geometry == proposal.features[1].geometry


async def test_an_import_overwrites_a_different_paddock_only_on_request(ranch):
    drawn = await ranch.client.put_feature(
        "paddock", "drawn", FeatureRequest(name="A", geometry=WEST_PADDOCK)
    )
    content = make_geojson({"A": EAST_PADDOCK, "B": WEST_PADDOCK})
    with expect_refusal(409, "feature_exists"):
        await ranch.client.import_paddocks("farm.geojson", content)
    assert await get_paddocks(ranch) == {"A": Feature(**dict(drawn))}

    result = await ranch.client.import_paddocks("farm.geojson", content, replace=True)
    assert result.notes == ["A: differs from the saved paddock of that name, which it replaces"]
    paddocks = await get_paddocks(ranch)
    assert (paddocks.keys(), paddocks["A"].id, round(paddocks["A"].area_ha)) == ({"A", "B"}, "drawn", 6)


@pytest.mark.parametrize("file_format", ["geojson", "kml"])
async def test_importing_an_export_changes_nothing(ranch, file_format):
    clockwise = WEST_PADDOCK | {"coordinates": [WEST_PADDOCK["coordinates"][0][::-1]]}
    await ranch.client.put_feature("paddock", "a", FeatureRequest(name="<b>A & B</b>", geometry=clockwise))
    for index, name in enumerate(["Flat", "Flat", "FLAT", "x" * 200]):
        geometry = make_polygon(make_rectangle(0, 0, 500 - 50 * index, 100))
        await ranch.client.put_feature("paddock", f"p{index}", FeatureRequest(name=name, geometry=geometry))
    expected = await get_paddocks(ranch)
    content = await ranch.client.export_paddocks(file_format)
    assert (await ranch.client.import_paddocks(f"farm.{file_format}", content)).notes == []
    assert await get_paddocks(ranch) == expected


async def test_a_renamed_paddock_survives_another_import(ranch):
    content = make_geojson({"North": WEST_PADDOCK})
    [paddock] = (await ranch.client.import_paddocks("farm.geojson", content)).features
    for geometry, expected_names in [(paddock.geometry, {"Calving"}), (EAST_PADDOCK, {"Calving", "North"})]:
        request = FeatureRequest(name="Calving", geometry=geometry)
        renamed = await ranch.client.put_feature("paddock", paddock.id, request)
        await ranch.client.import_paddocks("farm.geojson", content, replace=True)
        paddocks = await get_paddocks(ranch)
        assert (paddocks.keys(), paddocks["Calving"]) == (expected_names, Feature(**dict(renamed)))


async def test_an_unusable_feature_is_left_out_only_on_approval(ranch):
    content = make_geojson({"West": WEST_PADDOCK, "Bad": {"type": "Polygon", "coordinates": [[[0, 91]]]}})
    with expect_refusal(422, "out_of_range"):
        await ranch.client.import_paddocks("farm.geojson", content)
    preview = await ranch.client.import_paddocks("farm.geojson", content, dry_run=True)
    assert [(each.name, each.status) for each in preview.other_features] == [("Bad", "unusable")]
    assert await get_paddocks(ranch) == {}
    assert (
        await ranch.client.import_paddocks("farm.geojson", content, expected_changes=preview.digest)
        == preview
    )
    assert (await get_paddocks(ranch)).keys() == {"West"}


async def test_a_preview_is_not_saved_over_a_later_change(ranch):
    content = make_geojson({"West": WEST_PADDOCK})
    preview = await ranch.client.import_paddocks("farm.geojson", content, dry_run=True)
    drawn = await ranch.client.put_feature("paddock", "a", FeatureRequest(name="West", geometry=EAST_PADDOCK))
    with expect_refusal(409, "import_changed"):
        await ranch.client.import_paddocks("farm.geojson", content, expected_changes=preview.digest)
    assert await get_paddocks(ranch) == {"West": Feature(**dict(drawn))}


async def test_roads_and_troughs_are_offered_saved_and_exported(ranch):
    road = {"type": "LineString", "coordinates": [[172.6, -43.5], [172.7, -43.5]]}
    trough = {"type": "Point", "coordinates": [172.601, -43.499]}
    content = make_geojson({"West": WEST_PADDOCK, "Road": road, "Trough": trough})
    preview = await ranch.client.import_paddocks("farm.geojson", content, dry_run=True)
    offers = [(each.number, each.status, each.suggested_kind) for each in preview.other_features]
    assert offers == [(2, "skipped", "hazard"), (3, "skipped", "water_point")]
    await ranch.client.import_paddocks("farm.geojson", content, skip="1", hazards="2", water_points="3")
    assert await get_paddocks(ranch) == {}
    for kind, geometry in [("hazard", road), ("water_point", trough)]:
        [feature] = json.loads(await ranch.client.export_features(kind, "geojson"))["features"]
        assert (feature["properties"]["kind"], feature["geometry"]) == (kind, geometry)


async def test_an_imported_hazard_names_the_fence_that_it_meets_and_raises_one_event(ranch):
    await ranch.move_herd(WEST_PADDOCK)
    content = make_geojson({"Quarry": WEST_PADDOCK})
    for dry_run in (True, False, False):
        result = await ranch.client.import_paddocks("a.json", content, default_kind="hazard", dry_run=dry_run)
        assert result.notes == ["Quarry: meets a present or scheduled fence of herd 'heifers'"]
    assert [event.type async for event in ranch.client.list_events()].count("hazard_conflict") == 1


@pytest.mark.parametrize("query", ["skip=2", "skip=1&hazards=1", "skip=x", "skip=1-999999999", "dryrun=true"])
async def test_bad_options_save_nothing(ranch, query):
    path = f"/imports/paddocks?filename=farm.gpkg&{query}"
    assert (await ranch.send_request("POST", path, read_input("farm.gpkg"))).status == 422
    assert await get_paddocks(ranch) == {}


async def test_the_status_export_keeps_a_formula_as_text(ranch):
    await ranch.client.update_collar(ranch.dev_euis[0], CollarUpdate(animal_id="=1+1"))
    await ranch.report_contact(ranch.dev_euis[0], offset_m=(0, 0))
    await ranch.acknowledge_edit(await ranch.move_herd(), ranch.dev_euis[:1])
    rows = list(csv.DictReader(io.StringIO((await ranch.client.export_status()).decode("utf-8-sig"))))
    assert [row["status"] for row in rows] == ["synced", "pending", "pending"]
    assert (rows[0]["animal_id"], rows[0]["latitude"]) == ("'=1+1", "-43.5")


@pytest.mark.parametrize("file_format", ["csv", "kml", "geojson"])
async def test_an_export_that_a_proxy_truncated_is_requested_again(ranch, file_format):
    def export_file(client):
        return (
            client.export_status() if file_format == "csv" else client.export_features("paddock", file_format)
        )

    actions = iter(["truncate_response", "forward"])
    with Proxy(ranch.server.url, lambda *_: next(actions)) as proxy:
        async with CuestaClient(proxy.url, ranch.token) as client:
            content = await export_file(client.select_ranch(ranch.id))
        proxy.shutdown()
    assert content == await export_file(ranch.client)
