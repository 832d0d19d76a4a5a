"""The rules of P8, on hand-made sequences of operations and positions."""

import pytest

from cuesta.checker.containment.judge import ContainmentJudge
from cuesta.checker.containment.observations import Observation
from cuesta.checker.containment.reports import ReportLog
from cuesta.checker.intent import register_collars
from cuesta.checker.model.answers import RiskWarning
from cuesta.checker.model.operations import CancelEdit, SaveEdit, UndoEdit
from cuesta.checker.model.transitions import apply_operation
from cuesta.protocol.fence import convert_to_degrees, snap_point
from cuesta.simulator.operations.shapes import build_roads, build_shapes, get_center

ORIGIN = snap_point(179.998, -43.0)  # The row of paddocks crosses the antimeridian.
SHAPES = build_shapes(ORIGIN)
ROADS = build_roads(ORIGIN)
UNFENCED = RiskWarning("unfenced_walk", "cows")


def build_hazard_warning(name):
    return RiskWarning("hazard_overlap", "cows", hazard_names=(name,))


class Ranch:
    """One animal, which paddock A contains. Each call takes 100 s."""

    def __init__(self, supports_handover=True, heard_dev_eui="c0"):
        self.judge = ContainmentJudge(SHAPES)
        self.model = register_collars({"c0": "cows", "c1": "cows"})
        self._supports_handover = supports_handover
        self._shape = None
        self._version = 0
        self.judge.record_contact(heard_dev_eui)
        self.move_herd("A")
        assert self.observe_animal("A", "contained", "A") == []

    def apply_operation(self, operation, *warnings):
        before = self.model.advance_time(self.model.now_s + 100)
        self.model = apply_operation(before, operation)
        self.judge.record_operation(before, self.model, warnings)

    def move_herd(self, shape, *warnings, **fields):
        label = str(len(self.model.changes))
        self.apply_operation(
            SaveEdit(label, "cows", shape=shape, scheduled_moves="keep", **fields), *warnings
        )
        return label

    def observe_animal(self, location, containment, shape, *open_shapes, dev_eui="c0", **fields):
        self.model = self.model.advance_time(self.model.now_s + 100)
        self._version += shape != self._shape
        self._shape = shape
        observation = Observation(
            time_s=self.model.now_s,
            position=convert_to_degrees(get_center(ORIGIN, location)),
            containment=containment,
            version=self._version,
            geometry=SHAPES[shape],
            open_geometries=tuple(SHAPES[each] for each in open_shapes),
            supports_handover=self._supports_handover,
            **fields,
        )
        return [finding.subject for finding in self.judge.check_observation(self.model, dev_eui, observation)]


@pytest.mark.parametrize(
    ("warning", "is_announced"),
    [
        (UNFENCED, True),
        (RiskWarning("no_handover", "cows", ("c0",)), True),
        (RiskWarning("no_handover", "cows", ("c1",)), False),
        (RiskWarning("unfenced_walk", "heifers"), False),
        (RiskWarning("no_water", "cows"), False),
    ],
)
def test_unfenced_walk_needs_a_warning_that_covers_the_collar(warning, is_announced):
    ranch = Ranch()
    ranch.move_herd("C", warning)
    assert ranch.observe_animal("A", "not_entered", "C") == ["unannounced unfenced walk"] * (not is_announced)
    ranch.observe_animal("B", "not_entered", "C")
    ranch.observe_animal("C", "contained", "C")
    assert ranch.judge.sum_unannounced_time_s(10_000) == (0 if is_announced else 200)


@pytest.mark.parametrize("later_shape", ["C", "F"])
def test_warning_of_another_move_announces_nothing(later_shape):
    ranch = Ranch()
    ranch.move_herd(later_shape, activate_at_s=9000)
    ranch.move_herd("C", RiskWarning("unfenced_walk", "cows", move_times_s=(9000,)))
    assert ranch.observe_animal("A", "not_entered", "C") == ["unannounced unfenced walk"]
    assert ranch.judge.sum_unannounced_time_s(ranch.model.now_s + 50) == 50


def test_warning_expires_once_the_collar_has_passed_its_move():
    ranch = Ranch()
    for shape in "CA":
        ranch.move_herd(shape, UNFENCED)
        ranch.observe_animal(shape, "contained", shape)
    ranch.move_herd("C")
    assert ranch.observe_animal("A", "not_entered", "C") == ["unannounced unfenced walk"]


@pytest.mark.parametrize("has_protocol_1", [False, True])
def test_pending_move_must_warn_of_an_unheard_collar_on_a_ranch_with_protocol_1(has_protocol_1):
    ranch = Ranch(supports_handover=False, heard_dev_eui="c1")
    ranch.observe_animal("A", "contained", "A", dev_eui="c1", is_protocol_1=has_protocol_1)
    ranch.move_herd("B", activate_at_s=450)
    assert ranch.observe_animal("A", "not_entered", "B") == ["unannounced unfenced walk"] * has_protocol_1


@pytest.mark.parametrize(
    ("code", "follows_removal", "violation_count"),
    [("fence_removed", True, 0), ("fence_removed", False, 1), ("no_water", True, 1)],
)
def test_only_an_announced_removal_that_the_collar_made_ends_its_handover(
    code, follows_removal, violation_count
):
    ranch = Ranch()
    ranch.move_herd(None, RiskWarning(code, "cows"))
    ranch.move_herd("B", activate_at_s=450)
    subjects = ranch.observe_animal("A", "not_entered", "B", follows_removal=follows_removal)
    assert subjects == ["missing handover"] * violation_count


def test_undo_back_to_an_urgent_edit_needs_a_handover():
    ranch = Ranch()
    ranch.move_herd("B", UNFENCED, urgent=True)
    ranch.observe_animal("B", "contained", "B")
    label = ranch.move_herd("C")
    ranch.observe_animal("C", "contained", "C")
    ranch.apply_operation(UndoEdit("undo", label))
    assert ranch.observe_animal("C", "not_entered", "B") == ["missing handover"]


def test_collar_that_missed_a_redrawn_fence_needs_its_handover():
    ranch = Ranch()
    ranch.move_herd("B")
    ranch.move_herd("B-redrawn")
    assert ranch.observe_animal("A", "not_entered", "B-redrawn") == ["missing handover"]


@pytest.mark.parametrize(("supports_handover", "expected"), [(True, ["missing handover"]), (False, [])])
def test_return_from_a_cancelled_move_needs_a_handover_where_one_is_possible(supports_handover, expected):
    ranch = Ranch(supports_handover)
    label = ranch.move_herd("B", activate_at_s=450)
    ranch.apply_operation(CancelEdit("cancel", label), RiskWarning("may_still_switch", "cows"))
    ranch.observe_animal("B", "contained", "B")
    assert ranch.observe_animal("B", "not_entered", "A") == expected


@pytest.mark.parametrize("warnings", [[], [RiskWarning("unfenced_walk", "cows", move_times_s=(410,))]])
def test_walk_after_a_missed_move_is_announced_only_if_that_move_had_a_warning(warnings):
    ranch = Ranch()
    ranch.move_herd("B", *warnings, activate_at_s=410)
    ranch.move_herd("C", activate_at_s=420)
    assert ranch.observe_animal("A", "not_entered", "C") == []
    assert ranch.judge.has_unannounced_gap("c0") == (not warnings)


@pytest.mark.parametrize(
    ("road", "state", "expected_count"),
    [
        ("road-B", ("contained", "B"), 1),
        ("road-A", ("contained", "B", "A"), 1),
        ("verge", ("contained", "B", "A"), 1),
        ("road-A", ("escaped", "B"), 0),
    ],
)
def test_hazard_in_permitted_land_needs_a_warning_with_its_name(road, state, expected_count):
    ranch = Ranch()
    ranch.move_herd("B")
    ranch.judge.record_hazard(road, ROADS[road])
    ranch.judge.record_warnings(ranch.model, [build_hazard_warning("lane")])
    assert len(ranch.observe_animal(road, *state)) == expected_count
    ranch.judge.record_warnings(ranch.model, [build_hazard_warning(road)])
    assert ranch.observe_animal(road, *state) == []


@pytest.mark.parametrize(
    ("shape", "expected"), [("C", []), ("B-redrawn", ["contained on an unannounced hazard"])]
)
def test_only_a_redraw_must_warn_again_of_a_road_that_stays_open(shape, expected):
    ranch = Ranch()
    ranch.judge.record_hazard("road-B", ROADS["road-B"])
    ranch.move_herd("B", build_hazard_warning("road-B"))
    ranch.move_herd(shape)
    assert ranch.observe_animal("road-B", "contained", shape, "B", "A") == expected


def test_unfenced_walk_across_a_road_needs_its_own_warning():
    ranch = Ranch()
    ranch.judge.record_hazard("lane", ROADS["lane"])
    ranch.move_herd("D", UNFENCED)
    assert ranch.observe_animal("A", "not_entered", "D") == []
    assert ranch.observe_animal("lane", "not_entered", "D") == ["not_entered on an unannounced hazard"]


@pytest.mark.parametrize(
    ("arrival_order", "expected_count"), [([1, 2, 3], 2), ([2, 3, 1], 2), ([1, 3, 2], 1), ([2, 1, 1], 1)]
)
def test_escapes_are_distinct_if_a_return_between_them_has_arrived(arrival_order, expected_count):
    log = ReportLog()
    for run_number in arrival_order:
        log.record_acceptance(run_number, "contained" if run_number == 2 else "escaped")
    assert log.min_escape_count == expected_count


@pytest.mark.parametrize(
    ("reports", "expected_range"),
    [
        ([("escaped", 1), ("escaped", 3)], (2, 2)),  # The return between them was not heard.
        ([("escaped", 1), ("not_entered", 1), ("escaped", 1)], (1, 1)),
        ([("contained", 0), ("contained", 4)], (0, 2)),
    ],
)
def test_escape_count_of_protocol_3_names_each_escape(reports, expected_range):
    log = ReportLog()
    for run_number, (containment, escape_count) in enumerate(reports):
        log.record_acceptance(run_number, containment, escape_count)
    assert (log.min_escape_count, log.max_escape_count) == expected_range
