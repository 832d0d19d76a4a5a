"""Checks of the hosts' programs, clocks, certificates and replication. Each returns a list of problems."""

import asyncio
import re
import ssl
import time
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from importlib.metadata import distributions
from importlib.resources import files
from pathlib import Path
from typing import Any

from cryptography import x509

from cuesta.deploy.hosts.layout import PORTS
from cuesta.deploy.probes import PROBE_TIMEOUT_S, Client, fetch_json, query_value
from cuesta.deploy.recovery.database_start import DatabaseStartConfig

MAX_CLOCK_OFFSET_S = 0.5
MIN_CERTIFICATE_VALIDITY = timedelta(days=14)
CONSTRAINT_PATTERN = re.compile(r"^([\w.-]+)==(\S+)", re.MULTILINE)


def list_untested_packages() -> list[str]:
    tested_versions: dict[str, list[str]] = {}  # A package can have one for each Python version.
    for name, version in CONSTRAINT_PATTERN.findall((files(__package__) / "constraints.txt").read_text()):
        tested_versions.setdefault(name, []).append(version)
    return [
        f"{name} is {package.version}, but {' or '.join(versions)} was tested"
        for name, versions in tested_versions.items()
        for package in distributions(name=name)
        if package.version not in versions
    ]


async def list_version_differences(client: Client, hosts: list[str]) -> list[str]:
    versions = {
        host: f"PostgreSQL {status['server_version']} and Patroni {status['patroni']['version']}"
        for host in hosts
        if "server_version" in (status := await _fetch_patroni_status(client, host))
    }
    return [f"{host} runs {text}" for host, text in versions.items() if len(set(versions.values())) > 1]


async def list_store_problems(client: Client, hosts: list[str]) -> list[str]:
    """Each of `hosts` must have an etcd member with a quorum, and the primary or a streaming standby."""
    problems = []
    for host in hosts:
        etcd, status = await asyncio.gather(
            fetch_json(client, f"https://{host}:{PORTS['etcd_client']}/health"),
            _fetch_patroni_status(client, host),
        )
        if etcd.get("health") != "true":
            problems.append(f"etcd on {host} is down or has no quorum")
        if status.get("role") != "primary" and status.get("replication_state") != "streaming":
            problems.append(f"PostgreSQL on {host} is not streaming ({status.get('state', 'no answer')})")
    return problems


async def list_clock_offsets(config: DatabaseStartConfig) -> list[str]:
    problems = []
    for name, peer in config.peers.items():
        sent_at = time.time()
        remote_time = await query_value(peer.superuser_url, "SELECT date_part('epoch', clock_timestamp())")
        if remote_time is None:
            problems.append(f"the clock of {name} cannot be read")
        elif (offset_s := max(sent_at - remote_time, remote_time - time.time())) > MAX_CLOCK_OFFSET_S:
            problems.append(f"the clock of {name} differs from this host's by {offset_s:.1f} s")
    return problems


def list_expiring_certificates(paths: Iterable[Path]) -> list[str]:
    return [problem for path in paths for problem in _check_expiry(str(path), path.read_bytes())]


async def list_load_balancer_problems(hosts: list[str], https_port: int) -> list[str]:
    """Each of `hosts` must accept connections, with a certificate that is not about to expire."""
    problems = []
    for host in hosts:
        try:
            certificate = await asyncio.to_thread(
                ssl.get_server_certificate, (host, https_port), timeout=PROBE_TIMEOUT_S
            )
        except OSError as error:
            problems.append(
                f"{host}:{https_port} does not answer ({error}); see journalctl -u cuesta-nginx there"
            )
        else:
            problems += _check_expiry(f"the certificate of {host}:{https_port}", certificate.encode())
    return problems


def _check_expiry(name: str, certificate: bytes) -> list[str]:
    expiry = x509.load_pem_x509_certificate(certificate).not_valid_after_utc
    is_expiring = expiry < datetime.now(UTC) + MIN_CERTIFICATE_VALIDITY
    return [f"{name} expires on {expiry:%Y-%m-%d}"] if is_expiring else []


async def _fetch_patroni_status(client: Client, host: str) -> dict[str, Any]:
    return await fetch_json(client, f"https://{host}:{PORTS['patroni']}/patroni")
