"""Ends the lease of a failed primary early, because Patroni accepts no TTL below 20 s.

Safety does not depend on the lease: a former primary cannot commit without its synchronous standbys
(journal/database-failover.md).
"""

import asyncio

import structlog

from cuesta.deploy.probes import Client, fetch_json
from cuesta.deploy.recovery.database_start import DatabaseStartConfig
from cuesta.deploy.recovery.leader_state import encode_key
from cuesta.deploy.recovery.peer import is_disconnected_standby

CHECK_INTERVAL_S = 1
RENEWAL_TIMEOUT_S = 10  # Patroni renews every second, and within about 6 s if its etcd member fails.

logger = structlog.get_logger()


async def expire_leases_forever(client: Client, config: DatabaseStartConfig) -> None:
    while True:
        lease_age_s = await _revoke_overdue_lease(client, config)
        await asyncio.sleep(max(RENEWAL_TIMEOUT_S - lease_age_s, CHECK_INTERVAL_S))


async def _revoke_overdue_lease(client: Client, config: DatabaseStartConfig) -> int:
    """Return the seconds since the lease was renewed, or `RENEWAL_TIMEOUT_S` if that is unknown."""
    api_url = f"https://{config.local_etcd_address}/v3"
    leader = await fetch_json(client, f"{api_url}/kv/range", {"key": encode_key("leader")})
    for entry in leader.get("kvs", []):
        lease = await fetch_json(client, f"{api_url}/lease/timetolive", {"ID": entry["lease"]})
        if "grantedTTL" not in lease:
            continue
        if (age_s := int(lease["grantedTTL"]) - int(lease.get("TTL", 0))) <= RENEWAL_TIMEOUT_S:
            return age_s
        if is_disconnected_standby(await config.local_node.fetch_status(client)):
            logger.warning("leader_lease_revoked", node=config.name)
            await fetch_json(client, f"{api_url}/lease/revoke", {"ID": entry["lease"]})
    return RENEWAL_TIMEOUT_S
