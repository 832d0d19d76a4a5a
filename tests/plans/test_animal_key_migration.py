"""The migration links the periods of one animal where the records of earlier releases show that link."""

from collections import defaultdict

from cuesta.protocol.report import Containment
from tests.plans.test_history import fetch_statement
from tests.plans.test_proof_identities import list_spans, replace_collar
from tests.plans.test_proof_periods import MINUTE, report_containment, set_ear_tag
from tests.plans.test_upgrade_repairs import execute_statement, repeat_migration
from tests.support.api import HERD_ID, allocate_dev_euis

REVERT_MIGRATION = """
    ALTER TABLE periods DROP animal_key;
    ALTER TABLE collars DROP animal_key;
    ALTER TABLE contacts DROP unknown_until;
    UPDATE periods SET end_reason = 'regrouped' WHERE end_reason = 'renamed';
    DELETE FROM incidents WHERE kind = 'unknown'
"""


async def migrate_again(farmer):
    await execute_statement(farmer, REVERT_MIGRATION)
    await repeat_migration(farmer, "0220_animal_keys")


async def list_animals(farmer):
    """Return the periods of each animal."""
    query = "SELECT animal_key, dev_eui, index, end_reason FROM periods WHERE ranch_id = $1 ORDER BY 2, 3"
    periods = defaultdict(list)
    for animal_key, *period in await farmer.ranch.database.fetch(query, farmer.ranch.id):
        periods[animal_key].append(period)
    return list(periods.values())


async def register_untagged_collars(farmer, count):
    dev_euis = allocate_dev_euis(count)
    await farmer.post(
        "/collars", {"collars": [{"dev_eui": dev_eui, "herd_id": HERD_ID} for dev_eui in dev_euis]}
    )
    return dev_euis


async def test_the_migration_finds_the_animals_that_this_release_records(farmer, collars):
    first, second = await register_untagged_collars(farmer, 2)
    await farmer.post("/herds", {"id": "cows", "dev_euis": [first, collars[0]]})
    await farmer.send("PATCH", "/herds/cows", {"id": "yearlings"})
    await set_ear_tag(farmer, collars[0], "nz -0")
    await replace_collar(farmer, collars[0], 1)
    await replace_collar(farmer, await replace_collar(farmer, first, 2), 3)
    await replace_collar(farmer, second, 4, first)  # This clears `replaced_by` of the first replacement.
    await set_ear_tag(farmer, collars[1], "NZ-9")
    farmer.set_day(5 * MINUTE)
    await set_ear_tag(farmer, collars[2], "NZ-1")
    expected = await list_animals(farmer)
    await migrate_again(farmer)
    assert await list_animals(farmer) == expected
    await farmer.post("/herds/yearlings/collars", {"dev_euis": [first]})
    assert len(await list_animals(farmer)) == len(expected)


async def test_the_migration_links_nothing_without_a_record(farmer, collars):
    first, second, third = await register_untagged_collars(farmer, 3)
    new_collars = [await replace_collar(farmer, dev_eui, 1) for dev_eui in (first, second)]
    await set_ear_tag(farmer, third, "NZ-9")
    await execute_statement(
        farmer,
        f"""
        UPDATE collars SET replaced_by = NULL WHERE ranch_id = '{farmer.ranch.id}';
        UPDATE changes SET saved_at = (SELECT max(ended_at) FROM periods WHERE dev_eui = '{first}')
        WHERE ranch_id = '{farmer.ranch.id}' AND kind = 'replacement';
        UPDATE periods SET (started_at, ended_at) = (
            CASE WHEN ended_at = 'Infinity' THEN replaced_at ELSE started_at END,
            CASE WHEN ended_at = 'Infinity' THEN ended_at ELSE replaced_at END
        ) FROM (SELECT max(ended_at) AS replaced_at FROM periods WHERE dev_eui = '{first}') AS first
        WHERE dev_eui IN ('{second}', '{new_collars[1]}');
        UPDATE periods SET animal_id = 'NZ-0' WHERE dev_eui = '{collars[1]}'
        """,
    )
    await migrate_again(farmer)
    assert {len(periods) for periods in await list_animals(farmer)} == {1}
    periods = (await fetch_statement(farmer, animal_id="NZ-0"))["periods"]
    assert {period["dev_eui"] for period in periods} == set(collars[:2])


async def test_an_earlier_replacement_is_unknown_until_the_first_evidence_of_a_report(farmer, collars):
    await farmer.send("DELETE", f"/collars/{collars[2]}")
    new_collar = await replace_collar(farmer, collars[0], 10)
    await replace_collar(farmer, collars[1], 12, collars[2])
    await report_containment(farmer, new_collar, 16, Containment.NO_FENCE)
    await report_containment(farmer, new_collar, 20, Containment.CONTAINED)
    await migrate_again(farmer)
    statement = await fetch_statement(farmer, herd_id=HERD_ID, at=farmer.get_time(14 * MINUTE))
    assert list_spans(farmer, statement["incidents"], "animal_id", "kind") == [
        ("NZ-0", "unknown", 10, 16),
        ("NZ-1", "unknown", 12, None),
    ]
