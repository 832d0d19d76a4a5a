"""Compares the compact encoding with the information limit of the scenarios' fences.

    python -m benchmarks.encoding

The limit is the entropy of the generator on the grid: each corner is uniform in angle and in radius, their
order follows from the angles, and the centre is any grid point on earth. The corners themselves locate the
centre only roughly, so its last bits are not needed.
"""

from math import cos, lgamma, log, log2, radians, sqrt, tau
from random import Random
from statistics import fmean

from cuesta.protocol.fence import HALF_TURN, MAX_CORNERS, MAX_LATITUDE, Assignment, Fence
from cuesta.protocol.fragment import plan_transfer
from cuesta.protocol.tags import TAG_BYTES
from cuesta.simulator.scenario import EditWave
from cuesta.simulator.world.fence_shapes import RELATIVE_RADIUS_RANGE, draw_new_ring
from cuesta.simulator.world.projection import METRES_PER_GRID_UNIT, Projection

SAMPLE_COUNT = 1000


def compute_limit_bytes(area_ha, latitude):
    """Include the checksum."""
    radius = sqrt(2 * area_ha * 10_000 / tau / cos(radians(latitude))) / METRES_PER_GRID_UNIT
    band_width = radius * (RELATIVE_RADIUS_RANGE[1] - RELATIVE_RADIUS_RANGE[0])
    corner_bits = MAX_CORNERS * log2(tau * radius * band_width) - lgamma(MAX_CORNERS + 1) / log(2)
    center_bits = log2(4 * HALF_TURN * MAX_LATITUDE) - 2 * log2(4 * band_width / MAX_CORNERS)
    return (corner_bits + center_bits) / 8 + TAG_BYTES


def main():
    random_generator = Random(1)
    print("latitude  area_ha  limit_bytes  mean_bytes  max_bytes  share_above_2_fragments")
    for latitude in (0, 40, 55, 70):
        for area_ha in (2, 20, 100, 200):
            wave = EditWave(area_ha=(area_ha, area_ha))
            projection = Projection.from_degrees(0, latitude)
            rings = [draw_new_ring(wave, (0, 0), projection, random_generator) for _ in range(SAMPLE_COUNT)]
            plans = [plan_transfer(Assignment(1, Fence((ring,)))) for ring in rings]
            sizes = [len(plan.encoded) + TAG_BYTES for plan in plans]
            share = fmean(plan.transfer.fragment_count > 2 for plan in plans)
            limit = compute_limit_bytes(area_ha, latitude)
            print(
                f"{latitude:8} {area_ha:8} {limit:12.1f} {fmean(sizes):11.1f} {max(sizes):10} {share:24.3f}"
            )


if __name__ == "__main__":
    main()
