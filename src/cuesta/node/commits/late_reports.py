"""Records the receipts and escapes of retired collars, for which no owner has any state."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence

from cuesta.domain.clock import Clock
from cuesta.domain.collar_keys import Keyring
from cuesta.lorawan.events import NetworkEvent, Uplink
from cuesta.node.commits.receipts import MIN_COMMIT_INTERVAL_S
from cuesta.node.runtime.batching import Batcher
from cuesta.node.webhooks.pending import build_store_error
from cuesta.protocol.records import ContainmentReport, ReceiptClaim
from cuesta.protocol.report import Report
from cuesta.reports.reading import build_claims, list_receipts, peek_report
from cuesta.reports.trackers import read_retired_uplink
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.connection.database import Database
from cuesta.storage.delivery.claims import record_claims
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.escapes.late_reports import fetch_retirements, record_late_escapes


class LateReports:
    def __init__(self, database: Database, fleet_key: bytes, clock: Clock, tasks: BackgroundTasks) -> None:
        self._database = database
        self._fleet_key = fleet_key
        self._clock = clock
        self._commits = Batcher(self._commit_batch, tasks, MIN_COMMIT_INTERVAL_S)

    async def record_event(self, event: NetworkEvent) -> None:
        """Make the report in `event` durable, if its device is a retired collar."""
        if not (isinstance(event, Uplink) and (report := peek_report(event))):
            return
        if not (_get_active_version(report) or list_receipts(report)):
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
        keys = [(uplink.dev_eui, _get_active_version(report)) for uplink, report in batch]
        retirements = await fetch_retirements(self._database, set(keys), self._fleet_key)
        claims: list[ReceiptClaim] = []
        reports: defaultdict[str, list[ContainmentReport]] = defaultdict(list)
        for key, (uplink, _) in zip(keys, batch, strict=True):
            if (retirement := retirements.get(key)) is None:
                continue
            now = self._clock.get_time(retirement.ranch_id)
            report, entries = read_retired_uplink(retirement, Keyring(self._fleet_key), uplink, now)
            claims += build_claims(uplink, list_receipts(report) if report else (), now)
            if entries:
                reports[uplink.dev_eui] += entries
        if claims:
            await record_claims(self._database, claims, self._fleet_key)
        if reports:
            ranch_ids = {
                retirement.record.dev_eui: retirement.ranch_id for retirement in retirements.values()
            }
            await record_late_escapes(self._database, reports, ranch_ids)


def _get_active_version(report: Report) -> int:
    return report.active.receipt.version if report.active else 0
