"""Transaction priorities: an urgent transaction aborts the preemptible ones whose locks it waits for.

The database ends their sessions, so this also works if their node is busy or paused (journal/preemption.md).
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from typing import Literal

import asyncpg

from cuesta.storage.connection.primary import SERVER_ERRORS, Connection, Primary

# "urgent_bulk" aborts preemptible transactions too, but can take long, so an urgent one aborts it.
Priority = Literal["urgent", "urgent_bulk", "normal", "preemptible"]

GRACE_PERIOD_S = 0.2  # An ordinary edit commits within this time, so it is not aborted.
SESSION_LOSS_ERRORS = (
    ConnectionError,
    asyncpg.AdminShutdownError,
    asyncpg.ConnectionDoesNotExistError,
    asyncpg.InterfaceError,
    asyncpg.InternalClientError,
)

PREEMPTIBLE_PRIORITIES = ("preemptible", "urgent_bulk")
_ABORTED_PRIORITIES = {"urgent": PREEMPTIBLE_PRIORITIES, "urgent_bulk": ("preemptible",)}
MARK_MAINTENANCE = "SET LOCAL application_name = 'cuesta maintenance'"  # Nothing aborts such a transaction.

# A session counts as active from a Parse until its Sync, so the idle timeout misses it if its node fails.
TERMINATE_ABANDONED_SESSIONS = """
    SELECT pg_terminate_backend(pid) FROM pg_catalog.pg_stat_activity
    WHERE application_name IN ('cuesta', 'cuesta preemptible', 'cuesta urgent_bulk')
        AND usename = current_user AND datname = current_database()
        AND state = 'active' AND wait_event = 'ClientRead'
        AND query_start < now() - current_setting('idle_in_transaction_session_timeout')::interval
"""

# A session that waits for the standby has already committed.
_TERMINATE_BLOCKERS = f"""
    WITH RECURSIVE blockers (pid) AS (
        SELECT $1::integer UNION SELECT unnest(pg_blocking_pids(pid)) FROM blockers
    )
    SELECT pg_terminate_backend(pid) FROM blockers JOIN pg_stat_activity USING (pid)
    WHERE application_name = ANY ($2) AND usename = current_user
        AND xact_start < now() - interval '{GRACE_PERIOD_S} s' AND wait_event IS DISTINCT FROM 'SyncRep'
"""


def list_priority_settings(priority: Priority) -> list[str]:
    """Return the statements that let other transactions abort one of `priority`."""
    return [f"SET LOCAL application_name = 'cuesta {priority}'"] * (priority in PREEMPTIBLE_PRIORITIES)


@asynccontextmanager
async def preempt_blockers(
    primary: Primary, connection: Connection, priority: Priority
) -> AsyncIterator[None]:
    """Abort the transactions that yield to `priority` and block `connection`, directly or not."""
    if not (
        names := [f"cuesta {aborted_priority}" for aborted_priority in _ABORTED_PRIORITIES.get(priority, ())]
    ):
        yield
        return
    task = asyncio.create_task(_terminate_periodically(primary, connection.get_server_pid(), names))
    try:
        yield
    finally:
        task.cancel()


async def _terminate_periodically(primary: Primary, blocked_pid: int, application_names: list[str]) -> None:
    await asyncio.sleep(GRACE_PERIOD_S)
    while primary.is_open:
        with suppress(*SERVER_ERRORS):  # The urgent transaction reports an outage.
            await primary.execute_unqueued(_TERMINATE_BLOCKERS, blocked_pid, application_names)
        await asyncio.sleep(GRACE_PERIOD_S / 2)
