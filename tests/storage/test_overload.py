"""A backlog of transactions, such as the one that follows a partition, does not stop all of them."""

import asyncio
import contextlib

import pytest

from cuesta.storage.connection.database import Database
from cuesta.storage.errors import StoreUnavailableError

ARRIVAL_INTERVAL_S = 0.025


async def run_transactions(database, lock_key, count, duration_s, timeout_s):
    """Return whether each has committed."""

    async def run_transaction(index):
        await asyncio.sleep(index * ARRIVAL_INTERVAL_S)
        with contextlib.suppress(StoreUnavailableError):
            async with database.write(timeout_s, lock_key) as connection:
                await connection.execute(f"SELECT pg_sleep({duration_s})")
            return True
        return False

    async with database:
        return await asyncio.gather(*map(run_transaction, range(count)))


@pytest.mark.parametrize(("pool_size", "lock_key"), [(8, "ranch"), (1, None)])
async def test_transactions_keep_committing_at_four_times_the_capacity(database_url, pool_size, lock_key):
    outcomes = await run_transactions(
        Database(database_url, pool_size), lock_key, 100, duration_s=0.1, timeout_s=1
    )
    assert sum(outcomes[40:90]) >= 4  # The queue is full throughout, and the capacity is 12.


async def test_transactions_that_need_more_time_than_a_full_queue_leaves_keep_committing(database_url):
    outcomes = await run_transactions(Database(database_url), "ranch", 280, duration_s=0.9, timeout_s=2)
    assert any(outcomes[80:240])
