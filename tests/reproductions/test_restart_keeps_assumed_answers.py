"""PLAN14, P4: after a node's orderly restart, answers that it only assumed block an idle gateway for an
hour.

Steps: 14 collars at SF12 report once while ChirpStack's API answers UNAVAILABLE to counter reads. Nothing
is sent. The API returns, and the node gets SIGTERM and starts again. All collars report, and their
counters show no downlink. The farmer starts an emergency release, and the two collars with a fence report
twice.
Expected: they get the release, as with 0.3.0.
Bug: no downlink. The stopped node has saved 2.8 s for each unread uplink, which no later read refunds.
CONTROL=1: the same restart without the outage.
"""

import os
import signal
import time

import grpc

from tests.reproductions.support.chirpstack_mock import ChirpStackMock, DeviceService
from tests.reproductions.support.chirpstack_site import Site
from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

unavailable_dev_euis, get_activation = set(), DeviceService.GetActivation


def get_activation_or_fail(service, request, context):
    if request.dev_eui in unavailable_dev_euis:
        context.abort(grpc.StatusCode.UNAVAILABLE, "")
    return get_activation(service, request, context)


def restart_node(cluster):
    os.kill(cluster.read_descriptor()["nodes"][0]["pid"], signal.SIGTERM)
    time.sleep(12)


def find_violations(cluster, is_control=IS_CONTROL):
    site = Site(cluster, 14)
    fenced_devices, dev_euis = site.devices[:2], {device.dev_eui for device in site.devices}
    for animal in site.ranch.animals[2:]:
        site.ranch.call_api("PATCH", f"/collars/{animal.dev_eui}", {"herd_id": "heifers"})
    site.ranch.save_edit(build_paddock(0))
    time.sleep(2)
    site.send_round(fenced_devices)
    assert all(device.animal.is_enforcing(build_paddock(0)) for device in fenced_devices), (
        "the first fence did not arrive"
    )
    unavailable_dev_euis.update(() if is_control else dev_euis)
    site.send_round(spacing_s=1.5, min_duration_s=33)
    unavailable_dev_euis.difference_update(dev_euis)
    restart_node(cluster)
    site.ranch.get_herd()
    site.send_round(spacing_s=0.3, min_duration_s=16)
    site.ranch.call_api("POST", "/release", {})
    time.sleep(1)
    for _ in range(2):
        site.send_round(fenced_devices, min_duration_s=12)
    fenced_count = sum(not device.animal.is_enforcing(None) for device in fenced_devices)
    trace = site.ranch.call_api("GET", f"/collars/{site.devices[0].animal.dev_eui}/trace")
    summary = (
        f"{fenced_count} of 2 collars still enforce the fence; "
        f"waiting_reason={trace.get('waiting_reason')}; the gateway has "
        f"sent {sum(each.airtime_s for each in site.list_frames()):.1f} s of 36 s; "
        f"failed_webhook_count={site.failed_webhook_count}"
    )
    print(summary, flush=True)
    return [summary] if fenced_count else []


def test_restart_keeps_assumed_answers(monkeypatch):
    monkeypatch.setattr(DeviceService, "GetActivation", get_activation_or_fail)
    with start_cluster(mock_class=ChirpStackMock) as cluster:
        assert_no_violations(find_violations(cluster))
