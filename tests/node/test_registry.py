import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from cuesta.node.membership.ownership import Ownership
from cuesta.node.ranches import registry
from cuesta.node.ranches.registry import Ranches
from cuesta.protocol.fence import NO_FENCE, Assignment
from cuesta.protocol.group_records import RanchGroups
from cuesta.protocol.records import CollarRecord
from cuesta.reconciler.settings import DeliverySettings
from cuesta.service.membership.placement import CellPlacement, Placement
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.delivery.changes import RanchChanges
from cuesta.storage.errors import StoreUnavailableError
from tests.support.fences import KEY


async def test_a_ranch_that_moves_to_another_node_leaves_no_backlog_on_its_gateways():
    database = Mock(fetch=AsyncMock(return_value=[]))
    ranches = Ranches(
        Mock(delivery=DeliverySettings()), database, Ownership("node:1"), Mock(), Mock(), Mock()
    )
    record = CollarRecord("0" * 16, KEY, assignments=(Assignment(1, NO_FENCE),), gateway_id="shared")
    ranches.activate("north").reconciler.update_collar(record)
    assert ranches.gateway_table["shared"].pending_fragment_count == 1
    await ranches.poll_store()
    assert ranches.list_all() == []
    assert ranches.gateway_table["shared"].pending_fragment_count == 0


async def test_a_poll_without_time_for_standby_copies_still_loads_all_owned_ranches(monkeypatch):
    ranch_ids = [f"ranch-{index}" for index in range(20)]
    database = Mock(fetch=AsyncMock(return_value=[(ranch_id, 1) for ranch_id in ranch_ids]))
    changes = RanchChanges(1, True, [], [], RanchGroups((), 0))
    monkeypatch.setattr("cuesta.node.ranches.registry.load_ranch", AsyncMock(return_value=changes))
    ownership = Ownership("node:1")
    ownership.add_ranches(ranch_ids)
    ownership.set_placement(Placement(), ["node:1", "node:2"])
    ranches = Ranches(
        Mock(delivery=DeliverySettings()), database, ownership, BackgroundTasks(), Mock(), Mock()
    )
    await ranches.poll_store(standby_load_time_s=0)
    assert 0 < ranches.complete_load_count == len(ranches.list_owned()) < len(ranch_ids)
    assert not any(ranch.is_stale for ranch in ranches.list_owned())
    await ranches.poll_store()
    assert ranches.complete_load_count == len(ranch_ids)


async def test_a_poll_reads_only_the_held_ranches_and_those_whose_uplinks_a_peer_sends(monkeypatch):
    list_revisions = AsyncMock(side_effect=StoreUnavailableError("timed out"))
    monkeypatch.setattr("cuesta.node.ranches.registry.list_revisions", list_revisions)
    holders = {"owned": "ab", "standby": "ba", "forwarded": "bc", "other": "cb"}
    ownership = Ownership("a")
    cells = {ranch_id: CellPlacement(ranch_id, tuple(addresses)) for ranch_id, addresses in holders.items()}
    ownership.set_placement(Placement(1, cells), "abc")
    ranches = Ranches(Mock(delivery=DeliverySettings()), None, ownership, Mock(), Mock(), Mock())
    ranches.activate("forwarded")
    await ranches.poll_store()
    list_revisions.assert_awaited_once_with(None, ["owned", "standby", "forwarded"])


async def test_a_node_that_has_handed_over_a_ranch_keeps_its_copy(monkeypatch):
    changes = RanchChanges(1, True, [], [], RanchGroups((), 0))
    monkeypatch.setattr("cuesta.node.ranches.registry.load_ranch", AsyncMock(return_value=changes))
    database = Mock(fetch=AsyncMock(return_value=[("north", 1)]))
    ranches = Ranches(
        Mock(delivery=DeliverySettings()), database, Ownership("a"), BackgroundTasks(), Mock(), Mock()
    )
    for live_addresses in ("abc", "bc"):
        ranches.set_placement(Placement(1, {"north": CellPlacement("north", ("a", "b"))}), live_addresses)
        await ranches.poll_store()
        assert [ranch.revision for ranch in ranches.list_all()] == [1]


async def test_webhooks_of_a_large_takeover_wait_only_for_loads_that_can_finish_in_time(monkeypatch):
    clock = SimpleNamespace(now=1000.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(registry, "time", clock)
    may_load = asyncio.Event()

    async def load_ranch(*_):
        await may_load.wait()
        clock.now += 0.1
        return RanchChanges(1, True, [], [], RanchGroups((), 0))

    monkeypatch.setattr(registry, "load_ranch", load_ranch)
    tasks = BackgroundTasks()
    ownership = Ownership("a")
    ownership.add_ranches(map(str, range(100)))
    ranches = Ranches(
        Mock(delivery=DeliverySettings()),
        Mock(fetch=AsyncMock(return_value=[])),
        ownership,
        tasks,
        Mock(),
        Mock(),
    )
    may_load.set()
    await ranches.poll_store()
    may_load.clear()
    ranches.invalidate_all()
    waits = [tasks.start(ranches.catch_up(ranch)) for ranch in ranches.list_all()]
    await asyncio.sleep(0)
    waiting_count = sum(not each.done() for each in waits)
    assert 10 <= waiting_count <= 24
    assert sum(ranch.must_catch_up for ranch in ranches.list_all()) == waiting_count
    may_load.set()
    await ranches.start_load(ranches.list_all()[-1])  # An edit's load waits only behind those.
    assert ranches.complete_load_count == 100 + waiting_count + 1
    await ranches.poll_store()
    assert not any(ranch.is_stale for ranch in ranches.list_all())
    await tasks.aclose()


async def test_the_load_of_an_edit_passes_the_complete_loads_of_a_takeover(monkeypatch):
    loaded_ids = []

    async def load_ranch(database, ranch_id, *_):
        loaded_ids.append(ranch_id)
        await asyncio.sleep(0)
        return RanchChanges(1, True, [], [], RanchGroups((), 0))

    monkeypatch.setattr("cuesta.node.ranches.registry.load_ranch", load_ranch)
    ranches = Ranches(
        Mock(delivery=DeliverySettings()), Mock(), Ownership("a"), BackgroundTasks(), Mock(), Mock()
    )
    await ranches.start_load(ranches.activate("edited"))
    ranch_ids = [*map(str, range(10)), "edited"]
    await asyncio.wait([ranches.start_load(ranches.activate(ranch_id)) for ranch_id in ranch_ids])
    assert loaded_ids[:4] == ["edited", "0", "1", "edited"]
