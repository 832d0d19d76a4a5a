"""Builds a cell around a user's own herds, for the interactive demonstration."""

from collections.abc import Mapping, Sequence
from math import dist, sqrt

from cuesta.protocol.fence import snap_point
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.layout import (
    CellLayout,
    CollarLayout,
    GatewayLayout,
    HerdLayout,
    RanchLayout,
    draw_disc_position,
)
from cuesta.simulator.world.projection import Projection
from cuesta.simulator.world.randomness import create_stream


def build_custom_cell(
    scenario: Scenario,
    cell_index: int,
    ranch_id: str,
    herds: Mapping[str, tuple[float, float, Sequence[str]]],
    keys: Mapping[str, bytes],
) -> CellLayout:
    """`herds` maps at least one herd id to its longitude, latitude and DevEUIs.

    `keys` holds, by DevEUI, the keys that are not derived from the fleet key.
    A herd gets a gateway at its centre unless it is within the coverage area of an earlier one.
    """
    random_generator = create_stream(scenario.seed, "custom_ranch", ranch_id)
    projection = Projection.from_degrees(*next(iter(herds.values()))[:2])
    coverage_radius_m = 1000 * sqrt(scenario.fleet.area_per_gateway_km2) / 2
    herd_layouts: list[HerdLayout] = []
    gateways: list[GatewayLayout] = []
    for herd_id, (longitude, latitude, dev_euis) in herds.items():
        center = projection.to_position(snap_point(longitude, latitude))
        collars = [
            CollarLayout(
                dev_eui,
                animal_id="",
                position=draw_disc_position(center, scenario.fleet.herd_radius_m, random_generator),
                first_uplink_s=random_generator.uniform(0, scenario.collar.idle_interval_s),
                key=keys.get(dev_eui),
            )
            for dev_eui in dev_euis
        ]
        herd_layouts.append(HerdLayout(herd_id, center, collars))
        if all(dist(center, gateway.position) > coverage_radius_m for gateway in gateways):
            eui = f"02CB{random_generator.getrandbits(48):012X}"
            gateways.append(GatewayLayout(f"gateway-{eui.lower()}", eui, ranch_id, center))
    ranch = RanchLayout(ranch_id, ranch_id, herd_layouts, gateways, replacements=[], unregistered_devices=[])
    return CellLayout(cell_index, projection, [ranch])
