"""Drives a simulated cell in process against a minimal backend that uses the real webhook parsers."""

from collections import deque

from cuesta.integrations.chirpstack import webhook as chirpstack_webhook
from cuesta.integrations.tts import webhook as tts_webhook
from cuesta.lorawan.events import Uplink
from cuesta.protocol.bits import DecodeError
from cuesta.protocol.fence import Assignment
from cuesta.protocol.fragment import PORT, plan_transfer
from cuesta.protocol.report import decode_report
from cuesta.protocol.tags import derive_collar_key
from cuesta.simulator.scenario_loading import load_scenario
from cuesta.simulator.world.cell import Cell
from cuesta.simulator.world.edit_plan import plan_edits
from cuesta.simulator.world.layout import build_layout
from cuesta.simulator.world.messages import QueueItem, QueueRequest, Webhook

FLEET_KEY = bytes(range(32))
EPOCH = 1_800_000_000
PARSERS = {"tts": tts_webhook.parse_webhook, "chirpstack": chirpstack_webhook.parse_webhook}


def load_small_scenario(*overrides):
    """Load one herd of 10 collars next to one gateway, edited at once, without loss or replayed webhooks."""
    defaults = [
        "fleet.ranch_count=1",
        "fleet.collar_count=10",
        "fleet.gateway_count=1",
        "fleet.area_per_gateway_km2=0.1",
        "radio.frame_loss_probability=0",
        "network_server.duplicate_probability=0",
        "network_server.reorder_probability=0",
        "edits.spread_s=0",
    ]
    return load_scenario("dawn", [*defaults, *overrides])


def create_driver(*overrides):
    scenario = load_small_scenario(*overrides)
    return CellDriver(scenario, build_layout(scenario)[0], plan_edits(scenario))


class CellDriver:
    """`outputs` and `events` record what the cell emitted and what the parser made of its webhooks."""

    def __init__(self, scenario, layout, edits, is_raw=False):
        self.scenario = scenario
        self.layout = layout
        self.cell = Cell(scenario, layout, edits, FLEET_KEY, EPOCH)
        self.outputs = []
        self.events = []
        self._is_raw = is_raw
        self._edits = deque(edits)
        self._plans = {}

    def select_outputs(self, output_type):
        return [output for output in self.outputs if isinstance(output, output_type)]

    def select_events(self, event_type):
        return [event for event in self.events if isinstance(event, event_type)]

    def advance_to_webhooks(self, until_s):
        """Return the (webhook, event) pairs of the next instant that has any, up to `until_s`."""
        outputs = self.cell.advance(until_s)
        parse_webhook = PARSERS[self.scenario.network_server.dialect]
        pairs = [
            (output, parse_webhook(output.body, output.content_type.encode(), output.query.encode()))
            for output in outputs
            if isinstance(output, Webhook)
        ]
        self.outputs += outputs
        self.events += [event for _, event in pairs]
        return pairs

    def advance_to_uplink(self):
        """Return the webhook of the next uplink, without answering it."""
        deadline_s = self.cell.time_s + self.scenario.max_duration_s
        while self.cell.time_s < deadline_s:
            for webhook, event in self.advance_to_webhooks(deadline_s):
                if isinstance(event, Uplink):
                    return webhook
        raise AssertionError("no uplink within max_duration_s")

    def advance_by(self, duration_s, succeeded=True):
        """Answer every webhook with `succeeded`, and enqueue nothing."""
        until_s = self.cell.time_s + duration_s
        while self.cell.time_s < until_s:
            for webhook, _ in self.advance_to_webhooks(until_s):
                self.cell.complete_webhook(webhook, succeeded)

    def run_rollout(self):
        """Save the edits, and enqueue the next missing fragment on every uplink, until convergence."""
        cell = self.cell
        edits = self._edits
        end_s = self.scenario.max_duration_s
        while not cell.is_converged() and cell.time_s < end_s:
            for webhook, event in self.advance_to_webhooks(edits[0].at_s if edits else end_s):
                if isinstance(event, Uplink) and event.dev_eui in self._plans:
                    self._answer_uplink(webhook, event)
                cell.complete_webhook(webhook, succeeded=True)
            while edits and edits[0].at_s <= cell.time_s:
                self._save_edit(edits.popleft())
        return cell.get_result()

    def _save_edit(self, edit):
        activate_at = None if edit.activate_at_s is None else round(EPOCH + edit.activate_at_s)
        assignment = Assignment(edit.index + 1, edit.fence, activate_at)
        ranch = next(ranch for ranch in self.layout.ranches if ranch.ranch_id == edit.ranch_id)
        herd = next(herd for herd in ranch.herds if herd.herd_id == edit.herd_id)
        plan = plan_transfer(assignment, is_raw=self._is_raw)
        self._plans |= {collar.dev_eui: plan for collar in herd.collars}
        self.cell.rollout.record_saved_edit(edit, assignment.version)
        for replacement in ranch.replacements:
            self._plans[replacement.collar.dev_eui] = plan
            self.cell.rollout.record_replacement(replacement, assignment.version)

    def _answer_uplink(self, webhook, uplink):
        dev_eui = uplink.dev_eui
        plan = self._plans[uplink.dev_eui]
        if webhook.report and plan.transfer.version in webhook.report[:2]:
            del self._plans[dev_eui]
            self.cell.update_queue(QueueRequest(dev_eui, [], replace=True))
            return
        try:
            progress = decode_report(uplink.payload).progress
        except DecodeError:
            return
        if progress:
            bitmap = progress.bitmap if progress.transfer == plan.transfer else 0
            index = next(index for index in range(plan.transfer.fragment_count) if not bitmap >> index & 1)
            payload = plan.build_payload(derive_collar_key(FLEET_KEY, dev_eui), dev_eui, index)
            self.cell.update_queue(QueueRequest(dev_eui, [QueueItem(PORT, payload)], replace=True))
