"""Moves the counts that a fast clock has dated in the future to the present day, where they can be read."""

from cuesta.domain.stimuli import get_local_date
from cuesta.storage.connection.database import Connection
from cuesta.storage.ranches.ranch_records import fetch_ranch
from cuesta.storage.welfare.writing import lock_stimuli
from cuesta.time_zones import load_time_zone

_OF_COLLARS = "dev_eui IN (SELECT dev_eui FROM collars WHERE ranch_id = $1)"
_TAKE_FUTURE_DAYS = f"""
    WITH counters AS (
        UPDATE stimulus_counters SET read_at = $2, is_interrupted = true WHERE {_OF_COLLARS} AND read_at > $2
    ), taken AS (DELETE FROM stimulus_days WHERE {_OF_COLLARS} AND counted_until > $2 RETURNING *)
    SELECT dev_eui, period_index, least(min(counted_from), $2), sum(cue_count), sum(pulse_count) FROM taken
    GROUP BY dev_eui, period_index
"""
_ADD_COUNTS = """
    INSERT INTO stimulus_days AS stored (
        day, counted_until, covered_s, dev_eui, period_index, counted_from, cue_count, pulse_count
    ) SELECT $1, $2, 0, * FROM unnest($3::text[], $4::int4[], $5::float8[], $6::int4[], $7::int4[])
    ON CONFLICT (dev_eui, period_index, day) DO UPDATE SET counted_until = $2,
        cue_count = stored.cue_count + excluded.cue_count,
        pulse_count = stored.pulse_count + excluded.pulse_count
"""


async def correct_stimulus_times(connection: Connection, ranch_id: str, now: float) -> None:
    """The time that those counts have covered becomes unknown."""
    await lock_stimuli(connection, [ranch_id])
    if rows := await connection.fetch(_TAKE_FUTURE_DAYS, ranch_id, now):
        today = get_local_date(now, load_time_zone((await fetch_ranch(connection, ranch_id)).time_zone))
        await connection.execute(_ADD_COUNTS, today, now, *zip(*rows, strict=True))
