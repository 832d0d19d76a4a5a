"""The coordinator on a real store, beside two scripted peers."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from cuesta.node.membership import coordinator
from cuesta.node.membership.coordinator import LOAD_PROCEDURE, Coordinator, LoadReport, RanchCounts
from cuesta.node.membership.ownership import Ownership
from cuesta.service.connections.outbound import CallError
from cuesta.service.membership.placement import CellPlacement, Placement
from cuesta.storage.connection.database import Database
from cuesta.storage.maintenance.upgrade import migrate

RANCH_IDS = [f"ranch-{index}" for index in range(60)]
COUNTS = RanchCounts(20, 3000, 0)


class ScriptedPeers:
    """The coordinator runs on node a."""

    def __init__(self, owners):
        self.connections = dict.fromkeys(["b:1", "c:1"])
        self.placement = Placement(1, {key: CellPlacement(key, (owner,)) for key, owner in owners.items()})
        self.busy_ratios = dict.fromkeys(self.connections, 0.3)
        self.load_copies = AsyncMock(side_effect=list)

    def get_live_addresses(self):
        return list(self.connections)

    def adopt_placement(self, placement):
        self.placement = placement

    async def call(self, address, procedure, ranch_ids, *_):
        return await self.load_copies(ranch_ids)

    def list_owned(self, address):
        return [key for key, cell in self.placement.cells.items() if cell.addresses[0] == address]

    async def call_reachable(self, procedure, *_):
        assert procedure == LOAD_PROCEDURE
        return {
            address: LoadReport(2.0, False, dict.fromkeys(self.list_owned(address), COUNTS), ratio)
            for address, ratio in self.busy_ratios.items()
        }


@pytest.fixture
async def start_coordinator(database_url, monkeypatch):
    """Provide a function that starts a coordinator, and returns one that runs its updates."""
    clock = SimpleNamespace(now=1000.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(coordinator, "time", clock)
    monkeypatch.setattr(coordinator, "list_ranch_ids", AsyncMock(return_value=RANCH_IDS))

    def start(peers):
        reconciler = Mock(collar_count=COUNTS.collar_count, pending_count=0)
        ranches = Mock(complete_load_count=0, load_copies=peers.load_copies)
        ranches.list_owned = lambda: [
            Mock(ranch_id=key, is_stale=False, webhook_count=25, reconciler=reconciler)
            for key in peers.list_owned("a:1")
        ]
        loop_monitor = Mock(runnable_time_s=0.0, disturbed_at=0.0)
        instance = Coordinator(database, Ownership("a:1"), ranches, peers, loop_monitor)

        async def run_updates(duration_s):
            for _ in range(round(duration_s / coordinator.UPDATE_INTERVAL_S)):
                clock.now += coordinator.UPDATE_INTERVAL_S
                loop_monitor.runnable_time_s += 0.3 * coordinator.UPDATE_INTERVAL_S
                await instance.update_placement()

        return run_updates

    async with Database(database_url) as database:
        await migrate(database)
        yield start


@pytest.mark.parametrize("answer", [Mock(return_value=[]), CallError("timed out")], ids=["no", "none"])
async def test_a_cell_moves_only_after_its_target_has_confirmed_the_load(start_coordinator, answer):
    peers = ScriptedPeers({key: ["a:1", "b:1"][index % 2] for index, key in enumerate(RANCH_IDS)})
    peers.load_copies.side_effect = answer
    run_updates = start_coordinator(peers)
    await run_updates(10)
    assert [cell.addresses[1:] for cell in peers.placement.cells.values()].count(("c:1",)) == 1
    await run_updates(60)
    assert peers.list_owned("c:1") == []
    peers.load_copies.side_effect = list
    await run_updates(60)
    assert len(peers.list_owned("c:1")) >= 18


async def test_a_ranch_joins_a_cell_only_after_its_owner_has_confirmed_the_load(
    start_coordinator, monkeypatch
):
    monkeypatch.setattr(coordinator, "list_neighbours", AsyncMock(return_value=[("ranch-1", "ranch-2")]))
    peers = ScriptedPeers({key: ["a:1", "b:1", "c:1"][index % 3] for index, key in enumerate(RANCH_IDS)})
    peers.load_copies.side_effect = Mock(return_value=[])
    run_updates = start_coordinator(peers)
    await run_updates(10)
    assert peers.placement.cells["ranch-2"] == CellPlacement("ranch-2", ("c:1", "b:1"))
    peers.load_copies.side_effect = list
    await run_updates(0.5)
    assert peers.placement.cells["ranch-2"].addresses[0] == "b:1"
    assert peers.placement.cells["ranch-2"].cell_id == "ranch-1"


async def test_a_slow_node_keeps_its_smaller_share_under_the_next_coordinator(start_coordinator):
    peers = ScriptedPeers({key: ["a:1", "b:1", "c:1"][index % 3] for index, key in enumerate(RANCH_IDS)})
    run_updates = start_coordinator(peers)
    peers.busy_ratios["c:1"] = 0.95
    await run_updates(20)
    peers.busy_ratios["c:1"] = 0.4
    await run_updates(60)
    owned_ids = peers.list_owned("c:1")
    assert len(owned_ids) < 17
    await start_coordinator(peers)(60)
    assert peers.list_owned("c:1") == owned_ids
