import pytest

from tests.support.network_servers import FakeChirpStack, FakeTts


@pytest.fixture
async def tts(monkeypatch):
    # The stand-in writes each event before its response.
    monkeypatch.setattr("cuesta.integrations.tts.queue_api.MAX_EVENT_DELAY_S", 0.5)
    monkeypatch.setattr("cuesta.integrations.tts.queue_api._CLOSE_TIMEOUT_S", 60)
    async with FakeTts().serve() as server:
        yield server


@pytest.fixture
async def chirpstack():
    async with FakeChirpStack().serve() as server:
        yield server
