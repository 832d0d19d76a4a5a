from itertools import combinations

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec import structs

from cuesta.protocol.collar import TRANSFER_TIMEOUT_S
from cuesta.protocol.fence import NO_FENCE, Assignment, Fence
from cuesta.protocol.fragment import PollHint, plan_move_list, plan_transfer
from cuesta.protocol.move_list import MoveList
from cuesta.protocol.report import TransferState
from cuesta.protocol.v3.bursts import MIN_REPORT_GAP_MS
from cuesta.protocol.v3.commands import SetMembership, build_command_payload
from cuesta.protocol.v3.erasure_code import compute_fragment, join_fragments, split_message
from cuesta.protocol.v3.group_frames import (
    GroupFrame,
    build_prompt_payload,
    divide_message,
    encode_group_frame,
)
from cuesta.protocol.v3.group_messages import (
    build_signed_message,
    build_tagged_message,
    decode_message,
    encode_message,
    plan_completion,
)
from cuesta.protocol.v3.group_receiver import GROUP_TIMEOUT_S, MAX_CREDIT
from cuesta.protocol.v3.membership import Membership
from cuesta.protocol.v3.report import Format, GroupProgress
from cuesta.protocol.v3.signatures import SigningKey
from tests.protocol.strategies import SEEDED, draw_fence
from tests.protocol.test_collar_safety import STEP_COUNT, corrupt_payload, create_assignments
from tests.support.protocol_3 import (
    GROUP,
    SIGNING_KEY,
    SQUARE,
    create_member,
    get_credentials,
    read_report,
    send_message,
    send_transfer,
    settle_collar,
)

LARGE_FENCE = Fence((tuple((1000 + 37 * index, 1000 + index * index * 91 % 701) for index in range(24)),))
PLAN = plan_transfer(Assignment(5, LARGE_FENCE))
MESSAGE = build_signed_message(SIGNING_KEY, GROUP, 0b1011, PLAN)
OTHER_GROUP = structs.replace(GROUP, key=bytes(16), label=10)


def get_round_step(collar):
    """Return 1 if the collar reports in the next round, and 10 if it waits for the next cycle."""
    start_ms = GROUP.schedule.get_start_ms(1000)
    return round((collar.plan_burst(start_ms + 27_000).uplink_at_ms - start_ms) / 30_000)


@SEEDED
@given(st.binary(min_size=1, max_size=384), st.permutations(range(16)))
def test_any_k_fragments_give_the_message(message, indices):
    blocks = dict(enumerate(split_message(message, 48)))
    fragments = {index: compute_fragment(blocks, index) for index in indices[: len(blocks)]}
    assert join_fragments(fragments).rstrip(b"\0") == message.rstrip(b"\0")


def test_member_accepts_any_k_fragments():
    divided = divide_message(MESSAGE)
    for indices in combinations((0, 1, 2, 3, 9, 15), divided.fragment_count):
        collar = create_member()
        assert all(collar.receive_group_frame(divided.build_payload(index), 0) for index in indices)
        assert collar.flash.active == Assignment(5, LARGE_FENCE)


@pytest.mark.parametrize("index", range(4))
@pytest.mark.parametrize("has_tags", [False, True])
def test_only_named_members_accept_a_message(index, has_tags):
    members = {member_index: get_credentials(member_index) for member_index in (0, 1, 3)}
    collar = create_member(index)
    send_message(collar, build_tagged_message(members, PLAN) if has_tags else MESSAGE)
    assert collar.flash.active.version == (5 if index in members else 0)


@pytest.mark.parametrize(
    "change",
    [
        {"version": 6},
        {"member_bitmap": 0b1111},
        {"body": plan_transfer(Assignment(5, NO_FENCE)).encoded},
        {"body": plan_move_list(MoveList((Assignment(5, LARGE_FENCE),))).encoded},
        {"has_tags": True},
        {"authenticator": bytes(64)},
        {"authenticator": b""},
    ],
)
def test_changed_message_fails(change):
    collar = create_member()
    send_message(collar, encode_message(decode_message(MESSAGE)._replace(**change)))
    assert collar.flash.active.version == 0
    assert read_report(collar).group_progress.missing_count == 0


def test_message_of_another_group_or_key_fails():
    collar = create_member()
    send_message(collar, build_signed_message(SIGNING_KEY, OTHER_GROUP, 1, PLAN))
    send_message(collar, build_signed_message(SigningKey(bytes(32)), GROUP, 1, PLAN))
    send_message(collar, build_tagged_message({0: get_credentials(1)}, PLAN))
    assert collar.flash.active.version == 0


def test_signature_covers_the_fence_that_a_reference_names():
    # Both fences have the same low 16 bits of their fingerprints.
    fences = {}
    for index in range(2000):
        fence = Fence((((0, 0), (500, index * 7919 % 4001), (index, 500)),))
        if (other := fences.setdefault(fence.fingerprint % 65536, fence)) != fence:
            break
    collar = create_member()
    send_transfer(collar, plan_transfer(Assignment(1, other)))
    plan = plan_move_list(MoveList((Assignment(2, fence),)), held_fences=(fence,))
    send_message(collar, build_signed_message(SIGNING_KEY, GROUP, 1, plan))
    assert other != fence
    assert collar.flash.active.version == 1


def test_forged_frames_leave_a_unicast_transfer_alone():
    collar = create_member()
    collar.receive_downlink(PLAN.build_payload(*get_credentials(0), 0), 0)
    forged = build_signed_message(SigningKey(bytes(32)), GROUP, 1, plan_transfer(Assignment(900, NO_FENCE)))
    send_message(collar, forged)
    collar.receive_group_frame(divide_message(forged).build_payload(0, PollHint(300)), 0)
    assert read_report(collar).progress.state is TransferState.RECEIVING
    assert get_round_step(collar) == 1
    collar.receive_downlink(PLAN.build_payload(*get_credentials(0), 1), 0)
    assert collar.flash.active.version == 5


@pytest.mark.parametrize("max_payload_bytes", [11, 51])
def test_forged_frames_at_most_double_the_reports_and_hide_nothing(max_payload_bytes):
    collar = create_member()
    send_transfer(collar, plan_transfer(Assignment(1, SQUARE)))
    steps, reports = [], []
    for index in range(200):
        reports.append(read_report(collar, max_payload_bytes=max_payload_bytes))
        collar.receive_group_frame(divide_message(index.to_bytes(100)).build_payload(0), 0)
        steps.append(get_round_step(collar))
    assert steps[100:].count(1) == steps[100:].count(10) == 50
    assert any(report.active_receipt for report in reports)
    assert any(report.position or report.offset for report in reports[100:])


def test_forged_prompts_hide_no_position_in_small_reports():
    collar = create_member()
    send_transfer(collar, plan_transfer(Assignment(1, SQUARE)))
    forged = build_signed_message(SigningKey(bytes(32)), GROUP, 1, plan_transfer(Assignment(1, NO_FENCE)))
    send_message(collar, forged)  # Its version is held, so it sets the finished id without verification.
    prompt = build_prompt_payload(divide_message(forged).message_id, 1, PollHint(acknowledgement_count=8))
    reports = []
    for _ in range(200):
        assert collar.receive_group_frame(prompt, 0)
        reports.append(read_report(collar, max_payload_bytes=11))
    assert sum(bool(report.position or report.offset) for report in reports[100:]) == 50


def test_member_with_the_body_finishes_with_its_own_tag():
    collar, divided = create_member(), divide_message(MESSAGE)
    settle_collar(collar)
    collar.receive_group_frame(divided.build_payload(0), 0)
    assert not read_report(collar).group_progress.has_body
    collar.receive_group_frame(divided.build_payload(1), 0)
    expected = GroupProgress(divided.message_id, divided.fragment_count - 2, has_body=True)
    assert read_report(collar).group_progress == expected
    send_transfer(collar, plan_completion(PLAN), index=1)
    assert collar.flash.active.version == 0
    send_transfer(collar, plan_completion(PLAN))
    assert collar.flash.active.version == 5
    assert not collar.receive_group_frame(divided.build_payload(2), 0)


def test_prompt_repeats_only_the_named_members_receipts():
    message_id = divide_message(MESSAGE).message_id
    collars = [create_member(index) for index in range(2)]
    for collar in collars:
        send_message(collar, MESSAGE)
        settle_collar(collar)
        collar.receive_group_frame(build_prompt_payload(message_id, 0b01), 0)
    assert list(map(get_round_step, collars)) == [1, 10]
    assert read_report(collars[0]).active_receipt.version == 5
    assert read_report(collars[1], index=1).active_receipt is None


def test_addressed_frames_fit_and_reach_only_their_members():
    divided = divide_message(MESSAGE, max_addressed_index=127)
    payloads = [divided.build_payload(index, addressed_bitmap=1 << 127 | 1) for index in range(16)]
    assert max(map(len, payloads)) <= 51
    named, other = create_member(0), create_member(1)
    for payload in payloads[-divided.fragment_count :]:
        assert (named.receive_group_frame(payload, 0), other.receive_group_frame(payload, 0)) == (True, False)
    assert named.flash.active.version == 5


def test_transfer_reports_have_eleven_bytes():
    collar = create_member()
    collar.receive_group_frame(b"\0", 0)
    settle_collar(collar)
    collar.receive_group_frame(divide_message(MESSAGE).build_payload(0), 0)
    assert len(collar.build_report(None, 80)) == 11
    assert read_report(collar).format is Format.GROUP_PROGRESS


def test_message_of_version_0_is_no_command():
    collar = create_member()
    state, command = collar.secure_state, build_command_payload(*get_credentials(0), 2, SetMembership(None))
    send_message(collar, encode_message(decode_message(MESSAGE)._replace(version=0, body=command[4:])))
    assert (collar.secure_state, collar.membership) == (state, Membership(GROUP, 0))


def poison_finished_id(collar):
    """The frame has the id of MESSAGE, and an unverified message for another member."""
    forged = build_tagged_message({7: get_credentials(7)}, plan_transfer(Assignment(5, NO_FENCE)))
    frame = GroupFrame(divide_message(MESSAGE).message_id, 1, 0, PollHint(), 0, forged)
    assert collar.receive_group_frame(encode_group_frame(frame), 0)


def test_poisoned_finished_id_does_not_block_unicast():
    collar = create_member()
    poison_finished_id(collar)
    send_message(collar, MESSAGE)
    assert read_report(collar).active_version == 0
    send_transfer(collar, PLAN)
    assert collar.flash.active == Assignment(5, LARGE_FENCE)


def test_poisoned_finished_id_expires_although_the_thief_repeats_the_frame():
    collar = create_member()
    poison_finished_id(collar)
    collar.receive_group_frame(build_prompt_payload(divide_message(MESSAGE).message_id, 1), 1000)
    send_message(collar, MESSAGE, now=GROUP_TIMEOUT_S)
    assert collar.flash.active == Assignment(5, LARGE_FENCE)


@pytest.mark.parametrize("activate_at", [None, 5000])
def test_replay_of_a_missed_move_is_ignored_once_its_replacement_has_arrived(activate_at):
    collar = create_member()
    withdrawn = build_signed_message(SIGNING_KEY, GROUP, 1, plan_transfer(Assignment(5, LARGE_FENCE, 4000)))
    replacement = Assignment(6, SQUARE, activate_at)
    send_transfer(collar, plan_transfer(replacement))
    send_message(collar, withdrawn, now=4500)
    assert collar.flash.active.version != 5
    collar.advance_time(5000)
    assert collar.flash.active == replacement


def test_replay_of_a_missed_move_is_reported_and_does_not_displace_its_replacement():
    collar, replacement = create_member(), plan_transfer(Assignment(6, LARGE_FENCE))
    send_message(collar, MESSAGE)
    assert read_report(collar).active_receipt.version == 5
    collar = create_member()
    collar.receive_downlink(replacement.build_payload(*get_credentials(0), 0), 0)
    send_message(collar, MESSAGE)
    assert collar.flash.active.version == 0
    collar.receive_downlink(replacement.build_payload(*get_credentials(0), 1), 0)
    assert collar.flash.active.version == 6


def test_forged_frames_at_most_double_the_group_windows_of_a_day():
    collar, now_ms, window_count = create_member(), 0, 0
    while now_ms < 86_400_000:
        burst = collar.plan_burst(now_ms + MIN_REPORT_GAP_MS)
        now_ms, window_count = burst.uplink_at_ms, window_count + len(burst.windows)
        collar.advance_time(now_ms / 1000)
        read_report(collar)
        collar.receive_group_frame(divide_message(now_ms.to_bytes(100)).build_payload(0), now_ms / 1000)
    assert 288 < window_count / GROUP.schedule.window_count <= 2 * 288 + MAX_CREDIT


def test_no_frame_counter_repeats_under_one_key_or_exceeds_16_bits():
    group = structs.replace(GROUP, schedule=structs.replace(GROUP.schedule, window_count=4))
    windows = [window for index in range(60_000_000, 60_009_000) for window in group.list_windows(index)]
    pairs = [(window.session_period, counter) for window in windows for counter in window.frame_counters]
    assert pairs == sorted(set(pairs))
    assert max(counter for _, counter in pairs) == 65_535
    assert len({group.derive_session_keys(period) for period in {period for period, _ in pairs}}) >= 3


@SEEDED
@given(st.lists(st.binary(min_size=1, max_size=60), max_size=20))
def test_arbitrary_payloads_change_nothing(payloads):
    collar = create_member()
    state = collar.secure_state
    for payload in payloads:
        collar.receive_group_frame(payload, 0)
        collar.receive_downlink(bytes(4) + payload, 0)
        send_message(collar, payload + bytes(64))
        read_report(collar)
    assert (collar.flash.active.version, collar.secure_state) == (0, state)


@SEEDED
@given(st.lists(draw_fence(), min_size=1, max_size=3), st.randoms(use_true_random=True))
def test_interleaved_group_frames_forgeries_and_unicast_fragments_keep_p2(fences, random):
    moves = create_assignments(fences, random)
    assigned = {version: move for version, move in moves.items() if random.random() < 0.7}
    collar, highest_version = create_member(), 0
    for now in range(STEP_COUNT):
        move = list(moves.values())[round(random.gauss(now / STEP_COUNT * len(moves), 0.4)) % len(moves)]
        plan = plan_transfer(move)
        if move.version in assigned and random.random() < 0.3:
            plan = random.choice([plan, plan_completion(plan)])
            index = random.randrange(plan.transfer.fragment_count)
            collar.receive_downlink(plan.build_payload(*get_credentials(0), index), now)
        else:
            signers = [(SIGNING_KEY, GROUP, 1 if move.version in assigned else 2)] * 8
            signers += (SIGNING_KEY, OTHER_GROUP, 1), (SigningKey(bytes(32)), GROUP, 1)
            divided = divide_message(build_signed_message(*random.choice(signers), plan))
            payload = divided.build_payload(random.randrange(16))
            collar.receive_group_frame(
                corrupt_payload(payload, random) if random.random() < 0.1 else payload, now
            )
        if random.random() < 0.03:
            collar.reboot()
        for held in (collar.flash.active, *collar.flash.stored_moves):
            assert held.version == 0 or held == assigned[held.version]
        assert collar.flash.active.version >= highest_version
        highest_version = collar.flash.active.version

    latest = Assignment(max(moves) + 1, LARGE_FENCE)
    message = build_signed_message(SIGNING_KEY, GROUP, 1, plan_transfer(latest))
    send_message(collar, message, STEP_COUNT + TRANSFER_TIMEOUT_S)
    assert collar.flash.active == latest
