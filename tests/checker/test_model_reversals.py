"""What the checker's model expects after an undo or a cancellation."""

from functools import reduce

import pytest

from cuesta.checker.containment.announcements import list_plan
from cuesta.checker.intent import register_collars
from cuesta.checker.model.operations import CancelEdit, CreateHerd, ReleaseRanch, SaveEdit, UndoRelease
from cuesta.checker.model.transitions import apply_operation


@pytest.fixture
def model():
    edits = [
        SaveEdit("due", "cows", shape="A", urgent=True),
        SaveEdit("pending", "cows", shape="B", activate_at_s=100),
    ]
    return reduce(apply_operation, edits, register_collars({"c0": "cows"}))


@pytest.mark.parametrize("is_delivered", [False, True])
def test_cancellation_needs_a_handover_once_the_urgent_due_move_is_delivered(model, is_delivered):
    if is_delivered:
        model.delivered_moves = frozenset([(model.get_herd_key("cows"), "due")])
    [move] = list_plan(apply_operation(model, CancelEdit("cancellation", "pending")), "c0")
    assert move.allows_handover == is_delivered


@pytest.mark.parametrize(("split_s", "expected_shape"), [(50, "C"), (150, "B")])
def test_split_during_a_release_keeps_a_pen_only_if_it_has_not_ended(model, split_s, expected_shape):
    pen = SaveEdit("pen", dev_euis=("c0",), shape="C", scheduled_moves="keep")
    model = reduce(apply_operation, [pen, ReleaseRanch("release")], model).advance_time(split_s)
    model = reduce(apply_operation, [CreateHerd("split", "heifers", ("c0",)), UndoRelease("undo")], model)
    assert model.get_due_fence("c0") == (expected_shape,)
