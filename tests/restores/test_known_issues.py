import msgspec

from cuesta.checker.model.operations import SaveEdit
from tests.model import steps
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations, mark_open_bug
from tests.restores.sequences import Restore, replay_steps


@mark_open_bug()
async def test_escape_with_a_lost_report_after_a_restore_has_one_event(tmp_path):
    """docs/reference/time.md#escapes: each escape has one event.

    The model accepts a further event here if its escape is uncertain, so this test reads the model's count.
    """
    report = steps.ExchangeFrames(("c0",), 1)
    sequence = [
        steps.Operate(SaveEdit("fence", "cows", shape="A")),
        steps.Converge(),
        steps.WriteBackup(),
        steps.AdvanceTime(3600),
        steps.EscapeFence("c0", returns=False, is_delayed=False),
        steps.RunPeriodicTasks(2500),  # A contact written after the restore would bring back the order.
        *([] if IS_CONTROL else [Restore([("empty", 0)])]),
        *(report, steps.SetCoverage(("c0",)), report, steps.SetCoverage(), report),
    ]
    result = await replay_steps(tmp_path, msgspec.json.Encoder().encode_lines(sequence).decode())
    assert result.error is None, result.format_failure()
    has_further_event = result.counts["reports of an escape with a further event"] > 0
    assert_no_violations(["two events for one escape"] if has_further_event else [])
