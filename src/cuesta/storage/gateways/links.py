"""Which gateways hear which ranch, and the events for a gateway that falls silent or recovers."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from cuesta.protocol.intervals import IDLE_INTERVAL_S
from cuesta.storage.connection.database import Database
from cuesta.storage.ranches.event_log import NewEvent, append_events

SILENCE_S = 3 * IDLE_INTERVAL_S
# A gateway that has not been the first choice for any of a ranch's uplinks within this time only overhears
# it.
_RELIANCE_S = 86_400.0
LINK_LIFETIME_S = 30 * 86_400.0
MAX_LINKS_PER_RANCH = 1500  # A ranch of 50,000 collars needs about 350 gateways.


class GatewayContact(NamedTuple):
    ranch_id: str
    gateway_id: str
    last_seen_at: float
    last_preferred_at: float
    longitude: float | None
    latitude: float | None
    learned_downlink_limit: int | None  # 0 for no limit, and None if this node has no evidence.
    is_sender: bool | None = None  # The server uses the gateway for the ranch. None means no evidence.


_BATCH = """
    unnest($1::text[], $2::text[], $3::float8[], $4::float8[], $5::float8[], $6::float8[], $7::int4[],
        $8::bool[])
    AS batch (ranch_id, gateway_id, seen_at, preferred_at, longitude, latitude, downlink_limit, is_sender)
"""
_UPSERT_GATEWAYS = f"""
    INSERT INTO gateways AS stored (gateway_id, last_seen_at, reported_location, learned_downlink_limit)
    SELECT DISTINCT ON (gateway_id) gateway_id, seen_at,
        CASE WHEN longitude IS NOT NULL THEN ARRAY[longitude, latitude] END, downlink_limit
    FROM {_BATCH} ORDER BY gateway_id, seen_at DESC
    ON CONFLICT (gateway_id) DO UPDATE SET
        last_seen_at = greatest(stored.last_seen_at, excluded.last_seen_at),
        reported_location = coalesce(excluded.reported_location, stored.reported_location),
        learned_downlink_limit = coalesce(excluded.learned_downlink_limit, stored.learned_downlink_limit)
"""
_UPSERT_LINKS = f"""
    INSERT INTO gateway_links AS stored
        (ranch_id, gateway_id, last_seen_at, last_preferred_at, last_location, is_sender)
    SELECT ranch_id, gateway_id, seen_at, preferred_at, coalesce(g.location, g.reported_location), is_sender
    FROM {_BATCH} JOIN ranches USING (ranch_id) JOIN gateways g USING (gateway_id) ORDER BY 1, 2
    ON CONFLICT (ranch_id, gateway_id) DO UPDATE SET
        last_location = excluded.last_location,
        is_sender = coalesce(excluded.is_sender, stored.is_sender),
        last_seen_at = greatest(stored.last_seen_at, excluded.last_seen_at),
        last_preferred_at = greatest(stored.last_preferred_at, excluded.last_preferred_at)
"""
_SELECT_SHARED = """
    SELECT true FROM gateway_links WHERE gateway_id = ANY ($1) GROUP BY gateway_id HAVING count(*) > 1
"""
# Restored contacts are as old as the backup. `counter_floor` is the time of the restore, in microseconds.
_RESTORE_AGE_S = "(SELECT date_part('epoch', now()) - counter_floor / 1e6 FROM installation)"
# SKIP LOCKED leaves a link to a concurrent contact or to a second owner.
_UPDATE_SILENCE = f"""
    WITH due AS (
        SELECT ranch_id, gateway_id, name, now, l.last_seen_at < now - {LINK_LIFETIME_S} AS is_expired
        FROM unnest($1::text[], $2::float8[]) AS times (ranch_id, now)
        JOIN gateway_links l USING (ranch_id) JOIN gateways g USING (gateway_id)
        WHERE l.last_seen_at < now - {LINK_LIFETIME_S} OR CASE
            WHEN is_announced_silent THEN g.last_seen_at >= now - {SILENCE_S}
            ELSE g.last_seen_at < now - {SILENCE_S} AND last_preferred_at > g.last_seen_at - {_RELIANCE_S}
                AND {_RESTORE_AGE_S} > {SILENCE_S}
        END
        FOR UPDATE OF l SKIP LOCKED
    ), deleted AS (
        DELETE FROM gateway_links l USING due d
        WHERE (l.ranch_id, l.gateway_id) = (d.ranch_id, d.gateway_id) AND is_expired
    )
    UPDATE gateway_links l SET is_announced_silent = NOT is_announced_silent FROM due d
    WHERE (l.ranch_id, l.gateway_id) = (d.ranch_id, d.gateway_id) AND NOT is_expired
    RETURNING l.ranch_id, CASE WHEN is_announced_silent THEN 'gateway_silent' ELSE 'gateway_recovered' END,
        now, l.gateway_id, name
"""


async def write_gateway_contacts(database: Database, contacts: Sequence[GatewayContact]) -> bool:
    """Return whether one of the gateways has links to several ranches."""
    columns = list(zip(*contacts, strict=True))
    async with database.write() as connection:
        await connection.execute(_UPSERT_GATEWAYS, *columns)
        await connection.execute(_UPSERT_LINKS, *columns)
        is_shared = await connection.fetchval(_SELECT_SHARED, {contact.gateway_id for contact in contacts})
    return bool(is_shared)


async def list_gateway_states(
    database: Database, ranch_ids: Sequence[str]
) -> list[tuple[str, str, float, int, bool | None]]:
    """List the ranch id, gateway id, last contact, learned limit (or 0) and `is_sender` of each link."""
    rows = await database.fetch(
        """
        SELECT ranch_id, gateway_id, g.last_seen_at, coalesce(learned_downlink_limit, 0), is_sender
        FROM gateway_links JOIN gateways g USING (gateway_id) WHERE ranch_id = ANY ($1)
        """,
        ranch_ids,
    )
    return list(map(tuple, rows))


async def announce_silence(database: Database, times: Mapping[str, float]) -> None:
    """Append the events that are due at `times`, by ranch id, and delete the links that have expired."""
    async with database.write(is_poll=True) as connection:
        rows = await connection.fetch(_UPDATE_SILENCE, list(times), list(times.values()))
        events = [
            NewEvent(ranch_id, event_type, now, details={"gateway_id": gateway_id, "gateway_name": name})
            for ranch_id, event_type, now, gateway_id, name in rows
        ]
        await append_events(connection, events)


async def delete_excess_links(database: Database, ranch_id: str) -> None:
    """Keep `MAX_LINKS_PER_RANCH` links: those of named gateways, and then the most recent ones."""
    async with database.write() as connection:
        await connection.execute(
            """
            DELETE FROM gateway_links WHERE ranch_id = $1 AND gateway_id IN (
                SELECT gateway_id FROM gateway_links l JOIN gateways USING (gateway_id) WHERE ranch_id = $1
                ORDER BY name IS NULL, l.last_seen_at DESC, gateway_id DESC OFFSET $2
            )
            """,
            ranch_id,
            MAX_LINKS_PER_RANCH,
        )


async def fetch_link_revision(database: Database) -> object:
    """Return a value that changes whenever a link is added or deleted."""
    [row] = await database.poll("SELECT count(*), max(created_at) FROM gateway_links")
    return tuple(row)


async def list_neighbours(database: Database) -> list[tuple[str, str]]:
    """List pairs of ranches that share a gateway, in the order in which that became known."""
    rows = await database.fetch(
        """
        SELECT first_ranch_id, ranch_id FROM (
            SELECT ranch_id, created_at,
                first_value(ranch_id) OVER (PARTITION BY gateway_id ORDER BY created_at, ranch_id)
            FROM gateway_links
        ) AS links (ranch_id, created_at, first_ranch_id)
        WHERE ranch_id <> first_ranch_id GROUP BY 1, 2 ORDER BY min(created_at), 1, 2
        """
    )
    return list(map(tuple, rows))
