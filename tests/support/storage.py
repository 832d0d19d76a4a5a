"""Drives one ranch through the storage layer, in the roles of farmer and collar."""

import asyncio

from msgspec import structs

from cuesta.protocol.fence import NO_FENCE, Fence
from cuesta.protocol.records import Contact, ReceiptClaim
from cuesta.protocol.tags import ReceiptKind, compute_receipt_tag
from cuesta.storage.collars.changes import load_ranch
from cuesta.storage.collars.claims import record_claims
from cuesta.storage.collars.collar_states import get_collar
from cuesta.storage.collars.registration import Registration, register_collars
from cuesta.storage.edits.admission import Target
from cuesta.storage.edits.edit_records import EditDraft
from cuesta.storage.edits.idempotency import Submission
from cuesta.storage.edits.progress import get_edit
from cuesta.storage.edits.saving import save_edits
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.ranches.ranch_records import put_ranch, set_ranch_times

FLEET_KEY = bytes(range(32))
START = 1_600_000_000  # The initial ranch time.
HOUR = 3600
FARMER = Submission("farmer")


def build_fence(size):
    return Fence((((0, 0), (size, 0), (0, size)),))


FENCE_A, FENCE_B, FENCE_C, FENCE_D = map(build_fence, (100, 200, 300, 400))
COW_1, COW_2, COW_3, BULL_1, BULL_2, SPARE = (f"{index:016X}" for index in range(0xA1, 0xA7))
COWS = [COW_1, COW_2, COW_3]
BULLS = [BULL_1, BULL_2]


def build_contact(dev_eui, seen_at, **values):
    return structs.replace(
        Contact(dev_eui, seen_at, None, None, None, None, None, "g1", -90.0, 0, 0, None), **values
    )


def build_claim(record, kind=ReceiptKind.CONFIRMED, received_at=START):
    """Build a valid claim for the collar's next assignment."""
    assignment = record.assignments[0]
    tag = compute_receipt_tag(kind, record.key, record.dev_eui, assignment)
    return ReceiptClaim(record.dev_eui, kind, assignment.version, tag, received_at, ("g1", "g2"))


async def retry_until_available(operation, timeout_s=120):
    async with asyncio.timeout(timeout_s):
        while True:
            try:
                return await operation()
            except StoreUnavailableError:
                continue


class RanchDriver:
    def __init__(self, database, ranch_id):
        self.database = database
        self.id = ranch_id

    async def create(self, **herds):
        await put_ranch(self.database, self.id, self.id.title())
        await self.set_time(START)
        await self.register(**herds)
        return self

    async def register(self, **herds):
        registrations = [
            Registration(dev_eui, herd) for herd, dev_euis in herds.items() for dev_eui in dev_euis
        ]
        return await register_collars(self.database, self.id, registrations)

    async def set_time(self, time):
        await set_ranch_times(self.database, {self.id: time})

    async def save(self, target, fence, *, submission=FARMER, activate_at=None, urgent=False, **options):
        """Save an edit for `target`: a herd id or a list of DevEUIs."""
        options["herd_id" if isinstance(target, str) else "dev_euis"] = target
        kind = "removal" if fence == NO_FENCE else "fence"
        draft = EditDraft(kind=kind, fence=fence, activate_at=activate_at, urgent=urgent)
        [edit] = await save_edits(self.database, self.id, submission, Target(**options), [draft])
        return edit

    async def get_collar(self, dev_eui):
        return await get_collar(self.database, self.id, dev_eui)

    async def get_progress(self, edit):
        return (await get_edit(self.database, self.id, edit.edit_id)).progress

    async def load_changes(self, since_revision=0):
        return await load_ranch(self.database, self.id, FLEET_KEY, since_revision)

    async def load_record(self, dev_eui):
        return next(record for record in (await self.load_changes()).collars if record.dev_eui == dev_eui)

    async def list_pending(self, dev_eui):
        """Return (version, fence) of each assignment that the collar has yet to confirm."""
        return [(each.version, each.fence) for each in (await self.load_record(dev_eui)).assignments]

    async def build_claim(self, dev_eui, **options):
        return build_claim(await self.load_record(dev_eui), **options)

    async def record(self, *claims):
        return await record_claims(self.database, claims, FLEET_KEY)

    async def acknowledge(self, *dev_euis, **options):
        await self.record(*[await self.build_claim(dev_eui, **options) for dev_eui in dev_euis])

    async def list_events(self):
        query = "SELECT type, dev_eui, edit_id FROM events WHERE ranch_id = $1 ORDER BY sequence"
        return [tuple(row) for row in await self.database.fetch(query, self.id)]
