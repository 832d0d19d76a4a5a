"""`cuesta bench-worker`, and the options with which `cuesta bench` and `simulate` find a running cluster."""

import asyncio
import os
import re
import signal
import ssl
from collections.abc import Mapping
from dataclasses import replace
from pathlib import Path
from typing import Annotated

import typer
import uvloop
from msgspec import structs

from cuesta.bench import node_settings
from cuesta.bench.hosts.local import LocalHost
from cuesta.bench.hosts.remote import BENCH_SERVICE
from cuesta.bench.plan import Target, Traffic
from cuesta.bench.setups import RemoteSetup
from cuesta.cli.common.errors import CommandError
from cuesta.cli.common.output import stderr
from cuesta.cluster.spec import MAX_GENERATOR_COUNT, ClusterSpec
from cuesta.integrations.dialect import validate_base_url
from cuesta.service.settings import parse_key
from cuesta.simulator.hosts.connection import DEFAULT_WORKER_PORT, WorkerAddress, serve_worker
from cuesta.simulator.hosts.coordinator import Deployment
from cuesta.simulator.hosts.session import SimulationSession
from cuesta.simulator.hosts.steps import SIMULATION_SERVICE
from cuesta.simulator.hosts.tls import create_tls_context
from cuesta.simulator.measurement.machine import MachineMonitor
from cuesta.simulator.run.access import BackendAccess

TOKEN_VARIABLE = "CUESTA_BENCH_TOKEN"
_REQUIRED_VARIABLES = "CUESTA_ADMIN_TOKEN", "CUESTA_WEBHOOK_TOKEN", node_settings.KEY_VARIABLE
_DATABASE_VARIABLE = "CUESTA_DATABASE_URL"


def run_worker(
    host: Annotated[str, typer.Option(help="This host's address, by which the other hosts reach it.")],
    port: Annotated[int, typer.Option(min=1, max=65535, help="The port to listen on.")] = DEFAULT_WORKER_PORT,
    data_directory: Annotated[
        Path | None,
        typer.Option(
            "--data-dir",
            file_okay=False,
            help="That of `cuesta cluster up` on this host. Default: measure the units of `cuesta deploy`.",
        ),
    ] = None,
) -> None:
    """Measure this host for `cuesta bench` and `simulate`, and run their load, until SIGINT or SIGTERM.

    Set CUESTA_BENCH_TOKEN to the same random secret here and for those commands.
    """
    tls_context = _load_tls_context(is_server=True)
    try:
        uvloop.run(_serve_until_signal(MachineMonitor(host, data_directory), port, tls_context))
    except OSError as error:
        raise CommandError(f"cannot listen on {host}:{port}: {error.strerror}") from None


async def _serve_until_signal(monitor: MachineMonitor, port: int, tls_context: ssl.SSLContext) -> None:
    stop = asyncio.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop.set)
    async with serve_worker(
        monitor, port, tls_context, {BENCH_SERVICE: LocalHost, SIMULATION_SERVICE: SimulationSession}
    ):
        stderr.print(f"The worker listens on {monitor.host}:{port}.")
        await stop.wait()


def parse_url_setup(
    urls: list[str], webhook_urls: list[str], queue_urls: list[str], workers: list[str]
) -> RemoteSetup:
    if not urls or not queue_urls:
        raise CommandError("a running cluster requires both --url and --queue-url")
    if len(set(queue_urls)) < len(queue_urls) or len(queue_urls) > MAX_GENERATOR_COUNT:
        raise CommandError(f"--queue-url takes at most {MAX_GENERATOR_COUNT} URLs, each once")
    if missing := [name for name in _REQUIRED_VARIABLES if not os.environ.get(name)]:
        raise CommandError(f"--url requires these variables: {', '.join(missing)}")
    try:
        api_urls = list(map(validate_base_url, urls))
        webhook_urls = list(map(validate_base_url, webhook_urls)) or api_urls
        return _build_setup(api_urls, webhook_urls, queue_urls, workers, os.environ)
    except ValueError as error:
        raise CommandError(str(error)) from None


def parse_spec_setup(spec: ClusterSpec, traffic: Traffic, workers: list[str]) -> RemoteSetup:
    environment = spec.layout.environment
    for option, variable, value in [
        ("--dialect", node_settings.DIALECT_VARIABLE, traffic.dialect.value),
        (
            "--max-downlinks-per-minute",
            node_settings.DOWNLINK_LIMIT_VARIABLE,
            str(traffic.max_downlinks_per_minute),
        ),
    ]:
        if environment[variable] != value:
            raise CommandError(f"the cluster was prepared for {option} {environment[variable]}, not {value}")
    return _convert_spec(spec, workers)


def build_deployment(setup: RemoteSetup, console_count: int) -> Deployment:
    """Describe the cluster to the simulator, whose status readers then ask the load balancers."""
    if setup.fleet_key is None:
        raise CommandError(
            f"--url requires {node_settings.FLEET_KEY_VARIABLE}, from which collars get their keys"
        )
    tls_context, target = setup.worker_tls_context or _load_tls_context(is_server=False), setup.target
    ports = {host: DEFAULT_WORKER_PORT for host, _ in setup.queue_addresses} | setup.worker_ports
    workers = {host: WorkerAddress(host, port, tls_context) for host, port in ports.items()}
    tokens = target.admin_token, target.webhook_token
    access = BackendAccess(target.urls, "", target.urls, None, *tokens, setup.fleet_key)
    return Deployment(
        access, target.webhook_urls, setup.queue_addresses, workers, setup.database_url, console_count
    )


def parse_spec_deployment(spec: ClusterSpec, workers: list[str], console_count: int) -> Deployment:
    deployment = build_deployment(_convert_spec(spec, workers), console_count)
    addresses = spec.layout.list_addresses("backend")
    node_urls = [f"https://{addresses[index]}" for index in spec.layout.list_api_node_indexes()]
    access = structs.replace(deployment.access, node_urls=node_urls, node_authority=spec.identity.authority)
    return replace(deployment, access=access)


def _convert_spec(spec: ClusterSpec, workers: list[str]) -> RemoteSetup:
    """Every host has a worker, on the default port unless `workers` names another."""
    layout, environment = spec.layout, spec.layout.environment
    api_urls, webhook_urls = (
        [f"http://{address}" for address in layout.list_addresses(kind)] for kind in ("nginx", "ingress")
    )
    workers = [*(host.address for host in layout.hosts), *workers]
    variables = environment | spec.secrets.to_environment() | {_DATABASE_VARIABLE: spec.database_url}
    return _build_setup(api_urls, webhook_urls, layout.list_queue_urls(), workers, variables)


def _build_setup(
    api_urls: list[str],
    webhook_urls: list[str],
    queue_urls: list[str],
    workers: list[str],
    variables: Mapping[str, str],
) -> RemoteSetup:
    """`variables` are those of the nodes."""
    admin_token, webhook_token, queue_key = (variables[name] for name in _REQUIRED_VARIABLES)
    fleet_key = variables.get(node_settings.FLEET_KEY_VARIABLE)
    return RemoteSetup(
        target=Target(api_urls, webhook_urls, admin_token, webhook_token),
        queue_addresses=list(map(node_settings.parse_address, queue_urls)),
        queue_key=queue_key,
        fleet_key=parse_key(node_settings.FLEET_KEY_VARIABLE, fleet_key) if fleet_key else None,
        database_url=variables.get(_DATABASE_VARIABLE),
        worker_ports=dict(map(_parse_worker, workers)),
        worker_tls_context=_load_tls_context(is_server=False) if workers else None,
    )


def _parse_worker(text: str) -> tuple[str, int]:
    if not (match := re.fullmatch(r"([\w.-]+)(?::(\d{1,5}))?", text, re.ASCII)) or int(match[2] or 0) > 65535:
        raise CommandError(f"--worker must be HOST or HOST:PORT, not {text!r}")
    return match[1].lower(), int(match[2] or DEFAULT_WORKER_PORT)


def _load_tls_context(*, is_server: bool) -> ssl.SSLContext:
    try:
        return create_tls_context(os.environ.get(TOKEN_VARIABLE, ""), is_server=is_server)
    except ValueError as error:
        raise CommandError(f"set {TOKEN_VARIABLE}: {error}") from None
