"""The cooperative's staff: they release an area, and read what that has saved in each ranch."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

import msgspec

from cuesta.client.api import CuestaClient
from cuesta.client.transport import ApiError, ClientError, Request
from cuesta.protocol.fence import Ring
from cuesta.schema.edits import Edit
from cuesta.schema.releases import CooperativeRelease, CooperativeReleaseRequest
from cuesta.simulator.run.errors import SimulationError
from cuesta.simulator.world.edit_plan import format_ring

ResultT = TypeVar("ResultT")

_RETRY_DELAY_S = 1.0
_IDEMPOTENCY_KEY = "area-release"  # Every worker sends the request, and the backend must save it once.


class Staff:
    """All cells of one worker share this object. Their clocks run in real time while they wait for it."""

    def __init__(self, client: CuestaClient) -> None:
        self._client = client
        self._release: asyncio.Task[CooperativeRelease] | None = None

    async def release_area(self, area: Ring) -> CooperativeRelease:
        request = CooperativeReleaseRequest(name="Wildfire", geometry=format_ring(area))
        self._release = self._release or asyncio.create_task(
            _repeat_call(
                lambda: self._client.releases.start_release(request, idempotency_key=_IDEMPOTENCY_KEY)
            )
        )
        return await asyncio.shield(self._release)

    async def read_saved_edit(self, ranch_id: str, release_id: str) -> tuple[Edit, dict[str, Any]]:
        """Return the ranch's edit of the release, and the JSON of its change, which has the warnings."""
        ranch = self._client.select_ranch(ranch_id)

        async def read_edit() -> tuple[Edit, dict[str, Any]] | None:
            request = Request("GET", f"/v1/ranches/{ranch_id}/changes", {"limit": "200"})
            changes = msgspec.json.decode(await self._client.send_request(request))["items"]
            change = next((change for change in changes if change["kind"] == "release"), None)
            async for event in ranch.list_events():
                if change and event.edit_id and event.details.get("release_id") == release_id:
                    return await ranch.get_edit(event.edit_id), change
            return None

        while (result := await _repeat_call(read_edit)) is None:  # noqa: ASYNC110
            await asyncio.sleep(_RETRY_DELAY_S)
        return result


async def _repeat_call(call: Callable[[], Awaitable[ResultT]]) -> ResultT:
    while True:
        try:
            return await call()
        except ClientError as error:
            if isinstance(error, ApiError) and error.attempt.retry_after_s is None:
                raise SimulationError(f"the release of the area was refused: {error}") from error
            await asyncio.sleep(_RETRY_DELAY_S)
