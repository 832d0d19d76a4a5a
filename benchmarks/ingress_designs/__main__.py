"""Compares `cuesta ingress` with HAProxy and Granian over HTTP/2, and both with bare HTTP servers.

    python -m benchmarks.ingress_designs [DESIGN]...

It needs 4 cores, `pip install granian`, and Debian's `haproxy`. journal/ingress.md has the results. A design
runs on three cores, with TLS to three nodes. In the last phase, a node also spends 300 us on each webhook
that it accepts.
"""

import asyncio
import contextlib
import itertools
import os
import resource
import subprocess
import sys
import tempfile
import time
from functools import partial
from pathlib import Path
from random import Random

import psutil
import uvloop

from cuesta.bench.fleet import Fleet
from cuesta.bench.http_pool import HttpPool
from cuesta.bench.network_server import NetworkServer
from cuesta.bench.plan import Traffic, plan_ranches
from cuesta.cluster.network.ports import PortAllocator
from cuesta.deploy.credentials import TlsIdentity
from cuesta.protocol.report import ActiveSection, Containment, Receipt, Report, encode_report
from cuesta.simulator.measurement.samples import Samples, summarize_samples

TOKEN = "benchmark-webhook-token"
DURATION_S = 8
# Each phase is a rate of webhooks per second, and a node's work for each webhook.
PHASES = [(1100, 0.0), (6000, 0.0), (11_000, 300e-6)]
ESCAPE = encode_report(Report(ActiveSection(Receipt(1), Containment.ESCAPED)))
DURABLE_SHARE = 0.03
HAPROXY_CONFIG = """
global
    maxconn 8000
    nbthread 2
defaults
    mode http
    timeout connect 5s
    timeout client 60s
    timeout server 4500ms
    timeout queue 1s
listen webhooks
    bind 127.0.0.1:{port}
    balance uri path-only
    http-reuse always
    default-server ssl alpn h2 ca-file authority.crt maxconn 2000
"""


def build_commands(design, port, node_ports, directory):
    """Return the command of the process that takes the webhooks, then those of the nodes."""
    python, granian = (
        f"{sys.executable} -m",
        f"{sys.executable} -m granian --interface rsgi --loop uvloop --no-ws --backlog 8192",
    )
    if design == "ingress":
        nodes = ",".join(f"127.0.0.1:{each}" for each in node_ports)
        options = f"--port {port} --nodes {nodes} --webhook-token {TOKEN} --node-authority authority.crt"
        return [
            f"{python} cuesta ingress {options}",
            *(f"{python} {__package__}.nodes {each}" for each in node_ports),
        ]
    if design == "proxy":
        servers = "".join(f"    server node{each} 127.0.0.1:{each}\n" for each in node_ports)
        (directory / "haproxy.cfg").write_text(HAPROXY_CONFIG.format(port=port) + servers)
        options = (
            f"--http 2 --ssl-certificate member.crt --ssl-keyfile member.key {__package__}.nodes:proxied_node"
        )
        return ["haproxy -f haproxy.cfg", *(f"{granian} --port {each} {options}" for each in node_ports)]
    if design == "granian":
        return [f"{granian} --port {port} {__package__}.servers:handle_rsgi"]
    return [f"{python} {__package__}.servers {design} {port}"]


def build_webhooks():
    """Return targets and bodies, each with whether it must be committed."""
    random_generator = Random(1)
    traffic = Traffic()
    server = NetworkServer(traffic, random_generator)
    webhooks = []
    for device in Fleet(plan_ranches(20_000, seed=1), traffic, random_generator).devices.values():
        is_durable = random_generator.random() < DURABLE_SHARE
        payload = ESCAPE if is_durable else device.build_report(1.8e9, random_generator)[0]
        target, [body] = server.receive_uplink(device, payload, 1.8e9)
        webhooks.append((target, body, is_durable))
    random_generator.shuffle(webhooks)
    return webhooks


async def send_load(port, webhooks, rate):
    """Return summaries of all webhooks, and of those that must be committed."""
    pool = HttpPool([f"http://127.0.0.1:{port}"], TOKEN, 7000)
    random_generator = Random(1)
    started_at = scheduled_at = time.monotonic()
    samples = {is_durable: Samples(started_at) for is_durable in (False, True)}

    def record_status(is_durable, status, sent_at):
        if status == 204:
            samples[is_durable].record_success(sent_at, time.monotonic())
        else:
            samples[is_durable].record_failure(sent_at)

    for target, body, is_durable in itertools.islice(itertools.cycle(webhooks), rate * DURATION_S):
        scheduled_at += random_generator.expovariate(rate)
        while scheduled_at > time.monotonic():  # noqa: ASYNC110 - Timers have a resolution of 1 ms.
            await asyncio.sleep(0.001)
        pool.post(target, body, scheduled_at, partial(record_status, is_durable))
    while not pool.is_idle:
        await asyncio.sleep(0.1)
        pool.expire_requests()
    seconds = range(DURATION_S + 1)
    return summarize_samples(list(samples.values()), seconds), summarize_samples([samples[True]], seconds)


def list_processes(parents):
    return [process for parent in parents for process in (parent, *parent.children(recursive=True))]


def measure_cpu_s(parents):
    return sum(sum(process.cpu_times()[:2]) for process in list_processes(parents))


def measure_design(design, webhooks, rate, work_s, directory):
    ports = PortAllocator(directory / "ports.json")
    port, *node_ports = (ports.reserve_port(str(index)) for index in range(4))
    ports.close()
    python_path = os.pathsep.join([str(Path.cwd()), os.environ.get("PYTHONPATH", "")])
    environment = os.environ | {"WORK_S": str(work_s), "PYTHONPATH": python_path}
    with (directory / "log").open("a") as log:
        front, *nodes = (
            psutil.Popen(
                ["taskset", "-c", "0-2", *command.split()],
                cwd=directory,
                env=environment,
                stdout=log,
                stderr=subprocess.STDOUT,
            )
            for command in build_commands(design, port, node_ports, directory)
        )
    try:
        time.sleep(4)
        initial_front_s, initial_nodes_s = measure_cpu_s([front]), measure_cpu_s(nodes)
        summary, durable = uvloop.run(send_load(port, webhooks, rate))
        front_s = measure_cpu_s([front]) - initial_front_s
        nodes_s = measure_cpu_s(nodes) - initial_nodes_s - bool(nodes) * work_s * summary.success_count
    finally:
        for process in list_processes([front, *nodes]):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
    sent_count = rate * DURATION_S
    print(
        f"{design:8} {rate:6}/s: {summary.success_count // DURATION_S:6}/s, p99 {summary.p99_ms} ms,",
        f"{durable.failure_count} of {durable.failure_count + durable.success_count} durable refused;",
        f"us each: {1e6 * front_s / sent_count:.0f} in front, {1e6 * nodes_s / sent_count:.0f} in nodes",
        flush=True,
    )


def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {0, 1, 2})
    webhooks = build_webhooks()
    with tempfile.TemporaryDirectory() as directory:
        for name, content in TlsIdentity.generate(["127.0.0.1"]).to_files().items():
            Path(directory, name).write_text(content)
        for design in sys.argv[1:] or ["socket", "httptools", "uvicorn", "granian", "ingress", "proxy"]:
            for rate, work_s in PHASES:
                measure_design(design, webhooks, rate, work_s, Path(directory))


if __name__ == "__main__":
    main()
