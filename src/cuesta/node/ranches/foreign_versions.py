"""Continues the owned ranches above the versions of another database."""

from cuesta.domain.clock import Clock
from cuesta.node.ranches.registry import Ranches
from cuesta.service.logs import logger
from cuesta.storage.connection.database import Database
from cuesta.storage.operations.foreign_versions import list_overtaken_ranches, skip_foreign_versions

FOREIGN_VERSION_INTERVAL_S = 2.0


async def check_foreign_versions(database: Database, ranches: Ranches, clock: Clock) -> None:
    owned = ranches.list_owned()
    owned_ids = [ranch.ranch_id for ranch in owned]
    dev_euis = [
        dev_eui
        for ranch in owned
        for dev_eui in ranch.reconciler.unverified_versions.list_overtaken_collars()
    ]
    for ranch_id in await list_overtaken_ranches(database, owned_ids, dev_euis):
        await skip_foreign_versions(database, ranch_id, clock.get_time(ranch_id), dev_euis)
        logger.warning("foreign_versions_skipped", ranch_id=ranch_id)
