"""Compares the last confirmation of each herd with a stolen collar with that of the same edit by unicast.

python -m benchmarks.rollout groups unicast --cases groups-stolen unicast-dawn --output results
python -m benchmarks.stolen_collars results
"""

import argparse
from math import inf
from pathlib import Path
from statistics import median

import msgspec

from benchmarks.generated_summary import read_reports
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.edit_plan import plan_edits


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    directory = parser.parse_args().directory
    unicast_reports = read_reports(directory, "unicast-dawn-default-*")
    for seed, report in sorted(read_reports(directory, "groups-stolen-default-*").items()):
        edits = plan_edits(msgspec.convert(report["scenario"], Scenario))
        pairs = [
            [
                each["herd_latencies_s"].get(str(edit.index), inf) / 60
                for each in (report, unicast_reports[seed])
            ]
            for edit in edits
            if edit.stolen_dev_euis
        ]
        later = [f"{attacked:.1f} against {unicast:.1f}" for attacked, unicast in pairs if attacked > unicast]
        medians = " against ".join(f"{median(column):.1f}" for column in zip(*pairs, strict=True))
        print(f"seed {seed}: {len(pairs)} herds, median {medians} minutes, later than by unicast: {later}")


if __name__ == "__main__":
    main()
