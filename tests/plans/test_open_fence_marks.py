"""A herd names the hazard of an open fence, also if the reports do not say which fences are open."""

import pytest

from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from tests.support.live_herd import create_live_herd
from tests.support.risks import list_codes, save_plan, save_road


@pytest.fixture
async def herd(server):
    async with create_live_herd(server, REFERENCE_CAPABILITIES) as herd:
        yield herd


async def test_small_report_of_a_new_version_leaves_the_previous_fence_open(herd):
    await save_road(herd.farmer, (50, 50), (50, 350))
    herd.max_report_bytes = 11
    await herd.farmer.move("B")
    await herd.deliver(round_count=2)
    assert herd.list_enforced() == ["B+A"] * 3
    answer = await herd.farmer.get_herd()
    assert (answer["ready_count"], answer["inside_count"]) == (3, 0)
    assert list_codes(answer) == ["hazard_in_open_fence"]
    herd.move_animals("B")
    await herd.deliver(round_count=8)
    answer = await herd.farmer.get_herd()
    assert (answer["inside_count"], list_codes(answer)) == (3, [])


async def test_position_in_the_active_fence_rules_out_no_earlier_fence(herd):
    collar = herd.collars[0]
    await save_road(herd.farmer, (450, 50), (450, 350))
    await herd.farmer.move("West")
    herd.move_animals("West")
    await herd.deliver()
    herd.saves_contacts = False  # A later contact replaces those of paddock B within their batch.
    await herd.farmer.move("B")
    herd.move_animals("B")
    await herd.deliver([collar])
    await herd.farmer.move("A")
    await herd.deliver([collar])
    herd.saves_contacts = True
    herd.move_animals("A")
    await herd.send_uplink(collar)
    assert herd.list_enforced()[0] == "A+B"
    warnings = (await herd.farmer.get_herd())["warnings"]
    [warning] = [each for each in warnings if each["code"] == "hazard_in_open_fence"]
    assert collar.dev_eui in warning["dev_euis"]


async def test_whole_route_is_open_if_no_saved_contact_had_a_version_without_open_fences(herd):
    for paddock in ("B", "C"):
        await herd.farmer.move(paddock)
        await herd.deliver()
    await herd.farmer.move("C")
    await herd.deliver()
    async with herd.ranch.database.write() as connection:  # Small reports can leave this state.
        query = "UPDATE contacts SET settled_version = NULL WHERE dev_eui = ANY ($1)"
        await connection.execute(query, herd.ranch.dev_euis)
    await save_road(herd.farmer, (50, 50), (50, 350))
    assert herd.list_enforced() == ["C+B+A"] * 3
    assert list_codes(await herd.farmer.get_herd()) == ["hazard_in_open_fence"]


async def test_stored_receipt_without_the_confirmed_ones_rules_out_no_open_fence(herd):
    collar, farmer = herd.collars[0], herd.farmer
    await save_road(farmer, (450, 50), (450, 350))
    await farmer.move("B", day=1)
    await herd.deliver()
    await save_plan(farmer, ["West"])
    farmer.set_day(1.1)
    await farmer.move("A", day=2)
    query = "SELECT confirmed_version, confirmed_at FROM collars WHERE dev_eui = $1"
    [confirmation] = await herd.ranch.database.fetch(query, collar.dev_eui)
    herd.saves_contacts = False
    await herd.deliver([collar])
    async with herd.ranch.database.write() as connection:  # A failover can refuse these receipts alone.
        query = "UPDATE collars SET (confirmed_version, confirmed_at) = ($2, $3) WHERE dev_eui = $1"
        await connection.execute(query, collar.dev_eui, *confirmation)
    warnings = (await farmer.get_herd())["warnings"]
    [warning] = [each for each in warnings if each["code"] == "hazard_in_open_fence"]
    assert collar.dev_eui in warning["dev_euis"]


async def test_unknown_handover_state_leaves_each_predecessor_open(herd):
    await save_road(herd.farmer, (50, 50), (50, 350))
    edit = await herd.farmer.move("B")
    await herd.farmer.move("Redrawn")
    await herd.deliver()
    assert herd.list_enforced() == ["Redrawn+A"] * 3
    async with herd.ranch.database.write() as connection:  # The route of passed versions now lacks paddock A.
        query = "UPDATE contacts SET (handover, settled_version) = (NULL, $2) WHERE dev_eui = ANY ($1)"
        await connection.execute(query, herd.ranch.dev_euis, edit["version"])
    assert "hazard_in_open_fence" in list_codes(await herd.farmer.get_herd())
