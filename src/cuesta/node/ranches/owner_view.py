"""Implements the API's `LiveView` by asking each ranch's owner."""

import asyncio
from collections.abc import Callable, Sequence

from msgspec import Struct

from cuesta.api.live_view import (
    LIVE_VIEW_TIMEOUT_S,
    PREDICTION_TIMEOUT_S,
    SURVEY_TIMEOUT_S,
    NodeView,
    Proposal,
    RanchView,
)
from cuesta.domain.clock import Clock
from cuesta.forecast.processes import list_usable_cpus
from cuesta.node.membership.ownership import Ownership
from cuesta.node.ranches.registry import Ranches
from cuesta.protocol.fence import Assignment, Fence
from cuesta.reconciler.estimates.model import Estimate
from cuesta.reconciler.links.survey import RanchSurvey
from cuesta.reconciler.trace import DeliveryTrace
from cuesta.service.connections.messages import NodeStatus
from cuesta.service.connections.outbound import CallError
from cuesta.service.membership.peers import Peers
from cuesta.service.runtime.loop_monitor import LoopMonitor

RANCH_VIEW_PROCEDURE = "build_ranch_view"
SURVEY_PROCEDURE = "build_survey"
CPUS_PROCEDURE = "list_usable_cpus"
PREDICTION_PROCEDURE = "predict_cell"


class RanchQuery(Struct, frozen=True):
    ranch_id: str
    min_version: int  # The owner loads this version before it answers.
    versions: list[int]  # The owner estimates these versions.
    proposal: Proposal | None = None  # The proposal's estimate is returned as that of version 0.
    traced_dev_eui: str | None = None
    with_completion: bool = False


class OwnerView:
    def __init__(
        self,
        ownership: Ownership,
        ranches: Ranches,
        peers: Peers,
        get_own_status: Callable[[], NodeStatus],
        loop_monitor: LoopMonitor,
        clock: Clock,
    ) -> None:
        self._clock = clock
        self._loop_monitor = loop_monitor
        self._ownership = ownership
        self._ranches = ranches
        self._peers = peers
        self._get_own_status = get_own_status

    async def get_ranch(
        self, ranch_id: str, versions: Sequence[int] = (), with_completion: bool = False
    ) -> RanchView | None:
        return await self._ask_owner(
            RanchQuery(ranch_id, max(versions, default=0), list(versions), with_completion=with_completion)
        )

    async def estimate_proposal(self, ranch_id: str, proposal: Proposal) -> Estimate | None:
        view = await self._ask_owner(RanchQuery(ranch_id, 0, [], proposal))
        return view.estimates[0] if view else None

    async def wait_for_version(self, ranch_id: str, version: int) -> None:
        # In an overload, the wait would time out. The change notification starts the load in any case.
        if not self._loop_monitor.is_overloaded:
            await self._ask_owner(RanchQuery(ranch_id, version, []))

    async def get_trace(self, ranch_id: str, dev_eui: str) -> DeliveryTrace | None:
        view = await self._ask_owner(RanchQuery(ranch_id, 0, [], traced_dev_eui=dev_eui))
        return view.trace if view else None

    async def get_survey(self, ranch_id: str) -> RanchSurvey | None:
        if (owner := self._find_remote_owner(ranch_id)) is None:
            return self.build_survey(ranch_id)
        try:
            return await self._peers.call(owner, SURVEY_PROCEDURE, ranch_id, RanchSurvey, SURVEY_TIMEOUT_S)
        except CallError:
            return None

    def build_survey(self, ranch_id: str) -> RanchSurvey:
        return self._ranches.activate(ranch_id).reconciler.build_survey(self._clock.get_time(ranch_id))

    def _find_remote_owner(self, ranch_id: str) -> str | None:
        owner = self._ownership.add_ranch(ranch_id)  # A new ranch is not in the placement yet.
        return None if owner == self._ownership.own_address else owner

    async def _ask_owner(self, query: RanchQuery) -> RanchView | None:
        if (owner := self._find_remote_owner(query.ranch_id)) is None:
            return await self.build_ranch_view(query)
        try:
            return await self._peers.call(owner, RANCH_VIEW_PROCEDURE, query, RanchView, LIVE_VIEW_TIMEOUT_S)
        except CallError:
            return None

    async def count_other_cpus(self) -> dict[str, int]:
        cpus_by_address = await self._peers.call_reachable(CPUS_PROCEDURE, None, list[str], SURVEY_TIMEOUT_S)
        counted_cpus = set(list_usable_cpus())
        counts = {}
        for address, cpus in sorted(cpus_by_address.items()):
            counts[address] = len(set(cpus) - counted_cpus)
            counted_cpus.update(cpus)
        return counts

    async def predict_cell(self, address: str, cell: bytes) -> bytes | None:
        try:
            return await self._peers.call(address, PREDICTION_PROCEDURE, cell, bytes, PREDICTION_TIMEOUT_S)
        except CallError:
            return None

    async def get_nodes(self) -> list[NodeView]:
        statuses = {**self._peers.get_statuses(), self._ownership.own_address: self._get_own_status()}
        return [
            NodeView(address, status.is_serving, status.ranch_count, status.collar_count)
            if status
            else NodeView(address, False, 0, 0)
            for address, status in sorted(statuses.items())
        ]

    async def build_ranch_view(self, query: RanchQuery) -> RanchView | None:
        """Answer from this node's memory, or return None if the ranch cannot be loaded in time."""
        ranch = self._ranches.activate(query.ranch_id)
        if ranch.is_stale or query.min_version > ranch.loaded_version:
            try:
                await asyncio.wait_for(
                    self._ranches.load_version(ranch, query.min_version), LIVE_VIEW_TIMEOUT_S
                )
            except TimeoutError:
                return None
            if ranch.revision is None:
                return None
        reconciler = ranch.reconciler
        now = self._clock.get_time(query.ranch_id)
        if query.traced_dev_eui:
            return RanchView(
                self._ownership.own_address, now, {}, [], trace=reconciler.build_trace(query.traced_dev_eui)
            )
        if self._loop_monitor.is_overloaded and (query.versions or query.proposal):
            return None  # An estimate costs as much as dozens of webhooks.
        estimates = {
            version: reconciler.estimator.estimate_version(version, now) for version in query.versions
        }
        if proposal := query.proposal:
            fence = Fence.from_bytes(proposal.fence)
            assignment = Assignment(proposal.version, fence, proposal.activate_at, proposal.urgent, now)
            estimates[0] = reconciler.estimate_proposal(
                assignment, proposal.sample_dev_euis, proposal.collar_count
            )
        return RanchView(
            owner=self._ownership.own_address,
            time=now,
            estimates=estimates,
            gateway_loads=[] if query.min_version else reconciler.get_gateway_loads(now),
            completion_time=reconciler.estimate_last_completion(now) if query.with_completion else None,
            moved_collar_count=reconciler.count_moved_collars() if ranch.previous_network else None,
            wrong_region_collar_count=len(reconciler.wrong_region_dev_euis),
        )
