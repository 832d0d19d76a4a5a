"""Writes report.json, and report.html as one file that loads nothing else."""

from math import inf
from pathlib import Path
from typing import Any

import msgspec
from jinja2 import Environment, PackageLoader, StrictUndefined

from cuesta.simulator.report.model import Report
from cuesta.simulator.report.plots import render_plots
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.scenario_loading import list_packaged_scenarios, load_scenario

MAX_LISTED_VIOLATIONS = 50  # report.json has all of them.


def write_report(report: Report, output_directory: Path) -> None:
    output_directory.mkdir(parents=True, exist_ok=True)
    (output_directory / "report.json").write_text(_format_json(report) + "\n", encoding="utf-8")
    (output_directory / "report.html").write_text(_render_html(report), encoding="utf-8")


def format_duration(duration_s: float | None) -> str:
    if duration_s is None:
        return "n/a"
    if duration_s == inf:
        return "never"
    return f"{duration_s:.1f} s" if duration_s < 120 else f"{duration_s / 60:.1f} min"


def _format_json(value: Any, indent: int = 2) -> str:
    return msgspec.json.format(msgspec.json.encode(value), indent=indent).decode()


def _format_number(value: float | None, specification: str = ",") -> str:
    return "n/a" if value is None else format(value, specification)


def _format_command(scenario: Scenario) -> str | None:
    """Return the command for an unmodified packaged scenario, such as the one that `cuesta demo` runs."""
    name, seed = scenario.name, scenario.seed
    if name in list_packaged_scenarios() and scenario == load_scenario(name, seed=seed):
        return f"cuesta simulate {name} --seed {seed} --output {name}-what-if"
    return None


def _render_html(report: Report) -> str:
    environment = Environment(
        loader=PackageLoader("cuesta.simulator.report"), autoescape=True, undefined=StrictUndefined
    )
    environment.filters.update(duration=format_duration, number=_format_number, json=_format_json)
    return environment.get_template("report.html").render(
        report=report,
        command=_format_command(report.scenario),
        plots=render_plots(report),
        scenario_document=msgspec.to_builtins(report.scenario),
        listed_violations=report.violations[:MAX_LISTED_VIOLATIONS],
    )
