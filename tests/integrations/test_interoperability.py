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


@pytest.mark.timeout(4200)
@pytest.mark.parametrize("dialect", ["tts", "chirpstack"])
def test_200_collars_confirm_a_fence_and_a_redraw_while_a_node_is_killed(dialect, tmp_path):
    variables = {
        option: f"CUESTA_TEST_{dialect.upper()}_{suffix}" for option, suffix in OPTION_SUFFIXES.items()
    }
    if missing := [name for name in variables.values() if name not in os.environ]:
        pytest.skip(f"needs a running {dialect} server: set {', '.join(missing)}")
    options = [f"{option}={os.environ[name]}" for option, name in variables.items()]
    command = [Path(sys.executable).with_name("cuesta"), "simulate-udp", "interop", "--output", tmp_path]
    assert subprocess.call([*command, "--network-server", dialect, *options]) == 0
    report = json.loads((tmp_path / "report.json").read_text())
    assert (report["assignment_count"], report["unconfirmed_count"], report["violations"]) == (400, 0, [])
    assert [(fault["action"], fault["target"]) for fault in report["faults"]] == [("kill", "backend")]
