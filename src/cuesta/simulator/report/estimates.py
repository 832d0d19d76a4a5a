"""Compares what the backend predicted on saving with what happened. A missing prediction is a miss."""

from collections.abc import Sequence
from itertools import chain
from math import inf

from msgspec.structs import replace

from cuesta.simulator.report.model import EstimateAccuracy
from cuesta.simulator.report.percentiles import compute_percentiles, compute_quantiles, compute_ratio
from cuesta.simulator.world.results import CellResult, EditResult, PredictedTimes

TOLERANCE = 0.25

_NO_PREDICTION = PredictedTimes(inf, inf, inf, -inf)


def summarize_estimates(cells: Sequence[CellResult]) -> EstimateAccuracy:
    last_errors, p90_hits, range_hits = [], [], []
    for result, superseded_at_s in chain.from_iterable(map(_list_edits, cells)):
        edit = result.edit
        prediction = result.prediction or _NO_PREDICTION
        if edit.measured and result.reachable_assignments and result.saved_at_s < inf:
            # The estimate of a scheduled move concerns its storage.
            times_s = (assignment.delivered_at_s for assignment in result.reachable_assignments)
            p90_s, last_s = compute_quantiles(times_s, [90, 100])
            last_errors.append(_compute_error(result, prediction.last_s, last_s))
            if last_s <= superseded_at_s:
                p90_hits.append(_compute_error(result, prediction.p90_s, p90_s) <= TOLERANCE)
                range_hits.append(prediction.last_min_s <= last_s <= prediction.last_max_s)
    return EstimateAccuracy(
        len(last_errors),
        compute_percentiles(last_errors),
        compute_ratio(sum(error <= TOLERANCE for error in last_errors), len(last_errors)),
        compute_ratio(sum(p90_hits), len(p90_hits)),
        compute_ratio(sum(range_hits), len(range_hits)),
        len(p90_hits),
    )


def _list_edits(cell: CellResult) -> list[tuple[EditResult, float]]:
    """List each edit with the time of the next immediate one of its herds.

    A release has a result for each herd, but one estimate for all of them, so those results are joined.
    """
    next_times_s: dict[tuple[str, str], float] = {}
    edits: dict[object, tuple[EditResult, float]] = {}
    for result in sorted(cell.edits, key=lambda result: -result.edit.index):
        herd_key = result.edit.ranch_id, result.edit.herd_id
        key = (
            (result.edit.ranch_id, result.saved_at_s, result.prediction)
            if result.edit.is_release
            else result.edit.index
        )
        joined, superseded_at_s = edits.get(key, (replace(result, assignments=[]), inf))
        joined.assignments.extend(result.assignments)
        edits[key] = joined, min(superseded_at_s, next_times_s.get(herd_key, inf))
        if result.edit.activate_at_s is None:
            next_times_s[herd_key] = result.edit.at_s
    return list(edits.values())


def _compute_error(result: EditResult, predicted_s: float, actual_s: float) -> float:
    """Return the error relative to the time since saving."""
    if not result.saved_at_s < actual_s < inf:
        return inf
    return abs(predicted_s - actual_s) / (actual_s - result.saved_at_s)
