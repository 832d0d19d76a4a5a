"""Counts collars in groups of equal facts, so that a status is derived once for each group."""

from collections.abc import Collection, Iterable
from typing import Any, NamedTuple

from cuesta.domain.status import AnimalFacts, CollarFacts
from cuesta.storage.collars.collar_states import ANIMAL_FACTS, FACT_COLUMNS, FACT_NAMES, JOIN_CONTACTS
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.plans.queue import QUEUE_EXPIRY_S

_FROM_COLLARS = f"FROM collars c {JOIN_CONTACTS} WHERE c.ranch_id = $1 AND retired_at IS NULL"

_COUNT_COLLARS = f"""
    SELECT cohort_id, count(*), count(*) FILTER (WHERE queued_at > $2 - {QUEUE_EXPIRY_S}), {FACT_NAMES}
    FROM (SELECT cohort_id, queued_at, {FACT_COLUMNS} {_FROM_COLLARS}) AS facts
    GROUP BY cohort_id, {FACT_NAMES}
"""

ANIMAL_COLUMNS = f"{ANIMAL_FACTS} AS animal_facts, {FACT_COLUMNS}"
# This selects the `AnimalGroup`s of a table `reports`, which has `cohort_id` and ANIMAL_COLUMNS.
GROUP_ANIMALS = f"""
    SELECT cohort_id, count(*), animal_facts, {FACT_NAMES} FROM reports
    GROUP BY cohort_id, animal_facts, {FACT_NAMES}
"""
_COUNT_ANIMALS = f"""
    WITH reports AS (SELECT cohort_id, {ANIMAL_COLUMNS} {_FROM_COLLARS} AND herd_id = ANY ($3))
    {GROUP_ANIMALS}
"""


class CollarGroup(NamedTuple):
    cohort_id: str
    collar_count: int
    queued_count: int
    facts: CollarFacts


class AnimalGroup(NamedTuple):
    cohort_id: str
    collar_count: int
    animal_facts: AnimalFacts
    facts: CollarFacts


async def fetch_collar_groups(connection: Connection, ranch_id: str, now: float) -> list[CollarGroup]:
    rows = await connection.fetch(_COUNT_COLLARS, ranch_id, now)
    return [CollarGroup(row[0], row[1], row[2], CollarFacts(*row[3:])) for row in rows]


async def fetch_animal_groups(
    connection: Connection, ranch_id: str, now: float, herd_ids: Collection[str]
) -> list[AnimalGroup]:
    rows = await connection.fetch(_COUNT_ANIMALS, ranch_id, now, herd_ids)
    return list(map(parse_animal_group, rows))


def parse_animal_group(row: Iterable[Any]) -> AnimalGroup:
    cohort_id, collar_count, animal_facts, *facts = row
    return AnimalGroup(cohort_id, collar_count, AnimalFacts._make(animal_facts), CollarFacts._make(facts))


async def sample_herd(database: Database, ranch_id: str, herd_id: str, count: int) -> list[str]:
    """Return the DevEUIs of up to `count` of the herd's collars."""
    rows = await database.fetch(
        """
        SELECT dev_eui FROM collars WHERE ranch_id = $1 AND herd_id = $2 AND retired_at IS NULL
        ORDER BY hashtext(dev_eui) LIMIT $3
        """,
        ranch_id,
        herd_id,
        count,
    )
    return [row["dev_eui"] for row in rows]
