"""ST9, CL1: after a longer loss of reports, a return is shown a few reports later, because the owner sends a
challenge.

Steps: three nodes. The port of a ranch's owner is unreachable for about 8 s, while its database
connections work (CONTROL=1: no fault). The standby saves an escape. The partition ends. Five reports are
lost, the animal returns, and its collar sends 40 inside reports and receives every downlink.
Expected: the animal is shown as contained after a few reports.
Bug: the former owner has not reloaded the ranch, so it neither logs these reports nor sends a challenge.
The animal stays `escaped`.
"""

import time

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.proxied_nodes import create_owned_ranch, start_proxied_node
from tests.reproductions.support.shapes import get_center
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    with start_proxied_node(cluster) as node:
        ranch = create_owned_ranch(cluster, node, (2,))
        [animal] = ranch.animals
        time.sleep(60)  # A gateway sends a challenge only a minute after its last fragment.
        if not IS_CONTROL:
            node.port_proxy.is_connected.clear()
        time.sleep(4)
        assert animal.walk_to(get_center(5)) == "escaped"
        assert ranch.exchange_until(lambda: ranch.get_collar(animal)["containment"] == "escaped"), (
            "the escape was not saved"
        )
        ranch.exchange_frames(2)
        node.port_proxy.is_connected.set()
        assert wait_until(lambda: ranch.call_api("GET", "")["owner"] == node.address, 30), (
            "the owner did not return"
        )
        time.sleep(2)
        assert animal.walk_to(get_center(0)) == "contained"
        for _ in range(5):
            animal.build_uplink()
        first_counter = animal.frame_counter
        has_returned = ranch.exchange_until(
            lambda: ranch.get_collar(animal)["containment"] == "contained", 40
        )
        print(f"{has_returned=} report_count={animal.frame_counter - first_counter}")
        if not has_returned:
            yield f"after 40 inside reports, the herd has escaped_count={ranch.get_herd()['escaped_count']}"


def test_returning_owner_keeps_animal_escaped():
    with start_cluster(node_count=2) as cluster:
        assert_no_violations(find_violations(cluster))
