"""API2: a node saves no write that waited while it was paused. API1: a delayed attempt cannot undo a later
write.

Steps: machine 0 (its load balancer and its node) is paused with SIGSTOP. For each of 8 ranches, `cuesta
move` goes to that machine and hangs, and the farmer interrupts it with Ctrl-C after 10 s. `cuesta
release` then succeeds on machine 1. Machine 0 resumes.
Expected: every herd stays released.
Bug: the resumed load balancer passes the waiting edits to the ranch's node. If that is the other node, it
ignores the old Attempt-Time, saves the edit, and fences the released herd again.
Control: the commands go directly to the paused node, which refuses the edits when it resumes.
"""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from tests.reproductions.support.clusters import EXECUTABLE, start_cluster
from tests.reproductions.support.commands import build_environment, run_command, write_file
from tests.reproductions.support.processes import list_process_tree, signal_processes
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

RANCH_COUNT = 8


def find_violations(cluster):
    descriptor = cluster.read_descriptor()
    paused_url = descriptor["nodes"][0]["url"] if IS_CONTROL else descriptor["urls"][0]
    ranches = [Ranch(cluster) for _ in range(RANCH_COUNT)]
    for ranch in ranches:
        ranch.save_edit(build_paddock(0))
    # As in ordinary service, the load balancer has idle connections to both nodes.
    with ThreadPoolExecutor(4 * RANCH_COUNT) as executor:
        list(executor.map(Ranch.get_herd, ranches * 8))
    path = write_file(ranches[0], "fence.json", build_paddock(1))
    cluster.url = descriptor["urls"][1]
    pids = [pid for name in ("nginx-0", "backend-0") for pid in list_process_tree(descriptor["pids"][name])]

    def move_and_release(ranch):
        process = subprocess.Popen(
            [EXECUTABLE, "move", "cows", "--geometry", path],
            env=build_environment(ranch, paused_url),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        time.sleep(10)
        process.send_signal(signal.SIGINT)
        assert process.wait(40) != 0, "the move succeeded"
        assert run_command(ranch, "release").returncode == 0 and ranch.get_herd()["is_released"], (
            "the release failed"
        )

    signal_processes(pids, signal.SIGSTOP)
    try:
        with ThreadPoolExecutor(RANCH_COUNT) as executor:
            list(executor.map(move_and_release, ranches))
    finally:
        signal_processes(pids, signal.SIGCONT)
    time.sleep(5)
    if fenced_count := sum(not ranch.get_herd()["is_released"] for ranch in ranches):
        yield (
            f"{fenced_count} of {RANCH_COUNT} released herds were fenced again by an edit from before the "
            "release"
        )


def test_paused_machine_saves_stale_write():
    with start_cluster(node_count=2) as cluster:
        assert_no_violations(find_violations(cluster))
