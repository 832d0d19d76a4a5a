"""Runs the backend behind each real network server that the environment names, in real time."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.real_servers import read_server_options


def run_scenario(name, dialect, output_directory):
    options = [f"{option}={value}" for option, value in read_server_options(dialect).items()]
    command = [Path(sys.executable).with_name("cuesta"), "simulate-udp", name, "--output", output_directory]
    assert subprocess.call([*command, "--network-server", dialect, *options]) == 0
    return json.loads((output_directory / "report.json").read_text())


@pytest.mark.timeout(6000)
@pytest.mark.parametrize("dialect", ["tts", "chirpstack"])
def test_mixed_herds_confirm_a_move_and_a_plan(dialect, tmp_path):
    report = run_scenario("mixed", dialect, tmp_path)
    assert (report["assignment_count"], report["unconfirmed_count"], report["violations"]) == (400, 0, [])
    assert report["scheduled_moves"]["within_5_s_ratio"] > 0.8


@pytest.mark.timeout(4200)
@pytest.mark.parametrize("dialect", ["tts", "chirpstack"])
def test_200_collars_confirm_a_fence_and_a_redraw_while_a_node_is_killed(dialect, tmp_path):
    report = run_scenario("interop", dialect, tmp_path)
    assert (report["assignment_count"], report["unconfirmed_count"], report["violations"]) == (400, 0, [])
    assert [(fault["action"], fault["target"]) for fault in report["faults"]] == [("kill", "backend")]


@pytest.mark.timeout(6300)
@pytest.mark.parametrize("dialect", ["tts", "chirpstack"])
def test_mixed_herds_get_a_move_and_a_redraw_by_group_frames(dialect, tmp_path):
    report = run_scenario("mixed-groups", dialect, tmp_path)
    assert (report["assignment_count"], report["unconfirmed_count"], report["violations"]) == (160, 0, [])
    assert report["groups"]["assignment_count"] > 80  # More than either edit has.
