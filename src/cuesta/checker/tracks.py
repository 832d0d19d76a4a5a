"""P9: each position of a track is one that its collar reported at that time."""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from math import isclose

from cuesta.checker.events import PositionReport, TrackListing, Violation
from cuesta.checker.index import RanchHistory
from cuesta.checker.welfare import CLOCK_TOLERANCE_S, MAX_TRANSMISSION_S

_TOLERANCE_DEG = 1e-7  # A hundredth of a unit of the collars' grid.


def check_tracks(ranch: RanchHistory) -> Iterator[Violation]:
    """Only a scenario with `animals.duration_s` has listings."""
    for dev_eui, collar in ranch.collars.items():
        if collar.track and (message := _find_error(collar.track, collar.position_reports)):
            yield Violation("P9", f"the track of collar {dev_eui} {message}", [])


def _find_error(track: TrackListing, reports: Sequence[PositionReport]) -> str | None:
    """The positions must be those of separate reports, in the order of those reports."""
    fixes = sorted({(report.simulated_s, *report.position) for report in reports})
    next_index = 0
    for time_s, *position in track.points:
        # A listed time is the report's timestamp, rounded down to a second.
        first_index = bisect_left(fixes, (time_s - MAX_TRANSMISSION_S,))
        for index in range(max(first_index, next_index), bisect_left(fixes, (time_s + CLOCK_TOLERANCE_S,))):
            pairs = zip(position, fixes[index][1:], strict=True)
            if all(isclose(*pair, rel_tol=0, abs_tol=_TOLERANCE_DEG) for pair in pairs):
                next_index = index + 1
                break
        else:
            return f"has the position {position} at {time_s:.0f} s, which no report of that time had"
    return None
