"""API10: `--wait` succeeds only if every collar has confirmed the fence or stored the scheduled move.

Steps: a herd of two collars has 40 pending daily moves. Both animals are penned until this evening,
before the first move. No collar transmits any more. Then `cuesta move cows --to P1 --at DAY_45 --timeout
3`.
Expected: exit status 1, because no collar has stored the move. The herd's plan counts both as pending.
Bug: exit status 0 and "0 confirmed.". `GET edits/{id}` also counts both collars as `superseded` in the
40th move, which is pending.
Control: the animals are not penned.
"""

import time

from tests.reproductions.support.commands import run_command
from tests.reproductions.support.ranch_actions import create_fenced_ranch, save_feature
from tests.reproductions.support.shapes import build_paddock, build_rectangle
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch, now = create_fenced_ranch(cluster, 2), time.time()
    for column in (0, 1):
        save_feature(ranch, "paddocks", f"P{column}", build_paddock(column))
    moves = [
        {"paddock_id": f"P{day % 2}", "activate_at": format_time(now + day * 86400)} for day in range(1, 41)
    ]
    ranch.call_api("PUT", "/herds/cows/plan", {"moves": moves})
    if not IS_CONTROL:
        ranch.call_api(
            "POST",
            "/edits",
            {
                "dev_euis": [animal.dev_eui for animal in ranch.animals],
                "geometry": build_rectangle(100, 100, 200, 200),
                "until": format_time(now + 6 * 3600),
            },
        )
    result = run_command(
        ranch, "move", "cows", "--to", "P1", "--at", format_time(now + 45 * 86400), "--timeout", 3
    )
    assert result.returncode in (0, 1) and result.stdout.startswith("Edit"), result
    moves = ranch.call_api("GET", "/herds/cows/plan")["moves"]
    if result.returncode == 0:
        yield (
            f"exit status 0, last line {result.stdout.splitlines()[-1]!r}; "
            f"the plan has {moves[-1]['progress']}; "
            f"stored_versions={[ranch.get_collar(animal)['stored_version'] for animal in ranch.animals]}"
        )
    if (progress := ranch.call_api("GET", f"/edits/{moves[39]['id']}")["progress"])["superseded"]:
        yield f"the pending 40th move has {progress}"


def test_wait_succeeds_without_any_receipt(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
