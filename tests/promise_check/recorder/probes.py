"""Faults that need a ranch of their own, which no other client reads or changes."""

import time

from cuesta.storage.connection.primary import open_connection
from tests.promise_check.recorder.area_releases import CRASH_RELEASE_NAME, StaffClient
from tests.promise_check.recorder.client import RanchClient
from tests.promise_check.recorder.collars import CollarRunner
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_rectangle, convert_geometry
from tests.reproductions.support.times import wait_until

DELIVERY_TIMEOUT_S = 90
STABLE_PLACEMENT_S = 20  # A node that has returned from the previous fault has its ranches by then.


class ProbeRanch:
    def __init__(self, run, server):
        ranch = Ranch(run.deployment.cluster, (3,), network_id=server.network_id)
        self.client = RanchClient(run, ranch, f"probe {server.network_id}")
        [self.animal] = ranch.animals
        collar_client = RanchClient(run, ranch, f"probe collar {server.network_id}")
        self.runner = CollarRunner(collar_client, self.animal, False, server)
        run.start_thread(self.runner.run_collar)
        self.edit_count = 0

    def wait_until_enforced(self, geometry):
        """This reads only the collar, because a read of the API can apply a pending release."""
        rings, collar = convert_geometry(geometry), self.animal.collar
        return wait_until(lambda: collar.flash.active.fence.rings == rings, DELIVERY_TIMEOUT_S)

    def deliver_fence(self):
        self.edit_count += 1
        geometry = build_rectangle(0, 0, 300 + self.edit_count, 300)
        self.client.call_api("POST", "/edits", {"herd_id": "cows", "geometry": geometry})
        return self.wait_until_enforced(geometry)


def fail_network(run, server_index, duration_s):
    """No byte reaches one network's server, until a fence has been delivered through the other."""
    server, probe = run.deployment.servers[server_index], run.probes[1 - server_index]
    time.sleep(STABLE_PLACEMENT_S)
    owners_before = list_owners(run)
    server.proxy.is_connected.clear()
    time.sleep(duration_s)
    is_delivered, owners_after = probe.deliver_fence(), list_owners(run)
    server.proxy.is_connected.set()
    owners = {"owners_before": owners_before, "owners_after": owners_after}
    run.write_record(
        "network_outage", None, network_id=server.network_id, is_delivered=is_delivered, **owners
    )


def list_owners(run):
    return {client.ranch.ranch_id: client.call_api("GET", "")["owner"] for client in run.clients}


async def lock_ranch(database_url, ranch_id):
    connection = await open_connection(f"{database_url}?target_session_attrs=read-write")
    await connection.execute("BEGIN; SET LOCAL idle_in_transaction_session_timeout = 0")
    await connection.execute("SELECT FROM ranches WHERE ranch_id = $1 FOR UPDATE", ranch_id)
    return connection


def crash_before_application(run, fail_nodes):
    """Lock a ranch, so that its release is answered as pending. `fail_nodes` then unlocks it."""
    deployment, probe, staff = run.deployment, run.probes[0], StaffClient(run)
    ranch_id, was_fenced = probe.client.ranch.ranch_id, probe.deliver_fence()
    connection = deployment.portal.call(lock_ranch, deployment.cluster.descriptor["database_url"], ranch_id)
    release = staff.call_api("POST", "", {"name": CRASH_RELEASE_NAME, "ranch_ids": [ranch_id]})
    fail_nodes(lambda: deployment.portal.call(connection.close))
    run.write_record(
        "release_crash",
        None,
        was_fenced=was_fenced,
        was_pending=release["pending_ranch_ids"] == [ranch_id],
        is_released=probe.wait_until_enforced(None),
    )
    staff.call_api("POST", f"/{release['id']}/undo")
