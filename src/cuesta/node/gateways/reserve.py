"""This node's shares of the reserve. Only a downlink without a lease needs one, so nothing waits for them."""

import time
from math import inf
from typing import NamedTuple
from uuid import uuid4

from cuesta.domain.airtime import LEASE_CHARGE_DURATION_S, LEASE_DURATION_S
from cuesta.node.membership.ownership import Ownership
from cuesta.reconciler.airtime.gateways import GatewayTable
from cuesta.reconciler.airtime.ledger import RESERVE_FRACTION
from cuesta.storage.connection.database import Database
from cuesta.storage.gateways.reserve import (
    Scope,
    delete_expired_shares,
    list_linked_gateways,
    release_shares,
    renew_shares,
)

CHECK_INTERVAL_S = 0.5
_RENEWAL_INTERVAL_S = 30.0
_SHARE_COUNT = 4  # The shares are for three nodes and for one that has crashed within the hour.
_BATCH_SIZE = 100  # A transaction holds one advisory lock for each gateway.


class _Share(NamedTuple):
    fraction: float = 0.0
    renewed_at: float = -inf


class AirtimeReserve:
    def __init__(self, database: Database, gateway_table: GatewayTable, ownership: Ownership) -> None:
        self._database = database
        self._gateway_table = gateway_table
        self._ownership = ownership
        self._process_id = uuid4()
        self._shares: dict[Scope, _Share] = {}
        self._renewed_at = -inf

    def get_fraction(self, gateway_id: str) -> float:
        """Return the fraction of each of the gateway's allowances that this node may spend."""
        renewed_after = time.time() - LEASE_DURATION_S
        shares = (self._shares.get(scope, _Share()) for scope in (gateway_id, None))
        return max((share.fraction for share in shares if share.renewed_at > renewed_after), default=0.0)

    async def renew_due_shares(self) -> None:
        """The oldest shares are renewed first, so a call that follows a failure continues the failed one."""
        started_at = time.time()
        if not self._gateway_table.is_leased or started_at < self._renewed_at + _RENEWAL_INTERVAL_S:
            return
        await delete_expired_shares(self._database)
        scopes: list[Scope] = [None]  # This also covers a gateway that is first heard during an outage.
        if self._ownership.count_nodes() >= _SHARE_COUNT:
            scopes = [*await list_linked_gateways(self._database, self._ownership.list_held())]
        scopes.sort(key=lambda scope: self._shares.get(scope, _Share()).renewed_at)
        for index in range(0, len(scopes), _BATCH_SIZE):
            requested_at = time.time()
            fractions = await renew_shares(
                self._database,
                self._process_id,
                scopes[index : index + _BATCH_SIZE],
                RESERVE_FRACTION / _SHARE_COUNT,
                RESERVE_FRACTION,
                LEASE_CHARGE_DURATION_S,
            )
            self._shares |= {scope: _Share(fraction, requested_at) for scope, fraction in fractions.items()}
        self._shares = {scope: self._shares[scope] for scope in scopes}
        self._renewed_at = started_at

    async def release_shares(self) -> None:
        """Call after the last enqueue, and only if none of the last hour was paid from the reserve."""
        if self._shares:
            self._shares = {}
            await release_shares(self._database, self._process_id)
