"""CL2, CL4, P4, PLAN14, P8: a standby takes over from a partitioned node, and an emergency release reaches
the collars.

Steps: three nodes. One of them loses only its connections to the database (a proxy stops relaying;
CONTROL=1: no fault). The other two nodes and the database are healthy. In a ranch of that node, the
farmer saves an emergency release (201), and an animal escapes. The collars keep reporting through the
ingress for 90 s.
Expected: a healthy node takes the ranch over, so the release is delivered and the escape raises its
event.
Bug: the node keeps the ranch for as long as the fault lasts. No collar gets the release, and no escape is
saved.
"""

import time

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.proxied_nodes import create_owned_ranch, start_proxied_node
from tests.reproductions.support.responses import send_request
from tests.reproductions.support.shapes import get_center
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

DURATION_S = 90


def find_violations(cluster):
    with start_proxied_node(cluster) as node:
        ranch = create_owned_ranch(cluster, node)
        node.set_database_link(IS_CONTROL)
        time.sleep(5)
        assert ranch.animals[0].walk_to(get_center(5)) == "escaped"
        statuses = [ranch.post_webhook(ranch.animals[0].build_uplink(), cluster.descriptor["webhook_url"])]
        ranch.call_api("POST", "/release")
        released_at = time.time()

        def is_release_complete():
            for animal in ranch.animals:
                statuses.append(ranch.post_webhook(animal.build_uplink(), cluster.descriptor["webhook_url"]))
                ranch.transmit_item(animal)
            return (
                all(animal.is_enforcing(None) for animal in ranch.animals)
                and "animal_outside" in ranch.list_event_types()
            )

        is_complete = wait_until(is_release_complete, DURATION_S, 2)
        fenced_count = sum(not animal.is_enforcing(None) for animal in ranch.animals)
        owner, event_types = ranch.call_api("GET", "")["owner"], ranch.list_event_types()
        print(
            f"elapsed_s={time.time() - released_at:.0f} {fenced_count=} {owner=} "
            f"cut_node={node.address} {event_types=}",
            f"webhook_statuses={ {status: statuses.count(status) for status in set(statuses)} }",
            f"readyz={send_request(node.url, '', 'GET', '/readyz')[:2]}",
        )
        if not is_complete:
            yield (
                f"{DURATION_S} s after the release got 201, "
                f"{fenced_count} of 2 collars enforce their fence, and animal_outside "
                f"was raised {event_types.count('animal_outside')} times, "
                "although two nodes and the database are healthy"
            )
            node.process.kill()
            print("complete after the node was killed:", wait_until(is_release_complete, 30, 1))


def test_owner_without_database_keeps_ranches():
    with start_cluster(node_count=2) as cluster:
        assert_no_violations(find_violations(cluster))
