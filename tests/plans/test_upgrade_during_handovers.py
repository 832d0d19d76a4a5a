"""Data that release 0.2.0 wrote. `release_0_2/generate.py` describes it."""

import gzip
import json
import zipfile
from datetime import UTC, datetime
from pathlib import Path

import pytest

from cuesta.proof.signing import derive_public_key
from cuesta.proof.verification import verify_receipts, verify_signature
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.collar import Collar
from cuesta.protocol.tags import derive_collar_key
from cuesta.storage.delivery.changes import load_ranch
from cuesta.storage.maintenance.schema import NUMBERED_MIGRATION_IDS, apply_migrations
from cuesta.storage.maintenance.upgrade import migrate
from tests.support.api import ADMIN_TOKEN, FLEET_KEY, SIGNING_KEY, SampleRanch, open_database, serve_api
from tests.support.backups import restore_copy
from tests.support.live_herd import CENTERS, FENCES, LiveHerd
from tests.support.plans import Farmer

DIRECTORY = Path(__file__).parent / "release_0_2"
ANSWERS = json.loads(gzip.decompress((DIRECTORY / "answers.json.gz").read_bytes()))
KEYS = {dev_eui: derive_collar_key(FLEET_KEY, dev_eui) for dev_eui in ANSWERS["inputs"]}


async def restore_database(database):
    await restore_copy(database, DIRECTORY / "backup.zip")


async def upgrade_database(database):
    """Recreate the release's database row for row, and migrate it."""
    async with database.write() as connection:
        await apply_migrations(connection, NUMBERED_MIGRATION_IDS)
        with zipfile.ZipFile(DIRECTORY / "backup.zip") as archive:
            for table in json.loads(archive.read("manifest.json"))["row_counts"]:
                await connection.execute(f"DELETE FROM {table}")
                with archive.open(f"{table}.tsv") as member:
                    await connection.copy_to_table(table, source=member)
    await migrate(database)


def rebuild_collar(herd, answer):
    dev_eui = answer["dev_eui"]
    collar = Collar(dev_eui, KEYS[dev_eui], REFERENCE_CAPABILITIES if answer["protocol"] == 2 else None)
    for time, paddock, downlink in ANSWERS["inputs"][dev_eui]:
        collar.advance_time(time)
        collar.build_report(CENTERS[paddock], 90)
        herd.move_animals(paddock, [collar])
        herd.frame_counters[dev_eui] += 1
        if downlink:
            collar.receive_downlink(bytes.fromhex(downlink), time)
    return collar


@pytest.fixture(params=[upgrade_database, restore_database])
async def herd(request, database_url):
    async with open_database(database_url) as database:
        await request.param(database)
        async with serve_api(database_url) as server:
            ranch = SampleRanch(server, database, "rotation", ADMIN_TOKEN, list(KEYS), None, None)
            ranch.set_time(datetime.fromtimestamp(ANSWERS["time"], UTC))
            herd = LiveHerd(Farmer(ranch), None)
            herd.collars = [rebuild_collar(herd, answer) for answer in ANSWERS["collars"]]
            yield herd


async def test_answers_bodies_and_proofs_stay_the_same(herd):
    for path, names in [
        ("collars", "dev_eui desired_version confirmed_version stored_version protocol handover position"),
        ("edits", "id version geometry previous_geometry activate_at"),
    ]:
        for item, expected in zip((await herd.farmer.get(f"/{path}"))["items"], ANSWERS[path], strict=True):
            assert [item[name] for name in names.split()] == [expected[name] for name in names.split()]
    for record in (await load_ranch(herd.ranch.database, herd.ranch.id, FLEET_KEY)).collars:
        assignments = [[each.version, each.previous_fingerprint] for each in record.assignments]
        assert assignments == ANSWERS["assignments"][record.dev_eui]
    new_proof = await herd.farmer.get("/proof", edit_id=ANSWERS["proof"]["statement"]["edits"][0]["id"])
    for document in (ANSWERS["proof"], new_proof):
        proof = verify_signature(json.dumps(document).encode(), bytes.fromhex(derive_public_key(SIGNING_KEY)))
        assert verify_receipts(proof.statement, {dev_eui: [key] for dev_eui, key in KEYS.items()}) == 4


async def test_handovers_continue_and_the_next_move_follows_them(herd):
    assert herd.list_enforced() == ["C", "C+B", "C+B+A", "B", None]
    flashes = [collar.flash for collar in herd.collars]
    await herd.deliver()
    assert herd.list_enforced() == ["C", "C+B", "C+B+A", "C+B", None]
    changed = [collar for collar, flash in zip(herd.collars, flashes, strict=True) if collar.flash != flash]
    assert changed == [herd.collars[3]]
    await herd.farmer.move("A", scheduled_moves="cancel")
    await herd.deliver(round_count=1)
    assert herd.list_enforced() == [None, "A+C+B", "A+C+B", "A+C+B", None]


async def test_pending_move_of_the_release_is_linked_to_its_paddock(herd):
    [warning] = (await herd.farmer.send("DELETE", "/paddocks/B"))["warnings"]
    assert warning["code"] == "paddock_deleted"


async def test_unacknowledged_stored_move_is_replaced_with_a_handover(herd):
    """After a restore, such a move must not be taken for one that the restore has lost."""
    collar = herd.collars[0]
    for paddock in ("A", "B"):
        await herd.farmer.move(paddock, activate_at="2090-01-02T06:00:00Z")
        await herd.deliver([collar], round_count=1)
    assert collar.flash.stored.fence == FENCES["B"]
    assert collar.flash.stored.has_predecessor(FENCES["C"])
