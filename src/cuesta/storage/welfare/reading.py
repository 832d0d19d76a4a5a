"""Reads the stimuli of animals, herds and ranches by day."""

from collections.abc import Sequence
from datetime import date
from typing import Any, NamedTuple, Self
from zoneinfo import ZoneInfo

from cuesta.domain.history import Period
from cuesta.domain.stimuli import get_local_date, iterate_days
from cuesta.storage.errors import InvalidInputError
from cuesta.storage.ranches.transactions import RanchSnapshot

MAX_SUMMARIZED_DAY_COUNT = 1_000_000  # Of all animals together
# A row keeps its day when the ranch's time zone changes, and time zones differ by up to 26 hours.
_MAX_DAY_SHIFT_S = 26 * 3600

_IS_SELECTED = """
    ranch_id = $1 AND ($2::text IS NULL OR herd_key = $2) AND ($3::text[] IS NULL
        OR dev_eui = ANY ($3) AND (dev_eui, animal_key) IN (SELECT * FROM unnest($3, $4::text[])))
"""
_SELECT_EXTENT = f"""
    SELECT min(started_at), max(least(ended_at, $6)),
        sum(ceil((least(ended_at, $6) - greatest(started_at, $5)) / 86400))
    FROM periods WHERE {_IS_SELECTED} AND started_at <= $6 AND ended_at >= $5
"""
# This has a row for each animal and each day on which it wore a collar. Unknown counts are NULL.
_ANIMAL_DAYS = f"""
    WITH selected AS MATERIALIZED (
        SELECT dev_eui, index, animal_key, started_at, ended_at,
            (SELECT first_read_at FROM stimulus_counters WHERE dev_eui = p.dev_eui),
            last_value(animal_id) OVER animal AS animal_id, herd_id,
            row_number() OVER (ORDER BY started_at, index) AS period_number,
            dense_rank() OVER (ORDER BY animal_key) AS animal_number
        FROM periods p WHERE {_IS_SELECTED} AND ended_at > ($6::float8[])[1] - {_MAX_DAY_SHIFT_S}
            AND started_at < ($7::float8[])[cardinality($7)] + {_MAX_DAY_SHIFT_S}
        WINDOW animal AS (
            PARTITION BY animal_key ORDER BY started_at, index
            ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING
        )
    ), animal_days AS MATERIALIZED (
        SELECT animal_number, day, max(period_number) AS period_number, sum(cue_count) AS cue_count,
            sum(pulse_count) AS pulse_count, min(counted_from) AS counted_from,
            max(counted_until) AS counted_until,
            greatest(sum(worn_s - coalesce(covered_s, 0)), 0) AS unknown_s,
            bool_or(cue_count NOTNULL OR first_read_at < day_end) IS TRUE AS is_reported
        FROM selected p, LATERAL (
            SELECT *, greatest(least(p.ended_at, day_end) - greatest(p.started_at, day_start), 0) AS worn_s
            FROM unnest($5::date[], $6, $7) AS days (day, day_start, day_end) LEFT JOIN (
                SELECT * FROM stimulus_days WHERE (dev_eui, period_index) = (p.dev_eui, p.index)
                    AND day BETWEEN ($5::date[])[1] AND ($5::date[])[cardinality($5)] OFFSET 0
            ) AS counts USING (day) OFFSET 0
        ) AS worn WHERE worn_s > 0 OR cue_count NOTNULL GROUP BY animal_number, day
    )
"""
_NAMES = "animal_key, animal_id, dev_eui, herd_id"
_SUMS = """
    sum(cue_count)::int8 AS cue_count, sum(pulse_count)::int8 AS pulse_count,
    round(sum(unknown_s))::int8 AS unknown_s, bool_or(is_reported) AS is_reported
"""
_SELECT_SUMMARY = f"""
    {_ANIMAL_DAYS} SELECT (
        SELECT json_agg(days ORDER BY date) FROM (
            SELECT day AS date, {_SUMS}, min(counted_from) AS counted_from,
                max(counted_until) AS counted_until,
                count(*) AS animal_count, count(cue_count) AS counted_animal_count
            FROM animal_days GROUP BY day
        ) AS days
    ), (
        SELECT json_agg(animals) FROM (
            SELECT {_NAMES}, cue_count, pulse_count, unknown_s, is_reported FROM (
                SELECT max(period_number) AS period_number, {_SUMS} FROM animal_days GROUP BY animal_number
            ) AS totals JOIN selected USING (period_number)
            ORDER BY pulse_count DESC NULLS LAST, cue_count DESC, animal_id, dev_eui LIMIT $8
        ) AS animals
    )
"""
_SELECT_ANIMAL_DAYS = f"""
    {_ANIMAL_DAYS} SELECT day, {_NAMES}, cue_count, pulse_count, round(unknown_s)::int8, is_reported,
        counted_from, counted_until
    FROM animal_days JOIN selected USING (period_number) ORDER BY day, herd_id, animal_id, dev_eui
"""


class Selection(NamedTuple):
    """Some of a ranch's periods. By default, it has all."""

    herd_key: str | None = None
    dev_euis: Sequence[str] | None = None
    animal_keys: Sequence[str] | None = None  # Each is paired with the DevEUI at its index.

    @classmethod
    def from_periods(cls, periods: Sequence[Period], herd_key: str | None = None) -> Self:
        return cls(
            herd_key, [period.dev_eui for period in periods], [period.animal_key for period in periods]
        )


class DayRange(NamedTuple):
    first_day: date
    last_day: date
    time_zone: ZoneInfo


class AnimalDay(NamedTuple):
    """The names are those of the animal's last period on that day."""

    date: date
    animal_key: str
    animal_id: str | None
    dev_eui: str
    herd_id: str
    cue_count: int | None
    pulse_count: int | None
    unknown_s: int
    is_reported: bool
    counted_from: float | None
    counted_until: float | None


async def fetch_summary(
    ranch: RanchSnapshot, selection: Selection, day_range: DayRange, limit: int
) -> tuple[list[dict[str, Any]], list[dict[str, Any]]]:
    """Return the sums of each day, and those of the `limit` animals with the most pulses."""
    if not (days := await _list_day_columns(ranch, selection, day_range, MAX_SUMMARIZED_DAY_COUNT)):
        return [], []
    [row] = await ranch.connection.fetch(_SELECT_SUMMARY, ranch.ranch_id, *selection, *days, limit)
    return row[0] or [], row[1] or []


async def list_animal_days(
    ranch: RanchSnapshot, selection: Selection, day_range: DayRange, max_day_count: int
) -> list[AnimalDay]:
    if not (days := await _list_day_columns(ranch, selection, day_range, max_day_count)):
        return []
    rows = await ranch.connection.fetch(_SELECT_ANIMAL_DAYS, ranch.ranch_id, *selection, *days)
    return list(map(AnimalDay._make, rows))


async def _list_day_columns(
    ranch: RanchSnapshot, selection: Selection, day_range: DayRange, max_day_count: int
) -> list[Sequence[object]]:
    """Return the dates, starts and ends of the days on which `selection` can have counts, up to now."""
    first_day, last_day, time_zone = day_range
    [first], [last] = (iterate_days(day, day, time_zone) for day in (first_day, last_day))
    start, end = first.started_at - _MAX_DAY_SHIFT_S, min(last.ended_at + _MAX_DAY_SHIFT_S, ranch.plan_time)
    [(started_at, ended_at, day_count)] = await ranch.connection.fetch(
        _SELECT_EXTENT, ranch.ranch_id, *selection, start, end
    )
    if started_at is None:
        return []
    if day_count > max_day_count:
        raise InvalidInputError(
            f"the selection has about {day_count:.0f} days of animals, and the limit is {max_day_count}; "
            "select one herd or fewer days",
            "too_many_days",
        )
    first_day = max(first_day, get_local_date(started_at - _MAX_DAY_SHIFT_S, time_zone))
    last_day = min(last_day, get_local_date(ended_at + _MAX_DAY_SHIFT_S, time_zone))
    days = [
        (day, day_start, min(day_end, ranch.plan_time))
        for day, day_start, day_end in iterate_days(first_day, last_day, time_zone)
    ]
    return list(zip(*days, strict=True))
