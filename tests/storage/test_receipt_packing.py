"""Packing changes no answer. Each test compares a history with packed receipts to the same one without."""

import random

import pytest
from msgspec import structs

from cuesta.protocol.records import ClaimResult
from cuesta.protocol.tags import ReceiptKind
from cuesta.storage.backups.backup import restore_backup, write_backup
from cuesta.storage.maintenance.receipt_packing import pack_receipts
from cuesta.storage.maintenance.retention import prune_history
from cuesta.storage.progress.edit_progress import fetch_edit_status, list_collar_progress
from cuesta.storage.proofs.history import fetch_periods
from cuesta.storage.proofs.proofs import fetch_edit_evidence, fetch_period_evidence
from cuesta.storage.registration.registration import retire_collar
from tests.support.storage import COWS, FLEET_KEY, HOUR, START, build_claim, build_fence

DAY = 24 * HOUR
DAY_COUNT = 45
SELECT_HISTORY = """
    SELECT r.* FROM collars c, find_receipts(c.dev_eui, 0, 1000000) r ORDER BY r.dev_eui, version, kind
"""


class History:
    """Daily moves of the cows, some scheduled, some for a pen, and some missed."""

    def __init__(self, ranch, seed):
        self.ranch = ranch
        self.edit_ids = []
        self.claims = []
        self._generator = random.Random(seed)

    def count_receipts(self):
        return len({(claim.dev_eui, claim.version, claim.kind) for claim in self.claims})

    async def move_cows(self, day_count):
        ranch, generator = self.ranch, self._generator
        for _ in range(day_count):
            ranch.now += DAY
            target = generator.choice(["cows"] * 6 + [COWS[:1]])
            activate_at = generator.choice([None, ranch.now + HOUR])
            fence = build_fence(100 + len(self.edit_ids))
            edit = await ranch.save(target, fence, activate_at=activate_at, ends_pens=True)
            self.edit_ids.append(edit.edit_id)
            if activate_at:
                await self._record_receipts(ReceiptKind.STORED)
                ranch.now = activate_at
                await ranch.check_rollouts()
            await self._record_receipts(ReceiptKind.CONFIRMED)

    async def _record_receipts(self, kind):
        ranch, generator = self.ranch, self._generator
        for record in (await ranch.load_changes()).collars:
            if not record.assignments or generator.random() < 0.1:
                continue
            claim = build_claim(record, kind, ranch.now + generator.uniform(1, 600))
            gateway_ids = generator.sample(["g1", 'g "2"', "{g,3}", "NULL"], generator.randrange(4))
            self.claims.append(structs.replace(claim, gateway_ids=tuple(gateway_ids)))
            assert await ranch.record(self.claims[-1]) == [ClaimResult.RECORDED]
            if kind is ReceiptKind.CONFIRMED:
                async with ranch.database.write() as connection:
                    statement = "INSERT INTO settled_versions VALUES ($1, $2, $3) ON CONFLICT DO NOTHING"
                    await connection.execute(statement, claim.dev_eui, claim.version, ranch.now + HOUR)

    async def read_answers(self):
        ranch = self.ranch
        answers = [await ranch.database.fetch(SELECT_HISTORY), await ranch.load_changes()]
        periods = await ranch.read(fetch_periods, "dev_eui = ANY ($2)", COWS)
        for day in range(0, DAY_COUNT, 3):
            for duration in (0, DAY, 20 * DAY):
                start = START + day * DAY + HOUR
                answers.append(await ranch.read(fetch_period_evidence, periods, start, start + duration))
        for edit_id in self.edit_ids:
            answers.append(await ranch.read(fetch_edit_evidence, edit_id))
            answers.append(await ranch.read(fetch_edit_status, edit_id))
            answers.append(await ranch.read(list_collar_progress, edit_id, limit=9))
        return answers


async def count_packed_receipts(database):
    return dict(await database.fetch("SELECT kind, count(*) FROM packed_receipts GROUP BY kind"))


@pytest.mark.parametrize(("seed", "block_size"), [(1, 1), (2, 4), (3, 7)])
async def test_packing_changes_no_proof_progress_or_load(database, ranch, seed, block_size):
    history = History(ranch, seed)
    for day_count in (DAY_COUNT - 10, 10):
        await history.move_cows(day_count)
        expected = await history.read_answers()
        await pack_receipts(database, ranch.id, block_size)
        assert await history.read_answers() == expected
    assert (await count_packed_receipts(database)).keys() == {"confirmed", "stored", "settled"}


async def test_a_replay_of_a_packed_receipt_changes_nothing(database, ranch):
    history = History(ranch, 4)
    await history.move_cows(DAY_COUNT)
    late_claim = history.claims[0]
    async with database.write() as connection:
        statement = "DELETE FROM receipts WHERE (dev_eui, version, kind) = ($1, $2, $3)"
        await connection.execute(statement, late_claim.dev_eui, late_claim.version, late_claim.kind.value)
    await pack_receipts(database, ranch.id, 4)
    await ranch.record(late_claim)
    expected = await history.read_answers()
    assert sum(row["kind"] != "settled" for row in expected[0]) == history.count_receipts()
    await ranch.record(*(structs.replace(each, received_at=ranch.now) for each in history.claims))
    await pack_receipts(database, ranch.id, 4)
    assert await history.read_answers() == expected


@pytest.mark.parametrize("has_retired_collar", [False, True])
async def test_a_prune_deletes_the_same_from_blocks_as_from_rows(
    database, ranch, tmp_path, has_retired_collar
):
    history = History(ranch, 5)
    await history.move_cows(5)
    if has_retired_collar:
        await ranch.run(retire_collar, COWS[2])
    await history.move_cows(DAY_COUNT)
    await write_backup(database, tmp_path / "rows.zip", FLEET_KEY)
    await pack_receipts(database, ranch.id, 4)
    manifest = await write_backup(database, tmp_path / "blocks.zip", FLEET_KEY)
    assert manifest.packed_receipt_count + manifest.row_counts["receipts"] == history.count_receipts()
    results = []
    for name in ("rows.zip", "blocks.zip"):
        await restore_backup(database, tmp_path / name, replace=True, fleet_key=FLEET_KEY)
        results.append([await database.fetch(SELECT_HISTORY)])
        for retention_s in (40 * DAY, 39 * DAY, 21 * DAY, DAY):
            results[-1].append(await prune_history(database, retention_s, ranch.now))
            results[-1].append(await database.fetch(SELECT_HISTORY))
    assert results[1] == results[0]
    assert len(results[0][-1]) < len(results[0][-3]) < len(results[0][0])
