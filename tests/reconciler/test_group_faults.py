"""Group delivery with failed maintenance, exceptions and members that differ."""

from random import Random
from unittest.mock import Mock

import pytest
from msgspec import structs

from cuesta.protocol.fence import Assignment
from cuesta.protocol.fragment import plan_move_list
from cuesta.protocol.group_records import RanchGroups
from cuesta.protocol.move_list import MoveList
from cuesta.protocol.report import NO_TRANSFER, TransferState
from cuesta.protocol.v3.bursts import ROUNDS_PER_CYCLE
from cuesta.reconciler.collars.commands import choose_command_payload, record_command
from cuesta.reconciler.groups.messages import GroupMessages
from cuesta.reconciler.groups.sender import GroupSender
from cuesta.reconciler.groups.sessions import GroupSessions
from cuesta.reconciler.settings import EncodingName
from cuesta.reconciler.transfers.delivery import Delivery
from cuesta.simulator.in_process import EPOCH
from tests.reconciler.test_groups import COLLAR_COUNT, SETTLED_S, Herd
from tests.support.fences import KEY, create_paddock


@pytest.fixture
def herd(two_groups):
    herd = Herd()
    herd.run.advance(SETTLED_S)
    return herd


def assign_fence(herd):
    for collar in herd.collars:
        herd.change_record(collar, assignments=(Assignment(1, herd.edits[0].fence),))


def plan_implied_handover(fingerprint, max_payload_bytes=24):
    moves = (Assignment(3, create_paddock(1), previous_fingerprint=fingerprint),)
    return plan_move_list(
        MoveList(moves, False), preceding_fingerprint=fingerprint, max_payload_bytes=max_payload_bytes
    )


def test_members_with_different_implied_predecessors_share_no_message(herd):
    state = next(iter(herd.roster.groups.values()))
    recipients = list(herd.roster.iterate_collars(state))[:3]
    plans = [plan_implied_handover(fingerprint, 51) for fingerprint in (1, 2, 2)]
    assert plans[0].encoded == plans[1].encoded
    deliveries = {
        member.dev_eui: Mock(collar=collar, retry_at=0, body_plan=plan)
        for (member, collar), plan in zip(recipients, plans, strict=True)
    }
    message = GroupMessages(state, herd.roster, deliveries).create_message(plans[1], recipients[1:2])
    assert message.member_bitmap == sum(member.bit for member, _ in recipients[1:])


def test_checksum_of_a_started_transfer_follows_the_predecessor_of_a_member(herd, monkeypatch):
    fingerprints = iter([1, 2])
    monkeypatch.setattr(
        "cuesta.reconciler.transfers.delivery.plan_delivery",
        lambda collar, target, encoding, limit: plan_implied_handover(next(fingerprints), limit),
    )
    collar = herd.collars[0]
    delivery = Delivery(collar, Assignment(3, create_paddock(1)), EncodingName.DELTA)
    delivery.set_payload_limit(24)
    transfer = delivery.plan.transfer
    collar.progress = structs.replace(NO_TRANSFER, state=TransferState.RECEIVING, transfer=transfer, bitmap=1)
    delivery.apply_progress(None, collar.uplink_at)
    expected = plan_implied_handover(2).compute_checksum(KEY, collar.record.dev_eui)
    assert delivery.plan.compute_checksum(KEY, collar.record.dev_eui) == expected


def test_a_stolen_member_leaves_its_group_and_the_others_stay(herd):
    stolen, *others = herd.firmwares
    record = herd.roster.collars[stolen.dev_eui].record
    herd.reconciler.update_collar(structs.replace(record, herd_id="", is_retired=True, is_stolen=True))
    herd.advance(-1)
    assert stolen.membership is None and all(firmware.membership for firmware in others)


def test_members_leave_a_retired_group_although_the_network_refuses_new_sessions(herd, monkeypatch):
    monkeypatch.setattr(
        GroupSessions, "record_periods", lambda *_: herd.reconciler.groups.record_session_failure(herd.now)
    )
    herd.reconciler.groups.update_groups(RanchGroups((), 0))
    assert not any(herd.advance(-1).list_labels())
    assert herd.roster.groups


@pytest.mark.parametrize("interval_s", [450, 300], ids=["groups can form", "no group can form"])
def test_members_leave_a_retired_group_although_the_owner_keeps_changing(herd, interval_s):
    retired_keys = {state.group.key for state in herd.roster.groups.values()}
    assert all(firmware.membership.group.key in retired_keys for firmware in herd.firmwares)
    herd.reconciler.groups.update_groups(RanchGroups((), 0))
    for time_s in range(SETTLED_S + interval_s, 0, interval_s):
        herd.change_owner()
        herd.run.advance(time_s)
    groups = [firmware.membership and firmware.membership.group for firmware in herd.firmwares]
    assert not any(group and group.key in retired_keys for group in groups)
    assert herd.list_labels() == [group.label if group else 0 for group in groups]
    assert interval_s == 450 or not any(groups)


@pytest.mark.parametrize("interval_s", [450, 300], ids=["groups can form", "no group can form"])
def test_fence_is_delivered_after_frequent_changes_of_owner(interval_s):
    herd = Herd()
    for time_s in range(-7000, 0, interval_s):
        herd.run.advance(time_s)
        herd.change_owner()
    assert herd.deliver_edit().latency_s.max < 3600


@pytest.mark.parametrize("lead_s", [5, 7])
def test_a_change_of_owner_during_a_burst_delays_its_members_by_at_most_one_cycle(lead_s):
    herd = Herd()
    herd.run.advance(0)
    assign_fence(herd)
    group = next(iter(herd.roster.groups.values())).group
    round_index = group.schedule.find_next_round(round(1000 * (EPOCH + 20)))
    window = group.list_windows(round_index + -round_index % ROUNDS_PER_CYCLE)[0]
    herd.run.advance(changed_s := window.start_ms / 1000 - EPOCH - lead_s)
    assert any(each.uplink_at > EPOCH + changed_s - 5 for each in herd.collars)
    herd.change_owner()
    herd.run.advance(changed_s + 420)  # The limit of a rollout without a fault.
    assert {each.observation.version for each in herd.collars} == {1}


def test_delivery_continues_after_an_exception_in_the_last_window_of_a_round(herd, monkeypatch):
    def fail_in_last_window(sender, *_):
        if not sender._windows:
            raise RuntimeError("injected")

    assign_fence(herd)
    with monkeypatch.context() as patches:
        patches.setattr(GroupSender, "_send_fragment", fail_in_last_window)
        with pytest.raises(RuntimeError, match="injected"):
            herd.run.advance(SETTLED_S + 60)
    herd.run.advance(SETTLED_S + 900)
    assert {collar.record.confirmed_version for collar in herd.collars} == {1}


def test_edit_of_many_groups_is_reserved_in_several_calls(herd, monkeypatch):
    monkeypatch.setattr("cuesta.reconciler.groups.coordinator._MAX_CHANGED_GROUP_COUNT", 1)
    states = []
    monkeypatch.setattr(GroupSender, "reserve_rounds", lambda sender, now: states.append(sender.state))
    assign_fence(herd)
    groups = herd.reconciler.groups
    now = EPOCH + SETTLED_S
    for call_count in (1, 2):
        assert groups.wakeup_at <= now
        groups.fill_windows(now)
        assert len(states) == call_count
    assert set(states) == set(herd.roster.groups.values())


def test_large_herd_is_grouped_in_several_passes(herd, monkeypatch):
    monkeypatch.setattr("cuesta.reconciler.groups.formation._MAX_BATCH_COLLAR_COUNT", COLLAR_COUNT // 2)
    groups = herd.reconciler.groups
    random = Random(1)
    records = ()
    dev_euis = set()
    for expected_count in (COLLAR_COUNT // 2, COLLAR_COUNT):
        groups.update_groups(RanchGroups(records, 0))
        *_, regrouping = groups.plan_regrouping(EPOCH, random)
        records += regrouping.new_records
        dev_euis.update(*(record.dev_euis for record in records + regrouping.extended_records))
        assert len(dev_euis) == expected_count


def test_uplinks_between_the_steps_of_a_regrouping_leave_it_valid(herd):
    groups = herd.reconciler.groups
    spreading_factors = [collar.spreading_factor for collar in herd.collars]
    groups.update_groups(RanchGroups((), 0))
    *steps, expected = groups.plan_regrouping(EPOCH, Random(1))
    iterator = groups.plan_regrouping(EPOCH, Random(1))
    for _ in steps:
        assert next(iterator) is None
    assert 12 not in spreading_factors
    for collar in herd.collars:
        collar.spreading_factor = 12
        collar.receptions = ()
    assert list(iterator) == [expected]
    assert expected.new_records


def test_failed_request_for_a_session_leaves_other_groups_in_service(herd):
    herd.advance(-1).reconciler.groups.record_session_failure(EPOCH + 300)
    assert herd.deliver_edit().groups.assignment_count == COLLAR_COUNT


def test_request_for_the_state_has_no_pause_while_a_fence_waits_for_it(herd):
    collar = herd.collars[0]
    collar.tracker.needs_whole_state = True
    request = choose_command_payload(collar, herd.now, blocks_fence=False)
    record_command(collar, request, herd.now)
    collar.tracker.needs_whole_state = True
    assert choose_command_payload(collar, herd.now + 30, blocks_fence=False) is None
    assert choose_command_payload(collar, herd.now + 30, blocks_fence=True) == request


@pytest.mark.parametrize(("spreading_factor", "expected_data"), [(7, b"\0"), (11, b"\1")])
def test_slow_collar_is_asked_only_for_its_unknown_capabilities(herd, spreading_factor, expected_data):
    collar = herd.collars[0]
    collar.tracker.needs_whole_state = True
    collar.spreading_factor, collar.announced_capabilities = spreading_factor, None
    assert choose_command_payload(collar, herd.now, blocks_fence=False)[-1:] == expected_data
