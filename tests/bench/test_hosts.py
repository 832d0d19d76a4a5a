"""A benchmark on several hosts, each of which is a loopback address."""

import contextlib
import ssl

import asyncpg
import msgspec
import psutil
import pytest
from websockets.exceptions import WebSocketException

from cuesta.bench.hosts.messages import GeneratorPlan, StartGenerators, TakeSnapshot
from cuesta.bench.hosts.remote import RemoteHost
from cuesta.bench.plan import Traffic, plan_ranches
from cuesta.cli.operations.cluster import load_spec
from cuesta.cluster.spec import Layout
from cuesta.cluster.tasks import wait_until
from cuesta.deploy.errors import ClusterError
from cuesta.simulator.hosts.connection import DEFAULT_WORKER_PORT
from cuesta.simulator.hosts.tls import create_tls_context
from cuesta.simulator.run.errors import SimulationError
from tests.support.bench import (
    WORKER_TOKEN,
    allocate_loopback_hosts,
    run_bench,
    run_cuesta,
    run_hosts,
    run_worker,
)

NO_DOWNLINK_LIMIT = "--max-downlinks-per-minute=0"  # A limit would apply in real time.
LAYOUT = """
hosts = [
    {{address = "{}", database = true}},
    {{address = "{}", database = true, nodes = 1}},
    {{address = "{}", database = true, nodes = 1, generators = 1}},
    {{address = "{}", ingress_workers = 1, generators = 1}},
]
database_parameters = {{shared_buffers = "128MB"}}
"""


def connect_worker(host, token=WORKER_TOKEN):
    return RemoteHost(host, DEFAULT_WORKER_PORT, create_tls_context(token, is_server=False))


async def test_a_prepared_cluster_on_four_hosts_gives_one_report(tmp_path):
    hosts = allocate_loopback_hosts(4)
    layout_path, spec_path = tmp_path / "layout.toml", tmp_path / "spec.json"
    layout_path.write_text(LAYOUT.format(*hosts))
    prepare = "cluster", "prepare", str(layout_path), NO_DOWNLINK_LIMIT
    assert await run_cuesta(*prepare, f"--output={spec_path}") == (0, "")
    spec_option = f"--spec={spec_path}"
    async with contextlib.AsyncExitStack() as stack:
        await stack.enter_async_context(run_hosts(spec_path, hosts, tmp_path))

        fleet = "--collars=850", "--ranches-per-cell=1", NO_DOWNLINK_LIMIT
        status, report = await run_bench(spec_option, *fleet, load=["--rate=250", "--duration=8"])
        assert status == 0, report
        assert report["violations"] == []
        assert report["confirmation_count"] > 0
        [phase] = report["phases"]
        node_roles = {"store", "node", "api", "load_balancer"}
        assert [phase["machines"][host]["role_cores"].keys() for host in hosts] == [
            {"store"},
            node_roles,
            node_roles | {"generator"},
            {"ingress", "generator"},
        ]
        costs_us = phase["role_cpu_us_per_uplink"]
        assert phase["cpu_us_per_uplink"] == pytest.approx(sum(costs_us.values()) - costs_us["generator"])
        assert phase["database"]["wal_bytes_per_second"] > 0

        groups = "--seed=2", "--collars=3000", "--group-fraction=1", "--group-warm-up=1", NO_DOWNLINK_LIMIT
        status, report = await run_bench(spec_option, *groups, load=["--duration=5"])
        assert status == 0, report
        assert report["violations"] == []
        uplinks = report["phases"][0]["operations"]["uplink"]
        assert uplinks["success_count"] + uplinks["failure_count"] > 0

        connection = await asyncpg.connect(load_spec(spec_path).database_url, target_session_attrs="primary")
        stack.push_async_callback(connection.close)
        assert await connection.fetchval("SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()")
        assert await connection.fetchval("SHOW shared_buffers") == "128MB"
        assert await connection.fetchval("SHOW synchronous_standby_names")
        status, message = await run_bench(spec_option, "--dialect=chirpstack")
        assert (status, message) == (2, "error: the cluster was prepared for --dialect tts, not chirpstack\n")

    status, message = await run_cuesta(*prepare, f"--output={spec_path}")
    assert "has the secrets of a cluster" in message
    await run_cuesta(*prepare, f"--output={tmp_path / 'other.json'}")
    options = f"--host={hosts[-1]}", f"--data-dir={tmp_path / hosts[-1]}"
    status, message = await run_cuesta("cluster", "up", f"--spec={tmp_path / 'other.json'}", *options)
    assert "belongs to another cluster" in message


async def test_a_worker_answers_only_the_steps_of_a_coordinator_with_its_token():
    [host] = allocate_loopback_hosts(1)
    async with run_worker(host):
        with pytest.raises(SimulationError, match="another token"):
            await connect_worker(host, WORKER_TOKEN.upper()).run_step(TakeSnapshot())
        anonymous_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        anonymous_context.check_hostname, anonymous_context.verify_mode = False, ssl.CERT_NONE
        with pytest.raises((OSError, WebSocketException)):
            await RemoteHost(host, DEFAULT_WORKER_PORT, anonymous_context)._connect()
        async with connect_worker(host)._connect() as connection:
            await connection.send(msgspec.msgpack.encode({"type": "UnknownStep"}))
            assert "UnknownStep" in msgspec.msgpack.decode(await connection.recv())["error"]
        assert (await connect_worker(host).run_step(TakeSnapshot())).snapshot.cpu_count == psutil.cpu_count()
    with pytest.raises(SimulationError, match=f"worker {host}:{DEFAULT_WORKER_PORT}: no connection"):
        await connect_worker(host).run_step(TakeSnapshot())
    status, message = await run_cuesta("bench-worker", f"--host={host}", CUESTA_BENCH_TOKEN="short")
    assert (status, "at least 32 characters" in message) == (2, True)


async def test_the_generators_of_a_worker_end_with_their_coordinator():
    [host] = allocate_loopback_hosts(1)
    step = StartGenerators([GeneratorPlan(0, plan_ranches(10, seed=1), (host, 9000))], 10, Traffic(), "key")
    async with run_worker(host) as process:

        async def has_no_generator():
            return not psutil.Process(process.pid).children()

        async with contextlib.aclosing(connect_worker(host)) as worker:
            assert (await worker.run_step(step)).queue_urls == [f"http://{host}:9000"]
            async with contextlib.aclosing(connect_worker(host)) as other_worker:
                with pytest.raises(SimulationError, match="cannot listen"):
                    await other_worker.run_step(step)
            assert (await worker.run_step(TakeSnapshot())).snapshot.services.keys() == {"generator-0"}
        await wait_until("the generators have exited", has_no_generator)


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("database = true}", "nodes = 1}", "2 hosts with a database, but needs 3"),
        ("nodes = 1", "nodes = 40", "80 nodes, but needs 1 to 64"),
        ("ingress_workers = 1,", "", "0 hosts with ingress_workers"),
        ("generators = 1", "generators = 0", "0 generators"),
        ("192.0.2.2", "192.0.2.1", "the address 192.0.2.1 twice"),
        ("192.0.2.2", "example", "Expected 4 octets in 'example'"),
        ("nodes", "node", "unknown field `node`"),
    ],
)
def test_a_layout_that_cannot_work_is_refused(tmp_path, old, new, cause):
    path = tmp_path / "layout.toml"
    path.write_text(LAYOUT.format(*(f"192.0.2.{index}" for index in range(1, 5))).replace(old, new))
    with pytest.raises(ClusterError, match=cause):
        Layout.load_file(path)
