"""Reports this node's airtime to the database, and renews its leases before they run out."""

import asyncio
from collections.abc import Mapping, Sequence
from contextlib import suppress
from uuid import uuid4

from cuesta.domain.airtime import LEASE_DURATION_S
from cuesta.domain.clock import Clock
from cuesta.domain.timestamps import MAX_WEBHOOK_LATENCY_S
from cuesta.node.gateways.reserve import AirtimeReserve
from cuesta.node.ranches.registry import Ranches
from cuesta.node.runtime.batching import Batcher
from cuesta.reconciler.airtime.ledger import AirtimeAccount
from cuesta.reconciler.airtime.reservation import Reservation
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.gateways.airtime import exchange_airtime

REPORT_INTERVAL_S = 0.5
_BATCH_SIZE = 100  # Building a batch blocks the event loop for a few milliseconds.
# An enqueue without a lease waits for the first of these, then tries the reserve, and then waits for the
# second. ChirpStack's default leaves 100 ms for the enqueue.
_LEASE_TIMEOUTS_S = (0.05, 0.5)


class AirtimeLeases:
    def __init__(
        self,
        database: Database,
        ranches: Ranches,
        reserve: AirtimeReserve,
        tasks: BackgroundTasks,
        clock: Clock,
    ) -> None:
        self._reserve = reserve
        self._database = database
        self._ranches = ranches
        self._clock = clock
        self._process_id = uuid4()
        self._exchange_lock = asyncio.Lock()  # An account must not have two reports in flight.
        self._renewals: Batcher[tuple[str, Reservation], None] = Batcher(
            self._renew_leases, tasks, min_interval_s=0.0
        )
        self._scan_times: dict[str, float] = {}  # Only a lease that was used since then can have become low.

    async def pay_reservation(self, ranch_id: str, reservation: Reservation) -> bool:
        """Obtain the leases that `reservation` lacks, and return whether its downlink may be written."""
        renewal = None
        if self._ranches.is_store_available:
            renewal = self._renewals.submit(id(reservation), (ranch_id, reservation))
        for timeout_s in _LEASE_TIMEOUTS_S:
            if renewal:
                await asyncio.wait([renewal], timeout=timeout_s)
            now = self._clock.get_time(ranch_id)
            if reservation.pay_airtime(now, self._get_reserve_fraction(reservation, now)):
                return True
        return False

    def _get_reserve_fraction(self, reservation: Reservation, now: float) -> float:
        """Return the smallest share of the gateways whose leases cannot pay `reservation`."""
        return min(
            (
                self._reserve.get_fraction(account.gateway_id)
                for account, airtime_s in reservation.airtimes_s.items()
                if airtime_s > account.get_lease_s(now)
            ),
            default=0.0,
        )

    async def report_airtime(self) -> None:
        """Report the accounts that are due, and give up the leases of those that are no longer used."""
        pending_counts = {
            ranch.ranch_id: ranch.reconciler.pending_count
            for ranch in self._ranches.list_all()
            if ranch.is_active
        }
        due: dict[AirtimeAccount, str] = {}
        in_use: set[AirtimeAccount] = set()
        for ranch_id, gateways in self._ranches.gateways.items():
            now = self._clock.get_time(ranch_id) if gateways.account_use_times else 0.0
            scanned_at = self._scan_times.get(ranch_id, 0.0)
            self._scan_times[ranch_id] = now - MAX_WEBHOOK_LATENCY_S
            for account, used_at in list(gateways.account_use_times.items()):
                if ranch_id not in pending_counts or now > used_at + LEASE_DURATION_S:
                    del gateways.account_use_times[account]
                    due[account] = ranch_id
                    continue
                account.pending_count = pending_counts[ranch_id] + account.pending_count * (account in in_use)
                in_use.add(account)
                if account.needs_report(now, used_at) or (
                    used_at >= scanned_at and account.is_lease_low(now)
                ):
                    due[account] = ranch_id
        await self._exchange_batches(due, in_use)

    async def release_leases(self) -> None:
        """Leave all unspent airtime to the other nodes. Call after the last enqueue."""
        due: dict[AirtimeAccount, str] = {}
        for ranch_id, gateways in self._ranches.gateways.items():
            linked = [account for link in gateways.values() for account in link.gateway.accounts.values()]
            due |= dict.fromkeys([*linked, *gateways.account_use_times], ranch_id)
        await self._exchange_batches(due, in_use=set())
        if not any(
            account.paid_from_reserve.get_total_s(self._clock.get_time(ranch_id))
            for account, ranch_id in due.items()
        ):
            await self._reserve.release_shares()

    async def _renew_leases(self, reservations: list[tuple[str, Reservation]]) -> Sequence[None]:
        with suppress(StoreUnavailableError):
            due = {
                account: ranch_id
                for ranch_id, reservation in reservations
                if not reservation.is_released and not reservation.pay_airtime(self._clock.get_time(ranch_id))
                for account in reservation.airtimes_s
            }
            await self._exchange_batches(due, in_use=set(due))
        return ()

    async def _exchange_batches(self, due: Mapping[AirtimeAccount, str], in_use: set[AirtimeAccount]) -> None:
        requests = [(account, ranch_id, account in in_use) for account, ranch_id in due.items()]
        for index in range(0, len(requests), _BATCH_SIZE):
            async with self._exchange_lock:
                await self._exchange_reports(requests[index : index + _BATCH_SIZE])

    async def _exchange_reports(self, requests: list[tuple[AirtimeAccount, str, bool]]) -> None:
        reports = {
            account: account.build_report(self._clock.get_time(ranch_id), is_in_use)
            for account, ranch_id, is_in_use in requests
        }
        grants = await exchange_airtime(self._database, self._process_id, list(reports.values()))
        for (account, report), grant in zip(reports.items(), grants, strict=True):
            account.apply_grant(report, grant)
