"""Whole plans, transit moves, and the review of a change."""

import pytest
from shapely.geometry import shape

from cuesta.api import edits as edit_routes
from cuesta.storage.delivery.changes import load_ranch
from tests.support.api import FLEET_KEY, HERD_ID, ConstantLiveView, allocate_dev_euis
from tests.support.plans import PADDOCKS, list_names
from tests.support.shapes import convert_offset

PLAN_PATH = f"/herds/{HERD_ID}/plan"


def build_road(east_m):
    line = [convert_offset(east_m, north_m) for north_m in (-500, 500)]
    return {"name": "Road", "geometry": {"type": "LineString", "coordinates": line}}


def build_plan(farmer, paddocks):
    return {
        "moves": [
            {"paddock_id": paddock, "activate_at": farmer.get_time(day).isoformat()}
            for day, paddock in enumerate(paddocks, 1)
        ]
    }


async def test_the_response_to_a_plan_is_not_the_plan_of_a_later_request(farmer, monkeypatch):
    async def save_other_plan(*_):
        """The first request calls this between its commit and its response."""
        monkeypatch.undo()
        await farmer.send("PUT", PLAN_PATH, build_plan(farmer, "CD"))

    monkeypatch.setattr(ConstantLiveView, "wait_for_version", save_other_plan)
    saved = await farmer.send("PUT", PLAN_PATH, build_plan(farmer, "B"))
    assert (list_names(saved["moves"]), await farmer.get_herd_plan()) == (["B"], ["A", "C", "D"])
    await farmer.send("PUT", PLAN_PATH, saved, refusal="stale_version")


async def test_the_dry_run_of_a_plan_returns_the_proposed_moves(farmer):
    review = await farmer.send("PUT", PLAN_PATH, build_plan(farmer, "BC"), dry_run="true")
    assert (list_names(review["moves"]), await farmer.get_herd_plan()) == (["B", "C"], ["A"])


async def test_a_plan_is_read_edited_and_saved_whole(farmer):
    moves = [await farmer.move(paddock, day=day) for day, paddock in enumerate("BCD", 1)]
    await farmer.deliver()
    plan = await farmer.get(PLAN_PATH)
    assert plan["stored_until"] == moves[0]["activate_at"]
    plan["moves"][0]["activate_at"] = farmer.get_time(1.5).isoformat()
    del plan["moves"][2]

    saved = await farmer.send("PUT", PLAN_PATH, plan)
    changes = saved["changes"]
    assert (list_names(changes["added_moves"]), list_names(changes["dropped_moves"])) == (["B"], ["B", "D"])
    assert saved["moves"][1]["id"] == moves[1]["id"]
    assert (await farmer.get_herd())["may_still_switch_count"] == 3
    await farmer.send("PUT", PLAN_PATH, plan, refusal="stale_version")
    for day, expected in [(0.5, "A"), (1, "A"), (1.5, "B")]:
        farmer.set_day(day)
        assert await farmer.deliver() == [expected] * 3
    await farmer.post(f"/changes/{changes['id']}/undo")
    assert await farmer.get_herd_plan() == ["B", "C", "D"]


@pytest.mark.parametrize("change", [{"urgent": True}, {"paddock_name": "Renamed"}, {"paddock_name": None}])
async def test_a_plan_changes_only_the_urgency_or_name_of_a_move(farmer, change):
    original = await farmer.move("B", day=1)
    move = {"id": original["id"], "activate_at": original["activate_at"]}
    [saved] = (await farmer.send("PUT", PLAN_PATH, {"moves": [move | change]}))["moves"]
    expected = {name: original[name] for name in ("urgent", "paddock_name", "geometry")} | change
    assert {name: saved[name] for name in expected} == expected
    assert saved["version"] > original["version"]
    changes = await load_ranch(farmer.ranch.database, farmer.ranch.id, FLEET_KEY, 0)
    assignments = {(each.assignments[-1].version, each.assignments[-1].urgent) for each in changes.collars}
    assert assignments == {(saved["version"], expected["urgent"])}
    [kept] = (await farmer.send("PUT", PLAN_PATH, {"moves": [move | {"id": saved["id"]}]}))["moves"]
    assert kept["id"] == saved["id"]


@pytest.mark.parametrize(("days", "code"), [((1, 1), "duplicate_move_time"), ((0, 1), "activation_in_past")])
async def test_a_plan_needs_distinct_future_times(farmer, days, code):
    moves = [{"paddock_id": "B", "activate_at": farmer.get_time(day).isoformat()} for day in days]
    await farmer.send("PUT", PLAN_PATH, {"moves": moves}, refusal=code)


@pytest.mark.parametrize(("back_fence", "expected_ha"), [(True, [1, 1, 1, 1]), (False, [1, 2, 3, 4])])
async def test_strips_have_equal_areas_and_advance_towards_the_bearing(farmer, back_fence, expected_ha):
    request = {"count": 4, "bearing_deg": 90, "back_fence": back_fence}
    strips = (await farmer.post("/paddocks/A/strips", request))["strips"]
    assert [strip["area_ha"] for strip in strips] == pytest.approx(expected_ha, abs=0.03)
    longitudes = [shape(strip["geometry"]).centroid.x for strip in strips]
    assert longitudes == sorted(set(longitudes))


async def test_a_move_that_replaces_another_says_so(farmer):
    replaced = await farmer.move("B", day=1)
    for path in ("/edits/dry-run", "/edits"):
        edit = await farmer.move("C", day=1, path=path, scheduled_moves="keep")
        assert "drops_moves" in [warning["code"] for warning in edit["warnings"]]
        assert [move["edit_id"] for move in edit["changes"]["dropped_moves"]] == [replaced["id"]]


async def test_cancelling_a_transits_destination_restores_the_original_paddock(farmer):
    move = await farmer.move("B", day=1, path="/transit-moves")
    assert await farmer.deliver() == ["other"] * 3
    await farmer.cancel(move["destination"])
    assert await farmer.deliver() == ["A"] * 3


async def test_a_planned_transit_starts_from_the_preceding_paddock_at_its_own_time(farmer):
    preceding = await farmer.move("C", day=4)
    move = await farmer.move("D", day=5, path="/transit-moves", scheduled_moves="keep")
    corridor = shape(move["transit"]["geometry"])
    assert [name for name, each in PADDOCKS.items() if corridor.intersects(shape(each))] == ["C", "D"]
    assert await farmer.get_herd_plan() == ["A", "C", "other", "D"]
    cancellation = await farmer.cancel(preceding)
    assert [each["kind"] for each in cancellation["changes"]["dropped_moves"]] == ["fence", "transit"]


async def test_cancelling_a_transit_fence_drops_only_its_own_destination(farmer):
    await farmer.move("C", day=4)
    move = await farmer.move("D", day=5, path="/transit-moves")
    inserted = await farmer.move("D", day=4.99, scheduled_moves="keep")
    await farmer.cancel(move["transit"])
    assert [each["id"] for each in (await farmer.get(PLAN_PATH))["moves"][1:]] == [inserted["id"]]


async def test_a_transit_across_a_hazard_requires_confirmation(farmer):
    await farmer.send("PUT", "/hazards/road", build_road(250))
    await farmer.move("B", day=1, path="/transit-moves", refusal="transit_crosses_hazard")
    await farmer.move("B", day=1, path="/transit-moves", confirm_hazard_crossing=True)


async def test_a_new_hazard_names_the_moves_that_it_meets(farmer):
    move = await farmer.move("B", day=1)
    hazard = await farmer.send("PUT", "/hazards/road", build_road(400))
    events = [each for each in (await farmer.get("/events"))["items"] if each["type"] == "hazard_conflict"]
    assert [each["edit_id"] for each in events] == [move["id"]]
    assert list_names(hazard["conflicting_moves"]) == ["B"]


async def test_a_paddock_that_is_reshaped_after_the_review_is_not_sent(farmer):
    preview = await farmer.move("B", path="/edits/dry-run")
    await farmer.send("PUT", "/paddocks/B", {"name": "B", "geometry": PADDOCKS["C"]})
    await farmer.move("B", query={"expected_changes": preview["changes"]["digest"]}, refusal="plan_changed")


async def test_saving_a_paddock_does_not_overwrite_a_reshape(farmer):
    loaded = await farmer.get("/paddocks/B")
    request = {"name": "Renamed", "geometry": loaded["geometry"], "expected_revision": loaded["revision"]}
    await farmer.send("PUT", "/paddocks/B", request | {"geometry": PADDOCKS["C"]})
    await farmer.send("PUT", "/paddocks/B", request, refusal="feature_changed")


async def test_rows_grow_with_the_moves_and_not_with_moves_times_collars(farmer):
    async def count_rows():
        database = farmer.ranch.database
        tables = await database.fetch("SELECT relname FROM pg_stat_user_tables")
        return sum([(await database.fetch(f"SELECT count(*) FROM {table}"))[0][0] for [table] in tables])

    registrations = [{"dev_eui": dev_eui, "herd_id": HERD_ID} for dev_eui in allocate_dev_euis(110)]
    await farmer.post("/collars", {"collars": registrations[10:]})
    row_count = await count_rows()
    for day in range(10, 40):
        await farmer.move("B", day=day)
    for registration in registrations[:10]:
        await farmer.post("/collars", {"collars": [registration]})
        await farmer.move("C", scheduled_moves="keep")
    assert await count_rows() - row_count < 510  # A row for each move and collar would give over 4,000.


async def test_a_transit_is_built_again_if_a_new_plan_has_no_fence_at_its_start(farmer, monkeypatch):
    prepare_transit_move = edit_routes.prepare_transit_move

    async def prepare_before_other_edits(*arguments):
        monkeypatch.undo()
        prepared = await prepare_transit_move(*arguments)
        await farmer.move(None, day=1.5)
        await farmer.move("D", day=1.99)
        return prepared

    await farmer.move("B", day=1)
    monkeypatch.setattr(edit_routes, "prepare_transit_move", prepare_before_other_edits)
    move = await farmer.move("C", day=2, path="/transit-moves")
    assert move["transit"]["activate_at"] > farmer.get_time(1.99).isoformat()


@pytest.mark.parametrize(("day", "expected_fence"), [(2, "other"), (3, "A")])
async def test_a_due_transit_fence_lasts_until_its_postponed_destination(farmer, day, expected_fence):
    await farmer.move("B", day=1, path="/transit-moves")
    for paddock, move_day in [("B", 2), ("C", day)]:
        moves = [{"paddock_id": paddock, "activate_at": farmer.get_time(move_day).isoformat()}]
        await farmer.send("PUT", "/herds/heifers/plan", {"moves": moves})
    await farmer.move("D", day=4)
    assert await farmer.get_herd_plan() == [expected_fence, "C", "D"]
