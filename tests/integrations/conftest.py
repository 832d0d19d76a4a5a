import pytest

from tests.support.network_servers import FakeChirpStack, FakeTts


@pytest.fixture
async def tts():
    async with FakeTts().serve() as server:
        yield server


@pytest.fixture
async def chirpstack():
    async with FakeChirpStack().serve() as server:
        yield server
