"""Rules for grazing records. The north-west corner of a fence identifies its paddock of the grid."""

from collections import Counter

from tests.promise_check.checker.history import TIME_TOLERANCE_S
from tests.promise_check.checker.values import convert_geometry, parse_time


def get_north_west_corner(rings):
    return min(x for x, _ in rings[0]), max(y for _, y in rings[0])


def check_grazing_records(history):
    """At the time of each report, the records have in each paddock the animals whose due fence it is."""
    # An undone move can leave a record or none, depending on whether a collar has acknowledged it.
    transitions = zip(history.saved_operations, history.states, strict=False)
    undone_states = [state for operation, state in transitions if operation["name"] == "undo"]
    for read in history.records["grazing"]:
        corners = {
            paddock["paddock_id"]: get_north_west_corner(convert_geometry(paddock["geometry"]))
            for paddock in read["paddocks"]
        }
        for time in (report["time"] for report in history.records["report"]):
            state, *other_states = history.list_possible_states(
                time - TIME_TOLERANCE_S, time + TIME_TOLERANCE_S
            )
            if not other_states and not any(state is each for each in undone_states):
                fences = (state.get_due_fence(dev_eui, time) for dev_eui in state.members)
                expected_counts = Counter(get_north_west_corner(rings) for rings in fences if rings)
                counts = Counter()
                for record in read["items"]:
                    if parse_time(record["started_at"]) <= time < parse_time(record["ended_at"]):
                        counts[corners[record["paddock_id"]]] += record["animal_count"]
                yield counts == expected_counts, f"at {time}: {counts=} {expected_counts=}"
