"""A collar keeps what a restore has lost until a farmer is told, whatever the backup says of it."""

from cuesta.checker.model.operations import (
    CancelEdit,
    CollarEntry,
    RegisterCollars,
    ReplacePlan,
    RetireCollar,
    SaveEdit,
)
from tests.model import steps
from tests.model.backend import start_backend
from tests.model.generator import RestoreStepGenerator
from tests.model.steps import AdvanceTime, Converge, Operate, RestoreBackup, WriteBackup

PLAN = [
    Operate(SaveEdit("first", "cows", shape="A")),
    Operate(SaveEdit("move", "cows", shape="B", activate_at_s=200_000)),
]
LOST_EDIT = [
    WriteBackup(),
    Operate(SaveEdit("lost", "cows", shape="D", scheduled_moves="cancel")),
    Converge(),
    steps.RunPeriodicTasks(2500),  # No unsaved contact shows the lost version to the restored database.
]
CANCELLATION = Operate(CancelEdit("cancel", "move"))
LONG_PLAN = [
    *PLAN,
    Operate(ReplacePlan("plan", "cows", tuple((9000 * index, "BC"[index % 2]) for index in range(1, 41)))),
    Operate(SaveEdit("pen", dev_euis=("c1",), shape="A", until_s=600)),
    *(Converge(), AdvanceTime(600), Converge(), *LOST_EDIT, RestoreBackup(), Converge()),
]
TRANSFER = steps.TransferCollar("transfer", "c1", "spares", confirm_fence_removal=True)
EXCHANGE = steps.ExchangeFrames(("c0", "c1", "c2"), 10)
SILENCE = [steps.SetCoverage(("c0", "c1", "c2")), RestoreBackup(), AdvanceTime(3600)]
SEQUENCES = {
    "spares": [AdvanceTime(1800), WriteBackup(), RestoreBackup()],
    "old backup": [*PLAN, Converge(), *LOST_EDIT, AdvanceTime(3600), RestoreBackup(), CANCELLATION],
    "no receipt in the backup": [*PLAN, *LOST_EDIT, RestoreBackup(), CANCELLATION],
    "long plan": [*LONG_PLAN, AdvanceTime(18_000), Converge(), AdvanceTime(320_000)],
    "storage loss in a long plan": [*LONG_PLAN, AdvanceTime(18_000), Converge(), steps.EraseStorage("c1")],
    "confirmed fence removal": [*PLAN, Converge(), *LOST_EDIT, RestoreBackup(), Converge(), TRANSFER],
    "confirmed removal of an undelivered fence": [
        Operate(SaveEdit("first", "cows", shape="A", activate_at_s=1800)),
        *(*LOST_EDIT, AdvanceTime(3600), RestoreBackup(), TRANSFER),
    ],
    "removal from a reused collar": [
        *(*PLAN, Converge(), *LOST_EDIT, RestoreBackup(), Converge(), Operate(RetireCollar("retire", "c1"))),
        Operate(RegisterCollars("reuse", (CollarEntry("c1", "spares", "17"),))),
    ],
    "transfer that states no removal": [*LOST_EDIT, RestoreBackup(), Converge(), TRANSFER],
    "silent with a lost fence": [*PLAN, Converge(), *LOST_EDIT, *SILENCE, CANCELLATION, steps.SetCoverage()],
    "silent without a lost fence": [
        *PLAN,
        Converge(),
        WriteBackup(),
        *SILENCE,
        CANCELLATION,
        steps.SetCoverage(),
    ],
}


async def test_no_collar_gets_the_plan_of_a_backup_unannounced(tmp_path):
    async with start_backend(tmp_path) as backend:
        results = {
            name: await backend.run_steps([*sequence, EXCHANGE, Converge()])
            for name, sequence in SEQUENCES.items()
        }
    assert {name: str(result.error) for name, result in results.items() if result.error} == {}


async def test_random_sequences_with_repeated_restores_follow_the_model(tmp_path):
    async with start_backend(tmp_path) as backend:
        counts = await backend.run_seeds(range(3), 70, 60, RestoreStepGenerator)
    assert counts["failures"] == 0
    assert counts["RestoreBackup"] > 5
