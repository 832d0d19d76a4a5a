"""Reads a pickled `ForecastInput` from standard input, and writes the ranches' forecasts as JSON."""

import json
import os
import pickle
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from math import inf

from msgspec.structs import replace

from cuesta.forecast.inputs import ForecastInput
from cuesta.forecast.prediction import predict_cell

MAX_PROCESS_COUNT = 8


def main() -> None:
    forecast: ForecastInput = pickle.load(sys.stdin.buffer)
    cells = sorted(
        forecast.cells,
        key=lambda ranches: -sum(len(herd.capabilities) for ranch in ranches for herd in ranch.herds),
    )
    with ProcessPoolExecutor(min(len(os.sched_getaffinity(0)), MAX_PROCESS_COUNT, len(cells) or 1)) as pool:
        groups = pool.map(partial(predict_cell, replace(forecast, cells=[])), cells)
        results = [result for group in groups for result in group]
    results.sort(key=lambda result: (-(result.p99_s or (inf if result.is_late else 0)), result.ranch_id))
    json.dump([result.model_dump() for result in results], sys.stdout)


if __name__ == "__main__":
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))  # Any other process preempts this process.
    main()
