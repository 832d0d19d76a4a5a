"""How far the archive is behind the database."""

from math import inf
from typing import NamedTuple

from cuesta.storage.connection.database import Database

BASE_BACKUP_INTERVAL_S = 86_400
_CLOCK_TOLERANCE_S = 10


class BackupAges(NamedTuple):
    """An age is infinite if nothing has been uploaded, or if the clock has since stepped back."""

    base_backup_s: float
    archived_wal_s: float


async def fetch_backup_ages(database: Database) -> BackupAges:
    [row] = await database.fetch(
        """
        SELECT coalesce(date_part('epoch', now() - backed_up_at), 'Infinity'),
            coalesce(date_part('epoch', now() - last_archived_time), 'Infinity')
        FROM installation, pg_stat_archiver
        """
    )
    return BackupAges(*(inf if age_s < -_CLOCK_TOLERANCE_S else age_s for age_s in row))


async def record_base_backup(database: Database) -> None:
    async with database.write() as connection:
        await connection.execute("UPDATE installation SET backed_up_at = now()")


async def forget_base_backup(database: Database) -> None:
    async with database.write() as connection:
        await connection.execute("UPDATE installation SET backed_up_at = NULL")
