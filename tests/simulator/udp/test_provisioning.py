"""SIM8: an interrupted provisioning deletes what it has created."""

import asyncio
from contextlib import AsyncExitStack
from unittest.mock import AsyncMock, Mock

import pytest

from cuesta.simulator.udp import tts_provisioning


async def test_a_gateway_is_deleted_after_an_interruption_of_its_creation(monkeypatch):
    deleted_paths = []

    async def send_request(method, path, body=None):
        if method == "DELETE":
            deleted_paths.append(path)
        elif path.endswith("/gateways"):
            task.cancel()
            await asyncio.sleep(0)

    async def provision_fleet():
        inventory = Mock(list_gateway_euis=lambda: ["A", "B"])
        inventory.name = "fleet"
        async with AsyncExitStack() as cleanup:
            await tts_provisioning.provision_tts(
                cleanup, Mock(), "admin", Mock(radio=Mock(region="EU868")), inventory
            )

    api = AsyncMock(send_request=send_request, fetch_json=AsyncMock(return_value={}))
    monkeypatch.setattr(tts_provisioning, "TtsApi", lambda *_: api)
    task = asyncio.create_task(provision_fleet())
    with pytest.raises(asyncio.CancelledError):
        await task
    assert deleted_paths == ["gateways/fleet-a", "applications/fleet"]
