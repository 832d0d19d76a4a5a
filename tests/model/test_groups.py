"""The promises hold for a member that is wrong about its group."""

from cuesta.checker.model.operations import CreateHerd, MergeHerds, SaveEdit
from tests.model import steps
from tests.model.backend import start_backend
from tests.model.devices import COLLAR_NAMES
from tests.model.steps import Converge, Operate

MEMBERS = COLLAR_NAMES[:5]
SET_UP = [
    steps.InstallFirmware(MEMBERS, "protocol 3"),
    Operate(MergeHerds("merge", "cows", ("heifers",))),
    Operate(SaveEdit("first", "cows", shape="A")),
    steps.FormGroups(),
]
MOVE = Operate(SaveEdit("move", "cows", shape="E"))  # Its fence needs several fragments.
REDRAW = Operate(SaveEdit("redraw", "cows", shape="F"))


def list_steps_out_of_coverage(*member_steps):
    """Collar c0 misses `member_steps`, and returns while its former group receives a move."""
    return [steps.SetCoverage(("c0",)), *member_steps, steps.FormGroups(), MOVE, steps.SetCoverage()]


SEQUENCES = {
    "penned": list_steps_out_of_coverage(Operate(SaveEdit("pen", dev_euis=("c0",), shape="F"))),
    "regrouped": list_steps_out_of_coverage(
        Operate(CreateHerd("split", "bulls", ("c0",))), Operate(SaveEdit("other", "bulls", shape="F"))
    ),
    "transferred": list_steps_out_of_coverage(steps.TransferCollar("sale", "c0", "cows", True)),
    "wiped": list_steps_out_of_coverage(steps.EraseStorage("c0")),
    "redraw between group and unicast fragments": [
        MOVE,
        steps.ExchangeFrames(MEMBERS, 1, 0.3),
        REDRAW,
        steps.ExchangeFrames(MEMBERS, 2, 0.3),
    ],
    "second owner repeats the superseded move": [
        MOVE,
        steps.ExchangeFrames(MEMBERS, 1),
        REDRAW,
        steps.ExchangeFrames(MEMBERS, 1),
        *(steps.RepeatDownlinks(name, age=3, count=2) for name in MEMBERS),
    ],
    "restore": [steps.WriteBackup(), MOVE, Converge(), steps.RestoreBackup(), steps.FormGroups(), REDRAW],
}


async def test_members_follow_the_model_through_changes_of_their_group(tmp_path):
    async with start_backend(tmp_path) as backend:
        results = {
            name: await backend.run_steps([*SET_UP, *sequence, Converge()])
            for name, sequence in SEQUENCES.items()
        }
    assert {name: result.format_failure() for name, result in results.items() if result.error} == {}
    assert [name for name, result in results.items() if not result.counts["group fragments"]] == []
