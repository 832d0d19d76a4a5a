"""Keeps this node in the database's directory, and releases the sessions that failed nodes have left."""

import random
from contextlib import suppress

from cuesta.node.membership.dependencies import PROBE_INTERVAL_S
from cuesta.service.membership.peers import Peers
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.connection.database import Database
from cuesta.storage.connection.nodes import (
    list_nodes,
    register_node,
    remove_node,
    terminate_abandoned_sessions,
)
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.maintenance.schema import get_schema_number
from cuesta.storage.maintenance.upgrade import verify_schema

REGISTRATION_INTERVAL_S = 5.0
REGISTRATION_LIFETIME_S = 3600.0  # A failed node is listed as down for this long, and is then forgotten.
_SESSION_CHECKER_COUNT = 4  # About this many nodes look for abandoned sessions in each interval.


class Registration:
    def __init__(self, database: Database, address: str, peers: Peers, tasks: BackgroundTasks) -> None:
        self._database = database
        self._address = address
        self._peers = peers
        self._tasks = tasks
        self._schema_number = get_schema_number()
        self._is_registered = self._is_schema_verified = False

    def start_tasks(self) -> None:
        self._tasks.start_periodic(self._terminate_abandoned_sessions, PROBE_INTERVAL_S)
        self._tasks.start_periodic(self.renew_registration, REGISTRATION_INTERVAL_S)

    async def remove_registration(self) -> None:
        if self._is_registered:
            await remove_node(self._database, self._address)

    async def renew_registration(self) -> None:
        with suppress(StoreUnavailableError):
            await self.exchange_registrations()

    async def exchange_registrations(self) -> None:
        """Register this node, and connect to the other registered nodes."""
        await register_node(self._database, self._address, self._schema_number)
        self._is_registered = True
        if not self._is_schema_verified:
            await verify_schema(self._database)
            self._is_schema_verified = True
        addresses = [
            address
            for address, age_s in (await list_nodes(self._database)).items()
            if age_s < REGISTRATION_LIFETIME_S and address != self._address
        ]
        self._peers.set_addresses(addresses)

    async def _terminate_abandoned_sessions(self) -> None:
        """The statement reads every session, so the nodes of a large cluster take turns at random."""
        if (
            self._peers.connections
            and random.random() * len(self._peers.get_live_addresses()) < _SESSION_CHECKER_COUNT
        ):
            with suppress(StoreUnavailableError):
                await terminate_abandoned_sessions(self._database)
