"""Data that release 0.1.0 wrote. `release_0_1/generate.py` describes it."""

import gzip
import json
import zipfile
from datetime import UTC, datetime
from pathlib import Path

import asyncpg
import pytest

from cuesta.proof.page import render_page
from cuesta.proof.signing import derive_public_key
from cuesta.proof.verification import verify_receipts, verify_signature
from cuesta.protocol.tags import derive_collar_key
from cuesta.storage.delivery.changes import load_ranch
from cuesta.storage.maintenance.schema import apply_migrations, list_migration_ids
from cuesta.storage.maintenance.upgrade import migrate
from tests.support.api import ADMIN_TOKEN, FLEET_KEY, SIGNING_KEY, SampleRanch, open_database
from tests.support.backups import restore_copy
from tests.support.plans import PADDOCKS, Farmer

DIRECTORY = Path(__file__).parent / "release_0_1"
ANSWERS = json.loads(gzip.decompress((DIRECTORY / "answers.json.gz").read_bytes()))
PUBLIC_KEY = bytes.fromhex(derive_public_key(SIGNING_KEY))


@pytest.fixture
async def farmers(server):
    async with open_database(server.database_url) as database:
        await restore_copy(database, DIRECTORY / "backup.zip")
        server.clock.offsets_s.clear()
        yield {
            ranch_id: Farmer(SampleRanch(server, database, ranch_id, ADMIN_TOKEN, [], None, None))
            for ranch_id in ANSWERS["ranches"]
        }


def select_fields(items, names):
    return [{name: item[name] for name in names.split()} for item in items]


def list_plan_ids(herd):
    return [edit and edit["id"] for edit in [herd["current_edit"], *herd["scheduled_edits"]]]


async def test_no_fence_version_or_edit_changes(farmers):
    for ranch_id, expected in ANSWERS["ranches"].items():
        farmer = farmers[ranch_id]
        for path, names in [
            ("collars", "dev_eui animal_id herd_id desired_version confirmed_version stored_version"),
            ("herds", "id version collar_count synced_count"),
            ("edits", "id version kind herd_id geometry activate_at author created_at collar_count"),
        ]:
            items = (await farmer.get(f"/{path}"))["items"]
            assert select_fields(items, names) == select_fields(expected[path], names)
        herds = (await farmer.get("/herds"))["items"]
        assert list(map(list_plan_ids, herds)) == list(map(list_plan_ids, expected["herds"]))

        # An operation that loads and saves every plan must find nothing to reissue.
        await farmer.post("/collars", {"collars": select_fields(expected["collars"], "dev_eui herd_id")})
        for record in (await load_ranch(farmer.ranch.database, ranch_id, FLEET_KEY)).collars:
            assignments = expected["assignments"][record.dev_eui]
            due_count = sum((activate_at or 0) <= farmer.ranch.now for _, _, activate_at in assignments)
            actual = [
                [each.version, each.fence.to_bytes().hex(), each.activate_at] for each in record.assignments
            ]
            assert actual == assignments[max(due_count - 1, 0) :]


async def test_pens_plans_undo_and_idempotency_keys_continue(farmers):
    farmer = farmers["scripted"]
    herd = await farmer.get_herd("cows")
    request = {"herd_id": "cows", "geometry": PADDOCKS["C"], "activate_at": "2090-01-01T00:00:00Z"}
    reply = await farmer.ranch.send_request("POST", "/edits", request, {"Idempotency-Key": "move"})
    assert reply.json["id"] == herd["scheduled_edits"][0]["id"] == herd["last_change"]["id"]

    await farmer.post("/release")
    await farmer.post("/release/undo")
    assert (await farmer.deliver())[:5] == ["Pen", "Pen", "B", "B", "B"]
    undo = await farmer.undo(herd["current_edit"], scheduled_moves="keep", dry_run="true")
    assert [len(each["dev_euis"]) for each in undo["changes"]["fences"]] == [3]
    assert undo["geometry"] == (await farmer.get("/edits"))["items"][-1]["geometry"]
    farmer.ranch.set_time(datetime(2090, 1, 1, tzinfo=UTC))
    assert (await farmer.deliver())[:5] == ["Pen", "C", "C", "C", "C"]


async def test_old_proofs_and_new_proofs_of_old_receipts_verify(farmers):
    new_proof = await farmers["scripted"].get(
        "/proof", edit_id=ANSWERS["proof"]["statement"]["edits"][0]["id"]
    )
    keys = {
        dev_eui: [derive_collar_key(FLEET_KEY, dev_eui)]
        for dev_eui in ANSWERS["ranches"]["scripted"]["assignments"]
    }
    for document in (ANSWERS["proof"], new_proof):
        proof = verify_signature(json.dumps(document).encode(), PUBLIC_KEY)
        assert verify_receipts(proof.statement, keys) == 5
        assert "5 of 5 collars confirmed" in render_page(proof)


async def test_a_connection_of_the_old_release_reaches_no_table_after_the_migration(database_url):
    async with open_database(database_url) as database:
        async with database.write() as connection:
            await apply_migrations(connection, list_migration_ids()[:1])
        with zipfile.ZipFile(DIRECTORY / "backup.zip") as archive:
            tables = ["nodes", *json.loads(archive.read("manifest.json"))["row_counts"]]
        old_connection = await asyncpg.connect(database_url, server_settings={"search_path": "cuesta"})
        statements = [await old_connection.prepare(f"SELECT count(*) FROM {table}") for table in tables]
        for statement in statements:
            await statement.fetchval()
        await migrate(database)
    for statement in statements:
        with pytest.raises(asyncpg.UndefinedTableError):
            await statement.fetchval()
    assert await old_connection.fetchval("SELECT max(version) FROM schema_migrations") > 1
    await old_connection.close()
