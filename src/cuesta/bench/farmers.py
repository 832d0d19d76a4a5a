"""The API traffic of one load generator: registration, edits, status reads and the final verification.

It decodes only the fields that it needs. That is cheaper than the typed client, and works with every release.
"""

import itertools
import math
import uuid
from contextlib import suppress
from random import Random
from typing import TypeVar

import msgspec
from msgspec import Struct

from cuesta.bench.fleet import PROJECTION, Device, Fleet, Herd, SyntheticRanch
from cuesta.bench.plan import RANCH_ACTIVITY_SIGMA
from cuesta.client.transport import ApiError, Request, Transport
from cuesta.protocol.fence import Fence, convert_to_degrees, snap_point
from cuesta.schema.base import MAX_PAGE_SIZE
from cuesta.simulator.run.errors import SimulationError
from cuesta.simulator.scenario import EditWave
from cuesta.simulator.world.fence_shapes import draw_new_ring

_REGISTRATION_BATCH_SIZE = 5000

Reply = TypeVar("Reply")


class CollarStatus(Struct):
    dev_eui: str
    status: str
    desired_version: int
    confirmed_version: int


class _CollarPage(Struct):
    items: list[CollarStatus]
    next_cursor: str | None


class _Registration(Struct):
    created_count: int


class _CreatedToken(Struct):
    token: str


class _Polygon(Struct):
    coordinates: list[list[tuple[float, float]]]


class _SavedEdit(Struct):
    id: str
    version: int
    geometry: _Polygon


class Farmers:
    def __init__(self, transport: Transport, fleet: Fleet, random_generator: Random) -> None:
        self._transport = transport
        self._fleet = fleet
        self._random_generator = random_generator
        self._unanswered_edits: dict[str, tuple[Herd, object]] = {}  # The key is the idempotency key.
        activities = {
            ranch: random_generator.lognormvariate(0, RANCH_ACTIVITY_SIGMA) for ranch in fleet.ranches
        }
        self._cumulative_activities = list(
            itertools.accumulate(activities[herd.ranch] for herd in fleet.herds)
        )

    async def register_fleet(self) -> None:
        for ranch in self._fleet.ranches:
            await self._register_ranch(ranch)

    async def create_token(self, ranch: SyntheticRanch) -> str:
        return (await self._call_api("POST", ranch, "/tokens", _CreatedToken, {"name": "Farmer"})).token

    async def save_pending_edits(self, pending_fraction: float) -> None:
        """Save the edits that are pending at the peak."""
        herds = self._fleet.herds
        for herd in self._random_generator.sample(herds, math.ceil(pending_fraction * len(herds))):
            await self._save_edit(herd)

    async def edit_random_herd(self) -> None:
        await self._save_edit(self._draw_herd())

    async def read_random_status(self) -> None:
        """Read an edit's progress, or one collar if the drawn herd has no edit."""
        herd = self._draw_herd()
        dev_eui = self._random_generator.choice(herd.ranch.devices).collar.dev_eui
        path = f"/edits/{herd.latest_edit_id}" if herd.latest_edit_id else f"/collars/{dev_eui}"
        await self._call_api("GET", herd.ranch, path, Struct)

    async def verify_fleet(self) -> list[str]:
        """Compare each collar with its status in the API, and describe each difference."""
        for key in list(self._unanswered_edits):  # Only a repetition shows whether such an edit was saved.
            with suppress(ApiError):
                await self._send_edit(key)
        violations = []
        for ranch in self._fleet.ranches:
            statuses = await self._fetch_statuses(ranch)
            for device in ranch.devices:
                if violation := find_violation(device, statuses.get(device.collar.dev_eui)):
                    violations.append(f"collar {device.collar.dev_eui} {violation}")
        return violations

    def _draw_herd(self) -> Herd:
        return self._random_generator.choices(self._fleet.herds, cum_weights=self._cumulative_activities)[0]

    async def _call_api(
        self,
        method: str,
        ranch: SyntheticRanch,
        path: str,
        reply_type: type[Reply],
        body: object = None,
        idempotency_key: str | None = None,
        **query: str,
    ) -> Reply:
        content = None if body is None else msgspec.json.encode(body)
        request = Request(
            method, f"/v1/ranches/{ranch.ranch_id}{path}", query, content, idempotency_key=idempotency_key
        )
        return msgspec.json.decode(await self._transport.send_request(request), type=reply_type)

    async def _fetch_statuses(self, ranch: SyntheticRanch) -> dict[str, CollarStatus]:
        statuses: dict[str, CollarStatus] = {}
        query = {"limit": str(MAX_PAGE_SIZE)}
        while True:
            page = await self._call_api("GET", ranch, "/collars", _CollarPage, None, **query)
            statuses |= {status.dev_eui: status for status in page.items}
            if page.next_cursor is None:
                return statuses
            query["cursor"] = page.next_cursor

    async def _register_ranch(self, ranch: SyntheticRanch) -> None:
        await self._call_api(
            "PUT",
            ranch,
            "",
            Struct,
            {"name": ranch.ranch_id, "queue_limit": len(ranch.devices)}
            | ({"network_id": ranch.network_id} if ranch.network_id else {}),  # 0.4.2 refuses the field.
        )
        collars = [
            {"dev_eui": device.collar.dev_eui, "herd_id": device.herd.herd_id, "key": device.key.hex()}
            for device in ranch.devices
        ]
        for start in range(0, len(collars), _REGISTRATION_BATCH_SIZE):
            batch = collars[start : start + _REGISTRATION_BATCH_SIZE]
            result = await self._call_api("POST", ranch, "/collars", _Registration, {"collars": batch})
            if result.created_count != len(batch):
                raise SimulationError(
                    f"ranch {ranch.ranch_id} remains from an earlier run; choose another --seed"
                )

    async def _save_edit(self, herd: Herd) -> None:
        ring = draw_new_ring(EditWave(), herd.center, PROJECTION, self._random_generator)
        geometry = {"type": "Polygon", "coordinates": [list(map(convert_to_degrees, (*ring, ring[0])))]}
        key = str(uuid.uuid4())
        self._unanswered_edits[key] = herd, {"herd_id": herd.herd_id, "geometry": geometry}
        await self._send_edit(key)

    async def _send_edit(self, key: str) -> None:
        herd, body = self._unanswered_edits[key]
        edit = await self._call_api("POST", herd.ranch, "/edits", _SavedEdit, body, key)
        del self._unanswered_edits[key]
        rings = edit.geometry.coordinates
        herd.fences[edit.version] = Fence(tuple(tuple(snap_point(*c) for c in ring[:-1]) for ring in rings))
        herd.latest_edit_id = edit.id


def find_violation(device: Device, status: CollarStatus | None) -> str | None:
    active = device.collar.flash.active
    fences = device.herd.fences
    if status is None:
        return "is missing from the API"
    if active.fence != fences.get(active.version):
        return f"enforces a fence that was not saved as version {active.version}"
    if status.desired_version != max(fences):
        return f"has desired_version {status.desired_version}, but its latest edit is {max(fences)}"
    if status.confirmed_version != active.version:
        return f"has confirmed_version {status.confirmed_version}, but acknowledged {active.version}"
    if (status.status == "synced") != (0 < active.version == max(fences)):
        return f"has status {status.status} at version {active.version} of {max(fences)}"
    return None
