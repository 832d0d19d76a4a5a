"""The cues and pulses of a ranch's animals. `start` and `end` are the first and the last day."""

from dataclasses import dataclass
from datetime import date

from cuesta.client.resource import Resource
from cuesta.schema.welfare import StimulusRecord


@dataclass(frozen=True, slots=True)
class WelfareClient:
    _root: Resource

    async def get_stimuli(
        self,
        start: date | None = None,
        end: date | None = None,
        *,
        herd_id: str | None = None,
        animal: str | None = None,
        limit: int | None = None,
    ) -> StimulusRecord:
        """`animal` is an ear tag or a DevEUI. Without it and `herd_id`, all animals count."""
        query = {"herd_id": herd_id, "animal": animal, "limit": limit, **_encode_days(start, end)}
        return await (self._root / "stimuli").get(StimulusRecord, **query)

    async def export_stimuli(
        self,
        start: date | None = None,
        end: date | None = None,
        *,
        herd_id: str | None = None,
        animal: str | None = None,
    ) -> bytes:
        resource = self._root / "exports" / "stimuli.csv"
        return await resource.download(herd_id=herd_id, animal=animal, **_encode_days(start, end))


def _encode_days(start: date | None, end: date | None) -> dict[str, str]:
    return {name: day.isoformat() for name, day in {"from": start, "to": end}.items() if day}
