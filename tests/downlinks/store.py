"""The database's part in delivery, in memory: the collars' records, and the leases of airtime."""

import time
from collections import defaultdict
from contextlib import contextmanager
from contextvars import ContextVar
from unittest.mock import AsyncMock, patch

from msgspec import structs

from cuesta.domain.airtime import grant_lease
from cuesta.protocol.fence import Assignment
from cuesta.protocol.group_records import RanchGroups
from cuesta.storage.delivery.changes import RanchChanges
from cuesta.storage.errors import StoreUnavailableError

current_node = ContextVar("current_node")


class Store:
    """Its coroutines have the signatures of the storage functions that they replace."""

    def __init__(self, network):
        self.records = {}
        self.revision = 1
        self.charges = defaultdict(dict)  # The keys are the gateway with the sub-band, and then the process.
        self.reserve_fractions = {}
        self._network = network

    @contextmanager
    def replace_storage(self):
        with (
            patch("cuesta.node.ranches.registry.load_ranch", self.load_ranch),
            patch("cuesta.node.gateways.leases.exchange_airtime", self.exchange_airtime),
            patch("cuesta.node.gateways.reserve.renew_shares", self.renew_shares),
            patch("cuesta.node.gateways.reserve.release_shares", self.release_shares),
            patch("cuesta.node.gateways.reserve.delete_expired_shares", AsyncMock()),
        ):
            yield

    def assign_fence(self, fence):
        self.revision += 1
        assignments = (Assignment(self.revision, fence, assigned_at=time.time()),)
        self.records = {
            key: structs.replace(each, assignments=assignments) for key, each in self.records.items()
        }

    async def load_ranch(self, database, ranch_id, fleet_key, since_revision):
        changes = await self._call(
            lambda: RanchChanges(
                self.revision,
                not since_revision,
                list(self.records.values()),
                [],
                RanchGroups((), self.revision),
            )
        )
        current_node.get().loaded_records = {record.dev_eui: record for record in changes.collars}
        return changes

    async def exchange_airtime(self, database, process_id, reports):
        return await self._call(lambda: [self._grant_lease(process_id, report) for report in reports])

    async def renew_shares(
        self, database, process_id, scopes, max_fraction, total_fraction, charge_duration_s
    ):
        def grant_reserve():
            free_fraction = total_fraction - sum(self.reserve_fractions.values())
            return self.reserve_fractions.setdefault(process_id, min(max_fraction, free_fraction / 2))

        return {None: await self._call(grant_reserve)}

    async def release_shares(self, database, process_id):
        await self._call(lambda: self.reserve_fractions.pop(process_id))

    def _grant_lease(self, process_id, report):
        rows = self.charges[report.gateway_id, report.sub_band_hz]
        grant, rows[process_id] = grant_lease(report, [row for key, row in rows.items() if key != process_id])
        return grant

    async def _call(self, run_transaction):
        """A transaction may commit without an answer, but none begins after its caller has given up."""
        is_awaited = True
        try:
            return await self._network.call("store", lambda: is_awaited and run_transaction(), timeout_s=3)
        except OSError as error:
            raise StoreUnavailableError(str(error)) from None
        finally:
            is_awaited = False
