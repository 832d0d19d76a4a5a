"""Observes the three database nodes of a cluster."""

import re
import time
import uuid

from tests.reproductions.support.responses import send_request
from tests.reproductions.support.times import wait_until


def read_store_metric(cluster, name):
    """`name` follows cuesta_store_. Return None if the metric is absent."""
    text = send_request(cluster.read_descriptor()["nodes"][0]["url"], "", "GET", "/metrics")[1]
    match = re.search(rf"^cuesta_store_{name} (\S+)", str(text), re.MULTILINE)
    return float(match[1]) if match else None


def has_full_redundancy(cluster):
    names = "streaming_standbys", "healthy_etcd_members"
    return [read_store_metric(cluster, name) for name in names] == [2, 3]


def find_standby_name(cluster):
    return next(cluster.data_directory.glob("database-*/data/standby.signal")).parts[-3]


def save_release(ranch, timeout_s):
    """Repeat an emergency release, and return whether it was saved within `timeout_s`."""
    started_at, headers = time.monotonic(), {"Idempotency-Key": uuid.uuid4().hex}
    is_saved = wait_until(lambda: ranch.send_request("POST", "/release", {}, headers)[0] == 201, timeout_s, 1)
    print(f"is_saved={is_saved} after {time.monotonic() - started_at:.1f} s")
    return is_saved
