"""The rows of a release, and of the herds that it lists."""

from collections.abc import Collection
from dataclasses import dataclass

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import NotFoundError
from cuesta.storage.releases.selection import SurveyedHerd


@dataclass(frozen=True, slots=True)
class ReleaseRecord:
    id: str
    name: str
    author: str
    created_at: float
    is_hazard: bool
    ended_at: float | None
    ended_by: str | None
    undone_at: float | None
    undone_by: str | None
    area: bytes | None = None  # A list omits it.


_COLUMNS = "release_id, name, author, created_at, hazards NOTNULL, ended_at, ended_by, undone_at, undone_by"
_UPSERT_HERDS = """
    INSERT INTO release_herds AS stored
    SELECT $1, * FROM unnest(
        $2::text[], $3::text[], $4::text[], $5::text[], $6::integer[], $7::float8[], $8::float8[]
    )
    ON CONFLICT (release_id, herd_key) DO UPDATE SET (reason, collar_count, longitude, latitude)
        = (excluded.reason, excluded.collar_count, excluded.longitude, excluded.latitude)
    WHERE stored.reason IS NULL AND excluded.reason NOTNULL
"""


async def fetch_release(connection: Connection, release_id: str, *, locks: bool = False) -> ReleaseRecord:
    query = f"SELECT {_COLUMNS}, area FROM releases WHERE release_id = $1 {'FOR NO KEY UPDATE' * locks}"
    if (row := await connection.fetchrow(query, release_id)) is None:
        raise NotFoundError(f"release {release_id!r} does not exist")
    return ReleaseRecord(*row)


async def list_releases(database: Database, after: str | None, limit: int) -> list[ReleaseRecord]:
    """Return the releases that are older than the one with the id `after`, newest first."""
    query = f"""
        SELECT {_COLUMNS} FROM releases WHERE $1::text IS NULL
            OR (created_at, release_id) < (SELECT created_at, release_id FROM releases WHERE release_id = $1)
        ORDER BY created_at DESC, release_id DESC LIMIT $2
    """
    return [ReleaseRecord(*row) for row in await database.fetch(query, after, limit)]


async def insert_herds(connection: Connection, release_id: str, herds: Collection[SurveyedHerd]) -> None:
    """A herd that the release has already selected keeps its row."""
    rows = [
        (
            herd.key,
            herd.ranch_id,
            herd.herd_id,
            herd.reason,
            herd.collar_count,
            *(herd.location or [None] * 2),
        )
        for herd in sorted(herds, key=lambda each: each.key)
    ]
    if rows:
        await connection.execute(_UPSERT_HERDS, release_id, *zip(*rows, strict=True))
