"""Advances a restored database's counters beyond every value that was issued since its backup.

An earlier restore can have left versions above the ceiling. Its `version_offset` bounds them, so it is also
recorded outside the database: beside the backup file, or in the archive. See
journal/bugs/lost-restored-database.md.
"""

from datetime import datetime, timedelta
from pathlib import Path
from typing import NamedTuple

import structlog

from cuesta.deploy.files import write_private_file
from cuesta.domain.schedules import MAX_VERSION_LEAD, VERSION_BURST
from cuesta.protocol.fence import MAX_VERSION
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import BackupError
from cuesta.storage.plans.versions import VERSION_CEILING

VERSION_RESERVE = 2 * VERSION_BURST  # The second half is for urgent edits, which no limit refuses.
_OFFSET_FILE_PREFIX = "cuesta-restored-"  # The offset is in the name, which every account can read.

logger = structlog.get_logger()


class ReplacedCounters(NamedTuple):
    last_version: int | None = None  # None without a ranch.
    version_offset: int = 0
    was_restored: bool = False  # Otherwise its offset comes from the reports of only some collars.
    last_sequence: int | None = None


async def fetch_replaced_counters(connection: Connection) -> ReplacedCounters:
    """The schema can be that of any release."""
    [row] = await connection.fetch(
        """SELECT max(last_version),
            coalesce((SELECT (to_jsonb(i) -> 'version_offset')::integer FROM installation i), 0),
            EXISTS (SELECT FROM installation WHERE version_floor > 0),
            (SELECT max(last_sequence) FROM event_counters)
        FROM ranches"""
    )
    return ReplacedCounters(*row)


async def fetch_version_offset(database: Database) -> int:
    [(offset,)] = await database.fetch("SELECT version_offset FROM installation")
    return int(offset)


async def advance_counters(
    connection: Connection, taken_at: datetime, replaced: ReplacedCounters, recorded_offset: int
) -> int:
    """Raise the versions, and set other counters to the time in microseconds. Return the new offset.

    An offset above that of the `replaced` database belongs to a lost one, whose whole reserve is skipped.
    The versions that collars reported are forgotten, because each can have received a later one.
    """
    [(now, ceiling, restored_offset, restored_version)] = await connection.fetch(
        f"""SELECT clock_timestamp(), {VERSION_CEILING}, version_offset,
            greatest(version_floor, (SELECT max(last_version) FROM ranches)) FROM installation"""
    )
    if now < taken_at:
        raise BackupError(
            f"the database's clock ({now}) is behind the backup's ({taken_at}); correct it first"
        )
    floor: int = max(ceiling, restored_version, replaced.last_version or 0)
    known_offset = replaced.version_offset if replaced.last_version and replaced.was_restored else 0
    if (lost_offset := max(recorded_offset, restored_offset, replaced.version_offset)) > known_offset:
        reserve_end = lost_offset + ceiling // 2 + VERSION_RESERVE
        floor = max(floor, min(reserve_end, ceiling + MAX_VERSION_LEAD - VERSION_RESERVE))
    offset: int = max(floor - ceiling // 2, known_offset)
    await connection.execute(
        """UPDATE installation SET counter_floor = date_part('epoch', clock_timestamp()) * 1e6,
            version_floor = $1, version_offset = $2""",
        floor,
        offset,
    )
    await connection.execute(
        """
        UPDATE ranches SET last_version = version_floor, revision = counter_floor + 1 FROM installation;
        UPDATE contacts SET reported_version = NULL, reported_stored_version = NULL
        """
    )
    await _lower_later_revisions(connection)
    # An earlier restore under a fast clock has left the sequences ahead of the time. They keep that lead.
    await connection.execute(
        """UPDATE event_counters SET last_sequence = greatest(counter_floor, last_sequence + $1, $2)
        FROM installation""",
        (now - taken_at) // timedelta(microseconds=1),
        replaced.last_sequence,
    )
    return offset


async def _lower_later_revisions(connection: Connection) -> None:
    """An earlier restore under a fast clock has left revisions above `counter_floor`. Keep their order."""
    for table in ("collars", "departures", "collar_groups"):
        await connection.execute(
            f"UPDATE {table} SET revision = counter_floor FROM installation WHERE revision > counter_floor"
        )
    await connection.execute(
        """UPDATE changes c SET revision = lowered.revision FROM (
            SELECT change_id,
                counter_floor - dense_rank() OVER (PARTITION BY ranch_id ORDER BY revision DESC) AS revision
            FROM changes, installation WHERE revision > counter_floor
        ) AS lowered WHERE lowered.change_id = c.change_id"""
    )


def read_offset_files(directory: Path) -> int:
    """Return the highest offset that a restore has recorded in `directory`, or 0."""
    texts = (
        path.name.removeprefix(_OFFSET_FILE_PREFIX) for path in directory.glob(f"{_OFFSET_FILE_PREFIX}*")
    )
    return max((int(text) for text in texts if text.isdecimal() and int(text) <= MAX_VERSION), default=0)


def write_offset_file(directory: Path, offset: int) -> None:
    """A read-only `directory` does not prevent a restore."""
    content = "Keep this file with the backups. With it, `cuesta restore` uses no version number twice.\n"
    try:
        write_private_file(directory / f"{_OFFSET_FILE_PREFIX}{offset}", content)
    except OSError as error:
        logger.warning("restore_not_recorded", directory=str(directory), reason=error.strerror)
