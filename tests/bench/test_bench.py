import asyncio
import json
import os
import sys
from random import Random
from types import SimpleNamespace

import pytest

from cuesta.bench.farmers import find_violation
from cuesta.bench.fleet import Fleet
from cuesta.bench.plan import Traffic, plan_ranches
from cuesta.bench.samples import Samples, summarize_samples
from cuesta.cli.common.errors import CommandError
from cuesta.cli.simulation.bench import bench
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.cluster.network.ports import PortAllocator
from cuesta.protocol.fence import Assignment
from tests.support.fences import build_payloads, create_paddock


async def run_bench(*options, load=("--rate=250", "--duration=4"), **environment):
    """Run about 20 minutes of a small fleet's time, and return the exit status and the output."""
    arguments = ["bench", "--collars=200", *load, "--json", *options]
    process = await asyncio.create_subprocess_exec(
        sys.executable,
        "-m",
        "cuesta",
        *arguments,
        env={**os.environ, **environment},
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.PIPE,
    )
    stdout, stderr = await process.communicate()
    return process.returncode, stderr.decode() if process.returncode else json.loads(stdout)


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
        )
        environment |= cluster.secrets.to_environment()
        status, report = await run_bench(*options, **environment)
        assert status == 0, report
        assert report["confirmation_count"] > 0
        status, message = await run_bench(*options, **environment)
        assert status == 2
        assert "choose another --seed" in message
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
        ({"group_fraction": 1, "rate": [100]}, "runs in real time"),
        ({"database_nodes": 2}, "must be 1 or 3"),
        ({"url": ["not a URL"]}, "both --url and --queue-url"),
    ],
)
def test_bad_options_are_refused_with_their_cause(options, cause):
    with pytest.raises(CommandError, match=cause):
        bench(**options)
