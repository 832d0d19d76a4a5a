"""Tells a ranch's owner and standby of first contacts. Other contacts change no revision.

A revision lists the DevEUIs, so that no row of `collars` is written or loaded again. A node that misses an
expired list only has to commit each of those contacts again before its collar's first downlink.
"""

from collections.abc import Collection, Mapping

from cuesta.protocol.records import Contact
from cuesta.storage.connection.database import Connection, Database, get_changed_ranch_ids

DELETE_EXPIRED_FIRST_CONTACTS = "DELETE FROM first_contacts WHERE published_at < now() - interval '1 day'"

# The lock orders the revision after each change that was assessed without these contacts. It changes no
# collar and no group, so it counts as an edit of no herd.
_PUBLISH_CONTACTS = """
    WITH revised AS (
        UPDATE ranches SET revision = revision + 1, herd_edits_until = revision + 1,
            herd_edits_since = CASE WHEN herd_edits_until = revision THEN herd_edits_since ELSE revision END
        WHERE ranch_id = ANY (ARRAY(
            SELECT ranch_id FROM ranches WHERE ranch_id = ANY ($1) FOR NO KEY UPDATE SKIP LOCKED
        )) RETURNING ranch_id, revision
    ), listed AS (
        INSERT INTO first_contacts (ranch_id, revision, dev_euis)
        SELECT ranch_id, revision, ($2::text[])[array_position($1, ranch_id)] FROM revised
    )
    SELECT ARRAY(SELECT ranch_id FROM revised), ARRAY(SELECT ranch_id FROM ranches WHERE ranch_id = ANY ($1))
"""
# OFFSET 0 keeps each lookup an index scan, whatever the statistics say.
_SELECT_CONTACTS = """
    SELECT c.* FROM first_contacts, string_to_table(dev_euis, ',') AS listed (id), LATERAL (
        SELECT dev_eui, seen_at, reported_version, gateway_id, uplink_order, capabilities, has_valid_time
        FROM contacts WHERE dev_eui = listed.id OFFSET 0
    ) c WHERE ranch_id = $1 AND revision > $2
"""
_SELECT_UNCHANGED_RANCHES = """
    SELECT id FROM unnest($1::text[], $2::bigint[]) AS listed (id, since)
    WHERE (SELECT revision FROM ranches WHERE ranch_id = id) - since
        = (SELECT count(*) FROM first_contacts WHERE ranch_id = id AND revision > since)
"""


async def publish_first_contacts(database: Database, dev_euis: Mapping[str, Collection[str]]) -> set[str]:
    """Return the ranch ids, of the keys of `dev_euis`, that were skipped because they are locked."""
    async with database.write(reuses_plans=True) as connection:
        [(revised_ids, existing_ids)] = await connection.fetch(
            _PUBLISH_CONTACTS, list(dev_euis), [",".join(sorted(dev_eui)) for dev_eui in dev_euis.values()]
        )
        get_changed_ranch_ids(connection).update(revised_ids)
    return set(existing_ids).difference(revised_ids)


async def find_unchanged_ranches(connection: Connection, revisions: Mapping[str, int]) -> set[str]:
    """Return the ids of the ranches whose revisions after `revisions` have only published first contacts."""
    if not revisions:
        return set()
    rows = await connection.fetch(_SELECT_UNCHANGED_RANCHES, list(revisions), list(revisions.values()))
    return {row["id"] for row in rows}


async def fetch_first_contacts(connection: Connection, ranch_id: str, since_revision: int) -> list[Contact]:
    """Return the contacts that were published after `since_revision`, with only a record's fields."""
    rows = await connection.fetch(_SELECT_CONTACTS, ranch_id, since_revision)
    return [
        Contact(
            dev_eui=dev_eui,
            seen_at=seen_at,
            position=None,
            battery_percent=None,
            containment=None,
            reported_version=version,
            reported_stored_version=None,
            gateway_id=gateway_id,
            fragment_count=0,
            condition=None,
            uplink_order=uplink_order,
            capabilities=capabilities,
            has_valid_time=has_valid_time,
        )
        for dev_eui, seen_at, version, gateway_id, uplink_order, capabilities, has_valid_time in rows
    ]
