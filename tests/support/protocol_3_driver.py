"""Connects a real protocol 3 collar to a reconciler and the database, and commits as a node does."""

import math

from msgspec import structs

from cuesta.domain.collar_keys import Keyring
from cuesta.lorawan.events import DownlinkSent, Reception, Uplink
from cuesta.protocol.tags import derive_collar_key
from cuesta.protocol.v3.collar import Protocol3Collar
from cuesta.reconciler.ranch import Commands, RanchReconciler
from cuesta.reconciler.settings import DeliverySettings
from cuesta.storage.contacts.contacts import record_rejections, write_contacts
from cuesta.storage.escapes.incidents import fetch_incidents
from cuesta.storage.operations.repairs import record_storage_loss
from cuesta.storage.registration.key_rotations import record_key_changes
from tests.reconciler.harness import accept_writes
from tests.support.fences import CENTER, create_paddock
from tests.support.storage import COW_1, FLEET_KEY

OUTSIDE = (CENTER[0] + 5000, CENTER[1])
COLLAR_KEY = derive_collar_key(FLEET_KEY, COW_1)
_LOCK_TIMEOUT_S = 60


def create_firmware():
    return Protocol3Collar(COW_1, COLLAR_KEY, Keyring(FLEET_KEY).signing_key.public_key)


class Protocol3Driver:
    def __init__(self, ranch, max_report_bytes=51):
        self.ranch = ranch
        self.firmware = create_firmware()
        self.max_report_bytes = max_report_bytes
        self.frame_counter = 0
        self.downlink_count = 0
        self.commits_keys = True
        self._fence_count = 0

    async def start_node(self):
        self.reconciler = RanchReconciler(
            DeliverySettings(max_downlinks_per_minute=6), None, Keyring(FLEET_KEY)
        )
        self._revision = 0
        await self.load_changes()

    async def load_changes(self):
        changes = await self.ranch.load_changes(self._revision)
        self._revision = changes.revision
        self.reconciler.keyring.signing_generation = changes.signing_generation
        for record in changes.collars:
            self.reconciler.update_collar(record)
        accept_writes(self.reconciler.downlinks, self.ranch.now)

    def build_uplink(self, position=CENTER, after_s=300, firmware=None):
        firmware = firmware or self.firmware
        self.ranch.now += after_s
        self.frame_counter += 1
        firmware.advance_time(self.ranch.now)
        return Uplink(
            dev_eui=COW_1,
            queue_address=COW_1,
            received_at=self.ranch.now,
            frame_counter=self.frame_counter,
            port=firmware.report_port,
            payload=firmware.build_report(position, 90, self.max_report_bytes),
            frequency_hz=868_100_000,
            spreading_factor=7,
            bandwidth_hz=125_000,
            receptions=[Reception("g1", -90.0, 9.0)],
        )

    async def deliver_uplink(self, uplink):
        """Return the payload that answers `uplink`."""
        database, reconciler = self.ranch.database, self.reconciler
        await self.load_changes()
        commands = reconciler.handle_event(uplink, self.ranch.now) or Commands([], None)
        request, _ = accept_writes(reconciler.downlinks, self.ranch.now)
        for claim in commands.claims:
            reconciler.resolve_claim(claim, *await self.ranch.record(claim))
        if loss := commands.storage_loss:
            await record_storage_loss(database, self.ranch.id, loss)
            reconciler.resolve_storage_loss(loss)
        if contact := commands.escape_contact:
            reconciler.resolve_escape(contact, COW_1 in await write_contacts(database, [contact]))
        if self.commits_keys and (change := commands.key_change):
            await record_key_changes(database, self.ranch.id, [change], FLEET_KEY, _LOCK_TIMEOUT_S)
            reconciler.resolve_key_change(change)
        if rejection := commands.rejection:
            await record_rejections(database, [rejection], _LOCK_TIMEOUT_S)
            reconciler.resolve_rejection(rejection)
        contacts = reconciler.drain_contacts()
        await write_contacts(database, contacts)
        for contact in contacts:
            reconciler.resolve_first_contact(contact)
        return request and request.payload

    async def send_reports(self, position=CENTER, count=1, after_s=300):
        uplinks = []
        for _ in range(count):
            uplinks.append(self.build_uplink(position, after_s))
            if payload := await self.deliver_uplink(uplinks[-1]):
                self.downlink_count += 1
                self.reconciler.handle_event(DownlinkSent(COW_1, self.ranch.now + 1), self.ranch.now + 1)
                self.firmware.receive_downlink(payload, self.ranch.now)
        return uplinks

    def lose_reports(self, position=CENTER, count=1):
        return [self.build_uplink(position) for _ in range(count)]

    async def replay_uplinks(self, uplinks, **changes):
        """Deliver each with a new timestamp and frame counter."""
        for uplink in uplinks:
            self.ranch.now += 1
            self.frame_counter += 1
            values = {"received_at": self.ranch.now, "frame_counter": self.frame_counter} | changes
            await self.deliver_uplink(structs.replace(uplink, **values))

    async def report_until(self, is_done, max_count=40):
        """Send reports until `is_done` accepts the collar's status. Return how many were sent."""
        for count in range(1, max_count + 1):
            await self.send_reports()
            if is_done(await self.get_status()):
                return count
        raise AssertionError(f"the status after {max_count} reports is {await self.get_status()}")

    async def confirm_fence(self):
        self._fence_count += 1
        version = (await self.ranch.save([COW_1], create_paddock(self._fence_count))).version
        await self.report_until(lambda status: status.has_due_fence and status.containment == "contained")
        return version

    async def get_status(self):
        return await self.ranch.get_collar(COW_1)

    async def get_contact(self):
        rows = await self.ranch.database.fetch("SELECT * FROM contacts WHERE dev_eui = $1", COW_1)
        return dict(rows[0]) if rows else None

    async def get_escape_state(self):
        """Return the containment and the number of `animal_outside` events."""
        events = await self.ranch.list_events()
        return (await self.get_status()).containment, events.count(("animal_outside", COW_1, None))

    async def list_escapes(self):
        async with self.ranch.database.read() as connection:
            incidents = await fetch_incidents(
                connection, self.ranch.id, [COW_1], 0, math.inf, self.ranch.now, 999
            )
        return [incident for incident in incidents if incident.kind == "escaped"]
