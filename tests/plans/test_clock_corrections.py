"""A ranch's time follows a corrected clock."""

import pytest

from cuesta.domain.clock_leads import ClockLead
from cuesta.reports.trackers import correct_order_times
from cuesta.storage.escapes.clock_corrections import rewind_ranch


async def correct_clock(farmer, day, was_clock_ahead):
    """Return the ranch's new time, in days."""
    farmer.set_day(day)
    database, ranch_id = farmer.ranch.database, farmer.ranch.id
    now = farmer.get_time(day).timestamp()
    lead = ClockLead(now, 0) if was_clock_ahead else None
    await rewind_ranch(database, ranch_id, now, lead, correct_order_times)
    [(plan_time,)] = await database.fetch("SELECT plan_time FROM ranches WHERE ranch_id = $1", ranch_id)
    return round((plan_time - farmer.get_time(0).timestamp()) / 86400, 2)


@pytest.mark.parametrize("was_clock_ahead", [False, True])
async def test_the_time_falls_back_to_the_latest_due_move(farmer, was_clock_ahead):
    await farmer.move("B", day=1)
    farmer.set_day(3)
    assert await farmer.get_herd_plan() == ["B"]
    assert await correct_clock(farmer, 0.5, was_clock_ahead) == 1
    await farmer.move("C", day=2)
    assert await farmer.get_herd_plan() == ["B", "C"]


@pytest.mark.parametrize(("was_clock_ahead", "expected_day"), [(False, 3), (True, 0.5)])
async def test_history_gets_earlier_times_only_if_the_clock_is_known_to_have_been_ahead(
    farmer, was_clock_ahead, expected_day
):
    farmer.set_day(3)
    await farmer.post("/herds", {"id": "calves", "dev_euis": farmer.ranch.dev_euis[:1]})
    assert await correct_clock(farmer, 0.5, was_clock_ahead) == expected_day
    query = "SELECT max(started_at) FROM periods WHERE ranch_id = $1"
    [(started_at,)] = await farmer.ranch.database.fetch(query, farmer.ranch.id)
    assert started_at == pytest.approx(farmer.get_time(expected_day).timestamp(), abs=300)


@pytest.mark.parametrize("true_day", [0.5, 3])
async def test_no_animal_moves_early_whichever_time_was_wrong_before_a_restart(farmer, collars, true_day):
    """Both histories give the backend the same inputs. Day 1 is in the future only in the first."""
    farmer.set_day(3)
    await farmer.move("B")
    await farmer.deliver()
    await correct_clock(farmer, 0.5, was_clock_ahead=False)
    for device in farmer.devices.values():
        device.clock_error_s = (true_day - 0.5) * 86400
    await farmer.move("C", day=1, refusal="activation_in_past")
    assert await farmer.deliver() == ["B"] * len(collars)
    await farmer.move("C")
    assert await farmer.deliver() == ["C"] * len(collars)
    await farmer.post("/release")
    assert await farmer.deliver() == [None] * len(collars)


@pytest.mark.xfail(strict=True, reason="after a restart, nothing shows which of two times was the wrong one")
async def test_a_move_can_be_scheduled_after_a_restart_has_corrected_the_clock(farmer):
    farmer.set_day(3)
    await farmer.post("/herds", {"id": "calves", "dev_euis": farmer.ranch.dev_euis[:1]})
    await correct_clock(farmer, 0.5, was_clock_ahead=False)
    await farmer.move("C", day=1)


@pytest.mark.xfail(strict=True, reason="a move that became due under the wrong clock holds the ranch's time")
async def test_a_move_can_be_scheduled_before_one_that_a_wrong_clock_made_due(farmer):
    await farmer.move("B", day=2)
    farmer.set_day(3)
    await farmer.get_herd_plan()
    await correct_clock(farmer, 0.5, was_clock_ahead=True)
    await farmer.move("C", day=1)
