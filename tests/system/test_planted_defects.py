"""The recorder and the checker together detect a real defect against each promise."""

import sys
from pathlib import Path

import pytest

from cuesta.checker.model.operations import SaveEdit
from tests.model import steps
from tests.model.backend import start_backend
from tests.support.simulation import assert_success, run_scenario
from tests.system.defective_node import omit_warnings_and_marks

DEFECTIVE_NODE = str(Path(__file__).with_name("defective_node.py"))
OVERRIDES = ["backend.node_count=1", "max_duration_s=3600", "collar.forged_report_probability=0.1"]


async def test_the_same_run_without_a_defect_passes(tmp_path):
    assert_success(await run_scenario("small", tmp_path, OVERRIDES))


@pytest.mark.parametrize(
    ("promise", "expected_text"),
    [
        ("P1", "was lost"),
        ("P2", "another geometry"),
        ("P3", "before it was acknowledged"),
        ("P4", "confirmed_version 0"),
        ("P5", "was admitted"),
        ("P6", "moves"),
    ],
)
async def test_checker_reports_the_defect(tmp_path, promise, expected_text):
    overrides = OVERRIDES + ["operations.count=60", "operations.mean_interval_s=10"] * (promise == "P6")
    report = await run_scenario(
        "small", tmp_path, overrides, backend_command=[sys.executable, DEFECTIVE_NODE, promise]
    )
    messages = [violation["message"] for violation in report.violations if violation["promise"] == promise]
    assert any(expected_text in message for message in messages), messages


async def test_checker_reports_downlinks_beyond_the_duty_cycle(tmp_path):
    overrides, command = ["backend.node_count=1", "faults=[]"], [sys.executable, DEFECTIVE_NODE, "P7"]
    report = await run_scenario("shared_duty_cycle", tmp_path, overrides, backend_command=command)
    assert {violation["promise"] for violation in report.violations} == {"P7"}


@pytest.mark.parametrize(
    ("defect", "overrides", "expected_text"),
    [
        ("P8-warnings", ["edits.urgent=true"], "is unfenced, and no operation warned"),
        ("P8-handovers", [], "although its fence joined the new one"),
        ("P8-escapes", ["collar.gps_error_m=60"], "has 0 animal_outside events"),
        ("P8-counts", ["edits.urgent=true"], "unfenced_count of 0"),
    ],
)
async def test_checker_reports_a_defect_of_containment(tmp_path, defect, overrides, expected_text):
    command = [sys.executable, DEFECTIVE_NODE, defect]
    report = await run_scenario("one_move", tmp_path, overrides, backend_command=command)
    messages = [violation["message"] for violation in report.violations if violation["promise"] == "P8"]
    assert any(expected_text in message for message in messages), messages
    assert (report.unannounced_unfenced_animal_s > 0) == (defect in ("P8-warnings", "P8-handovers"))


async def test_model_reports_each_risk_of_which_nothing_warned(tmp_path):
    edit = steps.Operate(SaveEdit("edit", "cows", shape="A"))
    # Only the protocol 1 collar c0 is heard before the move of c3 is saved.
    move_of_unheard_collar = [
        steps.InstallFirmware(("c3",), "no handover"),
        edit,
        steps.ExchangeFrames(("c0",), 3),
        steps.RunPeriodicTasks(2500),
        steps.Operate(SaveEdit("first", "heifers", shape="A")),
        steps.Operate(SaveEdit("move", "heifers", shape="B", activate_at_s=9000)),
    ]
    sequences = {
        "contained on an unannounced hazard": [steps.SaveHazard("road-A"), edit, steps.Converge()],
        "move is not marked": [*move_of_unheard_collar, steps.Converge()],
        "unannounced unfenced walk": [
            *move_of_unheard_collar,
            steps.ExchangeFrames(("c3",), 6),
            steps.AdvanceTime(9000),
        ],
    }
    async with start_backend(tmp_path, omit_warnings_and_marks) as backend:
        for subject, sequence in sequences.items():
            assert (await backend.run_steps(sequence)).error.subject == subject
