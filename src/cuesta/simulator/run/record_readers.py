"""Reads back the records of a ranch's animals, for a scenario that has `animals.duration_s`."""

import asyncio
import time
from collections import Counter, defaultdict
from datetime import UTC, date, datetime
from math import inf

from cuesta.checker import events
from cuesta.client.ranch import RanchClient
from cuesta.schema.welfare import StimulusCounts, StimulusDay
from cuesta.simulator.run.recorder import Recorder
from cuesta.simulator.world.layout import RanchLayout

# The nodes write stimuli every second and positions every 10 s, by the wall clock.
WRITE_DELAY_S = 12.0
_FIRST_DAY = date(2000, 1, 1)


async def read_back_records(
    client: RanchClient, recorder: Recorder, ranch: RanchLayout, epoch: float, end_s: float
) -> None:
    """Record the stimuli, alerts and tracks of a ranch whose run ended at `end_s`."""
    await asyncio.sleep(recorder.last_response_at + WRITE_DELAY_S - time.monotonic())
    collars = [collar for collar in ranch.list_devices() if collar.dev_eui in recorder.registered_dev_euis]
    end_times_s = {replacement.old_dev_eui: replacement.at_s for replacement in ranch.replacements}
    listings = []
    for collar in collars:
        record = await client.welfare.get_stimuli(_FIRST_DAY, animal=collar.dev_eui)
        days = [_convert_day(day, epoch) for day in record.items]
        worn_until_s = min(end_times_s.get(collar.dev_eui, inf), end_s)
        listings.append(events.StimulusListing(collar.dev_eui, collar.animal_id, worn_until_s, days))
        track = await client.get_track(collar.dev_eui, datetime.fromtimestamp(epoch, UTC))
        points = [
            (point.time.timestamp() - epoch, point.position.longitude, point.position.latitude)
            for point in track.items
        ]
        recorder.write_event(events.TrackListing(time.monotonic(), ranch.ranch_id, collar.dev_eui, points))
    animal_totals = {
        animal_id: _convert_counts((await client.welfare.get_stimuli(_FIRST_DAY, animal=animal_id)).total)
        for animal_id in sorted({collar.animal_id for collar in collars})
    }
    herd_totals = {
        herd.id: _convert_counts((await client.welfare.get_stimuli(_FIRST_DAY, herd_id=herd.id)).total)
        async for herd in client.list_herds()
    }
    total = _convert_counts((await client.welfare.get_stimuli(_FIRST_DAY)).total)
    event_counts: defaultdict[str, Counter[str]] = defaultdict(Counter)
    async for event in client.list_events():
        if event.dev_eui:
            event_counts[event.dev_eui][event.type] += 1
    recorder.write_event(
        events.WelfareListing(
            time.monotonic(),
            ranch.ranch_id,
            listings,
            animal_totals,
            herd_totals,
            total,
            {dev_eui: dict(counts) for dev_eui, counts in event_counts.items()},
        )
    )


def _convert_counts(counts: StimulusCounts) -> events.Counts | None:
    if counts.cue_count is None or counts.pulse_count is None:
        return None
    return events.Counts(counts.cue_count, counts.pulse_count)


def _convert_day(day: StimulusDay, epoch: float) -> events.ListedDay:
    """The simulated ranches are in UTC."""
    span_s = None
    if day.counted_from and day.counted_until:
        span_s = day.counted_from.timestamp() - epoch, day.counted_until.timestamp() - epoch
    start_s = datetime.combine(day.date, datetime.min.time(), UTC).timestamp() - epoch
    return events.ListedDay(start_s, _convert_counts(day), span_s, day.unknown_s, day.is_reported)
