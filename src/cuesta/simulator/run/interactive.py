"""Keeps a simulated fleet running behind a local cluster, for a user who works with the console or the API.

Nothing is recorded or measured. Collars that the user registers are simulated as well, from the moment that
their herd has a fence or their ranch has a paddock, which says where on earth they are.
"""

import asyncio
import contextlib
import secrets
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable
from datetime import UTC, datetime
from pathlib import Path
from statistics import fmean

import shapely
from msgspec.structs import replace

from cuesta.client.ranch import RanchClient
from cuesta.cluster.local import LocalCluster
from cuesta.geometry.geojson import format_geometry
from cuesta.plurals import format_count
from cuesta.protocol.fence import convert_to_degrees, snap_point
from cuesta.schema.base import Geometry
from cuesta.schema.edits import EditRequest
from cuesta.schema.features import FeatureRequest
from cuesta.simulator.run.access import BackendAccess
from cuesta.simulator.run.cell_runner import ConnectedCell
from cuesta.simulator.run.clock import CellClock, CellLimiter, run_in_lockstep
from cuesta.simulator.run.deployment import configure_cluster
from cuesta.simulator.run.errors import translate_errors
from cuesta.simulator.run.farmer import register_ranch
from cuesta.simulator.run.options import RunOptions
from cuesta.simulator.run.queue_api import serve_queue_api
from cuesta.simulator.run.shared_clock import SharedClock
from cuesta.simulator.run.webhooks import WebhookSender
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.cell import Cell
from cuesta.simulator.world.custom_layout import build_custom_cell
from cuesta.simulator.world.edit_plan import plan_edits
from cuesta.simulator.world.layout import CellLayout, build_layout
from cuesta.simulator.world.messages import QueueRequest, QueueResponse
from cuesta.simulator.world.projection import Projection

_DISCOVERY_INTERVAL_S = 3.0
_BOUNDARY_MARGIN_DEG = 0.002
# A ranch can have several cell clocks here, so none of them can serve its timers.
_OPTIONS = RunOptions(policy={"rx1_delay_s": "0", "group_delivery": False})


class InteractiveFleet:
    def __init__(
        self,
        scenario: Scenario,
        cluster: LocalCluster,
        cells: dict[str, ConnectedCell],
        node_clock: SharedClock,
        past_scenario: Scenario | None,
    ) -> None:
        """`cells` is the queue API's table of cells by DevEUI, which this fleet fills."""
        self.cluster = cluster
        self._access = BackendAccess.from_cluster(cluster)
        self.client = self._access.create_client()
        self._sender = WebhookSender(cluster.webhook_url, self._access, scenario.network_server)
        self._scenario = scenario
        self._past_scenario = past_scenario
        self._cells = cells
        self._node_clock = node_clock

    async def aclose(self) -> None:
        for cell in set(self._cells.values()):
            await cell.clock.stop()
        await self._sender.aclose()
        await self.client.close()

    async def register_example_ranches(self) -> None:
        await self._register_ranches(self._scenario, is_planned=False)
        if past := self._past_scenario:
            for ranch_id in past.fleet.only_ranches:
                self._node_clock.set_time(ranch_id, time.time() - past.animals.duration_s, is_running=False)
            await self._register_ranches(past, is_planned=True)

    async def _register_ranches(self, scenario: Scenario, *, is_planned: bool) -> None:
        """The edits become paddocks. Each herd gets its first, and if `is_planned` later the others."""
        for layout in build_layout(scenario):
            for ranch in layout.ranches:
                await register_ranch(self.client.select_ranch(ranch.ranch_id), ranch, queue_limit=None)
        paddock_counts: Counter[str] = Counter()
        fenced_herds = set()
        edits = plan_edits(scenario)
        for ranch_id in {edit.ranch_id for edit in edits}:
            outline = _enclose_paddocks([edit.to_geojson() for edit in edits if edit.ranch_id == ranch_id])
            request = FeatureRequest(name="Home parcel", geometry=outline)
            await self.client.select_ranch(ranch_id).put_feature("boundary", "home", request)
        for edit in edits:
            ranch_client = self.client.select_ranch(edit.ranch_id)
            paddock_counts[edit.ranch_id] += 1
            number = paddock_counts[edit.ranch_id]
            request = FeatureRequest(name=f"Paddock {number}", geometry=edit.to_geojson())
            paddock = await ranch_client.put_feature("paddock", f"paddock-{number}", request)
            move = EditRequest(herd_id=edit.herd_id, paddock_id=paddock.id)
            if (edit.ranch_id, edit.herd_id) not in fenced_herds:
                fenced_herds.add((edit.ranch_id, edit.herd_id))
                await ranch_client.save_edit(move)
            elif is_planned:
                activate_at = datetime.fromtimestamp(
                    self._node_clock.get_time(edit.ranch_id) + edit.at_s, UTC
                )
                update = {"activate_at": activate_at, "scheduled_moves": "keep"}
                await ranch_client.save_edit(move.model_copy(update=update))

    async def simulate_collars(self, speed: float, show_message: Callable[[str], None]) -> None:
        """Run until cancelled, at up to `speed` simulated seconds per second."""
        clocks_by_ranch: defaultdict[str, list[CellClock]] = defaultdict(list)
        async with asyncio.TaskGroup() as tasks:
            for layout in build_layout(self._past_scenario) if self._past_scenario else ():
                clocks = clocks_by_ranch[layout.ranches[0].ranch_id]
                tasks.create_task(self._simulate_past(layout, clocks, speed, show_message))
            layouts = build_layout(self._scenario)
            while True:
                for layout in layouts:
                    cell = await self._create_cell(self._scenario, layout)
                    ranch_id = layout.ranches[0].ranch_id
                    if ranch_id not in clocks_by_ranch:
                        tasks.create_task(run_in_lockstep(clocks_by_ranch[ranch_id], speed))
                    clocks_by_ranch[ranch_id].append(cell.clock)
                    show_message(f"Simulating {format_count(len(cell.ranch_ids), 'collar')} of {ranch_id}")
                await asyncio.sleep(_DISCOVERY_INTERVAL_S)
                layouts = [
                    new
                    async for ranch in self.client.list_ranches()
                    if (new := await self._lay_out_new_collars(ranch.id))
                ]

    async def _simulate_past(
        self, layout: CellLayout, clocks: list[CellClock], speed: float, show_message: Callable[[str], None]
    ) -> None:
        """Run a ranch at full speed until it reaches the present, and then with `clocks` like the others."""
        scenario = self._past_scenario
        assert scenario
        cell, ranch_id = await self._create_cell(scenario, layout), layout.ranches[0].ranch_id
        show_message(f"Simulating the past week of {ranch_id}, for the pages of records")
        await cell.clock.run_accelerated(
            scenario.animals.duration_s, CellLimiter(1), is_finished=lambda: False
        )
        await self.client.select_ranch(ranch_id).set_stolen(layout.ranches[0].herds[0].collars[0].dev_eui)
        show_message(f"The records of {ranch_id} have reached the present")
        clocks.append(cell.clock)
        await run_in_lockstep(clocks, speed)

    async def _create_cell(self, scenario: Scenario, layout: CellLayout) -> ConnectedCell:
        clock = self._node_clock
        epoch = clock.get_time(layout.ranches[0].ranch_id)

        def publish_time(time_s: float, _is_running: bool) -> None:
            """A ranch can have several cells here. Its clock follows the one that is furthest ahead."""
            for ranch in layout.ranches:
                now = max(clock.get_time(ranch.ranch_id), epoch + time_s)
                clock.set_time(ranch.ranch_id, now, is_running=False)

        radio_cell = Cell(scenario, layout, [], self._access.fleet_key, epoch)
        cell = ConnectedCell(radio_cell, layout, self._sender, publish_time)
        self._cells |= dict.fromkeys(cell.ranch_ids, cell)
        return cell

    async def _lay_out_new_collars(self, ranch_id: str) -> CellLayout | None:
        ranch = self.client.select_ranch(ranch_id)
        new_dev_euis = defaultdict(list)
        async for collar in ranch.list_collars():
            if collar.dev_eui not in self._cells:
                new_dev_euis[collar.herd_id].append(collar.dev_eui)
        herds = {
            herd_id: (*_compute_center(geometry), dev_euis)
            for herd_id, dev_euis in new_dev_euis.items()
            if (geometry := await _find_pasture(ranch, herd_id))
        }
        if not herds:
            return None
        # Every request for keys adds an entry to the access log, so they are read only for new collars.
        keys = {
            entry.dev_eui: bytes.fromhex(entry.key)
            async for entry in ranch.list_collar_keys()
            if entry.dev_eui not in self._cells
        }
        return build_custom_cell(self._scenario, 0, ranch_id, herds, keys)


@contextlib.asynccontextmanager
async def start_interactive_fleet(
    scenario: Scenario, past_scenario: Scenario | None = None
) -> AsyncIterator[InteractiveFleet]:
    """Start a cluster in a temporary directory, with the ranches of `scenario`.

    The `fleet.only_ranches` of `past_scenario` start its `animals.duration_s` ago, so that they have records.
    """
    scenario = replace(scenario, warmup_s=0.0)
    cells: dict[str, ConnectedCell] = {}

    def update_queue(request: QueueRequest) -> QueueResponse:
        return (
            cells[request.dev_eui].update_queue(request) if request.dev_eui in cells else QueueResponse(404)
        )

    key = secrets.token_hex(16)
    with tempfile.TemporaryDirectory(prefix="cuesta-") as directory, translate_errors():
        clock = SharedClock(Path(directory) / "clock")
        async with (
            serve_queue_api(scenario.network_server.dialect, key, update_queue) as queue_url,
            LocalCluster(
                configure_cluster(scenario, _OPTIONS, Path(directory), key, queue_url, {}, clock)
            ) as cluster,
            contextlib.aclosing(InteractiveFleet(scenario, cluster, cells, clock, past_scenario)) as fleet,
        ):
            await fleet.register_example_ranches()
            yield fleet


async def _find_pasture(ranch: RanchClient, herd_id: str) -> Geometry | None:
    """Return the herd's current or next fence, or else any paddock of the ranch."""
    herd = await ranch.get_herd(herd_id)
    geometries = [
        edit.geometry for edit in (herd.current_edit, *herd.scheduled_edits) if edit and edit.geometry
    ]
    geometries += [paddock.geometry async for paddock in ranch.list_features("paddock")]
    return geometries[0] if geometries else None


def _enclose_paddocks(paddocks: list[Geometry]) -> Geometry:
    hull = shapely.GeometryCollection(list(map(shapely.geometry.shape, paddocks))).convex_hull
    return format_geometry(hull.buffer(_BOUNDARY_MARGIN_DEG, join_style="mitre"))


def _compute_center(polygon: Geometry) -> tuple[float, float]:
    """Return the longitude and latitude of the mean of the outer ring's corners."""
    corners = polygon["coordinates"][0][1:]
    projection = Projection.from_degrees(*corners[0])
    east_m, north_m = zip(*(projection.to_position(snap_point(*corner)) for corner in corners), strict=True)
    return convert_to_degrees(projection.to_point((fmean(east_m), fmean(north_m))))
