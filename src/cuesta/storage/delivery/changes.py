"""Loads the state that a ranch's owner delivers from.

A ranch's revision rises, under the ranch lock, with every operation and every move that becomes due, but not
with receipts or later contacts: the owner learns those from uplinks. Polling `list_revisions` repairs a
missed notification.
"""

from collections.abc import AsyncIterator, Collection, Sequence
from dataclasses import dataclass
from operator import itemgetter

from asyncpg import Record

from cuesta.domain.network_ids import DEFAULT_NETWORK_ID
from cuesta.protocol.group_records import RanchGroups
from cuesta.protocol.records import CollarRecord, Contact
from cuesta.storage.connection.database import BULK_TIMEOUT_S, TIMEOUT_S, Connection, Database
from cuesta.storage.contacts.first_contacts import fetch_first_contacts
from cuesta.storage.delivery.collar_records import CohortPlan, RecordLoader, build_collar_query
from cuesta.storage.delivery.multicast_groups import IS_RETIRED, fetch_groups
from cuesta.storage.ranches.ranch_records import RanchNotFoundError

_PAGE_SIZE = 2000  # Reading or freeing a page blocks the event loop for a few milliseconds.

# `herd_ids` is NULL unless only those herds have changed since the revision $2.
_SELECT_RANCH = f"""
    SELECT revision, plan_time, last_version, is_complete, signing_generation, network_id,
        previous_network_id, version_floor,
        ARRAY(SELECT dev_eui FROM departures d WHERE ranch_id = $1 AND d.revision > $2) AS departed,
        CASE WHEN has_only_herd_edits THEN ARRAY(
            SELECT herd_id FROM herds h WHERE ranch_id = $1 AND changed_revision > $2
        ) END AS herd_ids,
        has_only_herd_edits AND NOT EXISTS (SELECT FROM collar_groups WHERE ranch_id = $1 AND {IS_RETIRED})
            AS has_same_groups,
        NOT is_complete AND EXISTS (SELECT FROM first_contacts f WHERE ranch_id = $1 AND f.revision > $2)
            AS has_first_contacts,
        ARRAY(
            SELECT (cohort_id, versions, coalesce((
                SELECT version FROM versions v WHERE v.cohort_id = c.cohort_id AND version <> ALL (c.versions)
                ORDER BY version DESC LIMIT 1
            ), 0)) FROM herds h, LATERAL (
                SELECT * FROM cohorts WHERE ranch_id = $1 AND herd_key = h.herd_key OFFSET 0
            ) c WHERE h.ranch_id = $1 AND (changed_revision > $2 OR NOT has_only_herd_edits)
        ) AS cohorts
    FROM ranches, installation,
        LATERAL (SELECT $2 <= counter_floor OR $2 > revision AS is_complete) AS completeness, LATERAL (
            SELECT (NOT is_complete AND $2 >= herd_edits_since AND herd_edits_until = revision) IS TRUE
        ) AS scope (has_only_herd_edits)
    WHERE ranch_id = $1
"""
_SELECT_PAGE = build_collar_query(
    "collars", f"ranch_id = $1 AND revision > $2 AND dev_eui > $3 ORDER BY dev_eui LIMIT {_PAGE_SIZE}"
)
_SELECT_HERD_COLLARS = build_collar_query(
    """unnest($3::text[]) AS herd (id), LATERAL (
        SELECT * FROM collars WHERE ranch_id = $1 AND herd_id = herd.id OFFSET 0
    )""",
    f"revision > $2 LIMIT {_PAGE_SIZE}",
)


@dataclass(frozen=True, slots=True)
class RanchChanges:
    revision: int
    # True for the first load, and after a restore: `collars` then replaces all that is known of the
    # ranch.
    is_complete: bool
    collars: list[CollarRecord]
    removed_dev_euis: list[str]
    groups: RanchGroups
    signing_generation: int = 0
    network_id: str = DEFAULT_NETWORK_ID
    previous_network_id: str | None = None
    has_same_groups: bool = False  # If so, `groups` has no records, and none of them is retired.
    first_contacts: Sequence[Contact] = ()


async def list_revisions(database: Database, ranch_ids: Collection[str]) -> dict[str, int]:
    """Return the revision of each of `ranch_ids` that exists."""
    query = "SELECT ranch_id, revision FROM ranches WHERE ranch_id = ANY ($1)"
    rows = await database.fetch(query, ranch_ids, reuses_plans=True)
    return {row[0]: row[1] for row in rows}


async def load_ranch(
    database: Database, ranch_id: str, fleet_key: bytes, since_revision: int = 0
) -> RanchChanges:
    """Return what has changed after `since_revision`, which is 0 or an earlier result's `revision`."""
    async with database.read(
        TIMEOUT_S if since_revision else BULK_TIMEOUT_S, reuses_plans=True
    ) as connection:
        if (ranch := await connection.fetchrow(_SELECT_RANCH, ranch_id, since_revision)) is None:
            raise RanchNotFoundError(ranch_id)
        groups = RanchGroups((), ranch["last_version"])
        if not ranch["has_same_groups"]:
            groups = await fetch_groups(connection, ranch_id, ranch["last_version"])
        plans = {cohort_id: CohortPlan(*plan) for cohort_id, *plan in ranch["cohorts"]}
        loader = RecordLoader(ranch_id, plans, fleet_key, ranch["plan_time"], ranch["version_floor"])
        since_revision = 0 if ranch["is_complete"] else since_revision
        async for rows in _iterate_pages(connection, ranch_id, since_revision, ranch["herd_ids"]):
            await loader.add_rows(connection, rows)
        first_contacts = []
        if ranch["has_first_contacts"]:
            first_contacts = await fetch_first_contacts(connection, ranch_id, since_revision)

    collars = await loader.build_records()
    removed = set(ranch["departed"]).union(loader.retired_dev_euis)
    if removed:
        removed.difference_update(collar.dev_eui for collar in collars)
    return RanchChanges(
        ranch["revision"],
        ranch["is_complete"],
        collars,
        sorted(removed),
        groups,
        ranch["signing_generation"],
        ranch["network_id"],
        ranch["previous_network_id"],
        ranch["has_same_groups"],
        first_contacts,
    )


async def _iterate_pages(
    connection: Connection, ranch_id: str, since_revision: int, herd_ids: list[str] | None
) -> AsyncIterator[list[Record]]:
    if herd_ids is not None:
        rows = await connection.fetch(_SELECT_HERD_COLLARS, ranch_id, since_revision, herd_ids)
        if len(rows) < _PAGE_SIZE:
            yield sorted(rows, key=itemgetter("dev_eui"))
            return
    after = ""
    while len(rows := await connection.fetch(_SELECT_PAGE, ranch_id, since_revision, after)) == _PAGE_SIZE:
        after = rows[-1]["dev_eui"]
        yield rows
    yield rows
