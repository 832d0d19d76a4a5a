"""Times the simulated cells alone, and prints a digest of everything that they emit and measure.

An optimization that leaves the physics unchanged leaves every digest unchanged. The backend is the minimal
one of the tests, so the digests do not depend on the scheduler. Run: python -m benchmarks.simulator_world
"""

from hashlib import sha256
from time import perf_counter

from cuesta.simulator.scenario_loading import load_scenario
from cuesta.simulator.world.edit_plan import plan_edits
from cuesta.simulator.world.layout import build_layout
from cuesta.simulator.world.messages import Webhook
from tests.support.world import CellDriver

TENTH_SIZE = ["fleet.ranch_count=14", "fleet.collar_count=6000", "fleet.gateway_count=42"]
ONE_CELL = ['fleet.only_ranches=["ranch-001"]']
WORKLOADS = {
    "dawn, tenth size": ("dawn", TENTH_SIZE),
    "storm, one cell": ("storm", ONE_CELL),
    "chaos, one cell": ("chaos", ONE_CELL),
    "dawn, one cell, US915, Protobuf": (
        "dawn",
        [*ONE_CELL, "radio.region=US915", 'network_server={dialect="chirpstack", webhook_format="protobuf"}'],
    ),
}


class Measurement:
    def __init__(self):
        self.digest = sha256()
        self.elapsed_s = 0.0
        self.webhook_count = 0

    def run_cell(self, driver):
        advance = driver.cell.advance

        def advance_with_timer(until_s):
            start_s = perf_counter()
            outputs = advance(until_s)
            self.elapsed_s += perf_counter() - start_s
            self.webhook_count += sum(isinstance(output, Webhook) for output in outputs)
            self.digest.update("".join(map(repr, outputs)).encode())
            del driver.outputs[:], driver.events[:]
            return outputs

        driver.cell.advance = advance_with_timer
        self.digest.update(repr(driver.run_rollout()).encode())


def main():
    total_s = 0.0
    for label, (name, overrides) in WORKLOADS.items():
        scenario = load_scenario(name, overrides)
        edits = plan_edits(scenario)
        measurement = Measurement()
        for layout in build_layout(scenario):
            measurement.run_cell(
                CellDriver(scenario, layout, [edit for edit in edits if edit.cell_index == layout.index])
            )
        total_s += measurement.elapsed_s
        print(
            f"{label}: {measurement.elapsed_s:.2f} s, {measurement.webhook_count} webhooks, "
            f"digest {measurement.digest.hexdigest()[:12]}"
        )
    print(f"total: {total_s:.2f} s")


if __name__ == "__main__":
    main()
