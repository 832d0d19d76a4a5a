from tests.model.backend import start_backend
from tests.model.generator import AreaReleaseStepGenerator


async def test_sequences_with_releases_across_ranches_follow_the_model(tmp_path):
    async with start_backend(tmp_path) as backend:
        counts = await backend.run_seeds(range(4), 70, 60, AreaReleaseStepGenerator)
    assert counts["failures"] == 0
    assert min(counts["ReleaseHerds saved"], counts["UndoReleases saved"], counts["RestoreBackup"]) > 0
    assert counts["herds outside an area release"] > 0
