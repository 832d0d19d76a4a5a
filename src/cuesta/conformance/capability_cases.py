"""Test cases for protocol 2. A case's docstring is the rule that a failure reports."""

from dataclasses import replace
from functools import partial

from cuesta.conformance.script import CENTER, Script, cut_fence
from cuesta.protocol.fence import NO_FENCE, Fence, add_points
from cuesta.protocol.fragment import (
    NO_HINT,
    Fragment,
    PollHint,
    Transfer,
    encode_fragment,
    plan_due_notice,
    plan_move_list,
    plan_transfer,
)
from cuesta.protocol.move_list import MoveList
from cuesta.protocol.slots import SLOT_DURATIONS_MS
from cuesta.protocol.tags import compute_move_list_checksum


def check_stored_plan(script: Script) -> None:
    """A collar stores as many moves as it announces, refuses one more, and activates each at its time."""
    fences = [script.draw_fence(4) for _ in range(3)]
    script.send_fence(fences[0])
    for index in range(script.capabilities.plan_size + 1):
        script.send_moves(script.create_move(fences[index % 3], 600 * (index + 1)))
    script.restart()
    for max_bytes in (51, 40, 35, 30, 25, 242) * 4:
        script.send_payloads(script.list_payloads(plan_due_notice(1)), max_bytes)
        script.check_state(CENTER, max_bytes)
    for duration_s in (599, 1, 599, 1, 1800, 100_000):
        script.advance_time(duration_s)
        script.check_state()


def check_move_lists(script: Script) -> None:
    """One body carries several moves, whose fences may refer to the library and to each other."""
    script.send_fence(held := script.draw_fence())
    new = script.draw_fence(3, radius=20)
    for fences, delays_s in [
        ((new, new, NO_FENCE, held), (100, 200, 300, 450)),
        ((held, cut_fence(held, 5), cut_fence(held, 5)), (None, 100, 200)),
        ((held, new, held), (-200, -100, 100)),
    ]:
        moves = []
        for fence, delay_s in zip(fences, delays_s, strict=True):
            moves.append(script.create_move(fence, delay_s))
            script.version += 40 * (delay_s == -200)
        script.send_moves(*moves)
        for _ in range(10):
            script.advance_time(50)
            script.check_state()


def check_refused_move_lists(script: Script) -> None:
    """A move list is accepted whole or not at all, and its checksum covers every move and the due flag."""
    held, missing = script.draw_fence(4), script.draw_fence(4)
    script.send_fence(held, 150)
    first, second = script.create_move(held, 100), script.create_move(held, 200)
    for other in (
        replace(second, fence=missing),
        replace(second, version=first.version),
        replace(first, version=9),
    ):
        script.send_plan(plan_move_list(MoveList((first, other)), held_fences=(held, missing)))
    checksum = partial(compute_move_list_checksum, moves=(first, second), is_first_due=False)
    for forged in (
        MoveList((first,)),
        MoveList((first, second), is_first_due=True),
        MoveList((first, replace(second, fence=NO_FENCE))),
        MoveList((first, replace(second, previous_fingerprint=held.fingerprint))),
    ):
        script.send_plan(plan_move_list(forged, held_fences=(held,))._replace(compute_checksum=checksum))
    script.check_reports(1)


def check_plan_edits(script: Script) -> None:
    """A higher version replaces the stored moves from its own time on. A fence body replaces all of them."""
    fences = [script.draw_fence(4) for _ in range(4)]
    for fence in fences:
        script.send_fence(fence)
    for delay_s, is_move_list in [*((item, True) for item in (None, 50, 200, 201, 400)), (250, False)]:
        moves = [script.create_move(fence, 100 * index) for index, fence in enumerate(fences[1:], 1)]
        script.send_moves(*moves)
        if is_move_list:
            script.send_moves(script.create_move(fences[0], delay_s))
        else:
            script.send_fence(fences[0], delay_s)
        script.send_moves(*moves[1:])
        for _ in range(8):
            script.advance_time(50)
            script.check_state()


def check_ambiguous_reference(script: Script) -> None:
    """A reference that several fences match means the most recently accepted one."""
    fences: dict[int, Fence] = {}
    while (
        fence := script.draw_fence(3, radius=12)
    ).fingerprint & 0xFFFF not in fences or fence in fences.values():
        fences[fence.fingerprint & 0xFFFF] = fence
    other = fences[fence.fingerprint & 0xFFFF]
    for older, newer in ((fence, other), (other, fence)):
        script.send_fence(older)
        script.send_fence(newer)
        for item in (older, newer):
            script.send_plan(plan_move_list(MoveList((script.create_move(item),)), held_fences=(item,)))
        moves = tuple(map(script.create_move, (older, newer, newer), (-3, -2, -1)))
        script.send_plan(plan_move_list(MoveList(moves)))


def check_due_moves(script: Script) -> None:
    """The due flag and a valid due notice activate a move whatever the collar's clock says."""
    script.send_fence(fence := script.draw_fence(4))
    for script.has_valid_time in (False, True):
        script.check_reports(1)
        script.send_moves(script.create_move(script.draw_fence(), 50), is_first_due=True)
        moves = [script.create_move(fence, 100 * index) for index in range(1, 5)]
        script.send_moves(*moves[: script.capabilities.plan_size + 1], is_first_due=True)
        notice = plan_due_notice(moves[min(2, script.capabilities.plan_size)].version)
        script.send_payloads([notice.build_payload(bytes(16), script.dev_eui, 0)])
        script.send_plan(notice._replace(compute_checksum=plan_due_notice(1).compute_checksum))
        script.send_payloads([script.list_payloads(notice)[0] + b"\0"])
        script.send_plan(notice)
        script.send_plan(plan_due_notice(script.version + 1))


def check_short_reports(script: Script) -> None:
    """Reports are full, tagged or short as specified, and only a contained animal's position is relative."""
    script.check_reports(6)
    origin = add_points(CENTER, (0, -20))
    corners = (0, 0), (9, -4000), (4000, -4000), (4000, 4000), (-4000, 4000), (-4000, -4000), (-9, -4000)
    script.send_fence(fence := Fence((tuple(add_points(origin, corner) for corner in corners),)))
    script.send_fence(fence, 9000)
    for offset in ((2047, -2048), (-2048, 2047), (2048, 5), (5, 2048), (-2049, 5), (500, -2049), (0, -100)):
        script.check_reports(7, add_points(origin, offset))
    script.check_reports(6, None)
    script.send_fence(fence)
    script.restart()
    script.check_reports(9)
    for script.has_valid_time in (False, True):
        script.check_reports(3, CENTER, 11)
    script.send_fence(fence)
    script.check_reports(11, CENTER, 11)
    script.check_reports(2)


def check_timed_hints(script: Script) -> None:
    """A timed hint sets the exact time of one uplink."""
    for hint in (
        PollHint(None, 2, 17),
        PollHint(60, 1, 1500),
        PollHint(None, 8, None, True),
        PollHint(60, 4, 9, True),
    ):
        for payload in script.list_payloads(plan_transfer(script.create_move(script.draw_fence(24))), hint):
            script.send_payloads([payload])
            script.check_reports(8)
        script.run_command(f"downlink {payload.hex()}")
        script.restart()
        script.check_state()


def check_transmit_power(script: Script) -> None:
    """A low-power hint applies to the idle reports among the next 12, unless the animal has escaped."""
    outside = add_points(CENTER, (5000, 0))
    for acknowledgement_count, max_bytes in ((1, 51), (4, 11)):
        hint = PollHint(None, acknowledgement_count, lowers_power=True)
        for fence, delay_s in ((NO_FENCE, None), (script.draw_fence(4), None), (script.draw_fence(4), 2000)):
            payloads = script.list_payloads(plan_transfer(script.create_move(fence, delay_s)), hint)
            script.send_payloads(payloads, max_bytes)
            for position in (outside, CENTER, outside, None) * 3:
                script.check_reports(1, position, max_bytes)
    for payload in (payloads[0], script.list_payloads(plan_due_notice(1))[0], payloads[0]):
        script.send_payloads([payload])
        script.advance_time(10_000)
        script.check_reports(5)
    script.restart()
    script.check_reports(1)
    script.send_payloads(script.list_payloads(plan_due_notice(script.version + 1), hint))
    script.check_reports(5)


def check_downlink_size(script: Script) -> None:
    """A fragment of the announced size is accepted, and a larger one is ignored."""
    limit = script.capabilities.max_downlink_bytes
    for size in (limit + 1, limit):
        script.send_payloads([encode_fragment(Fragment(Transfer(1, False, 2), 0, NO_HINT, bytes(size - 4)))])
    script.send_plan(
        plan_transfer(script.create_move(script.draw_fence()), is_raw=True, max_payload_bytes=limit)
    )


def check_slots(script: Script) -> None:
    """A slotted uplink starts on its spreading factor's grid, and only with valid time."""
    for script.has_valid_time in (True, False):
        script.advance_time(1)
        for spreading_factor, duration_ms in SLOT_DURATIONS_MS.items():
            boundary_ms = (1000 * script.now // duration_ms + 100) * duration_ms
            for offset_ms in (-1, 0, 1):
                script.run_command(f"slot {spreading_factor} {boundary_ms + offset_ms}")


CASES = [
    check_stored_plan,
    check_move_lists,
    check_refused_move_lists,
    check_plan_edits,
    check_ambiguous_reference,
    check_due_moves,
    check_short_reports,
    check_timed_hints,
    check_transmit_power,
    check_downlink_size,
    check_slots,
]
