"""An unfenced animal gets a warning or an event, also if the latest report or collar says nothing."""

import pytest

from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.fence import MAX_PREDECESSOR_COUNT, snap_point
from tests.support.api import HERD_ID, allocate_dev_euis
from tests.support.live_herd import create_live_herd
from tests.support.risks import deliver_plan, list_codes, save_road
from tests.support.shapes import convert_offset, make_polygon, make_rectangle


@pytest.fixture
async def herd(server):
    async with create_live_herd(server, REFERENCE_CAPABILITIES) as herd:
        yield herd


@pytest.mark.parametrize("is_small", [False, True])
async def test_report_without_a_position_does_not_count_as_an_entry(herd, is_small):
    await save_road(herd.farmer, (220, 50), (220, 350))
    await herd.farmer.move("C")
    await herd.deliver()
    if is_small:
        herd.max_report_bytes = 11
    else:
        herd.move_animals(None)
    await herd.deliver(round_count=1)
    assert {"animals_outside", "hazard_on_route"} <= set(list_codes(await herd.farmer.move("B")))


async def test_escape_from_the_previous_fence_does_not_count_as_an_entry(herd):
    herd.move_animals("West")
    await herd.deliver()
    await herd.farmer.move("B", handover=False)
    await herd.deliver()
    assert "animals_outside" in list_codes(await herd.farmer.get_herd())
    assert "animals_outside" in list_codes(await herd.farmer.move("C"))


@pytest.mark.parametrize("day", [None, 1])
@pytest.mark.parametrize("pen_count", [MAX_PREDECESSOR_COUNT, MAX_PREDECESSOR_COUNT + 1])
async def test_move_from_more_fences_than_a_handover_can_name_warns(farmer, pen_count, day):
    dev_euis = allocate_dev_euis(pen_count)
    await farmer.post("/collars", {"collars": [{"dev_eui": each, "herd_id": HERD_ID} for each in dev_euis]})
    for index, dev_eui in enumerate(dev_euis):
        geometry = make_polygon(make_rectangle(0, 200, 200, 300 + 10 * index))
        await farmer.post("/edits", {"dev_euis": [dev_eui], "geometry": geometry})
    await deliver_plan(farmer, (100, 250))
    codes = list_codes(await farmer.move("A", dev_euis, day))
    assert codes == (["no_handover"] if pen_count > MAX_PREDECESSOR_COUNT else [])


async def test_invalid_fix_of_a_contained_animal_causes_no_warning(herd):
    herd.move_animals(None)
    await herd.deliver(round_count=1)
    assert list_codes(await herd.farmer.move("B")) == []


@pytest.mark.parametrize("paddock", ["A", "B"])
async def test_replacement_warns_of_an_animal_that_only_a_handover_holds(herd, paddock):
    await herd.farmer.move("B")
    herd.move_animals(paddock)
    await herd.deliver()
    spares = allocate_dev_euis(1)
    result = await herd.farmer.post(f"/collars/{herd.ranch.dev_euis[0]}/replace", {"dev_eui": spares[0]})
    named = [each["dev_euis"] for each in result["warnings"] if each["code"] == "animals_outside"]
    assert named == ([spares] if paddock == "A" else [])


async def test_replacement_names_the_fence_that_a_reused_collar_still_has(farmer, collars):
    await farmer.move("Pen", collars[:1])
    await farmer.deliver()
    await farmer.send("DELETE", f"/collars/{collars[0]}")
    result = await farmer.post(f"/collars/{collars[1]}/replace", {"dev_eui": collars[0]})
    [group] = result["changes"]["fences"]
    assert [group[side] and group[side]["paddock_name"] for side in ("before", "after")] == ["Pen", "A"]


async def test_warning_of_a_completed_walk_does_not_suppress_the_event_of_a_later_one(herd):
    async def count_events():
        return sum(each["type"] == "animal_unfenced" for each in (await herd.farmer.get("/events"))["items"])

    await herd.farmer.move("Far")
    await herd.deliver()
    assert await count_events() == 0
    herd.move_animals("Far")
    await herd.farmer.post("/release")
    await herd.deliver()
    assert list_codes(await herd.farmer.post("/release/undo")) == []
    herd.move_animals("C")
    await herd.deliver()
    assert await count_events() == 3


@pytest.mark.parametrize("operation", ["redraw", "same fence", "pen"])
async def test_warning_of_a_pending_walk_outlasts_a_later_edit(herd, operation):
    farmer = herd.farmer
    if operation == "redraw":
        await farmer.move("B", day=1)
    assert "unfenced_walk" in list_codes(await farmer.move("Far", day=2))
    await herd.deliver()
    if operation == "pen":
        await farmer.move("West", herd.ranch.dev_euis[:1], until=farmer.get_time(0.5).isoformat())
    else:
        await farmer.move("Redrawn" if operation == "redraw" else "A", scheduled_moves="keep")
    for day in (0.1, 1, 2):
        farmer.set_day(day)
        herd.move_animals("B" if operation == "redraw" and day else "A")
        await herd.deliver(round_count=6)
    assert (await farmer.get_herd())["unfenced_count"] == 3
    assert "animal_unfenced" not in [each["type"] for each in (await farmer.get("/events"))["items"]]


@pytest.mark.parametrize("loses_coverage", [False, True])
async def test_a_walk_that_no_operation_could_foresee_is_counted_and_announced(herd, loses_coverage):
    """Both histories are equal up to the last operation, and the one with coverage permits no warning."""
    farmer, [collar, *others] = herd.farmer, herd.collars
    days = range(1, 11)  # A collar keeps at most 8 fences open.
    for day in days:
        geometry = make_polygon(make_rectangle(300 * day, 0, 300 * day + 300, 400))
        await farmer.send("PUT", f"/paddocks/P{day}", {"name": f"P{day}", "geometry": geometry})
        assert list_codes(await farmer.move(f"P{day}", day=day)) == []
    for day in days:
        farmer.set_day(day)
        await herd.ranch.check_rollouts()
        covered = others if loses_coverage else herd.collars
        for each in covered:
            herd.positions[each.dev_eui] = snap_point(*convert_offset(300 * day + 150, 200))
        await herd.deliver(covered, round_count=6)
    await herd.deliver(round_count=6)
    events = [each for each in (await farmer.get("/events"))["items"] if each["type"] == "animal_unfenced"]
    assert [each["dev_eui"] for each in events] == [collar.dev_eui] * loses_coverage
    assert (await farmer.get_herd())["unfenced_count"] == loses_coverage
