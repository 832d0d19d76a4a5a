"""The backend follows the model through seeded random sequences. `python -m tests.model` runs more."""

from tests.model.batches import run_seeds


async def test_random_sequences_follow_the_model(tmp_path):
    counts = await run_seeds(tmp_path, range(3), step_count=70, minimization_timeout_s=60)
    assert counts["failures"] == 0
    assert min(counts["operations"], counts["uplinks"]) > 100
