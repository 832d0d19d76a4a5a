"""The short path of a routine uplink must have the result of the full one."""

from copy import deepcopy

import pytest
from msgspec import structs

from benchmarks.in_process import finish_run
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.reconciler.ranch import RanchReconciler
from cuesta.reconciler.settings import DeliverySettings
from cuesta.simulator.in_process import CellRun
from cuesta.simulator.run.deployment import describe_network
from cuesta.simulator.world.edit_plan import plan_edits
from cuesta.simulator.world.layout import build_layout
from tests.reconciler.counted_escape_world import COUNTED_FAULTS, CountedEscapeWorld
from tests.reconciler.escape_world import FAULTS, FENCE, EscapeWorld
from tests.reconciler.harness import Ranch
from tests.support.world import load_small_scenario

SCENARIOS = {
    "repeated moves": ["edits.repeat_count=3", "edits.repeat_interval_s=4000"],
    "scheduled move": ["edits.activate_at_s=9000", "collar.wrong_clock_fraction=0.2"],
    "faulty collars": [
        *(f"collar.{name}_fraction=0.1" for name in ("deaf", "storage_loss", "invalid_clock")),
        *(f"collar.{name}_per_day=8" for name in ("reboots", "rejoins", "coverage_gaps")),
        *(f"collar.{name}_probability=0.02" for name in ("malformed_report", "forged_report", "other_port")),
        "radio.frame_loss_probability=0.1",
    ],
    "faulty webhooks": [
        "network_server.dialect=chirpstack",
        *(
            f"network_server.{name}_probability=0.05"
            for name in ("duplicate", "reorder", "restamped_duplicate")
        ),
    ],
    "separate copies": ["network_server.deduplicate=false", "fleet.gateway_count=2"],
}
_handle_event = RanchReconciler.handle_event
_handle_routine_uplink = RanchReconciler._handle_routine_uplink


def reload_contact(reconciler, contact):
    """Resolve a first contact, or load the record as the store has it after `contact`."""
    collar = reconciler._collars[contact.dev_eui]
    if reconciler.awaits_first_contact(contact.dev_eui) and int(contact.seen_at) % 2:
        reconciler.resolve_first_contact(contact)
    elif reconciler.awaits_first_contact(contact.dev_eui) or int(contact.seen_at) % 3 == 0:
        record = structs.replace(
            collar.record,
            last_seen_at=contact.seen_at,
            uplink_order=contact.uplink_order,
            gateway_id=contact.gateway_id,
            capabilities=collar.announced_capabilities,
            reported_version=collar.active_version,
            has_valid_time=not collar.status or collar.status.has_valid_time,
        )
        reconciler.update_collar(record)


def record_run(monkeypatch, run, drains_contacts, has_short_path):
    """Return the state after each event of `run()`, and the number of uplinks that took the short path."""
    states, routine_uplinks = [], []

    def handle_routine_uplink(reconciler, collar, uplink, now):
        is_routine = has_short_path and _handle_routine_uplink(reconciler, collar, uplink, now)
        routine_uplinks.append(is_routine)
        return is_routine

    def handle_event(reconciler, event, *arguments):
        commands = _handle_event(reconciler, event, *arguments)
        if collar := reconciler._collars.get(event.dev_eui):
            fields = structs.asdict(collar) | {"settled_record": None}
            states.append(
                fields
                | {name: deepcopy(fields[name]) for name in ("tracker", "upgrade_tracker", "observation")}
                | {
                    "commands": commands,
                    "contact": reconciler._build_contact(collar),
                    "unsaved": (
                        reconciler.contacts.is_urgent(event.dev_eui),
                        reconciler.contacts.routine_count,
                    ),
                    "wakeups": [(each.queue_key, each.due_at) for each in reconciler.downlinks.wakeups],
                    "groups_wakeup_at": reconciler.groups.wakeup_at,
                    "unverified": dict(reconciler.unverified_versions._report_counts),
                    "survey": structs.astuple(reconciler.link_survey.counts),
                    "gateways": reconciler.get_gateway_loads(collar.uplink_at),
                }
            )
        if drains_contacts:
            for contact in reconciler.drain_contacts():
                reload_contact(reconciler, contact)
        return commands

    monkeypatch.setattr(RanchReconciler, "handle_event", handle_event)
    monkeypatch.setattr(RanchReconciler, "_handle_routine_uplink", handle_routine_uplink)
    run()
    return states, sum(routine_uplinks)


def compare_paths(monkeypatch, run, drains_contacts=False):
    """Return the share of the events that took the short path."""
    states, routine_count = record_run(monkeypatch, run, drains_contacts, has_short_path=True)
    expected_states, _ = record_run(monkeypatch, run, drains_contacts, has_short_path=False)
    for index, (state, expected) in enumerate(zip(states, expected_states, strict=True)):
        differences = {
            name: (value, expected[name]) for name, value in state.items() if value != expected[name]
        }
        assert not differences, f"event {index} has another result: {differences}"
    return routine_count / len(states)


class Protocol2World(EscapeWorld):
    def _create_collar(self):
        collar = self._ranch.add_collar(FENCE, capabilities=REFERENCE_CAPABILITIES)
        self._ranch.run_transfer(collar)
        return collar

    def _start_node(self):
        super()._start_node()
        self._ranch.update_record(self._collar, confirmed_fence=FENCE.fence)

    def _deliver_uplink(self, uplink):
        commands = self._ranch.handle_event(uplink)
        if contact := commands.escape_contact:
            self.store.write_contact(contact)
            self._ranch.reconciler.resolve_escape(contact, self.store.is_escaped)
        self._delivered_uplinks.append(uplink)
        for contact in self._ranch.reconciler.drain_contacts():
            self.store.write_contact(contact)
        return commands.queue_update and commands.queue_update.payload


@pytest.mark.parametrize(
    ("world_type", "faults"), [(Protocol2World, FAULTS), (CountedEscapeWorld, COUNTED_FAULTS)], ids=["2", "3"]
)
def test_both_paths_agree_under_faults(monkeypatch, world_type, faults):
    def run_worlds():
        for seed in range(60):
            world = world_type(seed, faults)
            for _ in range(5):
                world._faults = faults
                world.run_reports(seed % 5 + 1)
                world.is_escaped = False
                world._faults = [faults[seed % len(faults)]]
                for _ in range(20):
                    world._inject_state_faults()
                    world._send_report()

    assert compare_paths(monkeypatch, run_worlds) > 0.1


@pytest.mark.parametrize("group_fraction", [0, 1])
@pytest.mark.parametrize("overrides", SCENARIOS.values(), ids=SCENARIOS)
def test_both_paths_agree_in_a_simulated_cell(monkeypatch, overrides, group_fraction):
    scenario = load_small_scenario(
        "fleet.collar_count=24",
        "warmup_s=5400",
        "max_duration_s=14400",
        f"collar.{group_fraction=}",
        *overrides,
    )

    def run_cell():
        edits = plan_edits(scenario)
        settings = DeliverySettings(**describe_network(scenario))
        finish_run(CellRun(scenario, build_layout(scenario)[0], edits, settings), scenario, edits)

    assert compare_paths(monkeypatch, run_cell, drains_contacts=True) > 0.05


@pytest.mark.parametrize(("is_reloaded", "expected_count"), [(False, 1), (True, 0)])
def test_a_first_contact_keeps_the_short_path_and_a_reload_ends_it(monkeypatch, is_reloaded, expected_count):
    def send_two_reports():
        ranch = Ranch()
        collar = ranch.add_collar(capabilities=REFERENCE_CAPABILITIES)
        ranch.request_payload(collar)
        [contact] = ranch.reconciler.drain_contacts()
        ranch.reconciler.resolve_first_contact(contact)
        if is_reloaded:
            record = ranch.reconciler._collars[collar.dev_eui].record
            ranch.reconciler.update_collar(structs.replace(record, has_wrong_clock=True))
        ranch.request_payload(collar, after_s=300)

    _, routine_count = record_run(monkeypatch, send_two_reports, drains_contacts=False, has_short_path=True)
    assert routine_count == expected_count
