"""Drives one ranch through the storage layer, in the roles of farmer and collar."""

import asyncio
from math import inf

from msgspec import structs

from cuesta.api.collar_views import convert_collar
from cuesta.domain.regrouping import Regrouping
from cuesta.domain.state import EditDraft
from cuesta.protocol.fence import NO_FENCE, Fence
from cuesta.protocol.records import Contact, ContainmentReport, ReceiptClaim
from cuesta.protocol.report import Containment
from cuesta.protocol.tags import ReceiptKind, compute_receipt_tag
from cuesta.storage.collars.collar_states import fetch_collar, list_collars
from cuesta.storage.delivery.changes import load_ranch
from cuesta.storage.delivery.claims import record_claims
from cuesta.storage.delivery.rollouts import check_rollouts, poll_check_times
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.operations.editing import Target, save_edit
from cuesta.storage.operations.submissions import Submission, begin_submission, find_outcome
from cuesta.storage.progress.edit_progress import fetch_edit_status
from cuesta.storage.ranches.ranch_records import put_ranch
from cuesta.storage.ranches.transactions import read_ranch
from cuesta.storage.registration.registration import Registration, register_collars

FLEET_KEY = bytes(range(32))
START = 1_600_000_000  # The initial ranch time.
HOUR = 3600
FARMER = Submission("farmer")
CONSENT = Regrouping(confirm_fence_removal=True)


def build_fence(size):
    return Fence((((0, 0), (size, 0), (0, size)),))


FENCE_A, FENCE_B, FENCE_C, FENCE_D = map(build_fence, (100, 200, 300, 400))
COW_1, COW_2, COW_3, BULL_1, BULL_2, SPARE = (f"{index:016X}" for index in range(0xA1, 0xA7))
COWS = [COW_1, COW_2, COW_3]
BULLS = [BULL_1, BULL_2]


def build_contact(dev_eui, seen_at, **values):
    """Build the contact of a live uplink, with the containment report that the reconciler would add."""
    contact = structs.replace(
        Contact(dev_eui, seen_at, None, None, None, None, None, "g1", 0, None), **values
    )
    if contact.containment in (None, Containment.NOT_ENTERED) or "containment_reports" in values:
        return contact
    frame_counter = round(seen_at * 1e6)
    report = ContainmentReport(
        digest=frame_counter * len(Containment) + contact.containment,
        session=0,
        frame_counter=frame_counter,
        is_time_estimated=False,
        reported_at=seen_at,
        version=contact.reported_version or 0,
        containment=Containment(contact.containment),
        position=contact.position,
        timestamp=seen_at,
        arrived_at=seen_at,
        is_answer=True,
    )
    return structs.replace(contact, containment_reports=(report,))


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
        self.now = START

    async def create(self, **herds):
        await put_ranch(self.database, self.id, self.id.title())
        await self.register(**herds)
        return self

    async def register(self, **herds):
        registrations = [
            Registration(dev_eui, herd) for herd, dev_euis in herds.items() for dev_eui in dev_euis
        ]
        return (await self.run(register_collars, registrations, CONSENT)).change.summary.created_count

    def get_time(self, ranch_id):
        return self.now

    async def run(self, operation, *arguments, submission=FARMER, **keywords):
        async with begin_submission(self.database, self.id, self.now, submission) as ranch:
            outcome = await find_outcome(ranch, submission)
            return outcome or await operation(ranch, submission, *arguments, **keywords)

    async def read(self, function, *arguments, **keywords):
        async with read_ranch(self.database, self.id, lambda: self.now) as ranch:
            return await function(ranch, *arguments, **keywords)

    async def check_rollouts(self):
        if (await poll_check_times(self.database, {self.id: self.now})).get(self.id, inf) <= self.now:
            await check_rollouts(self.database, self.id, self.now)

    async def save(self, target, fence, *, submission=FARMER, activate_at=None, urgent=False, **options):
        """Save an edit for `target`: a herd id or a list of DevEUIs."""
        options["herd_id" if isinstance(target, str) else "dev_euis"] = target
        kind = "removal" if fence == NO_FENCE else "fence"
        draft = EditDraft(kind=kind, fence=fence, activate_at=activate_at, urgent=urgent)
        return (await self.run(save_edit, Target(**options), draft, submission=submission)).edits[0]

    async def get_collar(self, dev_eui):
        return convert_collar(await self.read(fetch_collar, dev_eui))

    async def list_collars(self, limit=99, **options):
        return list(map(convert_collar, await self.read(list_collars, limit=limit, **options)))

    async def get_progress(self, edit):
        return dict((await self.read(fetch_edit_status, edit.edit_id)).progress.counts)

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
