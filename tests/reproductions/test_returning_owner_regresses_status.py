"""B3, P3, CL1: status never regresses, and a node that returns from a partition reloads each ranch that a
peer has used.

Steps: three nodes. The port of a ranch's owner is unreachable for about 25 s, while its database
connections work (CONTROL=1: no fault). The standby takes over, and delivers a scheduled move; the collar
is `stored`. The partition ends, and the collar sends its usual reports, which have 11 bytes at its data
rate.
Expected: the collar stays `stored`, and the herd keeps its `stored_until`.
Bug: the former owner writes the stored version that it remembers from before the partition, and the
collar becomes `pending`.
"""

import time
from functools import partial

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.proxied_nodes import create_owned_ranch, start_proxied_node
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    with start_proxied_node(cluster) as node:
        ranch = create_owned_ranch(cluster, node, (2,))
        [animal] = ranch.animals
        animal.build_uplink = partial(animal.build_uplink, 11)
        ranch.exchange_frames(4)
        if not IS_CONTROL:
            node.port_proxy.is_connected.clear()
        time.sleep(4)
        ranch.save_edit(build_paddock(1), time.time() + 7200)
        assert ranch.exchange_until(lambda: ranch.get_collar(animal)["status"] == "stored"), (
            "the move was not stored"
        )
        ranch.exchange_frames(10)
        states = [(ranch.get_collar(animal)["status"], ranch.get_herd()["stored_until"])]
        node.port_proxy.is_connected.set()
        assert wait_until(lambda: ranch.call_api("GET", "")["owner"] == node.address, 30), (
            "the owner did not return"
        )
        time.sleep(2)
        for _ in range(6):
            ranch.exchange_frames(1)
            states.append((ranch.get_collar(animal)["status"], ranch.get_herd()["stored_until"]))
        print(f"{states=} stored_move_count={len(animal.collar.flash.stored_moves)}")
        if len(set(states)) > 1:
            yield (
                "(status, stored_until) regressed, although the collar holds its move: "
                f"{list(dict.fromkeys(states))}"
            )


def test_returning_owner_regresses_status():
    with start_cluster(node_count=2) as cluster:
        assert_no_violations(find_violations(cluster))
