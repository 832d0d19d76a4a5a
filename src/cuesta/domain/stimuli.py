"""Divides the rises of a collar's cumulative counters between days. docs/reference/welfare.md has the rules.

Only a reading with a higher report number is applied, and its whole rise goes to one day. So the days add up
to the collar's own count, whichever readings are lost, repeated or reordered.
"""

from collections.abc import Iterator, Sequence
from datetime import date, datetime, time, timedelta
from typing import Literal, NamedTuple
from zoneinfo import ZoneInfo

from cuesta.protocol.stimulus_records import StimulusReading
from cuesta.protocol.v3.collar import PULSE_LIMIT, PULSE_PERIOD_S
from cuesta.protocol.v3.report import CUE_COUNT_MODULUS, PULSE_COUNT_MODULUS

MANY_PULSES_COUNT = 10  # An animal's pulses on one day that raise an alert
LEARNED_PULSE_RATIO = 0.1  # At most this share of a trained animal's cues is followed by a pulse.
LEARNING_FACTOR = 0.75  # While an animal learns, that share falls to at most this part of its first value.
_MIN_LEARNING_DAY_COUNT = 3


class Counters(NamedTuple):
    """A collar's latest applied reading."""

    report_number: int
    read_at: float
    cue_count: int
    pulse_count: int
    first_read_at: float
    is_interrupted: bool = False  # The collar has run firmware without counters since `read_at`.


class Wearing(NamedTuple):
    """A period in which a collar was on one animal in one herd."""

    period_index: int
    animal_key: str
    herd_key: str
    started_at: float
    ended_at: float


class DayCount(NamedTuple):
    period_index: int
    day: date
    counted_from: float
    counted_until: float
    covered_s: float  # The time of `day` for which the counts are complete
    cue_count: int = 0
    pulse_count: int = 0


class Day(NamedTuple):
    day: date
    started_at: float
    ended_at: float


class Learning(NamedTuple):
    state: Literal["learned", "learning", "not_learning"]
    first_pulse_ratio: float
    latest_pulse_ratio: float


def assess_learning(daily_counts: Sequence[tuple[int, int]]) -> Learning | None:
    """Compare the pulses per cue of the first and the last third of the days that have cues.

    Each of `daily_counts` has a day's cues and pulses. Return None if too few days have cues.
    """
    days = [counts for counts in daily_counts if counts[0]]
    if len(days) < _MIN_LEARNING_DAY_COUNT:
        return None
    day_count = len(days) // 3
    first, latest = (
        sum(pulse_count for _, pulse_count in part) / sum(cue_count for cue_count, _ in part)
        for part in (days[:day_count], days[-day_count:])
    )
    if latest <= LEARNED_PULSE_RATIO:
        return Learning("learned", first, latest)
    return Learning("learning" if latest <= LEARNING_FACTOR * first else "not_learning", first, latest)


def get_local_date(timestamp: float, time_zone: ZoneInfo) -> date:
    return datetime.fromtimestamp(timestamp, time_zone).date()


def iterate_days(first_day: date, last_day: date, time_zone: ZoneInfo) -> Iterator[Day]:
    for offset in range((last_day - first_day).days + 1):
        midnight = datetime.combine(first_day + timedelta(days=offset), time.min, time_zone)
        yield Day(midnight.date(), midnight.timestamp(), (midnight + timedelta(days=1)).timestamp())


def apply_reading(
    previous: Counters | None, reading: StimulusReading, wearings: Sequence[Wearing], time_zone: ZoneInfo
) -> tuple[Counters, list[DayCount]]:
    """Return the new counters, and what `reading` adds to each day.

    `wearings` is in time order. It can lack those that ended before both `previous` and `reading`.
    """
    if previous and reading.report_number <= previous.report_number:
        return previous, []
    read_at = max(reading.read_at, wearings[0].started_at)  # The network server's clock can be behind.
    first_read_at = min(previous.first_read_at, read_at) if previous else read_at
    counters = Counters(reading.report_number, read_at, reading.cue_count, reading.pulse_count, first_read_at)
    if previous is None:
        return counters, _count_first_reading(counters, wearings, time_zone)
    cue_count = (reading.cue_count - previous.cue_count) % CUE_COUNT_MODULUS
    pulse_count = (reading.pulse_count - previous.pulse_count) % PULSE_COUNT_MODULUS
    if cue_count > CUE_COUNT_MODULUS // 2 or pulse_count > PULSE_COUNT_MODULUS // 2:
        return counters, []  # A counter has fallen, so the secure element was reset.
    start = min(previous.read_at, read_at)
    covered = [] if previous.is_interrupted else list(_divide_span(start, read_at, wearings, time_zone))
    if not (cue_count or pulse_count):
        return counters, [count for _, count in covered]
    if not (wearing := _find_only_wearer(start, read_at, wearings)):
        return counters, []
    # The stimuli can be from any time of the span, so they leave its other days and herds unknown.
    day = get_local_date(read_at, time_zone)
    counts = [
        count
        for covered_wearing, count in covered
        if (count.day, covered_wearing.herd_key) == (day, wearing.herd_key)
    ]
    return counters, [*counts, DayCount(wearing.period_index, day, start, read_at, 0, cue_count, pulse_count)]


def _count_first_reading(
    counters: Counters, wearings: Sequence[Wearing], time_zone: ZoneInfo
) -> list[DayCount]:
    """A collar's counters start at 0, so they are those of its first animal unless they are too high for it.

    They cover no time, because the collar can have had older firmware until now.
    """
    start, read_at = wearings[0].started_at, counters.read_at
    has_stimuli = counters.cue_count or counters.pulse_count
    wearing = _find_only_wearer(start if has_stimuli else read_at, read_at, wearings)
    if not wearing or counters.pulse_count > PULSE_LIMIT * ((read_at - start) // PULSE_PERIOD_S + 1):
        return []
    span = start if has_stimuli else read_at, read_at
    day = get_local_date(read_at, time_zone)
    return [DayCount(wearing.period_index, day, *span, 0, counters.cue_count, counters.pulse_count)]


def _find_only_wearer(start: float, end: float, wearings: Sequence[Wearing]) -> Wearing | None:
    """Return the wearing at `end`, unless the collar has been on another animal since `start`."""
    overlapping = [wearing for wearing in wearings if wearing.started_at <= end and wearing.ended_at > start]
    is_unique = len({overlapping_wearing.animal_key for overlapping_wearing in overlapping}) == 1
    return overlapping[-1] if is_unique and overlapping[-1].ended_at > end else None


def _divide_span(
    start: float, end: float, wearings: Sequence[Wearing], time_zone: ZoneInfo
) -> Iterator[tuple[Wearing, DayCount]]:
    """Yield a count of 0 for each wearing and day between `start` and `end`."""
    for wearing in wearings:
        first_time, last_time = max(start, wearing.started_at), min(end, wearing.ended_at)
        if first_time >= last_time:
            continue
        first_day, last_day = get_local_date(first_time, time_zone), get_local_date(last_time, time_zone)
        for day, started_at, ended_at in iterate_days(first_day, last_day, time_zone):
            part_start, part_end = max(first_time, started_at), min(last_time, ended_at)
            if part_start < part_end:
                yield (
                    wearing,
                    DayCount(wearing.period_index, day, part_start, part_end, part_end - part_start),
                )
