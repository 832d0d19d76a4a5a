"""The API's reads of where a ranch's animals were: tracks and grazing. A bound is a time or a whole day."""

from dataclasses import dataclass
from datetime import date
from typing import Literal

from cuesta.client.resource import Resource
from cuesta.schema.grazing import GrazingMap, GrazingRecords, GrazingSummary
from cuesta.schema.tracks import TrackFormat, TrackSettings, TrackSettingsRequest

GrazingTable = Literal["records", "summary", "map"]


def encode_period(start: date | None, end: date | None) -> dict[str, object]:
    return {"from": start and start.isoformat(), "to": end and end.isoformat()}


@dataclass(frozen=True, slots=True)
class LandClient:
    _root: Resource

    async def export_track(
        self, name: str, file_format: TrackFormat, start: date | None = None, end: date | None = None
    ) -> bytes:
        """``name`` is an ear tag or a DevEUI."""
        collar = (self._root / "collars").select_child(name, allows_slash=True)
        return await (collar / f"positions.{file_format}").download(**encode_period(start, end))

    async def get_track_settings(self) -> TrackSettings:
        return await (self._root / "track-settings").get(TrackSettings)

    async def put_track_settings(self, request: TrackSettingsRequest) -> TrackSettings:
        return await (self._root / "track-settings").write("PUT", request, TrackSettings)

    async def list_grazing_records(
        self,
        start: date | None = None,
        end: date | None = None,
        *,
        paddock_id: str | None = None,
        herd_id: str | None = None,
    ) -> GrazingRecords:
        query = encode_period(start, end) | {"paddock_id": paddock_id, "herd_id": herd_id}
        return await (self._root / "grazing-records").get(GrazingRecords, **query)

    async def get_grazing_summary(self, start: date | None = None, end: date | None = None) -> GrazingSummary:
        return await (self._root / "grazing-summary").get(GrazingSummary, **encode_period(start, end))

    async def get_grazing_map(
        self, start: date | None = None, end: date | None = None, *, paddock_id: str | None = None
    ) -> GrazingMap:
        query = encode_period(start, end) | {"paddock_id": paddock_id}
        return await (self._root / "grazing-map").get(GrazingMap, **query)

    async def export_grazing(
        self, table: GrazingTable, start: date | None = None, end: date | None = None, **filters: str | None
    ) -> bytes:
        """Return CSV. ``filters`` are those of the method that reads ``table``."""
        return await (self._root / f"grazing-{table}.csv").download(**encode_period(start, end), **filters)
