"""The API traffic of one load generator: registration, edits, status reads and the final verification."""

import math
from random import Random

from cuesta.bench.fleet import PROJECTION, Device, Fleet, Herd, SyntheticRanch
from cuesta.bench.plan import PENDING_FRACTION
from cuesta.client.api import CuestaClient
from cuesta.protocol.fence import Fence, convert_to_degrees, snap_point
from cuesta.schema.collars import Collar, CollarRegistration
from cuesta.schema.edits import EditRequest
from cuesta.schema.ranches import RanchRequest
from cuesta.simulator.run.errors import SimulationError
from cuesta.simulator.scenario import EditWave
from cuesta.simulator.world.fence_shapes import draw_new_ring


class Farmers:
    def __init__(self, client: CuestaClient, fleet: Fleet, stream: Random) -> None:
        self._client = client
        self._fleet = fleet
        self._stream = stream

    async def register_fleet(self) -> None:
        """Register every collar, and save the edits that are pending at the peak."""
        for ranch in self._fleet.ranches:
            await self._register_ranch(ranch)
        herds = self._fleet.herds
        for herd in self._stream.sample(herds, math.ceil(PENDING_FRACTION * len(herds))):
            await self._save_edit(herd)

    async def edit_random_herd(self) -> None:
        await self._save_edit(self._stream.choice(self._fleet.herds))

    async def read_random_status(self) -> None:
        """Read an edit's progress, or one collar if the drawn herd has no edit."""
        herd = self._stream.choice(self._fleet.herds)
        client = self._client.select_ranch(herd.ranch.ranch_id)
        if herd.latest_edit_id:
            await client.get_edit(herd.latest_edit_id)
        else:
            await client.get_collar(self._stream.choice(herd.ranch.devices).collar.dev_eui)

    async def verify_fleet(self) -> list[str]:
        """Compare each collar with its status in the API, and describe each difference."""
        violations = []
        for ranch in self._fleet.ranches:
            client = self._client.select_ranch(ranch.ranch_id)
            statuses = {status.dev_eui: status async for status in client.list_collars()}
            for device in ranch.devices:
                if violation := find_violation(device, statuses.get(device.collar.dev_eui)):
                    violations.append(f"collar {device.collar.dev_eui} {violation}")
        return violations

    async def _register_ranch(self, ranch: SyntheticRanch) -> None:
        client = self._client.select_ranch(ranch.ranch_id)
        await client.put_ranch(RanchRequest(name=ranch.ranch_id, queue_limit=len(ranch.devices)))
        result = await client.register_collars(
            CollarRegistration(dev_eui=each.collar.dev_eui, herd_id=each.herd.herd_id, key=each.key.hex())
            for each in ranch.devices
        )
        if result.created_count != len(ranch.devices):
            raise SimulationError(
                f"ranch {ranch.ranch_id} remains from an earlier run; choose another --seed"
            )

    async def _save_edit(self, herd: Herd) -> None:
        ring = draw_new_ring(EditWave(), herd.center, PROJECTION, self._stream)
        geometry = {"type": "Polygon", "coordinates": [list(map(convert_to_degrees, (*ring, ring[0])))]}
        request = EditRequest(herd_id=herd.herd_id, geometry=geometry)
        edit = await self._client.select_ranch(herd.ranch.ranch_id).save_edit(request)
        rings = edit.geometry["coordinates"] if edit.geometry else []
        herd.fences[edit.version] = Fence(tuple(tuple(snap_point(*c) for c in each[:-1]) for each in rings))
        herd.latest_edit_id = edit.id


def find_violation(device: Device, status: Collar | None) -> str | None:
    active, fences = device.collar.flash.active, device.herd.fences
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
