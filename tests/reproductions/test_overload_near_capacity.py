"""CL6: near its capacity, a cluster commits some receipts and escapes too late under ten times its load.

CONTROL=1 starts from a load that leaves a reserve. The machine needs 8 idle cores.
"""

import subprocess
import sys

from tests.reproductions.support.releases import REPOSITORY_DIRECTORY
from tests.reproductions.support.violations import (
    IS_CONTROL,
    assert_no_violations,
    mark_long_running,
    mark_open_bug,
)


@mark_long_running
@mark_open_bug(depends_on_timing=True)
def test_overload_near_capacity():
    options = ["--cores", "3", "--rate", "600" if IS_CONTROL else "1100"]
    command = [sys.executable, "-m", "benchmarks.load.overload", *options]
    result = subprocess.run(command, cwd=REPOSITORY_DIRECTORY, capture_output=True, text=True)
    assert "normal after" in result.stdout, result.stderr
    assert_no_violations([result.stdout] if result.returncode else [])
