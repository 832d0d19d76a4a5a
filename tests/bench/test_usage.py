"""The figures of machines, of the database and of consoles."""

import json
import os
from collections import Counter
from random import Random
from types import SimpleNamespace

import pytest

from cuesta.bench.plan import LoadPlan
from cuesta.bench.report import Measurements, build_report
from cuesta.bench.results import GeneratorResult
from cuesta.bench.run import _verify_fleet
from cuesta.cli.common.errors import CommandError
from cuesta.cli.simulation.bench import _print_result
from cuesta.cli.simulation.bench_report import print_report
from cuesta.client.transport import Transport
from cuesta.simulator.measurement import consoles, machine
from cuesta.simulator.measurement.consoles import Consoles
from cuesta.simulator.measurement.database import DatabaseSample, summarize_database
from cuesta.simulator.measurement.machine import MachineMonitor, MachineSnapshot, Usage
from cuesta.simulator.measurement.samples import OPERATIONS, Samples, summarize_samples
from cuesta.simulator.run.errors import SimulationError


def create_snapshot(time_s, node_pid=1):
    """In each second, a node computes for 1 s and its API for 0.5 s, and the host withholds 0.25 s."""
    cpu_times_s = {"steal": time_s / 4, "iowait": time_s / 4, "idle": time_s}
    services = {
        "backend-0": Usage(node_pid, 1.5 * time_s, time_s, run_queue_time_s=2 * time_s),
        "generator-0": Usage(2, time_s / 2, time_s / 2),
    }
    return MachineSnapshot(time_s, 4, cpu_times_s, 1000 * time_s, 0, 0, 0, {"vda": time_s / 10}, services)


def create_report(*phase_snapshots):
    samples = {operation: Samples() for operation in OPERATIONS}
    for second in range(20):
        for _ in range(100):
            samples["uplink"].record_success(second, second + 0.01)
    measurements = Measurements(0, [GeneratorResult(samples, {})], phase_snapshots[0], phase_snapshots, [])
    return build_report(100, LoadPlan([100] * (len(phase_snapshots) - 1), 10), measurements)


def test_a_machines_time_is_divided_among_its_services_and_its_waits():
    [phase] = create_report({"a": create_snapshot(10)}, {"a": create_snapshot(20)}).phases
    report = phase.machines["a"]
    assert report.role_cores == {"node": 1, "api": 0.5, "generator": 0.5}
    assert (report.other_cores, report.stolen_cores, report.disk_wait_cores, report.idle_cores) == (
        0.5,
        0.25,
        0.25,
        1,
    )
    assert (report.sent_bytes_per_second, report.disk_busy_fraction, report.run_queue_length) == (
        1000,
        0.1,
        2,
    )
    assert (phase.cpu_us_per_uplink, list(phase.services)) == (15_000, ["backend-0"])


def test_a_host_that_does_not_answer_leaves_the_cost_per_uplink_unknown(capsys):
    snapshots = [{"a": create_snapshot(time_s), "b": create_snapshot(time_s)} for time_s in (10, 20, 30)]
    snapshots[2]["b"] = None
    print_report(report := create_report(*snapshots))
    measured, unmeasured = report.phases
    assert measured.cpu_us_per_uplink is not None
    assert (unmeasured.cpu_us_per_uplink, unmeasured.machines["b"]) == (None, None)
    assert "no answer" in capsys.readouterr().out


async def test_a_failed_verification_keeps_the_measurements_and_fails_the_command(capsys):
    async def run_step(step):
        raise SimulationError("status 503")

    report = create_report({"a": create_snapshot(10)}, {"a": create_snapshot(20)})
    await _verify_fleet(SimpleNamespace(load_hosts=[SimpleNamespace(run_step=run_step)]), report)
    with pytest.raises(CommandError, match="could not be verified: status 503") as caught:
        _print_result(report, as_json=False)
    assert caught.value.exit_code == 1
    output = capsys.readouterr().out
    assert "CPU per uplink" in output
    assert "Final state correct" not in output


def test_a_restarted_service_counts_from_its_start():
    restarted = create_snapshot(110)
    restarted.services["backend-0"] = Usage(7, 3, 2)
    [phase] = create_report({"a": create_snapshot(100)}, {"a": restarted}).phases
    assert phase.services["backend-0"].cpu_cores == 0.3


def test_the_units_of_a_deployment_are_found_by_their_control_groups(tmp_path, monkeypatch):
    monkeypatch.setattr(machine, "SYSTEMD_CGROUP_DIRECTORY", tmp_path)
    for unit in ("cuesta-backend", "sshd"):
        (tmp_path / f"{unit}.service").mkdir()
        (tmp_path / f"{unit}.service" / "cgroup.procs").write_text(f"{os.getpid()}\n")
    [(name, usage)] = MachineMonitor("127.0.0.1", None).take_snapshot().services.items()
    assert (name, usage.main_pid) == ("backend on 127.0.0.1", os.getpid())


def test_the_databases_rates_do_not_span_a_failover():
    sessions = Counter({"idle": 5, "IPC:SyncRep": 3})
    counters = [("first", 0, 900), ("first", 100, 910), ("second", 5000, 0), ("second", 5300, 30)]
    report = summarize_database(
        [DatabaseSample(time_s, sessions, *row) for time_s, row in enumerate(counters)]
    )
    assert (report.wal_bytes_per_second, report.commits_per_second) == (200, 20)
    assert (report.max_connection_count, report.mean_sessions) == (8, {"IPC:SyncRep": 3})


@pytest.mark.parametrize(("shown_version", "expected_counts"), [(3, (2, 2)), (4, (4, 0))])
async def test_a_receipt_counts_once_for_each_console_and_fails_unless_it_is_shown(
    monkeypatch, shown_version, expected_counts
):
    async def send_request(transport, request):
        return json.dumps({"items": [], "has_more": False, "cursor": "next"})

    async def stream_messages(transport, request):
        yield json.dumps({"collars": [{"dev_eui": "A", "confirmed_version": shown_version}]})

    monkeypatch.setattr(Transport, "stream_messages", stream_messages)
    monkeypatch.setattr(Transport, "send_request", send_request)
    monkeypatch.setattr(consoles, "MAX_FINAL_WAIT_S", 0)
    watched, samples = Consoles(Random(1)), Samples()
    await watched.open_consoles(["http://127.0.0.1:1"], "token", "ranch", 2)
    async with watched.measure_consoles(samples):
        for ranch_id, version in [("ranch", 3), ("ranch", 4), ("other", 9)]:
            watched.expect_receipt(ranch_id, "A", version, 0)
    summary = summarize_samples([samples], range(1))
    assert (summary.success_count, summary.failure_count) == expected_counts
