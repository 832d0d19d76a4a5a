"""Measures the gaps that faults cause in delivery and in writes.

Each node owns one probe ranch. Every 250 ms, whether or not the previous probe has returned, a pending collar
of each sends an uplink and its farmer saves an edit. A gap is the longest interval, on any one ranch, between
two enqueues or between two saved edits. Probes are not retried.
"""

import asyncio
import contextlib
import itertools
import time
from dataclasses import dataclass, field
from itertools import pairwise

from cuesta.client.api import CuestaClient
from cuesta.client.transport import UnavailableError
from cuesta.schema.collars import CollarRegistration
from cuesta.schema.edits import EditRequest
from cuesta.schema.ranches import RanchRequest
from cuesta.simulator.run.access import SINGLE_ATTEMPT, BackendAccess
from cuesta.simulator.run.errors import SimulationError
from cuesta.simulator.run.probe_uplinks import build_probe_tx_ack, build_probe_uplink
from cuesta.simulator.run.webhooks import WebhookSender
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.messages import QueueRequest, QueueResponse

PROBE_INTERVAL_S = 0.25
_PENDING_COLLAR_COUNT = 1200  # The collars take turns, so each reports at the usual idle interval of 300 s.
_FIRST_REPORT_CONCURRENCY = 100
_MAX_CANDIDATE_COUNT = 1000  # Hashing covers 16 nodes with about 60 ranch ids.
_RECOVERY_TIMEOUT_S = 150  # Several times the duration of a database failover.
_FENCE = {"type": "Polygon", "coordinates": [[[0, 0], [0.01, 0], [0.01, 0.01], [0, 0.01], [0, 0]]]}


class SuccessLog:
    """The monotonic times at which one kind of probe succeeded on one ranch."""

    def __init__(self) -> None:
        self.latest_start = 0.0  # The latest start time of any successful probe.
        self._times: list[float] = []

    def record_success(self, started_at: float, succeeded_at: float) -> None:
        self.latest_start = max(self.latest_start, started_at)
        self._times.append(succeeded_at)

    def get_longest_gap(self, since: float) -> float:
        """Return the longest interval between successes that ended after `since`."""
        return round(max(end - start for start, end in pairwise(self._times) if end > since), 3)


@dataclass
class _ProbeRanch:
    ranch_id: str
    dev_euis: list[str]
    deliveries: SuccessLog = field(default_factory=SuccessLog)
    writes: SuccessLog = field(default_factory=SuccessLog)


class Probes:
    def __init__(self, scenario: Scenario) -> None:
        self.is_network_server_online = True
        self.temporary_fault_count = 0  # This counts the faults whose targets are still to return.
        self._scenario = scenario
        self._ranches: list[_ProbeRanch] = []
        self._candidate_numbers = iter(range(_MAX_CANDIDATE_COUNT))
        self._ticks = itertools.count(_PENDING_COLLAR_COUNT)  # The first reports have frame counter 0.
        # The key is the DevEUI, and each value includes the start time.
        self._unanswered_uplinks: dict[str, tuple[SuccessLog, float]] = {}

    async def create_ranches(self, client: CuestaClient, access: BackendAccess) -> None:
        """Create ranches until every node owns one. They can move, so call it before each fault."""
        owners = {
            owner
            for ranch in self._ranches
            if (owner := (await client.select_ranch(ranch.ranch_id).get_ranch()).owner)
        }
        for number in self._candidate_numbers:
            if len(owners) == self._scenario.backend.node_count:
                return
            ranch_id = f"probe-{number}"
            ranch = client.select_ranch(ranch_id)
            await ranch.put_ranch(RanchRequest(name=ranch_id, queue_limit=2 * _PENDING_COLLAR_COUNT))
            if (owner := (await ranch.get_ranch()).owner) is None or owner in owners:
                continue
            owners.add(owner)
            edited, *pending = (
                f"02CF{number:04X}{serial:08X}" for serial in range(_PENDING_COLLAR_COUNT + 1)
            )
            herd_ids = {edited: "write", **dict.fromkeys(pending, "delivery")}
            await ranch.register_collars(
                CollarRegistration(dev_eui=dev_eui, herd_id=herd_id) for dev_eui, herd_id in herd_ids.items()
            )
            await self._send_first_reports(access, ranch_id, pending)
            await ranch.save_edit(EditRequest(herd_id="delivery", geometry=_FENCE))
            self._ranches.append(_ProbeRanch(ranch_id, pending))
        raise SimulationError(f"only nodes {sorted(owners)} own any of {_MAX_CANDIDATE_COUNT} probe ranches")

    def update_queue(self, request: QueueRequest) -> QueueResponse:
        """Handle a request to the queue API. No item reaches its collar, so all stay pending."""
        if not self.is_network_server_online:
            return QueueResponse(503)
        if request.items and request.dev_eui in self._unanswered_uplinks:
            log, started_at = self._unanswered_uplinks.pop(request.dev_eui)
            log.record_success(started_at, time.monotonic())
        return QueueResponse(200)

    async def send_probes(self, access: BackendAccess) -> None:
        """Send probes until cancelled."""
        sender = WebhookSender(access.webhook_url, access, self._scenario.network_server)
        async with (
            contextlib.aclosing(sender),
            access.create_client(SINGLE_ATTEMPT) as client,
            asyncio.TaskGroup() as tasks,
        ):
            for tick in self._ticks:
                for ranch in self._ranches:
                    tasks.create_task(self._save_edit(client, ranch))
                    if self.is_network_server_online:
                        tasks.create_task(self._send_uplink(sender, ranch, tick))
                await asyncio.sleep(PROBE_INTERVAL_S)

    async def wait_for_success(self) -> None:
        """Wait until new probes succeed on every ranch; only writes if the network server stays down."""
        started_at = time.monotonic()
        deadline = started_at + _RECOVERY_TIMEOUT_S
        while True:
            logs = [ranch.writes for ranch in self._ranches]
            if self.is_network_server_online or self.temporary_fault_count:
                logs += [ranch.deliveries for ranch in self._ranches]
            if all(log.latest_start >= started_at for log in logs):
                return
            if self.temporary_fault_count:
                deadline = time.monotonic() + _RECOVERY_TIMEOUT_S
            elif time.monotonic() > deadline:
                raise SimulationError(
                    f"the backend did not resume deliveries and writes within {_RECOVERY_TIMEOUT_S} s"
                )
            await asyncio.sleep(PROBE_INTERVAL_S / 5)

    def get_delivery_gap(self, since: float) -> float | None:
        """Return None if delivery has not resumed."""
        if any(ranch.deliveries.latest_start < since for ranch in self._ranches):
            return None
        return max(ranch.deliveries.get_longest_gap(since) for ranch in self._ranches)

    def get_write_gap(self, since: float) -> float:
        return max(ranch.writes.get_longest_gap(since) for ranch in self._ranches)

    async def _send_first_reports(self, access: BackendAccess, ranch_id: str, dev_euis: list[str]) -> None:
        """Put the collars in service. The downlink of one that was never heard waits for the database."""
        sender = WebhookSender(access.webhook_url, access, self._scenario.network_server)
        webhooks = (build_probe_uplink(self._scenario, ranch_id, dev_eui, 0) for dev_eui in dev_euis)

        async def send_webhooks() -> None:
            for webhook in webhooks:
                await sender.send_webhook(webhook)

        async with contextlib.aclosing(sender):
            await asyncio.gather(*(send_webhooks() for _ in range(_FIRST_REPORT_CONCURRENCY)))

    async def _send_uplink(self, sender: WebhookSender, ranch: _ProbeRanch, tick: int) -> None:
        frame_counter, index = divmod(tick, len(ranch.dev_euis))
        dev_eui = ranch.dev_euis[index]
        self._unanswered_uplinks[dev_eui] = ranch.deliveries, time.monotonic()
        await sender.send_webhook(build_probe_uplink(self._scenario, ranch.ranch_id, dev_eui, frame_counter))
        if self._scenario.network_server.dialect == "chirpstack" and dev_eui not in self._unanswered_uplinks:
            await sender.send_webhook(build_probe_tx_ack(self._scenario, ranch.ranch_id, dev_eui))

    async def _save_edit(self, client: CuestaClient, ranch: _ProbeRanch) -> None:
        started_at = time.monotonic()
        with contextlib.suppress(UnavailableError):
            await client.select_ranch(ranch.ranch_id).save_edit(EditRequest(herd_id="write", geometry=_FENCE))
            ranch.writes.record_success(started_at, time.monotonic())
