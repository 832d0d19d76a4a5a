"""A complete load replaces a ranch's reconciler, which must still know the uplinks that it has accepted."""

import asyncio
from unittest.mock import Mock

import pytest

from cuesta.reconciler.settings import DeliverySettings
from cuesta.server.membership.ownership import Ownership
from cuesta.server.ranches import contact_writes
from cuesta.server.ranches.registry import Ranches
from cuesta.server.runtime.tasks import BackgroundTasks
from cuesta.server.webhooks.first_contacts import FirstContacts
from cuesta.storage.errors import LockTimeoutError
from tests.storage.test_observations import CollarDriver
from tests.support.storage import FLEET_KEY


@pytest.fixture
async def owner(database, ranch):
    """Yield the ranches of a node, and an uplink that it has accepted but not written."""
    database.add_change_listener = Mock()
    tasks = BackgroundTasks()
    settings = Mock(delivery=DeliverySettings(), fleet_key=FLEET_KEY)
    clock = Mock(get_time=lambda ranch_id: ranch.now)
    ranches = Ranches(settings, database, Ownership("node:1"), tasks, Mock(is_pending={}), Mock(), clock)
    contact_writes.ContactWrites(database, ranches, FirstContacts(database, ranches, tasks), Mock())
    await ranches.poll_store()
    uplink = CollarDriver(ranch).build_uplink(version=0)
    ranches.activate(ranch.id).reconciler.handle_event(uplink, ranch.now)
    yield ranches, uplink
    await tasks.aclose()


async def test_a_copy_of_an_unwritten_uplink_is_a_duplicate_after_a_complete_load(ranch, owner, monkeypatch):
    monkeypatch.setattr("cuesta.server.ranches.registry.RELOAD_WRITE_TIMEOUT_S", 60)
    ranches, uplink = owner
    loaded = ranches.activate(ranch.id)
    loaded.invalidate()
    await ranches.start_load(loaded)
    loaded.reconciler.handle_event(uplink, ranch.now)
    assert loaded.reconciler.drain_contacts() == []


@pytest.mark.parametrize("is_hung", [False, True])
async def test_a_failed_write_prevents_no_complete_load(ranch, owner, monkeypatch, is_hung):
    async def fail_write(*arguments):
        if is_hung:
            await asyncio.Event().wait()
        raise LockTimeoutError("a row is locked")

    monkeypatch.setattr(contact_writes, "write_contacts", fail_write)
    ranches, uplink = owner
    loaded = ranches.activate(ranch.id)
    loaded.invalidate()
    await ranches.start_load(loaded)
    assert not loaded.is_stale
    assert list(ranches.unwritten_contacts) == [uplink.dev_eui]
