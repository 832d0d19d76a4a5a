"""Samples what the sessions of the primary wait for, and how much it writes."""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import AsyncIterator
from dataclasses import dataclass
from itertools import pairwise
from math import inf
from typing import NamedTuple

from cuesta.simulator.run.errors import SimulationError
from cuesta.storage.connection.database import BULK_TIMEOUT_S, Database
from cuesta.storage.errors import StoreUnavailableError

SAMPLE_INTERVAL_S = 0.2
_CHECK_ATTEMPTS = 5
_CONTACT_SETTLING_TIME_S = 1.5  # Above the interval at which a throttled node writes contacts.
_IDLE = "idle"

# A role without privileges sees the wait events of its own sessions, which are those of the backend.
_SELECT_SAMPLE = f"""
    SELECT pg_postmaster_start_time()::text, (pg_current_wal_lsn() - '0/0')::bigint,
        (SELECT xact_commit FROM pg_stat_database WHERE datname = current_database()),
        ARRAY(
            SELECT CASE WHEN state = 'idle' THEN '{_IDLE}'
                ELSE coalesce(wait_event_type || ':' || wait_event, 'running') END
            FROM pg_stat_activity WHERE usename = current_user AND pid <> pg_backend_pid()
        )
"""


class DatabaseSample(NamedTuple):
    taken_at: float
    activities: Counter[str]
    server_start_time: str  # The counters continue only while it stays the same.
    wal_bytes: int
    commit_count: int


@dataclass
class DatabaseReport:
    sample_count: int
    max_connection_count: int
    # The mean number of sessions in each wait event, or "running", largest first. Idle ones are omitted.
    mean_sessions: dict[str, float]
    wal_bytes_per_second: float
    commits_per_second: float


@contextlib.asynccontextmanager
async def _open_database(url: str, purpose: str) -> AsyncIterator[Database]:
    try:
        async with Database(url, pool_size=1) as database:
            yield database
    except (StoreUnavailableError, ValueError) as error:
        raise SimulationError(f"cannot {purpose}: {error}") from None


async def check_database(url: str) -> None:
    """Raise SimulationError if this machine cannot sample the database, whose figures would be missing."""
    async with _open_database(url, "sample the database from this machine") as database:
        for _ in range(_CHECK_ATTEMPTS - 1):
            with contextlib.suppress(StoreUnavailableError):
                await database.poll(_SELECT_SAMPLE)
                return
            await asyncio.sleep(SAMPLE_INTERVAL_S)
        await database.poll(_SELECT_SAMPLE)


async def wait_for_contacts(url: str) -> None:
    """Wait until the nodes have written the warm-up's contacts, and analyze the tables that it has filled."""
    async with _open_database(url, "wait for the contacts in the database") as database:
        previous_count = None
        while True:
            async with database.read(BULK_TIMEOUT_S) as connection:
                contact_count = await connection.fetchval("SELECT count(*) FROM contacts")
            if contact_count == previous_count:
                break
            previous_count = contact_count
            await asyncio.sleep(_CONTACT_SETTLING_TIME_S)
        async with database.write(BULK_TIMEOUT_S) as connection:
            await connection.execute("ANALYZE (SKIP_LOCKED) collars, contacts, edits, ranches")


async def sample_database(url: str, end_time: float) -> list[DatabaseSample]:
    """Follow the primary until the monotonic `end_time`. While none answers, there are no samples."""
    samples: list[DatabaseSample] = []
    await collect_samples(url, samples, end_time)
    return samples


async def collect_samples(url: str, samples: list[DatabaseSample], end_time: float = inf) -> None:
    """Append to `samples`, which a caller that cancels the task keeps."""
    async with Database(url, pool_size=1) as database:
        while time.monotonic() < end_time:
            with contextlib.suppress(StoreUnavailableError):
                [(*counters, activities)] = await database.poll(_SELECT_SAMPLE)
                samples.append(DatabaseSample(time.monotonic(), Counter(activities), *counters))
            await asyncio.sleep(SAMPLE_INTERVAL_S)


def summarize_database(samples: list[DatabaseSample]) -> DatabaseReport | None:
    pairs = [pair for pair in pairwise(samples) if pair[0].server_start_time == pair[1].server_start_time]
    if not pairs:
        return None
    duration_s = sum(later.taken_at - earlier.taken_at for earlier, later in pairs)
    activities = sum((sample.activities for sample in samples), Counter[str]())
    return DatabaseReport(
        sample_count=len(samples),
        max_connection_count=max(sample.activities.total() for sample in samples),
        mean_sessions={
            name: count / len(samples) for name, count in activities.most_common() if name != _IDLE
        },
        wal_bytes_per_second=sum(later.wal_bytes - earlier.wal_bytes for earlier, later in pairs)
        / duration_s,
        commits_per_second=sum(later.commit_count - earlier.commit_count for earlier, later in pairs)
        / duration_s,
    )
