"""Writes resume if any one machine's disk hangs or fails. A slow disk causes no failover."""

import asyncio

import pytest

from cuesta.storage.connection.database import BULK_TIMEOUT_S, Database
from cuesta.storage.errors import StoreUnavailableError
from tests.support.cluster import RowWriter
from tests.support.database_faults import HANG, REQUIRES_DISK_FAULTS, inject_disk_fault

pytestmark = [
    pytest.mark.asyncio(loop_scope="module"),
    REQUIRES_DISK_FAULTS,
]

OBSERVATION_TIME_S = 25  # Twice the time after which a hung primary is replaced.


@pytest.mark.parametrize("fault", [HANG, "error=EIO"])
async def test_primary_with_a_failed_disk_is_replaced_and_rejoins(store, fault):
    index = await store.database.find_primary()
    async with RowWriter(store.database) as writer:
        async with inject_disk_fault(store, index, fault):
            await writer.wait_for_commits()
            assert await store.database.find_primary() != index
        await store.database.wait_until_healthy()
        await writer.wait_for_commits()
        assert not await writer.find_lost_rows()


@pytest.mark.parametrize("offset", [1, 2])
async def test_commits_continue_without_a_standby_whose_disk_hangs(store, offset):
    primary_index = await store.database.find_primary()
    async with RowWriter(store.database) as writer:
        async with inject_disk_fault(store, (primary_index + offset) % 3, HANG):
            await writer.wait_for_commits()
        await store.database.wait_until_healthy()
        await writer.wait_for_commits()
        assert not await writer.find_lost_rows()


async def test_primary_with_a_slow_disk_is_kept(store):
    index = await store.database.find_primary()
    async with RowWriter(store.database) as writer:
        async with inject_disk_fault(store, index, "delay_enter=4s"):
            await asyncio.sleep(OBSERVATION_TIME_S)
            assert await store.database.find_primary() == index
        await writer.wait_for_commits()
        assert not await writer.find_lost_rows()


async def test_transaction_on_a_hung_primary_fails_long_before_its_own_timeout(store):
    async with Database(store.database.url) as database:
        assert await database.can_commit()
        async with inject_disk_fault(store, await store.database.find_primary(), HANG):
            with pytest.raises(StoreUnavailableError):
                async with asyncio.timeout(OBSERVATION_TIME_S), database.write(BULK_TIMEOUT_S):
                    pass
