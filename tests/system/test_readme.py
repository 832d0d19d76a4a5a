"""The README's walk-through works as written."""

import re
import shlex
import subprocess
from pathlib import Path

from tests.support.simulation import CUESTA_COMMAND, read_until, start_cuesta

REPOSITORY_ROOT = Path(__file__).parents[2]


def read_command_blocks(heading):
    """Return the arguments of each `cuesta` command, for each code block of a README section."""
    section = (REPOSITORY_ROOT / "README.md").read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    blocks = re.findall(r"```sh\n(.*?)```", section, re.DOTALL)
    return [[shlex.split(line.removeprefix("cuesta ")) for line in block.splitlines()] for block in blocks]


def test_five_commands_confirm_a_herd_and_verify_its_proof(tmp_path, monkeypatch):
    [demo_arguments], commands = read_command_blocks("Move a herd")
    assert len(commands) <= 5
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    Path("examples").symlink_to(REPOSITORY_ROOT / "examples")

    with start_cuesta(*demo_arguments) as demo:
        data_directory = read_until(demo, r"--data-dir (\S+)")[1]
        outputs = []
        for command in commands:
            arguments = [data_directory if argument == "DIR" else argument for argument in command]
            outputs.append(subprocess.check_output([*CUESTA_COMMAND, *arguments], text=True, timeout=120))
        demo.terminate()
        assert demo.wait() == 0

    assert "12 confirmed" in outputs[-2]
    assert "12 of 12 collars confirmed" in outputs[-1]
