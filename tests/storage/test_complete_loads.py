"""A complete load replaces a ranch's reconciler, which must still know the uplinks that it has accepted."""

from unittest.mock import Mock

import pytest

from cuesta.node.commits.contact_writes import ContactWrites
from cuesta.node.commits.first_contacts import FirstContacts
from cuesta.node.ranches import registry
from cuesta.reconciler.settings import DeliverySettings
from cuesta.service.runtime.tasks import BackgroundTasks
from tests.storage.test_observations import CollarDriver
from tests.support.ownership import create_ownership
from tests.support.storage import FLEET_KEY


@pytest.fixture
async def collar(ranch):
    driver = CollarDriver(ranch)
    await driver.start_node()
    await driver.confirm_fence()
    await driver.send_reports()
    return driver


@pytest.fixture
async def node(database, ranch, collar):
    tasks = BackgroundTasks()
    settings = Mock(delivery=DeliverySettings(), fleet_key=FLEET_KEY)
    clock, hints = Mock(get_time=lambda ranch_id: ranch.now), Mock(is_pending={})
    ranches = registry.Ranches(
        settings, database, create_ownership("node:1", [ranch.id]), tasks, hints, Mock(), clock
    )
    await ranches.poll_store()
    yield ranches, ContactWrites(database, ranches, FirstContacts(database, ranches, tasks), Mock())
    await tasks.aclose()


async def repeat_after_complete_load(ranches, ranch, uplink):
    """Return the commands and the contacts that a copy of `uplink` causes."""
    loaded = ranches.activate(ranch.id)
    loaded.reconciler.handle_event(uplink, ranch.now)
    loaded.invalidate()
    await ranches.start_load(loaded)
    return loaded.reconciler.handle_event(uplink, ranch.now), loaded.reconciler.drain_contacts()


@pytest.mark.parametrize("is_written_during_load", [False, True])
async def test_a_copy_of_an_unwritten_uplink_stays_a_duplicate(
    ranch, collar, node, monkeypatch, is_written_during_load
):
    ranches, writes = node
    load_ranch = registry.load_ranch

    async def load_and_write(*arguments):
        changes = await load_ranch(*arguments)
        await writes.write_contacts()
        return changes

    if is_written_during_load:
        monkeypatch.setattr(registry, "load_ranch", load_and_write)
    _, contacts = await repeat_after_complete_load(ranches, ranch, collar.build_uplink())
    assert contacts == []


async def test_a_copy_of_an_uncommitted_escape_still_needs_its_commit(ranch, collar, node):
    ranches, _ = node
    commands, _ = await repeat_after_complete_load(ranches, ranch, collar.build_uplink("escaped"))
    assert [each.is_escaped for each in commands.escape_contact.containment_reports] == [True]
