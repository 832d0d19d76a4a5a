"""P6 and API10: each collar gets the fence that the operations mean; exit status 0 means success.

Steps: a herd has a move planned. During an emergency release, run `cuesta plan stop cows`, or `cuesta
plan postpone cows`. Undo the release.
Expected: the move is cancelled or postponed, or the command says that it has left the suspended moves
unchanged.
Bug: it prints only "Saved.", and the collar makes the move at its original time.
Control: the command runs before the release.
"""

import time

from tests.reproductions.support.commands import run_command
from tests.reproductions.support.ranch_actions import create_fenced_ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    for command in ["stop", "postpone"]:
        ranch = create_fenced_ranch(cluster)
        activate_at = time.time() + 12
        ranch.save_edit(build_paddock(1), activate_at)
        if not IS_CONTROL:
            ranch.call_api("POST", "/release", {})
        result = run_command(ranch, "plan", command, "cows")
        if IS_CONTROL:
            ranch.call_api("POST", "/release", {})
        ranch.call_api("POST", "/release/undo")
        ranch.exchange_until(lambda: time.time() > activate_at + 2)
        ranch.wait_until_ready()
        output = result.stdout + result.stderr
        if (
            result.returncode == 0
            and "suspended" not in output.lower()
            and ranch.animals[0].is_enforcing(build_paddock(1))
        ):
            yield f"`plan {command}` printed {output!r}, but the collar made the move"


def test_plan_stop_ignored_during_release(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
