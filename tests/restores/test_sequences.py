from tests.restores.sequences import RESTORE_KINDS, run_seeds


async def test_random_operations_and_changes_of_access_between_restores_of_each_kind(tmp_path):
    counts = await run_seeds(tmp_path, range(4), 120)
    assert counts["failures"] == 0
    assert all(counts[f"Restore: {kind}"] for kind in RESTORE_KINDS)


async def test_later_backup_repeats_a_change_of_access_that_an_earlier_restore_has_undone(tmp_path):
    assert (await run_seeds(tmp_path, [1043, 1088, 5036, 5041], 120))["failures"] == 0
