"""Whether the gate may be opened, also with wrong clocks."""

from math import inf

import pytest

from cuesta.protocol.report import Containment
from cuesta.storage.delivery.rollouts import poll_check_times
from tests.support.plans import DAY_S


async def test_a_herd_is_not_ready_while_a_collar_may_still_enforce_its_pen(farmer, collars):
    pen = await farmer.move("Pen", collars[:1])
    await farmer.deliver()
    await farmer.undo(pen)
    await farmer.move("B", day=1)
    herd = await farmer.get_herd()
    assert herd["current_edit"]["progress"]["confirmed"] == 2
    assert (herd["readiness"], herd["waiting_count"]) == ("waiting", 1)
    farmer.set_day(0.5)
    await farmer.deliver(silent=collars[:1])
    assert (await farmer.get_herd())["readiness"] == "needs_attention"
    await farmer.deliver()
    assert (await farmer.get_herd())["readiness"] == "ready"


async def test_a_healthy_herd_with_a_plan_reads_as_healthy(farmer):
    moves = [await farmer.move(paddock, day=day) for day, paddock in enumerate("BCD", 1)]
    await farmer.deliver()
    assert (await farmer.get("/collars", unconfirmed="true"))["items"] == []
    assert [[each["code"] for each in move["warnings"]] for move in moves] == [["unfenced_walk"]] * 3
    assert (await farmer.get(""))["queue_length"] == 0
    herd = await farmer.get_herd()
    assert (herd["readiness"], herd["ready_count"]) == ("ready", 3)


async def test_each_move_makes_the_herd_ready_once(farmer, collars):
    async def list_ready_paddocks():
        await farmer.ranch.check_rollouts()
        events = (await farmer.get("/events"))["items"]
        return [event["details"]["paddock_name"] for event in events if event["type"] == "herd_ready"]

    await farmer.move("B", day=1)
    assert await list_ready_paddocks() == ["A"]
    farmer.set_day(1)
    await farmer.deliver(silent=collars[:1])
    assert await list_ready_paddocks() == ["A"]
    await farmer.deliver()
    assert await list_ready_paddocks() == await list_ready_paddocks() == ["A", "B"]


async def test_a_herd_becomes_ready_when_its_last_waiting_collar_is_split_off(farmer, collars):
    await farmer.move("B")
    await farmer.deliver(silent=collars[:1])
    await farmer.ranch.check_rollouts()
    await farmer.post("/herds", {"id": "strays", "dev_euis": collars[:1]})
    for expected in (["heifers"], ["heifers", "strays"]):
        await farmer.ranch.check_rollouts()
        events = (await farmer.get("/events"))["items"]
        assert [event["details"]["herd_id"] for event in events if event["type"] == "herd_ready"] == expected
        await farmer.deliver()


async def test_an_escape_outlasts_the_next_fence(farmer, collars):
    version = farmer.first_edit["version"]
    await farmer.ranch.report_contact(collars[0], containment=Containment.ESCAPED, reported_version=version)
    await farmer.ranch.acknowledge_edit(await farmer.ranch.move_herd())
    collar = await farmer.get(f"/collars/{collars[0]}")
    assert collar["containment"] == "escaped"
    [event] = (await farmer.get("/events"))["items"]
    assert event["details"]["position"] == list(collar["position"].values())


async def test_a_fast_collar_clock_does_not_change_the_plan(farmer, collars):
    farmer.devices[collars[0]].clock_error_s = 4 * DAY_S
    moves = [await farmer.move(paddock, day=day) for day, paddock in enumerate("BCD", 1)]
    assert await farmer.deliver() == ["A"] * 3
    assert (await farmer.get(f"/collars/{collars[0]}"))["flags"] == ["wrong_clock"]
    await farmer.move("Pen", scheduled_moves="keep")
    await farmer.cancel(moves[0])
    assert await farmer.get_herd_plan() == ["Pen", "C", "D"]
    farmer.set_day(2)
    assert await farmer.deliver() == ["C"] * 3
    assert (await farmer.send("PATCH", f"/collars/{collars[0]}", {"wrong_clock": False}))["flags"] == []


async def test_a_collar_with_a_slow_clock_gets_the_fence_that_is_due(farmer, collars):
    farmer.devices[collars[0]].clock_error_s = -4 * DAY_S
    await farmer.move("B", day=1)
    await farmer.deliver()
    for report_span_s in (0, 600):  # A single report can be a delayed one.
        farmer.set_day(1.1 + report_span_s / DAY_S)
        farmer.devices[collars[0]].late_activation_s = report_span_s
        assert await farmer.deliver() == ["A", "B", "B"]
        await farmer.ranch.check_rollouts()
    assert await farmer.deliver() == ["B"] * 3


async def report_late_activation(farmer, dev_eui, day, silent=()):
    """Report for 10 minutes from `day` that the due move is not active, and return the fences after that."""
    for report_span_s in (0, 600):
        farmer.set_day(day + report_span_s / DAY_S)
        farmer.devices[dev_eui].late_activation_s = report_span_s
        await farmer.deliver(silent)
        await farmer.ranch.check_rollouts()
    return await farmer.deliver(silent)


@pytest.mark.parametrize("rollout_state", ["closed", "open", "from 0.4.1"])
async def test_a_pen_ends_on_a_collar_with_a_slow_clock(farmer, collars, rollout_state):
    """The pen's end is a scheduled version of the herd's immediate edit."""
    silent = collars[2:] if rollout_state == "open" else []
    await farmer.move("B")
    await farmer.deliver(silent)
    farmer.devices[collars[0]].clock_error_s = -4 * DAY_S
    await farmer.move("Pen", collars[:1], until=farmer.get_time(1).isoformat())
    await farmer.deliver(silent)
    is_upgraded = rollout_state == "from 0.4.1"
    for day in (0.5, 1, 1.05) if is_upgraded else (0.5,):
        farmer.set_day(day)
        await farmer.ranch.check_rollouts()
    if is_upgraded:
        async with farmer.ranch.database.write() as connection:
            await connection.execute(
                "UPDATE rollouts SET recheck_at = NULL WHERE ranch_id = $1", farmer.ranch.id
            )
    assert (await report_late_activation(farmer, collars[0], 1.1 if is_upgraded else 1, silent))[0] == "B"
    assert (await farmer.get(f"/collars/{collars[0]}"))["flags"] == ["wrong_clock"]


async def test_a_slow_clock_is_repaired_if_its_collar_was_unreachable_at_the_move(farmer, collars):
    farmer.devices[collars[0]].clock_error_s = -4 * DAY_S
    await farmer.move("B", collars[:1], day=1)
    for day in (1, 1.5):
        farmer.set_day(day)
        await farmer.ranch.check_rollouts()
    assert await report_late_activation(farmer, collars[0], 2) == ["B", "A", "A"]


async def test_a_due_move_stays_due_when_the_servers_clock_steps_back(farmer):
    move = await farmer.move("B", day=1)
    farmer.set_day(1)
    assert await farmer.get_herd_plan() == ["B"]
    farmer.set_day(0.9)
    assert await farmer.get_herd_plan() == ["B"]
    await farmer.cancel(move, refusal="not_pending")
    await farmer.move("C")
    farmer.set_day(2)
    assert await farmer.deliver() == ["C"] * 3


async def test_a_herd_lists_the_same_moves_as_its_plan(farmer):
    for day, paddock in enumerate("BCD", 1):
        await farmer.move(paddock, day=day)
    for _ in range(2):
        [herd] = (await farmer.get("/herds"))["items"]
        # The first move has an estimate, which depends on the time.
        assert herd["scheduled_edits"][1:] == (await farmer.get(f"/herds/{herd['id']}/plan"))["moves"][1:]
        await farmer.move("C", scheduled_moves="keep")


@pytest.mark.parametrize("silent_index", [0, 1, 2])
async def test_a_herd_becomes_ready_while_its_edit_awaits_a_collar_of_another_herd(
    farmer, collars, silent_index
):
    await farmer.ranch.check_rollouts()
    await farmer.move("B")
    await farmer.post("/herds", {"id": "strays", "dev_euis": [collars[silent_index]]})
    await farmer.ranch.check_rollouts()
    await farmer.deliver(silent=[collars[silent_index]])
    ranch = farmer.ranch
    for expected in (True, False):
        check_times = await poll_check_times(ranch.database, {ranch.id: ranch.now})
        assert (check_times.get(ranch.id, inf) <= ranch.now) == expected
        await ranch.check_rollouts()
    events = (await farmer.get("/events"))["items"]
    assert [event["details"]["paddock_name"] for event in events if event["type"] == "herd_ready"] == [
        "A",
        "B",
    ]
