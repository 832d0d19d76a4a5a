"""Places ranches, gateways, herds and collars. The result depends only on the scenario and its seed.

A ranch is a square of `area_per_gateway_km2` per gateway, with one gateway at the centre of each of equal
rectangles. The ranches of a cell adjoin from west to east. `extra_gateways` and `only_ranches` change nothing
else, so a run with them is directly comparable to one without.
"""

from collections.abc import Container, Sequence
from math import cos, dist, inf, sin, sqrt, tau
from random import Random
from typing import Literal

from msgspec import Struct, structs

from cuesta.protocol.collar import Collar
from cuesta.protocol.fence import convert_to_degrees, snap_point
from cuesta.protocol.tags import derive_collar_key
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.projection import Position, Projection
from cuesta.simulator.world.randomness import create_stream, draw_event

FAULT_PERIOD_S = 3600.0  # Collars fall silent, lose their storage or are replaced within this period.
_FAULT_PERIOD_FRACTION = 0.4  # If it is longer, the period is this part of `animals.duration_s`.

# Each area has a name, a longitude, a latitude and the largest offset of a cell in degrees. The list covers
# all four hemispheres, the equator, a high latitude, the prime meridian and the antimeridian.
GRAZING_AREAS = (
    ("Sandhills", -101.5, 42.0, 0.6),
    ("Santa Lucia", -120.4, 35.5, 0.2),
    ("Alberta", -112.5, 50.5, 0.6),
    ("Pampas", -61.0, -36.0, 0.8),
    ("Mato Grosso", -54.5, -19.5, 0.8),
    ("Extremadura", -6.2, 39.2, 0.5),
    ("Lincolnshire", 0.0, 53.2, 0.01),
    ("Finnmark", 24.0, 69.4, 0.3),
    ("Laikipia", 36.8, 0.0, 0.02),
    ("Karoo", 24.0, -31.5, 0.8),
    ("Khentii", 110.5, 47.5, 0.8),
    ("Queensland", 145.0, -23.5, 0.8),
    ("Waikato", 175.5, -37.9, 0.2),
    ("Taveuni", 180.0, -16.88, 0.005),
)
_ADJACENT_CELLS_AREA = GRAZING_AREAS[5]
_CELL_GAP_M = 2000.0

_Defect = Literal["silent", "deaf", "replaced", "storage_loss"]
# The first byte marks an EUI as locally administered, so it collides with no real device.
_COLLAR_PREFIX, _REPLACEMENT_PREFIX, _UNREGISTERED_PREFIX, _GATEWAY_PREFIX = "02C0", "02C1", "02C2", "02CA"


class CollarLayout(Struct, frozen=True, gc=False):
    dev_eui: str
    animal_id: str
    position: Position
    first_uplink_s: float
    silent_from_s: float = inf
    is_deaf: bool = False
    storage_loss_at_s: float = inf
    former_herd_id: str | None = None  # This herd has the collar until its ranch's `regrouping_at_s`.
    key: bytes | None = None  # If this is None, the key is derived from the fleet key.
    # A field from here on that is None is drawn as the scenario says.
    firmware: Collar | None = None
    shadowing_db: list[float] | None = None  # The list has one element per gateway.

    @property
    def is_reachable(self) -> bool:
        return self.silent_from_s == inf and not self.is_deaf

    def get_key(self, fleet_key: bytes) -> bytes:
        return self.key or derive_collar_key(fleet_key, self.dev_eui)


class HerdLayout(Struct, frozen=True):
    herd_id: str
    center: Position
    collars: list[CollarLayout]


class GatewayLayout(Struct, frozen=True):
    gateway_id: str
    eui: str
    ranch_id: str
    position: Position
    # The gateway's GPS time is this far ahead of the true one. None means that it has no GPS time.
    gps_time_error_s: float | None = 0.0


class Replacement(Struct, frozen=True):
    """At `at_s` the collar `old_dev_eui` falls silent, and the farmer fits `collar` to its animal."""

    at_s: float
    ranch_id: str
    herd_id: str
    old_dev_eui: str
    collar: CollarLayout


class RanchLayout(Struct, frozen=True):
    ranch_id: str
    name: str
    herds: list[HerdLayout]
    gateways: list[GatewayLayout]
    replacements: list[Replacement]
    # These devices are known to the network server, but not to the backend.
    unregistered_devices: list[CollarLayout]
    regrouping_at_s: float = 0.0

    def list_devices(self) -> list[CollarLayout]:
        """Return every device that transmits at some time."""
        return [
            *(collar for herd in self.herds for collar in herd.collars),
            *(replacement.collar for replacement in self.replacements),
            *self.unregistered_devices,
        ]


class CellLayout(Struct, frozen=True):
    """Ranches that share spectrum. Cells do not interact."""

    index: int
    projection: Projection
    ranches: list[RanchLayout]


def build_layout(scenario: Scenario, cell_indexes: Container[int] | None = None) -> list[CellLayout]:
    """Return the cells to simulate: all, or those that contain one of `fleet.only_ranches`.

    `cell_indexes` selects some of those.
    """
    fleet = scenario.fleet
    ranch_ids = fleet.list_ranch_ids()
    size_generator = create_stream(scenario.seed, "ranch_sizes")
    weights = [size_generator.lognormvariate(0, fleet.ranch_size_sigma) for _ in ranch_ids]
    collar_counts = apportion_count(fleet.collar_count, weights)
    is_proportional = fleet.gateway_allocation == "proportional"
    gateway_counts = apportion_count(
        fleet.gateway_count, collar_counts if is_proportional else [1] * len(weights)
    )
    defects = _draw_defects(scenario, collar_counts)
    ranch_ranges = [
        indexes
        for first_index in range(0, fleet.ranch_count, fleet.ranches_per_cell)
        if (indexes := range(fleet.ranch_count)[first_index : first_index + fleet.ranches_per_cell])
        and (not fleet.only_ranches or any(ranch_ids[index] in fleet.only_ranches for index in indexes))
    ]
    sites = _arrange_adjacent_cells(scenario, gateway_counts) if fleet.adjacent_cells else {}
    cells: list[CellLayout] = []
    for cell_index, indexes in enumerate(ranch_ranges):
        if cell_indexes is None or cell_index in cell_indexes:
            builders = [
                _RanchBuilder(scenario, index + 1, ranch_ids[index], gateway_counts[index], defects[index])
                for index in indexes
            ]
            random_generator = create_stream(scenario.seed, "cell", indexes[0])
            cells.append(
                _build_cell(cell_index, builders, sites.get(indexes[0]) or _draw_site(random_generator))
            )
    return cells


def _draw_site(random_generator: Random) -> tuple[str, Projection]:
    area_name, longitude, latitude, max_offset = random_generator.choice(GRAZING_AREAS)
    return area_name, Projection.from_degrees(
        longitude + random_generator.uniform(-max_offset, max_offset),
        latitude + random_generator.uniform(-max_offset, max_offset),
    )


def _arrange_adjacent_cells(
    scenario: Scenario, gateway_counts: list[int]
) -> dict[int, tuple[str, Projection]]:
    """Fill a square with rows of cells. The key of a cell's site is the index of its first ranch."""
    fleet = scenario.fleet
    area_name, longitude, latitude, _ = _ADJACENT_CELLS_AREA
    region = Projection.from_degrees(longitude, latitude)
    sides_m = [1000 * sqrt(count * fleet.area_per_gateway_km2) for count in gateway_counts]
    row_length_m = sqrt(sum((side_m + _CELL_GAP_M) ** 2 for side_m in sides_m))
    sites = {}
    west_m = south_m = row_height_m = 0.0
    for index in range(0, len(sides_m), fleet.ranches_per_cell):
        cell_sides_m = sides_m[index : index + fleet.ranches_per_cell]
        width_m, height_m = sum(cell_sides_m), max(cell_sides_m)
        if west_m >= row_length_m:
            west_m, south_m, row_height_m = 0.0, south_m + row_height_m + _CELL_GAP_M, 0.0
        center = region.to_point((west_m + width_m / 2, south_m + height_m / 2))
        sites[index] = area_name, Projection.from_degrees(*convert_to_degrees(center))
        west_m, row_height_m = west_m + width_m + _CELL_GAP_M, max(row_height_m, height_m)
    return sites


def apportion_count(total: int, weights: Sequence[float]) -> list[int]:
    """Split `total` in proportion to `weights` by largest remainder, with at least 1 for each weight."""
    weight_sum = sum(weights)
    quotas = [total * weight / weight_sum for weight in weights]
    counts = [max(1, int(quota)) for quota in quotas]
    while shortfall := total - sum(counts):
        step = 1 if shortfall > 0 else -1
        ranking = sorted(
            (step * (count - quotas[index]), index) for index, count in enumerate(counts) if count + step > 0
        )
        for _, index in ranking[: abs(shortfall)]:
            counts[index] += step
    return counts


def draw_disc_position(center: Position, radius_m: float, random_generator: Random) -> Position:
    distance_m = radius_m * sqrt(random_generator.random())
    angle = random_generator.uniform(0, tau)
    return center[0] + distance_m * cos(angle), center[1] + distance_m * sin(angle)


def _draw_defects(scenario: Scenario, collar_counts: list[int]) -> list[list[_Defect | None]]:
    """Return each collar's defect, by ranch. The fleet has exactly the scenario's fractions, rounded."""
    settings = scenario.collar
    total = scenario.fleet.collar_count
    fractions: dict[_Defect, float] = {
        "silent": settings.silent_fraction,
        "deaf": settings.deaf_fraction,
        "replaced": settings.replaced_fraction,
        "storage_loss": settings.storage_loss_fraction,
    }
    defects: list[_Defect | None] = [
        defect for defect, fraction in fractions.items() for _ in range(round(fraction * total))
    ]
    if not defects:  # Shuffling millions of elements takes seconds.
        return [[None] * count for count in collar_counts]
    defects += [None] * (total - len(defects))
    create_stream(scenario.seed, "defects").shuffle(defects)
    return [[defects.pop() for _ in range(count)] for count in collar_counts]


def _build_cell(index: int, builders: list["_RanchBuilder"], site: tuple[str, Projection]) -> CellLayout:
    area_name, projection = site
    west_m = -sum(builder.side_m for builder in builders) / 2
    ranches = []
    for builder in builders:
        ranches.append(builder.build_ranch(area_name, west_m, projection))
        west_m += builder.side_m
    return CellLayout(index, projection, ranches)


class _RanchBuilder:
    def __init__(
        self,
        scenario: Scenario,
        number: int,
        ranch_id: str,
        gateway_count: int,
        defects: list[_Defect | None],
    ) -> None:
        self.side_m = 1000 * sqrt(gateway_count * scenario.fleet.area_per_gateway_km2)
        self._fleet = scenario.fleet
        self._idle_interval_s = scenario.collar.idle_interval_s
        self._warmup_s = scenario.warmup_s
        self._fault_period_s = max(FAULT_PERIOD_S, _FAULT_PERIOD_FRACTION * scenario.animals.duration_s)
        self._number = number
        self._ranch_id = ranch_id
        self._gateway_count = gateway_count
        self._defects = defects
        self._random_generator = create_stream(scenario.seed, "ranch", ranch_id)
        self._gps_generator = create_stream(scenario.seed, "gateway_gps", ranch_id)
        self._time_generator = create_stream(scenario.seed, "gateway_time", ranch_id)
        self._regrouping_generator = create_stream(scenario.seed, "regrouping", ranch_id)
        self._server = scenario.select_network(scenario.get_network_id(ranch_id)).network_server
        self._replacements: list[Replacement] = []

    def build_ranch(self, area_name: str, west_m: float, projection: Projection) -> RanchLayout:
        collar_count = len(self._defects)
        herd_count = max(1, round(collar_count / self._fleet.herd_size))
        serials = iter(range(collar_count))
        herds = []
        for herd_number, size in enumerate(apportion_count(collar_count, [1] * herd_count), start=1):
            herd_id = f"herd-{herd_number:02}"
            center = self._draw_ranch_position(west_m)
            collars = [self._build_collar(next(serials), herd_id, center) for _ in range(size)]
            herds.append(HerdLayout(herd_id, center, collars))
        unregistered_devices = [
            CollarLayout(
                self._format_eui(_UNREGISTERED_PREFIX, serial),
                animal_id="",
                position=self._draw_ranch_position(west_m),
                first_uplink_s=self._random_generator.uniform(0, self._idle_interval_s) - self._warmup_s,
            )
            for serial in range(self._fleet.unregistered_devices_per_ranch)
        ]
        gateways = self._build_gateways(west_m, herds, projection)
        herds = [self._draw_former_herds(herd, herds) for herd in herds]
        if self._fleet.split_herds:
            herds = [half for herd in herds for half in self._split_herd(herd)]
        name = f"{area_name} {self._number}"
        return RanchLayout(
            self._ranch_id,
            name,
            herds,
            gateways,
            self._replacements,
            unregistered_devices,
            -self._fleet.regrouping_lead_s,
        )

    def _draw_former_herds(self, herd: HerdLayout, herds: list[HerdLayout]) -> HerdLayout:
        """Let a share of the collars come from the nearest other herd."""
        random_generator = self._regrouping_generator
        other_herds = (other for other in herds if other is not herd)
        neighbour = min(other_herds, key=lambda other: dist(herd.center, other.center), default=None)
        if neighbour is None:
            return herd
        collars = [
            structs.replace(collar, former_herd_id=neighbour.herd_id)
            if draw_event(random_generator, self._fleet.regrouped_fraction)
            else collar
            for collar in herd.collars
        ]
        return structs.replace(herd, collars=collars)

    def _split_herd(self, herd: HerdLayout) -> list[HerdLayout]:
        """Move every second collar to a new herd at the same position."""
        moved_collars = [
            structs.replace(collar, former_herd_id=collar.former_herd_id or herd.herd_id)
            for collar in herd.collars[1::2]
        ]
        new_herd = HerdLayout(f"{herd.herd_id}b", herd.center, moved_collars)
        moved_dev_euis = {collar.dev_eui for collar in new_herd.collars}
        self._replacements = [
            structs.replace(replacement, herd_id=new_herd.herd_id)
            if replacement.old_dev_eui in moved_dev_euis
            else replacement
            for replacement in self._replacements
        ]
        return [structs.replace(herd, collars=herd.collars[::2]), new_herd] if moved_dev_euis else [herd]

    def _build_collar(self, serial: int, herd_id: str, center: Position) -> CollarLayout:
        random_generator = self._random_generator
        defect = self._defects[serial]
        fault_time_s = random_generator.uniform(0, self._fault_period_s)
        collar = CollarLayout(
            self._format_eui(_COLLAR_PREFIX, serial),
            animal_id=f"{self._number}-{serial + 1:04}",
            position=draw_disc_position(center, self._fleet.herd_radius_m, random_generator),
            first_uplink_s=random_generator.uniform(0, self._idle_interval_s) - self._warmup_s,
            silent_from_s=fault_time_s if defect in ("silent", "replaced") else inf,
            is_deaf=defect == "deaf",
            storage_loss_at_s=fault_time_s if defect == "storage_loss" else inf,
        )
        if defect == "replaced":
            new_eui = self._format_eui(_REPLACEMENT_PREFIX, serial)
            first_uplink_s = fault_time_s + collar.first_uplink_s + self._warmup_s
            new_collar = CollarLayout(new_eui, collar.animal_id, collar.position, first_uplink_s)
            self._replacements.append(
                Replacement(fault_time_s, self._ranch_id, herd_id, collar.dev_eui, new_collar)
            )
        return collar

    def _build_gateways(
        self, west_m: float, herds: list[HerdLayout], projection: Projection
    ) -> list[GatewayLayout]:
        positions: list[Position] = []
        for row_size in apportion_count(self._gateway_count, [1] * round(sqrt(self._gateway_count))):
            north_m = self.side_m * ((len(positions) + row_size / 2) / self._gateway_count - 0.5)
            positions += [
                (west_m + self.side_m * (column + 0.5) / row_size, north_m) for column in range(row_size)
            ]
        if site := self._fleet.gateway_sites.get(self._ranch_id):
            positions.append(projection.to_position(snap_point(*site)))
        # Each extra gateway is installed at the herd that is farthest from any gateway.
        for _ in range(self._fleet.extra_gateways.get(self._ranch_id, 0)):
            farthest_herd = max(herds, key=lambda herd: min(dist(herd.center, other) for other in positions))
            positions.append(farthest_herd.center)
        return [
            GatewayLayout(
                f"{self._ranch_id}-gateway-{number}",
                self._format_eui(_GATEWAY_PREFIX, number),
                self._ranch_id,
                position,
                self._draw_gps_time_error(),
            )
            for number, position in enumerate(positions, start=1)
        ]

    def _draw_gps_time_error(self) -> float | None:
        """A time that is derived from the server's is wrong by half the asymmetry of one round trip."""
        random_generator, server = self._time_generator, self._server
        if self._gps_generator.random() < server.gateway_gps_fraction:
            return 0.0
        if not draw_event(random_generator, server.derived_gps_time_fraction):
            return None
        return (
            server.backhaul_jitter_s * (random_generator.expovariate(1) - random_generator.expovariate(1)) / 2
        )

    def _draw_ranch_position(self, west_m: float) -> Position:
        return west_m + self.side_m * self._random_generator.random(), self.side_m * (
            self._random_generator.random() - 0.5
        )

    def _format_eui(self, prefix: str, serial: int) -> str:
        return f"{prefix}{self._number:04X}{serial:08X}"
