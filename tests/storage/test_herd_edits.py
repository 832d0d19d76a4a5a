"""An edit and its load read only the edited herd. The results must equal those of reading the whole ranch."""

import random
from collections import Counter
from dataclasses import replace

import pytest

from cuesta.domain.state import EditDraft
from cuesta.storage.errors import QueueFullError
from cuesta.storage.operations.editing import Target, release_ranch, save_edit
from cuesta.storage.operations.submissions import Submission
from cuesta.storage.ranches.ranch_records import put_ranch
from tests.support.storage import BULLS, COWS, FENCE_A, FENCE_B, HOUR, RanchDriver, build_fence

SOLE_CHANGE = Submission("farmer", is_sole_change=True)


@pytest.mark.parametrize("seed", range(3))
async def test_a_load_of_edited_herds_equals_a_load_of_the_ranch(database, ranch, seed):
    generator = random.Random(seed)
    revisions = [(await ranch.load_changes()).revision]
    scoped_count = 0
    for index in range(40):
        fence = build_fence(100 + index)
        match generator.choice(["herd"] * 3 + ["pen", "later", "wait", "release", "register", "receipt"]):
            case "herd":
                herd_id = generator.choice(["cows", "bulls"])
                await ranch.save(herd_id, fence, submission=SOLE_CHANGE, scheduled_moves="cancel")
            case "pen":
                await ranch.save(BULLS[:1], fence, submission=SOLE_CHANGE, scheduled_moves="cancel")
            case "later":
                activate_at = ranch.now + HOUR + index
                await ranch.save(
                    "cows", fence, submission=SOLE_CHANGE, activate_at=activate_at, scheduled_moves="keep"
                )
            case "wait":  # The next edit also records the moves that have become due.
                ranch.now += 2 * HOUR
            case "release":
                await ranch.run(release_ranch, submission=SOLE_CHANGE)
            case "register":
                await ranch.register(cows=[f"{index:016X}"])
            case "receipt" if (await ranch.load_record(COWS[0])).assignments:
                await ranch.acknowledge(COWS[0], received_at=ranch.now + 2 * HOUR)
        complete = await ranch.load_changes()
        row_revisions = dict(await database.fetch("SELECT dev_eui, revision FROM collars"))
        for revision in revisions[-3:]:
            changes = await ranch.load_changes(revision)
            scoped_count += changes.has_same_groups
            assert changes.collars == [
                each for each in complete.collars if row_revisions[each.dev_eui] > revision
            ]
        revisions.append(complete.revision)
    assert scoped_count > 10


async def test_an_edit_reads_no_row_of_another_herd(database, ranch):
    await ranch.register(
        **{f"h{herd}": [f"{herd:08X}{index:08X}" for index in range(5)] for herd in range(99)}
    )
    for herd in range(99):
        await ranch.save(f"h{herd}", FENCE_A)
    async with database.write() as connection:
        await connection.execute("ANALYZE")
    query = "SELECT relname, seq_tup_read + coalesce(idx_tup_fetch, 0) FROM pg_stat_xact_user_tables"

    async def count_read_rows(locked, submission):
        initial_counts = Counter(dict(await locked.connection.fetch(query)))
        await save_edit(locked, submission, Target(herd_id="h7"), EditDraft(kind="fence", fence=FENCE_B))
        return Counter(dict(await locked.connection.fetch(query))) - initial_counts

    counts = await ranch.run(count_read_rows, submission=replace(SOLE_CHANGE, reuses_plans=True))
    assert max(counts.values()) < 50, counts


async def test_the_queue_refuses_the_same_edits_with_and_without_its_bound(database):
    async def list_refusals(ranch_id, submission):
        herds = {f"h{herd}": [f"{ranch_id}{herd}{index:014X}" for index in range(3)] for herd in range(4)}
        ranch = await RanchDriver(database, ranch_id).create(**herds)
        await put_ranch(database, ranch_id, None, queue_limit=7)
        generator = random.Random(1)
        refusals = []
        for index in range(40):
            herd_id = generator.choice(list(herds))
            try:
                await ranch.save(herd_id, build_fence(100 + index), submission=submission)
            except QueueFullError:
                refusals.append(index)
            for dev_eui in herds[generator.choice(list(herds))]:
                if (await ranch.load_record(dev_eui)).assignments:
                    await ranch.acknowledge(dev_eui)
        return refusals

    expected = await list_refusals("A", Submission("farmer"))
    assert expected
    assert await list_refusals("B", SOLE_CHANGE) == expected
