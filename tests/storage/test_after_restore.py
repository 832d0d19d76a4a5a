import asyncio
import time
from datetime import UTC, datetime, timedelta

import pytest
from typer.testing import CliRunner

from cuesta.cli.main import build_app
from cuesta.protocol.fence import NO_FENCE
from cuesta.storage.backups.backup import finish_archive_restore, restore_backup, write_backup
from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.notifications import destinations
from cuesta.storage.operations.editing import release_ranch
from cuesta.storage.people.tokens import NewToken, find_tokens, save_token
from cuesta.storage.registration.registration import retire_collar
from tests.support.storage import BULLS, COW_1, COWS, FENCE_A, FLEET_KEY, SPARE, START, build_contact

NAMES = "dismissed", "employed"


async def run_guide(database_url, *answers):
    arguments = ["after-restore", "--database-url", database_url]
    text = "".join(f"{answer}\n" for answer in answers)
    return await asyncio.to_thread(CliRunner().invoke, build_app("after-restore"), arguments, input=text)


async def report_no_fences(database):
    versions = {"reported_version": 0, "reported_stored_version": 0}
    await write_contacts(database, [build_contact(dev_eui, START, **versions) for dev_eui in COWS + BULLS])


async def list_active_names(database):
    tokens = [(await find_tokens(database, name.encode()))[0] for name in NAMES]
    return [token.name for token in tokens if token.status == "active"]


async def test_one_command_leads_through_every_step_after_a_restore(database, database_url, ranch):
    for name in NAMES:
        await save_token(database, NewToken(ranch.id, name, "farmer", None, name.encode()))
        change = destinations.DestinationChange(ranch.id, name, "administrator")
        await destinations.put_destination(database, change, destinations.Address(name, "", None), {}, True)
    await finish_archive_restore(database)
    await report_no_fences(database)

    result = await run_guide(database_url, "", "", "")
    assert "These steps remain: airtime, tokens, notifications." in result.output
    assert result.exit_code == 1
    assert await list_active_names(database) == []

    lost_at = datetime.now(UTC) - timedelta(hours=2)
    result = await run_guide(database_url, "yesterday", lost_at.isoformat(), "3", "1", "1")
    assert "is not a date and time" in result.output
    assert "numbers from 1 to 2" in result.output
    assert result.exit_code == 0
    assert await list_active_names(database) == ["employed"]
    query = "SELECT url, is_suspended FROM destinations WHERE url IS NOT NULL"
    assert await database.fetch(query) == [("employed", False)]
    assert "The restore is complete." in (await run_guide(database_url)).output


async def test_airtime_step_is_complete_once_a_recent_loss_is_stated(database, database_url, ranch):
    await finish_archive_restore(database)
    await report_no_fences(database)
    result = await run_guide(database_url, (datetime.now(UTC) - timedelta(minutes=5)).isoformat())
    assert "delivers no fence until" in result.output
    assert result.exit_code == 0


async def test_herd_is_listed_until_its_collars_have_reported(database, database_url, ranch):
    await ranch.save("cows", FENCE_A)
    await ranch.acknowledge(COW_1)
    await write_contacts(database, [build_contact(COW_1, START)])
    await finish_archive_restore(database)
    result = await run_guide(database_url, "")
    assert ["north", "cows", "0", "3"] in [line.split() for line in result.output.splitlines()]
    assert "These steps remain: airtime, fences." in result.output

    async with database.write() as connection:
        await connection.execute("UPDATE installation SET counter_floor = counter_floor - 3600e6")
    assert "These steps remain: airtime." in (await run_guide(database_url, "")).output


@pytest.mark.parametrize(("silence_s", "expected_steps"), [(0, "airtime, fences"), (3000, "airtime")])
async def test_collar_with_a_lost_fence_keeps_the_step_open_only_while_it_reports(
    database, database_url, ranch, silence_s, expected_steps
):
    await finish_archive_restore(database)
    async with database.write() as connection:
        await connection.execute("UPDATE installation SET counter_floor = counter_floor - 3600e6")
    await write_contacts(database, [build_contact(COW_1, time.time() - silence_s, reported_version=7)])
    result = await run_guide(database_url, "")
    assert ["north", "cows", "1"] in [line.split()[:3] for line in result.output.splitlines()]
    assert f"These steps remain: {expected_steps}." in result.output


async def test_collars_that_entered_service_after_the_backup_are_listed_and_released(
    database, database_url, ranch, tmp_path
):
    await ranch.run(retire_collar, COW_1)
    await write_backup(database, tmp_path / "backup.zip", FLEET_KEY)
    await ranch.register(cows=[COW_1, SPARE])
    await ranch.save("cows", FENCE_A)
    for _ in range(2):
        await restore_backup(database, tmp_path / "backup.zip", replace=True, fleet_key=FLEET_KEY)
        await report_no_fences(database)
        result = await run_guide(database_url)
        assert (result.exit_code, COW_1 in result.output, SPARE in result.output) == (1, True, True)
    [release] = (await ranch.run(release_ranch)).edits
    assert await ranch.list_pending(COW_1) == [(release.version, NO_FENCE)]
    await ranch.register(cows=[COW_1, SPARE])
    await report_no_fences(database)
    assert "to register again" not in (await run_guide(database_url)).output
