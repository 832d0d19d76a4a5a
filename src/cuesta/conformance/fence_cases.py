"""Test cases for every collar. A case's docstring is the rule that a failure reports."""

from dataclasses import replace
from functools import partial
from itertools import product

from cuesta.conformance.script import CENTER, Script, create_rectangle, cut_fence
from cuesta.protocol.bits import BitWriter
from cuesta.protocol.collar import TRANSFER_TIMEOUT_S
from cuesta.protocol.fence import HALF_TURN, MAX_VERSION, NO_FENCE, Fence, add_points
from cuesta.protocol.fragment import (
    HINT_ACKNOWLEDGEMENT_COUNTS,
    HINT_INTERVALS_S,
    NO_HINT,
    Fragment,
    PollHint,
    Transfer,
    encode_fragment,
    plan_transfer,
    split_body,
)
from cuesta.protocol.tags import compute_checksum

_OUTSIDE = add_points(CENTER, (5000, 0))


def check_encodings(script: Script) -> None:
    """Raw, compact and delta bodies decode exactly, in any fragment order and at every size of version."""
    zones = [create_rectangle(20 * index, 0, 20 * index + 9, 9)[:3] for index in range(9)]
    for script.version in (0, 2**13 - 4, 2**20 - 4, MAX_VERSION - 20):
        for fence in (
            script.draw_fence(),
            script.draw_fence(radius=2_000_000, center=(-HALF_TURN, -6_000_000)),
            Fence((script.draw_fence(5).rings[0], *zones)),
        ):
            for is_raw in (True, False):
                payloads = script.list_payloads(plan_transfer(script.create_move(fence), is_raw=is_raw))
                script.send_payloads([payloads[-1], *reversed(payloads)])
            for corner_index in (0, 2, -1):
                script.send_fence(cut_fence(fence, corner_index), base=fence)
            script.send_fence(NO_FENCE)


def check_checksums(script: Script) -> None:
    """A fence, a delta, a removal and a scheduled move each need a valid checksum."""
    script.send_fence(base := script.draw_fence(4))
    for fence, delay_s in product((script.draw_fence(5), base, NO_FENCE), (None, 600)):
        move = script.create_move(fence, delay_s)
        plan = plan_transfer(move, held_fences=(base,))
        [payload] = script.list_payloads(plan)
        script.send_payloads(
            (int.from_bytes(payload) ^ 1 << bit).to_bytes(len(payload)) for bit in (0, 8, 16, 31)
        )
        script.send_payloads([plan.build_payload(script.key, "00" * 8, 0)])
        script.send_payloads([plan.build_payload(bytes(16), script.dev_eui, 0)])
        for other in (replace(move, version=move.version + 1), replace(move, activate_at=script.now + 9)):
            script.send_plan(plan._replace(compute_checksum=partial(compute_checksum, assignment=other)))
        if fence.rings:  # A refused fence must not have entered the library.
            script.send_fence(fence, base=fence)


def check_malformed_messages(script: Script) -> None:
    """A malformed fragment is ignored. A body with missing or extra bits fails."""
    plan = plan_transfer(script.create_move(Fence((create_rectangle(0, 0, 9, 9),))), is_raw=True)
    [payload] = script.list_payloads(plan)
    script.send_payloads(payload[:length] for length in range(len(payload)))
    script.send_payloads([encode_fragment(Fragment(Transfer(1, True, 2), 2, NO_HINT, b"data"))])
    for encoded in (plan.encoded + b"\0", plan.encoded[:-1] + bytes([plan.encoded[-1] | 1])):
        script.send_plan(split_body(1, encoded, plan.compute_checksum, is_raw=True))
    script.send_plan(plan)


def check_delta_ranges(script: Script) -> None:
    """A copy that passes the end of the base, or the fence's corner count, fails."""
    ring = create_rectangle(-50, -50, 50, 50)
    script.send_fence(base := Fence((ring,)))
    # The checksums are of what clamping, wrapping and reading zeroed memory would produce.
    for start, length, corners in [
        (0, 4, ring[:3]),
        (1, 4, ring[1:]),
        (2, 3, (*ring[2:], ring[0])),
        (2, 3, (*ring[2:], ring[3])),
        (2, 3, (*ring[2:], (0, 0))),
        (1, 3, ring[1:]),
    ]:
        writer = BitWriter()
        for field in ((0b10_0001, 6), (0, 5), (base.fingerprint, 32), (1, 11), (start, 5), (length - 1, 5)):
            writer.write(*field)
        move = script.create_move(Fence((corners,)))
        script.send_plan(
            split_body(move.version, writer.to_bytes(), partial(compute_checksum, assignment=move))
        )


def check_version_order(script: Script) -> None:
    """Fragments of different transfers are never combined, and no version replaces a higher one."""
    fences = script.draw_fence(), script.draw_fence()
    old, new = (
        script.list_payloads(plan_transfer(script.create_move(fence)), PollHint(interval_s))
        for fence, interval_s in zip(fences, (60, 120), strict=True)
    )
    script.send_payloads([old[0], new[1], old[1], old[0], new[0], *old, *new])
    move = script.create_move(fences[0])
    plans = plan_transfer(move), plan_transfer(move, max_payload_bytes=36), plan_transfer(move, is_raw=True)
    two, three, raw = map(script.list_payloads, plans)
    raw_two = script.list_payloads(plans[0]._replace(transfer=Transfer(move.version, True, 2)))
    script.send_payloads([two[0], three[1], raw[2], two[1], raw_two[0], new[0], *three])
    payloads = script.list_payloads(plan_transfer(script.create_move(fences[1])))
    script.send_payloads([payloads[0][:-1], *payloads])


def check_containment(script: Script) -> None:
    """The even-odd test is exact at edges and corners, in exclusion zones and across the antimeridian."""
    for center, radius in ((CENTER, 400), ((-HALF_TURN, 0), 400), ((9_000_000, -100), 3_000_000)):
        zones = (
            create_rectangle(x, -radius // 8, x + radius // 8, radius // 8, center) for x in (-radius // 4, 9)
        )
        fence = Fence((script.draw_fence(24, radius, center).rings[0], *zones))
        script.send_fence(fence)
        steps = range(-3 * radius // 2, 3 * radius // 2, radius // 6)
        script.check_fixes(add_points(center, (x, y)) for x in steps for y in steps)
        neighbours = [(x, y) for x in (-1, 0, 1) for y in (-1, 0, 1)]
        script.check_fixes(add_points(corner, offset) for corner in fence.corners for offset in neighbours)


def check_entry_and_escape(script: Script) -> None:
    """Only an animal that has entered can escape. That state survives a reboot and a reissue of the fence."""
    first, second = script.draw_fence(), script.draw_fence()
    for fence in (first, first, second, NO_FENCE, second):
        script.send_fence(fence)
        script.check_fixes([_OUTSIDE, None, CENTER, _OUTSIDE, None, _OUTSIDE, CENTER, _OUTSIDE])
        script.restart()
        script.check_state(_OUTSIDE)


def check_scheduled_moves(script: Script) -> None:
    """A move activates at its time or as soon after as possible, unless a higher version has replaced it."""
    for script.now in (1_800_000_000, 2**31 - 50):
        script.send_fence(script.draw_fence(), 100)
        script.restart()
        for duration_s in (99, 1):
            script.advance_time(duration_s)
            script.check_state()
    for delay_s in (None, -500, 0, 50, 100, 200):
        payloads = script.list_payloads(plan_transfer(script.create_move(script.draw_fence(), 100)))
        script.send_payloads(payloads)
        script.send_fence(script.draw_fence(), delay_s)
        script.send_payloads(payloads)
        for duration_s in (60, 60, 100_000):
            script.advance_time(duration_s)
            script.check_state()


def check_unset_clock(script: Script) -> None:
    """Without valid time a collar accepts an immediate fence, and activates no scheduled move."""
    script.send_fence(script.draw_fence(), 100)
    script.has_valid_time = False
    script.check_reports(2)
    script.send_fence(script.draw_fence())
    script.send_fence(script.draw_fence(), -10_000)
    script.check_reports(2)
    script.has_valid_time = True
    script.check_reports(1)
    script.now -= 100_000  # A clock that steps back undoes nothing, and moves no timer.
    script.check_reports(7)


def check_power_and_storage_loss(script: Script) -> None:
    """A reboot loses only RAM. After a loss of flash, no version below the highest activated is accepted."""
    fences = [script.draw_fence() for _ in range(4)]
    moves = [script.create_move(*arguments) for arguments in zip(fences, (None, 10, 900, None), strict=True)]
    first, second, stored, last = (script.list_payloads(plan_transfer(move)) for move in moves)
    script.send_payloads([*first, *second])
    script.advance_time(10)
    script.send_payloads([*stored, last[0]])
    script.restart()
    script.send_payloads([last[1]])
    probe = encode_fragment(Fragment(Transfer(moves[1].version, True, 8), 0, NO_HINT, b"\0"))
    script.send_payloads([probe])
    script.restart("erase")
    script.send_payloads([*first, probe, *second])
    challenge = encode_fragment(Fragment(Transfer(MAX_VERSION, True, 1), 0, NO_HINT, b"\x80" + bytes(4)))
    script.send_payloads([challenge])
    script.send_fence(fences[0], base=fences[0])


def check_transfer_timeout(script: Script) -> None:
    """A partial transfer is discarded 12 hours after its last fragment, by the timer. A failure remains."""
    payloads = script.list_payloads(plan_transfer(script.create_move(script.draw_fence()), is_raw=True))
    for payload in payloads[:2]:
        script.send_payloads([payload])
        script.advance_time(TRANSFER_TIMEOUT_S - 1)
        script.check_state()
    script.advance_time(1)
    script.check_state()
    script.send_payloads(payloads[:1])
    if script.is_protocol_2:
        script.now += TRANSFER_TIMEOUT_S
    script.check_reports(1)
    script.send_payloads([*payloads[1:-1], payloads[-1][:-1]])
    script.advance_time(TRANSFER_TIMEOUT_S + 1)
    script.check_state()


def check_library(script: Script) -> None:
    """The library holds the most recently accepted distinct fences, and survives a reboot."""
    fences = [script.draw_fence(6) for _ in range(script.capabilities.library_size + 1)]
    for fence in (*fences[:-1], NO_FENCE, fences[0], fences[0]):
        script.send_fence(fence)
    script.send_fence(fences[-1], 1000)
    script.restart()
    script.send_fence(cut_fence(fences[2], 1), base=fences[2])
    for fence in fences:
        script.send_fence(fence, base=fence)


def check_hints(script: Script) -> None:
    """A hint sets the report interval and the number of acknowledgements, also from a repeated fragment."""
    hints = [PollHint(*fields) for fields in product(HINT_INTERVALS_S, HINT_ACKNOWLEDGEMENT_COUNTS)]
    for hint in hints:
        plan = plan_transfer(script.create_move(script.draw_fence()))
        for payloads in (
            script.list_payloads(plan, hint),
            script.list_payloads(plan, script.random.choice(hints)),
        ):
            script.send_payloads(payloads)
            script.check_reports(hint.acknowledgement_count)


def check_small_uplinks(script: Script) -> None:
    """Where a whole report does not fit, sections are sent in the specified order."""
    for script.version, max_bytes in zip(
        (0, 100, 200, 2**13, 2**20, 2**21), (11, 15, 20, 11, 11, 26), strict=True
    ):
        for delay_s, base in ((None, ()), (1000, ()), (None, (script.draw_fence(),))):
            move = script.create_move(base[0] if base else script.draw_fence(), delay_s)
            script.send_payloads(script.list_payloads(plan_transfer(move, held_fences=base)), max_bytes)
            script.check_reports(7, CENTER, max_bytes)


CASES = [
    check_encodings,
    check_checksums,
    check_malformed_messages,
    check_delta_ranges,
    check_version_order,
    check_containment,
    check_entry_and_escape,
    check_scheduled_moves,
    check_unset_clock,
    check_power_and_storage_loss,
    check_transfer_timeout,
    check_library,
    check_hints,
    check_small_uplinks,
]
