"""A node that does not know the time decides nothing."""

import sys
import time
from pathlib import Path

import pytest

from cuesta.service.runtime.clock import ClockSkewError, SystemClock, VerifiedClock
from cuesta.simulator.run.shared_clock import SharedClock
from tests.support.node_harness import start_harness


async def test_skewed_node_refuses_requests_and_its_peer_delivers(tmp_path):
    command = [sys.executable, str(Path(__file__).with_name("skewed_node.py")), str(tmp_path)]
    async with start_harness(tmp_path / "cluster", node_count=2, backend_command=command) as harness:
        await harness.wait_until_healthy()
        collar = await harness.create_collar()
        version = await collar.save_edit()
        owner, peer = collar.list_nodes()

        (tmp_path / owner.endpoint.address).touch()
        url = f"{owner.url}/v1/ranches/{collar.ranch_id}/edits"
        response = await harness.post(url, b"{}", harness.cluster.secrets.admin_token)
        problem = await response.json()
        assert (response.status, problem["code"]) == (503, "clock_skew")
        assert "from the database's" in problem["detail"]
        assert (await harness.get_metrics(owner))["cuesta_clock_skew_seconds",] == pytest.approx(3600, abs=10)
        await harness.wait_for_metric(peer, ("cuesta_peer_up", owner.endpoint.address), 0)
        await collar.receive_version(version)
        release_url = f"{harness.cluster.url}/v1/ranches/{collar.ranch_id}/release?dry_run=true"
        for _ in range(4):  # The load balancer passes these on to the peer.
            assert (await harness.post(release_url, b"", harness.cluster.secrets.admin_token)).status < 300

        (tmp_path / peer.endpoint.address).touch()
        assert await collar.send_uplink() == 503
        assert (await harness.post(release_url, b"", harness.cluster.secrets.admin_token)).status == 503

        for node in (owner, peer):
            (tmp_path / node.endpoint.address).unlink()
        for node in (owner, peer):
            await harness.wait_for_metric(node, ("cuesta_clock_valid",), 1)
        await harness.wait_until_healthy()
        await collar.confirm_new_edit()


def test_node_that_agrees_with_the_database_stops_if_most_nodes_do_not():
    clock = VerifiedClock(SystemClock())
    clock.record_peer_report("first:1", has_clock_skew=True)
    assert clock.get_time("ranch") == pytest.approx(time.time(), abs=60)
    clock.record_peer_report("second:1", has_clock_skew=True)
    with pytest.raises(ClockSkewError, match="most nodes"):
        clock.get_time("ranch")


@pytest.mark.parametrize("wrong_clock", ["database", "peer", "suspended peer"])
async def test_one_peer_outvotes_the_database_only_if_both_saw_that_clock_step(monkeypatch, wrong_clock):
    read_time = time.time
    database_error_s = 0

    async def read_database_time(database):
        return read_time() + database_error_s

    monkeypatch.setattr("cuesta.service.runtime.clock.read_database_time", read_database_time)
    clock, peer = VerifiedClock(SystemClock()), VerifiedClock(SystemClock())
    await clock.measure_skew(None)
    await peer.measure_skew(None)
    with monkeypatch.context() as patch:
        if wrong_clock != "peer":
            database_error_s = 3600
        else:
            patch.setattr(time, "time", lambda: read_time() + 3600)
        await peer.measure_skew(None)
        report = peer.detect_skew(), peer.has_database_clock_stepped()
        if wrong_clock == "database":
            patch.setattr(time, "time", lambda: read_time() + 3600)
            await clock.measure_skew(None)
        clock.record_peer_report("peer:1", *report)
    monkeypatch.setattr(clock, "detect_skew", bool)  # Only the vote is of interest.
    assert bool(clock.find_fault()) == (wrong_clock == "database")


def test_system_clock_stands_still_during_a_small_step_back(monkeypatch):
    clock = SystemClock()
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", iter([100, 99, 101, 50]).__next__)
        assert [clock.get_time("ranch") for _ in range(4)] == [100, 100, 101, 50]


def test_shared_clock_is_set_by_ranch_for_all_its_readers(tmp_path):
    reader, writer = SharedClock(tmp_path), SharedClock(tmp_path)
    assert reader.get_time("stopped") == pytest.approx(time.time(), abs=60)
    writer.set_time("stopped", 2e9, is_running=False)
    writer.set_time("running", 1e9)
    time.sleep(0.01)
    assert reader.get_time("stopped") == 2e9
    assert 1e9 < reader.get_time("running") < 1e9 + 60
