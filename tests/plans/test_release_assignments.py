"""Only an emergency release may disregard assumed airtime, so its assignments say that they are one."""

from tests.plans.test_handovers import load_records


async def collect_release_flags(farmer):
    return {each.is_release for record in await load_records(farmer) for each in record.assignments}


async def test_an_urgent_removal_is_no_release(farmer, collars):
    await farmer.move(None, urgent=True)
    assert await collect_release_flags(farmer) == {False}


async def test_a_release_is_one_until_it_is_undone(farmer, collars):
    await farmer.post("/release")
    assert await collect_release_flags(farmer) == {True}
    await farmer.post("/release/undo")
    assert await collect_release_flags(farmer) == {False}


async def test_a_release_that_a_cancellation_restates_remains_one(farmer, collars):
    await farmer.post("/release")
    edit = await farmer.move("B", day=1)
    await farmer.post(f"/edits/{edit['id']}/undo")
    assert await collect_release_flags(farmer) == {True}


async def test_a_release_remains_one_in_a_new_herd(farmer, collars):
    await farmer.post("/release")
    await farmer.post("/herds", {"id": "calves", "dev_euis": farmer.ranch.dev_euis[:1]})
    assert await collect_release_flags(farmer) == {True}


async def test_a_record_names_the_unconfirmed_release_that_a_removal_supersedes(farmer, collars):
    await farmer.post("/release")
    await farmer.move(None, urgent=True)
    assert {any(each.is_release for each in record.superseded) for record in await load_records(farmer)} == {
        True
    }


async def test_the_undo_of_a_release_follows_it_among_the_superseded_versions(farmer, collars):
    await farmer.post("/release")
    await farmer.post("/release/undo")
    await farmer.move(None, urgent=True)
    *_, release, undo = (await load_records(farmer))[0].superseded
    assert (release.is_release, bool(undo.fence.rings), undo.activate_at) == (True, True, None)
