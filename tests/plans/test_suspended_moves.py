"""Plans, cancellations and rejoins also apply to the moves that an emergency release has suspended."""

import pytest

from tests.support.api import HERD_ID
from tests.support.plans import list_names

PLAN_PATH = f"/herds/{HERD_ID}/plan"


@pytest.mark.parametrize("undo_time", [None, "during the release", "after the release"])
@pytest.mark.parametrize("operation", ["plan", "cancellation", "rejoin"])
async def test_dropped_move_resumes_only_if_its_drop_is_undone(farmer, collars, operation, undo_time):
    edit = await farmer.move("B", day=1)
    await farmer.move("Pen", collars[:1], scheduled_moves="cancel")
    for _ in range(2):
        await farmer.post("/release")
    *request, dropped_name = {
        "plan": ("PUT", PLAN_PATH, {"moves": []}, "B"),
        "cancellation": ("POST", f"/edits/{edit['id']}/cancel", None, "B"),
        "rejoin": ("POST", "/rejoin", {"dev_euis": collars[:1]}, "Pen"),
    }[operation]
    result = await farmer.send(*request)
    [warning] = [each for each in result["warnings"] if each["code"] == "drops_suspended_moves"]
    assert list_names(warning["moves"]) == [dropped_name]
    assert {*list_names((await farmer.get_herd())["suspended_moves"])} == {"B", "Pen"} - {dropped_name}
    if undo_time == "during the release":
        await farmer.post(f"/herds/{HERD_ID}/undo")
    assert (await farmer.get_herd_plan(), await farmer.deliver()) == ([None], [None] * 3)
    await farmer.post("/release/undo")
    if undo_time == "after the release":
        await farmer.post(f"/changes/{result['changes']['id']}/undo")
    names = {*await farmer.get_herd_plan(), *await farmer.deliver()}
    assert names == {"A", "B", "Pen"} - {None if undo_time else dropped_name}


@pytest.mark.parametrize(("herd_id", "other_id"), [(HERD_ID, "cows"), ("cows", HERD_ID)])
async def test_plan_drops_no_suspended_move_of_the_other_part_of_a_split(farmer, collars, herd_id, other_id):
    await farmer.move("B", day=1)
    await farmer.post("/release")
    await farmer.post("/herds", {"id": "cows", "dev_euis": collars[2:]})
    await farmer.send("PUT", f"/herds/{herd_id}/plan", {"moves": []})
    await farmer.post("/release/undo")
    assert [await farmer.get_herd_plan(each) for each in (herd_id, other_id)] == [["A"], ["A", "B"]]


async def test_plan_keeps_the_suspended_moves_that_it_lists(farmer):
    await farmer.move("B", day=1)
    await farmer.move("C", day=2)
    await farmer.post("/release")
    plan = await farmer.get(PLAN_PATH)
    without_offset = {"activate_at": "0001-01-01T00:00:00", "paddock_name": "B"}
    await farmer.send(
        "PUT", PLAN_PATH, plan | {"suspended_moves": [without_offset]}, refusal="invalid_request"
    )
    await farmer.send("PUT", PLAN_PATH, plan | {"suspended_moves": plan["suspended_moves"][1:]})
    await farmer.send("PUT", PLAN_PATH, plan, refusal="stale_version")
    await farmer.post("/release/undo")
    assert await farmer.get_herd_plan() == ["A", "C"]


async def test_undo_of_a_restored_release_reverts_no_rejoin(farmer, collars):
    await farmer.move("Pen", collars[:2])
    await farmer.post("/release")
    undo = await farmer.post("/release/undo")
    restoration = await farmer.post(f"/changes/{undo['changes']['id']}/undo")
    await farmer.post("/rejoin", {"dev_euis": collars[:1]})
    await farmer.post(f"/changes/{restoration['changes']['id']}/undo")
    assert await farmer.deliver() == ["A", "Pen", "A"]


async def test_undo_suspends_a_move_in_a_later_release_for_its_herd_alone(farmer, collars):
    edit = await farmer.move("B", day=1)
    await farmer.post("/release")
    cancellation = await farmer.cancel(edit)
    await farmer.post("/release/undo")
    await farmer.post("/release")
    await farmer.post("/herds", {"id": "cows", "dev_euis": collars[2:]})
    await farmer.post(f"/changes/{cancellation['changes']['id']}/undo")
    assert await farmer.get_herd_plan() == [None]
    await farmer.post("/release/undo")
    assert [await farmer.get_herd_plan(each) for each in (HERD_ID, "cows")] == [["A", "B"], ["A"]]


async def test_restored_release_suspends_the_present_plan_and_raises_an_event(farmer, collars):
    edit = await farmer.move("B", day=1)
    await farmer.move("Pen", collars[:1], scheduled_moves="cancel")
    await farmer.post("/release")
    undo = await farmer.post("/release/undo")
    await farmer.cancel(edit)
    await farmer.post("/rejoin", {"dev_euis": collars[:1]})
    await farmer.move("C", day=2)
    await farmer.post(f"/changes/{undo['changes']['id']}/undo")
    assert await farmer.get_herd_plan() == [None]
    assert [each["type"] for each in (await farmer.get("/events"))["items"]].count("ranch_released") == 2
    await farmer.post("/release/undo")
    assert (await farmer.get_herd_plan(), await farmer.deliver()) == (["A", "C"], ["A"] * 3)


async def test_undo_of_a_copy_of_the_releases_undo_releases_only_its_herd(farmer, collars):
    await farmer.post("/release")
    await farmer.post("/release/undo")
    await farmer.post("/herds", {"id": "cows", "dev_euis": collars[2:]})
    await farmer.undo((await farmer.get_herd("cows"))["current_edit"])
    assert (await farmer.get("/release"))["herd_ids"] == ["cows"]


@pytest.mark.parametrize("collection", ["edits", "changes"])
async def test_restored_release_includes_only_the_herds_split_since_its_undo(farmer, collars, collection):
    await farmer.post("/release")
    await farmer.post("/herds", {"id": "cows", "dev_euis": collars[2:]})
    undo = await farmer.post(f"/herds/{HERD_ID}/undo")
    await farmer.post("/release/undo")
    await farmer.post("/herds", {"id": "calves", "dev_euis": collars[:1]})
    await farmer.post("/herds", {"id": "old-cows", "dev_euis": collars[2:]})
    await farmer.post(f"/{collection}/{undo['id'] if collection == 'edits' else undo['changes']['id']}/undo")
    assert (await farmer.get("/release"))["herd_ids"] == ["calves", HERD_ID]
    assert await farmer.deliver() == [None, None, "A"]


async def test_undo_of_its_edit_drops_a_suspended_move(farmer):
    edit = await farmer.move("B", day=1)
    await farmer.post("/release")
    await farmer.undo(edit)
    assert (await farmer.get_herd())["suspended_moves"] == []


@pytest.mark.parametrize("redo_time", [None, "during the release", "after the release"])
@pytest.mark.parametrize("replaced_names", [[], ["B"]])
@pytest.mark.parametrize("is_individual", [False, True])
async def test_undo_of_a_suspended_move_suspends_the_one_that_it_replaced(
    farmer, collars, is_individual, replaced_names, redo_time
):
    for name in [*replaced_names, "C"]:
        edit = await farmer.move(name, collars if is_individual else HERD_ID, day=1)
    await farmer.post("/release")
    undo = await farmer.post(f"/changes/{edit['changes']['id']}/undo")
    [warning] = [each for each in undo["warnings"] if each["code"] == "drops_suspended_moves"]
    assert list_names(warning["moves"]) == ["C"]
    assert list_names((await farmer.get_herd())["suspended_moves"]) == replaced_names
    await farmer.undo(edit, refusal="superseded")
    if redo_time == "during the release":
        await farmer.post(f"/changes/{undo['changes']['id']}/undo")
    assert (await farmer.get(f"/collars/{collars[0]}/plan"))["moves"] == []
    assert await farmer.deliver() == [None] * 3
    await farmer.post("/release/undo")
    if redo_time == "after the release":
        await farmer.post(f"/changes/{undo['changes']['id']}/undo")
    moves = (await farmer.get(f"/collars/{collars[0]}/plan"))["moves"]
    assert list_names(move["edit"] for move in moves) == (["C"] if redo_time else replaced_names)


async def test_undo_of_a_suspended_pen_returns_to_the_earlier_one(farmer, collars):
    first = await farmer.move("Pen", collars[:1])
    second = await farmer.move("D", collars[:2])
    await farmer.post("/release")
    await farmer.undo(first, refusal="superseded")
    await farmer.undo(second)
    assert await farmer.deliver() == [None] * 3
    await farmer.post("/release/undo")
    assert await farmer.deliver() == ["Pen", "A", "A"]


@pytest.mark.parametrize("is_copy", [False, True])
async def test_undo_of_a_suspended_move_leaves_the_other_part_of_a_split(farmer, collars, is_copy):
    await farmer.move("B", day=1)
    edit = await farmer.move("C", day=1)
    if not is_copy:
        await farmer.post("/release")
    await farmer.post("/herds", {"id": "cows", "dev_euis": collars[2:]})
    if is_copy:
        [edit] = (await farmer.get_herd("cows"))["scheduled_edits"]
    await farmer.post("/release")
    await farmer.undo(edit)
    await farmer.post("/release/undo")
    herd_ids = ["cows", HERD_ID] if is_copy else [HERD_ID, "cows"]
    assert [await farmer.get_herd_plan(each) for each in herd_ids] == [["A", "B"], ["A", "C"]]


async def test_no_undo_drops_the_origin_of_a_suspended_transit_fence(farmer):
    edit = await farmer.move("B", day=1)
    await farmer.move("C", day=2, path="/transit-moves")
    await farmer.post("/release")
    await farmer.undo(edit, refusal="superseded")
