"""Turns requests into drafts: resolves paddocks and times, validates fences, adds warnings."""

import asyncio
import math
from collections.abc import Mapping, Sequence
from dataclasses import asdict, dataclass, field, replace
from datetime import UTC, datetime
from typing import Any
from zoneinfo import ZoneInfo

from cuesta.api.context import ApiContext
from cuesta.api.local_times import is_clock_change, localize_time
from cuesta.api.problems import ProblemError
from cuesta.domain.state import EditDraft
from cuesta.domain.transits import TransitBasis, choose_transit_start, get_transit_origin
from cuesta.geometry.geojson import parse_fence
from cuesta.geometry.hazards import HazardIndex
from cuesta.geometry.landmarks import Landmark
from cuesta.geometry.projection import Position
from cuesta.geometry.strips import is_strip_of, parse_strip_name
from cuesta.geometry.transit import build_transit_fence, check_transit_hazards
from cuesta.geometry.warnings import find_warnings
from cuesta.protocol.fence import NO_FENCE, Fence, convert_to_degrees
from cuesta.schema.edits import EditRequest, TransitMoveRequest
from cuesta.schema.herds import PlanMove, PlanRequest
from cuesta.storage.collars.ear_tags import resolve_collars
from cuesta.storage.operations.draft_inputs import fetch_draft_inputs
from cuesta.storage.operations.editing import Target
from cuesta.storage.plans.edit_records import Edit, fetch_edit, fetch_edits
from cuesta.storage.plans.loading import load_plans
from cuesta.storage.ranches.features import FeatureRecord
from cuesta.time_zones import load_time_zone

# This allows for clock skew and retries. An earlier time is probably a wrong date, and would move the herd
# now.
_MAX_ACTIVATION_LAG_S = 300
_DRAWING_CODES = ("no_water", "acute_corner", "narrow_corridor")
# These warnings of a draft stay on its move.
LASTING_DRAFT_CODES = (*_DRAWING_CODES, "clock_change")


@dataclass(frozen=True)
class Drafter:
    """What drafts depend on. Its methods are run in a worker thread."""

    now: float
    time_zone: ZoneInfo
    positions: Mapping[str, Position]
    water_points: Sequence[Landmark]
    hazards: HazardIndex
    paddocks: Mapping[str, FeatureRecord]
    accepts_far_fence: bool
    herd_key: str = ""  # The pending moves of this herd have already been checked.
    _warning_cache: dict[Fence, list[dict[str, Any]]] = field(default_factory=dict)

    def resolve_time(self, time: datetime | None) -> int | None:
        if time is None:
            return None
        time = localize_time(time, self.time_zone)
        if time.timestamp() < self.now - _MAX_ACTIVATION_LAG_S:
            now = datetime.fromtimestamp(int(self.now), time.tzinfo)
            detail = f"the activation time {time.isoformat()} has passed: it is now {now.isoformat()}"
            raise ProblemError(422, "activation_in_past", detail)
        return math.ceil(time.timestamp())

    def build_draft(self, request: EditRequest | PlanMove, source: Edit | None = None) -> EditDraft:
        geometry, paddock_name = request.geometry, request.paddock_name
        if request.paddock_id is not None:
            if (paddock := self.paddocks.get(request.paddock_id)) is None:
                raise ProblemError(422, "invalid_request", f"paddock {request.paddock_id!r} does not exist")
            geometry, paddock_name = paddock.geometry, paddock.name
        fence = NO_FENCE if geometry is None else parse_fence(geometry)
        if source and request.paddock_id is None and "geometry" not in request.model_fields_set:
            fence = source.fence
        if source and source.fence == fence and "paddock_name" not in request.model_fields_set:
            paddock_name = paddock_name or source.paddock_name
        paddock_id = request.paddock_id
        if source and source.fence == fence:
            paddock_id = paddock_id or source.paddock_id
        draft = EditDraft(
            kind="fence" if fence.rings else "removal",
            fence=fence,
            submitted_geometry=geometry,
            activate_at=self.resolve_time(request.activate_at or request.activate_at_local),
            urgent=request.urgent,
            handover=request.handover,
            paddock_name=paddock_name,
            paddock_id=paddock_id or self._find_paddock_id(fence, paddock_name),
        )
        if source and source.fence == fence and (source.activate_at or 0) > self.now:
            given = request.model_fields_set
            draft = replace(draft, **{name: getattr(source, name) for name in {"urgent", "handover"} - given})
            if source.herd_key == self.herd_key:  # The move is kept or rescheduled.
                return replace(
                    draft,
                    warnings=[warning for warning in source.warnings if warning["code"] in _DRAWING_CODES],
                )
        return self.add_warnings(draft)

    def _find_paddock_id(self, fence: Fence, name: str | None) -> str | None:
        """Return the paddock of which a fence that was given as a geometry is a copy or a strip."""
        for paddock in self.paddocks.values() if fence.rings else ():
            if paddock.name == name and parse_fence(paddock.geometry) == fence:
                return paddock.id
            if paddock.name == parse_strip_name(name) and is_strip_of(fence, parse_fence(paddock.geometry)):
                return paddock.id
        return None

    def build_plan_draft(self, move: PlanMove, source: Edit | None) -> EditDraft:
        """Accept a local time that a clock change skips or repeats, which one day of a rotation can have."""
        local_time = move.activate_at_local
        if local_time is None or not is_clock_change(local_time, self.time_zone):
            return self.build_draft(move, source)
        # With the offset from before the change, a daily move comes 24 hours after the previous one.
        time = local_time.replace(tzinfo=self.time_zone).astimezone(UTC).astimezone(self.time_zone)
        draft = self.build_draft(move.model_copy(update={"activate_at": time}), source)
        message = f"A clock change skips or repeats {local_time:%H:%M}, so this move is at {time:%H:%M %Z}."
        return replace(draft, warnings=[*draft.warnings, {"code": "clock_change", "message": message}])

    def add_warnings(self, draft: EditDraft) -> EditDraft:
        if draft.fence not in self._warning_cache:
            found = find_warnings(draft.fence, self.positions, self.water_points)
            self._warning_cache[draft.fence] = [asdict(warning) for warning in found]
        warnings = self._warning_cache[draft.fence]
        for each in warnings:
            if each["code"] == "far_from_herd" and not self.accepts_far_fence:
                detail = f"{each['message']} Saving it requires confirm_far_fence."
                raise ProblemError(422, "far_from_herd", detail, parameters=each["parameters"])
        return replace(draft, warnings=warnings)


async def prepare_edit(context: ApiContext, ranch_id: str, request: EditRequest) -> tuple[Target, EditDraft]:
    drafter = await _load_drafter(context, ranch_id, request, [request], request.herd_id, request.dev_euis)
    ends_at = drafter.resolve_time(request.until or request.until_local)
    return replace(_build_target(request), ends_at=ends_at), await asyncio.to_thread(
        drafter.build_draft, request
    )


async def prepare_transit_move(
    context: ApiContext, ranch_id: str, request: TransitMoveRequest
) -> tuple[Target, list[EditDraft], TransitBasis]:
    """Return the target, the transit fence and the destination, and their basis."""
    drafter = await _load_drafter(context, ranch_id, request, [request], request.herd_id)
    async with context.read_ranch(ranch_id) as ranch:
        herd = (await load_plans(ranch, [request.herd_id], with_collars=False)).get_herd(request.herd_id)
        ends_at = drafter.resolve_time(request.activate_at or request.activate_at_local) or 0
        starts_at = drafter.resolve_time(request.transit_start_at or request.transit_start_at_local)
        starts_at = starts_at or choose_transit_start(herd.moves, drafter.now, ends_at)
        origin_move = get_transit_origin(herd.moves, drafter.now, starts_at or 0)
        origin = (await fetch_edit(ranch, origin_move.edit_id)).fence
        replaced = await fetch_edits(
            ranch, [move.edit_id for move in herd.moves if move.starts_at == ends_at]
        )

    def build_drafts() -> list[EditDraft]:
        destination = drafter.build_draft(request)
        for edit in replaced.values():  # Its paddock can have been redrawn or renamed since.
            if edit.fence == destination.fence and destination.paddock_id is None:
                destination = replace(destination, paddock_id=edit.paddock_id)
        fence = build_transit_fence(origin, destination.fence)
        if not request.confirm_hazard_crossing:
            check_transit_hazards(fence, [origin, destination.fence], drafter.hazards)
        transit = EditDraft(kind="transit", fence=fence, activate_at=starts_at, urgent=request.urgent)
        return [drafter.add_warnings(transit), destination]

    basis = TransitBasis(herd.version, origin_move.fence_digest)
    return _build_target(request), await asyncio.to_thread(build_drafts), basis


async def prepare_plan(
    context: ApiContext, ranch_id: str, herd_id: str, request: PlanRequest
) -> list[EditDraft]:
    drafter = await _load_drafter(context, ranch_id, request, request.moves, herd_id)
    sources = {}
    if edit_ids := [move.id for move in request.moves if move.id]:
        async with context.read_ranch(ranch_id) as ranch:
            if sources := await fetch_edits(ranch, edit_ids):
                plans = await load_plans(ranch, [herd_id], with_collars=False)
                drafter = replace(drafter, herd_key=plans.get_herd(herd_id).key)

    def build_draft(move: PlanMove) -> EditDraft:
        if move.id is not None and move.id not in sources:
            raise ProblemError(422, "invalid_request", f"ranch {ranch_id!r} has no edit {move.id!r}")
        return drafter.build_plan_draft(move, sources.get(move.id or ""))

    return await asyncio.to_thread(lambda: [build_draft(move) for move in request.moves])


def _build_target(request: EditRequest) -> Target:
    return Target(
        herd_id=request.herd_id,
        dev_euis=request.dev_euis,
        expected_version=request.expected_version,
        scheduled_moves=request.scheduled_moves,
        ends_pens=request.individual_fences == "replace",
    )


async def _load_drafter(
    context: ApiContext,
    ranch_id: str,
    request: EditRequest | PlanRequest,
    moves: Sequence[EditRequest | PlanMove],
    herd_id: str | None,
    collar_names: Sequence[str] | None = None,
) -> Drafter:
    dev_euis = None
    if collar_names:
        async with context.read_ranch(ranch_id) as ranch:
            dev_euis = await resolve_collars(ranch, collar_names)
    paddock_ids = [move.paddock_id for move in moves if move.paddock_id]
    names = [
        name for move in moves for name in (move.paddock_name, parse_strip_name(move.paddock_name)) if name
    ]
    inputs = await fetch_draft_inputs(context.database, ranch_id, herd_id, dev_euis, paddock_ids, names)
    records = inputs.features
    return Drafter(
        now=max(inputs.plan_time, context.clock.get_time(ranch_id)),
        time_zone=load_time_zone(inputs.time_zone),
        positions={dev_eui: convert_to_degrees(point) for dev_eui, point in inputs.positions.items()},
        water_points=[
            Landmark(record.name, record.geometry) for record in records if record.kind == "water_point"
        ],
        hazards=inputs.ranch_map.hazards,
        paddocks={record.id: record for record in records if record.kind == "paddock"},
        accepts_far_fence=request.confirm_far_fence,
    )
