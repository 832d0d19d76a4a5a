"""Test cases for memberships and bursts. A case's docstring is the rule that a failure reports."""

from itertools import product

from msgspec import structs

from cuesta.conformance.command_cases import SETTLING_REPORT_COUNT
from cuesta.conformance.group_script import (
    Member,
    check_group_state,
    divide,
    draw_membership,
    send_membership,
)
from cuesta.conformance.script import CENTER, Script
from cuesta.protocol.fence import add_points
from cuesta.protocol.fragment import HINT_INTERVALS_S, NO_HINT, PollHint, plan_due_notice
from cuesta.protocol.tags import KEY_BYTES
from cuesta.protocol.v3.bursts import BURST_SLOT_DURATIONS_MS, CYCLE_MS, ROUND_MS
from cuesta.protocol.v3.commands import SetMembership
from cuesta.protocol.v3.group_frames import (
    TEST_FRAME_PAYLOAD,
    GroupFrame,
    build_prompt_payload,
    encode_group_frame,
)
from cuesta.protocol.v3.group_receiver import DISPERSED_REPORT_COUNT, MAX_CREDIT
from cuesta.protocol.v3.membership import MAX_MEMBER_COUNT, SESSION_PERIOD_ROUNDS, TIME_UNIT_MS, Membership
from cuesta.protocol.v3.reporter import ANNOUNCEMENT_REPORT_COUNT


def check_unsupported_membership(script: Script) -> None:
    """Without the groups capability, a membership command is not applied."""
    for membership in (draw_membership(script), None):
        script.check_reports(SETTLING_REPORT_COUNT)
        script.send_command(SetMembership(membership))


def check_membership(script: Script) -> None:
    """A command replaces the membership, which survives a reboot but not the loss of flash."""
    for member_index in (0, 1, 64, MAX_MEMBER_COUNT - 1):
        send_membership(script, draw_membership(script, member_index))
    script.restart()
    check_group_state(script)
    send_membership(script, None)
    send_membership(script, draw_membership(script))
    script.restart("erase")
    check_group_state(script)


def check_invalid_memberships(script: Script) -> None:
    """A membership with a parameter that is out of range is not applied."""
    Member(script)
    group = draw_membership(script).group
    for invalid_group in (
        structs.replace(group, label=0),
        structs.replace(group, spreading_factor=13),
        structs.replace(group, key=group.key + b"\0"),
        structs.replace(group, schedule=structs.replace(group.schedule, phase_ms=CYCLE_MS)),
        structs.replace(group, schedule=structs.replace(group.schedule, slot_spreading_factor=13)),
    ):
        send_membership(script, Membership(invalid_group, 0))


def check_membership_during_transfers(script: Script) -> None:
    """Only a different membership clears the heard flag, the group transfer and the finished id."""
    member = Member(script)
    other_membership = Membership(structs.replace(member.group, key=bytes(KEY_BYTES)), 5)
    finished = member.send_message(member.sign_plan(script.plan_fence()))
    script.send_payloads(script.list_payloads(script.plan_fence())[:1])
    for membership in (member.membership, other_membership, Membership(other_membership.group, 6)):
        member.send_frames([divide(member.sign_plan(script.plan_fence())).build_payload(0)])
        send_membership(script, membership)
        member.send_frames([finished.build_payload(0)])


def check_heard_flag(script: Script) -> None:
    """Any frame sets the heard flag of a member, and a reboot clears it."""
    script.run_command(f"frame {TEST_FRAME_PAYLOAD.hex()}")
    script.send_fence(script.draw_fence())
    for max_bytes, payload in ((51, TEST_FRAME_PAYLOAD), (11, b""), (51, bytes(52))):
        member = Member(script)
        script.check_reports(SETTLING_REPORT_COUNT)
        member.send_frames([payload], max_bytes)
        script.check_reports(8, CENTER, max_bytes)
        script.restart()
        script.check_state()


def check_bursts(script: Script) -> None:
    """A member with valid time reports in the bursts that its interval selects."""
    for interval_s in (*HINT_INTERVALS_S, *HINT_INTERVALS_S):
        send_membership(script, membership := draw_membership(script))
        first, *others = script.list_payloads(script.plan_fence(), PollHint(interval_s, 2))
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
    check_group_state(script)


def check_longest_burst(script: Script) -> None:
    """A member's uplink belongs to its round even if later rounds have started by then."""
    group = draw_membership(script).group
    schedule = structs.replace(
        group.schedule, phase_ms=CYCLE_MS - TIME_UNIT_MS, slot_spreading_factor=12, members_per_slot=1
    )
    send_membership(script, Membership(structs.replace(group, schedule=schedule), MAX_MEMBER_COUNT - 1))
    for delay_ms in range(0, CYCLE_MS, 10_000):
        script.run_command(f"burst {1000 * script.now + delay_ms}")


def check_slot_lengths(script: Script) -> None:
    """A slot's length depends on its spreading factor, and on whether the group is compact."""
    for spreading_factor, is_compact in product(BURST_SLOT_DURATIONS_MS, (False, True)):
        group = draw_membership(script, is_compact=is_compact).group
        schedule = structs.replace(group.schedule, slot_spreading_factor=spreading_factor)
        send_membership(script, Membership(structs.replace(group, schedule=schedule), 9))


def check_compact_reports(script: Script) -> None:
    """A compact group's member sends at most 13 bytes, unless it has escaped or has no valid time."""
    Member(script, is_compact=True)
    script.check_reports(80)
    script.send_fence(script.draw_fence())
    for position in (CENTER, add_points(CENTER, (5000, 0)), CENTER):
        script.check_reports(8, position)
    script.has_valid_time = False
    script.check_reports(2)


def check_low_priority(script: Script) -> None:
    """In a compact group, a report that only continues a group transfer is late and has low power."""
    member = Member(script, is_compact=True)
    script.send_fence(script.draw_fence())
    script.check_reports(SETTLING_REPORT_COUNT)
    finished = member.send_message(member.sign_plan(script.plan_fence()))
    member.send_frames([divide(member.sign_plan(script.plan_fence())).build_payload(0)])
    script.check_fixes([CENTER])
    script.check_state(add_points(CENTER, (5000, 0)))
    member.send_frames([build_prompt_payload(finished.message_id, member.bit)])
    for payload in script.list_payloads(script.plan_fence(), PollHint(None, 2)):
        script.send_payloads([payload])
        check_group_state(script)
    member.send_frames([divide(member.sign_plan(script.plan_fence())).build_payload(0)])
    for _ in range(MAX_CREDIT + 4):
        check_group_state(script)


def check_credit_in_new_group(script: Script) -> None:
    """A new membership leaves the credit as it is."""
    for _ in range(2):
        member = Member(script)
        member.send_frames([divide(member.sign_plan(script.plan_fence())).build_payload(0)] * MAX_CREDIT)


def check_announcement(script: Script) -> None:
    """Without a membership, the capabilities stay pending after a boot until a membership command."""
    script.check_reports(ANNOUNCEMENT_REPORT_COUNT + 2)
    script.restart()
    Member(script)
    script.check_reports(SETTLING_REPORT_COUNT)
    script.restart()
    script.check_reports(SETTLING_REPORT_COUNT)


def check_repeated_membership(script: Script) -> None:
    """Each applied membership command makes the condition count as changed."""
    member = Member(script)
    for max_bytes in (11, 51):
        script.check_reports(SETTLING_REPORT_COUNT)
        script.send_command(SetMembership(member.membership))
        script.check_reports(8, CENTER, max_bytes)


def check_dispersal(script: Script) -> None:
    """After a failed message or a fragment without credit, idle reports use the member's own round."""

    def send_malformed_message(hint: PollHint = NO_HINT) -> None:
        member.send_frames([encode_group_frame(GroupFrame(1, 1, 0, hint, 0, bytes(4)))])

    member = Member(script)
    for interval_s in HINT_INTERVALS_S:
        send_malformed_message(PollHint(interval_s))
        for _ in range(DISPERSED_REPORT_COUNT + 1):
            check_group_state(script)
    send_malformed_message()
    script.send_fence(script.draw_fence())
    for _ in range(3):
        check_group_state(script)
    send_malformed_message()
    member = Member(script)
    for message_id in range(MAX_CREDIT + 4):
        member.send_frames([encode_group_frame(GroupFrame(message_id, 3, 0, NO_HINT, 0, b"x"))])


def check_end_of_session_period(script: Script) -> None:
    """The frame counters restart with each session period."""
    member = Member(script)
    script.send_payloads(script.list_payloads(script.plan_fence())[:1])
    round_index = 1000 * script.now // ROUND_MS
    round_index += -(round_index + member.group.address) % SESSION_PERIOD_ROUNDS
    for distance in range(-2, 2):
        script.run_command(f"burst {member.group.schedule.get_start_ms(round_index + distance)}")


def check_bursts_with_timed_hint(script: Script) -> None:
    """A member that reports in bursts ignores the next uplink of a timed hint."""
    Member(script)
    for payload in script.list_payloads(plan_due_notice(0), PollHint(60, 2, next_uplink_s=200)) * 4:
        script.advance_time(70)
        script.run_command(f"downlink {payload.hex()}")
        check_group_state(script)


CASES = [
    check_membership,
    check_invalid_memberships,
    check_membership_during_transfers,
    check_heard_flag,
    check_bursts,
    check_longest_burst,
    check_slot_lengths,
    check_compact_reports,
    check_low_priority,
    check_credit_in_new_group,
    check_announcement,
    check_repeated_membership,
    check_dispersal,
    check_end_of_session_period,
    check_bursts_with_timed_hint,
]
