"""Summarizes the runs of generated scenarios that `benchmarks.rollout` has written.

    python -m benchmarks.generated_summary results --release release-results

The second directory has release 0.1.0's output directories for the same scenarios, under any names.
"""

import argparse
import json
from pathlib import Path
from statistics import fmean, median


def read_reports(directory, pattern):
    reports = (json.loads(path.read_text()) for path in directory.glob(f"{pattern}/report.json"))
    return {report["scenario"]["seed"]: report for report in reports}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--release", type=Path)
    options = parser.parse_args()
    reports = read_reports(options.directory, "generated-default-*")
    references_s = {
        key: {seed: report[key] for seed, report in reports.items()}
        for key in ("lower_bound_p99_s", "server_routing_p99_s")
    }
    if options.release:
        references_s["the release"] = {
            seed: report["latency_s"]["p99"] for seed, report in read_reports(options.release, "*").items()
        }
    for name, reference_s in references_s.items():
        ratios = sorted(
            (each["latency_s"]["p99"] / reference_s[seed], seed) for seed, each in reports.items()
        )
        worst = ", ".join(f"{ratio:.2f} (seed {seed})" for ratio, seed in ratios[:-4:-1])
        print(f"p99 over {name}: median {median(ratio for ratio, _ in ratios):.2f}, worst {worst}")
    estimates = [report["completion_estimates"] for report in reports.values()]
    edit_counts = [each["unsuperseded_edit_count"] for each in estimates]
    for key in ("p90_within_25_percent_ratio", "last_within_range_ratio"):
        ratio = fmean([each[key] for each in estimates], edit_counts)
        print(f"{key}: {ratio:.1%} of {sum(edit_counts)} edits in {len(reports)} scenarios")


if __name__ == "__main__":
    main()
