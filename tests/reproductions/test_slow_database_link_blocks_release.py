"""PLAN14, P4, P8, CL4: one node's fault holds back no release and no escape.

Steps: three nodes. One node's link to the database is congested: it delays all bytes by DELAY_S each way,
and loses none. The other nodes and the database are healthy. In a ranch of that node, an animal escapes,
and a release is saved through a healthy node. The collars keep reporting through the ingress for
DURATION_S.
Expected: the release is delivered and the escape raises its event, by that node or after a handover.
Bug: the node keeps the ranch and stays ready, but cannot load the release or save the escape while the
link is slow.
CONTROL=1: the link is cut instead, which the cluster survives.
"""

import contextlib
import queue
import socket
import threading
import time

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.proxied_nodes import TcpProxy, create_owned_ranch, start_proxied_node
from tests.reproductions.support.responses import send_request
from tests.reproductions.support.shapes import get_center
from tests.reproductions.support.times import sleep_until, wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

DELAY_S, DURATION_S = 0.3, 45


class DelayingProxy(TcpProxy):
    delay_s = 0

    def relay_bytes(self, source, destination):
        chunks = queue.Queue()
        threading.Thread(target=self.send_chunks, args=(chunks, destination), daemon=True).start()
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                chunks.put((time.time() + self.delay_s, data))
        chunks.put(None)

    def send_chunks(self, chunks, destination):
        with contextlib.suppress(OSError):
            for due_at, data in iter(chunks.get, None):
                sleep_until(due_at)
                self.is_connected.wait()
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)


def find_violations(cluster):
    with start_proxied_node(cluster, DelayingProxy) as node:
        ranch = create_owned_ranch(cluster, node)
        node.set_database_link(not IS_CONTROL)
        DelayingProxy.delay_s = DELAY_S
        time.sleep(5)
        assert ranch.animals[0].walk_to(get_center(5)) == "escaped"
        ranch.call_api("POST", "/release")
        released_at, statuses = time.time(), []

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
        details = (
            f"elapsed_s={time.time() - released_at:.0f} {fenced_count=} "
            f"is_owner={ranch.call_api('GET', '')['owner'] == node.address} "
            f"escape_event_count={ranch.list_event_types().count('animal_outside')} "
            f"webhook_statuses={ {status: statuses.count(status) for status in set(statuses)} } "
            f"readyz={send_request(node.url, '', 'GET', '/readyz')[:2]}"
        )
        print(details)
        DelayingProxy.delay_s = 0
        if not is_complete:
            yield details


def test_slow_database_link_blocks_release():
    with start_cluster(node_count=2) as cluster:
        assert_no_violations(find_violations(cluster))
