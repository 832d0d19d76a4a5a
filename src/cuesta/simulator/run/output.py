"""Writes the output directory of a run."""

import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from cuesta.checker.promises import Verdict, merge_verdicts
from cuesta.simulator.report.model import FaultResult, Report
from cuesta.simulator.report.summary import build_report
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.results import CellResult

HISTORY_FILENAME = "history.jsonl.gz"


def prepare_history_path(output_directory: Path) -> Path:
    """Fail before the run, and not after it, if its results cannot be written."""
    output_directory.mkdir(parents=True, exist_ok=True)
    (output_directory / HISTORY_FILENAME).touch()
    return output_directory / HISTORY_FILENAME


def summarize_run(
    scenario: Scenario,
    cells: Sequence[CellResult],
    verdicts: Sequence[Verdict],
    settings: Mapping[str, Any],
    started_at: float,
    faults: Sequence[FaultResult] = (),
) -> Report:
    verdict = merge_verdicts(verdicts)
    return build_report(
        scenario,
        cells,
        faults=faults,
        violations=msgspec.to_builtins(verdict.violations),
        unannounced_unfenced_animal_s=verdict.unannounced_unfenced_animal_s,
        wall_time_s=time.monotonic() - started_at,
        settings=settings,
    )
