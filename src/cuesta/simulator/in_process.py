"""Runs a radio cell directly against the reconciler, with no sockets and no database.

It is deterministic and several times faster than a cluster, which suits forecasts and comparing policies. It
ignores faults and collar replacements, and gives each webhook a response time of zero.
"""

from collections import defaultdict
from heapq import heappop, heappush
from math import inf

from msgspec import structs

from cuesta.domain.collar_keys import Keyring
from cuesta.domain.openings import has_walkable_opening
from cuesta.integrations.chirpstack import webhook as chirpstack_webhook
from cuesta.integrations.chirpstack.queue_items import get_item_id
from cuesta.integrations.chirpstack.records import parse_frame_log
from cuesta.integrations.tts import webhook as tts_webhook
from cuesta.integrations.tts.correlation import format_correlation_id
from cuesta.lorawan.events import QueueUpdate
from cuesta.lorawan.server_records import DownlinkCounters
from cuesta.protocol.fence import Assignment, Fence
from cuesta.protocol.group_records import RanchGroups, SenderLease
from cuesta.protocol.records import ClaimResult, CollarRecord
from cuesta.protocol.tags import derive_collar_key
from cuesta.reconciler.airtime.gateways import GatewayTable, RanchGateways
from cuesta.reconciler.downlinks.machine import Signal
from cuesta.reconciler.downlinks.tracker import DownlinkTracker, Wakeup
from cuesta.reconciler.groups.sessions import LEASE_DURATION_S
from cuesta.reconciler.ranch import RanchReconciler
from cuesta.reconciler.settings import DeliverySettings
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.cell import Cell
from cuesta.simulator.world.edit_plan import PlannedEdit
from cuesta.simulator.world.layout import CellLayout, CollarLayout
from cuesta.simulator.world.messages import QueueItem, QueueRequest, Webhook
from cuesta.simulator.world.network_server.chirpstack_frame_log import encode_log_item
from cuesta.simulator.world.randomness import create_stream
from cuesta.simulator.world.results import PredictedTimes

EPOCH = 1_800_000_000

FLEET_KEY = bytes(32)
_PARSERS = {"tts": tts_webhook.parse_webhook, "chirpstack": chirpstack_webhook.parse_webhook}


class CellRun:
    def __init__(
        self, scenario: Scenario, layout: CellLayout, edits: list[PlannedEdit], settings: DeliverySettings
    ) -> None:
        gateways = GatewayTable(settings)
        self.cell = Cell(scenario, layout, edits, FLEET_KEY, EPOCH)
        self.reconcilers = {
            ranch.ranch_id: RanchReconciler(settings, RanchGateways(gateways), Keyring(FLEET_KEY))
            for ranch in layout.ranches
        }
        # Muting each heard collar that awaits no receipt saves a third of the CPU time (journal/forecast.md).
        # It hides idle reports from the reconciler, so set it only to predict one unicast edit of each herd.
        self.mutes_idle_collars = False
        self._awaited_dev_euis: set[str] = set()
        self._settings = settings
        self._random = create_stream(scenario.seed, "groups", layout.index)
        self._other_downlinks = [
            reconciler.other_downlinks
            for reconciler in self.reconcilers.values()
            if reconciler.other_downlinks
        ]
        self._parse_webhook = _PARSERS[settings.network_server]
        self._delayed_updates: list[tuple[float, Wakeup, DownlinkTracker]] = []  # This list is a heap.
        self._receipts: set[tuple[str, int]] = set()
        self._histories: dict[tuple[str, str], list[Assignment]] = defaultdict(list)
        self._initial_records = {
            (ranch.ranch_id, herd.herd_id): [_build_record(collar, herd.herd_id) for collar in herd.collars]
            for ranch in layout.ranches
            for herd in ranch.herds
        }
        self._regrouping_at_s = layout.ranches[0].regrouping_at_s
        self._regrouped_records: list[tuple[RanchReconciler, CollarRecord]] = []
        for ranch in layout.ranches:
            reconciler = self.reconcilers[ranch.ranch_id]
            for herd in ranch.herds:
                for collar, record in zip(
                    herd.collars, self._initial_records[ranch.ranch_id, herd.herd_id], strict=True
                ):
                    reconciler.update_collar(
                        structs.replace(record, herd_id=collar.former_herd_id or herd.herd_id)
                    )
                    if collar.former_herd_id:
                        self._regrouped_records.append((reconciler, record))

    def advance(self, until_s: float) -> None:
        """Run to `until_s`, or until the cell has converged."""
        if self._regrouped_records and until_s >= self._regrouping_at_s:
            self._run_events(self._regrouping_at_s)
            for reconciler, record in self._regrouped_records:
                reconciler.update_collar(record)
            self._regrouped_records.clear()
        self._run_events(until_s)

    def _run_events(self, until_s: float) -> None:
        cell, updates = self.cell, self._delayed_updates
        while cell.time_s < until_s and not cell.is_converged() and cell.get_next_event_time() < inf:
            groups_s = min(reconciler.groups.wakeup_at for reconciler in self.reconcilers.values()) - EPOCH
            outputs = cell.advance(
                min(until_s, max(groups_s, cell.time_s), updates[0][0] if updates else inf)
            )
            self._read_counters()
            for output in outputs:
                if isinstance(output, Webhook):
                    self._handle_webhook(output)
                    self._read_counters()
            while updates and updates[0][0] <= cell.time_s:
                _, wakeup, tracker = heappop(updates)
                tracker.record_due(wakeup)
                self._write_queue(tracker, wakeup.queue_key)
            for reconciler in self.reconcilers.values():
                if reconciler.groups.wakeup_at <= EPOCH + cell.time_s:
                    self._run_groups(reconciler)

    def save_edit(self, edit: PlannedEdit, fence: Fence) -> None:
        now = EPOCH + edit.at_s
        reconciler = self.reconcilers[edit.ranch_id]
        activate_at = None if edit.activate_at_s is None else int(EPOCH + edit.activate_at_s)
        history = self._histories[edit.ranch_id, edit.herd_id]
        has_handover = history and not edit.urgent and has_walkable_opening(history[-1].fence, fence)
        previous_fingerprint = history[-1].fence.fingerprint if has_handover else None
        past = [item for item in history if (item.activate_at or 0) <= now]
        assignment = Assignment(
            edit.index + 1,
            fence,
            activate_at,
            edit.urgent,
            now,
            previous_fingerprint,
            is_release=edit.is_release,
        )
        history.append(assignment)
        assignments = tuple(history[max(len(past) - 1, 0) :] if activate_at else history[-1:])
        for record in self._initial_records[edit.ranch_id, edit.herd_id]:
            held = [item.fence for item in reversed(past) if (record.dev_eui, item.version) in self._receipts]
            held_fences = tuple(dict.fromkeys([*held, *record.held_fences]))
            reconciler.update_collar(
                structs.replace(record, assignments=assignments, held_fences=held_fences)
            )
            self._awaited_dev_euis.add(record.dev_eui)
            self.cell.set_collar_muted(record.dev_eui, False)
        self._start_writes(reconciler.downlinks)
        estimate = reconciler.estimator.estimate_version(assignment.version, now)
        prediction = (
            PredictedTimes(*(edit.at_s + duration_s for duration_s in estimate)) if estimate else None
        )
        self.cell.rollout.record_saved_edit(edit, assignment.version, prediction)

    def _handle_webhook(self, webhook: Webhook) -> None:
        reconciler = self.reconcilers[webhook.ranch_id]
        event = self._parse_webhook(webhook.body, webhook.content_type.encode(), webhook.query.encode())
        reconciler.contacts.take_fixes()  # Nothing stores them, so they would accumulate.
        if event and (commands := reconciler.handle_event(event, EPOCH + webhook.time_s)):
            for claim in commands.claims:
                reconciler.resolve_claim(claim, ClaimResult.RECORDED)
                self._receipts.add((claim.dev_eui, claim.version))
                self._awaited_dev_euis.discard(claim.dev_eui)
        if self.mutes_idle_collars and webhook.dev_eui not in self._awaited_dev_euis:
            self.cell.set_collar_muted(webhook.dev_eui, True)
        self._start_writes(reconciler.downlinks)
        self.cell.complete_webhook(webhook, succeeded=True)

    def _run_groups(self, reconciler: RanchReconciler) -> None:
        groups = reconciler.groups
        now = EPOCH + self.cell.time_s
        if groups.take_maintenance(now):
            *_, regrouping = groups.plan_regrouping(now, self._random)
            if regrouping:
                extended_records = {record.group.address: record for record in regrouping.extended_records}
                kept_records = (
                    extended_records.get(address, state.record)
                    for address, state in groups.roster.groups.items()
                    if address not in regrouping.retired_addresses
                )
                groups.update_groups(RanchGroups((*kept_records, *regrouping.new_records), last_version=0))
            for state in groups.roster.groups.values():
                state.sessions.record_periods(state.sessions.get_needed_periods(now))
        groups.fill_windows(now)
        addresses = groups.take_lease_requests(now)
        groups.record_leases(addresses, dict.fromkeys(addresses, SenderLease(0, now, now + LEASE_DURATION_S)))
        self._start_writes(reconciler.downlinks)

    def _read_counters(self) -> None:
        now = EPOCH + self.cell.time_s
        for downlinks in self._other_downlinks:
            for dev_eui in downlinks.new_dev_euis + downlinks.pop_due_reads(now):
                response = self.cell.update_queue(QueueRequest(dev_eui, [], False, reads_counter=True))
                counters = DownlinkCounters(response.downlink_counter, 0)
                if response.status == 200 and (read := downlinks.record_counters(dev_eui, counters, now)):
                    downlinks.charge_frames(
                        read, parse_frame_log(map(encode_log_item, response.frame_log)), now
                    )
            downlinks.new_dev_euis.clear()

    def _start_writes(self, tracker: DownlinkTracker) -> None:
        for wakeup in tracker.drain_wakeups():
            if wakeup.due_at:
                heappush(self._delayed_updates, (wakeup.due_at - EPOCH, wakeup, tracker))
            else:
                self._write_queue(tracker, wakeup.queue_key)

    def _write_queue(self, tracker: DownlinkTracker, queue_key: str) -> None:
        now = EPOCH + self.cell.time_s
        while write := tracker.get_next_write(queue_key, now):
            tracker.record_write(write, Signal.WRITE_STARTED, now)
            if isinstance(write.request, QueueUpdate):
                signal = self._update_queue(queue_key, write.request, precedes_enqueue=write.downlink_id > 0)
            else:
                is_accepted = self.cell.send_multicast_frame(write.request)
                signal = Signal.WRITE_ACCEPTED if is_accepted else Signal.WRITE_REFUSED
            tracker.record_write(write, signal, now, "refused" if signal is Signal.WRITE_REFUSED else None)
            if not write.downlink_id:
                return

    def _update_queue(self, dev_eui: str, update: QueueUpdate, precedes_enqueue: bool) -> Signal:
        """No time passes between two requests here, so an enqueue includes the deletion that precedes it."""
        item_id = get_item_id(dev_eui)
        items = []
        is_queued = any(item.port == update.port for item in self.cell.get_queue(dev_eui))
        if update.payload:
            items.append(
                QueueItem(
                    update.port,
                    update.payload,
                    "HIGH",
                    item_id,
                    update.expires_at or 0,
                    (format_correlation_id(update.downlink_id),),
                )
            )
        elif is_queued and not self._settings.profile.can_delete_items:
            return Signal.QUEUE_OCCUPIED
        elif precedes_enqueue or not is_queued:
            return Signal.WRITE_ACCEPTED
        response = self.cell.update_queue(QueueRequest(dev_eui, items, False, item_id * is_queued))
        return Signal.WRITE_ACCEPTED if response.status == 200 else Signal.WRITE_REFUSED


def _build_record(collar: CollarLayout, herd_id: str) -> CollarRecord:
    key = collar.key or derive_collar_key(FLEET_KEY, collar.dev_eui)
    return CollarRecord(
        collar.dev_eui,
        key,
        herd_id=herd_id,
        held_fences=collar.firmware.flash.library if collar.firmware else (),
    )
