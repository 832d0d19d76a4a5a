"""The messages of signed groups: who is named, who continues them, and what a forger achieves."""

from itertools import count

import pytest

from cuesta.protocol.fence import Assignment
from cuesta.protocol.v3.group_frames import decode_group_frame, divide_message, encode_group_frame
from cuesta.protocol.v3.membership import SESSION_PERIOD_ROUNDS
from cuesta.protocol.v3.signatures import SigningKey
from cuesta.reconciler.airtime.gateways import Gateway
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.groups.sessions import GroupSessions
from tests.reconciler.test_groups import SETTLED_S, Herd, find_idle_burst_s, record_frames
from tests.support.fences import create_paddock


class Rollout:
    """One group, 50 s before the burst in which it starts to receive `fence`."""

    def __init__(self, member_count=24):
        self.herd = herd = Herd(f"fleet.collar_count={member_count}").advance(SETTLED_S)
        assert len(herd.roster.groups) == 1
        self.burst_s = find_idle_burst_s(herd, SETTLED_S + 100)
        herd.advance(self.burst_s - 50)
        self.frames = record_frames(herd)
        self.unicast_payloads = []
        update_queue = herd.run.cell.update_queue

        def record_request(request):
            self.unicast_payloads += (item.payload for item in request.items)
            return update_queue(request)

        herd.run.cell.update_queue = record_request
        self.fence = herd.edits[0].fence
        self.assign_fence(herd.collars, Assignment(1, self.fence))

    def assign_fence(self, collars, assignment):
        for collar in collars:
            self.herd.change_record(collar, assignments=(assignment,))

    def advance_past_round(self, round_count):
        self.herd.advance(self.burst_s + 30 * round_count - 8)

    def list_message_ids(self):
        return list(dict.fromkeys(decode_group_frame(frame.payload).message_id for frame in self.frames))

    def list_versions(self):
        return [firmware.flash.active.version for firmware in self.herd.firmwares]


@pytest.fixture
def signed_data(monkeypatch):
    calls = []
    sign = SigningKey.sign
    monkeypatch.setattr(SigningKey, "sign", lambda key, data: calls.append(data) or sign(key, data))
    return calls


@pytest.mark.parametrize(("member_count", "signature_count"), [(24, 1), (8, 0)])
def test_message_is_signed_once_unless_tags_are_shorter(member_count, signature_count, signed_data):
    rollout = Rollout(member_count)
    rollout.advance_past_round(5)
    assert rollout.list_versions() == [1] * member_count
    assert (len(signed_data), len(rollout.list_message_ids())) == (signature_count, 1)
    assert rollout.unicast_payloads == []


def test_members_with_another_public_key_get_tags(monkeypatch, signed_data):
    rollout = Rollout()
    monkeypatch.setattr(CollarState, "has_signing_key", False)
    rollout.advance_past_round(5)
    assert rollout.list_versions() == [1] * 24
    assert (signed_data, len(rollout.list_message_ids())) == ([], 1)


@pytest.mark.parametrize("member_count", [24, 8])
def test_new_owner_continues_the_message_in_progress(member_count):
    rollout = Rollout(member_count)
    rollout.advance_past_round(1)
    rollout.herd.change_owner()
    rollout.advance_past_round(decode_group_frame(rollout.frames[0].payload).fragment_count)
    assert rollout.list_versions() == [1] * member_count
    assert len(rollout.list_message_ids()) == 1


def test_member_that_is_penned_in_mid_transfer_gets_only_its_pen():
    rollout = Rollout()
    rollout.advance_past_round(1)
    versions = []
    rollout.herd.firmwares[0].activation_listener = lambda flash: versions.append(flash.active.version)
    rollout.assign_fence(rollout.herd.collars[:1], Assignment(2, create_paddock(2)))
    rollout.advance_past_round(8)
    assert rollout.list_versions() == [2] + [1] * 23
    assert versions == [2]


def test_halves_of_a_group_get_different_fences_at_the_same_time():
    rollout = Rollout()
    rollout.assign_fence(rollout.herd.collars[:12], Assignment(2, create_paddock(2)))
    rollout.advance_past_round(5)
    assert rollout.list_versions() == [2] * 12 + [1] * 12
    assert rollout.unicast_payloads == []


def test_member_with_the_body_finishes_with_its_own_tag(monkeypatch):
    rollout = Rollout()
    rollout.advance_past_round(2)
    assert rollout.list_versions() == [0] * 24
    monkeypatch.setattr(rollout.herd.run.cell, "send_multicast_frame", lambda frame: False)
    rollout.advance_past_round(20)
    assert rollout.list_versions() == [1] * 24
    assert max(map(len, rollout.unicast_payloads)) < 12


@pytest.mark.parametrize("forgery", ["other_message", "poisoned_fragment"])
def test_unicast_delivers_while_a_forger_takes_every_window(forgery):
    rollout = Rollout(8)
    rollout.advance_past_round(1)
    genuine = decode_group_frame(rollout.frames[0].payload)
    numbers = count()

    def forge_payload():
        if forgery == "other_message":
            return divide_message(next(numbers).to_bytes(100)).build_payload(0)
        return encode_group_frame(
            genuine._replace(fragment_index=next(numbers) % 16, data=bytes(len(genuine.data)))
        )

    rollout.herd.run.cell.send_multicast_frame = lambda frame: True
    for round_count in range(2, 20):
        for firmware in rollout.herd.firmwares:
            if not firmware.flash.active.version:
                firmware.receive_group_frame(forge_payload(), rollout.herd.now)
        rollout.advance_past_round(round_count)
    assert [firmware.flash.active.fence for firmware in rollout.herd.firmwares] == [rollout.fence] * 8


def test_node_without_a_sender_lease_sends_only_unicast(monkeypatch):
    record_lease = GroupSessions.record_lease
    rollout = Rollout(8)
    monkeypatch.setattr(GroupSessions, "record_lease", lambda sessions, _: record_lease(sessions, None))
    rollout.herd.change_owner()
    rollout.advance_past_round(40)
    assert rollout.list_versions() == [1] * 8
    assert rollout.frames == []


def test_group_frames_continue_in_the_next_session_period():
    herd = Herd("fleet.collar_count=4", "max_duration_s=200000").advance(SETTLED_S)
    frames = record_frames(herd)
    for version, time_s in enumerate((SETTLED_S, SETTLED_S + 30 * SESSION_PERIOD_ROUNDS), start=1):
        herd.advance(time_s)
        for collar in herd.collars:
            herd.change_record(collar, assignments=(Assignment(version, herd.edits[0].fence),))
        herd.advance(time_s + 450)
        assert {firmware.flash.active.version for firmware in herd.firmwares} == {version}
    assert len({frame.session.application_key for frame in frames}) == 2
    assert max(frame.frame_counter for frame in frames) < 65_536


def test_group_keeps_its_reservations_after_a_burst_whose_frames_were_refused():
    rollout = Rollout()
    cell = rollout.herd.run.cell
    send_frame, cell.send_multicast_frame = cell.send_multicast_frame, lambda frame: False
    rollout.advance_past_round(1)
    cell.send_multicast_frame = send_frame
    rollout.advance_past_round(15)
    assert rollout.list_versions() == [1] * 24


def test_reserved_slot_is_used_although_the_gateway_seems_full_at_the_decision(monkeypatch):
    rollout = Rollout()
    rollout.herd.advance(rollout.burst_s - 1)
    monkeypatch.setattr(Gateway, "get_free_frame_count", lambda *_: 0)
    rollout.advance_past_round(1)
    assert len(rollout.frames) == 2
