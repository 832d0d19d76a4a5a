"""Copies of stolen collars attack a group through the simulated radio, and the checker judges the result."""

from random import Random

import pytest

from cuesta.checker import events
from cuesta.checker.index import index_events
from cuesta.checker.radio_use import check_radio_use
from cuesta.checker.safety import check_safety
from cuesta.protocol.fence import MAX_VERSION, Assignment
from cuesta.protocol.fragment import plan_transfer
from cuesta.protocol.v3 import signatures
from cuesta.protocol.v3.group_frames import divide_message
from cuesta.protocol.v3.group_messages import build_signed_message
from cuesta.simulator.run.recorder import convert_to_geojson
from cuesta.simulator.scenario import ScenarioError
from cuesta.simulator.scenario_loading import load_scenario
from cuesta.simulator.world.edit_plan import plan_edits
from cuesta.simulator.world.firmware import draw_protocol
from cuesta.simulator.world.forgery import Forger
from cuesta.simulator.world.messages import CollarFault, FenceEnforced
from tests.support import protocol_3
from tests.support.histories import HistoryBuilder
from tests.support.simulated_group import MEMBER_COUNT, TRIANGLE, SimulatedGroup
from tests.support.world import FLEET_KEY

NAMED_COUNT = 4  # The backend's fence is for the first members only.


def run_attacked_group():
    """Offer one signed fence in every cycle of six hours, and return the group and its history."""
    group = SimulatedGroup("collar.stolen_count=1")
    signing_key = signatures.derive_signing_key(FLEET_KEY)
    plan = plan_transfer(Assignment(7, TRIANGLE))
    message = divide_message(build_signed_message(signing_key, group.group, (1 << NAMED_COUNT) - 1, plan))
    for cycle_index in range(72):
        payload = message.build_payload(cycle_index % 16)
        group.cell.send_multicast_frame(group.wrap_payload(group.advance_to_windows()[0], payload))
        group.driver.advance_by(20)
    history = HistoryBuilder()
    for dev_eui in group.dev_euis:
        history.register(dev_eui, herd_id=dev_eui)
    for dev_eui in group.dev_euis[:NAMED_COUNT]:
        history.save_edit(dev_eui, 7, convert_to_geojson(TRIANGLE))
    for output in group.driver.outputs:
        if isinstance(output, FenceEnforced):
            history.add(events.Enforcement, output.dev_eui, output.version, convert_to_geojson(output.fence))
        elif isinstance(output, CollarFault) and output.kind == "theft":
            history.add(events.Theft, output.dev_eui)
    [ranch] = index_events(history.finish())
    ranch.radio_logs = [logger.build_event(0, "ranch") for logger in group.cell.list_radio_loggers()]
    return group, ranch


def test_no_other_collar_enforces_a_forged_fence():
    group, ranch = run_attacked_group()
    assert group.cell.get_result().radio_use.forged_fragment_count > 100 * MEMBER_COUNT
    assert [*check_safety(ranch), *check_radio_use(ranch)] == []
    assert set(group.list_enforced_versions()) == {7}


def test_checker_finds_false_fences_without_the_signature_check(monkeypatch):
    monkeypatch.setattr(signatures, "verify_signature", lambda *_: True)
    _, ranch = run_attacked_group()
    [stolen_dev_eui] = [dev_eui for dev_eui, collar in ranch.collars.items() if collar.is_stolen]
    violations = [violation for violation in check_safety(ranch) if "not assigned" in violation.message]
    assert len({violation.events[0].dev_eui for violation in violations}) == MEMBER_COUNT - 1
    assert ranch.collars[stolen_dev_eui].fence_changes
    assert not any(stolen_dev_eui in violation.message for violation in violations)


def collect_attack_outcomes(member_index):
    """Give each of many attacks to a new member. The backend's recorded message names members 0 and 1."""
    thief = protocol_3.create_member(0)
    forger = Forger(thief.dev_eui, protocol_3.get_credentials(0)[0], thief.membership, Random(1))
    plan = plan_transfer(Assignment(7, protocol_3.SQUARE))
    message = divide_message(build_signed_message(protocol_3.SIGNING_KEY, protocol_3.GROUP, 0b11, plan))
    for index in range(message.fragment_count):
        forger.record_payload(message.build_payload(index))
    outcomes = set()
    for _ in range(300):
        victim = protocol_3.create_member(member_index)
        state = victim.membership, victim.secure_state
        for payload in forger.draw_attack(7, protocol_3.INSIDE):
            victim.receive_group_frame(payload, 0)
        active = victim.flash.active
        fence = "real" if active.fence == protocol_3.SQUARE else "false" if active.fence.rings else "none"
        outcomes.add((active.version, fence, state == (victim.membership, victim.secure_state)))
    return outcomes


def test_attacks_achieve_only_the_backends_own_fence_for_its_own_members():
    assert collect_attack_outcomes(member_index=1) == {(0, "none", True), (7, "real", True)}
    assert collect_attack_outcomes(member_index=2) == {(0, "none", True)}


def test_attacks_cover_fences_releases_versions_and_members(monkeypatch):
    monkeypatch.setattr(signatures, "verify_signature", lambda *_: True)
    assert (7, "real", True) in collect_attack_outcomes(member_index=2)
    assert collect_attack_outcomes(member_index=1) >= {
        *((version, fence, True) for version in (7, 8, MAX_VERSION) for fence in ("false", "none")),
        (MAX_VERSION, "real", True),
    }


def test_copy_is_silent_before_time_0_and_after_the_collars_stop():
    group = SimulatedGroup("collar.stolen_count=2")
    assert group.cell.get_result().radio_use.forged_fragment_count == 0
    group.driver.advance_by(1000)
    group.cell.stop_collars()
    group.driver.advance_by(100)
    assert group.cell.get_result().radio_use.forged_fragment_count > 0
    assert group.cell.get_next_event_time() == float("inf")
    assert group.cell.get_result().gateways[0].downlink_times_s[-1] < 0


def test_stolen_collars_have_protocol_3_and_an_edit():
    scenario = load_scenario("interop", ["collar.group_fraction=0.5", "collar.stolen_count=30"])
    dev_euis = [dev_eui for edit in plan_edits(scenario) for dev_eui in edit.stolen_dev_euis]
    assert len(dev_euis) == len(set(dev_euis)) == 30
    assert {draw_protocol(scenario, dev_eui) for dev_eui in dev_euis} == {3}


def test_more_stolen_collars_than_candidates_are_refused():
    with pytest.raises(ScenarioError, match=r"stolen_count is 1, but .* have 0 collars of protocol 3"):
        plan_edits(load_scenario("interop", ["collar.stolen_count=1"]))
