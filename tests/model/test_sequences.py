"""The backend follows the model through seeded random sequences. `python -m tests.model` runs more."""

from cuesta.checker.model.operations import CancelEdit, ReleaseRanch, ReplacePlan, SaveEdit, UndoRelease
from tests.model import steps
from tests.model.backend import start_backend
from tests.model.cluster_node import start_cluster_node
from tests.model.generator import RegroupingStepGenerator
from tests.model.runner import Sequence, parse_steps
from tests.model.steps import Converge, Operate

FIRST_EDIT = Operate(SaveEdit("first", "cows", shape="A"))
MOVE = Operate(SaveEdit("move", "cows", shape="B", activate_at_s=200_000))
RARE_SEQUENCES = {
    "pen ends after an urgent move was cancelled": [
        Operate(SaveEdit("first", "cows", shape="B")),
        Operate(SaveEdit("pen", dev_euis=("c1",), shape="A", until_s=3600)),
        Operate(SaveEdit("urgent", "cows", shape="E", activate_at_s=9000, urgent=True)),
        *(Operate(CancelEdit("cancel", "urgent")), Converge(), steps.AdvanceTime(3600)),
    ],
    "plan after a restore that loses the collars' capabilities": [
        *(steps.WriteBackup(), FIRST_EDIT, Converge(), steps.RestoreBackup()),
        *(Operate(SaveEdit("again", "cows", shape="A")), MOVE, Converge(), steps.AdvanceTime(200_000)),
    ],
    "storage loss after two moves that the collar has not reported": [
        FIRST_EDIT,
        Operate(ReplacePlan("plan", "cows", ((9000, "B"), (10_800, "C")))),
        Converge(),
        steps.WalkAnimals(("c1",), "A"),
        steps.AdvanceTime(11_000),
        steps.EraseStorage("c1"),
        Converge(),
    ],
    "escape after a rejoin, while the network's clock has stepped back": [
        FIRST_EDIT,
        Converge(),
        steps.StepNetworkClock(-172_800),
        steps.RebootCollar("c1"),
        steps.EscapeFence("c1", returns=False, is_delayed=False),
    ],
    "plan arrives after its first move has become due": [
        *(
            FIRST_EDIT,
            Operate(ReplacePlan("plan", "cows", ((900, "B"), (9000, "C"), (10_800, "D")))),
            Converge(),
        ),
        *(steps.WalkAnimals(("c1",), "A"), Operate(CancelEdit("cancel", "plan.1"))),
        *(steps.LoseDownlink("c1"), steps.AdvanceTime(900), steps.RepeatDownlinks("c1", age=1, count=1)),
    ],
    "road in a straggler's open fence after a prune": [
        steps.SaveHazard("road-A"),
        FIRST_EDIT,
        Converge(),
        steps.WalkAnimals(("c1",), "A"),
        Operate(ReplacePlan("plan", "cows", ((900, "B"), (1800, "C")))),
        Converge(),
        steps.AdvanceTime(1800),
        Converge(),
        steps.AdvanceTime(600),
        steps.PruneHistory(60),
        Converge(),
    ],
    "road in a fence that stays open through a move without a handover": [
        steps.SaveHazard("road-A"),
        FIRST_EDIT,
        Converge(),
        steps.WalkAnimals(("c1",), "A"),
        MOVE,
        Operate(SaveEdit("again", "cows", shape="B", activate_at_s=201_000, handover=False)),
        Converge(),
        steps.AdvanceTime(201_000),
        Converge(),
    ],
    "road on the way to a cancelled move": [
        FIRST_EDIT,
        Operate(SaveEdit("move", "cows", shape="D", activate_at_s=9000)),
        Converge(),
        Operate(CancelEdit("cancel", "move")),
        steps.SaveHazard("lane"),
        steps.AdvanceTime(10_000),
    ],
    "road in an open fence whose own handover ended unheard": [
        steps.SaveHazard("road-A"),
        Operate(SaveEdit("small", "cows", shape="A-redrawn")),
        Converge(),
        steps.WalkAnimals(("c1",), "A"),
        FIRST_EDIT,
        MOVE,
        steps.ExchangeFrames(("c1",), 2),
        steps.AdvanceTime(200_000),
        Converge(),
    ],
    "handover from a stored move that small reports have not shown": [
        steps.WriteBackup(),
        steps.RestoreBackup(),  # Versions are then so long that a report has only one.
        Operate(SaveEdit("small", "cows", shape="A-redrawn")),
        Converge(),
        Operate(SaveEdit("large", "cows", shape="A", activate_at_s=900)),
        Converge(),
        Operate(SaveEdit("move", "cows", shape="B", scheduled_moves="cancel")),
        steps.LimitReports("c1", 11),
        steps.AdvanceTime(1800),
        Converge(),
    ],
    "storage loss while the collar awaits a due move": [
        FIRST_EDIT,
        Operate(ReplacePlan("plan", "heifers", ((900, "B"), (9000, "E"), (10_800, "F")))),
        Converge(),
        steps.ExchangeFrames(("c3", "c4"), 6),
        Converge(),
        steps.AdvanceTime(1800),
        steps.EraseStorage("c4"),
        steps.ExchangeFrames(("c4",), 1),
        Converge(),
    ],
    "plan for a protocol 1 collar that was never heard": [
        FIRST_EDIT,
        MOVE,
        Converge(),
        steps.AdvanceTime(200_000),
    ],
    "larger fence without a handover is scheduled during a handover": [
        FIRST_EDIT,
        Converge(),
        steps.WalkAnimals(("c1",), "A"),
        Operate(SaveEdit("small", "cows", shape="B-redrawn")),
        Operate(SaveEdit("large", "cows", shape="B", activate_at_s=9000, handover=False)),
        Converge(),
        steps.AdvanceTime(9000),
    ],
    "release is missed before a scheduled move": [
        FIRST_EDIT,
        Converge(),
        Operate(ReleaseRanch("release")),
        Operate(SaveEdit("move", "cows", shape="D", activate_at_s=900)),
        steps.AdvanceTime(900),
        Converge(),
    ],
    "release concurrent with the undo of the previous one": [
        FIRST_EDIT,
        Operate(ReleaseRanch("release")),
        steps.OperateConcurrently(Operate(ReleaseRanch("again")), Operate(UndoRelease("undo"))),
        Converge(),
    ],
    "review of an edit of a fully penned herd": [
        Operate(SaveEdit("pen", dev_euis=("c3", "c4"), shape="D")),
        Operate(SaveEdit("edit", "heifers", shape="A", activate_at_s=9000), mode="reviewed"),
    ],
    "backend clock steps back across a suspended move": [
        FIRST_EDIT,
        MOVE,
        Operate(ReleaseRanch("release")),
        steps.AdvanceTime(200_000),
        steps.StepBackendClock(600),
        Operate(UndoRelease("undo")),
        Converge(),
    ],
    "storage loss after an unreported early activation": [
        FIRST_EDIT,
        MOVE,
        Converge(),
        steps.SetCollarClock("c1", 345_600),
        steps.SetCollarClock("c1", 0),
        steps.EraseStorage("c1"),
        Converge(),
    ],
    "storage loss after a version that a restore loses": [
        FIRST_EDIT,
        Converge(),
        steps.WriteBackup(),
        Operate(SaveEdit("lost", dev_euis=("c0", "c2"), shape="B")),
        Converge(),
        steps.EraseStorage("c0"),
        steps.EraseStorage("c2"),
        steps.RestoreBackup(),
        Converge(),
    ],
}


async def test_random_sequences_follow_the_model(tmp_path):
    async with start_backend(tmp_path) as backend:
        counts = await backend.run_seeds(range(3), step_count=70, minimization_timeout_s=60)
    assert counts["failures"] == 0
    assert min(counts["operations"], counts["uplinks"]) > 100


async def test_sequences_with_frequent_regroupings_follow_the_model(tmp_path):
    async with start_backend(tmp_path) as backend:
        counts = await backend.run_seeds(range(4), 70, 60, RegroupingStepGenerator)
    assert counts["failures"] == 0
    assert min(counts["ReleaseRanch saved"], counts["TransferCollar"], counts["proofs of edits"]) > 0
    assert (
        min(counts["ReplaceCollar saved"], counts["CorrectEarTag"], counts["unreported times in proofs"]) > 0
    )


async def test_operations_follow_the_model_through_the_http_server_and_the_api_workers(tmp_path):
    """The sequence has no uplinks, because the time at which a real node writes them varies."""
    step_types = (
        steps.Operate | steps.InterruptReview | steps.TransferCollar | steps.CheckProof | steps.AdvanceTime
    )
    async with start_cluster_node(tmp_path) as node:
        sequence = Sequence(node)
        generator = RegroupingStepGenerator(sequence.world, seed=0)
        drawn_steps = (generator.draw_step() for _ in range(170))
        result = await sequence.run_steps(step for step in drawn_steps if isinstance(step, step_types))
    assert result.error is None, result.format_failure()
    assert result.counts["operations"] > 40


async def test_printed_steps_replay_with_the_same_responses_at_the_same_times(tmp_path):
    async with start_backend(tmp_path) as backend:
        original = await backend.run_seed(1, step_count=25)
        replay = await backend.run_steps(parse_steps(original.format_failure()))
    assert original.counts["OperateConcurrently"]
    assert (replay.error, replay.response_digest) == (None, original.response_digest)


async def test_rare_sequences_follow_the_model(tmp_path):
    async with start_backend(tmp_path) as backend:
        results = {name: await backend.run_steps(sequence) for name, sequence in RARE_SEQUENCES.items()}
    assert {name: str(result.error) for name, result in results.items() if result.error} == {}
