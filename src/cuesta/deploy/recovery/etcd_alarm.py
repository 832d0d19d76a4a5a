"""Clears etcd's space alarm, which never ends by itself (journal/bugs/etcd-space-alarm.md).

During the alarm, etcd refuses every write, so Patroni can neither drop a failed standby nor elect a leader.
"""

import asyncio

import structlog

from cuesta.deploy.probes import Client, fetch_json
from cuesta.deploy.recovery.database_start import DatabaseStartConfig

CHECK_INTERVAL_S = 2

logger = structlog.get_logger()


async def clear_space_alarms_forever(client: Client, config: DatabaseStartConfig) -> None:
    api_url = f"https://{config.local_etcd_address}/v3"
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        # This request is answered locally. A list of the alarms would be an entry in the replicated log.
        status = await fetch_json(client, f"{api_url}/maintenance/status", {})
        if not any("NOSPACE" in error for error in status.get("errors", [])):
            continue
        compaction = {"revision": status["header"]["revision"], "physical": True}
        await fetch_json(client, f"{api_url}/kv/compaction", compaction)
        for address in config.etcd_addresses:  # Any member that stays above its quota raises the alarm again.
            await fetch_json(client, f"https://{address}/v3/maintenance/defragment", {})
        listing = await fetch_json(client, f"{api_url}/maintenance/alarm", {"action": "GET"})
        for alarm in listing.get("alarms", []):
            if alarm["alarm"] == "NOSPACE":
                await fetch_json(client, f"{api_url}/maintenance/alarm", alarm | {"action": "DEACTIVATE"})
                logger.warning("etcd_space_alarm_cleared", node=config.name, size_bytes=status["dbSize"])
