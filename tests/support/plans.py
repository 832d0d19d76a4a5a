"""A farmer who uses the API in JSON, and collars that take whatever the store assigns them."""

import time
from dataclasses import dataclass
from datetime import UTC, datetime
from urllib.parse import urlencode

from cuesta.geometry.geojson import parse_fence
from cuesta.protocol.fence import NO_FENCE, Assignment
from cuesta.protocol.records import ReceiptClaim
from cuesta.protocol.report import Containment
from cuesta.protocol.tags import ReceiptKind, compute_receipt_tag
from cuesta.storage.delivery.changes import load_ranch
from cuesta.storage.delivery.claims import record_claims
from tests.support.api import FLEET_KEY, HERD_ID
from tests.support.shapes import make_polygon, make_rectangle

DAY_S = 86_400
# The paddocks lie in a row from west to east, 100 m apart.
PADDOCKS = {
    name: make_polygon(make_rectangle(300 * index, 0, 300 * index + 200, 200))
    for index, name in enumerate(["A", "B", "C", "D", "Pen"])
}
_NAMES = {NO_FENCE: None} | {parse_fence(geometry): name for name, geometry in PADDOCKS.items()}
_UNASSIGNED = Assignment(0, NO_FENCE)


def name_fence(edit):
    """Return the paddock that an edit in JSON encloses: None for no fence, "other" for an unknown one."""
    return _NAMES.get(parse_fence(edit["geometry"]), "other") if edit and edit["geometry"] else None


def list_names(moves):
    return [move["paddock_name"] for move in moves]


@dataclass
class Device:
    active: Assignment = _UNASSIGNED
    stored: Assignment = _UNASSIGNED
    clock_error_s: float = 0.0
    late_activation_s: int = 0

    def advance(self, now):
        if self.stored.version and (self.stored.activate_at or 0) <= now + self.clock_error_s:
            self.active = self.stored
            self.stored = _UNASSIGNED

    def receive(self, record, now):
        assignments = [each for each in record.assignments if each.version > self.active.version]
        due = [each for each in assignments if (each.activate_at or 0) <= now]
        for assignment in due[-1:] or ([] if record.has_wrong_clock else assignments[:1]):
            self.stored = max(self.stored, assignment, key=lambda each: each.version)


class Farmer:
    def __init__(self, ranch):
        self.ranch = ranch
        self.devices = {}
        self._start = int(time.time())

    async def save_paddocks(self):
        for name, geometry in PADDOCKS.items():
            await self.send("PUT", f"/paddocks/{name}", {"name": name, "geometry": geometry})
        return self

    def get_time(self, day):
        return datetime.fromtimestamp(self._start + day * DAY_S, UTC)

    def set_day(self, day):
        self.ranch.set_time(self.get_time(day))

    async def send(self, method, path, body=None, *, refusal=None, **query):
        """Return the JSON of a success, or of the refusal whose code is `refusal`."""
        reply = await self.ranch.send_request(method, f"{path}?{urlencode(query)}", body)
        assert (reply.json["code"] if reply.status >= 400 else None) == refusal, reply.text
        return reply.json if reply.text else None

    async def get(self, path, **query):
        return await self.send("GET", path, **query)

    async def post(self, path, body=None, **query):
        return await self.send("POST", path, body, **query)

    async def move(
        self, paddock, target=HERD_ID, day=None, *, path="/edits", refusal=None, query=(), **fields
    ):
        """Save an edit for `target`: a herd id or a list of collars."""
        fields["herd_id" if isinstance(target, str) else "dev_euis"] = target
        fields |= {"paddock_id": paddock} if paddock else {"geometry": None}
        if day is not None:
            fields["activate_at"] = self.get_time(day).isoformat()
        return await self.post(path, fields, refusal=refusal, **dict(query))

    async def undo(self, edit, **query):
        return await self.post(f"/edits/{edit['id']}/undo", **query)

    async def cancel(self, edit, **query):
        return await self.post(f"/edits/{edit['id']}/cancel", **query)

    async def get_herd(self, herd_id=HERD_ID):
        return await self.get(f"/herds/{herd_id}")

    async def get_herd_plan(self, herd_id=HERD_ID):
        herd = await self.get_herd(herd_id)
        return [name_fence(edit) for edit in [herd["current_edit"], *herd["scheduled_edits"]]]

    async def deliver(self, silent=(), round_count=3):
        """Let the collars report and receive, and return the paddock that each then enforces."""
        ranch = self.ranch
        for _ in range(round_count):
            records = (await load_ranch(ranch.database, ranch.id, FLEET_KEY)).collars
            for record in records:
                device = self.devices.setdefault(record.dev_eui, Device())
                device.advance(ranch.now)
                if record.dev_eui not in silent:
                    device.receive(record, ranch.now)
                    device.advance(ranch.now)
                    await self._report(record, device)
        dev_euis = sorted(record.dev_eui for record in records)
        return [_NAMES.get(self.devices[dev_eui].active.fence, "other") for dev_eui in dev_euis]

    async def _report(self, record, device):
        ranch = self.ranch
        dev_eui = record.dev_eui
        claims = [
            ReceiptClaim(
                dev_eui,
                kind,
                each.version,
                compute_receipt_tag(kind, record.key, dev_eui, each),
                ranch.now,
                (),
            )
            for kind, each in [(ReceiptKind.CONFIRMED, device.active), (ReceiptKind.STORED, device.stored)]
            if each.version not in (0, record.confirmed_version)
        ]
        if claims:
            await record_claims(ranch.database, claims, FLEET_KEY)
        await ranch.report_contact(
            dev_eui,
            containment=Containment.CONTAINED,
            reported_version=device.active.version,
            reported_stored_version=device.stored.version,
            late_activation_s=device.late_activation_s,
        )
