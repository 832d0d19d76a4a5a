"""The lists of collars by firmware, protocol and battery, and stolen collars."""

from cuesta.protocol.records import Condition
from cuesta.schema.collars import CollarRegistration
from cuesta.schema.inventory import InventorySelection, parse_firmware_version
from tests.support.api import HERD_ID, assert_problem, collect_items, expect_refusal
from tests.support.welfare import build_protocol_3_fields, read_csv


async def report_firmware(ranch, dev_eui, version, **fields):
    details = build_protocol_3_fields(firmware_version=parse_firmware_version(version))
    await ranch.report_contact(dev_eui, **details, **fields)


async def list_dev_euis(ranch, **filters):
    collars = await collect_items(ranch.client.inventory.list_collars(InventorySelection(**filters)))
    return [collar.dev_eui for collar in collars]


async def test_the_staff_find_a_firmware_version_and_low_batteries_in_all_ranches(server, ranch, other_ranch):
    await report_firmware(ranch, ranch.dev_euis[0], "3.77.1", battery_percent=1)
    await report_firmware(ranch, ranch.dev_euis[1], "3.77.10", battery_percent=0)
    for dev_eui in other_ranch.dev_euis[:2]:
        await report_firmware(other_ranch, dev_eui, "3.77.1")
    await other_ranch.client.retire_collar(other_ranch.dev_euis[1])

    async def find_collars(query):
        return (await server.send_request("GET", f"/v1/collars?{query}")).json

    page = await find_collars("firmware_version=3.77.1&limit=1")
    assert [(each["ranch_id"], each["battery_percent"]) for each in page["items"]] == [(ranch.id, 1)]
    page = await find_collars(f"firmware_version=3.77.1&cursor={page['next_cursor']}")
    assert ([each["dev_eui"] for each in page["items"]], page["has_more"]) == (
        other_ranch.dev_euis[:1],
        False,
    )
    assert [each["firmware_version"] for each in (await find_collars("max_battery_percent=0"))["items"]] == [
        "3.77.10"
    ]
    assert len((await find_collars("firmware_version=3.77.1&max_battery_percent=50"))["items"]) == 1
    for query in (
        "firmware_version=3.1",
        "firmware_version=3.0.256",
        "max_battery_percent=101",
        "search=a&protocol=1",
    ):
        assert_problem(await server.send_request("GET", f"/v1/collars?{query}"), 422, "invalid_request")
    for path in "collars?protocol=3", "inventory/summary", "exports/inventory.csv":
        assert_problem(await server.send_request("GET", f"/v1/{path}", token=ranch.token), 403, "forbidden")
    assert_problem(await server.send_request("GET", "/v1/ranches/nowhere/inventory"), 404, "not_found")


async def test_a_ranch_counts_its_protocols_and_lists_the_collars_to_replace(
    ranch, other_ranch, run_as_farmer
):
    modern, old, unheard = ranch.dev_euis
    await report_firmware(ranch, modern, "3.1.0", battery_percent=26)
    await ranch.report_contact(old, battery_percent=25)
    summary = await ranch.client.inventory.get_summary()
    assert [(each.protocol, each.collar_count) for each in summary.protocols] == [(3, 1), (1, 1), (None, 1)]
    versions = [(each.firmware_version, each.collar_count) for each in summary.firmware_versions]
    assert (versions, summary.replacement_count) == ([("3.1.0", 1), (None, 2)], 1)
    assert (
        await list_dev_euis(ranch, needs_replacement=True) == await list_dev_euis(ranch, protocol=1) == [old]
    )
    assert await list_dev_euis(ranch, max_battery_percent=100) == [modern, old]
    assert "3 collars, 1 to replace soon" in await run_as_farmer("inventory")
    assert "not reported" in await run_as_farmer("inventory list --to-replace")
    await ranch.report_contact(unheard, age_s=4 * 86_400)
    await report_firmware(ranch, modern, "3.1.0", condition=Condition.NOT_RECEIVING)
    await run_as_farmer("inventory export out.csv --to-replace")
    reasons = [row["replacement_reason"] for row in read_csv("out.csv")]
    assert reasons == ["not_receiving", "low_battery", "silent"]


async def test_a_stolen_collar_leaves_its_herd_until_it_is_registered_again(ranch, run_as_farmer):
    stolen = ranch.dev_euis[0]

    async def list_stolen_collars():
        return [collar["dev_eui"] for collar in await run_as_farmer("collars list --stolen --json")]

    with expect_refusal(409, "not_stolen"):
        await ranch.client.set_stolen(stolen, False)
    await run_as_farmer("collars mark-stolen NZ-0 --dry-run")
    assert await list_stolen_collars() == []
    await run_as_farmer("collars mark-stolen NZ-0")
    stolen_at = (await ranch.client.get_collar(stolen)).stolen_at
    await ranch.client.set_stolen(stolen)
    collar = await ranch.client.get_collar(stolen)
    assert collar.stolen_at == collar.retired_at == stolen_at
    assert (await list_stolen_collars(), await list_dev_euis(ranch)) == ([stolen], ranch.dev_euis[1:])
    await ranch.report_contact(stolen, **build_protocol_3_fields(is_motionless=True))
    assert await collect_items(ranch.client.list_events()) == []
    await run_as_farmer(f"collars mark-stolen {stolen} --clear")
    assert await list_stolen_collars() == []
    await ranch.client.set_stolen(stolen)
    await ranch.client.register_collars([CollarRegistration(dev_eui=stolen, herd_id=HERD_ID)])
    assert (await list_stolen_collars(), await list_dev_euis(ranch)) == ([], ranch.dev_euis)
