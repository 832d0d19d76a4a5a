"""A backlog of transactions, such as the one that follows a partition, does not stop all of them."""

import asyncio
import contextlib

import pytest

from cuesta.storage.connection.database import Database
from cuesta.storage.errors import StoreUnavailableError

DURATION_S, ARRIVAL_INTERVAL_S, TIMEOUT_S = 0.1, 0.025, 1


@pytest.mark.parametrize(("pool_size", "lock_key"), [(8, "ranch"), (1, None)])
async def test_transactions_keep_committing_at_four_times_the_capacity(database_url, pool_size, lock_key):
    async def run_transaction(index):
        await asyncio.sleep(index * ARRIVAL_INTERVAL_S)
        with contextlib.suppress(StoreUnavailableError):
            async with database.write(TIMEOUT_S, lock_key) as connection:
                await connection.execute(f"SELECT pg_sleep({DURATION_S})")
            return True
        return False

    async with Database(database_url, pool_size) as database:
        outcomes = await asyncio.gather(*map(run_transaction, range(100)))
    assert sum(outcomes[40:90]) >= 4  # The queue is full throughout, and the capacity is 12.
