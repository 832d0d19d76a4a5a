"""Versions continue above those of another database, and a forged report cannot exhaust them."""

import pytest

from cuesta.protocol.capabilities import GROUP_CAPABILITIES
from cuesta.protocol.fence import MAX_VERSION
from cuesta.protocol.records import ReceiptClaim
from cuesta.protocol.tags import ReceiptKind
from cuesta.storage.backups.backup import restore_backup, write_backup
from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.operations.foreign_versions import (
    list_overtaken_ranches,
    record_refused_receipts,
    skip_foreign_versions,
)
from cuesta.storage.signals import poll_signals
from tests.support.storage import COW_1, COW_2, FENCE_A, FENCE_B, FLEET_KEY, HOUR, START, build_contact


async def report_version(
    ranch, version, uplink_count=2, dev_eui=COW_1, overtaken=(COW_1, COW_2), **contact_fields
):
    claim = ReceiptClaim(dev_eui, ReceiptKind.CONFIRMED, version, b"tag!", START, ())
    await record_refused_receipts(ranch.database, [claim])
    contact = build_contact(
        dev_eui, START + 30 * (uplink_count - 1), reported_version=version, **contact_fields
    )
    await write_contacts(ranch.database, [contact])
    for ranch_id in await list_overtaken_ranches(ranch.database, [ranch.id], overtaken):
        await skip_foreign_versions(ranch.database, ranch_id, START, overtaken)
    assert await list_overtaken_ranches(ranch.database, [ranch.id]) == []


async def test_first_edit_is_above_a_version_that_was_reported_before_it(ranch):
    await report_version(ranch, 700_000, uplink_count=1)
    assert await ranch.list_pending(COW_1) == []
    assert (await ranch.save("cows", FENCE_A)).version == 700_002


@pytest.mark.parametrize("activate_at", [None, START + HOUR])
async def test_only_the_plan_of_the_reporting_collar_is_reissued(ranch, activate_at):
    await ranch.save("cows", FENCE_A, activate_at=activate_at)
    await report_version(ranch, 40)
    assert [await ranch.list_pending(cow) for cow in (COW_1, COW_2)] == [[(42, FENCE_A)], [(1, FENCE_A)]]


@pytest.mark.parametrize(
    ("version", "uplink_count", "has_receipt"), [(MAX_VERSION, 2, False), (40, 1, False), (40, 2, True)]
)
async def test_implausible_report_changes_nothing(ranch, version, uplink_count, has_receipt):
    await ranch.save("cows", FENCE_A)
    if has_receipt:
        await ranch.acknowledge(COW_1)
    await report_version(ranch, version, uplink_count)
    assert (await ranch.save("cows", FENCE_B)).version == 2


@pytest.mark.parametrize(
    ("version", "overtaken", "expected"),
    [(6000, [COW_1], [(6002, FENCE_A)]), (6000, [], []), (7000, [COW_1], [])],
)
async def test_fence_is_reissued_above_a_version_that_a_stolen_group_key_can_authorize(
    ranch, version, overtaken, expected
):
    await ranch.save("cows", FENCE_A)
    await ranch.acknowledge(COW_1)
    capabilities = GROUP_CAPABILITIES.to_int()
    await write_contacts(ranch.database, [build_contact(COW_1, START - 30, capabilities=capabilities)])
    await report_version(ranch, version, overtaken=overtaken, capabilities=capabilities)
    assert await ranch.list_pending(COW_1) == expected


async def test_fence_of_a_backup_does_not_replace_a_version_that_the_restore_lost(ranch, tmp_path):
    await ranch.save("cows", FENCE_A)
    await write_backup(ranch.database, tmp_path / "backup.zip", FLEET_KEY)
    await restore_backup(ranch.database, tmp_path / "backup.zip", replace=True, fleet_key=FLEET_KEY)
    await report_version(ranch, 2)
    assert (await ranch.get_collar(COW_1)).desired_version == 1


async def test_reissue_does_not_share_a_version_of_the_herd_that_the_collar_would_ignore(ranch):
    await ranch.save("cows", FENCE_A)
    await report_version(ranch, 40, dev_eui=COW_2)
    await report_version(ranch, 42)
    assert await ranch.list_pending(COW_1) == [(44, FENCE_A)]


async def test_a_poll_shows_refused_receipts_only_for_their_ranch(database, ranch):
    await ranch.save("cows", FENCE_A)
    assert not (await poll_signals(database, [ranch.id])).has_refused_receipts
    await record_refused_receipts(database, [await ranch.build_claim(COW_1)])
    assert (await poll_signals(database, [ranch.id])).has_refused_receipts
    assert not (await poll_signals(database, ["south"])).has_refused_receipts
