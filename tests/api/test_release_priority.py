import asyncio
import time

from cuesta.storage.ranches.transactions import write_ranch


async def test_an_emergency_release_outwaits_a_long_transaction(ranch):
    await ranch.move_herd()
    async with write_ranch(ranch.database, ranch.id, time.time(), timeout_s=30) as locked:
        release = asyncio.create_task(ranch.send_request("POST", "/release"))
        await locked.connection.execute("SELECT pg_sleep(5.5)")
    assert (await release).status == 201
