"""Decides what holds each animal, which depends on whether its collar reports the fence that is due."""

from collections.abc import Collection
from typing import NamedTuple

from cuesta.domain.status import AnimalFacts, AnimalState, get_animal_state
from cuesta.storage.connection.database import Connection

_SELECT_FENCE = """(
    SELECT (SELECT fence FROM edits WHERE edit_id = v.edit_id) FROM versions v
    WHERE v.ranch_id = pair.ranch_id AND version = {} LIMIT 1
)""".format
_SELECT_EQUAL_FENCES = f"""
    SELECT * FROM unnest($1::text[], $2::bigint[], $3::bigint[]) AS pair (ranch_id, reported, due)
    WHERE {_SELECT_FENCE("reported")} = coalesce({_SELECT_FENCE("due")}, '')
"""


class AnimalReport(NamedTuple):
    ranch_id: str
    due_version: int
    is_fence_due: bool
    facts: AnimalFacts


async def fetch_animal_states(
    connection: Connection, reports: Collection[AnimalReport]
) -> dict[AnimalReport, AnimalState | None]:
    """An earlier version has the due fence too if that fence was assigned again."""
    pairs = {
        report: (report.ranch_id, report.facts.reported_version, report.due_version) for report in reports
    }
    unequal = {pair for pair in pairs.values() if pair[1] and pair[1] != pair[2]}
    rows = await connection.fetch(_SELECT_EQUAL_FENCES, *zip(*unequal, strict=True)) if unequal else []
    same_fences = set(map(tuple, rows))
    return {
        report: get_animal_state(report.facts, report.is_fence_due, pair[1] == pair[2] or pair in same_fences)
        for report, pair in pairs.items()
    }
