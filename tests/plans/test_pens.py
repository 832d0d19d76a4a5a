"""Individual fences."""

import pytest

from tests.support.api import allocate_dev_euis
from tests.support.plans import list_names, name_fence


async def test_a_penned_animal_stays_penned_until_it_rejoins(farmer, collars):
    await farmer.move("Pen", collars[:1])
    edit = await farmer.move("B")
    assert edit["changes"]["penned_dev_euis"] == collars[:1]
    await farmer.move("C", day=1)
    await farmer.move("D", day=2)
    farmer.set_day(1)
    assert await farmer.deliver() == ["Pen", "C", "C"]
    assert (await farmer.get(f"/collars/{collars[0]}"))["is_penned"]

    assert list_names((await farmer.post("/rejoin", {"dev_euis": ["NZ-0"]}))["changes"]["added_moves"]) == [
        "D"
    ]
    assert await farmer.deliver() == ["C"] * 3
    await farmer.post("/rejoin", {"dev_euis": collars}, refusal="not_penned")
    farmer.set_day(2)
    assert await farmer.deliver() == ["D"] * 3


async def test_undoing_a_pen_gives_the_herds_present_fence_and_plan(farmer, collars):
    await farmer.move("B", day=1)
    await farmer.move("C", day=2)
    pen = await farmer.move("Pen", collars[:1], scheduled_moves="cancel")
    farmer.set_day(1)
    assert await farmer.deliver() == ["Pen", "B", "B"]
    await farmer.undo(pen)
    assert await farmer.deliver() == ["B"] * 3
    farmer.set_day(2)
    assert await farmer.deliver() == ["C"] * 3


async def test_a_pen_that_keeps_the_plan_ends_with_the_herds_next_move(farmer, collars):
    first_move = await farmer.move("B", day=1)
    await farmer.move("C", day=2)
    await farmer.move("Pen", collars[:1], scheduled_moves="keep")
    await farmer.cancel(first_move)
    farmer.set_day(1)
    assert await farmer.deliver() == ["Pen", "A", "A"]
    farmer.set_day(2)
    assert await farmer.deliver() == ["C"] * 3


async def test_a_pen_ends_at_its_time_even_in_an_unfenced_herd(neighbour):
    dev_euis = neighbour.ranch.dev_euis
    await neighbour.move("Pen", dev_euis[:1], until=neighbour.get_time(1).isoformat())
    plan = await neighbour.get(f"/collars/{dev_euis[0]}/plan")
    assert [name_fence(each["edit"]) for each in [plan["current"], *plan["moves"]]] == ["Pen", None]
    assert await neighbour.deliver() == ["Pen", None, None]
    neighbour.set_day(1)
    assert await neighbour.deliver(silent=dev_euis) == [None] * 3


async def test_undoing_a_rejoin_pens_the_animals_new_collar(farmer, collars):
    await farmer.move("Pen", collars[:1])
    rejoin = await farmer.post("/rejoin", {"dev_euis": collars[:1]})
    await farmer.post(f"/collars/{collars[0]}/replace", {"dev_eui": allocate_dev_euis(1)[0]})
    await farmer.undo(rejoin)
    assert await farmer.deliver() == ["A", "A", "Pen"]


@pytest.mark.parametrize("changes_herd", [True, False])
async def test_a_pen_that_ended_under_a_later_one_stays_ended(farmer, collars, changes_herd):
    await farmer.post("/herds", {"id": "other", "dev_euis": collars[2:]})
    move = await farmer.move("B", day=2)
    await farmer.move("Pen", collars[:1], scheduled_moves="keep")
    later_pen = await farmer.move("C", collars[:1], day=1, until=farmer.get_time(9).isoformat())
    farmer.set_day(3)
    if changes_herd:
        await farmer.post("/herds/other/collars", {"dev_euis": collars[:1]})
    else:
        await farmer.undo(move)
    await farmer.undo(later_pen)
    assert (await farmer.deliver())[0] == "A"


async def test_an_undo_does_not_give_a_replacement_the_pen_of_its_former_animal(farmer, collars):
    await farmer.move("Pen", collars[:1])
    await farmer.post("/herds", {"id": "spares"})
    await farmer.send("PATCH", f"/collars/{collars[0]}", {"animal_id": None, "herd_id": "spares"})
    rejoin = await farmer.post("/rejoin", {"dev_euis": collars[:1]})
    await farmer.post(f"/collars/{collars[1]}/replace", {"dev_eui": collars[0]})
    await farmer.post(f"/changes/{rejoin['changes']['id']}/undo", refusal="superseded")
    assert await farmer.deliver() == ["A", "A"]


@pytest.mark.parametrize(("budget", "horizon"), [(2048, 32), (1, 4)])
async def test_pens_do_not_copy_a_long_plan(farmer, collars, monkeypatch, budget, horizon):
    monkeypatch.setattr("cuesta.domain.schedules._OWN_VERSION_BUDGET", budget, raising=False)

    async def count_rows(table):
        return len(
            await farmer.ranch.database.fetch(f"SELECT FROM {table} WHERE ranch_id = $1", farmer.ranch.id)
        )

    def get_paddock(day):
        return "ABCD"[day % 4]

    penned = allocate_dev_euis(2)
    await farmer.post("/collars", {"collars": [{"dev_eui": each, "herd_id": "heifers"} for each in penned]})
    moves = [
        {"paddock_id": get_paddock(day), "activate_at": farmer.get_time(day).isoformat()}
        for day in range(1, 366)
    ]
    await farmer.send("PUT", "/herds/heifers/plan", {"moves": moves})
    row_count = await count_rows("versions")
    for day, dev_eui in zip((0.3, 0.6), penned, strict=True):
        await farmer.move("Pen", [dev_eui], until=farmer.get_time(day).isoformat())
    assert await count_rows("versions") <= row_count + 2 * (horizon + 1)
    last_move = (await farmer.get("/herds/heifers/plan"))["moves"][-1]
    assert (last_move["progress"]["pending"], last_move["versions"]) == (5, [last_move["version"]])

    for day in range(1, horizon + 3):
        farmer.set_day(day)
        assert await farmer.deliver(round_count=1) == [get_paddock(day)] * 5
        await farmer.ranch.check_rollouts()
    assert await count_rows("cohorts") == 2
    for day in (150, 349, 365):  # No node has run for longer than the schedules reached.
        farmer.set_day(day)
        await farmer.ranch.check_rollouts()
        assert await farmer.deliver() == [get_paddock(day)] * 5
        assert (await farmer.get_herd())["readiness"] == "ready"
