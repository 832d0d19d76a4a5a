"""Answers the requests of `PredictionProcesses` on standard input, until that is closed."""

import gc
import os
import sys

import msgspec

from cuesta.forecast.inputs import ForecastInput
from cuesta.forecast.prediction import predict_cell
from cuesta.forecast.processes import LENGTH_BYTES, add_length


def main() -> None:
    # A simulation keeps most of its objects to the end, so one collection after each is enough.
    gc.freeze()
    gc.set_threshold(200_000)
    while length := int.from_bytes(sys.stdin.buffer.read(LENGTH_BYTES)):
        forecast = msgspec.msgpack.decode(sys.stdin.buffer.read(length), type=ForecastInput)
        results = [result.model_dump() for cell in forecast.cells for result in predict_cell(forecast, cell)]
        sys.stdout.buffer.write(add_length(msgspec.json.encode(results)))
        sys.stdout.buffer.flush()
        gc.collect()


if __name__ == "__main__":
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))  # Any other process preempts this process.
    main()
