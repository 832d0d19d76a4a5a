"""A proof has each fence that a handover can have kept open."""

from datetime import UTC, datetime

import pytest

from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.storage.maintenance.retention import prune_history
from tests.plans.test_history import fetch_statement, list_fences
from tests.support.api import HERD_ID
from tests.support.live_herd import create_live_herd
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
