"""The cues and pulses of a ranch's animals. `start` and `end` are the first and the last day."""

from dataclasses import dataclass
from datetime import date

from cuesta.client.resource import Resource
from cuesta.schema.welfare import StimulusRecord


@dataclass(frozen=True, slots=True)
class WelfareClient:
    _root: Resource

    async def get_animal_stimuli(
        self, name: str, start: date | None = None, end: date | None = None
    ) -> StimulusRecord:
        """`name` is a DevEUI or an ear tag."""
        collar = (self._root / "collars").select_child(name, allows_slash=True)
        return await (collar / "stimuli").get(StimulusRecord, **_encode_days(start, end))

    async def get_herd_stimuli(
        self,
        herd_id: str | None,
        start: date | None = None,
        end: date | None = None,
        limit: int | None = None,
    ) -> StimulusRecord:
        """A `herd_id` of None selects all herds."""
        subject = self._root if herd_id is None else self._root / "herds" / herd_id
        return await (subject / "stimuli").get(StimulusRecord, limit=limit, **_encode_days(start, end))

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
