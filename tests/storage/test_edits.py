import asyncio
from dataclasses import replace

import pytest

from cuesta.domain.state import EditDraft
from cuesta.protocol.fence import NO_FENCE
from cuesta.protocol.tags import ReceiptKind
from cuesta.reports.legacy.uplink_order import UplinkOrder
from cuesta.reports.trackers import encode_order
from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.delivery.changes import list_revisions
from cuesta.storage.errors import (
    ConflictError,
    IdempotencyKeyReusedError,
    InvalidInputError,
    NotFoundError,
)
from cuesta.storage.operations.editing import Target, save_edit
from cuesta.storage.operations.reverting import undo_edit
from cuesta.storage.operations.submissions import Submission, find_outcome
from cuesta.storage.progress.edit_progress import fetch_edit_status, list_collar_progress, list_edits
from tests.support.storage import (
    BULL_1,
    BULL_2,
    BULLS,
    COW_1,
    COW_2,
    COW_3,
    COWS,
    FARMER,
    FENCE_A,
    FENCE_B,
    FENCE_C,
    FENCE_D,
    HOUR,
    SPARE,
    START,
    RanchDriver,
    build_contact,
)


async def test_edit_is_stored_as_submitted_and_as_snapped(database, ranch):
    geometry = {"type": "Polygon", "coordinates": [[[0.1234567890123456, -1e-9]]], "note": "\0"}
    draft = EditDraft(
        kind="fence",
        fence=FENCE_A,
        submitted_geometry=geometry,
        warnings=[{"code": "no_water", "message": "Dry."}],
    )
    [edit] = (await ranch.run(save_edit, Target(herd_id="cows"), draft)).edits

    status = await ranch.read(fetch_edit_status, edit.edit_id)
    [[stored_geometry]] = await database.fetch("SELECT submitted_geometry FROM edits")
    assert replace(status.edit, submitted_geometry=stored_geometry) == edit
    assert (edit.submitted_geometry, edit.fence, edit.warnings[0]["message"]) == (geometry, FENCE_A, "Dry.")
    assert (edit.author, edit.version, status.progress.counts) == ("farmer", 1, {"pending": 3})
    assert (await ranch.get_collar(COW_1)).status == "pending"
    assert (await ranch.get_collar(BULL_1)).status == "unassigned"


@pytest.mark.parametrize(("target", "message"), [("goats", "no herd 'goats'"), ([COW_1, SPARE], SPARE)])
async def test_unknown_target_is_refused(ranch, target, message):
    with pytest.raises(InvalidInputError, match=message):
        await ranch.save(target, FENCE_A)
    assert await ranch.list_pending(COW_1) == []


async def test_edit_is_invisible_to_another_ranch(database, ranch):
    edit = await ranch.save("cows", FENCE_A)
    south = await RanchDriver(database, "south").create()
    with pytest.raises(NotFoundError):
        await south.get_progress(edit)
    with pytest.raises(NotFoundError):
        await south.run(undo_edit, edit.edit_id)
    with pytest.raises(InvalidInputError):
        await south.save([COW_1], FENCE_B)


async def test_concurrent_attempts_with_one_key_save_one_edit(database, ranch, nodes):
    submission = Submission("farmer", "key", b"body")
    attempts = (node.save("cows", FENCE_A, submission=submission, expected_version=0) for node in nodes)
    edits = await asyncio.gather(*attempts)

    assert edits == (await ranch.read(find_outcome, submission)).edits * len(nodes)
    with pytest.raises(IdempotencyKeyReusedError):
        await ranch.save("cows", FENCE_B, submission=Submission("farmer", "key", b"other body"))


async def test_refusal_does_not_store_the_key(ranch):
    submission = Submission("farmer", "key", b"body")
    with pytest.raises(ConflictError):
        await ranch.save("cows", FENCE_A, submission=submission, expected_version=1)
    await ranch.save("cows", FENCE_B)
    assert (await ranch.save("cows", FENCE_A, submission=submission, expected_version=1)).version == 2


async def test_one_of_several_edits_with_the_same_expected_version_wins(nodes):
    attempts = (node.save("cows", FENCE_A, expected_version=0) for node in nodes)
    results = await asyncio.gather(*attempts, return_exceptions=True)
    assert sorted(type(result).__name__ for result in results) == ["ConflictError"] * 3 + ["Edit"]


async def test_expected_version_refers_to_the_target(ranch):
    await ranch.save("cows", FENCE_A)
    await ranch.save("bulls", FENCE_B, expected_version=0)
    await ranch.save([COW_1], FENCE_C, expected_version=1)
    with pytest.raises(ConflictError, match="version 3"):
        await ranch.save([COW_1, COW_2], FENCE_D, expected_version=1)

    edit = await ranch.save("cows", FENCE_D, expected_version=1, ends_pens=True)
    assert edit.warnings[0]["dev_euis"] == [COW_1]
    assert await ranch.list_pending(COW_1) == [(4, FENCE_D)]


async def test_preview_changes_nothing(database, ranch):
    await ranch.save([COW_1], FENCE_A)
    revisions = await list_revisions(database, [ranch.id])
    preview = await ranch.save("cows", FENCE_B, submission=replace(FARMER, is_dry_run=True))

    assert (preview.collar_count, preview.warnings[0]["dev_euis"]) == (2, [COW_1])
    assert await list_revisions(database, [ranch.id]) == revisions
    assert await ranch.list_pending(COW_2) == []


async def test_progress_counts_each_collar_in_one_state(database, ranch):
    edit = await ranch.save(COWS + BULLS, FENCE_A, activate_at=START + HOUR)
    await ranch.acknowledge(COW_2, kind=ReceiptKind.STORED)
    ranch.now = START + 2 * HOUR
    await ranch.acknowledge(COW_1, received_at=ranch.now)
    await ranch.save([COW_3], FENCE_B)
    await write_contacts(database, [build_contact(BULL_1, START + 2 * HOUR), build_contact(BULL_2, START)])

    assert await ranch.get_progress(edit) == dict.fromkeys(
        ["confirmed", "stored", "superseded", "pending", "unreachable"], 1
    )
    page = await ranch.read(list_collar_progress, edit.edit_id, after=COW_1, limit=3)
    assert [row.state for row in page] == ["stored", "superseded", "pending"]
    [row] = await ranch.read(list_collar_progress, edit.edit_id, states=["unreachable"], limit=9)
    assert (row.dev_eui, row.collar.seen_at, row.collar.facts.is_silent) == (BULL_2, START, True)


async def test_history_is_paged_newest_first(database, ranch):
    for herd_id in ("cows", "bulls", "cows", "cows"):
        await ranch.save(herd_id, FENCE_A)

    async def list_versions(**options):
        return [status.edit.version for status in await ranch.read(list_edits, limit=2, **options)]

    assert await list_versions() == [4, 3]
    assert await list_versions(after=3) == [2, 1]
    assert await list_versions(after=4, herd_id="cows") == [3, 1]


async def test_undo_restores_the_fence_of_the_herd_and_individual_fences(database, ranch):
    await ranch.save("cows", FENCE_A)
    await ranch.save([COW_1], FENCE_B)
    mistake = await ranch.save("cows", FENCE_C, ends_pens=True)
    await ranch.register(cows=[SPARE])

    herd_undo, collar_undo = (await ranch.run(undo_edit, mistake.edit_id)).edits

    assert (herd_undo.kind, herd_undo.herd_id, herd_undo.reverted_edit_id) == (
        "undo",
        "cows",
        mistake.edit_id,
    )
    assert await ranch.list_pending(COW_1) == [(collar_undo.version, FENCE_B)]
    assert await ranch.list_pending(COW_2) == await ranch.list_pending(SPARE) == [(4, FENCE_A)]
    with pytest.raises(ConflictError, match="no longer applies"):
        await ranch.run(undo_edit, mistake.edit_id)


async def test_undo_of_the_first_fence_removes_it_but_not_a_later_individual_one(database, ranch):
    edit = await ranch.save("cows", FENCE_A)
    await ranch.save([COW_1], FENCE_B)
    await ranch.run(undo_edit, edit.edit_id)
    assert await ranch.list_pending(COW_1) == [(2, FENCE_B)]
    assert await ranch.list_pending(COW_2) == [(3, NO_FENCE)]


async def test_duplicate_that_a_new_owner_accepts_keeps_the_time_of_contact(database, ranch):
    edit = await ranch.save([COW_1], FENCE_A)
    for delay_s, fingerprint, expected_s in [(0, b"abcd", 0), (600, b"abcd", 0), (900, b"efgh", 900)]:
        order = encode_order(UplinkOrder(fingerprints=fingerprint))
        contact = build_contact(COW_1, START + delay_s, uplink_order=order, uplink_fingerprint=fingerprint)
        await write_contacts(database, [contact])
        [row] = await ranch.read(list_collar_progress, edit.edit_id, limit=1)
        assert row.collar.seen_at == START + expected_s
