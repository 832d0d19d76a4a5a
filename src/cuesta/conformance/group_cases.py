"""Test cases for the groups capability. A case's docstring is the rule that a failure reports."""

from msgspec import structs

from cuesta.conformance.script import CENTER, Script, create_rectangle
from cuesta.protocol.bursts import CYCLE_MS, BurstSchedule
from cuesta.protocol.fence import MAX_VERSION, Fence
from cuesta.protocol.fragment import (
    HINT_INTERVALS_S,
    NO_HINT,
    SHORT_HEADER_BYTES,
    Fragment,
    PollHint,
    Transfer,
    TransferPlan,
    encode_fragment,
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
from cuesta.protocol.tags import KEY_BYTES, TAG_BYTES, compute_group_setup_checksum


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
    group = other.group
    schedule = other.group.schedule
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
    payloads.append(build_setup_payload(membership.group.key, script.dev_eui, None))
    prefix = valid_payload[: SHORT_HEADER_BYTES + 1]
    valid_content = valid_payload[len(prefix) : -TAG_BYTES]
    for content in (valid_content[:-1], valid_content + b"\0"):
        payloads.append(prefix + content + compute_group_setup_checksum(script.key, script.dev_eui, content))
    for payload in payloads:
        script.send_payloads([payload])
        _check_group_state(script)


def check_unsupported_setup(script: Script) -> None:
    """Without the groups capability, a set-up is an ordinary fragment of version 0."""
    script.send_payloads([build_setup_payload(script.key, script.dev_eui, _draw_membership(script))])


def check_setup_header(script: Script) -> None:
    """A set-up needs version 0, and the other fields of its header do not matter."""
    for version in (0, 1):
        data = build_setup_payload(script.key, script.dev_eui, _draw_membership(script))[SHORT_HEADER_BYTES:]
        transfer = Transfer(version, is_raw=True, fragment_count=5)
        script.send_payloads([encode_fragment(Fragment(transfer, 3, PollHint(60, 4), data))])
        _check_group_state(script)


def check_setup_after_failure(script: Script) -> None:
    """Only a set-up that changes the membership clears the failure state."""
    membership = _draw_membership(script)
    for next_membership in (None, membership, membership, None):
        script.send_plan(plan_due_notice(1))  # The collar does not hold version 1, so this body is malformed.
        _send_setup(script, next_membership)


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


def check_longest_burst(script: Script) -> None:
    """A member's uplink belongs to its round even if the next round has started by then."""
    group = _draw_membership(script, member_count=32).group
    schedule = structs.replace(
        group.schedule, phase_ms=CYCLE_MS - TIME_UNIT_MS, slot_spreading_factor=12, members_per_slot=1
    )
    _send_setup(script, Membership(structs.replace(group, schedule=schedule), member_index=31))
    for delay_ms in range(0, CYCLE_MS, 10_000):
        script.run_command(f"burst {1000 * script.now + delay_ms}")


def check_bursts_with_timed_hint(script: Script) -> None:
    """A member that reports in bursts ignores the next uplink of a timed hint."""
    membership = _draw_membership(script)
    _send_setup(script, membership)
    for payload in script.list_payloads(plan_due_notice(0), PollHint(60, 2, next_uplink_s=200)) * 4:
        script.advance_time(70)
        script.run_command(f"downlink {payload.hex()}")
        _check_group_state(script)


def check_group_report_during_handover(script: Script) -> None:
    """The open fences field follows the group fields."""
    _send_setup(script, _draw_membership(script))
    previous = None
    for east in (100, 200, 300):
        fence = Fence((create_rectangle(-100, -100, east, 100),))
        script.send_moves(script.create_move(fence, previous=previous))
        script.check_state()
        previous = fence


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
        for is_raw in (False, False, False, True):
            plan = _plan_fence(script, membership, is_raw)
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
    for index in range(plan.transfer.fragment_count):
        _send_group_fragment(script, membership, plan, index, PollHint(300, 8))
    _send_group_fragment(script, membership, plan_due_notice(moves[0].version), 0)
    notice = plan_due_notice(moves[0].version)
    fragment = Fragment(notice.transfer, 0, NO_HINT, notice.build_data(script.key, script.dev_eui, 0))
    _send_frame(script, encode_group_fragment(membership.group, 1 << membership.member_index, fragment))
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
    group = membership.group
    all_members = (1 << membership.group.member_count) - 1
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


def check_group_fragment_header(script: Script) -> None:
    """A negative version or an index beyond the count is malformed. Higher member bits are not checked."""
    membership = _draw_membership(script, member_count=20)
    _send_setup(script, membership)
    member_bitmap = (1 << 24) - 1
    for version, index in ((-1, 0), (1, 2)):
        fragment = Fragment(Transfer(version, is_raw=False, fragment_count=2), index, NO_HINT, bytes(8))
        _send_frame(script, encode_group_fragment(membership.group, member_bitmap, fragment))
    plan = plan_transfer(script.create_move(script.draw_fence(4)))
    _send_frame(script, build_group_payload(membership.group, member_bitmap, plan, 0, NO_HINT))


def check_unicast_above_max_version(script: Script) -> None:
    """The group's max_version does not limit unicast fragments."""
    membership = _draw_membership(script)
    _send_setup(script, membership)
    script.version = membership.group.max_version
    script.send_fence(script.draw_fence())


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


def _plan_fence(script: Script, membership: Membership, is_raw: bool = False) -> TransferPlan:
    move = script.create_move(script.draw_fence())
    return plan_transfer(move, is_raw=is_raw, max_payload_bytes=get_max_unicast_bytes(membership.group))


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
    check_setup_header,
    check_setup_after_failure,
    check_setup_during_transfer,
    check_bursts,
    check_longest_burst,
    check_bursts_with_timed_hint,
    check_group_report_during_handover,
    check_group_reports,
    check_group_fragments,
    check_group_move_lists,
    check_frames_for_other_members,
    check_group_checksums,
    check_group_limits,
    check_group_fragment_header,
    check_unicast_above_max_version,
]
