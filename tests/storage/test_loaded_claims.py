"""Receipts that the owner verifies from memory: the same result as in the database, or none at all."""

import random

import pytest
from msgspec import structs

from cuesta.protocol.records import ClaimResult, ReceiptClaim
from cuesta.protocol.report import Containment
from cuesta.protocol.tags import ReceiptKind, compute_receipt_tag
from cuesta.storage.backups.backup import restore_backup, write_backup
from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.delivery.claims import LoadedAssignment, record_loaded_claims
from cuesta.storage.operations.collar_rows import lock_collars
from cuesta.storage.registration.key_changes import KeyConsent
from cuesta.storage.registration.registration import Registration, register_collars
from tests.support.storage import (
    BULL_1,
    CONSENT,
    COW_1,
    COW_2,
    COWS,
    FENCE_A,
    FENCE_B,
    FENCE_C,
    FLEET_KEY,
    HOUR,
    START,
    RanchDriver,
    build_claim,
    build_contact,
)

SELECT_STATE = """
    SELECT stored_version, confirmed_version, confirmed_at, held_versions, held_fingerprints, queued_at,
        has_wrong_clock, ARRAY(
            SELECT (version, kind, received_at, gateway_ids, has_handover, previous_fingerprint)::text
            FROM receipts r WHERE r.dev_eui = c.dev_eui AND r.ranch_id = c.ranch_id ORDER BY 1
        )
    FROM collars c WHERE ranch_id = $1 ORDER BY dev_eui
"""


async def load_claim(ranch, dev_eui):
    changes = await ranch.load_changes()
    [record] = (record for record in changes.collars if record.dev_eui == dev_eui)
    return build_claim(record), LoadedAssignment(
        ranch.id, changes.revision, record.key, record.assignments[0]
    )


async def record_loaded(ranch, *claims):
    return (await record_loaded_claims(ranch.database, claims, FLEET_KEY)).recorded_indexes


async def set_key(ranch, key):
    await ranch.run(
        register_collars,
        [Registration(COW_1, "cows", key)],
        CONSENT,
        KeyConsent(is_owner=True, is_confirmed=True),
    )


async def count_receipts(ranch):
    return len(await ranch.database.fetch("SELECT FROM receipts"))


@pytest.mark.parametrize("key", [None, bytes(range(16))])
async def test_a_valid_claim_and_its_duplicate_are_recorded(ranch, key):
    await set_key(ranch, key)
    await ranch.save("cows", FENCE_A)
    claim, loaded = await load_claim(ranch, COW_1)
    forged = structs.replace(claim, tag=bytes(4))
    assert await record_loaded(ranch, (forged, loaded)) == set()
    for _ in range(2):
        assert await record_loaded(ranch, (forged, loaded), (claim, loaded), (claim, loaded)) == {1, 2}
    assert (await ranch.get_collar(COW_1)).status == "synced"
    assert await count_receipts(ranch) == 1


@pytest.mark.parametrize("former_key", [None, bytes(range(16))])
async def test_a_replaced_key_verifies_nothing(ranch, former_key):
    await set_key(ranch, former_key)
    await ranch.save("cows", FENCE_A)
    claim = await load_claim(ranch, COW_1)
    await set_key(ranch, bytes(range(1, 17)))
    assert await record_loaded(ranch, claim) == set()
    assert await count_receipts(ranch) == 0


async def test_a_key_that_the_database_lacks_verifies_nothing(ranch):
    await ranch.save("cows", FENCE_A)
    claim, loaded = await load_claim(ranch, COW_1)
    loaded = loaded._replace(key=bytes(range(16)))
    tag = compute_receipt_tag(claim.kind, loaded.key, COW_1, loaded.assignment)
    assert await record_loaded(ranch, (structs.replace(claim, tag=tag), loaded)) == set()


async def test_a_version_of_another_herd_or_ranch_is_not_recorded(database, ranch):
    south = await RanchDriver(database, "south").create()
    await ranch.save("cows", FENCE_A)
    claim, loaded = await load_claim(ranch, COW_1)
    key = (await ranch.load_record(BULL_1)).key
    tag = compute_receipt_tag(claim.kind, key, BULL_1, loaded.assignment)
    unassigned = structs.replace(claim, dev_eui=BULL_1, tag=tag), loaded._replace(key=key)
    foreign = claim, loaded._replace(ranch_id=south.id, revision=1)
    assert await record_loaded(ranch, unassigned, foreign) == set()


async def test_a_load_from_before_a_restore_verifies_nothing(database, ranch, tmp_path):
    await ranch.save("cows", FENCE_A)
    claim = await load_claim(ranch, COW_1)
    await write_backup(database, tmp_path / "backup", FLEET_KEY)
    await restore_backup(database, tmp_path / "backup", replace=True, fleet_key=FLEET_KEY)
    assert await record_loaded(ranch, claim) == set()
    assert await record_loaded(ranch, await load_claim(ranch, COW_1)) == {0}


@pytest.mark.parametrize("claim_count", [0, 1])
async def test_the_same_round_trip_finds_escapes(database, ranch, claim_count):
    await ranch.save("cows", FENCE_A)
    contacts = [build_contact(dev_eui, START, containment=Containment.ESCAPED) for dev_eui in (COW_2, BULL_1)]
    await write_contacts(database, contacts)
    claims = [await load_claim(ranch, COW_1)] * claim_count
    assert await record_loaded_claims(database, claims, FLEET_KEY, COWS) == (set(range(claim_count)), {COW_2})


async def test_a_locked_collar_is_skipped(database, ranch):
    await ranch.save("cows", FENCE_A)
    claims = [await load_claim(ranch, dev_eui) for dev_eui in (COW_1, COW_2)]
    async with database.write() as connection:
        await lock_collars(connection, [COW_1])
        assert await record_loaded(ranch, *claims) == {1}
    assert await record_loaded(ranch, *claims) == {0, 1}


@pytest.mark.parametrize("seed", range(5))
async def test_both_paths_leave_the_same_rows(database, seed):
    async def run_steps(ranch_id, dev_euis, uses_loads):
        generator = random.Random(seed)
        ranch = await RanchDriver(database, ranch_id).create(cows=dev_euis)
        candidates, loaded_count = [], 0
        for _ in range(8):
            ranch.now += 60
            activate_at = generator.choice([None, ranch.now + HOUR])
            fence = generator.choice([FENCE_A, FENCE_B, FENCE_C])
            await ranch.save("cows", fence, activate_at=activate_at, scheduled_moves="replace")
            changes = await ranch.load_changes()
            candidates += [
                (record.dev_eui, LoadedAssignment(ranch_id, changes.revision, record.key, assignment))
                for record in changes.collars
                for assignment in record.assignments
            ]
            claims = []
            for dev_eui, loaded in generator.sample(candidates, 3):
                kind = generator.choice(list(ReceiptKind))
                forms = loaded.assignment.list_forms()  # The order of a set of predecessors is arbitrary.
                form = generator.choice(sorted(forms, key=lambda form: sorted(form.predecessors)))
                tag = compute_receipt_tag(kind, loaded.key, dev_eui, form)
                received_at = ranch.now + generator.random()
                claims.append((ReceiptClaim(dev_eui, kind, form.version, tag, received_at, ("g1",)), loaded))
            indexes = await record_loaded(ranch, *claims) if uses_loads else set()
            loaded_count += len(indexes)
            remaining = [claim for index, (claim, _) in enumerate(claims) if index not in indexes]
            assert set(await ranch.record(*remaining)) <= {ClaimResult.RECORDED}
        assert bool(loaded_count) == uses_loads
        return [tuple(row) for row in await database.fetch(SELECT_STATE, ranch_id)]

    other_dev_euis = [dev_eui.replace("A", "B") for dev_eui in COWS]
    expected = await run_steps("south", other_dev_euis, uses_loads=False)
    assert await run_steps("north", COWS, uses_loads=True) == expected
