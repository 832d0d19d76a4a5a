"""PRF4: a proof has each period whose reports were lost.

Steps: PostgreSQL is paused, and a collar reports that it has no valid fix, which gets 204. Its owner is then
killed, or paused so that it loses the ranch (CONTROL=1: neither). The collar reports that its animal is
contained, and the database returns.
Expected: an `unfenced` or `unrecorded` incident covers the report without a fix, and has ended.
Bug: the signed proof has no incident.
"""

import signal
import time

import pytest

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.processes import (
    list_database_pids,
    list_process_tree,
    pause_processes,
    signal_processes,
)
from tests.reproductions.support.proofs import get_statement
from tests.reproductions.support.ranch_actions import send_uplink_without_fix
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import format_time, wait_until
from tests.reproductions.support.violations import IS_CONTROL


@pytest.mark.parametrize("owner_signal", [signal.SIGKILL, signal.SIGSTOP])
def test_outage_and_takeover_hide_no_lost_report(owner_signal):
    with start_cluster(node_count=2) as cluster:
        ranch = Ranch(cluster, (2,))
        [animal] = ranch.animals
        ranch.save_edit(build_paddock(0))
        ranch.wait_until_ready()
        ranch.exchange_frames(4)
        owner = ranch.call_api("GET", "")["owner"]
        [node] = [each for each in cluster.descriptor["nodes"] if each["url"].endswith(owner)]
        owner_pids = [] if IS_CONTROL else list_process_tree(node["pid"])
        with pause_processes(list_database_pids(cluster)):
            time.sleep(8)
            send_uplink_without_fix(ranch, animal)
            query = f"dev_eui={animal.dev_eui}&at={format_time(time.time() + 1)}"
            time.sleep(3)
            signal_processes(owner_pids, owner_signal)
            time.sleep(4)
            ranch.post_webhook(animal.build_uplink())
        ranch.get_herd()
        ranch.exchange_frames(8)
        if owner_signal == signal.SIGSTOP:
            signal_processes(owner_pids, signal.SIGCONT)

        def has_ended():
            incidents = get_statement(ranch, query)["incidents"]
            assert {each["kind"] for each in incidents} & {"unfenced", "unrecorded"}
            return all(each["ended_at"] for each in incidents)

        assert wait_until(has_ended, 60)
