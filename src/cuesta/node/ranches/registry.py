"""The ranches that this node holds in memory, and how they follow the database.

- The node that commits a change notifies the owner and the standby, which load the changed collars at once.
  Polling repairs a missed notification.
- A copy is stale if another node may have handled the ranch's uplinks since its last complete load: when a
  standby takes over, and after this node was partitioned. It is reloaded before it is used.
- A peer's heartbeat names the ranches that it has taken over, so this holds after an unnoticed partition too.
- After a pause, that applies only to the ranches that a peer has used. The others continue from their
  revision.
- If that reload does not or cannot finish within `CATCH_UP_TIMEOUT_S`, the stale copy is used. It holds only
  fences that the database confirmed, and a collar ignores a version older than its own.
"""

import asyncio
import secrets
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple

from msgspec import structs

from cuesta.domain.clock import Clock
from cuesta.domain.collar_keys import Keyring
from cuesta.node.commits.contact_backlog import ContactBacklog
from cuesta.node.commits.position_buffer import PositionBuffer
from cuesta.node.membership.ownership import Ownership
from cuesta.node.networks.table import NetworkTable
from cuesta.node.runtime.ranch_slots import RanchSlots
from cuesta.protocol.group_records import RanchGroups
from cuesta.protocol.records import CollarRecord, Contact
from cuesta.reconciler.airtime.gateways import GatewayTable, RanchGateways
from cuesta.reconciler.ranch import RanchReconciler
from cuesta.service.connections.messages import MAX_TAKEOVER_AGE_S, Hints
from cuesta.service.logs import ThrottledWarning, logger
from cuesta.service.membership.placement import Placement
from cuesta.service.networks import Network, build_default_network
from cuesta.service.overload import CATCH_UP_TIMEOUT_S, LOOKUP_TIMEOUT_S
from cuesta.service.runtime.clock import SystemClock
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.service.settings import NodeSettings
from cuesta.storage.connection.admission import WorkClass
from cuesta.storage.connection.batches import iterate_batches
from cuesta.storage.connection.database import Database
from cuesta.storage.delivery.changes import RanchChanges, list_revisions, load_ranch
from cuesta.storage.delivery.collar_records import apply_first_contact
from cuesta.storage.errors import NotFoundError, StoreUnavailableError
from cuesta.storage.escapes.recording_gaps import Watermark
from cuesta.storage.tracks.blocks import encode_entries

POLL_INTERVAL_S = 1.0
# A node's failure creates twice as many standby copies as takeovers, and no webhook waits for those.
STANDBY_LOAD_TIME_S = 0.25 * POLL_INTERVAL_S
# A peer with another view of the live nodes can send the uplinks of a ranch that this node does not own.
UNOWNED_IDLE_TIMEOUT_S = 5.0
_LOAD_TIME_WEIGHT = 0.05  # The mean duration covers about twenty complete loads.


@dataclass(slots=True, eq=False)
class LoadedRanch:
    ranch_id: str
    reconciler: RanchReconciler
    network: Network  # `reconciler` has the settings of this network.
    previous_network: Network | None = None  # This one serves the collars that have not rejoined yet.
    # These records, by DevEUI, are loaded but not yet in the reconciler. A standby keeps them here, in a
    # third of the memory.
    unapplied_records: dict[str, CollarRecord] = field(default_factory=dict)
    revision: int | None = None  # None until the first load.
    loaded_version: int = 0  # Every assignment up to this version is known to be loaded.
    # True if this node handles the ranch's uplinks, and false on the standby.
    is_active: bool = False
    is_stale: bool = True
    needs_complete_load: bool = True  # Receipts and contacts may have changed, which no revision shows.
    invalidation_count: int = 0
    term_id: str = field(default_factory=secrets.token_hex)  # See `recording_gaps.Watermark`.
    catch_up_deadline: float | None = None
    used_at: float = 0.0  # The time of the latest webhook, or of the write of its contact.
    used_by_peer_at: float = -inf
    reload_started_at: float = -inf  # The time of the latest complete load, or of its request.
    webhook_count: int = 0  # This counts the webhooks since the latest load report.
    waiting_webhook_count: int = 0
    load_task: asyncio.Task[None] | None = None
    is_load_requested: bool = False
    # These contacts, by DevEUI, were written during the present load, which may not have read them.
    written_contacts: dict[str, Contact] = field(default_factory=dict)
    group_timer_at: float = inf  # The expiry of the timer that runs the ranch's group delivery.

    @property
    def network_ids(self) -> tuple[str, str | None]:
        return self.network.network_id, self.previous_network.network_id if self.previous_network else None

    @property
    def needs_group_timer(self) -> bool:
        return self.reconciler.groups.wakeup_at < self.group_timer_at

    @property
    def can_deliver(self) -> bool:
        """Return whether the reconciler is as current as possible, so that it may act without an uplink."""
        return self.is_active and not self.unapplied_records and not self.must_catch_up

    @property
    def must_catch_up(self) -> bool:
        """Return whether the ranch is stale, and has no copy whose use is due after `CATCH_UP_TIMEOUT_S`."""
        return self.is_stale and (self.revision is None or time.monotonic() < (self.catch_up_deadline or inf))

    def invalidate(self, needs_complete_load: bool = True) -> None:
        self.is_stale = True
        self.needs_complete_load |= needs_complete_load
        if needs_complete_load:
            self.reload_started_at = time.monotonic()
            self.term_id = secrets.token_hex()
        self.invalidation_count += 1
        self.catch_up_deadline = None

    def record_webhook(self, now: float) -> None:
        """Call before checking `is_stale`. Until a webhook arrives, a peer's use is no reason to reload."""
        if self.used_by_peer_at > self.reload_started_at:
            self.invalidate()
        self.used_at = now
        self.webhook_count += 1

    def set_active(self, is_active: bool) -> None:
        if is_active != self.is_active:
            self.is_active = is_active
            self.reconciler.downlinks.cancel_unwritten()
            self.invalidate()

    def has_collar(self, dev_eui: str) -> bool:
        return dev_eui in self.unapplied_records or self.reconciler.has_collar(dev_eui)


class _RanchIndex(NamedTuple):
    """What periodic tasks would otherwise select from all ranches, several times a second."""

    ownership_change_count: int
    owned: list[LoadedRanch]
    unassigned_ids: list[str]  # Of loaded and unloaded ranches; see `Ownership.is_assigned`.


class Ranches:
    def __init__(
        self,
        settings: NodeSettings,
        database: Database,
        ownership: Ownership,
        tasks: BackgroundTasks,
        hints: Hints,
        handle_change: Callable[[LoadedRanch], None],
        clock: Clock | None = None,
        networks: NetworkTable | None = None,
    ) -> None:
        self.networks = networks or NetworkTable(build_default_network(settings), settings.fleet_key)
        self.networks.listeners.append(self._handle_network_changes)
        self.networks.list_queue_addresses = self._list_queue_addresses
        self.is_store_available = True
        # If this is true, a silent peer can be advancing the watermarks while this node cannot write.
        self.may_be_isolated = False
        self.complete_load_count = 0
        self.owned_counts = (0, 0)  # The ranch count and the collar count at the latest poll.
        # This has each collar's oldest contact that was drained from a reconciler, by DevEUI.
        self.unwritten_contacts: dict[str, Contact] = {}
        self.contact_backlog = ContactBacklog()
        self.unwritten_positions = PositionBuffer()
        self.gateway_table = GatewayTable(settings.delivery, is_shared=True)
        self.gateway_table.get_settings = self.networks.get_gateway_settings
        self.gateways: dict[str, RanchGateways] = defaultdict(lambda: RanchGateways(self.gateway_table))
        self._settings = settings
        self._region_warning = ThrottledWarning("wrong_region")
        self._database = database
        self._ownership = ownership
        self._tasks = tasks
        self._handle_change = handle_change
        self._ranches: dict[str, LoadedRanch] = {}
        self._load_slots = RanchSlots()
        self._loading_ranches: set[LoadedRanch] = set()  # These have a `load_task`.
        self._mean_load_time_s = 0.0
        self._hints = hints
        self._clock = clock or SystemClock()
        self._pause_check: asyncio.Task[None] | None = None
        self._started_at = time.monotonic()
        # This keeps the `used_at` of each ranch that was unloaded.
        self._unloaded_use_times: dict[str, float] = {}
        self._index: _RanchIndex | None = None

    def list_all(self) -> list[LoadedRanch]:
        return list(self._ranches.values())

    def list_owned(self) -> list[LoadedRanch]:
        return self._get_index().owned.copy()

    def _get_index(self) -> _RanchIndex:
        ownership = self._ownership
        if self._index is None or self._index.ownership_change_count != ownership.change_count:
            self._index = _RanchIndex(
                ownership.change_count,
                [ranch for ranch_id, ranch in self._ranches.items() if ownership.is_owned(ranch_id)],
                [ranch_id for ranch_id in self._get_use_times() if not ownership.is_assigned(ranch_id)],
            )
        return self._index

    def is_owned(self, ranch_id: str) -> bool:
        return self._ownership.is_owned(ranch_id)

    async def load_copies(self, ranch_ids: list[str]) -> list[str]:
        """Return those that this node holds and could serve at once. The loads of the others continue."""
        ranches = [self._get_or_add(key) for key in ranch_ids if self._ownership.is_held(key)]
        if loads := [
            ranch.load_task or self.start_load(ranch) for ranch in ranches if ranch.revision is None
        ]:
            await asyncio.wait(loads, timeout=LOOKUP_TIMEOUT_S / 2)
        return [ranch.ranch_id for ranch in ranches if ranch.revision is not None]

    def list_watermarks(self) -> list[Watermark]:
        """The result is valid once the present urgent contacts are written."""
        return [
            Watermark(ranch.ranch_id, ranch.term_id, self._clock.get_time(ranch.ranch_id))
            for ranch in self.list_owned()
        ]

    def has_unwritten_status(self, ranch: LoadedRanch, dev_eui: str) -> bool:
        """Return whether the collar has an urgent contact, or one whose write has been attempted."""
        return dev_eui in self.unwritten_contacts or ranch.reconciler.contacts.is_urgent(dev_eui)

    def activate(self, ranch_id: str) -> LoadedRanch:
        """Return the ranch for handling uplinks. If it is stale, call `catch_up` first."""
        ranch = self._get_or_add(ranch_id)
        ranch.set_active(True)
        return ranch

    async def catch_up(self, ranch: LoadedRanch) -> None:
        """Wait until `ranch` is reloaded. Callers share one deadline, so an outage delays them only once."""
        if ranch.catch_up_deadline is None and self._would_load_late(ranch):
            ranch.catch_up_deadline = time.monotonic()  # `poll_store` loads it, without a queue.
        deadline = ranch.catch_up_deadline = ranch.catch_up_deadline or time.monotonic() + CATCH_UP_TIMEOUT_S
        while ranch.is_stale and (remaining_s := deadline - time.monotonic()) > 0:
            await asyncio.wait(
                [self._pause_check or ranch.load_task or self.start_load(ranch)], timeout=remaining_s
            )

    def _would_load_late(self, ranch: LoadedRanch) -> bool:
        """Return whether `ranch` has a copy, and its complete load would queue beyond `CATCH_UP_TIMEOUT_S`.

        A takeover of hundreds of ranches would otherwise hold all their webhooks, and release them at once.
        An edit of one would also wait behind all their loads.
        """
        if ranch.revision is None or ranch.load_task or not ranch.needs_complete_load:
            return False
        queued_count = sum(loading_ranch.needs_complete_load for loading_ranch in self._loading_ranches)
        delay_s = queued_count // self._load_slots.shared_count * self._mean_load_time_s
        return delay_s > CATCH_UP_TIMEOUT_S and self._ownership.is_held(ranch.ranch_id)

    @contextmanager
    def use_load_slots(self, slot_count: int) -> Iterator[None]:
        usual_slots, self._load_slots = self._load_slots, RanchSlots(slot_count)
        self._load_slots.failing_ranch_ids = usual_slots.failing_ranch_ids
        try:
            yield
        finally:
            self._load_slots = usual_slots

    def start_load(self, ranch: LoadedRanch) -> asyncio.Task[None]:
        """Return a task that ends after an attempt to load all changes committed before this call."""
        ranch.is_load_requested = True
        if ranch.load_task is None:
            ranch.load_task = self._tasks.start(self._run_requested_loads(ranch))
            self._loading_ranches.add(ranch)
        return ranch.load_task

    async def load_version(self, ranch: LoadedRanch, version: int) -> None:
        """Attempt to load the committed `version`. Its notification has usually started such a load."""
        if ranch.load_task:
            await asyncio.wait([ranch.load_task])
        if ranch.is_stale or version > ranch.loaded_version:
            await asyncio.wait([self.start_load(ranch)])

    def apply_records(self, ranch: LoadedRanch, dev_euis: list[str]) -> None:
        """Pass on the loaded records of `dev_euis`. An event must not find its collar missing or outdated."""
        records = [record for dev_eui in dev_euis if (record := ranch.unapplied_records.pop(dev_eui, None))]
        for record in records:
            ranch.reconciler.update_collar(record)
            if record.assignments:
                self._hints.is_pending[record.dev_eui] = ranch.reconciler.is_pending(record.dev_eui)
        self._handle_change(ranch)

    def is_pending(self, ranch_id: str, dev_eui: str) -> bool:
        return self._ranches[ranch_id].reconciler.is_pending(dev_eui)

    def invalidate_all(self, needs_complete_load: bool = True) -> None:
        for ranch in self._ranches.values():
            if ranch.is_active:
                ranch.invalidate(needs_complete_load)

    def list_recently_used(self, duration_s: float) -> list[str]:
        """List the ranches that this node owns, or may have used within `duration_s`."""
        since = time.monotonic() - duration_s
        if since < self._started_at:
            return self._ownership.list_ranch_ids()
        use_times = self._get_use_times()
        return [key for key, used_at in use_times.items() if used_at > since or self._ownership.is_owned(key)]

    def get_takeover_times(self) -> dict[str, float]:
        """Return the monotonic time at which this node last used each ranch in place of its owner."""
        since = max(time.monotonic() - MAX_TAKEOVER_AGE_S, 0)
        ranches, unloaded_times = self._ranches, self._unloaded_use_times
        return {
            key: used_at
            for key in self._get_index().unassigned_ids
            if (used_at := ranches[key].used_at if key in ranches else unloaded_times[key]) > since
        }

    def record_takeovers(self, ages_s: dict[str, float]) -> None:
        """Record the seconds since a peer last used each ranch in place of its owner."""
        now = time.monotonic()
        for ranch_id in ages_s.keys() & self._ranches.keys():
            ranch = self._ranches[ranch_id]
            ranch.used_by_peer_at = max(ranch.used_by_peer_at, now - ages_s[ranch_id])

    def record_contact_writes(self, contacts: list[Contact]) -> None:
        """Call after `contacts` have left `unwritten_contacts`, in which their successors replace them."""
        for contact in contacts:
            if (ranch := self._ranches.get(contact.ranch_id)) and ranch.load_task:
                ranch.written_contacts[contact.dev_eui] = contact
            if successor := self.contact_backlog.take_contact(contact.dev_eui):
                self.unwritten_contacts[contact.dev_eui] = successor
        for ranch_id in {contact.ranch_id for contact in contacts} & self._ranches.keys():
            self._ranches[ranch_id].used_at = time.monotonic()

    def _get_use_times(self) -> dict[str, float]:
        return self._unloaded_use_times | {key: ranch.used_at for key, ranch in self._ranches.items()}

    def recover_from_pause(self, used_ranch_ids: Awaitable[Collection[str]]) -> None:
        """Make each active ranch stale, until it is known to be current and not among `used_ranch_ids`."""
        self.invalidate_all(needs_complete_load=self._pause_check is not None)
        self._pause_check = self._tasks.start(self._check_after_pause(used_ranch_ids))

    async def _check_after_pause(self, used_ranch_ids: Awaitable[Collection[str]]) -> None:
        try:
            for ranch_id in self._ranches.keys() & await used_ranch_ids:
                if self._ranches[ranch_id].is_active:
                    self._ranches[ranch_id].invalidate()
            with suppress(StoreUnavailableError):
                revisions = await list_revisions(self._database, list(self._ranches))
                for ranch in self._ranches.values():
                    if not ranch.needs_complete_load and ranch.revision == revisions.get(ranch.ranch_id):
                        ranch.is_stale = False
        finally:
            self._pause_check = None

    def set_placement(self, placement: Placement, live_addresses: list[str]) -> None:
        """A ranch that this node gains or loses is reloaded before its next use."""
        previously_owned = set(self.list_owned())
        self._ownership.set_placement(placement, live_addresses)
        for ranch in previously_owned.symmetric_difference(self.list_owned()):
            ranch.set_active(False)

    async def poll_store(self, standby_load_time_s: float = inf) -> None:
        """Load each held ranch that is behind the database, and release the other ranches.

        After `standby_load_time_s`, the complete loads of standby copies are left for the next call.
        """
        held_ids = self._ownership.list_held()
        # No notification comes for these. A peer with another view of the live nodes sends their uplinks.
        unheld_ids = [
            key
            for key, ranch in self._ranches.items()
            if ranch.is_active and not self._ownership.is_held(key)
        ]
        try:
            revisions = await list_revisions(self._database, held_ids + unheld_ids)
        except StoreUnavailableError as error:
            self._set_store_error(error)
            return
        self._set_store_error(None)
        self._release_unowned()
        for ranch_id in unheld_ids:
            if (ranch := self._ranches.get(ranch_id)) and ranch.revision != revisions.get(ranch_id):
                self.start_load(ranch)
        standby_deadline = time.monotonic() + standby_load_time_s
        loads: set[asyncio.Task[None]] = set()
        for ranch_id in held_ids:
            if not self.is_store_available or not self._ownership.is_held(ranch_id):
                continue
            is_owned = self._ownership.is_owned(ranch_id)
            ranch = self.activate(ranch_id) if is_owned else self._get_or_add(ranch_id)
            if ranch.is_stale and not is_owned and time.monotonic() >= standby_deadline:
                continue
            if ranch.is_stale or ranch.revision != revisions.get(ranch_id):
                load = ranch.load_task or self.start_load(ranch)
                if ranch_id not in self._load_slots.failing_ranch_ids:
                    loads.add(load)
                if len(loads) == self._load_slots.shared_count:  # One computes while the others wait.
                    _, loads = await asyncio.wait(loads, return_when=asyncio.FIRST_COMPLETED)
        if loads:
            await asyncio.wait(loads)
        owned = self.list_owned()
        self.owned_counts = len(owned), sum(ranch.reconciler.collar_count for ranch in owned)

    def _list_queue_addresses(self, ranch_id: str) -> list[str]:
        ranch = self._ranches.get(ranch_id)
        return ranch.reconciler.list_queue_addresses() if ranch else []

    def _handle_network_changes(self, network_ids: set[str]) -> None:
        networks = self.networks.by_id
        self.gateway_table.update_settings(
            any(network.delivery.must_enforce_duty_cycle for network in networks.values())
        )
        for ranch in self._ranches.values():
            for network in filter(None, (ranch.network, ranch.previous_network)):
                if network.network_id in network_ids and (
                    network.network_id not in networks
                    or networks[network.network_id].delivery is not network.delivery
                ):
                    ranch.invalidate()

    def _create_reconciler(
        self, ranch_id: str, network: Network, previous: Network | None = None
    ) -> RanchReconciler:
        keyring = Keyring(self._settings.fleet_key)
        previous_settings = previous.delivery if previous else None
        reconciler = RanchReconciler(network.delivery, self.gateways[ranch_id], keyring, previous_settings)
        for server, each in zip(reconciler.servers, filter(None, (network, previous)), strict=True):
            if server.other_downlinks:
                server.other_downlinks.network_id = each.network_id
        reconciler.report_wrong_region = lambda uplink: self._region_warning.log(
            ranch_id=ranch_id,
            dev_eui=uplink.dev_eui,
            reason=f"{uplink.frequency_hz} Hz is outside the network's region, so no downlink is sent",
        )
        return reconciler

    def _get_or_add(self, ranch_id: str) -> LoadedRanch:
        ranch = self._ranches.get(ranch_id)
        if ranch is None:
            network = self.networks.get_ranch_network(ranch_id)
            ranch = LoadedRanch(ranch_id, self._create_reconciler(ranch_id, network), network)
            self._ranches[ranch_id] = ranch
            self._index = None
            ranch.used_at = self._unloaded_use_times.pop(ranch_id, 0.0)
        return ranch

    def _release_unowned(self) -> None:
        idle_since = time.monotonic() - UNOWNED_IDLE_TIMEOUT_S
        for ranch in self.list_all():
            if ranch.used_at < idle_since and not self._ownership.is_owned(ranch.ranch_id):
                ranch.set_active(False)
                if not self._ownership.is_held(ranch.ranch_id):
                    self.drain_contacts(ranch)
                    self._unload_ranch(ranch.ranch_id)

    def _unload_ranch(self, ranch_id: str) -> None:
        if ranch := self._ranches.pop(ranch_id, None):
            self._unloaded_use_times[ranch_id] = ranch.used_at
            self._index = None
        self.gateways[ranch_id].clear_pending()

    def drain_contacts(self, ranch: LoadedRanch, routine_fraction: float = 1.0) -> None:
        contacts = ranch.reconciler.drain_contacts(routine_fraction)
        fixes = ranch.reconciler.contacts.take_fixes()
        self.unwritten_positions.add_entries(ranch.ranch_id, encode_entries(fixes))
        for contact in contacts:
            drained = structs.replace(contact, ranch_id=ranch.ranch_id)
            if (unwritten := self.unwritten_contacts.setdefault(contact.dev_eui, drained)) is not drained:
                self.contact_backlog.add_contact(drained, unwritten)

    def handle_notification(self, ranch_id: str) -> None:
        self._ownership.add_ranch(ranch_id)
        if ranch_id in self._ranches or self._ownership.is_held(ranch_id):
            self.start_load(self._get_or_add(ranch_id))

    async def _run_requested_loads(self, ranch: LoadedRanch) -> None:
        has_failed = ranch.ranch_id in self._load_slots.failing_ranch_ids
        try:
            while ranch.is_load_requested:
                async with self._load_slots.acquire(ranch.ranch_id, is_bulk=ranch.needs_complete_load):
                    ranch.is_load_requested = False
                    await self._load_changes(ranch)
        except StoreUnavailableError as error:
            self._tasks.record_failure("load_ranch", error, ranch_id=ranch.ranch_id)
            if not has_failed:
                self._set_store_error(error)
            await self._apply_all_records(ranch)
        except NotFoundError:  # The database was restored from a backup without this ranch.
            ranch.is_stale = False
            self._ownership.remove_ranch(ranch.ranch_id)
            self._unload_ranch(ranch.ranch_id)
        finally:
            ranch.load_task = None
            self._loading_ranches.discard(ranch)
            ranch.written_contacts = {}

    async def _load_changes(self, ranch: LoadedRanch) -> None:
        if self._pause_check:
            await asyncio.wait([self._pause_check])
        started_at = time.monotonic()
        ranch.written_contacts = {}
        invalidation_count = ranch.invalidation_count
        since_revision = 0 if ranch.needs_complete_load else ranch.revision or 0
        if not since_revision:
            ranch.reload_started_at = time.monotonic()
        # A change can be a release, and the store has admitted it already. Only complete loads are paced.
        database = self._database if since_revision else self._database.create_view(WorkClass.NORMAL)
        changes = await load_ranch(database, ranch.ranch_id, self._settings.fleet_key, since_revision)
        network_ids = changes.network_id, changes.previous_network_id
        if not changes.is_complete and network_ids != ranch.network_ids:
            ranch.invalidate()
            ranch.is_load_requested = True
            return
        if not self.networks.by_id.keys() >= set(filter(None, network_ids)):
            await self.networks.poll_store(self._database)
        records = {
            collar.dev_eui: collar async for batch in iterate_batches(changes.collars) for collar in batch
        }
        self._store_changes(ranch, changes, records)
        await self._apply_first_contacts(ranch, changes.first_contacts)
        await self._apply_all_records(ranch)
        if changes.is_complete:
            duration_s = min(time.monotonic() - started_at, CATCH_UP_TIMEOUT_S)
            self._mean_load_time_s += _LOAD_TIME_WEIGHT * (duration_s - self._mean_load_time_s)
        ranch.loaded_version = changes.groups.last_version
        # A load that was in progress at an invalidation may have read its rows before the pause or takeover.
        ranch.is_stale = ranch.invalidation_count != invalidation_count
        ranch.needs_complete_load &= ranch.is_stale

    def _store_changes(
        self, ranch: LoadedRanch, changes: RanchChanges, records: dict[str, CollarRecord]
    ) -> None:
        if changes.is_complete or changes.removed_dev_euis:
            self.drain_contacts(ranch)
        if changes.is_complete:
            self.complete_load_count += 1
            self._apply_newer_orders(ranch, records)
            ranch.reconciler.downlinks.cancel_unwritten()
            ranch.network = self.networks.by_id[changes.network_id]
            ranch.previous_network = self.networks.by_id.get(changes.previous_network_id or "")
            self.networks.ranch_network_ids[ranch.ranch_id] = ranch.network_ids
            ranch.reconciler = self._create_reconciler(ranch.ranch_id, ranch.network, ranch.previous_network)
            ranch.unapplied_records = {}
            if ranch.is_active:
                ranch.reconciler.owned_since = self._clock.get_time(ranch.ranch_id)
        ranch.revision = changes.revision
        ranch.reconciler.keyring.signing_generation = changes.signing_generation
        groups = changes.groups
        if changes.has_same_groups:
            states = ranch.reconciler.groups.roster.groups.values()
            groups = RanchGroups(tuple(state.record for state in states), groups.last_version)
        ranch.reconciler.groups.update_groups(groups)
        ranch.unapplied_records |= records
        for dev_eui in changes.removed_dev_euis:
            ranch.unapplied_records.pop(dev_eui, None)
            ranch.reconciler.remove_collar(dev_eui)
        self._handle_change(ranch)

    async def _apply_first_contacts(self, ranch: LoadedRanch, contacts: Sequence[Contact]) -> None:
        async for batch in iterate_batches(contacts):
            for contact in batch:
                if record := ranch.unapplied_records.get(contact.dev_eui):
                    ranch.unapplied_records[contact.dev_eui] = apply_first_contact(record, contact)
                elif ranch.reconciler.awaits_first_contact(contact.dev_eui):
                    ranch.reconciler.resolve_first_contact(contact)

    def _apply_newer_orders(self, ranch: LoadedRanch, records: dict[str, CollarRecord]) -> None:
        """Give `records` the uplink orders that this node had not written when they were read.

        An order with containment reports is left out, so that their repeated webhook awaits a commit.
        """
        for contacts in (ranch.written_contacts, self.unwritten_contacts):
            for dev_eui in records.keys() & contacts.keys():
                contact, record = contacts[dev_eui], records[dev_eui]
                if contact.seen_at > record.last_seen_at and not contact.containment_reports:
                    records[dev_eui] = structs.replace(record, uplink_order=contact.uplink_order)

    async def _apply_all_records(self, ranch: LoadedRanch) -> None:
        async for dev_euis in iterate_batches(list(ranch.unapplied_records) if ranch.is_active else []):
            if ranch.is_active:
                self.apply_records(ranch, dev_euis)
        ranch.unapplied_records = ranch.unapplied_records or {}  # An emptied dictionary keeps its memory.

    def _set_store_error(self, error: StoreUnavailableError | None) -> None:
        if error and self.is_store_available:
            logger.error("store_unavailable", reason=str(error))
        elif not error and not self.is_store_available:
            logger.info("store_available")
        self.is_store_available = error is None
