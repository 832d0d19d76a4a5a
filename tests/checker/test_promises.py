"""Each test changes a correct history in one way and asserts the checker's verdict."""

import pytest

from cuesta.checker import events
from cuesta.checker.events import HistoryError, SavedEdit
from cuesta.checker.promises import find_violations
from tests.support.histories import FENCE, OTHER_FENCE, HistoryBuilder, build_polygon


@pytest.fixture
def history():
    return HistoryBuilder()


def list_messages(history, promise):
    return [
        violation.message for violation in find_violations(history.finish()) if violation.promise == promise
    ]


def assert_violation(history, promise, text):
    messages = list_messages(history, promise)
    assert any(text in message for message in messages), messages


def test_rollout_with_a_redraw_passes(history):
    history.save_edit("A", 1, FENCE)
    history.read_status("A", 1, 0)
    history.save_edit("A", 2, OTHER_FENCE)
    history.confirm("A", 1, FENCE)
    history.read_status("A", 2, 1)
    history.confirm("A", 2, OTHER_FENCE)
    assert find_violations(history.finish()) == []


def test_winding_first_vertex_and_antimeridian_sign_are_ignored(history):
    history.save_edit("A", 1, build_polygon((179.9, 0), (180.0, 0), (180.1, 1)))
    history.confirm("A", 1, build_polygon((-180.0, 0), (179.9, 0), (-179.9, 1)))
    assert find_violations(history.finish()) == []


def test_lost_edit_violates_p1(history):
    history.save_edit("A", 1, FENCE)
    history.listed_edits.clear()
    assert_violation(history, "P1", "was lost")


def test_changed_edit_violates_p1(history):
    history.save_edit("A", 1, FENCE)
    history.listed_edits[0] = SavedEdit(history.listed_edits[0].id, 1, OTHER_FENCE)
    assert_violation(history, "P1", "changed")


def test_reused_version_violates_p1(history):
    history.save_edit("A", 1, FENCE)
    history.save_edit("B", 1, OTHER_FENCE)
    assert_violation(history, "P1", "two edits have version 1")


@pytest.mark.parametrize(("offset", "violation_count"), [(0.9e-5, 0), (1.2e-5, 1)])
def test_snapping_is_limited_to_the_tolerance(history, offset, violation_count):
    key = history.request_edit("A", build_polygon((-offset, 0), (1, 0), (1, 1), (0, 1)))
    history.respond(key, 201, edit=SavedEdit("edit", 1, FENCE))
    history.confirm("A", 1, FENCE)
    assert len(list_messages(history, "P1")) == violation_count


def test_missing_assignment_violates_p1(history):
    history.save_edit("A", 1, FENCE)
    history.read_status("A", 0, 0)
    assert_violation(history, "P1", "desired_version 0 after version 1")


@pytest.mark.parametrize(
    ("open_fence", "violation_count"), [(FENCE, 0), (build_polygon((0, 0), (3, 0), (3, 3)), 1)]
)
def test_handover_may_keep_only_the_enforced_fence_open(history, open_fence, violation_count):
    history.save_edit("A", 1, FENCE)
    history.confirm("A", 1, FENCE)
    history.save_edit("A", 2, OTHER_FENCE)
    history.add(events.Enforcement, "A", 2, OTHER_FENCE, (open_fence,))
    assert len(list_messages(history, "P2")) == violation_count


@pytest.mark.parametrize(
    ("open_fences", "violation_count"), [((OTHER_FENCE,), 0), ((OTHER_FENCE, FENCE), 0), ((FENCE,), 1)]
)
def test_second_handover_may_not_break_a_stragglers_route(history, open_fences, violation_count):
    moves = [(FENCE, ()), (OTHER_FENCE, (FENCE,)), (build_polygon((0, 0), (3, 0), (3, 3)), open_fences)]
    for version, (fence, opened) in enumerate(moves, 1):
        history.save_edit("A", version, fence)
        history.add(events.Enforcement, "A", version, fence, opened)
    assert len(list_messages(history, "P2")) == violation_count


@pytest.mark.parametrize(
    ("enforcements", "correction_version", "violation_count"),
    [
        ([(1,), (2, 1), (3, 2, 1), (4, 3, 1)], 3, 0),  # The correction has closed fence 2.
        ([(1,), (2, 1), (3, 2, 1), (4, 3, 1)], None, 1),
        ([(1,), (2, 1), (3, 2, 1), (4, 3, 1)], 4, 1),
        ([(1,), (3, 2, 1)], None, 1),  # The collar has never activated the saved fence 2.
        ([(1,), (3, 2)], None, 1),
        ([(1,), (2, 4, 1)], None, 1),
    ],
)
def test_handover_keeps_only_activated_fences_and_only_a_correction_closes_some(
    history, enforcements, correction_version, violation_count
):
    fences = {version: build_polygon((0, 0), (version, 0), (version, version)) for version in range(1, 5)}
    for version, fence in fences.items():
        history.save_edit("A", version, fence)
    for version, *open_versions in enforcements:
        open_fences = tuple(fences[each] for each in open_versions)
        history.add(
            events.Enforcement, "A", version, fences[version], open_fences, 0.0, version == correction_version
        )
    assert len(list_messages(history, "P2")) == violation_count


def test_reordered_corners_violate_p2(history):
    history.save_edit("A", 1, FENCE)
    history.confirm("A", 1, build_polygon((0, 0), (1, 1), (1, 0), (0, 1)))
    assert_violation(history, "P2", "another geometry")


@pytest.mark.parametrize("version", [1, 7])
def test_unassigned_version_violates_p2(history, version):
    history.save_edit("A", 1, FENCE)
    history.confirm("B", version, FENCE)
    assert_violation(history, "P2", "not assigned")


@pytest.mark.parametrize("loses_storage", [False, True])
def test_fallback_violates_p2(history, loses_storage):
    history.save_edit("A", 1, FENCE)
    history.save_edit("A", 2, OTHER_FENCE)
    history.confirm("A", 2, OTHER_FENCE)
    if loses_storage:
        history.add(events.StorageLoss, "A")
    history.add(events.Enforcement, "A", 1, FENCE)
    assert_violation(history, "P2", "fell back")


@pytest.mark.parametrize(("geometry", "promises"), [(OTHER_FENCE, []), (FENCE, ["P2", "P6"])])
def test_storage_loss_allows_reassignment_of_the_current_fence_only(history, geometry, promises):
    history.save_edit("A", 1, FENCE)
    history.save_edit("A", 2, OTHER_FENCE)
    history.confirm("A", 2, OTHER_FENCE)
    history.add(events.StorageLoss, "A")
    history.confirm("A", 3, geometry)
    assert [violation.promise for violation in find_violations(history.finish())] == promises


def test_replacement_collar_inherits_the_fence_of_its_herd(history):
    history.save_edit("A", 1, FENCE)
    history.add(events.Retirement, "A")
    history.register("NEW", herd_id="A")
    history.confirm("NEW", 2, FENCE)
    assert find_violations(history.finish()) == []


def test_confirmation_without_acknowledgement_violates_p3(history):
    history.save_edit("A", 1, FENCE)
    history.add(events.Acknowledgement, "A", 1, is_stored_only=True)
    history.read_status("A", 1, 1)
    history.confirm("A", 1, FENCE)
    assert_violation(history, "P3", "confirmed_version 1 before it was acknowledged")


def test_synced_at_an_older_version_violates_p3(history):
    history.save_edit("A", 1, FENCE)
    history.confirm("A", 1, FENCE)
    history.save_edit("A", 2, OTHER_FENCE)
    history.read_status("A", 2, 1, status="synced")
    assert_violation(history, "P3", "shows synced")


def test_lost_receipt_violates_p3(history):
    history.save_edit("A", 1, FENCE)
    history.confirm("A", 1, FENCE)
    history.read_status("A", 1, 0)
    assert_violation(history, "P3", "got status 200")


@pytest.mark.parametrize(("duration", "is_violation"), [(0.5, True), (1.5, False)])
def test_regression_violates_p3_unless_the_reads_overlap(history, duration, is_violation):
    history.save_edit("A", 1, FENCE)
    history.add(events.Acknowledgement, "A", 1)
    history.read_status("A", 1, 1)
    history.read_status("A", 1, 0, duration=duration)
    history.confirm("A", 1, FENCE)
    assert any("regressed" in message for message in list_messages(history, "P3")) == is_violation


def test_leaving_synced_without_a_new_version_violates_p3(history):
    history.save_edit("A", 1, FENCE)
    history.confirm("A", 1, FENCE)
    history.read_status("A", 1, 1)
    history.read_status("A", 1, 1, status="unreachable")
    assert_violation(history, "P3", "regressed")


@pytest.mark.parametrize("effects", [(["A"], []), ([], [({"battery_percent": 80}, {"battery_percent": 90})])])
def test_replay_with_an_effect_violates_p3(history, effects):
    history.add(events.Replay, 10, *effects)
    assert_violation(history, "P3", "replayed webhooks")


def test_reassignment_without_a_cause_violates_p3(history):
    history.save_edit("A", 1, FENCE)
    history.confirm("A", 1, FENCE)
    history.read_status("A", 2, 1)
    assert_violation(history, "P3", "without an edit")


@pytest.mark.parametrize(("is_excluded", "violation_count"), [(False, 1), (True, 0)])
def test_unconfirmed_collar_violates_p4_unless_it_is_excluded(history, is_excluded, violation_count):
    history.save_edit("A", 1, FENCE)
    if is_excluded:
        history.add(events.Exclusion, "A")
    assert len(list_messages(history, "P4")) == violation_count


def test_unrepaired_storage_loss_violates_p4(history):
    history.save_edit("A", 1, FENCE)
    history.confirm("A", 1, FENCE)
    history.add(events.StorageLoss, "A")
    assert_violation(history, "P4", "enforced version 0")


@pytest.mark.parametrize(
    ("status", "text"),
    [(429, "without Retry-After"), (202, "was not saved"), (None, "neither saved nor refused")],
)
def test_implicit_refusal_violates_p5(history, status, text):
    history.respond(history.request_edit("A", FENCE), status)
    assert_violation(history, "P5", text)


def test_refused_edit_that_exists_violates_p5(history):
    history.respond(history.request_edit("A", FENCE), 429, retry_after_s=30)
    history.listed_edits.append(SavedEdit("edit", 1, FENCE))
    assert_violation(history, "P5", "no farmer was told")


def test_retired_and_future_collars_are_not_in_the_queue():
    history = HistoryBuilder(queue_limit=1)
    history.save_edit("A", 1, FENCE)
    history.add(events.Retirement, "A")
    history.save_edit("B", 2, FENCE)
    history.register("NEW", herd_id="A")
    assert list_messages(history, "P5") == []


@pytest.mark.parametrize(("is_confirmed", "violation_count"), [(True, 1), (False, 0)])
def test_replacement_is_in_the_queue_once_its_registration_is_confirmed(is_confirmed, violation_count):
    history = HistoryBuilder(queue_limit=1)
    history.save_edit("A", 1, FENCE)
    history.add(events.Retirement, "A")
    history.register("NEW", herd_id="A")
    if is_confirmed:
        history.add(events.RegistrationResponse, "NEW")
    history.save_edit("B", 3, FENCE)
    assert len(list_messages(history, "P5")) == violation_count


def test_later_retirement_does_not_hide_an_admission_to_a_full_queue():
    history = HistoryBuilder(queue_limit=1)
    history.save_edit("A", 1, FENCE)
    history.save_edit("B", 2, FENCE)
    history.add(events.Retirement, "A")
    assert_violation(history, "P5", "queue_limit was 1")


def test_admission_to_a_full_queue_violates_p5():
    history = HistoryBuilder(queue_limit=1)
    history.save_edit("A", 1, FENCE)
    history.save_edit("B", 2, FENCE)
    assert_violation(history, "P5", "queue_limit was 1")


@pytest.mark.parametrize(
    ("herd_id", "geometry", "urgent"), [("B", None, False), ("B", FENCE, True), ("A", FENCE, False)]
)
def test_full_queue_admits_removals_urgent_edits_and_redraws(herd_id, geometry, urgent):
    history = HistoryBuilder(queue_limit=1)
    history.save_edit("A", 1, OTHER_FENCE)
    history.save_edit(herd_id, 2, geometry, urgent=urgent)
    assert list_messages(history, "P5") == []


@pytest.mark.parametrize(
    "missing_type",
    [events.RanchCreation, events.Registration, events.EditRequest, events.EditListing, events.StatusRead],
)
def test_incomplete_history_is_an_error(history, missing_type):
    history.save_edit("A", 1, FENCE)
    history.confirm("A", 1, FENCE)
    with pytest.raises(HistoryError, match=missing_type.__name__):
        find_violations(event for event in history.finish() if not isinstance(event, missing_type))
