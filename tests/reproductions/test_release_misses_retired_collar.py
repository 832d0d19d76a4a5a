"""PLAN14: an emergency release removes the fence of a retired collar that reports before the release is
undone.

Steps: the network server posts to the documented URL for several ranches, /v1/webhooks/tts. Two collars
confirm a fence. One is retired, stays on its animal and keeps reporting. The ingress is restarted
(CONTROL=1: no restart). The farmer saves an emergency release, and both collars report 30 times.
Expected: both collars drop their fence, as the response's note `releases_retired_collars` says.
Bug: the retired collar's webhooks get 204 as those of an unknown device. It gets no downlink and keeps
its fence.
"""

import signal

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.processes import list_own_processes, signal_processes
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import list_warning_codes, select_fields, send_request
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


class SharedApplicationRanch(Ranch):
    def post_webhook(self, body, url=None, timeout_s=10):
        descriptor = self.cluster.descriptor
        return send_request(
            descriptor["webhook_url"],
            descriptor["webhook_token"],
            "POST",
            "/v1/webhooks/tts",
            body,
            timeout_s=timeout_s,
        )[0]


def restart_ingress(cluster):
    former_pid = cluster.read_descriptor()["pids"]["ingress"]
    signal_processes(list_own_processes([former_pid]), signal.SIGKILL)
    assert wait_until(lambda: cluster.read_descriptor()["pids"]["ingress"] not in (former_pid, None), 60), (
        "the ingress did not restart"
    )
    assert wait_until(
        lambda: send_request(cluster.descriptor["webhook_url"], "", "GET", "/readyz")[0] == 200, 60
    ), "the ingress is not ready"


def find_violations(cluster):
    ranch = SharedApplicationRanch(cluster, (2, 2))
    active, retired = ranch.animals
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    ranch.call_api("DELETE", f"/collars/{retired.dev_eui}")
    ranch.exchange_frames(3)
    if not IS_CONTROL:
        restart_ingress(cluster)
    warning_codes = list_warning_codes(ranch.call_api("POST", "/release"))
    ranch.exchange_until(lambda: retired.is_enforcing(None) and active.is_enforcing(None), 30)
    assert active.is_enforcing(None), "the active collar did not get the release"
    status = ranch.post_webhook(retired.build_uplink())
    print(
        f"{warning_codes=} webhook_status={status}",
        select_fields(ranch.get_collar(retired), "status desired_version confirmed_version"),
    )
    if not retired.is_enforcing(None):
        yield (
            "after 30 reports, the retired collar still enforces its fence; "
            f"the release answered {warning_codes}"
        )


def test_release_misses_retired_collar():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
