"""A herd of reference collars, served by a reconciler that loads from the API's database and writes to it."""

import contextlib
from datetime import UTC, datetime

from cuesta.geometry.geojson import parse_fence
from cuesta.protocol.collar import Collar
from cuesta.protocol.fence import snap_point
from cuesta.protocol.records import ClaimResult
from cuesta.protocol.tags import derive_collar_key
from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.delivery.changes import load_ranch
from cuesta.storage.delivery.claims import record_claims
from tests.reconciler.harness import Ranch
from tests.support.api import FLEET_KEY, create_sample_ranch
from tests.support.plans import Farmer
from tests.support.shapes import convert_offset, make_polygon, make_rectangle

# West, A, B and C adjoin in a row. "Redrawn" is the southern half of B, and "Far" joins nothing.
_BOUNDS = {
    "West": (-300, 0, 0, 400),
    "A": (0, 0, 300, 400),
    "B": (300, 0, 600, 400),
    "C": (600, 0, 900, 400),
    "Redrawn": (300, 0, 600, 150),
    "Far": (2000, 0, 2300, 400),
}
_GEOMETRIES = {name: make_polygon(make_rectangle(*bounds)) for name, bounds in _BOUNDS.items()}
FENCES = {name: parse_fence(geometry) for name, geometry in _GEOMETRIES.items()}
_NAMES = {fence: name for name, fence in FENCES.items()}
CENTERS = {
    name: snap_point(*convert_offset((west + east) / 2, (south + north) / 2))
    for name, (west, south, east, north) in _BOUNDS.items()
}


class LiveHerd:
    def __init__(self, farmer, capabilities):
        self.farmer = farmer
        self.ranch = farmer.ranch
        self.collars = [
            Collar(dev_eui, derive_collar_key(FLEET_KEY, dev_eui), capabilities)
            for dev_eui in self.ranch.dev_euis
        ]
        self._owner = Ranch(max_downlinks_per_minute=600)
        self.frame_counters = self._owner.frame_counters = dict.fromkeys(self.ranch.dev_euis, 0)
        self.positions = self._owner.positions
        self.max_report_bytes = self._owner.max_report_bytes
        self.saves_contacts = True  # If this is false, only receipts are saved, as between two batches.
        self.move_animals("A")

    @property
    def reconciler(self):
        return self._owner.reconciler

    def move_animals(self, paddock, collars=None):
        """Put animals at the centre of `paddock`. None makes their fixes invalid."""
        self.positions.update({collar.dev_eui: CENTERS.get(paddock) for collar in collars or self.collars})

    def replace_owner(self):
        """Lose all that the reconciler has in memory."""
        self._owner = Ranch(max_downlinks_per_minute=600)
        self._owner.frame_counters, self._owner.positions = self.frame_counters, self.positions

    async def send_uplink(self, collar, after_s=30):
        """Ingest one uplink, and return its downlink without giving it to the collar."""
        ranch, owner = self.ranch, self._owner
        for record in (await load_ranch(ranch.database, ranch.id, FLEET_KEY)).collars:
            owner.reconciler.update_collar(record)
        owner.now = ranch.now
        owner.max_report_bytes = self.max_report_bytes
        owner.claims = []
        payload = owner.exchange_frames(collar, is_lost=True, after_s=after_s)
        ranch.set_time(datetime.fromtimestamp(owner.now, UTC))
        if owner.claims:
            assert set(await record_claims(ranch.database, owner.claims, FLEET_KEY)) == {ClaimResult.RECORDED}
        if self.saves_contacts:
            await write_contacts(ranch.database, owner.reconciler.drain_contacts())
        return payload

    async def deliver(self, collars=None, round_count=4):
        for _ in range(round_count):
            for collar in collars or self.collars:
                if payload := await self.send_uplink(collar):
                    collar.receive_downlink(payload, self.ranch.now)

    def take_fixes(self, collar):
        """Let the collar take enough fixes to end a handover, without any uplink."""
        for _ in range(3):
            self.ranch.set_time(datetime.fromtimestamp(self.ranch.now + 60, UTC))
            collar.advance_time(self.ranch.now)
            collar.observe_position(self.positions[collar.dev_eui])

    def list_enforced(self):
        """Return each collar's active and open paddocks, as in "B+A", or None if it enforces nothing."""
        return [
            "+".join(_NAMES[item.fence] for item in flash.enforced_fences) if flash.has_entered else None
            for flash in (collar.flash for collar in self.collars)
        ]


@contextlib.asynccontextmanager
async def create_live_herd(server, capabilities):
    """Three animals stand in paddock A, which their collars have confirmed."""
    async with create_sample_ranch(server) as ranch:
        herd = LiveHerd(Farmer(ranch), capabilities)
        for name, geometry in _GEOMETRIES.items():
            await herd.farmer.send("PUT", f"/paddocks/{name}", {"name": name, "geometry": geometry})
        await herd.farmer.move("A")
        await herd.deliver(round_count=2)
        yield herd
