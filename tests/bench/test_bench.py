import json
import math
from random import Random
from types import SimpleNamespace

import pytest

from cuesta.bench.farmers import find_violation
from cuesta.bench.fleet import Fleet
from cuesta.bench.node_settings import build_node_environment
from cuesta.bench.plan import Traffic, plan_ranches, split_ranches
from cuesta.cli.common.errors import CommandError
from cuesta.cli.simulation.bench import MAX_COLLAR_COUNT, bench
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.cluster.network.ports import PortAllocator
from cuesta.cluster.spec import MAX_GENERATOR_COUNT
from cuesta.integrations.dialect import validate_base_url
from cuesta.integrations.ranch_urls import RanchUrls
from cuesta.protocol.fence import Assignment
from cuesta.simulator.measurement.disruptions import Disruption, find_disruptions
from cuesta.simulator.measurement.samples import Samples, Summary, summarize_samples
from tests.support.bench import run_bench
from tests.support.fences import build_payloads, create_paddock


@pytest.mark.parametrize(
    "options", [("--tls",), ("--dialect=chirpstack", "--mix=enqueue-heavy", "--no-deduplicate")]
)
async def test_a_local_cluster_confirms_every_collar_while_a_node_is_killed(options):
    status, report = await run_bench(*options, "--nodes=2", "--database-nodes=1", "--kill-node-at=1")
    assert status == 0, report
    assert report["confirmation_count"] > 0
    assert report["violations"] == []
    assert [name for name in report["phases"][0]["services"] if "backend" in name] == ["backend-1"]
    assert len(report["timeline"]) == 4
    assert report["phases"][0]["operations"]["release"]["success_count"] > 0
    [machine] = report["phases"][0]["machines"].values()
    assert machine["role_cores"].keys() == {"generator", "ingress", "node", "api", "store", "load_balancer"}


async def test_a_run_can_have_a_backlog_and_a_cold_start():
    options = "--nodes=1", "--database-nodes=1", "--warm-up", "--backlog-at=0", "--restart-nodes-at=4"
    status, report = await run_bench(*options, load=["--rate=100", "--duration=6"])
    assert status == 0, report
    backlog = report["phases"][0]["operations"]["backlog"]
    assert backlog["success_count"] + backlog["failure_count"] >= 400  # 200 collars report every 300 s.
    assert any(entry["operation"] == "webhook" and entry["end_s"] > 4 for entry in report["disruptions"])


def test_a_disruption_ends_only_with_three_normal_seconds():
    seconds = {
        ".": Summary(9, 0, 1, 2, 2, 2),
        "s": Summary(9, 0, 1, 300, 300, 300),
        "f": Summary(7, 2, 1, *[None] * 3),
    }
    assert find_disruptions("webhook", [seconds[state] for state in ".f..sf...s"]) == [
        Disruption("webhook", 1, 6, 4),
        Disruption("webhook", 9, 10, 0),
    ]


async def test_edit_rates_releases_and_consoles_apply_to_their_phases():
    options = "--nodes=1", "--database-nodes=1", "--consoles=2", "--release-rate=2", "--edit-rate=0"
    load = "--rate=250", "--rate=250", "--duration=4", "--max-downlinks-per-minute=0"
    status, report = await run_bench(*options, "--edit-rate=5", load=load)
    assert status == 0, report
    counts = [
        {name: row["success_count"] + row["failure_count"] for name, row in phase["operations"].items()}
        for phase in report["phases"]
    ]
    assert (counts[0]["edit"], counts[0]["read"]) == (0, 0)
    assert counts[1]["edit"] > 2
    assert sum(phase_counts["release"] for phase_counts in counts) >= 2
    assert sum(phase_counts["console"] for phase_counts in counts) == 2 * report["confirmation_count"] > 0


async def test_collars_join_groups_in_the_warmup_and_decode_their_group_frames():
    options = "--group-fraction=1", "--dialect=chirpstack", "--nodes=1", "--database-nodes=1", "--no-tls"
    status, report = await run_bench(*options, "--max-downlinks-per-minute=0", load=["--duration=2"])
    assert status == 0, report
    assert report["violations"] == []
    assert report["group_member_count"] >= 198


async def test_a_running_cluster_is_reached_although_one_of_its_urls_is_down(tmp_path):
    ports = PortAllocator(tmp_path / "ports.json")
    queue_url, closed_url = (f"http://127.0.0.1:{ports.reserve_port(name)}" for name in ("queue", "closed"))
    environment = {"CUESTA_NETWORK_SERVER_URL": queue_url, "CUESTA_NETWORK_SERVER_KEY": "key"}
    async with LocalCluster(ClusterConfig(tmp_path / "cluster", 1, 1, environment)) as cluster:
        options = (
            f"--url={closed_url}",
            f"--url={cluster.url}",
            f"--queue-url={queue_url}",
            "--no-ranch-in-url",
            "--max-downlinks-per-minute=0",  # A limit would apply in real time, of which the run has 4 s.
        )
        environment |= cluster.secrets.to_environment()
        status, report = await run_bench(*options, **environment)
        assert status == 0, report
        assert report["confirmation_count"] > 0
        status, message = await run_bench(*options, **environment)
        assert status == 2
        assert "choose another --seed" in message
        for database_url in (cluster.database.url.replace("@", "wrong@"), "not a URL"):
            status, message = await run_bench(*options, **environment, CUESTA_DATABASE_URL=database_url)
            assert (status, "cannot sample the database from this machine" in message) == (2, True), message
    ports.close()


@pytest.mark.parametrize(
    ("saved_seed", "desired", "confirmed", "status", "expected"),
    [
        (1, 3, 3, "synced", None),
        (2, 3, 3, "synced", "enforces a fence that was not saved as version 3"),
        (1, 0, 3, "synced", "has desired_version 0, but its latest edit is 3"),
        (1, 3, 0, "pending", "has confirmed_version 0, but acknowledged 3"),
        (1, 3, 3, "pending", "has status pending at version 3 of 3"),
    ],
)
def test_verification_finds_each_wrong_state(saved_seed, desired, confirmed, status, expected):
    [device] = Fleet(plan_ranches(1, seed=1), Traffic(protocol_1_fraction=1), Random(1)).devices.values()
    for payload in build_payloads(Assignment(3, create_paddock(1)), device.key, device.collar.dev_eui):
        device.collar.receive_downlink(payload, 0)
    device.herd.fences[3] = create_paddock(saved_seed)
    reported = SimpleNamespace(desired_version=desired, confirmed_version=confirmed, status=status)
    assert find_violation(device, reported) == expected


def test_the_settings_of_the_nodes_route_every_ranch_of_the_largest_fleet_to_its_generator():
    urls = [f"http://127.0.0.1:{9000 + index}" for index in range(MAX_GENERATOR_COUNT)]
    setting = build_node_environment(Traffic(), "key", urls, [])["CUESTA_NETWORK_SERVER_URLS"]
    assert len(setting) < 128 * 1024
    ranch_urls = RanchUrls(None, json.loads(setting), validate_base_url)
    shares = split_ranches(plan_ranches(MAX_COLLAR_COUNT, seed=1), len(urls))
    assert [{ranch_urls.get_url(ranch.ranch_id) for ranch in share} for share in shares] == [
        {url} for url in urls
    ]


def test_a_large_ranch_can_have_all_collars():
    assert [ranch.collar_count for ranch in plan_ranches(500, seed=1, large_ranch_size=500)] == [500]


def test_a_failure_counts_as_an_infinite_latency():
    samples = Samples()
    for milliseconds in range(1, 996):
        samples.record_success(0, milliseconds / 1000)
    for _ in range(5):
        samples.record_failure(0)
    summary = summarize_samples([samples], range(1))
    assert 500 <= summary.p50_ms < 511
    assert 990 <= summary.p99_ms < 1012
    assert (summary.p999_ms, summary.success_count, summary.failure_count) == (None, 995, 5)


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"cores": 10_000}, "leaves no CPU"),
        ({"kill_node_at": 30}, "after the end of the run"),
        ({"backlog_at": 30}, "--backlog-at 30 is after the end"),
        ({"kill_primary_at": 1, "database_nodes": 1}, "needs --database-nodes 3"),
        ({"group_fraction": 1, "rate": [100]}, "runs in real time"),
        ({"database_nodes": 2}, "must be 1 or 3"),
        ({"rate": [1, 2, 3], "edit_rate": [1, 2]}, "one for each of the 3 phases"),
        ({"edit_rate": [math.nan]}, "--edit-rate takes one number"),
        ({"worker": ["127.0.0.1"], "cores": 1}, "only to a local cluster"),
        ({"url": ["not a URL"]}, "both --url and --queue-url"),
    ],
)
def test_bad_options_are_refused_with_their_cause(options, cause):
    with pytest.raises(CommandError, match=cause):
        bench(**options)


@pytest.mark.parametrize("dialect", ["tts", "chirpstack"])
async def test_stored_networks_confirm_every_collar(dialect):
    status, report = await run_bench(
        "--nodes=1", "--database-nodes=1", "--networks=2", f"--dialect={dialect}"
    )
    assert (status, report["violations"]) == (0, []), report
    assert report["confirmation_count"] > 0
