"""Which contacts a node writes during an overload, and after it."""

from itertools import pairwise
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from cuesta.domain.status import SILENCE_S
from cuesta.node.commits import contact_writes
from cuesta.node.commits.first_contacts import FirstContacts
from cuesta.node.membership.ownership import Ownership
from cuesta.node.ranches.registry import Ranches
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.fence import Assignment
from cuesta.protocol.report import Containment
from cuesta.reconciler.settings import DeliverySettings
from cuesta.service import overload
from cuesta.storage.errors import LockTimeoutError, StoreUnavailableError
from tests.reconciler.harness import Ranch
from tests.support.fences import CENTER, create_paddock
from tests.support.storage import build_contact

BATCH_SIZE = 10


class Node:
    """Each batch takes `CONTACT_BACKLOG_TIME_S`, on a clock that nothing else advances."""

    def __init__(self, monkeypatch):
        self.ranch = Ranch()
        self.is_overloaded = self.is_throttled = False
        self.is_store_available = True
        self._time = 0.0
        self._written = []
        monkeypatch.setattr(contact_writes, "write_contacts", self._write_batch)
        monkeypatch.setattr(contact_writes, "record_overtaken_contacts", AsyncMock())
        monkeypatch.setattr(contact_writes, "CONTACT_BATCH_SIZE", BATCH_SIZE)
        monkeypatch.setattr(contact_writes, "time", SimpleNamespace(monotonic=self._read_clock, time=float))
        ranches = Ranches(
            Mock(delivery=DeliverySettings()), Mock(), Ownership("node:1"), Mock(), Mock(), Mock()
        )
        ranches.activate("north").reconciler = self.ranch.reconciler
        self._writes = contact_writes.ContactWrites(Mock(background=self), ranches, Mock(FirstContacts), self)

    def send_reports(self, collars, after_s=1):
        for collar in collars:
            self.ranch.exchange_frames(collar, after_s=after_s)

    async def write_contacts(self):
        self._written = []
        await self._writes.write_due_contacts()
        return self._written

    async def report_during_outage(self, collar, after_s):
        self.send_reports([collar], after_s)
        self._time += after_s
        await self._writes.retain_contacts()

    def _read_clock(self):
        self._time += 1e-9
        return self._time

    async def _write_batch(self, database, batch, lock_timeout_s):
        if not self.is_store_available:
            raise StoreUnavailableError("the database is unavailable")
        self._time += overload.CONTACT_BACKLOG_TIME_S
        self._written += batch


@pytest.fixture
def node(monkeypatch):
    return Node(monkeypatch)


@pytest.fixture
async def idle_collars(node):
    collars = [node.ranch.add_collar() for _ in range(5 * BATCH_SIZE)]
    node.send_reports(collars)
    assert len(await node.write_contacts()) == len(collars)
    return collars


async def test_overload_defers_no_change_of_status(node, idle_collars):
    node.is_overloaded = True
    node.send_reports(idle_collars)
    collar = node.ranch.add_collar(Assignment(1, create_paddock(1)), capabilities=REFERENCE_CAPABILITIES)
    node.ranch.positions[collar.dev_eui] = CENTER[0] + 10_000, CENTER[1]

    async def write_status():
        urgent, _routine = await node.write_contacts()
        assert urgent.dev_eui == collar.dev_eui
        return urgent.reported_version, urgent.containment

    node.send_reports([collar])
    assert await write_status() == (0, Containment.NO_FENCE)
    node.ranch.run_transfer(collar)
    assert await write_status() == (1, Containment.NOT_ENTERED)
    node.send_reports([collar])
    assert await write_status() == (1, Containment.NOT_ENTERED)
    node.ranch.positions[collar.dev_eui] = CENTER
    node.send_reports([collar])
    assert await write_status() == (1, Containment.CONTAINED)
    node.send_reports([collar])
    assert [contact.dev_eui for contact in await node.write_contacts()] == [idle_collars[4].dev_eui]
    node.send_reports([collar], after_s=SILENCE_S)
    assert await write_status() == (1, Containment.CONTAINED)


@pytest.mark.parametrize("cause", ["overload", "slow store", "outage"])
async def test_backlog_is_written_one_batch_at_a_time(node, idle_collars, cause):
    node.send_reports(idle_collars)
    written = []
    if cause != "outage":
        node.is_overloaded, node.is_throttled = cause == "overload", cause == "slow store"
        written += await node.write_contacts()
    else:
        node.is_store_available = False
        with pytest.raises(StoreUnavailableError):
            await node.write_contacts()
        node.send_reports(idle_collars)
        with pytest.raises(StoreUnavailableError):
            await node.write_contacts()
        node.is_store_available = True
        written += (await node.write_contacts())[len(idle_collars) :]  # The failed batches come first.
    node.is_overloaded = node.is_throttled = False
    while contacts := await node.write_contacts():
        assert len(contacts) <= BATCH_SIZE
        written += contacts
    assert [contact.dev_eui for contact in written] == [collar.dev_eui for collar in idle_collars]
    node.send_reports(idle_collars)
    assert len(await node.write_contacts()) == len(idle_collars)


async def test_one_locked_ranch_does_not_cause_a_transaction_for_each_other_ranch(monkeypatch):
    def refuse_locked_ranch(database, batch, lock_timeout_s):
        if any(contact.ranch_id == "ranch-7" for contact in batch):
            raise LockTimeoutError("ranch-7 is locked")

    write_batch = AsyncMock(side_effect=refuse_locked_ranch)
    monkeypatch.setattr(contact_writes, "write_contacts", write_batch)
    contacts = {str(index): build_contact(str(index), 1, ranch_id=f"ranch-{index}") for index in range(64)}
    ranches = Mock(unwritten_contacts=contacts, list_all=list)
    await contact_writes.ContactWrites(Mock(), ranches, Mock(FirstContacts), Mock()).write_contacts()
    assert list(contacts) == ["7"]
    assert write_batch.await_count == 13


async def test_an_outage_drops_no_unfenced_period_and_creates_no_silence(node):
    collar = node.ranch.add_collar(Assignment(1, create_paddock(1)))
    node.ranch.positions[collar.dev_eui] = CENTER[0] + 10_000, CENTER[1]
    node.ranch.run_transfer(collar)
    await node.report_during_outage(collar, 300)
    node.ranch.positions[collar.dev_eui] = CENTER
    for _ in range(24):
        await node.report_during_outage(collar, 300)
    contacts = await node.write_contacts()
    assert [each.containment for each in contacts] == [Containment.NOT_ENTERED] + 5 * [Containment.CONTAINED]
    assert all(0 < later.seen_at - earlier.seen_at <= SILENCE_S for earlier, later in pairwise(contacts))
