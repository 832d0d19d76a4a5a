"""Migrations complete what earlier releases did not record, and repair what they recorded wrongly."""

from datetime import datetime

import pytest

from cuesta.protocol.report import Containment
from cuesta.storage.escapes.incidents import record_lost_period
from cuesta.storage.maintenance.schema import MIGRATION_DIRECTORY

FORGET_REVERTED_CHANGES = """
    UPDATE changes SET reverted_change_ids = '{}', summary = summary::jsonb - 'reverted_changes'
"""


async def execute_statement(farmer, statement):
    async with farmer.ranch.database.write() as connection:
        await connection.execute(statement)


async def repeat_migration(farmer, migration_id):
    await execute_statement(farmer, (MIGRATION_DIRECTORY / f"{migration_id}.sql").read_text())


async def undo_two_releases(farmer):
    for path in ("/release", "/release", "/release/undo"):
        await farmer.post(path)


async def undo_move(farmer):
    await farmer.undo(await farmer.move("C"))


async def undo_pen(farmer):
    await farmer.undo(await farmer.move("Pen", farmer.ranch.dev_euis[:1]))


async def undo_cancellation_and_its_move(farmer):
    await farmer.cancel(await farmer.move("C", day=1))
    for _ in range(2):
        await farmer.post("/herds/heifers/undo")


async def undo_undo(farmer):
    undo = await farmer.post("/herds/heifers/undo")
    await farmer.post(f"/changes/{undo['changes']['id']}/undo")


@pytest.mark.parametrize(
    "save_changes", [undo_two_releases, undo_move, undo_pen, undo_cancellation_and_its_move, undo_undo]
)
async def test_undo_goes_back_beyond_an_undo_of_an_earlier_release(farmer, save_changes):
    await farmer.move("B")
    await save_changes(farmer)
    await execute_statement(farmer, FORGET_REVERTED_CHANGES)
    await repeat_migration(farmer, "0041_earlier_undos")
    assert await farmer.get_herd_plan() == ["B"]
    await farmer.post("/herds/heifers/undo")
    assert (await farmer.get_herd_plan(), await farmer.deliver()) == (["A"], ["A"] * 3)


async def test_warning_of_an_earlier_release_suppresses_the_unfenced_event(farmer, collars):
    edit = await farmer.move("D")
    await execute_statement(
        farmer,
        f"""DELETE FROM announced_risks; UPDATE edits
        SET warnings = '[{{"code": "animals_outside", "message": "\\u0000", "dev_euis": ["{collars[0]}"]}}]'
        WHERE edit_id = '{edit["id"]}'""",
    )
    await repeat_migration(farmer, "0042_earlier_warnings")
    await farmer.deliver()
    for dev_eui in collars[:2]:
        await farmer.ranch.report_contact(
            dev_eui,
            containment=Containment.NOT_ENTERED,
            reported_version=edit["version"],
            position_at=farmer.ranch.now + 60,
        )
    events = (await farmer.get("/events"))["items"]
    assert [each["dev_eui"] for each in events if each["type"] == "animal_unfenced"] == [collars[1]]


async def test_lost_period_from_the_installations_creation_is_shortened(farmer):
    async with farmer.ranch.database.write() as connection:
        created_at = await connection.fetchval("SELECT created_at FROM installation")
        await record_lost_period(connection, created_at.timestamp())
        await connection.execute("UPDATE incidents SET ended_at = ended_at + 60")
    await repeat_migration(farmer, "0044_lost_periods")
    [(lost_since,)] = await farmer.ranch.database.fetch(
        "SELECT lost_since FROM restores UNION SELECT started_at FROM incidents WHERE kind = 'unrecorded'"
    )
    assert lost_since >= datetime.fromisoformat(farmer.first_edit["created_at"]).timestamp()


async def test_version_that_a_second_restore_has_reused_is_replaced(farmer, collars):
    await farmer.post("/herds", {"id": "bulls", "dev_euis": collars[:1]})
    await farmer.move("B", day=1)
    await farmer.move("A", scheduled_moves="keep")  # The reissue of move B has the highest version.
    await execute_statement(
        farmer,
        f"""UPDATE installation SET version_floor = 1;
        UPDATE ranches SET last_version = last_version - 1 WHERE ranch_id = '{farmer.ranch.id}'""",
    )
    await farmer.move("D", "bulls")
    await execute_statement(
        farmer, f"UPDATE ranches SET last_version = 1 WHERE ranch_id = '{farmer.ranch.id}'"
    )
    await repeat_migration(farmer, "0043_reused_versions")
    await farmer.get_herd()
    assert await farmer.deliver() == ["D", "A", "A"]
    farmer.set_day(1)
    assert await farmer.deliver() == ["D", "B", "B"]
