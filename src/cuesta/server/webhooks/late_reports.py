"""Records the receipts and escapes of retired collars, for which no owner has any state."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence

from cuesta.domain.clock import Clock
from cuesta.lorawan.events import NetworkEvent, Uplink
from cuesta.protocol.records import Arrival, ContainmentReport, ReceiptClaim
from cuesta.protocol.report import Report
from cuesta.reconciler.collars.reports import (
    build_claims,
    build_containment_report,
    list_receipts,
    read_report,
)
from cuesta.server.runtime.batching import Batcher
from cuesta.server.runtime.tasks import BackgroundTasks
from cuesta.server.webhooks.pending import build_store_error
from cuesta.server.webhooks.receipts import MIN_COMMIT_INTERVAL_S
from cuesta.storage.collars.claims import record_claims
from cuesta.storage.collars.late_reports import fetch_retirements, record_late_escapes
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import StoreUnavailableError


class LateReports:
    def __init__(self, database: Database, fleet_key: bytes, clock: Clock, tasks: BackgroundTasks) -> None:
        self._database = database
        self._fleet_key = fleet_key
        self._clock = clock
        self._commits = Batcher(self._commit_batch, tasks, MIN_COMMIT_INTERVAL_S)

    async def record_event(self, event: NetworkEvent) -> None:
        """Make the report in `event` durable, if its device is a retired collar."""
        if not (isinstance(event, Uplink) and (report := read_report(event)) and list_receipts(report)):
            return
        key = event.dev_eui, event.session_id, event.frame_counter, event.payload
        if not await asyncio.shield(self._commits.submit(key, (event, report))):
            raise build_store_error(f"the report of collar {event.dev_eui} is not saved")

    async def _commit_batch(self, batch: list[tuple[Uplink, Report]]) -> Sequence[bool]:
        try:
            await self._write_batch(batch)
        except StoreUnavailableError:
            return ()
        return [True] * len(batch)

    async def _write_batch(self, batch: list[tuple[Uplink, Report]]) -> None:
        retirements = await fetch_retirements(self._database, {uplink.dev_eui for uplink, _ in batch})
        claims: list[ReceiptClaim] = []
        reports: defaultdict[str, list[ContainmentReport]] = defaultdict(list)
        for uplink, report in batch:
            if (retirement := retirements.get(uplink.dev_eui)) is None:
                continue
            now = self._clock.get_time(retirement.ranch_id)
            claims += build_claims(uplink, list_receipts(report), now)
            # After its retirement, a collar that leaves its fence is being carried away.
            is_in_service = retirement.pruned_until < uplink.received_at <= retirement.retired_at
            if is_in_service and report.active and report.active.receipt.version:
                position = report.telemetry.position if report.telemetry else None
                reports[uplink.dev_eui].append(
                    build_containment_report(uplink, report.active, position, Arrival.LATE, now)
                )
        if claims:
            await record_claims(self._database, claims, self._fleet_key)
        if reports:
            await record_late_escapes(self._database, reports, retirements)
