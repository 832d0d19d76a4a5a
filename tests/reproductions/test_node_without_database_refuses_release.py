"""PLAN14, CL4: nothing refuses an emergency release while the database and two of three nodes are healthy.

Steps: three nodes behind the cluster's load balancers; the third is added to each nginx.conf with the
line that the product's template renders. That node loses only its connections to the database (CONTROL=1:
no fault). For each of 12 ranches, a client sends a release, and repeats it with the same key on every
load balancer in turn, for 60 s.
Expected: every release is saved. Bug: each nginx sends about a third of the ranches to that node, which
answers 503 every time.
"""

import re
import signal
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.processes import list_own_processes, signal_processes
from tests.reproductions.support.proxied_nodes import start_proxied_node
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

DURATION_S = 60


def reload_load_balancers(cluster, transform):
    for name, pid in cluster.read_descriptor()["pids"].items():
        if name.startswith("nginx"):
            path = cluster.directory / "data" / name / "nginx.conf"
            path.write_text(transform(path.read_text()))
            signal_processes(list_own_processes([pid])[:1], signal.SIGHUP)
    time.sleep(2)


def find_violations(cluster):
    def send_release(ranch):
        key, urls, statuses = uuid.uuid4().hex, cycle(cluster.descriptor["urls"]), []
        deadline = time.time() + DURATION_S
        while statuses[-1:] != [201] and time.time() < deadline:
            statuses.append(
                ranch.send_request(
                    "POST", "/release", None, {"Idempotency-Key": key}, next(urls), timeout_s=30
                )[0]
            )
            time.sleep(1)
        return statuses

    ranches = [Ranch(cluster) for _ in range(12)]
    for ranch in ranches:
        ranch.save_edit(build_paddock(0))
    first_address = cluster.descriptor["nodes"][0]["url"].removeprefix("http://")
    with start_proxied_node(cluster) as node:
        reload_load_balancers(
            cluster,
            lambda text: re.sub(
                rf"(?m)^ *server {first_address} .*\n",
                lambda match: match[0] + match[0].replace(first_address, node.address),
                text,
            ),
        )
        try:
            node.set_database_link(IS_CONTROL)
            time.sleep(15)
            with ThreadPoolExecutor(len(ranches)) as executor:
                results = list(executor.map(send_release, ranches))
        finally:
            reload_load_balancers(
                cluster, lambda text: re.sub(rf"(?m)^ *server {node.address} .*\n", "", text)
            )
    refused = [statuses for statuses in results if statuses[-1] != 201]
    print(
        f"attempt_counts={[len(statuses) for statuses in results]} "
        f"refused_statuses={ {status for each in refused for status in each} }"
    )
    if refused:
        yield (
            f"{len(refused)} of {len(ranches)} ranches could not save a release through any load balancer "
            f"for {DURATION_S} s"
        )


def test_node_without_database_refuses_release():
    with start_cluster(node_count=2) as cluster:
        assert_no_violations(find_violations(cluster))
