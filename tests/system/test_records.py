"""The packaged scenario of records, with a small fleet, one day and one short fault."""

from msgspec.structs import replace

from cuesta.checker.events import Counts, PositionReport, TrackListing, WelfareListing, WelfareReport
from cuesta.checker.history import read_history
from cuesta.checker.promises import find_violations
from tests.support.simulation import assert_success, run_scenario

OVERRIDES = [
    "fleet={ranch_count=1, collar_count=12, gateway_count=1, herd_size=6, area_per_gateway_km2=2}",
    "animals={duration_s=90000, approaches_per_day=60, stubborn_fraction=0.2, downed_fraction=0.3}",
    "collar={idle_interval_s=600, group_fraction=0.85, replaced_fraction=0.25, reboots_per_day=1}",
    "backend={node_count=2}",
    "operations={count=12, mean_interval_s=3000}",
    'faults=[{at_s=30000, duration_s=2, action="kill", target="backend"}]',
]


def change_days(listing, change_day):
    collars = [collar._replace(days=list(map(change_day, collar.days))) for collar in listing.collars]
    return replace(listing, collars=collars)


def remove_events(listing, event_type):
    return replace(
        listing, event_counts={key: each | {event_type: 0} for key, each in listing.event_counts.items()}
    )


def add_pulse(counts):
    return counts and Counts(counts.cue_count, counts.pulse_count + 1)


DEFECTS = {
    "but last reported": lambda listing: change_days(
        listing, lambda day: day._replace(counts=add_pulse(day.counts))
    ),
    "0 s unknown": lambda listing: change_days(listing, lambda day: day._replace(unknown_s=0)),
    "last reported no counts": lambda listing: change_days(
        listing, lambda day: day._replace(counts=day.counts or Counts(0, 0))
    ),
    "no event animal_motionless": lambda listing: remove_events(listing, "animal_motionless"),
    "no event pulse_limit_reached": lambda listing: remove_events(listing, "pulse_limit_reached"),
    "0 events many_pulses": lambda listing: remove_events(listing, "many_pulses"),
    "not the sum": lambda listing: replace(listing, animal_totals=dict.fromkeys(listing.animal_totals)),
    "but its animals had": lambda listing: replace(listing, herd_totals=dict.fromkeys(listing.herd_totals)),
}
TRACK_DEFECTS = {
    "moved": lambda points: [(time_s, longitude + 1e-5, latitude) for time_s, longitude, latitude in points],
    "late": lambda points: [(time_s + 60, *position) for time_s, *position in points],
    "repeated": lambda points: points[:1] + points,
}


async def test_the_records_are_right_and_the_checker_finds_each_defect(tmp_path):
    assert_success(await run_scenario("records", tmp_path, OVERRIDES))
    history = list(read_history(tmp_path / "history.jsonl.gz"))
    assert sum(isinstance(event, WelfareReport) for event in history) > 200
    for expected, add_defect in DEFECTS.items():
        events = [add_defect(event) if isinstance(event, WelfareListing) else event for event in history]
        assert any(expected in violation.message for violation in find_violations(events)), expected
    point_count = sum(len(event.points) for event in history if isinstance(event, TrackListing))
    assert point_count > sum(isinstance(event, PositionReport) for event in history) / 10 > 50
    for name, add_defect in TRACK_DEFECTS.items():
        events = [
            replace(event, points=add_defect(event.points)) if isinstance(event, TrackListing) else event
            for event in history
        ]
        assert any("the track of" in violation.message for violation in find_violations(events)), name
