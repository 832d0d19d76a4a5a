"""Records the receipts, escapes and stimuli of retired collars, for which no owner has any state."""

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
from cuesta.protocol.stimulus_records import StimulusReading
from cuesta.reports.authenticated.stimuli import has_stimuli
from cuesta.reports.reading import build_claims, list_receipts, peek_report
from cuesta.reports.trackers import read_retired_uplink
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.connection.database import Database
from cuesta.storage.delivery.claims import record_claims
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.escapes.late_reports import fetch_retirements, record_late_escapes
from cuesta.storage.networks.records import list_serving_network_ids
from cuesta.storage.welfare.writing import write_stimuli


class LateReports:
    def __init__(self, database: Database, fleet_key: bytes, clock: Clock, tasks: BackgroundTasks) -> None:
        self._database = database
        self._fleet_key = fleet_key
        self._clock = clock
        self._commits = Batcher(self._commit_batch, tasks, MIN_COMMIT_INTERVAL_S)

    async def record_event(self, event: NetworkEvent, network_id: str) -> None:
        """Make the report in `event` durable, if its device is a retired collar of that network."""
        if not (isinstance(event, Uplink) and (report := peek_report(event))):
            return
        if not (_get_active_version(report) or list_receipts(report) or has_stimuli(event)):
            return
        key = network_id, event.dev_eui, event.session_id, event.frame_counter, event.payload
        if not await asyncio.shield(self._commits.submit(key, (event, report, network_id))):
            raise build_store_error(f"the report of collar {event.dev_eui} is not saved")

    async def _commit_batch(self, batch: list[tuple[Uplink, Report, str]]) -> Sequence[bool]:
        try:
            await self._write_batch(batch)
        except StoreUnavailableError:
            return ()
        return [True] * len(batch)

    async def _write_batch(self, batch: list[tuple[Uplink, Report, str]]) -> None:
        keys = [(uplink.dev_eui, _get_active_version(report)) for uplink, report, _ in batch]
        retirements = await fetch_retirements(self._database, set(keys), self._fleet_key)
        if not retirements:
            return
        network_ids = await list_serving_network_ids(
            self._database, {retirement.ranch_id for retirement in retirements.values()}
        )
        claims: list[ReceiptClaim] = []
        reports: defaultdict[str, list[ContainmentReport]] = defaultdict(list)
        readings: defaultdict[str, list[StimulusReading]] = defaultdict(list)
        for key, (uplink, _, network_id) in zip(keys, batch, strict=True):
            retirement = retirements.get(key)
            if retirement is None or network_id not in network_ids.get(retirement.ranch_id, ()):
                continue
            now = self._clock.get_time(retirement.ranch_id)
            report, entries, stimuli = read_retired_uplink(retirement, Keyring(self._fleet_key), uplink, now)
            claims += build_claims(uplink, list_receipts(report) if report else (), now)
            if entries:
                reports[uplink.dev_eui] += entries
            if stimuli and stimuli[0].read_at < retirement.retired_at:
                readings[retirement.ranch_id] += stimuli
        if readings:
            await write_stimuli(self._database, readings)
        if claims:
            await record_claims(self._database, claims, self._fleet_key)
        if reports:
            ranch_ids = {
                retirement.record.dev_eui: retirement.ranch_id for retirement in retirements.values()
            }
            await record_late_escapes(self._database, reports, ranch_ids)


def _get_active_version(report: Report) -> int:
    return report.active.receipt.version if report.active else 0
