"""API11 and WARN1: at a terminal a command asks before it saves a new risk, and every import shows its new
risks.

Steps: at a terminal, `cuesta move` and `cuesta collars import` show their preview and wait for an answer.
Meanwhile another person records a road in the destination paddock. The farmer answers "y".
Expected: 409 or a second question, because the result now has a danger that the preview lacked.
Bug: both save. `move` prints the danger only after saving; `collars import` prints "Saved." and never
shows it.
Control: the road is recorded before the command starts.
"""

import contextlib
import os
import pty
import select
import subprocess

from tests.reproductions.support.clusters import EXECUTABLE
from tests.reproductions.support.commands import build_environment, write_file
from tests.reproductions.support.ranch_actions import create_fenced_ranch, save_feature
from tests.reproductions.support.shapes import build_line, build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def run_at_terminal(ranch, arguments, before_answer):
    """Answer the first question with "y" and any later one with "n".

    Return the output before and after the answer.
    """
    controller, terminal = pty.openpty()
    process = subprocess.Popen(
        [EXECUTABLE, *map(str, arguments)],
        env=build_environment(ranch),
        stdin=terminal,
        stdout=terminal,
        stderr=terminal,
    )
    os.close(terminal)
    outputs = [""]
    with contextlib.suppress(OSError):
        while select.select([controller], [], [], 60)[0]:
            outputs[-1] += os.read(controller, 65536).decode()
            if outputs[-1].rstrip().endswith("[y/N]:"):
                if len(outputs) == 1:
                    before_answer()
                os.write(controller, b"y\n" if len(outputs) == 1 else b"n\n")
                outputs.append("")
    process.wait(30)
    assert len(outputs) > 1, f"no question: {outputs}"
    return outputs[0], "".join(outputs[1:])


def find_violations(cluster):
    for name in ("move", "collars import"):
        ranch = create_fenced_ranch(cluster, 2)
        save_feature(ranch, "paddocks", "Far", build_paddock(6))
        ranch.call_api("POST", "/herds", {"id": "bulls"})
        ranch.call_api("POST", "/edits", {"herd_id": "bulls", "paddock_id": "Far"})
        path = write_file(ranch, "collars.csv", f"dev_eui,herd\n{ranch.animals[0].dev_eui},bulls\n")
        arguments = ["move", "cows", "--to", "Far"] if name == "move" else ["collars", "import", path]

        def record_road():
            save_feature(ranch, "hazards", "highway", build_line((1950, -100), (1950, 500)))

        if IS_CONTROL:
            record_road()
        version = ranch.get_collar(ranch.animals[0])["desired_version"]
        preview, result = run_at_terminal(ranch, arguments, (lambda: None) if IS_CONTROL else record_road)
        if ranch.get_collar(ranch.animals[0])["desired_version"] != version and "highway" not in preview:
            yield (
                f"{name}: saved a fence across the highway without a question; "
                f"shown afterwards: {'highway' in result}"
            )


def test_confirmation_saves_unreviewed_hazard(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
