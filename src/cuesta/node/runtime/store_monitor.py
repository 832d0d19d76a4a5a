"""Verifies that a node and its database belong together, and measures its backups and redundancy."""

import signal
from contextlib import suppress

from prometheus_client import Gauge

from cuesta.node.observability.metrics import Metrics
from cuesta.node.runtime.migration import wait_and_migrate
from cuesta.proof.signing import derive_public_key
from cuesta.service.logs import logger
from cuesta.service.settings import NodeSettings
from cuesta.storage.backups.backup_ages import fetch_backup_ages
from cuesta.storage.connection.database import Database
from cuesta.storage.connection.replication import fetch_redundancy
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.maintenance.keys import FleetKeyError, register_keys

STORE_CHECK_INTERVAL_S = 5.0


class StoreMonitor:
    def __init__(self, database: Database, settings: NodeSettings, metrics: Metrics) -> None:
        self._database = database
        self._settings = settings
        self._metrics = metrics
        self._keys = settings.fleet_key, derive_public_key(settings.signing_key)
        self._backup_age = Gauge(
            "cuesta_backup_age_seconds",
            "Time since the latest upload to the archive; infinite if there is none.",
            ["kind"],
            registry=metrics.registry,
        )

    async def open_store(self) -> None:
        """Migrate the database, and raise FleetKeyError unless it belongs to this node's fleet key."""
        await wait_and_migrate(self._settings.database_url, self._settings.node_address)
        await register_keys(self._database, *self._keys)

    async def check_store(self) -> None:
        """A restore can replace the data of a running node, which exits if its fleet key is then wrong."""
        try:
            await register_keys(self._database, *self._keys)
        except FleetKeyError as error:
            logger.error("wrong_fleet_key", reason=str(error))
            signal.raise_signal(signal.SIGTERM)
        ages = await fetch_backup_ages(self._database)
        self._backup_age.labels("base").set(ages.base_backup_s)
        self._backup_age.labels("wal").set(ages.archived_wal_s)

    async def poll_standbys(self) -> None:
        redundancy = None
        with suppress(StoreUnavailableError):
            redundancy = await fetch_redundancy(self._database)
        self._metrics.record_redundancy(redundancy)
