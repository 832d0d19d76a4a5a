"""Gateways as the API shows them, and the name and location that the operator gives one."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from cuesta.storage.collars.collar_states import JOIN_CONTACTS
from cuesta.storage.connection.database import Database
from cuesta.storage.gateways.links import SILENCE_S
from cuesta.storage.ranches.attempts import Attempt, claim_request


@dataclass(frozen=True, slots=True)
class GatewayRecord:
    gateway_id: str
    name: str | None
    location: list[float] | None
    last_seen_at: float | None


@dataclass(frozen=True, slots=True)
class LinkRecord(GatewayRecord):
    ranch_id: str
    is_silent: bool
    ranch_count: int
    # This counts, by herd id, the pending collars that the gateway last heard best.
    pending_counts: dict[str, int]


_SELECT_LINKS = f"""
    WITH herd_counts AS (
        SELECT ranch_id, gateway_id, herd_id, count(*) FROM collars c {JOIN_CONTACTS}
        WHERE ranch_id = ANY ($1) AND queued_at IS NOT NULL AND retired_at IS NULL AND gateway_id NOTNULL
        GROUP BY 1, 2, 3
    ), pending AS (
        SELECT ranch_id, gateway_id, jsonb_object_agg(herd_id, count) AS counts FROM herd_counts GROUP BY 1, 2
    )
    SELECT gateway_id, name,
        CASE WHEN $3 OR l.last_seen_at >= now - {SILENCE_S} THEN coalesce(location, reported_location)
            ELSE last_location END,
        g.last_seen_at, ranch_id, g.last_seen_at < now - {SILENCE_S},
        (SELECT count(*) FROM gateway_links WHERE gateway_id = g.gateway_id), coalesce(counts, '{{}}')
    FROM unnest($1::text[], $2::float8[]) AS times (ranch_id, now)
    JOIN gateway_links l USING (ranch_id) JOIN gateways g USING (gateway_id)
    LEFT JOIN pending USING (ranch_id, gateway_id) ORDER BY ranch_id, gateway_id
"""


async def list_links(
    database: Database, times: Mapping[str, float], *, is_staff: bool
) -> Sequence[LinkRecord]:
    """List the gateways of the ranches whose present times are `times`.

    Only the staff sees where a gateway has moved since it last heard a ranch.
    """
    rows = await database.fetch(_SELECT_LINKS, list(times), list(times.values()), is_staff, reuses_plans=True)
    return [LinkRecord(*row) for row in rows]


async def put_gateway(
    database: Database, gateway_id: str, changes: Mapping[str, Any], attempt: Attempt | None = None
) -> GatewayRecord:
    """Set those of `name` and `location` that `changes` has. The gateway need not have been heard yet."""
    async with database.write() as connection:
        if not await claim_request(connection, attempt):
            changes = {}
        [row] = await connection.fetch(
            """
            INSERT INTO gateways AS stored (gateway_id, name, location) VALUES ($1, $2, $3)
            ON CONFLICT (gateway_id) DO UPDATE SET
                name = CASE WHEN 'name' = ANY ($4) THEN excluded.name ELSE stored.name END,
                location = CASE WHEN 'location' = ANY ($4) THEN excluded.location ELSE stored.location END
            RETURNING gateway_id, name, coalesce(location, reported_location), last_seen_at
            """,
            gateway_id,
            changes.get("name"),
            changes.get("location"),
            list(changes),
        )
    return GatewayRecord(*row)
