"""The checker accepts a correct history, and reports a planted violation of each rule."""

import json
import subprocess
import sys
from functools import reduce
from operator import getitem
from pathlib import Path

import pytest

from tests.promise_check.__main__ import run_command
from tests.promise_check.checker.evaluation import evaluate_rules
from tests.promise_check.sample_history import (
    DEV_EUI,
    POSITION,
    RINGS,
    TRADED_DEV_EUI,
    build_sample_history,
    format_time,
)

FIRST_ASSIGNMENT = ("proof", "statement", "edits", 0, "assignments", 0)
ESCAPE_EVENT = {"sequence": 2, "type": "animal_outside", "occurred_at": format_time(70), "dev_eui": DEV_EUI}
# For each rule, the path of a value in the sample history, and its replacement.
PLANTED_VIOLATIONS = {
    "check_revoked_tokens": (("token use", "status"), 200),
    "check_skewed_nodes": (("skewed read", "status"), 200),
    "check_internal_errors": (("failed attempt", "status"), 500),
    "check_refusals": (("refused attempt", "retry_after"), None),
    "check_outcome_per_key": (("repeated attempt", "change_id"), "other"),
    "check_attempts_before_backpressure": (("failed attempt", "change_id"), "other"),
    "check_release_admission": (("release", "status"), 429),
    "check_change_list": (("final", "change_ids"), ["edit"]),
    "check_stored_edits": (("stored edit", "edit", "geometry"), None),
    "check_edit_versions": (("release", "response", "version"), 1),
    "check_herd_plans": (("herds", "items", 1, "current_edit"), None),
    "check_memberships": (("escape read", "items", 0, "herd_id"), "cows"),
    "check_readiness": (("activation", "time"), 35),
    "check_change_sets": (("release", "response", "changes", "fences"), []),
    "check_reviewed_changes": (("review", "changes", "fences"), []),
    "check_fence_removals": (("join", "target", "herd_id"), "empty"),
    "check_enforced_versions": (("removal", "version"), 0),
    "check_enforced_fences": (("activation", "time"), 5),
    "check_convergence": (("final", "collars", 0, "status"), "pending"),
    "check_final_release": (("removal", "rings"), RINGS),
    "check_queue_lengths": (("downlink", "queue_length"), 2),
    "check_shown_receipts": (("return read", "items", 0, "confirmed_version"), 2),
    "check_accepted_receipts": (("escape read", "items", 0, "confirmed_version"), 0),
    "check_monotonic_versions": (("return read", "items", 0, "due_version"), 0),
    "check_status_regression": (("return read", "items", 0, "has_due_fence"), False),
    "check_synced_status": (("return read", "items", 0, "desired_version"), 2),
    "check_desired_versions": (("escape read", "items", 0, "desired_version"), 0),
    "check_flags": (("return read", "items", 0, "flags"), ["key_mismatch"]),
    "check_escape_events": (("final", "events", 0, "type"), "battery_low"),
    "check_extra_escape_events": (("final", "events", 1), ESCAPE_EVENT),
    "check_counted_escape_events": (("removal report", "escape_count"), 4),
    "check_shown_escapes": (("escape read", "items", 0, "containment"), "contained"),
    "check_shown_returns": (("return read", "items", 0, "containment"), "escaped"),
    "check_event_followers": (("streamed_event 2", "event", "sequence"), 3),
    "check_release_events": (("final", "events", 1, "type"), "herd_ready"),
    "check_notifications": (("notification", "sequence"), 2),
    "check_proof_collars": (("proof", "statement", "incidents", 0, "dev_eui"), "02C0000000000002"),
    "check_proof_receipts": ((*FIRST_ASSIGNMENT, "receipts"), []),
    "check_proof_enforcements": ((*FIRST_ASSIGNMENT, "possible_from"), None),
    "check_proof_due_fences": ((*FIRST_ASSIGNMENT, "due_until"), format_time(30)),
    "check_proof_escapes": (("proof", "statement", "incidents"), []),
    "check_proof_returns": (("proof", "statement", "incidents", 0, "ended_at"), None),
    "check_shown_positions": (("return read", "items", 0, "position", "latitude"), 0.0003),
    "check_shown_pulse_limits": (("return read", "items", 0, "is_pulse_limit_reached"), True),
    "check_release_selections": (("area release", "response", "herds"), []),
    "check_release_progress": (("area read", "release", "pending_ranch_ids"), ["area"]),
    "check_released_herds": (("area read", "herds", 0, "current_edit"), None),
    "check_release_repetitions": (("area attempt", "change_id"), "second"),
    "check_release_list": (("area final", "release_ids"), ["second"]),
    "check_area_release_events": (("area events", "items"), [{"type": "ranch_released"}] * 3),
    "check_released_collars": (("area removal", "rings"), RINGS),
    "check_stimulus_totals": (("stimuli", "total", "cue_count"), 50),
    "check_final_stimuli": (("stimuli", "total", "pulse_count"), 0),
    "check_unreported_stimuli": (("unreported stimuli", "total", "pulse_count"), 0),
    "check_track_positions": (("track", "items", 1, "time"), format_time(20)),
    "check_track_losses": (("kill", "action"), "pause"),
    "check_transferred_tracks": (
        ("transferred track", "items"),
        [{"time": format_time(15), "position": POSITION, "dev_eui": TRADED_DEV_EUI}],
    ),
    "check_grazing_records": (("grazing", "items", 0, "ended_at"), None),
    "check_stolen_lists": (("trader final", "stolen_collars"), []),
    "check_stolen_events": (("trader final", "events", 0, "occurred_at"), format_time(35)),
    "check_stolen_fences": (("stolen activation", "version"), 2),
    "check_undecodable_positions": (("member track", "items", 0, "position", "latitude"), 0.0003),
    "check_pending_releases": (("release crash", "is_released"), False),
    "check_committed_views": (("receipt read", "items", 0, "confirmed_version"), 0),
    "check_current_views": (("view read", "items", 0, "confirmed_version"), 0),
    "check_view_resumptions": (("view update", "is_reset"), True),
    "check_final_view": (("final view", "items", 0, "position"), None),
    "check_foreign_webhooks": (("foreign webhook", "status"), 204),
    "check_own_webhooks": (("moved webhook", "status"), 403),
    "check_downlink_networks": (("other queue", "has_downlink"), True),
    "check_move_completion": (("moved webhook", "network_id"), "default"),
    "check_network_isolation": (("outage", "is_delivered"), False),
    "check_outage_placement": (("outage", "owners_after", "ranch"), "other"),
    "check_frame_counters": (("second frame", "frame_counter"), 0),
    "check_group_deliveries": (("reception", "has_activated"), False),
    "check_member_indices": (("stolen membership", "member_index"), 0),
    "check_named_members": (("message", "member_indices"), [0, 1]),
    "check_version_fences": (("group activation", "dev_eui"), "02C0000000000006"),
    "check_stolen_members": (("departure", "group_id"), "other"),
}


def plant_violation(rule_name):
    records = build_sample_history()
    path, value = PLANTED_VIOLATIONS[rule_name]
    reduce(getitem, path[:-1], records)[path[-1]] = value
    return list(records.values())


def write_history(directory, records):
    path = directory / "history.jsonl"
    path.write_text("".join(json.dumps(record) + "\n" for record in records))
    return str(path)


def test_every_rule_applies_to_the_correct_history_and_accepts_it():
    results = evaluate_rules(list(build_sample_history().values()))
    assert results.keys() == PLANTED_VIOLATIONS.keys()
    assert {name: each for name, each in results.items() if each.violations or not each.check_count} == {}


@pytest.mark.parametrize("rule_name", PLANTED_VIOLATIONS)
def test_a_rule_reports_its_planted_violation(rule_name):
    assert evaluate_rules(plant_violation(rule_name))[rule_name].violations


@pytest.mark.parametrize(
    "rule_name",
    [
        name
        for name, (path, _) in PLANTED_VIOLATIONS.items()
        if path[0] in ("herds", "escape read", "return read")
    ],
)
def test_a_rule_reports_the_same_violation_in_the_pushed_view(rule_name):
    records = [
        record | {"kind": f"view_{record['kind']}"} if record["kind"] in ("collars", "herds") else record
        for record in plant_violation(rule_name)
    ]
    violations = evaluate_rules(records)[rule_name].violations
    assert violations and all(each.startswith("view of ") for each in violations)


def test_an_effect_of_a_report_that_only_got_403_is_a_violation():
    records = build_sample_history()
    records["escape webhook"]["status"] = 403
    results = evaluate_rules(list(records.values()))
    assert results["check_track_positions"].violations


@pytest.mark.parametrize(
    ("position_form", "status", "is_expected"),
    [
        ("low_bits", [2, 2, 0, 0], True),
        ("offset", [2, 2, 0, 0], True),
        ("brief", [2, 1, 0, 0], True),
        ("brief", [2, 2, 0, 0], False),
    ],
)
def test_a_track_must_have_a_shortened_position_whose_reference_was_accepted(
    position_form, status, is_expected
):
    records = build_sample_history()
    records["removal report"] |= {"position_form": position_form, "status": status}
    records["track"]["items"][-1]["time"] = format_time(50)
    records["kill"]["action"] = "pause"
    assert bool(evaluate_rules(list(records.values()))["check_track_losses"].violations) == is_expected


def test_the_exit_status_distinguishes_correct_violating_and_incomplete_histories(tmp_path):
    records = list(build_sample_history().values())
    histories = [records, plant_violation("check_flags"), records[:-1]]
    assert [run_command(["check", write_history(tmp_path, each)]) for each in histories] == [0, 1, 2]


def test_the_checker_imports_nothing_from_the_backend(tmp_path):
    program = "import runpy, sys; sys.modules['cuesta'] = None; "
    program += "runpy.run_module('tests.promise_check', {}, '__main__')"
    command = [
        sys.executable,
        "-c",
        program,
        "check",
        write_history(tmp_path, build_sample_history().values()),
    ]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True)
