"""No other test runs the benchmarks, so a moved module would break them unnoticed."""

import subprocess
import sys
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).parent.parent


def test_every_benchmark_can_be_imported():
    paths = [path.relative_to(ROOT_DIRECTORY) for path in ROOT_DIRECTORY.glob("benchmarks/**/*.py")]
    names = [".".join(path.with_suffix("").parts) for path in paths if not path.stem.startswith("__")]
    assert "benchmarks.rollout" in names
    command = [sys.executable, "-c", f"import {', '.join(names)}"]
    result = subprocess.run(command, cwd=ROOT_DIRECTORY, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stderr
