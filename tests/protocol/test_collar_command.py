"""`cuesta collar test` explains why an implementation fails."""

import subprocess
import sys

import pytest

from cuesta.conformance.shell import CollarShell
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from tests.support.simulation import CUESTA_COMMAND

IGNORES_DOWNLINKS = """
import sys
from cuesta.conformance.shell import CollarShell
shell = CollarShell(None)
for line in sys.stdin:
    print("ok" if line.startswith("downlink") else shell.execute_command(line), flush=True)
"""


def run_collar_test(*arguments):
    return subprocess.run([*CUESTA_COMMAND, "collar", "test", *arguments], capture_output=True, text=True)


def test_failed_case_names_its_rule_and_can_be_replayed(tmp_path):
    result = run_collar_test("--output", tmp_path, sys.executable, "-c", IGNORES_DOWNLINKS)
    assert result.returncode == 1
    assert "FAIL  transfer_timeout\n      A partial transfer is discarded 12 hours" in result.stdout
    replies = subprocess.check_output(
        [*CUESTA_COMMAND, "collar", "reference", "--protocol=1"],
        input=(tmp_path / "hints.input").read_bytes(),
    )
    assert replies == (tmp_path / "hints.expected").read_bytes()


@pytest.mark.parametrize(
    ("arguments", "exit_status", "message"),
    [
        (["cat"], 1, "invalid reply"),
        (["false"], 1, "exited with status 1"),
        (["--timeout=0.2", "sh -c 'sleep 600; true'"], 1, "no reply within 0.2 s"),
        (["./missing-collar"], 2, "No such file"),
    ],
)
def test_program_that_does_not_speak_the_line_protocol_is_an_error(arguments, exit_status, message):
    result = run_collar_test(*arguments)
    assert result.returncode == exit_status
    assert message in result.stderr


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("reset 00 00", "DEV_EUI must have 8 bytes, and KEY 16"),
        ("report 5 50 -", "MAX_BYTES 5 is not between 11 and 242"),
        ("report 51 101 -", "BATTERY 101"),
        ("fix 18000000 0", "LONGITUDE 18000000"),
        ("error 11", "METRES 11"),
        ("slot 6 0", "SPREADING_FACTOR 6"),
    ],
)
def test_reference_collar_refuses_an_argument_that_is_out_of_range(line, message):
    with pytest.raises(ValueError, match=message):
        CollarShell(REFERENCE_CAPABILITIES).execute_command(line)
