"""Which ranches a node's periodic checks ask the database about."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from cuesta.node.checks import conditions, rollouts, screening
from cuesta.reports.observations import Observation
from cuesta.storage.errors import StoreUnavailableError


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0)
    clock.get_time = clock.monotonic = lambda *_: clock.now
    for module in (rollouts, screening):
        monkeypatch.setattr(module, "time", clock)
    return clock


def build_ranches(ranch_ids, collars=()):
    ranches = [
        Mock(ranch_id=ranch_id, term_id="term", is_stale=False, unapplied_records={})
        for ranch_id in ranch_ids
    ]
    for ranch in ranches:
        ranch.reconciler.list_collars.return_value = list(collars)
        ranch.reconciler.estimator.list_versions_at_risk.return_value = []
    return Mock(list_owned=lambda: ranches, is_owned=lambda ranch_id: ranch_id in ranch_ids)


async def test_rollouts_are_polled_on_request_at_their_deadline_and_for_repair(monkeypatch, clock):
    poll = AsyncMock(return_value={"north": 10.0})
    monkeypatch.setattr(rollouts, "poll_check_times", poll)
    checks = rollouts.RolloutChecks(Mock(), build_ranches(["north", "south"]), Mock(), clock)

    async def list_polled_ranches(now):
        clock.now = now
        poll.reset_mock()
        await checks.poll_due_ranches()
        poll.return_value = {}
        return sorted(poll.call_args.args[1]) if poll.called else []

    assert await list_polled_ranches(0) == ["north", "south"]
    assert await list_polled_ranches(2) == []
    for ranch_id in ("south", "unowned"):
        checks.request_poll(ranch_id)
    poll.side_effect = StoreUnavailableError("timed out")
    with pytest.raises(StoreUnavailableError):
        await list_polled_ranches(4)
    poll.side_effect = None
    assert await list_polled_ranches(6) == ["south"]
    assert await list_polled_ranches(10) == ["north"]
    assert await list_polled_ranches(12) == []
    assert await list_polled_ranches(rollouts.REPAIR_INTERVAL_S) == ["north", "south"]


def test_a_pass_takes_every_ranch_once_in_a_minute(clock):
    rotation = screening.RanchRotation(build_ranches([f"ranch-{index}" for index in range(400)]), 55.0)
    ranch_ids = []
    while clock.now < 55:
        ranch_ids += [ranch.ranch_id for ranch in rotation.take_ranches()]
        clock.now += screening.STEP_INTERVAL_S
    assert len(ranch_ids) == len(set(ranch_ids))
    assert len({*ranch_ids, *(ranch.ranch_id for ranch in rotation.take_ranches())}) == 400


async def test_a_ranch_is_read_until_none_of_its_states_is_in_progress(monkeypatch, clock):
    announce = AsyncMock(side_effect=[{"north"}, set()])
    monkeypatch.setattr(conditions, "announce_conditions", announce)
    checks = conditions.ConditionChecks(
        Mock(), build_ranches(["north"]), Mock(), Mock(is_overloaded=False), clock
    )
    for _ in range(4):
        await checks.check_conditions()
        clock.now += conditions.PASS_DURATION_S
    assert [call.args[2] for call in announce.call_args_list] == [{"north": []}] * 2


async def test_a_failing_ranch_does_not_block_the_conditions_of_others(monkeypatch, clock):
    checked_ids = []

    async def announce(_database, _times, selections):
        if "failing" in selections:
            raise RuntimeError
        checked_ids.extend(selections)
        return set()

    monkeypatch.setattr(conditions, "announce_conditions", announce)
    tasks = Mock()
    ranches = build_ranches(["failing", "north"])
    await conditions.ConditionChecks(
        Mock(), ranches, tasks, Mock(is_overloaded=False), clock
    ).check_conditions()
    assert checked_ids == ["north"]
    assert tasks.record_failure.call_args.kwargs == {"ranch_id": "failing"}


@pytest.mark.parametrize(("battery_percent", "expected"), [(None, True), (15, True), (16, False)])
def test_a_low_or_unknown_battery_is_read(battery_percent, expected):
    observation = Observation(battery_percent=battery_percent, containment=screening.Containment.CONTAINED)
    collar = Mock(contact_at=10.0, observation=observation, is_protocol_2=False)
    assert screening.may_have_condition(0.0, collar) == expected
