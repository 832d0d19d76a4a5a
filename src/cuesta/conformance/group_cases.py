"""Test cases for the groups capability. A case's docstring is the rule that a failure reports."""

from msgspec import structs

from cuesta.conformance.script import CENTER, Script
from cuesta.protocol.bursts import CYCLE_MS, BurstSchedule
from cuesta.protocol.fence import MAX_VERSION
from cuesta.protocol.fragment import (
    HINT_INTERVALS_S,
    NO_HINT,
    Fragment,
    PollHint,
    TransferPlan,
    plan_due_notice,
    plan_move_list,
    plan_transfer,
)
from cuesta.protocol.group import SEED_BITS, TIME_UNIT_MS, Group, Membership, build_setup_payload
from cuesta.protocol.group_fragment import (
    AUTHORIZED_VERSION_COUNT,
    TEST_FRAME_PAYLOAD,
    build_checksum_identity,
    build_group_payload,
    encode_group_fragment,
    get_max_unicast_bytes,
)
from cuesta.protocol.move_list import MoveList
from cuesta.protocol.slots import SLOT_DURATIONS_MS
from cuesta.protocol.tags import KEY_BYTES


def check_group_setup(script: Script) -> None:
    """A set-up replaces the membership, which survives a reboot but not the loss of flash."""
    for member_count in (1, 8, 9, 32):
        _send_setup(script, _draw_membership(script, member_count))
    script.restart()
    _check_group_state(script)
    _send_setup(script, None)
    _send_setup(script, _draw_membership(script))
    script.restart("erase")
    _check_group_state(script)


def check_invalid_group_setups(script: Script) -> None:
    """A set-up with a wrong tag, length or parameter is an ordinary fragment of version 0."""
    membership = _draw_membership(script)
    _send_setup(script, membership)
    other = _draw_membership(script)
    group, schedule = other.group, other.group.schedule
    invalid_groups = [
        structs.replace(group, label=0),
        structs.replace(group, spreading_factor=13),
        structs.replace(group, schedule=structs.replace(schedule, phase_ms=CYCLE_MS)),
        structs.replace(group, schedule=structs.replace(schedule, slot_spreading_factor=13)),
    ]
    invalid = [Membership(each, 0) for each in invalid_groups] + [Membership(group, group.member_count)]
    payloads = [build_setup_payload(script.key, script.dev_eui, each) for each in invalid]
    valid_payload = build_setup_payload(script.key, script.dev_eui, other)
    payloads += [valid_payload[:-1], valid_payload + b"\0", valid_payload[:4] + b"\x35" + valid_payload[5:]]
    payloads.append(build_setup_payload(membership.group.key, script.dev_eui, other))
    for payload in payloads:
        script.send_payloads([payload])
        _check_group_state(script)


def check_setup_during_transfer(script: Script) -> None:
    """Only a set-up that changes the membership discards the partial transfer and clears the heard flag."""
    membership = _draw_membership(script)
    _send_setup(script, membership)
    _send_group_fragment(script, membership, _plan_fence(script, membership), 0)
    _send_setup(script, membership)
    _send_setup(
        script, structs.replace(membership, group=structs.replace(membership.group, key=bytes(KEY_BYTES)))
    )


def check_bursts(script: Script) -> None:
    """A member with valid time reports in the bursts that its interval selects."""
    for interval_s in (*HINT_INTERVALS_S, *HINT_INTERVALS_S):
        membership = _draw_membership(script)
        _send_setup(script, membership)
        first, *others = script.list_payloads(_plan_fence(script, membership), PollHint(interval_s, 2))
        for payloads in ([first], others, [], []):
            script.send_payloads(payloads)
            for _ in range(12):
                script.run_command(f"burst {1000 * script.now + script.random.randrange(10 * CYCLE_MS)}")
            uplink_at_ms = membership.plan_burst(1000 * script.now, round_step=10).uplink_at_ms
            script.run_command(f"burst {uplink_at_ms}")
            script.run_command(f"burst {uplink_at_ms + 1}")
            script.check_reports(1)
    script.has_valid_time = False
    script.advance_time(1)
    _check_group_state(script)


def check_group_reports(script: Script) -> None:
    """Reports carry the label and the heard flag, which any frame sets and a reboot clears."""
    script.send_fence(script.draw_fence())
    for max_bytes in (51, 11, 18, 19, 20):
        script.check_reports(4, CENTER, max_bytes)
        payload = build_setup_payload(script.key, script.dev_eui, _draw_membership(script))
        script.send_payloads([payload], max_bytes)
        script.check_state(CENTER, max_bytes)
        script.run_command(f"frame {TEST_FRAME_PAYLOAD.hex()}")
        script.check_reports(2, CENTER, max_bytes)
        script.restart()


def check_group_fragments(script: Script) -> None:
    """Group and unicast fragments combine, and the one with the last index selects the checksum's key."""
    for member_count in (1, 8, 9, 16, 17, 24, 25, 32):
        membership = _draw_membership(script, member_count)
        _send_setup(script, membership)
        for _ in range(4):
            plan = _plan_fence(script, membership)
            indices = list(range(plan.transfer.fragment_count)) * 2
            script.random.shuffle(indices)
            for index in indices:
                if script.random.random() < 0.6:
                    _send_group_fragment(script, membership, plan, index, PollHint(60, 4))
                else:
                    script.send_payloads([plan.build_payload(script.key, script.dev_eui, index)])


def check_group_move_lists(script: Script) -> None:
    """A move list has a group checksum too, and a due notice never has one."""
    membership = _draw_membership(script)
    _send_setup(script, membership)
    fence = script.draw_fence(3, radius=20)
    moves = script.create_move(fence, 600), script.create_move(fence, 1200)
    plan = plan_move_list(MoveList(moves), max_payload_bytes=get_max_unicast_bytes(membership.group))
    _send_group_fragment(script, membership, plan, 0, PollHint(300, 8))
    _send_group_fragment(script, membership, plan_due_notice(moves[0].version), 0)
    script.check_reports(5)


def check_frames_for_other_members(script: Script) -> None:
    """A group fragment that does not name the member changes nothing but the heard flag."""
    membership = _draw_membership(script)
    _send_setup(script, membership)
    held_plan = _plan_fence(script, membership)
    script.send_plan(held_plan)
    first, *others = script.list_payloads(_plan_fence(script, membership))
    script.send_payloads([first])
    other_members = (1 << membership.group.member_count) - 1 ^ 1 << membership.member_index
    for plan in (held_plan, _plan_fence(script, membership)):
        for index in range(plan.transfer.fragment_count):
            _send_frame(
                script, build_group_payload(membership.group, other_members, plan, index, PollHint(120))
            )
    script.send_payloads(others)


def check_group_checksums(script: Script) -> None:
    """A group checksum covers the group's key and address, and the members that its fragment names."""
    membership = _draw_membership(script)
    _send_setup(script, membership)
    group, all_members = membership.group, (1 << membership.group.member_count) - 1
    for key, identity in [
        (script.key, script.dev_eui),
        (script.key, build_checksum_identity(group, all_members)),
        (group.key, script.dev_eui),
        (group.key, build_checksum_identity(group, all_members ^ 1 << membership.member_index)),
        (group.key, build_checksum_identity(structs.replace(group, address=group.address ^ 1), all_members)),
    ]:
        plan = plan_transfer(script.create_move(script.draw_fence(4)))
        fragment = Fragment(plan.transfer, 0, NO_HINT, plan.build_data(key, identity, 0))
        _send_frame(script, encode_group_fragment(group, all_members, fragment))
    plan = plan_transfer(script.create_move(script.draw_fence(4)))
    script.send_payloads([plan.build_payload(group.key, build_checksum_identity(group, all_members), 0)])


def check_group_limits(script: Script) -> None:
    """A group fragment has at most 51 bytes, and a version from 1 to the group's max_version."""
    membership = _draw_membership(script)
    _send_setup(script, membership)
    _send_group_fragment(script, membership, plan_due_notice(0), 0)
    plan = _plan_fence(script, membership)
    payload = build_group_payload(membership.group, 1 << membership.member_index, plan, 0, NO_HINT)
    for byte_count in (0, 3, 5, 6, 52, 51):
        _send_frame(script, payload.ljust(byte_count, b"\0")[:byte_count])
    for max_version in (20_000, 1 << 21, MAX_VERSION):
        membership = Membership(
            structs.replace(membership.group, max_version=max_version), membership.member_index
        )
        _send_setup(script, membership)
        for version in (max_version - AUTHORIZED_VERSION_COUNT + 1, max_version):
            script.version = version - 1
            _send_group_fragment(
                script, membership, plan_transfer(script.create_move(script.draw_fence(4))), 0
            )


def _draw_membership(script: Script, member_count: int = 20) -> Membership:
    random = script.random
    schedule = BurstSchedule(
        seed=random.getrandbits(SEED_BITS),
        phase_ms=random.randrange(0, CYCLE_MS, TIME_UNIT_MS),
        slot_spreading_factor=random.choice(list(SLOT_DURATIONS_MS)),
        members_per_slot=random.randint(1, 4),
        window_offset_ms=random.randrange(256) * TIME_UNIT_MS,
        window_spacing_ms=random.randrange(64) * TIME_UNIT_MS,
        window_count=random.randint(1, 4),
    )
    group = Group(
        label=random.randint(1, 127),
        address=random.getrandbits(32),
        key=random.randbytes(KEY_BYTES),
        max_version=script.version + 5000,
        member_count=member_count,
        schedule=schedule,
        frequency_hz=random.choice([869_525_000, 923_300_000]),
        spreading_factor=random.choice(list(SLOT_DURATIONS_MS)),
        tolerance_ms=random.randrange(0, 512, 2),
    )
    return Membership(group, random.randrange(member_count))


def _plan_fence(script: Script, membership: Membership) -> TransferPlan:
    move = script.create_move(script.draw_fence())
    return plan_transfer(move, max_payload_bytes=get_max_unicast_bytes(membership.group))


def _check_group_state(script: Script) -> None:
    script.run_command("group")
    script.run_command(f"burst {1000 * script.now}")
    script.check_state(None)


def _send_setup(script: Script, membership: Membership | None) -> None:
    script.send_payloads([build_setup_payload(script.key, script.dev_eui, membership)])
    _check_group_state(script)


def _send_frame(script: Script, payload: bytes) -> None:
    script.run_command(f"frame {payload.hex() or '-'}")
    _check_group_state(script)


def _send_group_fragment(
    script: Script, membership: Membership, plan: TransferPlan, fragment_index: int, hint: PollHint = NO_HINT
) -> None:
    """Send a frame that names the collar and a random selection of the other members."""
    member_bitmap = script.random.getrandbits(membership.group.member_count) | 1 << membership.member_index
    _send_frame(script, build_group_payload(membership.group, member_bitmap, plan, fragment_index, hint))


CASES = [
    check_group_setup,
    check_invalid_group_setups,
    check_setup_during_transfer,
    check_bursts,
    check_group_reports,
    check_group_fragments,
    check_group_move_lists,
    check_frames_for_other_members,
    check_group_checksums,
    check_group_limits,
]
