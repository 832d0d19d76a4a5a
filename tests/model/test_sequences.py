"""The backend follows the model through seeded random sequences. `python -m tests.model` runs more."""

from cuesta.checker.model.operations import SaveEdit
from tests.model.batches import run_seeds
from tests.model.runner import start_backend
from tests.model.steps import Operate


async def test_random_sequences_follow_the_model(tmp_path):
    counts = await run_seeds(tmp_path, range(3), step_count=70, minimization_timeout_s=60)
    assert counts["failures"] == 0
    assert min(counts["operations"], counts["uplinks"]) > 100


async def test_an_edit_of_a_fully_penned_herd_can_be_reviewed(tmp_path):
    pen = Operate(SaveEdit("pen", dev_euis=("c3", "c4"), shape="D"))
    edit = Operate(SaveEdit("edit", "heifers", shape="A", activate_at_s=9000), mode="reviewed")
    async with start_backend(tmp_path) as backend:
        assert (await backend.run_steps([pen, edit])).error is None
