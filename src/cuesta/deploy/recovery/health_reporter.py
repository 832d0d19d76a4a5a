"""Sends this machine's `health_reports` to the primary."""

import asyncio
from contextlib import suppress
from pathlib import Path

import asyncpg

from cuesta.deploy.files import measure_disk_space
from cuesta.deploy.health_reports import format_health_report
from cuesta.deploy.probes import DATABASE_ERRORS, PROBE_TIMEOUT_S, Client, fetch_json
from cuesta.deploy.recovery.database_start import DatabaseStartConfig

REPORT_INTERVAL_S = 1

_SET_REPORT = "SELECT set_config('application_name', $1, false) WHERE NOT pg_is_in_recovery()"


async def report_health_forever(client: Client, config: DatabaseStartConfig) -> None:
    while True:
        for node in config.nodes.values():
            if await node.fetch_status(client, "primary"):
                with suppress(*DATABASE_ERRORS):
                    await _send_reports(client, config, node.superuser_url)
        await asyncio.sleep(REPORT_INTERVAL_S)


async def _send_reports(client: Client, config: DatabaseStartConfig, primary_url: str) -> None:
    """Continue for as long as the server is a primary."""
    connection = await asyncpg.connect(primary_url, timeout=PROBE_TIMEOUT_S)
    try:
        while True:
            # A member is unhealthy without a quorum, and during an alarm.
            etcd = await fetch_json(client, f"https://{config.local_etcd_address}/health")
            space = await asyncio.to_thread(measure_disk_space, Path(config.data_directory).parent)
            report = format_health_report(config.name, etcd.get("health") == "true", *space)
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                if not await connection.fetchval(_SET_REPORT, report):
                    return
            await asyncio.sleep(REPORT_INTERVAL_S)
    finally:
        connection.terminate()
