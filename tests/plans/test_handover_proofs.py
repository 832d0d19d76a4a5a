"""A proof has each fence that a handover can have kept open."""

from datetime import UTC, datetime

import pytest

from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.storage.maintenance.retention import prune_history
from tests.plans.test_history import fetch_statement, list_fences
from tests.support.api import HERD_ID
from tests.support.live_herd import FENCES, create_live_herd
from tests.support.plans import DAY_S


@pytest.fixture
async def herd(server):
    """The herd has moved to B on day 1 and to C on day 2. Its first animal has stayed in A."""
    async with create_live_herd(server, REFERENCE_CAPABILITIES) as herd:
        for day, paddock in enumerate("BC", 1):
            herd.farmer.set_day(day)
            await herd.farmer.move(paddock)
            await herd.deliver()
            herd.move_animals(paddock, herd.collars[1:])
            await herd.deliver()
        assert herd.list_enforced() == ["C+B+A", "C", "C"]
        herd.farmer.set_day(3)
        yield herd


async def list_paddocks(herd, time):
    """Return the paddocks that the proof of `time` has for each animal."""
    fences = list_fences(herd.farmer, await fetch_statement(herd.farmer, herd_id=HERD_ID, at=time))
    return [{paddock for animal_id, paddock in fences if animal_id == f"NZ-{index}"} for index in range(3)]


async def test_a_stragglers_fences_are_possible_until_it_reports_them_closed(herd):
    farmer = herd.farmer
    herd.move_animals("C")
    await herd.deliver()
    farmer.set_day(4)
    statement = await fetch_statement(farmer, edit_id=(await farmer.get("/edits"))["items"][-1]["id"])
    assert list_fences(farmer, statement, "replaced_at", "possible_until") == {
        ("NZ-0", "A", 1, 3),
        ("NZ-1", "A", 1, 1),
        ("NZ-2", "A", 1, 1),
    }
    for retention_days in (9, 1.6):
        await prune_history(herd.ranch.database, retention_days * DAY_S, herd.ranch.now)
        assert await list_paddocks(herd, farmer.get_time(2.5)) == [{"A", "B", "C"}, {"C"}, {"C"}]
        assert await list_paddocks(herd, farmer.get_time(3.5)) == [{"C"}] * 3


@pytest.mark.parametrize(("paddock", "expected"), [("C", "C+B+A"), ("Far", "Far")])
async def test_a_receipt_without_a_handover_closes_the_open_fences_only_for_another_fence(
    herd, paddock, expected
):
    herd.saves_contacts = False
    await herd.farmer.move(paddock, handover=False)
    await herd.deliver()
    assert len(herd.collars[0].flash.open_fences) == expected.count("+")
    paddocks = await list_paddocks(herd, datetime.fromtimestamp(herd.ranch.now, UTC))
    assert paddocks[0] == set(expected.split("+"))


@pytest.mark.parametrize(("paddock", "handover"), [("B", None), ("C", False)])
async def test_a_fence_is_unknown_after_a_restore_until_no_earlier_one_is_open(herd, paddock, handover):
    """The straggler's fences stay open in a further handover, and through a repetition of its active one."""
    farmer, ranch = herd.farmer, herd.ranch
    async with ranch.database.write() as connection:
        query = "INSERT INTO restores SELECT $1, max(version) FROM versions WHERE ranch_id = $2"
        await connection.execute(query, farmer.get_time(2.5).timestamp(), ranch.id)
    try:
        await farmer.move(paddock, handover=handover)
        await herd.deliver()
        assert "A" in herd.list_enforced()[0]
        farmer.set_day(4)
        herd.move_animals(paddock)
        await herd.deliver()
        farmer.set_day(5)
        for day, expected_count in ((3.5, 1), (4.5, 0)):
            statement = await fetch_statement(farmer, animal_id="NZ-0", at=farmer.get_time(day))
            assert [each["kind"] for each in statement["incidents"]].count("unknown_fence") == expected_count
    finally:
        await ranch.database.fetch("DELETE FROM restores")


async def test_a_proof_has_a_withdrawn_move_that_a_clock_which_is_ahead_can_have_activated(herd):
    farmer, collar = herd.farmer, herd.collars[1]
    edit = await farmer.move("West", day=3.9)
    await farmer.cancel(edit)
    await farmer.move("Far", day=3.8)
    collar.clock_offset_s = DAY_S
    farmer.set_day(3.02)
    await herd.deliver([collar])
    assert FENCES["Far"] in collar.flash.library
    for day, paddock in ((3.1, "A"), (3.2, "C")):
        farmer.set_day(day)
        await farmer.move(paddock, [collar.dev_eui], handover=False, scheduled_moves="keep")
        await herd.deliver([collar])
    farmer.set_day(4)
    for query in ({"edit_id": edit["id"]}, {"animal_id": "NZ-1", "at": farmer.get_time(3.01)}):
        statement = await fetch_statement(farmer, **query)
        assert ("NZ-1", "West", 3) in list_fences(farmer, statement, "possible_from")


async def test_a_confirmed_open_fence_is_not_withdrawn_by_a_renaming_and_a_retirement(herd):
    farmer = herd.farmer
    await farmer.send("PATCH", f"/herds/{HERD_ID}", {"id": "yearlings"})
    await farmer.send("DELETE", "/collars/NZ-0")
    statement = await fetch_statement(farmer, animal_id="NZ-0", start=farmer.get_time(2.5))
    assert list_fences(farmer, statement, "withdrawn_at") == {("NZ-0", paddock, None) for paddock in "ABC"}
