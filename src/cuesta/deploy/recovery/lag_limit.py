"""Lets a synchronous standby be promoted however much unconfirmed WAL the failed primary had.

Such a standby has every confirmed commit, but by default Patroni refuses it at a lag of 1 MiB. The limit is
set in etcd, because patroni.yml has no effect on the settings of an existing cluster.
"""

import asyncio

from cuesta.deploy.probes import Client
from cuesta.deploy.recovery.database_start import DatabaseStartConfig
from cuesta.deploy.recovery.leader_state import fetch_leader_state

RETRY_INTERVAL_S = 1
CHECK_INTERVAL_S = 60

_SETTINGS = {"maximum_lag_on_failover": 2**62}  # Patroni has no value for "unlimited".


async def remove_lag_limit_forever(client: Client, config: DatabaseStartConfig) -> None:
    while True:
        state = await fetch_leader_state(client, [config.local_etcd_address])
        settings = state.get_object("config") if state else {}
        is_current = _SETTINGS.items() <= settings.items()
        if state and settings and not is_current:
            await state.compare_and_set(client, {"config": settings | _SETTINGS})
        await asyncio.sleep(CHECK_INTERVAL_S if is_current else RETRY_INTERVAL_S)
