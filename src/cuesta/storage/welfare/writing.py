"""Adds batches of stimulus readings to the days of their animals."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from datetime import date
from math import inf
from operator import attrgetter

from cuesta.domain.stimuli import MANY_PULSES_COUNT, Counters, DayCount, Wearing, apply_reading
from cuesta.protocol.stimulus_records import StimulusReading
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.ranches.event_log import NewEvent, append_events
from cuesta.time_zones import load_time_zone

# Two nodes can serve one ranch during a takeover.
_LOCK_RANCHES = """
    SELECT pg_advisory_xact_lock(hashtext('stimuli'), hashtext(ranch_id)) FROM unnest($1::text[]) AS ranch_id
"""
# OFFSET 0 keeps each lookup an index scan, whatever the statistics say. The periods start with that of the
# stored reading or the earliest new one. A collar's first reading needs them all.
_SELECT_COLLARS = f"""
    SELECT dev_eui, ranch_id, (SELECT time_zone FROM ranches WHERE ranch_id = c.ranch_id),
        counters, ARRAY(
            SELECT ROW(index, animal_key, herd_key, started_at, ended_at) FROM periods
            WHERE dev_eui = c.dev_eui AND index >= coalesce((
                SELECT index FROM periods WHERE dev_eui = c.dev_eui AND started_at <= since AND since NOTNULL
                ORDER BY index DESC LIMIT 1
            ), 0) ORDER BY index
        )
    FROM unnest($1::text[], $2::float8[]) AS listed (id, earliest)
    CROSS JOIN LATERAL (SELECT dev_eui, ranch_id FROM collars WHERE dev_eui = listed.id OFFSET 0) AS c
    LEFT JOIN LATERAL (
        SELECT ROW({", ".join(Counters._fields)}) AS counters, least(read_at, earliest) AS since
        FROM stimulus_counters WHERE dev_eui = listed.id OFFSET 0
    ) AS stored ON true
"""
_WRITE_COUNTS = f"""
    WITH counters AS (
        INSERT INTO stimulus_counters (dev_eui, {", ".join(Counters._fields)})
        SELECT * FROM unnest($1::text[], $2::int8[], $3::float8[], $4::int4[], $5::int4[], $6::float8[],
            $7::bool[])
        ON CONFLICT (dev_eui) DO UPDATE SET ({", ".join(Counters._fields)})
            = ({", ".join(f"excluded.{name}" for name in Counters._fields)})
    )
    INSERT INTO stimulus_days AS stored (dev_eui, {", ".join(DayCount._fields)})
    SELECT dev_eui, period_index, day, min(counted_from), max(counted_until), sum(covered_s), sum(cue_count),
        sum(pulse_count)
    FROM unnest($8::text[], $9::int4[], $10::date[], $11::float8[], $12::float8[], $13::float8[], $14::int4[],
        $15::int4[]) AS counts (dev_eui, {", ".join(DayCount._fields)})
    GROUP BY dev_eui, period_index, day
    ON CONFLICT (dev_eui, period_index, day) DO UPDATE SET
        counted_from = least(stored.counted_from, excluded.counted_from),
        counted_until = greatest(stored.counted_until, excluded.counted_until),
        covered_s = stored.covered_s + excluded.covered_s,
        cue_count = stored.cue_count + excluded.cue_count,
        pulse_count = stored.pulse_count + excluded.pulse_count
"""
_SUM_PULSES = """
    SELECT (
        SELECT coalesce(sum((
            SELECT pulse_count FROM stimulus_days
            WHERE (dev_eui, period_index, day) = (p.dev_eui, p.index, listed.day)
        )), 0) FROM periods p WHERE animal_key = listed.animal_key
    ) FROM unnest($1::text[], $2::date[]) WITH ORDINALITY AS listed (animal_key, day, number) ORDER BY number
"""

# The pulses that a batch adds, with the ranch id and the DevEUI of each, by animal key and day
_NewPulses = defaultdict[tuple[str, date], list[tuple[str, str, DayCount]]]


async def lock_stimuli(connection: Connection, ranch_ids: Iterable[str]) -> None:
    await connection.execute(_LOCK_RANCHES, sorted(ranch_ids))


async def write_stimuli(database: Database, readings: Mapping[str, Sequence[StimulusReading]]) -> None:
    """Apply the `readings` of each ranch id. A repetition changes nothing.

    A reading is discarded if its collar has been transferred to another ranch.
    """
    collar_readings: defaultdict[tuple[str, str], list[StimulusReading]] = defaultdict(list)
    earliest_times: dict[str, float] = {}
    for ranch_id, ranch_readings in readings.items():
        for reading in sorted(ranch_readings, key=attrgetter("report_number")):
            collar_readings[reading.dev_eui, ranch_id].append(reading)
            earliest_times[reading.dev_eui] = min(reading.read_at, earliest_times.get(reading.dev_eui, inf))
    counter_rows: list[tuple[object, ...]] = []
    day_rows: list[tuple[object, ...]] = []
    new_pulses: _NewPulses = defaultdict(list)
    async with database.write(reuses_plans=True) as connection:
        await lock_stimuli(connection, readings)
        rows = await connection.fetch(_SELECT_COLLARS, list(earliest_times), list(earliest_times.values()))
        for dev_eui, ranch_id, time_zone_name, stored_values, periods in rows:
            counters = stored = stored_values and Counters._make(stored_values)
            wearings, time_zone = list(map(Wearing._make, periods)), load_time_zone(time_zone_name)
            animal_keys = {wearing.period_index: wearing.animal_key for wearing in wearings}
            for reading in collar_readings[dev_eui, ranch_id] if wearings else ():
                counters, counts = apply_reading(counters, reading, wearings, time_zone)
                day_rows += [(dev_eui, *count) for count in counts]
                for count in filter(attrgetter("pulse_count"), counts):
                    new_pulses[animal_keys[count.period_index], count.day].append((ranch_id, dev_eui, count))
            if counters is not stored:
                counter_rows.append((dev_eui, *counters))
        if counter_rows:
            events = await _find_pulse_events(connection, new_pulses)
            day_columns = zip(*day_rows, strict=True) if day_rows else [()] * (1 + len(DayCount._fields))
            await connection.execute(_WRITE_COUNTS, *zip(*counter_rows, strict=True), *day_columns)
            await append_events(connection, events)


async def _find_pulse_events(connection: Connection, new_pulses: _NewPulses) -> list[NewEvent]:
    """Return an event for each animal and day whose stored pulses `new_pulses` raise to the threshold."""
    rows = await connection.fetch(_SUM_PULSES, *zip(*new_pulses, strict=True)) if new_pulses else []
    events = []
    for (pulse_count,), additions in zip(rows, new_pulses.values(), strict=True):
        for ranch_id, dev_eui, count in additions:
            pulse_count += count.pulse_count
            if pulse_count - count.pulse_count < MANY_PULSES_COUNT <= pulse_count:
                details = {"pulse_count": pulse_count, "date": count.day.isoformat()}
                events.append(
                    NewEvent(ranch_id, "many_pulses", count.counted_until, dev_eui, details=details)
                )
    return events
