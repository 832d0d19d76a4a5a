"""Migrates the database when a node starts, as soon as no node that this would break can be running."""

import asyncio
import socket
from functools import partial

from cuesta.service.logs import logger
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import LockTimeoutError
from cuesta.storage.maintenance.upgrade import OutdatedNodesError, migrate, remove_outdated_nodes

RETRY_INTERVAL_S = 0.5
LOCK_RETRY_INTERVAL_S = 2.0  # Each attempt delays the serving nodes.


async def wait_and_migrate(database_url: str, own_address: str) -> None:
    """Migrate on separate connections: the node's pool would load ranches that outdated nodes change."""
    logged_reason = None
    async with Database(database_url) as database:
        while True:
            await remove_outdated_nodes(database, partial(has_node_exited, own_address=own_address))
            try:
                return await migrate(database)
            except OutdatedNodesError as error:
                if str(error) != logged_reason:
                    logged_reason = str(error)
                    logger.warning("waiting_to_migrate", reason=logged_reason)
            except LockTimeoutError as error:
                logger.warning("waiting_to_migrate", reason=f"a long transaction uses a table: {error}")
                await asyncio.sleep(LOCK_RETRY_INTERVAL_S)
            await asyncio.sleep(RETRY_INTERVAL_S)


def has_node_exited(address: str, own_address: str) -> bool:
    """A node holds its port until it exits, even while it is paused. Only its own host can observe that."""
    if address == own_address:
        return True
    host, _, port = address.rpartition(":")
    if host != own_address.rpartition(":")[0]:
        return False
    with socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET) as probe:
        try:
            probe.bind((host.strip("[]"), int(port)))
        except OSError:
            return False
    return True
