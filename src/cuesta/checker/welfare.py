"""P9: the API's cues and pulses are the collars' own, uncovered time is unknown, and each alert is raised."""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from math import inf

from cuesta.checker.events import (
    Counts,
    ListedDay,
    OperationResponse,
    StimulusListing,
    Violation,
    WelfareListing,
    WelfareReport,
)
from cuesta.checker.index import RanchHistory
from cuesta.checker.intent import replay_edits
from cuesta.checker.model.state import RefusalError, UnspecifiedError
from cuesta.checker.model.transitions import apply_operation

DAY_S = 86_400
CLOCK_TOLERANCE_S = 1.0
MAX_TRANSMISSION_S = 10.0  # A report has its timestamp within this time of being built.
MAX_OVERTAKING_S = 3600.0  # A report's counts can be dated by a later report that was sent within this time.
# So many accepted reports show a state, even if they are small and the first ones were lost.
ALERT_REPORT_COUNT = 12
MANY_PULSES_COUNT = 10

_NO_COUNTS = Counts(0, 0)


class _CollarRecord:
    """What one collar has sent while it was on its animal, and what the API shows of it."""

    def __init__(
        self, listing: StimulusListing, reports: Sequence[WelfareReport], worn_from_s: float
    ) -> None:
        self.listing = listing
        self.worn_from_s = worn_from_s
        self.reports = reports
        self.accepted_times_s = {report.simulated_s for report in reports if report.is_accepted}
        self.counts = dict(sorted((report.simulated_s, report.counts) for report in reports if report.counts))
        self._times_s = list(self.counts)
        self.required_times_s = [
            time_s
            for time_s in self._times_s
            if time_s in self.accepted_times_s
            and worn_from_s < time_s < listing.worn_until_s - MAX_TRANSMISSION_S
        ]
        self.total = _add_counts([day.counts for day in listing.days])

    def get_counts(self, time_s: float) -> Counts:
        index = bisect_right(self._times_s, time_s + CLOCK_TOLERANCE_S)
        return self.counts[self._times_s[index - 1]] if index else _NO_COUNTS


def check_welfare(ranch: RanchHistory) -> Iterator[Violation]:
    """Only a scenario with `animals.duration_s` has a listing."""
    if (listing := ranch.welfare_listing) is None:
        return
    registration_times_s = {
        response.dev_eui: response.simulated_s for response in ranch.registration_responses
    }
    records = [
        _CollarRecord(
            collar, ranch.collars[collar.dev_eui].welfare_reports, registration_times_s.get(collar.dev_eui, 0)
        )
        for collar in listing.collars
    ]
    for record in records:
        for message in (*_check_total(record), *_check_days(record), *_check_states(record, listing)):
            yield Violation("P9", f"collar {record.listing.dev_eui} {message}", [])
    for message in (*_check_animals(records, listing), *_check_herds(ranch, records, listing)):
        yield Violation("P9", f"ranch {listing.ranch_id}: {message}", [])


def _add_counts(parts: Sequence[Counts | None]) -> Counts | None:
    known = [part for part in parts if part]
    return Counts(*map(sum, zip(*known, strict=True))) if known else None


def _check_total(record: _CollarRecord) -> Iterator[str]:
    """A later report counts too if the backend has taken it, although its webhook has failed."""
    required_s = max(record.required_times_s, default=-inf)
    allowed = [counts for time_s, counts in record.counts.items() if time_s >= required_s]
    if record.total not in allowed and (record.total or record.required_times_s):
        yield f"has a total of {record.total}, but last reported {allowed[0] if allowed else 'no counts'}"
    if not record.counts and any(day.is_reported for day in record.listing.days):
        yield "has reported no counts, but is not shown as such"


def _check_days(record: _CollarRecord) -> Iterator[str]:
    listed_s = 0.0
    for day in record.listing.days:
        start_s, end_s = (
            max(day.start_s, record.worn_from_s),
            min(day.start_s + DAY_S, record.listing.worn_until_s),
        )
        listed_s += max(end_s - start_s, 0)
        uncovered_s = end_s - start_s - _measure_coverage(record, day, start_s, end_s)
        if day.unknown_s < uncovered_s - MAX_TRANSMISSION_S:
            yield f"has {day.unknown_s} s unknown from {day.start_s:.0f} s on, not {uncovered_s:.0f} s"
        if day.counts and day.span_s:
            first, last = map(record.get_counts, day.span_s)
            expected = Counts(last.cue_count - first.cue_count, last.pulse_count - first.pulse_count)
            if day.counts != expected:
                yield f"shows {day.counts} for {day.span_s} s, but had {expected}"
            if not day.start_s <= day.span_s[1] <= day.start_s + DAY_S + CLOCK_TOLERANCE_S:
                yield f"shows counts up to {day.span_s[1]:.0f} s on the day from {day.start_s:.0f} s"
    if listed_s < record.listing.worn_until_s - record.worn_from_s - MAX_TRANSMISSION_S:
        yield "lacks a day on which it was worn"


def _measure_coverage(record: _CollarRecord, day: ListedDay, start_s: float, end_s: float) -> float:
    """Only the time between two reports can be known."""
    if not (day.counts and day.span_s and record.counts):
        return 0.0
    first_s = max(start_s, day.span_s[0], min(record.counts))
    return max(min(end_s, day.span_s[1], max(record.counts) + MAX_TRANSMISSION_S) - first_s, 0)


def _check_states(record: _CollarRecord, listing: WelfareListing) -> Iterator[str]:
    event_counts = listing.event_counts.get(record.listing.dev_eui, {})
    for event_type, times_s in {
        "animal_motionless": {report.simulated_s for report in record.reports if report.is_motionless},
        "pulse_limit_reached": {
            report.simulated_s for report in record.reports if report.is_pulse_limit_reached
        },
    }.items():
        accepted_count = len(times_s & record.accepted_times_s)
        if accepted_count >= ALERT_REPORT_COUNT and not event_counts.get(event_type):
            yield f"has no event {event_type}, although {accepted_count} reports in that state were accepted"
        if event_counts.get(event_type) and not times_s:
            yield f"has an event {event_type}, but no report in that state"


def _check_animals(records: Sequence[_CollarRecord], listing: WelfareListing) -> Iterator[str]:
    by_animal = defaultdict(list)
    for record in records:
        by_animal[record.listing.animal_id].append(record)
    for animal_id, collars in by_animal.items():
        if (shown := listing.animal_totals[animal_id]) != _add_counts([collar.total for collar in collars]):
            yield f"animal {animal_id} has a total of {shown}, which is not the sum of its collars'"
        pulse_counts: Counter[float] = Counter()
        for day in (day for collar in collars for day in collar.listing.days):
            pulse_counts[day.start_s] += day.counts.pulse_count if day.counts else 0
        day_count = sum(count >= MANY_PULSES_COUNT for count in pulse_counts.values())
        events = [
            listing.event_counts.get(collar.listing.dev_eui, {}).get("many_pulses", 0) for collar in collars
        ]
        if sum(events) != day_count:
            yield f"animal {animal_id} has {sum(events)} events many_pulses for {day_count} such days"
    if listing.total != _add_counts([record.total for record in records]):
        yield f"its total of {listing.total} is not the sum of its collars'"


def _check_herds(
    ranch: RanchHistory, records: Sequence[_CollarRecord], listing: WelfareListing
) -> Iterator[str]:
    """A rise belongs to the herd at its report, or at one that can have replaced that report."""
    herd_ids = {
        dev_eui: collar.herd_id for dev_eui, collar in ranch.collars.items() if collar.retired_at == inf
    }
    *_, model = replay_edits(herd_ids, ranch.edits.values())
    retired_keys = {dev_eui: model.herd_keys[collar.herd_id] for dev_eui, collar in ranch.collars.items()}
    times_s, herd_keys = [-inf], [retired_keys]
    for response in ranch.operation_log:
        if isinstance(response, OperationResponse) and not response.refusal:
            try:
                model = apply_operation(model.advance_time(response.simulated_s), response.operation)
            except (RefusalError, UnspecifiedError):
                return  # The check of P6 reports this operation.
            times_s.append(response.simulated_s)
            herd_keys.append(retired_keys | {key: collar.herd_key for key, collar in model.collars.items()})
    certain: defaultdict[str, list[Counts]] = defaultdict(list)
    possible: defaultdict[str, list[Counts]] = defaultdict(list)
    for record in records:
        for rise, first_s, last_s in _list_rises(record):
            first_index = bisect_right(times_s, first_s - CLOCK_TOLERANCE_S) - 1
            last_index = bisect_right(times_s, last_s + MAX_TRANSMISSION_S)
            candidates = {keys[record.listing.dev_eui] for keys in herd_keys[first_index:last_index]}
            for key in candidates:
                possible[key].append(rise)
                certain[key] += [rise] * (len(candidates) == 1 and last_s < inf)
    for herd_id, shown in listing.herd_totals.items():
        key = model.herd_keys.get(herd_id, "")
        bounds = [_add_counts(parts) or _NO_COUNTS for parts in (certain[key], [shown], possible[key])]
        if any(not low <= count <= high for low, count, high in zip(*bounds, strict=True)):
            yield f"herd {herd_id} has a total of {shown}, but its animals had {bounds[0]} to {bounds[2]}"


def _list_rises(record: _CollarRecord) -> Iterator[tuple[Counts, float, float]]:
    """Yield each rise with the first and the last time of a report that can have brought it."""
    previous, required = _NO_COUNTS, record.required_times_s
    for time_s, counts in record.counts.items():
        index = bisect_right(required, time_s + MAX_OVERTAKING_S)
        rise = Counts(counts.cue_count - previous.cue_count, counts.pulse_count - previous.pulse_count)
        yield rise, time_s, required[index] if index < len(required) else inf
        previous = counts
