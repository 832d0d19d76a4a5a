"""Plots the `storm-scale` suite of benchmarks/rollout.py, and prints its confirmation rates.

Usage, in the repository root: python -m benchmarks.plot_storm_scale RESULTS_DIRECTORY SEED IMAGE
"""

import json
import sys
from pathlib import Path

from matplotlib.figure import Figure

from benchmarks.rollout import SUITES


def compute_rate(counts, step_minutes, collar_count):
    """Return the confirmations per minute until 90% are confirmed or the run ends."""
    index = next(
        (index for index, count in enumerate(counts) if count >= 0.9 * collar_count), len(counts) - 1
    )
    return counts[index] / ((index + 1) * step_minutes)


def main():
    results_directory, seed, image_path = sys.argv[1:]
    cases = SUITES["storm-scale"][::-1]
    figure = Figure(figsize=(11, 3), layout="constrained")
    for case, axes in zip(cases, figure.subplots(1, len(cases), sharex=True, sharey=True), strict=True):
        collar_count = case.overrides["fleet.collar_count"]
        for policy in case.policies:
            report_path = Path(results_directory, f"{case.name}-{policy}-{seed}", "report.json")
            timeline = json.loads(report_path.read_text())["timeline"]
            counts, step_minutes = timeline["confirmed_counts"], timeline["step_s"] / 60
            label = f"{policy}: {compute_rate(counts, step_minutes, collar_count):.0f} a minute"
            axes.plot([(index + 1) * step_minutes for index in range(len(counts))], counts, label=label)
            print(f"{collar_count} collars, {label}")
        axes.set(title=f"{collar_count:,} collars", xlabel="Minutes")
        axes.legend(loc="upper left")
    figure.axes[0].set_ylabel("Confirmed collars")
    figure.savefig(image_path, dpi=90)


if __name__ == "__main__":
    main()
