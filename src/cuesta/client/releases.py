"""The API's operations on releases across ranches."""

from collections.abc import AsyncIterator

from cuesta.client.resource import Resource
from cuesta.schema.base import Page
from cuesta.schema.releases import (
    CooperativeRelease,
    CooperativeReleaseRequest,
    FencedCollar,
    ImportedArea,
    ReleaseSummary,
    ReleaseTarget,
)

_COLLAR_PAGE_SIZE = 5000


class ReleaseClient:
    def __init__(self, root: Resource) -> None:
        self._releases = root / "releases"
        self._imports = root / "imports"

    async def start_release(
        self, request: CooperativeReleaseRequest, *, dry_run: bool = False, idempotency_key: str | None = None
    ) -> CooperativeRelease:
        return await self._releases.write(
            "POST", request, CooperativeRelease, idempotency_key, dry_run=dry_run or None
        )

    async def extend_release(
        self, release_id: str, target: ReleaseTarget, *, dry_run: bool = False
    ) -> CooperativeRelease:
        resource = self._releases / release_id / "extend"
        return await resource.write("POST", target, CooperativeRelease, dry_run=dry_run or None)

    async def undo_release(self, release_id: str, *, dry_run: bool = False) -> CooperativeRelease:
        resource = self._releases / release_id / "undo"
        return await resource.write("POST", None, CooperativeRelease, dry_run=dry_run or None)

    async def end_hazard(self, release_id: str) -> CooperativeRelease:
        return await (self._releases / release_id / "end").write("POST", None, CooperativeRelease)

    async def get_release(self, release_id: str) -> CooperativeRelease:
        return await (self._releases / release_id).get(CooperativeRelease)

    def list_releases(self) -> AsyncIterator[ReleaseSummary]:
        return self._releases.iterate(Page[ReleaseSummary])

    def list_fenced_collars(
        self, release_id: str, ranch_id: str | None = None
    ) -> AsyncIterator[FencedCollar]:
        resource = self._releases / release_id / "collars"
        return resource.iterate(Page[FencedCollar], ranch_id=ranch_id, limit=_COLLAR_PAGE_SIZE)

    async def import_area(self, content: bytes, filename: str) -> ImportedArea:
        """Convert a map file to the `geometry` of a release."""
        return await (self._imports / "release-area").upload(content, ImportedArea, filename=filename)
