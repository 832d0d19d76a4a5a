"""API10 and WARN1: a command tells a saved change from a failed one, and prints its warnings.

Steps: `cuesta plan postpone cows` gets 200 for its write. From then on a proxy drops every request, as in
an outage that outlasts --retry-timeout. The farmer, who is told only that the API is unavailable, repeats
the command after the outage.
Expected: the output says that the change was, or may have been, saved, as it does if the write itself is
unanswered.
Bug: exit status 1, empty standard output, and "error: the API is unavailable (...)." without "The change
may have been saved". The warnings are lost too. After the repetition the move is two days later instead
of one.
Control: the outage starts one step earlier, with the response to the write.
"""

import threading
import time

from tests.reproductions.support.commands import run_command
from tests.reproductions.support.http_proxy import Proxy
from tests.reproductions.support.ranch_actions import create_fenced_ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import parse_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch, activate_at = create_fenced_ranch(cluster), int(time.time()) + 86400
    ranch.save_edit(build_paddock(1), activate_at)
    is_down = threading.Event()

    def select_action(method, path, headers):
        if is_down.is_set():
            return "drop_request"
        if method == "PUT":
            is_down.set()
            return "drop_response" if IS_CONTROL else "forward"
        return "forward"

    def get_delay_days():
        return (
            parse_time(ranch.call_api("GET", "/herds/cows/plan")["moves"][0]["activate_at"]) - activate_at
        ) / 86400

    result = run_command(
        ranch, "plan", "postpone", "cows", "--retry-timeout", 3, url=Proxy(cluster.url, select_action).url
    )
    assert get_delay_days() == 1, result
    if result.returncode and "saved" not in (result.stdout + result.stderr).lower():
        run_command(ranch, "plan", "postpone", "cows")
        yield (
            f"the postponement was saved; got exit status {result.returncode}, stdout={result.stdout!r}, "
            f"error={result.stderr.splitlines()[-1]!r}; after a repetition delay_days={get_delay_days()}"
        )


def test_saved_change_reported_as_failure(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
