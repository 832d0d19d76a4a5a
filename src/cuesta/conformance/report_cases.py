"""Test cases for the reports of protocol 3. A case's docstring is the rule that a failure reports."""

from cuesta.conformance.command_cases import SETTLING_REPORT_COUNT
from cuesta.conformance.script import CENTER, Script, create_rectangle
from cuesta.protocol.fence import NO_FENCE, Fence, add_points
from cuesta.protocol.fragment import PollHint, plan_due_notice, plan_transfer
from cuesta.protocol.v3.collar import MOTIONLESS_LIMIT_S, PULSE_LIMIT, PULSE_PERIOD_S
from cuesta.protocol.v3.report import ESCAPE_COUNT_MODULUS, SEQUENCE_COUNT
from cuesta.protocol.v3.reporter import MAX_UNTAGGED_DURATION_S, REFRESH_INTERVAL_S

_PADDOCK = Fence((create_rectangle(-100, -100, 100, 100),))
_OUTSIDE = add_points(CENTER, (500, 0))


def check_epochs(script: Script) -> None:
    """Each boot starts an epoch, and the epoch field has the report counter's high bits."""
    for restart_command in ("reboot", "erase") * 18:
        script.check_reports(2)
        script.restart(restart_command)


def check_end_of_sequence(script: Script) -> None:
    """The report after sequence 4,095 starts an epoch."""
    script.send_fence(_PADDOCK)
    for _ in range(15):
        script.restart()
    for _ in range(SEQUENCE_COUNT + 5):
        script.run_command(f"report 51 50 {CENTER[0]} {CENTER[1]}")
    script.restart()
    script.check_state()


def check_escape_count(script: Script) -> None:
    """The escape count is odd from an escape until the animal is contained or released."""
    script.send_fence(_PADDOCK)
    for position in (_OUTSIDE, CENTER, _OUTSIDE, None, _OUTSIDE, CENTER, _OUTSIDE):
        script.check_reports(1, position)
    script.restart()
    script.check_reports(1, _OUTSIDE)
    script.send_fence(Fence((create_rectangle(900, 900, 990, 990),)))
    script.check_reports(1)
    script.restart("erase")
    script.check_reports(1)
    script.send_fence(NO_FENCE)
    script.send_fence(_PADDOCK)
    for _ in range(ESCAPE_COUNT_MODULUS // 6):
        script.check_fixes([CENTER, _OUTSIDE] * 3)
        script.check_state(script.random.choice([CENTER, _OUTSIDE]), script.random.choice([11, 51]))


def check_pulse_limit(script: Script) -> None:
    """The pulse limit withholds all stimuli until the pulse period ends. A reboot restarts that period."""
    pulses = ["pulse"] * (PULSE_LIMIT - 2)
    for interruption in (None, None, "reboot", "erase"):
        for stimuli in (["cue"], pulses, ["pulse"], ["cue"], ["pulse"], ["pulse"], ["cue"]):
            script.advance_time(100)
            for stimulus in stimuli:
                script.run_command(f"stimulus {stimulus}")
            script.check_state()
        if interruption:
            script.restart(interruption)
        for duration_s in (PULSE_PERIOD_S - 501, 1, 499, 1):
            script.advance_time(duration_s)
            script.run_command("stimulus cue")
            script.check_state()


def check_motionless_flag(script: Script) -> None:
    """A collar is motionless from the motionless limit until it senses movement."""
    script.send_fence(_PADDOCK)
    script.advance_time(1)
    for motion in ("still", "moving", "still", "still"):
        script.run_command(f"motion {motion}")
        for duration_s in (MOTIONLESS_LIMIT_S - 1, 1):
            script.advance_time(duration_s)
            script.check_state()


def check_refreshes(script: Script) -> None:
    """Each refresh repeats some fields in turn, and a changed cue count waits for it."""
    script.send_fence(_PADDOCK)
    script.send_fence(_PADDOCK, delay_s=1_000_000)
    for max_bytes in (51, 11):
        script.check_reports(SETTLING_REPORT_COUNT)
        for index in range(10):
            if index % 3 == 0:
                script.run_command("stimulus cue")
            for duration_s in (REFRESH_INTERVAL_S - 1, 1, *[0] * 14):
                script.advance_time(duration_s)
                script.check_state(CENTER, max_bytes)


def check_small_reports(script: Script) -> None:
    """Below 40 bytes, reports alternate between the pending fields and the position or the enforcement."""
    script.check_reports(6, None, 11)
    script.send_fence(_PADDOCK)
    far_position = add_points(CENTER, (20_000, -20_000))
    for position, report_count in ((CENTER, 70), (_OUTSIDE, 10), (None, 3), (far_position, 10), (CENTER, 16)):
        for _ in range(report_count):
            script.check_state(position, script.random.choice([11, 11, 39]))


def check_wide_briefs(script: Script) -> None:
    """A settled collar without an offset sends a wide brief, unless it has escaped or its area is pending."""
    far_position = add_points(CENTER, (20_000, -20_000))
    for fence in (NO_FENCE, _PADDOCK, Fence((create_rectangle(-3000, -3000, 30_000, 3000),))):
        script.send_fence(fence)
        for position in (_OUTSIDE, None, CENTER, far_position, add_points(CENTER, (20_000, 0))):
            for _ in range(SETTLING_REPORT_COUNT):
                script.check_state(position)


def check_small_wide_briefs(script: Script) -> None:
    """From 13 bytes, a small report can be a wide brief, but not in an escape or with a pending area."""
    far_position = add_points(CENTER, (20_000, -20_000))
    for fence, position in (
        (NO_FENCE, CENTER),
        (NO_FENCE, far_position),
        (_PADDOCK, CENTER),
        (_PADDOCK, _OUTSIDE),
    ):
        if position == CENTER:
            script.send_fence(fence)
            script.check_reports(SETTLING_REPORT_COUNT)
        for max_bytes in (13, 13, 12) * 8:
            script.check_state(position, max_bytes)


def check_repeated_small_receipts(script: Script) -> None:
    """The receipt of a new version is in three small reports in a row, and that of a known one is not."""
    for delay_s in (None, 2000, 100_000):
        script.check_reports(SETTLING_REPORT_COUNT)
        payloads = script.list_payloads(plan_transfer(script.create_move(_PADDOCK, delay_s)))
        for _ in range(2):
            script.send_payloads(payloads, 11)
            for _ in range(4):
                script.check_state(CENTER, 11)
            script.check_reports(8, CENTER, 11)
            script.check_reports(SETTLING_REPORT_COUNT)


def check_details_that_fit(script: Script) -> None:
    """A whole report has each pending detail that still fits, and then earlier receipts."""
    script.version = 1 << 21
    script.send_fence(_PADDOCK)
    script.send_moves(
        *(script.create_move(_PADDOCK, 100_000 + index) for index in range(script.capabilities.plan_size))
    )
    for max_bytes in range(39, 52):
        script.restart()
        script.send_plan(plan_due_notice(1))
        script.check_reports(6, _OUTSIDE, max_bytes)


def check_untagged_reports(script: Script) -> None:
    """Small reports in a transfer give way to an escape, and to a tagged report every 600 s."""
    script.send_fence(_PADDOCK)
    first, *others = script.list_payloads(script.plan_fence(), PollHint(acknowledgement_count=4))
    script.send_payloads([first], 11)
    for duration_s in (MAX_UNTAGGED_DURATION_S - 1, 1, 300, 300, 300, 300):
        script.advance_time(duration_s)
        script.check_state(CENTER, 11)
    script.check_reports(2, _OUTSIDE, 11)
    script.send_payloads(others, 11)
    script.check_reports(8, CENTER, 11)


def check_acknowledgement_without_receipts(script: Script) -> None:
    """A collar that holds no move sends no receipt, and its receipt fields keep their order in the queue."""
    for max_bytes in (11, 51):
        script.restart("erase")
        request = plan_due_notice(0)
        script.send_payloads(script.list_payloads(request, PollHint(acknowledgement_count=1)), max_bytes)
        for delay_s in (None, 100_000):
            (payload,) = script.list_payloads(plan_transfer(script.create_move(_PADDOCK, delay_s)))
            script.run_command(f"downlink {payload.hex()}")
        script.check_reports(24, CENTER, 11)


def check_area_of_unreported_fix(script: Script) -> None:
    """Only the valid fix of a report sets the area."""
    for position in (CENTER, add_points(CENTER, (20_000, -20_000))):
        script.check_fixes([position])
        script.check_reports(12, None, 11)
        script.check_reports(1, position)


CASES = [
    check_epochs,
    check_end_of_sequence,
    check_escape_count,
    check_pulse_limit,
    check_motionless_flag,
    check_refreshes,
    check_small_reports,
    check_wide_briefs,
    check_small_wide_briefs,
    check_repeated_small_receipts,
    check_details_that_fit,
    check_untagged_reports,
    check_acknowledgement_without_receipts,
    check_area_of_unreported_fix,
]
