"""Transactions that each claim one ranch with pending tasks, and apply them. Any process may run them."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

from cuesta.storage.connection.database import BULK_TIMEOUT_S, Database
from cuesta.storage.errors import LockTimeoutError
from cuesta.storage.ranches.transactions import lock_ranch
from cuesta.storage.releases.tasks import apply_tasks

FREE_LOCK_TIMEOUT_S = 0.1  # A batch of receipts holds the locks of collars for less.
BUSY_LOCK_TIMEOUT_S = 0.6  # This outlasts the preemption of another transaction.

_PENDING_RANCHES = """(
    SELECT ranch_id FROM release_tasks WHERE is_pending AND ranch_id > $1 ORDER BY ranch_id OFFSET 0
) AS pending"""
_CLAIM_FREE_RANCH = f"""
    SELECT free.ranch_id FROM {_PENDING_RANCHES}, LATERAL (
        SELECT ranch_id FROM ranches WHERE ranch_id = pending.ranch_id FOR NO KEY UPDATE SKIP LOCKED
    ) AS free LIMIT 1
"""
# Only one transaction of the whole cluster waits for a locked ranch.
_CLAIM_BUSY_RANCH = f"""
    SELECT ranch_id FROM {_PENDING_RANCHES}
    WHERE pg_try_advisory_xact_lock(hashtext('release_tasks'), hashtext(ranch_id)) LIMIT 1
"""


@dataclass(slots=True)
class Pass:
    """One visit of the ranches with pending tasks, in the order of their ids. Coroutines can share it."""

    database: Database
    get_time: Callable[[str], float]
    waits_for_locks: bool
    cursor: str = ""

    async def apply_next_ranch(self) -> bool:
        """Return False at the end of the pass. A ranch that stays locked is left for a later pass."""
        timeout_s = BUSY_LOCK_TIMEOUT_S if self.waits_for_locks else FREE_LOCK_TIMEOUT_S
        query = _CLAIM_BUSY_RANCH if self.waits_for_locks else _CLAIM_FREE_RANCH
        ranch_id = None
        with suppress(LockTimeoutError):
            async with self.database.write(
                BULK_TIMEOUT_S, reuses_plans=True, lock_timeout_s=timeout_s, priority="urgent", is_poll=True
            ) as connection:
                if ranch_id := await connection.fetchval(query, self.cursor):
                    self.cursor = max(self.cursor, ranch_id)
                    await apply_tasks(await lock_ranch(connection, ranch_id, self.get_time(ranch_id)), True)
        return ranch_id is not None


async def count_pending_tasks(database: Database, release_id: str) -> int:
    """The result may only decide whether to wait for longer."""
    query = "SELECT count(*) FROM release_tasks WHERE is_pending AND release_id || '' = $1"
    return int((await database.poll(query, release_id, reuses_plans=True))[0][0])
