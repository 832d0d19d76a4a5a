"""CL4: after etcd's NOSPACE alarm, one standby's failure must not stop all writes.

Steps: raise the alarm through etcd's maintenance API. Send SIGKILL to a standby, and repeat an emergency
release.
Expected: the release is saved within 60 s, and the store regains its redundancy.
Bug: Patroni could not drop the standby, so every commit waited for it. All metrics were healthy before.
CONTROL=1 raises no alarm.
"""

import json
import re
import signal
import ssl
import urllib.request

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.processes import signal_processes
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.replicated_store import find_standby_name, has_full_redundancy, save_release
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

TIMEOUT_S = 60


def call_etcd(cluster, path, body):
    directory = cluster.data_directory / "etcd-0"
    url = re.search(r"listen-client-urls: (\S+)", (directory / "etcd.yml").read_text())[1]
    context = ssl.create_default_context(cafile=directory / "authority.crt")
    context.load_cert_chain(directory / "member.crt", directory / "member.key")
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    opener = urllib.request.build_opener(*handlers)
    with opener.open(f"{url}/v3/maintenance/{path}", json.dumps(body).encode(), 10) as response:
        return json.load(response)


def find_violations(cluster):
    (ranch := Ranch(cluster)).save_edit(build_paddock(0))
    if not IS_CONTROL:
        member_id = call_etcd(cluster, "status", {})["header"]["member_id"]
        call_etcd(cluster, "alarm", {"action": "ACTIVATE", "memberID": member_id, "alarm": "NOSPACE"})
    signal_processes(cluster.list_service_pids(find_standby_name(cluster)), signal.SIGKILL)
    if not save_release(ranch, TIMEOUT_S):
        yield f"no release was saved within {TIMEOUT_S} s"
    elif not wait_until(lambda: has_full_redundancy(cluster), 2 * TIMEOUT_S, 1):
        yield "the store does not regain its redundancy"


def test_etcd_space_alarm_stops_writes():
    with start_cluster(database_node_count=3) as cluster:
        assert_no_violations(find_violations(cluster))
