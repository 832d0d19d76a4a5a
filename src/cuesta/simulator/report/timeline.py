"""Aggregates a run into time series of a bounded length."""

from collections.abc import Iterable, Sequence
from typing import get_args

import numpy as np
from numpy.typing import NDArray

from cuesta.simulator.report.model import Timeline
from cuesta.simulator.world.results import CellResult, EditResult, LossCause

MAX_STEP_COUNT = 240  # Runs of up to four hours keep a resolution of one minute.


def build_timeline(cells: Sequence[CellResult], measured_edits: list[EditResult]) -> Timeline:
    minute_count = int(max(cell.duration_s for cell in cells) // 60) + 1
    minutes_per_step = -(-minute_count // MAX_STEP_COUNT)
    step_count = -(-minute_count // minutes_per_step)
    step_s = 60 * minutes_per_step

    def count_per_step(times_s: Iterable[float]) -> NDArray[np.int64]:
        return np.histogram(list(times_s), bins=step_count, range=(0, step_count * step_s))[0]

    pairs = [
        (result.edit, assignment) for result in measured_edits for assignment in result.reachable_assignments
    ]
    downlink_counts = [
        count_per_step(gateway.downlink_times_s) for cell in cells for gateway in cell.gateways
    ]
    downlink_rates = np.array(downlink_counts) / minutes_per_step
    uplink_counts = [0] * step_count
    lost_uplink_counts: dict[LossCause, list[int]] = {
        cause: [0] * step_count for cause in get_args(LossCause)
    }
    for cell in cells:
        for (minute, cause), count in cell.traffic.uplink_outcomes.items():
            uplink_counts[minute // minutes_per_step] += count
            if cause:
                lost_uplink_counts[cause][minute // minutes_per_step] += count
    return Timeline(
        step_s=step_s,
        assigned_counts=count_per_step(edit.at_s for edit, _ in pairs).cumsum().tolist(),
        delivered_counts=count_per_step(result.delivered_at_s for _, result in pairs).cumsum().tolist(),
        confirmed_counts=count_per_step(result.confirmed_at_s for _, result in pairs).cumsum().tolist(),
        mean_downlinks_per_minute=downlink_rates.mean(axis=0).round(3).tolist(),
        p90_downlinks_per_minute=np.percentile(downlink_rates, 90, axis=0).round(3).tolist(),
        max_downlinks_per_minute=downlink_rates.max(axis=0).round(3).tolist(),
        uplink_counts=uplink_counts,
        lost_uplink_counts=lost_uplink_counts,
    )
