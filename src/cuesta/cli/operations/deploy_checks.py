"""The checks of ``cuesta deploy check``. Each returns a list of problems."""

import asyncio
import os
from importlib.metadata import version
from pathlib import Path
from urllib.parse import urlsplit

import msgspec

from cuesta.deploy.archive.bucket import Archive, Bucket, read_archive
from cuesta.deploy.archive.exposure import check_archive_privacy
from cuesta.deploy.archive.timelines import find_current_timeline
from cuesta.deploy.archive.wal import fetch_timeline
from cuesta.deploy.credentials import TlsIdentity
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import read_environment, read_state
from cuesta.deploy.hosts import checks, layout
from cuesta.deploy.hosts.installation import list_stopped_units, run_program
from cuesta.deploy.hosts.units import INGRESS_ADDRESS
from cuesta.deploy.probes import PROBE_TIMEOUT_S, create_client, fetch_json
from cuesta.deploy.recovery.database_start import DatabaseStartConfig
from cuesta.proof.signing import derive_public_key
from cuesta.storage.backups.backup_ages import BASE_BACKUP_INTERVAL_S, BackupAges, fetch_backup_ages
from cuesta.storage.connection.database import BULK_TIMEOUT_S, Database
from cuesta.storage.connection.replication import list_server_problems
from cuesta.storage.errors import SchemaError, StoreUnavailableError
from cuesta.storage.maintenance.keys import verify_fleet_key
from cuesta.storage.maintenance.upgrade import OutdatedNodesError, is_schema_current, list_outdated_nodes
from cuesta.storage.registration.key_changes import describe_shared_keys

MAX_BACKUP_AGES = BackupAges(base_backup_s=BASE_BACKUP_INTERVAL_S + 7200, archived_wal_s=60)


async def run_checks() -> dict[str, list[str]]:
    """A host has only the secrets of its own services, so its roles decide which checks it runs."""
    manifest = read_state(layout.MANIFEST_PATH, layout.HostManifest)
    is_synchronized = run_program("timedatectl", "show", "--property=NTPSynchronized", "--value") == "yes"
    results = {
        "versions": checks.list_untested_packages(),
        "services": list_stopped_units(manifest),
        "clocks": [] if is_synchronized else ["this host's clock is not synchronized; run an NTP client"],
        "certificates": checks.list_expiring_certificates(layout.CONFIG_ROOT.glob("*/*.crt")),
    }
    role_checks = {"database": _check_store, "backend": _check_backend, "ingress": _check_ingress}
    for part in await asyncio.gather(
        *(check(manifest) for name, check in role_checks.items() if name in manifest.unit_accounts)
    ):
        for name, problems in part.items():
            results[name] = results.get(name, []) + problems
    return results


async def _check_store(manifest: layout.HostManifest) -> dict[str, list[str]]:
    config = read_state(layout.DATABASE_START_PATH, DatabaseStartConfig)
    async with create_client(config.identity) as client:
        versions, clocks, replication = await asyncio.gather(
            checks.list_version_differences(client, manifest.hosts),
            checks.list_clock_offsets(config),
            checks.list_store_problems(client, manifest.hosts),
        )
    results = {"versions": versions, "clocks": clocks, "replication": replication, "archive privacy": []}
    if archive := read_archive(layout.ARCHIVE_PATH):
        os.environ.update(read_environment(layout.ARCHIVE_ENVIRONMENT_PATH))
        results["backups"] = await _check_timeline(archive, config)
        results["archive privacy"] = check_archive_privacy(archive)
    return results


async def _check_backend(manifest: layout.HostManifest) -> dict[str, list[str]]:
    generated_settings, operator_settings = map(read_environment, layout.BACKEND_ENVIRONMENT_PATHS)
    settings = generated_settings | operator_settings
    nodes, load_balancers, database, network_server = await asyncio.gather(
        _check_nodes(manifest.node_addresses, settings),
        checks.list_load_balancer_problems(manifest.load_balancer_hosts, manifest.https_port),
        _check_database(settings, manifest),
        check_network_server(settings),
    )
    return {"nodes": nodes, "load balancers": load_balancers, **database, "network server": network_server}


async def _check_ingress(manifest: layout.HostManifest) -> dict[str, list[str]]:
    async with create_client(None) as client:
        reached = (await fetch_json(client, f"http://{INGRESS_ADDRESS}/readyz")).get("nodes", [])
    return {
        "nodes": [
            f"this host's ingress does not reach {address}; see journalctl -u cuesta-ingress"
            for address in manifest.node_addresses
            if address not in reached
        ]
    }


async def _check_nodes(addresses: list[str], settings: dict[str, str]) -> list[str]:
    identity = TlsIdentity.from_directory(Path(settings["CUESTA_TLS_DIRECTORY"]))
    expected_key = derive_public_key(bytes.fromhex(settings["CUESTA_SIGNING_KEY"]))

    async def find_problem(address: str) -> str | None:
        url = f"https://{address}"
        if not (description := await fetch_json(client, f"{url}/openapi.json")):
            return "does not answer; see journalctl -u 'cuesta-backend*' there"
        if (release := description["info"]["version"]) != version("cuesta"):
            return f"runs cuesta {release}, not {version('cuesta')}"
        if not await fetch_json(client, f"{url}/v1/identity"):
            return "refuses this host's administrator token"
        if (await fetch_json(client, f"{url}/v1/proof-key")).get("public_key") != expected_key:
            return "does not report this host's signing key"
        return None

    async with create_client(identity, settings["CUESTA_ADMIN_TOKEN"], checks_address=False) as client:
        problems = await asyncio.gather(*map(find_problem, addresses))
    return [
        f"the node on {address} {text}" for address, text in zip(addresses, problems, strict=True) if text
    ]


async def _check_database(settings: dict[str, str], manifest: layout.HostManifest) -> dict[str, list[str]]:
    try:
        async with Database(settings["CUESTA_DATABASE_URL"]) as database:
            if addresses := await list_outdated_nodes(database):
                raise OutdatedNodesError(addresses)
            if not await is_schema_current(database):
                raise SchemaError("the schema is not migrated yet; see journalctl -u cuesta-backend")
            async with database.write() as connection:
                await verify_fleet_key(connection, bytes.fromhex(settings["CUESTA_FLEET_KEY"]))
            async with database.read(BULK_TIMEOUT_S) as connection:
                key_problems = await describe_shared_keys(connection)
            ages = await fetch_backup_ages(database)
            server_problems = await list_server_problems(database, manifest.connection_count)
    except (SchemaError, StoreUnavailableError) as error:
        return {"keys": [str(error)], "database server": ["not checked"], "backups": ["not checked"]}
    backup_problems = [
        f"the archive has no {name} of the last {limit_s:.0f} s; see archive.env and journalctl -u 'cuesta-*'"
        for name, age_s, limit_s in zip(("base backup", "WAL"), ages, MAX_BACKUP_AGES, strict=True)
        if age_s > limit_s
    ]
    results = {"keys": key_problems, "database server": server_problems}
    return results | {"backups": backup_problems} if manifest.hosts else results


async def _check_timeline(archive: Archive, config: DatabaseStartConfig) -> list[str]:
    try:
        archived_timeline = find_current_timeline(Bucket(archive))
    except ClusterError as error:
        return [str(error)]
    timeline = await fetch_timeline(
        [node.superuser_url for node in (config.local_node, *config.peers.values())]
    )
    if not timeline or archived_timeline <= timeline:
        return []
    return [
        f"a restore would follow timeline {archived_timeline} of a copy, and not this database's timeline "
        f"{timeline}; name an empty path in archive.env"
    ]


async def check_network_server(settings: dict[str, str]) -> list[str]:
    """Connect to each downlink API. `cuesta network-server check` verifies an application's settings."""
    try:
        ranch_urls = msgspec.json.decode(
            settings.get("CUESTA_NETWORK_SERVER_URLS", "{}"), type=dict[str, str]
        )
        urls = map(urlsplit, filter(None, [settings.get("CUESTA_NETWORK_SERVER_URL"), *ranch_urls.values()]))
        servers = {(url.hostname, url.port, url.scheme == "https") for url in urls}
    except ValueError as error:
        return [f"CUESTA_NETWORK_SERVER_URL or CUESTA_NETWORK_SERVER_URLS is invalid: {error}"]
    problems = [] if servers else ["CUESTA_NETWORK_SERVER_URL is not set, so no fence is delivered"]
    for host, port, has_tls in servers:
        if "{ranch_id}" in (host or ""):
            continue
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                _, writer = await asyncio.open_connection(host, port or (443 if has_tls else 80), ssl=has_tls)
                writer.close()
        except OSError as error:
            problems.append(f"cannot connect to {host}: {str(error) or 'timed out'}")
    return problems
