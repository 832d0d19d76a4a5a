"""Translates what the simulated parties observe into history events."""

import time
from collections import deque
from collections.abc import Iterable
from functools import lru_cache
from pathlib import Path

from cuesta.checker import events
from cuesta.checker.history import SegmentWriter
from cuesta.protocol.fence import Fence, convert_to_degrees
from cuesta.schema.collars import Collar
from cuesta.simulator.run.webhooks import is_success
from cuesta.simulator.world.layout import CollarLayout, RanchLayout
from cuesta.simulator.world.messages import (
    AnimalObserved,
    CollarFault,
    FenceEnforced,
    ReportedRecords,
    ReportedState,
    Webhook,
)
from cuesta.simulator.world.results import GatewayResult

# Small enough that several nodes are asked about a collar while its status changes.
_RECENT_COLLAR_COUNT = 4
_FAULT_EVENT_TYPES: dict[str, type[events.StorageLoss | events.WrongClock | events.Theft]] = {
    "storage_loss": events.StorageLoss,
    "wrong_clock": events.WrongClock,
    "theft": events.Theft,
}


class Recorder(SegmentWriter):
    def __init__(self, path: Path, *, retains_webhooks: bool = False) -> None:
        super().__init__(path)
        self.retained_webhooks: list[Webhook] = []  # The backend accepted these webhooks.
        self._retains_webhooks = retains_webhooks
        # The ranch ids and DevEUIs of the collars whose status is about to change or has just
        # changed.
        self.recent_collars: deque[tuple[str, str]] = deque(maxlen=_RECENT_COLLAR_COUNT)
        self.registered_dev_euis: set[str] = set()
        self.last_response_at = 0.0  # The monotonic time of the latest webhook's response.
        self.operated_ranch_ids: set[str] = set()
        self._reported_versions: set[tuple[str, int, int]] = set()
        # The reports of the newest accepted run, by DevEUI.
        self._latest_reports: dict[str, ReportedState] = {}
        self._reported_runs: set[tuple[str, int, bool]] = set()

    def record_ranch(self, ranch: RanchLayout, queue_limit: int) -> None:
        self.write_event(events.RanchCreation(time.monotonic(), ranch.ranch_id, queue_limit))
        for herd in ranch.herds:
            self.record_registration(ranch.ranch_id, herd.herd_id, herd.collars)

    def record_registration(self, ranch_id: str, herd_id: str, collars: list[CollarLayout]) -> None:
        dev_euis = [collar.dev_eui for collar in collars]
        self.registered_dev_euis.update(dev_euis)
        self.write_event(events.Registration(time.monotonic(), ranch_id, herd_id, dev_euis))
        for collar in collars:
            if not collar.is_reachable:
                self.write_event(events.Exclusion(time.monotonic(), ranch_id, collar.dev_eui))

    def record_gateways(self, gateways: Iterable[GatewayResult]) -> None:
        for gateway in gateways:
            self.write_event(
                events.GatewayLog(time.monotonic(), gateway.ranch_id, gateway.gateway_id, gateway.frames)
            )

    def record_enforcement(self, ranch_id: str, enforced: FenceEnforced) -> None:
        geometry = convert_to_geojson(enforced.fence)
        open_geometries = tuple(map(convert_to_geojson, enforced.open_fences))
        self.write_event(
            events.Enforcement(
                time.monotonic(),
                ranch_id,
                enforced.dev_eui,
                enforced.version,
                geometry,
                open_geometries,
                enforced.time_s,
                enforced.is_correction,
            )
        )

    def record_collar_fault(self, ranch_id: str, fault: CollarFault) -> None:
        if event_type := _FAULT_EVENT_TYPES.get(fault.kind):
            self.write_event(event_type(time.monotonic(), ranch_id, fault.dev_eui))

    def record_animal(self, ranch_id: str, observed: AnimalObserved) -> None:
        if observed.dev_eui not in self.registered_dev_euis:
            return
        self.write_event(
            events.AnimalState(
                time.monotonic(),
                ranch_id,
                observed.dev_eui,
                observed.time_s,
                convert_to_degrees(observed.point),
                observed.containment,
                observed.is_handover_open,
                observed.supports_handover,
                observed.is_protocol_1,
            )
        )

    def count_outside_animals(self, ranch: RanchLayout) -> int:
        """Count the collars that have last reported an unfenced or an escaped animal."""
        retired_dev_euis = {replacement.old_dev_eui for replacement in ranch.replacements}
        dev_euis = {collar.dev_eui for collar in ranch.list_devices()} - retired_dev_euis
        reports = filter(None, map(self._latest_reports.get, dev_euis))
        return sum(report.containment in ("not_entered", "escaped") for report in reports)

    def _record_containment(
        self, ranch_id: str, dev_eui: str, report: ReportedState, is_accepted: bool
    ) -> None:
        key = dev_eui, report.run_number, is_accepted
        if report.containment and key not in self._reported_runs and dev_eui in self.registered_dev_euis:
            self._reported_runs.add(key)
            if is_accepted and report.run_number >= self._latest_reports.get(dev_eui, report).run_number:
                self._latest_reports[dev_eui] = report
            self.write_event(
                events.ContainmentReport(
                    time.monotonic(),
                    ranch_id,
                    dev_eui,
                    report.run_number,
                    report.containment,
                    is_accepted,
                    report.escape_count,
                )
            )

    def record_report(self, ranch_id: str, dev_eui: str, report: ReportedState) -> None:
        """Record the acknowledgements in a report that is about to be sent, unless they are repeated."""
        self._record_containment(ranch_id, dev_eui, report, is_accepted=False)
        if (key := (dev_eui, report.confirmed_version, report.stored_version)) in self._reported_versions:
            return
        self._reported_versions.add(key)
        for version, is_stored_only in ((report.confirmed_version, False), (report.stored_version, True)):
            if version:
                self.write_event(
                    events.Acknowledgement(time.monotonic(), ranch_id, dev_eui, version, is_stored_only)
                )
                self.recent_collars.append((ranch_id, dev_eui))

    def record_webhook_response(self, webhook: Webhook, status: int | None) -> None:
        self.last_response_at = time.monotonic()
        if self._retains_webhooks and is_success(status):
            self.retained_webhooks.append(webhook)
        if webhook.report and not webhook.report.is_faulty and is_success(status):
            self._record_containment(webhook.ranch_id, webhook.dev_eui, webhook.report, is_accepted=True)
        if webhook.report and webhook.report.records and webhook.dev_eui in self.registered_dev_euis:
            self._record_records(webhook, webhook.report.records, is_success(status))
        version = webhook.report.confirmed_version if webhook.report else 0
        self.write_event(
            events.WebhookResponse(
                time.monotonic(), webhook.ranch_id, webhook.dev_eui, webhook.event_type, status, version
            )
        )

    def _record_records(self, webhook: Webhook, records: ReportedRecords, is_accepted: bool) -> None:
        now = time.monotonic()
        time_s, position, counts, *states = records
        if position:
            self.write_event(
                events.PositionReport(
                    now, webhook.ranch_id, webhook.dev_eui, time_s, convert_to_degrees(position)
                )
            )
        if counts or any(states):
            self.write_event(
                events.WelfareReport(
                    now,
                    webhook.ranch_id,
                    webhook.dev_eui,
                    time_s,
                    is_accepted,
                    events.Counts(*counts) if counts else None,
                    *states,
                )
            )

    def record_status(self, ranch_id: str, collar: Collar, started_at: float, server: str) -> None:
        self.write_event(
            events.StatusRead(
                time.monotonic(),
                ranch_id,
                collar.dev_eui,
                started_at,
                server,
                collar.desired_version,
                collar.confirmed_version,
                collar.status,
                collar.stored_version,
            )
        )

    def record_missing_collar(self, ranch_id: str, dev_eui: str, started_at: float, server: str) -> None:
        """Record that the API does not know a registered collar, and so shows none of its versions."""
        self.write_event(
            events.StatusRead(time.monotonic(), ranch_id, dev_eui, started_at, server, 0, 0, "missing")
        )


@lru_cache(maxsize=1024)
def convert_to_geojson(fence: Fence) -> events.Geometry:
    rings = [[convert_to_degrees(corner) for corner in (*ring, ring[0])] for ring in fence.rings]
    return {"type": "Polygon", "coordinates": rings} if rings else None
