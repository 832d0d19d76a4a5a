"""Runs the backend behind a real network server, in real time. It needs these variables for each server:

CUESTA_TEST_{TTS,CHIRPSTACK}_URL, _KEY, _OWNER and _GATEWAY_ADDRESS, as for `cuesta simulate-udp`.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

OPTION_SUFFIXES = {
    "--network-server-url": "URL",
    "--network-server-key": "KEY",
    "--owner": "OWNER",
    "--gateway-address": "GATEWAY_ADDRESS",
}


def run_scenario(name, dialect, output_directory):
    variables = {
        option: f"CUESTA_TEST_{dialect.upper()}_{suffix}" for option, suffix in OPTION_SUFFIXES.items()
    }
    if missing := [name for name in variables.values() if name not in os.environ]:
        pytest.skip(f"needs a running {dialect} server: set {', '.join(missing)}")
    options = [f"{option}={os.environ[name]}" for option, name in variables.items()]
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
