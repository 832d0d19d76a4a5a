from cuesta.simulator.run.replay import list_changes


def test_change_that_a_later_snapshot_reverts_is_reported():
    synced, pending = {"status": "synced"}, {"status": "pending"}
    before = {("A",): synced, ("B",): synced}
    assert list_changes(before, [before | {("A",): pending}, before]) == [(synced, pending)]
