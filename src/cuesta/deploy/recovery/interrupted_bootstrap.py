"""Repeats a bootstrap that was interrupted. Patroni's lock on it, an empty initialize key, never expires."""

import asyncio

import structlog

from cuesta.deploy.probes import Client
from cuesta.deploy.recovery.database_start import DatabaseStartConfig
from cuesta.deploy.recovery.leader_state import fetch_leader_state

CHECK_INTERVAL_S = 1
IDLE_INTERVAL_S = 10  # After a bootstrap has finished, only a reset of etcd starts another.
OBSERVATION_COUNT = 4  # A node also reports "stopped" for an instant between the steps of a bootstrap.

logger = structlog.get_logger()


async def release_bootstrap_lock_forever(client: Client, config: DatabaseStartConfig) -> None:
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        state = await fetch_leader_state(client, [config.local_etcd_address])
        if state and state.values["initialize"]:
            await asyncio.sleep(IDLE_INTERVAL_S)
        elif (
            state
            and state.is_bootstrap_unfinished
            and await _are_all_nodes_idle(client, config)
            and await state.compare_and_set(client, {"initialize": None})
        ):
            logger.warning("bootstrap_restarting", node=config.name)


async def _are_all_nodes_idle(client: Client, config: DatabaseStartConfig) -> bool:
    """A node that does not answer may still be bootstrapping."""
    for _ in range(OBSERVATION_COUNT):
        await asyncio.sleep(CHECK_INTERVAL_S)
        for node in config.nodes.values():
            status = await node.fetch_status(client)
            if (status.get("role"), status.get("state")) != ("uninitialized", "stopped"):
                return False
    return True
