import pytest_asyncio

from tests.support.receiver import serve_receiver


@pytest_asyncio.fixture(loop_scope="module")
async def receiver():
    async with serve_receiver() as running_receiver:
        yield running_receiver
