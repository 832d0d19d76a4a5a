"""What a forecast reads about the fleet, and the forecasts' status and results."""

from collections import defaultdict
from dataclasses import dataclass
from datetime import datetime, timedelta
from typing import Any, NamedTuple

from cuesta.protocol.fence import Fence
from cuesta.storage.connection.database import BULK_TIMEOUT_S, Database
from cuesta.storage.errors import ConflictError, NotFoundError
from cuesta.storage.plans.versions import fetch_assignments
from cuesta.storage.ranches.attempts import Attempt, claim_request
from cuesta.storage.ranches.transactions import RanchSnapshot

LEASE = timedelta(seconds=30)
KEPT_FORECAST_COUNT = 20


class HerdFacts(NamedTuple):
    herd_id: str
    dev_euis: list[str]
    capabilities: list[int | None]
    longitude: int | None  # The median longitude, in grid units.
    latitude: int | None
    held_fences: tuple[Fence, ...]  # Most of the herd's collars hold these fences. The latest is first.


@dataclass(frozen=True, slots=True)
class ForecastRecord:
    id: str
    status: str
    created_at: datetime
    deadline_s: float
    ranches: list[dict[str, Any]]


async def fetch_herd_facts(ranch: RanchSnapshot) -> list[HerdFacts]:
    rows = await ranch.connection.fetch(
        """
        SELECT herd_id, array_agg(dev_eui), array_agg(capabilities),
            percentile_disc(0.5) WITHIN GROUP (ORDER BY longitude),
            percentile_disc(0.5) WITHIN GROUP (ORDER BY latitude),
            mode() WITHIN GROUP (ORDER BY held_versions) AS versions
        FROM collars LEFT JOIN contacts USING (dev_eui) WHERE ranch_id = $1 AND retired_at IS NULL
        GROUP BY 1 ORDER BY 1
        """,
        ranch.ranch_id,
    )
    keys = {(ranch.ranch_id, version) for row in rows for version in row["versions"]}
    assignments = (await fetch_assignments(ranch.connection, keys)).values()
    fences = {assignment.version: assignment.fence for assignment in assignments if assignment.fence.rings}
    return [
        HerdFacts._make(
            [*values, tuple(dict.fromkeys(fences[version] for version in versions if version in fences))]
        )
        for *values, versions in rows
    ]


async def count_herd_collars(database: Database) -> defaultdict[str, dict[str, int]]:
    """Count the active collars, by ranch id and herd id."""
    query = "SELECT ranch_id, herd_id, count(*) FROM collars WHERE retired_at IS NULL GROUP BY 1, 2"
    async with database.read(BULK_TIMEOUT_S) as connection:
        rows = await connection.fetch(query)
    counts: defaultdict[str, dict[str, int]] = defaultdict(dict)
    for ranch_id, herd_id, collar_count in rows:
        counts[ranch_id][herd_id] = collar_count
    return counts


async def list_gateway_facts(database: Database) -> list[tuple[str, list[float] | None, int | None]]:
    """List each gateway's id, location and learned limit on downlinks per minute."""
    query = "SELECT gateway_id, coalesce(location, reported_location), learned_downlink_limit FROM gateways"
    return list(map(tuple, await database.fetch(query)))


async def insert_forecast(database: Database, forecast_id: str, deadline_s: float, attempt: Attempt) -> bool:
    """Return False if another attempt has started the forecast."""
    async with database.write() as connection:
        await connection.execute("LOCK forecasts IN EXCLUSIVE MODE")
        if not await claim_request(connection, attempt):
            return False
        if other_id := await connection.fetchval(
            "SELECT forecast_id FROM forecasts WHERE running_until > now()"
        ):
            raise ConflictError(
                f"forecast {other_id} is still running", "forecast_running", forecast_id=other_id
            )
        await connection.execute(
            """
            WITH pruned AS (
                DELETE FROM forecasts
                WHERE forecast_id IN (SELECT forecast_id FROM forecasts ORDER BY created_at DESC OFFSET $4)
            )
            INSERT INTO forecasts (forecast_id, deadline_s, running_until) VALUES ($1, $2, now() + $3)
            """,
            forecast_id,
            deadline_s,
            LEASE,
            KEPT_FORECAST_COUNT - 1,
        )
    return True


async def update_forecast(
    database: Database, forecast_id: str, lease: timedelta, ranches: object = None
) -> None:
    async with database.write() as connection:
        query = "UPDATE forecasts SET running_until = now() + $2, ranches = $3 WHERE forecast_id = $1"
        await connection.execute(query, forecast_id, lease, ranches)


async def get_forecast(database: Database, forecast_id: str) -> ForecastRecord:
    """The id `latest` selects the newest forecast."""
    rows = await database.fetch(
        """
        SELECT forecast_id,
            CASE WHEN ranches IS NOT NULL THEN 'complete' WHEN running_until > now() THEN 'running'
                ELSE 'failed' END,
            created_at, deadline_s, coalesce(ranches, '[]')
        FROM forecasts WHERE $1 IN (forecast_id, 'latest') ORDER BY created_at DESC LIMIT 1
        """,
        forecast_id,
    )
    if not rows:
        raise NotFoundError(f"forecast {forecast_id!r} does not exist")
    return ForecastRecord(*rows[0])
