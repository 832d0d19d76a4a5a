"""Shows where the rollout latency is spent: in which phase, and why the slowest assignments were slow."""

from collections import Counter
from collections.abc import Callable
from heapq import nlargest
from math import ceil

from cuesta.simulator.report.model import PhaseLatencies, PhasePercentiles
from cuesta.simulator.report.percentiles import compute_quantiles
from cuesta.simulator.world.delay_log import DelayCause
from cuesta.simulator.world.results import AssignmentResult, EditResult


def summarize_phases(edits: list[EditResult]) -> PhaseLatencies:
    def summarize_phase(get_end_time: Callable[[EditResult, AssignmentResult], float]) -> PhasePercentiles:
        # A confirmation proves every phase, even if the response to the farmer was lost.
        latencies_s = (
            min(get_end_time(result, assignment), assignment.confirmed_at_s) - result.edit.at_s
            for result in edits
            for assignment in result.reachable_assignments
        )
        return PhasePercentiles(*compute_quantiles(latencies_s, (50, 90, 99, 100)))

    return PhaseLatencies(
        saved=summarize_phase(lambda result, _: result.saved_at_s),
        first_report=summarize_phase(lambda _, assignment: assignment.first_report_at_s),
        first_fragment=summarize_phase(lambda _, assignment: assignment.first_fragment_at_s),
        complete=summarize_phase(lambda _, assignment: assignment.complete_at_s),
        confirmed=summarize_phase(lambda _, assignment: assignment.confirmed_at_s),
    )


def count_slowest_causes(edits: list[EditResult]) -> dict[DelayCause, int]:
    """Count the slowest 1% of the assignments by their main cause. A scheduled move counts until stored."""
    samples = [
        (_get_end_time(result, assignment) - result.edit.at_s, assignment.delay_cause)
        for result in edits
        for assignment in result.reachable_assignments
    ]
    slowest_samples = nlargest(ceil(len(samples) / 100), samples)
    return dict(Counter(cause for _, cause in slowest_samples).most_common())


def _get_end_time(result: EditResult, assignment: AssignmentResult) -> float:
    return assignment.confirmed_at_s if result.edit.activate_at_s is None else assignment.delivered_at_s
