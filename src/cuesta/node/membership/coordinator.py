"""Finds new ranches and cells, measures their load, and keeps the placement table complete and balanced.

The live node with the lowest address does this. Each write names the version that it replaces, so two nodes
that both take that role cannot undo each other's changes unseen.
"""

import asyncio
import time
from contextlib import suppress
from itertools import chain

import msgspec
from msgspec import Struct

from cuesta.node.membership.balancing import (
    Handover,
    Load,
    Move,
    MoveBudget,
    apply_moves,
    defer_handovers,
    list_handovers,
    place_ranches,
    select_moves,
    sum_loads,
)
from cuesta.node.membership.capacities import Capacities, NodeUsage
from cuesta.node.membership.ownership import Ownership
from cuesta.node.ranches.registry import Ranches
from cuesta.service.connections.outbound import CallError
from cuesta.service.logs import logger
from cuesta.service.membership.cells import assign_cells
from cuesta.service.membership.peers import Peers
from cuesta.service.membership.placement import CellPlacement, Placement
from cuesta.service.overload import LOOKUP_TIMEOUT_S, SILENCE_TIMEOUT_S
from cuesta.service.runtime.loop_monitor import LoopMonitor
from cuesta.storage.connection.database import Database
from cuesta.storage.connection.nodes import fetch_capacities, fetch_placement, replace_placement
from cuesta.storage.gateways.links import fetch_link_revision, list_neighbours
from cuesta.storage.ranches.ranch_records import list_ranch_ids

LOAD_PROCEDURE = "build_load_report"
COPY_PROCEDURE = "load_copies"
UPDATE_PROCEDURE = "request_placement_update"
UPDATE_INTERVAL_S = 0.5  # A node gains or loses at most one cell in each interval.
_MEASUREMENT_INTERVAL_S = 2.0
_RATE_TIME_CONSTANT_S = 300.0  # Every collar reports within this time, which also gives the first estimate.
_PREPARATION_TIMEOUT_S = 30.0  # A target that has not loaded its cell by then stays its standby.
_RETURN_TIMEOUT_S = 60.0  # A node that returns within this time, as after a restart, finds no cell moved.


class RanchCounts(Struct, frozen=True, array_like=True, gc=False):
    webhook_count: int  # This counts the webhooks since the previous report.
    collar_count: int
    pending_count: int


class LoadReport(Struct, frozen=True):
    duration_s: float
    had_overload_or_pause: bool  # The counts then do not show the normal load.
    ranches: dict[str, RanchCounts]
    busy_ratio: float = 0.0  # The share of the time for which the event loop ran or waited for a CPU.
    has_loaded_ranches: bool = False


class Coordinator:
    def __init__(
        self,
        database: Database,
        ownership: Ownership,
        ranches: Ranches,
        peers: Peers,
        loop_monitor: LoopMonitor,
    ) -> None:
        self._database = database
        self._ownership = ownership
        self._ranches = ranches
        self._peers = peers
        self._loop_monitor = loop_monitor
        self._cell_ids: dict[str, str] = {}
        self._link_revision: object = None  # The revision from which `_cell_ids` was computed.
        self._loads: dict[str, Load] = {}
        self._capacities: Capacities | None = None  # None unless this node coordinates.
        self._move_budget = MoveBudget()
        self._reported_runnable_time_s = loop_monitor.runnable_time_s
        self._unconfirmed_reports: list[LoadReport] = []
        self._reported_load_count = 0
        self._prepared_moves: list[Move] = []
        self._prepared_at = 0.0
        self._measured_addresses = {ownership.own_address}
        self._live_addresses: set[str] = set()
        self._reported_at = self._measured_at = time.monotonic()
        self._frozen_until = 0.0
        self._is_update_requested = True

    async def load_placement(self) -> None:
        if stored := await fetch_placement(self._database, self._peers.placement.version):
            version, cells = stored
            self._peers.adopt_placement(
                Placement(version, msgspec.json.decode(cells, type=dict[str, CellPlacement]))
            )

    def request_update(self) -> None:
        """Look for new cells in the next interval, without waiting for the next measurement."""
        self._is_update_requested = True

    async def announce_shared_gateway(self) -> None:
        address = min([self._ownership.own_address, *self._peers.get_live_addresses()])
        if address == self._ownership.own_address:
            self.request_update()
        else:
            with suppress(CallError):
                await self._peers.call(address, UPDATE_PROCEDURE, None, object, LOOKUP_TIMEOUT_S)

    def build_load_report(self) -> LoadReport:
        previous_report_at = self._reported_at
        self._reported_at = time.monotonic()
        counts = {}
        for ranch in self._ranches.list_owned():
            if not ranch.is_stale:
                reconciler = ranch.reconciler
                counts[ranch.ranch_id] = RanchCounts(
                    ranch.webhook_count, reconciler.collar_count, reconciler.pending_count
                )
            ranch.webhook_count = 0
        had_overload_or_pause = self._loop_monitor.disturbed_at >= previous_report_at
        duration_s = self._reported_at - previous_report_at
        busy_s = self._loop_monitor.runnable_time_s - self._reported_runnable_time_s
        self._reported_runnable_time_s = self._loop_monitor.runnable_time_s
        busy_ratio = busy_s / duration_s if busy_s > 0 else 0.0  # `busy_s` is NaN if the system lacks it.
        has_loaded_ranches = self._ranches.complete_load_count > self._reported_load_count
        self._reported_load_count = self._ranches.complete_load_count
        return LoadReport(duration_s, had_overload_or_pause, counts, busy_ratio, has_loaded_ranches)

    async def update_placement(self) -> None:
        """A ranch's next owner first becomes its standby, and confirms that it has loaded the ranch."""
        now = time.monotonic()
        own_address = self._ownership.own_address
        live_addresses = {own_address, *self._peers.get_live_addresses()}
        if self._live_addresses - live_addresses:
            self._frozen_until = now + _RETURN_TIMEOUT_S
            self._prepared_moves = []
        self._live_addresses = live_addresses
        if own_address != min(live_addresses):
            self._prepared_moves = []
            self._capacities = None
            return
        capacities = self._capacities = self._capacities or Capacities(await fetch_capacities(self._database))
        if now > self._measured_at + _MEASUREMENT_INTERVAL_S:
            self._measured_at = now
            await self._measure_loads(capacities)
        elif not self._prepared_moves and not self._is_update_requested:
            return
        self._is_update_requested = False
        prepared, self._prepared_moves = self._prepared_moves, []
        placement = self._peers.placement  # It precedes the list of ranches, so a missing one is deleted.
        planned = apply_moves(await self._place_ranches(placement), prepared, is_complete=True)
        handovers = list_handovers(placement, planned, live_addresses)
        unready_ids = await self._find_unready_cells(handovers)
        cells = planned | defer_handovers(placement, handovers, unready_ids)
        self._is_update_requested |= bool(unready_ids)
        is_expired = now > self._prepared_at + _PREPARATION_TIMEOUT_S
        waiting = [] if is_expired else [move for move in prepared if move.cell_id in unready_ids]
        moves = waiting or self._select_moves(cells, capacities, now)
        if await self._write_cells(placement, apply_moves(cells, moves, is_complete=False), capacities):
            self._prepared_moves = moves
            if not waiting:
                self._prepared_at = now
                self._move_budget.record_moves(moves, now)
            for move in prepared:
                if move.cell_id not in unready_ids:
                    logger.info("cell_moved", **move._asdict())

    async def _find_unready_cells(self, handovers: list[Handover]) -> set[str]:
        """Return the cells with a ranch whose next owner has not confirmed its copy."""

        async def load_copies(target: str) -> list[str]:
            ranch_ids = [handover.ranch_id for handover in handovers if handover.target == target]
            if target == self._ownership.own_address:
                return await self._ranches.load_copies(ranch_ids)
            with suppress(CallError):
                return await self._peers.call(target, COPY_PROCEDURE, ranch_ids, list[str], LOOKUP_TIMEOUT_S)
            return []

        replies = await asyncio.gather(*map(load_copies, {handover.target for handover in handovers}))
        loaded_ids = set(chain.from_iterable(replies))
        return {handover.cell_id for handover in handovers if handover.ranch_id not in loaded_ids}

    def _select_moves(
        self, cells: dict[str, CellPlacement], capacities: Capacities, now: float
    ) -> list[Move]:
        addresses, shedding = self._live_addresses, capacities.shedding_addresses
        is_affordable = (shedding or self._move_budget.is_available(now)) and not self._database.is_throttled
        # A node that has never reported would seem idle.
        if now > self._frozen_until and addresses <= self._measured_addresses and is_affordable:
            return select_moves(
                Placement(cells=cells), self._loads, addresses, capacities.by_address, shedding
            )
        return []

    async def _place_ranches(self, placement: Placement) -> dict[str, CellPlacement]:
        link_revision = await fetch_link_revision(self._database)
        if link_revision != self._link_revision:
            self._cell_ids = assign_cells(await list_neighbours(self._database))
            self._link_revision = link_revision
        ranch_ids = await list_ranch_ids(self._database)
        # A node that is still starting gets its share of new ranches too.
        addresses = {self._ownership.own_address, *self._peers.connections}
        return place_ranches(placement, ranch_ids, self._cell_ids, addresses)

    async def _write_cells(
        self, placement: Placement, cells: dict[str, CellPlacement], capacities: Capacities
    ) -> bool:
        """Return False if another node has replaced `placement` meanwhile."""
        if cells == placement.cells:
            return True
        version = await replace_placement(
            self._database, placement.version, msgspec.json.encode(cells), capacities.by_address
        )
        if version is None:
            await self.load_placement()
            return False
        self._peers.adopt_placement(Placement(version, cells))
        return True

    def _list_usages(self, reports: dict[str, LoadReport]) -> dict[str, NodeUsage]:
        node_loads, _ = sum_loads(self._peers.placement, self._loads, self._live_addresses)
        return {
            address: NodeUsage(
                report.busy_ratio,
                node_loads[address].webhook_rate,
                sum(counts.webhook_count for counts in report.ranches.values()) / report.duration_s,
                report.had_overload_or_pause,
                report.has_loaded_ranches,
            )
            for address, report in reports.items()
            if address in node_loads
        }

    async def _measure_loads(self, capacities: Capacities) -> None:
        """An overload is detected with a delay, so a report counts once the next is normal too."""
        replies = await self._peers.call_reachable(LOAD_PROCEDURE, None, LoadReport, SILENCE_TIMEOUT_S)
        self._measured_addresses |= replies.keys()
        replies[self._ownership.own_address] = self.build_load_report()
        reports = list(replies.values())
        for report in reports:
            for ranch_id, counts in report.ranches.items():
                load = self._loads.setdefault(ranch_id, Load())
                added_rate = (counts.collar_count - load.collar_count) / _RATE_TIME_CONSTANT_S
                load.webhook_rate = max(0.0, load.webhook_rate + added_rate)
                load.collar_count = counts.collar_count
                load.pending_count = counts.pending_count
        if self._measured_at > self._frozen_until:  # The standbys of a failed node get uneven shares.
            capacities.record_reports(self._list_usages(replies))
        if any(report.had_overload_or_pause for report in reports):
            self._unconfirmed_reports = []
            return
        for report in self._unconfirmed_reports:
            weight = min(report.duration_s / _RATE_TIME_CONSTANT_S, 1.0)
            for ranch_id, counts in report.ranches.items():
                load = self._loads[ranch_id]
                load.webhook_rate += weight * (counts.webhook_count / report.duration_s - load.webhook_rate)
        self._unconfirmed_reports = reports
