"""Finds the periods of a run in which service was not normal, whatever fault or load caused them."""

from dataclasses import dataclass

from cuesta.simulator.measurement.samples import Operation, Summary

# A second is normal if no request that was scheduled in it failed, and 99% were answered within this time.
NORMAL_P99_MS: dict[Operation, int] = {"webhook": 250, "receipt": 1000, "edit": 1000, "read": 1000}
RECOVERED_SECOND_COUNT = 3  # So many normal seconds end a disruption.


@dataclass
class Disruption:
    operation: Operation
    start_s: int
    end_s: int  # The first normal second, or the end of the run.
    failure_count: int


def is_normal(operation: Operation, second: Summary) -> bool:
    return not second.failure_count and (second.p99_ms or 0) <= NORMAL_P99_MS[operation]


def find_disruptions(operation: Operation, timeline: list[Summary]) -> list[Disruption]:
    disruptions: list[Disruption] = []
    for index, second in enumerate(timeline):
        if not is_normal(operation, second):
            if not disruptions or index - disruptions[-1].end_s >= RECOVERED_SECOND_COUNT:
                disruptions.append(Disruption(operation, index, index, 0))
            disruptions[-1].end_s = index + 1
            disruptions[-1].failure_count += second.failure_count
    return disruptions
