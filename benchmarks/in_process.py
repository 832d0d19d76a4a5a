"""Runs a scenario's radio cells directly against the reconciler, with no sockets and no database.

It is deterministic and several times faster than `cuesta simulate`, which suits comparing policies. It
ignores faults and collar replacements, and gives each webhook a response time of zero.
"""

from collections import defaultdict, deque
from math import inf

from msgspec import structs

from cuesta.domain.handovers import has_walkable_opening
from cuesta.integrations.chirpstack import webhook as chirpstack_webhook
from cuesta.integrations.chirpstack.queue_items import get_item_id
from cuesta.integrations.tts import webhook as tts_webhook
from cuesta.protocol.fence import Assignment, Fence
from cuesta.protocol.records import ClaimResult, CollarRecord
from cuesta.protocol.tags import derive_collar_key
from cuesta.reconciler.gateways import GatewayTable, RanchGateways
from cuesta.reconciler.ranch import RanchReconciler
from cuesta.reconciler.settings import DeliverySettings
from cuesta.simulator.report.summary import build_report
from cuesta.simulator.run.deployment import describe_network
from cuesta.simulator.world.cell import Cell
from cuesta.simulator.world.edit_plan import plan_edits
from cuesta.simulator.world.layout import build_layout
from cuesta.simulator.world.messages import QueueItem, QueueRequest, Webhook

EPOCH = 1_800_000_000
FLEET_KEY = bytes(32)
PARSERS = {"tts": tts_webhook.parse_webhook, "chirpstack": chirpstack_webhook.parse_webhook}


class CellRun:
    def __init__(self, scenario, layout, edits, policy):
        settings = DeliverySettings(**describe_network(scenario), **policy)
        gateways = GatewayTable(settings)
        self.cell = Cell(scenario, layout, edits, FLEET_KEY, EPOCH)
        self.parse_webhook = PARSERS[settings.network_server]
        self.reconcilers = {
            ranch.ranch_id: RanchReconciler(settings, RanchGateways(gateways)) for ranch in layout.ranches
        }
        self.herds = {}
        self.timers = deque()
        self.receipts = set()
        self.histories = defaultdict(list)
        for ranch in layout.ranches:
            for herd in ranch.herds:
                records = self.herds[ranch.ranch_id, herd.herd_id] = [
                    CollarRecord(collar.dev_eui, derive_collar_key(FLEET_KEY, collar.dev_eui))
                    for collar in herd.collars
                ]
                for record in records:
                    self.reconcilers[ranch.ranch_id].update_collar(record)

    def advance(self, until_s):
        cell = self.cell
        while cell.time_s < until_s and not cell.is_converged() and cell.get_next_event_time() < inf:
            for output in cell.advance(min(until_s, self.timers[0][0] if self.timers else inf)):
                if isinstance(output, Webhook):
                    self._handle_webhook(output)
            while self.timers and self.timers[0][0] <= cell.time_s:
                self._update_queue(*self.timers.popleft()[1:])

    def save_edit(self, edit):
        now, reconciler = EPOCH + edit.at_s, self.reconcilers[edit.ranch_id]
        activate_at = edit.activate_at_s and int(EPOCH + edit.activate_at_s)
        records, fence = self.herds[edit.ranch_id, edit.herd_id], Fence((edit.ring,))
        history = self.histories[edit.ranch_id, edit.herd_id]
        has_handover = history and not edit.urgent and has_walkable_opening(history[-1].fence, fence)
        previous_fingerprint = history[-1].fence.fingerprint if has_handover else None
        history.append(
            assignment := Assignment(
                edit.index + 1, fence, activate_at, edit.urgent, now, previous_fingerprint
            )
        )
        past = [item for item in history[:-1] if (item.activate_at or 0) <= now]
        assignments = tuple(history[max(len(past) - 1, 0) :] if activate_at else history[-1:])
        for index, record in enumerate(records):
            held = [item for item in reversed(past) if (record.dev_eui, item.version) in self.receipts]
            held_fences = tuple(dict.fromkeys(item.fence for item in held))
            records[index] = structs.replace(record, assignments=assignments, held_fences=held_fences)
            self._update_queue(reconciler, record.dev_eui, reconciler.update_collar(records[index]))
        estimate = reconciler.estimate_completion(assignment.version, now)
        self.cell.rollout.record_saved_edit(edit, assignment.version, estimate - EPOCH)

    def _handle_webhook(self, webhook):
        reconciler = self.reconcilers[webhook.ranch_id]
        event = self.parse_webhook(webhook.body, webhook.content_type.encode(), webhook.query.encode())
        if event and (commands := reconciler.handle_event(event, EPOCH + webhook.time_s)):
            arguments = reconciler, webhook.dev_eui, commands.queue_update
            if commands.enqueue_at:
                self.timers.append((commands.enqueue_at - EPOCH, *arguments))
            else:
                self._update_queue(*arguments)
            for claim in commands.claims:
                reconciler.resolve_claim(claim, ClaimResult.RECORDED)
                self.receipts.add((claim.dev_eui, claim.version))
        self.cell.complete_webhook(webhook, succeeded=True)

    def _update_queue(self, reconciler, dev_eui, update):
        if update:
            item = QueueItem(
                update.port, update.payload, "HIGH", get_item_id(dev_eui), update.expires_at or 0
            )
            request = QueueRequest(dev_eui, [item] if update.payload else [], replace=True)
            if self.cell.update_queue(request).status != 200:
                reconciler.handle_enqueue_failure(dev_eui, EPOCH + self.cell.time_s)


def run_cell(scenario, layout, edits, policy):
    run = CellRun(scenario, layout, edits, policy)
    for edit in edits:
        run.advance(edit.at_s)
        run.save_edit(edit)
    run.advance(scenario.max_duration_s)
    return run.cell.get_result()


def run_cells(pool, scenario, policy):
    """`policy` holds the fields of DeliverySettings that do not come from `scenario`."""
    edits = plan_edits(scenario)
    arguments = [
        (scenario, layout, [edit for edit in edits if edit.cell_index == layout.index], policy)
        for layout in build_layout(scenario)
    ]
    return pool.starmap(run_cell, arguments, chunksize=1)


def run_scenario(pool, scenario, policy):
    return build_report(scenario, run_cells(pool, scenario, policy), wall_time_s=0, settings=policy)
