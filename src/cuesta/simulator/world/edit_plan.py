"""Expands a scenario's waves into single edits.

The plan depends only on the scenario and its seed, so all delivery policies get the same fences at the same
times. It is drawn for the whole fleet, and then restricted to `fleet.only_ranches`.
"""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import cycle
from statistics import fmean
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from cuesta.protocol.fence import NO_FENCE, Fence, Point, Ring, convert_to_degrees
from cuesta.simulator.scenario import REQUIRED_FENCE_COUNTS, EditWave, Scenario, ScenarioError
from cuesta.simulator.world.fence_shapes import draw_new_ring, draw_redrawn_ring, draw_strip_ring
from cuesta.simulator.world.fire_area import draw_fire_area
from cuesta.simulator.world.firmware import draw_protocol
from cuesta.simulator.world.layout import CellLayout, HerdLayout, RanchLayout, build_layout
from cuesta.simulator.world.paddock_loop import Paddock, draw_loop, find_opening_corners
from cuesta.simulator.world.projection import Position, Projection
from cuesta.simulator.world.randomness import create_stream


class AreaRelease(Struct, frozen=True):
    area: Ring
    herd_count: int  # The herds of all ranches that the area must select.


class PlannedEdit(Struct, frozen=True):
    """One herd's edit. The release of a ranch is one of these for each of its herds, with equal `at_s`."""

    index: int
    cell_index: int
    ranch_id: str
    herd_id: str
    at_s: float  # The time of the farmer's first attempt.
    ring: Ring  # The ring is empty for a release.
    urgent: bool
    activate_at_s: float | None
    measured: bool
    loop: tuple[Paddock, ...] = ()  # Set on the first edit of the herd that has shape "rotate".
    is_release: bool = False
    area_release: AreaRelease | None = None  # Set if the staff release the herd.
    stolen_dev_euis: tuple[str, ...] = ()  # Only the first edit of a herd has them.

    @property
    def fence(self) -> Fence:
        return NO_FENCE if self.is_release else Fence((self.ring,))

    def to_geojson(self) -> dict[str, Any]:
        return format_ring(self.ring)


def format_ring(ring: Ring) -> dict[str, Any]:
    return {
        "type": "Polygon",
        "coordinates": [[list(convert_to_degrees(corner)) for corner in (*ring, ring[0])]],
    }


@dataclass(eq=False)
class _HerdPlan:
    ranch_id: str
    layout: HerdLayout
    projection: Projection
    ranch_center: Position
    # Each call is a time, a wave index and a repeat index.
    calls: list[tuple[float, int, int]] = field(default_factory=list)
    stolen_dev_euis: tuple[str, ...] = ()
    area_release: AreaRelease | None = None


def plan_edits(scenario: Scenario, layouts: list[CellLayout] | None = None) -> list[PlannedEdit]:
    """Return the edits in order of time. Raise ScenarioError if too few herds or collars are eligible.

    `layouts` is the result of `build_layout`, if the caller has it.
    """
    cells = layouts or build_layout(scenario)
    whole_fleet = replace(scenario.fleet, only_ranches=(), extra_gateways={}, gateway_sites={})
    all_cells = cells if whole_fleet == scenario.fleet else build_layout(replace(scenario, fleet=whole_fleet))
    herds = [
        _HerdPlan(ranch.ranch_id, herd, cell.projection, _find_center(ranch))
        for cell in all_cells
        for ranch in cell.ranches
        for herd in ranch.herds
    ]
    selected: list[_HerdPlan] = []
    selected_by_start: dict[float, set[_HerdPlan]] = defaultdict(set)
    for wave_index, wave in enumerate(scenario.edits):
        candidates = selected if wave.candidates == "previous" else herds
        if wave.area_fraction:
            times_s = dict.fromkeys(_select_area(scenario, wave, herds), wave.start_s)
        else:
            times_s = _select_herds(scenario, wave_index, candidates, selected_by_start[wave.start_s])
        if wave.shape == "release":
            ranch_times_s = {herd.ranch_id: at_s for herd, at_s in times_s.items()}
            times_s = {herd: ranch_times_s[herd.ranch_id] for herd in herds if herd.ranch_id in ranch_times_s}
        if wave.area_fraction:  # Nobody fences a herd in a fire.
            for herd in times_s:
                herd.calls = [call for call in herd.calls if call[0] < wave.start_s]
        # The moves of a plan are all saved at once.
        call_interval_s = wave.repeat_interval_s if wave.activate_at_s is None else 0.0
        for herd, at_s in times_s.items():
            herd.calls += [
                (at_s + index * call_interval_s, wave_index, index) for index in range(wave.repeat_count)
            ]
        selected = list(times_s)
        selected_by_start[wave.start_s].update(selected)
    _select_stolen_collars(scenario, herds)
    cell_indexes = {ranch.ranch_id: cell.index for cell in cells for ranch in cell.ranches}
    edits = [
        edit
        for herd in herds
        if herd.ranch_id in cell_indexes
        for edit in _draw_herd_edits(scenario, herd, cell_indexes[herd.ranch_id])
    ]
    edits.sort(key=lambda edit: edit.at_s)
    return [replace(edit, index=index) for index, edit in enumerate(edits)]


def _find_center(ranch: RanchLayout) -> Position:
    eastings, northings = zip(*(gateway.position for gateway in ranch.gateways), strict=True)
    return fmean(eastings), fmean(northings)


def _select_area(scenario: Scenario, wave: EditWave, herds: list[_HerdPlan]) -> list[_HerdPlan]:
    footprints = [
        [
            *(herd.projection.to_point(collar.position) for collar in herd.layout.collars),
            *(corner for edit in _draw_herd_edits(scenario, herd, 0) for corner in edit.ring),
        ]
        for herd in herds
    ]
    area, indexes = draw_fire_area(footprints, wave.area_fraction or 0)
    selected = [herds[index] for index in sorted(indexes)]
    for herd in selected if wave.shape == "area_release" else ():
        herd.area_release = AreaRelease(area, len(selected))
    return selected


def _select_herds(
    scenario: Scenario, wave_index: int, candidates: list[_HerdPlan], excluded: set[_HerdPlan]
) -> dict[_HerdPlan, float]:
    """Return the herds that the wave selects, each with the time of its first call."""
    wave = scenario.edits[wave_index]
    random_generator = create_stream(scenario.seed, "wave", wave_index)
    remaining_collar_count = wave.herd_fraction * sum(len(herd.layout.collars) for herd in candidates)
    selected: dict[_HerdPlan, float] = {}
    for herd in random_generator.sample(candidates, len(candidates)):
        at_s = wave.start_s + random_generator.uniform(0, wave.spread_s)
        fence_count = sum(
            time_s <= at_s and not scenario.edits[index].is_release for time_s, index, _ in herd.calls
        )
        if herd in excluded or fence_count < REQUIRED_FENCE_COUNTS[wave.shape]:
            continue
        remaining_collar_count -= len(herd.layout.collars)
        if selected and remaining_collar_count < 0:
            break
        selected[herd] = at_s
    if not selected:
        raise ScenarioError(
            f"edits[{wave_index}] selects no herd: each candidate belongs to another wave with the same "
            f'start_s, or has too few earlier fences for shape "{wave.shape}"'
        )
    return selected


def _select_stolen_collars(scenario: Scenario, herds: list[_HerdPlan]) -> None:
    if not (stolen_count := scenario.collar.stolen_count):
        return
    candidates = [
        (herd, collar.dev_eui)
        for herd in herds
        if herd.calls
        for collar in herd.layout.collars
        if draw_protocol(scenario, collar.dev_eui) == 3
    ]
    if stolen_count > len(candidates):
        raise ScenarioError(
            f"collar.stolen_count is {stolen_count}, but the herds that get edits have {len(candidates)} "
            "collars of protocol 3; raise collar.group_fraction"
        )
    for herd, dev_eui in create_stream(scenario.seed, "stolen").sample(candidates, stolen_count):
        herd.stolen_dev_euis += (dev_eui,)


def _draw_herd_edits(scenario: Scenario, herd: _HerdPlan, cell_index: int) -> list[PlannedEdit]:
    edits: list[PlannedEdit] = []
    random_generators = {
        wave_index: create_stream(scenario.seed, "shape", wave_index, herd.ranch_id, herd.layout.herd_id)
        for _, wave_index, _ in herd.calls
    }
    paddocks: Iterator[Paddock] | None = None
    opening_corners: set[Point] = set()
    # Each ring is paired with the position around which it was drawn.
    fences: list[tuple[Ring, Position]] = []
    for at_s, wave_index, repeat_index in sorted(herd.calls):
        wave = scenario.edits[wave_index]
        random_generator = random_generators[wave_index]
        loop: tuple[Paddock, ...] = ()
        ring: Ring = ()
        center = fences[-1][1] if fences else herd.layout.center
        if wave.shape == "rotate":
            if paddocks is None:
                loop = draw_loop(
                    wave, herd.layout.center, herd.ranch_center, herd.projection, random_generator
                )
                paddocks = cycle(loop)
                opening_corners = find_opening_corners(loop)
            paddock = next(paddocks)
            ring, center = paddock.ring, paddock.center
        elif wave.shape == "new":
            center = herd.layout.center
            ring = draw_new_ring(wave, center, herd.projection, random_generator)
        elif wave.shape == "strip":
            ring = draw_strip_ring(fences[-1][0], herd.projection, random_generator)
        elif wave.shape == "redraw":
            ring = draw_redrawn_ring(
                fences[-1][0], center, opening_corners, herd.projection, random_generator
            )
        elif wave.shape == "return":
            ring, center = fences[-2]
        if ring:
            fences.append((ring, center))
        edits.append(
            PlannedEdit(
                index=len(edits),
                cell_index=cell_index,
                ranch_id=herd.ranch_id,
                herd_id=herd.layout.herd_id,
                at_s=at_s,
                ring=ring,
                urgent=wave.urgent or wave.is_release,
                activate_at_s=wave.activate_at_s
                and wave.activate_at_s + repeat_index * wave.repeat_interval_s,
                measured=wave.measured,
                loop=loop,
                is_release=wave.is_release,
                area_release=herd.area_release if wave.shape == "area_release" else None,
                stolen_dev_euis=() if edits else herd.stolen_dev_euis,
            )
        )
    return edits
