"""The risks of collars that hold fences or moves which their plans do not have."""

import pytest

from cuesta.protocol.report import HandoverState
from cuesta.schema.collars import CollarRegistration, CollarTransfer
from cuesta.storage.delivery.changes import load_ranch
from cuesta.storage.maintenance.retention import prune_history
from cuesta.storage.notifications.off_plan_collars import announce_off_plan_collars, poll_lagging_collars
from tests.support.api import FLEET_KEY, HERD_ID
from tests.support.risks import deliver_plan, list_codes, list_marks, save_plan, save_road
from tests.support.shapes import make_polygon, make_rectangle

pytestmark = pytest.mark.usefixtures("prepare_ranch")

ROAD_BETWEEN_B_AND_C = (550, -100), (550, 300)


def list_routes(result):
    """Return the severity and the paddock of each move that has the warning `hazard_on_route`."""
    warnings = [each for each in result["warnings"] if each["code"] == "hazard_on_route"]
    return {(each["severity"], move["paddock_name"]) for each in warnings for move in each["moves"]}


async def count_announced_collars(farmer):
    """Run the periodic check twice, and return the `collar_count` of each event `collars_off_plan`."""
    ranch = farmer.ranch
    for _ in range(2):
        lagging = await poll_lagging_collars(ranch.database, {ranch.id: ranch.now}, {ranch.id: None})
        for herd_ids in lagging.values():
            await announce_off_plan_collars(ranch.database, ranch.id, herd_ids, ranch.now)
    events = (await farmer.get("/events"))["items"]
    return [event["details"]["collar_count"] for event in events if event["type"] == "collars_off_plan"]


@pytest.mark.parametrize(("is_cancelled", "expected"), [(True, [1]), (False, [])])
async def test_event_precedes_a_dropped_move_that_a_lagging_collar_may_store(
    farmer, collars, is_cancelled, expected
):
    edit = await farmer.move("AB", day=1)
    if is_cancelled:
        await farmer.cancel(edit)
    await farmer.deliver(silent=collars[:1], round_count=1)
    farmer.set_day(0.9)
    assert await count_announced_collars(farmer) == []
    farmer.set_day(0.99)
    assert await count_announced_collars(farmer) == expected


async def test_route_from_a_dropped_move_into_the_next_one_is_assessed(farmer):
    plan = await save_plan(farmer, ["C", "AB"])
    await farmer.cancel(plan["moves"][0])
    assert list_routes(await save_road(farmer, *ROAD_BETWEEN_B_AND_C)) == {("note", "A"), ("note", "AB")}
    await deliver_plan(farmer)
    assert list_codes(await farmer.get_herd()) == []


async def test_stored_move_is_assessed_from_the_fence_that_preceded_it_then(farmer):
    await farmer.move("D", day=3)
    for paddock, day in [("AB", 1), ("C", 2)]:
        await farmer.move(paddock, day=day, scheduled_moves="keep")
    assert list_routes(await save_road(farmer, *ROAD_BETWEEN_B_AND_C)) == {("danger", "C"), ("note", "D")}


async def test_dropped_move_is_assessed_from_the_pending_move_before_it(farmer):
    await farmer.move(None)
    await deliver_plan(farmer)
    plan = await save_plan(farmer, ["C", "B"])
    await farmer.cancel(plan["moves"][1])
    assert list_routes(await save_road(farmer, *ROAD_BETWEEN_B_AND_C)) == {("note", None), ("note", "C")}


async def test_herd_is_marked_when_a_lagging_collar_is_about_to_skip_a_move(farmer, collars):
    await save_road(farmer, *ROAD_BETWEEN_B_AND_C)
    await farmer.move(None)
    assert list_routes(await farmer.move("C", day=1)) == {("note", "C")}
    await farmer.deliver(silent=collars[:1])
    farmer.set_day(0.99)
    warnings = (await farmer.get_herd())["warnings"]
    dangers = {each["code"]: each["dev_euis"] for each in warnings if each["severity"] == "danger"}
    assert dangers == {"hazard_on_route": collars[:1], "no_handover": collars[:1]}
    assert await count_announced_collars(farmer) == [1]


async def test_imminent_moves_between_adjoining_paddocks_have_no_warnings(farmer):
    await farmer.move("AB")
    assert list_codes(await farmer.move("B", day=0.01)) == list_codes(await farmer.get_herd()) == []


async def test_open_fence_causes_no_warning_while_handovers_lead_on_from_it(farmer):
    geometry = make_polygon(make_rectangle(500, 0, 600, 200))
    await farmer.send("PUT", "/paddocks/BC", {"name": "BC", "geometry": geometry})
    await farmer.move("AB")
    await deliver_plan(farmer, handover=HandoverState.OPEN)
    assert list_codes(await farmer.move("B")) == list_codes(await farmer.move("BC", day=0.01)) == []


async def test_route_of_a_straggler_into_a_distant_move_is_assessed(farmer):
    await farmer.move("AB")
    await farmer.move("C", day=1)
    await deliver_plan(farmer, handover=HandoverState.OPEN)
    assert list_routes(await save_road(farmer, (250, 0), (250, 200))) == {("danger", "C")}
    await deliver_plan(farmer, (290, 100))
    assert await list_marks(farmer) == [["unfenced_walk"]]


async def test_redraw_warns_of_a_fence_that_the_animal_can_have_entered_since_its_report(farmer):
    await farmer.move(None)
    await deliver_plan(farmer)
    await farmer.move("AB")
    await save_road(farmer, (250, 190), (290, 190))
    body = {"herd_id": HERD_ID, "geometry": make_polygon(make_rectangle(200, 0, 300, 120))}
    assert "hazard_in_open_fence" in list_codes(await farmer.post("/edits", body))


async def test_cancelled_move_can_be_open_after_a_later_move_was_stored(farmer):
    edit = await farmer.move("AB", day=1)
    await deliver_plan(farmer)
    await farmer.cancel(edit)
    await farmer.move("B")
    await farmer.move("B", handover=False)
    await farmer.move(None, day=3)
    await save_road(farmer, (250, 50), (250, 150))
    farmer.set_day(1.5)
    for _ in range(2):
        await deliver_plan(farmer, handover=HandoverState.STRAGGLING)
    assert "hazard_in_open_fence" in list_codes(await farmer.get_herd())


async def test_redraw_around_the_animals_warns_of_the_road_in_the_fence_that_stays_open(farmer):
    await save_road(farmer, (50, 190), (150, 190))
    body = {"herd_id": HERD_ID, "geometry": make_polygon(make_rectangle(0, 0, 200, 105))}
    [warning] = (await farmer.post("/edits", body))["warnings"]
    assert (warning["code"], warning["severity"]) == ("hazard_in_open_fence", "caution")


async def test_reissued_move_hands_over_from_the_stored_move_after_it(farmer):
    await save_plan(farmer, ["AB", "B"])
    await farmer.move("A", scheduled_moves="keep")
    [record, *_] = (await load_ranch(farmer.ranch.database, farmer.ranch.id, FLEET_KEY)).collars
    _, first, second = record.assignments
    assert second.fence.fingerprint in first.predecessors


async def test_reissues_of_one_move_hide_no_later_dropped_move(farmer):
    plan = await save_plan(farmer, ["AB", "A"] * 9)
    await farmer.cancel(plan["moves"][-1])
    await farmer.move("A", scheduled_moves="keep")
    assert (await farmer.get_herd())["may_still_switch_count"] == 3


async def test_move_that_was_stored_before_a_transfer_marks_the_new_herd(farmer, neighbour, collars):
    await farmer.move("AB", day=1)
    await deliver_plan(farmer)
    await neighbour.move("A")
    await save_road(neighbour, (250, 50), (250, 150))
    transfer = CollarTransfer(ranch_id=neighbour.ranch.id, herd_id=HERD_ID)
    collar = await farmer.ranch.admin.transfer_collar(collars[0], transfer)
    expected = ["hazard_in_open_fence", "no_handover", "may_still_switch"]
    assert [warning.code for warning in collar.warnings] == expected
    await prune_history(farmer.ranch.database, 0, farmer.ranch.now + 60)
    assert list_codes(await neighbour.get_herd()) == expected
    await neighbour.deliver()
    assert list_codes(await neighbour.get_herd()) == []


async def test_returning_collar_is_warned_of_a_road_in_the_fence_that_it_kept(farmer, collars):
    await farmer.send("DELETE", f"/collars/{collars[0]}")
    await farmer.move("C")
    await save_road(farmer, (50, 50), (50, 150))
    result = await farmer.ranch.admin.register_collars(
        [CollarRegistration(dev_eui=collars[0], herd_id=HERD_ID)]
    )
    assert "hazard_in_open_fence" in [warning.code for warning in result.warnings]
