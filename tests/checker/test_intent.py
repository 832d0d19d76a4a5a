"""P6, and the other promises on a ranch with operations. Collar A has confirmed FENCE as version 1."""

import pytest

from cuesta.checker import events
from cuesta.checker.model import operations
from cuesta.checker.model.answers import ChangeSet, FenceChange, HerdAnswer, ListedMove
from cuesta.checker.promises import find_violations
from tests.support.histories import FENCE, OTHER_FENCE, HistoryBuilder

MOVE = ListedMove(600, True, "other")


@pytest.fixture
def history():
    history = HistoryBuilder()
    history.save_edit("A", 1, FENCE)
    history.confirm("A", 1, FENCE)
    history.add(events.OperationsStart, {"other": OTHER_FENCE}, [], 1)
    return history


def save_operation(history, operation, fences=(), added_moves=(), dropped_moves=()):
    changes = ChangeSet(list(fences), list(added_moves), list(dropped_moves), [])
    history.add(events.OperationResponse, operation, 0.0, None, operation.label, changes)


def schedule_move(history):
    save_operation(
        history, operations.SaveEdit("move", "A", shape="other", activate_at_s=600), added_moves=[MOVE]
    )


def list_violations(history, change_ids=None):
    saved_ids = [event.change_id for event in history.events if isinstance(event, events.OperationResponse)]
    history.add(events.ChangeListing, saved_ids if change_ids is None else change_ids)
    return [f"{each.promise} {each.message}" for each in find_violations(history.finish())]


def read_herd(history, time_s, readiness, geometry, moves=()):
    herds = {
        "A": HerdAnswer(readiness, 1, False, geometry, list(moves)),
        "B": HerdAnswer("no_fence", 1, False, None, []),
    }
    history.add(events.HerdRead, len(history.events) - 0.5, time_s, time_s, herds)


def test_scheduled_move_passes(history):
    schedule_move(history)
    read_herd(history, 599, "ready", FENCE, [MOVE])
    read_herd(history, 601, "waiting", OTHER_FENCE)
    history.confirm("A", 2, OTHER_FENCE, simulated_s=600)
    read_herd(history, 900, "ready", OTHER_FENCE)
    assert list_violations(history) == []


def test_ready_before_the_due_fence_is_confirmed_violates_p6(history):
    schedule_move(history)
    read_herd(history, 601, "ready", OTHER_FENCE)
    [violation] = list_violations(history)
    assert violation.startswith("P6") and "collar A has not confirmed its due fence" in violation


def test_early_activation_violates_p6(history):
    schedule_move(history)
    history.confirm("A", 2, OTHER_FENCE, simulated_s=500)
    [violation] = list_violations(history)
    assert violation.startswith("P6") and "no operation has made it due for A by 500 s" in violation


def test_silently_dropped_move_violates_p6(history):
    schedule_move(history)
    save_operation(history, operations.ReleaseRanch("release"), [FenceChange(["A"], FENCE, None)])
    [violation] = list_violations(history)
    assert violation.startswith("P6") and "dropped_moves omits moves" in violation


def test_split_that_removes_a_fence_violates_p6(history):
    save_operation(history, operations.CreateHerd("split", "calves", ("A",)))
    history.confirm("A", 2, None)
    [violation] = list_violations(history)
    assert violation.startswith("P6") and "no operation has made it due" in violation


def test_synced_on_a_cancelled_move_violates_p6(history):
    schedule_move(history)
    save_operation(history, operations.CancelEdit("cancellation", "move"), dropped_moves=[MOVE])
    history.confirm("A", 2, OTHER_FENCE, simulated_s=600)
    [violation] = list_violations(history)
    assert violation.startswith("P6") and "final fence: collar A has other" in violation


def test_lost_and_unannounced_changes_violate_p1_and_p5(history):
    save_operation(history, operations.CreateHerd("creation", "calves"))
    assert [violation[:2] for violation in list_violations(history, ["unknown"])] == ["P1", "P5"]
