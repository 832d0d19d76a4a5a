"""Turns an edit request into drafts: resolves its paddock and time, validates the fence, adds warnings."""

import asyncio
import math
from dataclasses import asdict, replace
from datetime import datetime
from zoneinfo import ZoneInfo

from cuesta.geometry.geojson import parse_fence
from cuesta.geometry.landmarks import Landmark
from cuesta.geometry.transit import build_transit_fence
from cuesta.geometry.warnings import find_warnings
from cuesta.protocol.fence import NO_FENCE, convert_to_degrees
from cuesta.schema.edits import EditRequest, TransitMoveRequest
from cuesta.server.api.problems import ProblemError
from cuesta.storage.collars import collar_states
from cuesta.storage.connection.database import Database
from cuesta.storage.edits import herds
from cuesta.storage.edits.admission import Target
from cuesta.storage.edits.edit_records import EditDraft
from cuesta.storage.errors import NotFoundError
from cuesta.storage.ranches import features, ranch_records

# Allows for clock skew and retries. An earlier time is probably a wrong date, and would move the herd now.
_MAX_ACTIVATION_LAG_S = 300


async def prepare_drafts(
    database: Database, ranch_id: str, request: EditRequest
) -> tuple[Target, list[EditDraft]]:
    """Return the target, and the drafts in activation order: two for a transit move, otherwise one."""
    target = Target(
        herd_id=request.herd_id,
        dev_euis=request.dev_euis,
        expected_version=request.expected_version,
        scheduled_moves=request.scheduled_moves,
    )
    drafts = [await _build_draft(database, ranch_id, request)]
    if isinstance(request, TransitMoveRequest):
        herd = await herds.get_herd(database, ranch_id, request.herd_id)
        drafts.insert(0, await _build_transit_draft(herd, drafts[0]))
        if target.expected_version is None:  # The transit fence is valid only for the fence just read.
            target = replace(target, expected_version=herd.edit_version)
    return target, await _add_warnings(database, ranch_id, request, drafts)


async def _build_draft(database: Database, ranch_id: str, request: EditRequest) -> EditDraft:
    geometry, paddock_name = request.geometry, None
    if request.paddock_id is not None:
        try:
            paddock = await features.get_feature(database, ranch_id, "paddock", request.paddock_id)
        except NotFoundError as error:
            raise ProblemError(422, "invalid_request", str(error)) from None
        geometry, paddock_name = paddock.geometry, paddock.name
    return EditDraft(
        kind="removal" if geometry is None else "fence",
        fence=NO_FENCE if geometry is None else await asyncio.to_thread(parse_fence, geometry),
        submitted_geometry=geometry,
        activate_at=await _resolve_activation(database, ranch_id, request),
        urgent=request.urgent,
        paddock_name=paddock_name,
    )


async def _build_transit_draft(herd: herds.Herd, destination: EditDraft) -> EditDraft:
    if herd.current_edit is None or not herd.current_edit.edit.fence.rings:
        raise ProblemError(
            409, "no_current_fence", f"herd {herd.herd_id!r} has no fence to start a transit from"
        )
    fence = await asyncio.to_thread(build_transit_fence, herd.current_edit.edit.fence, destination.fence)
    return EditDraft(kind="transit", fence=fence, urgent=destination.urgent)


async def _resolve_activation(database: Database, ranch_id: str, request: EditRequest) -> int | None:
    if (activation := request.activate_at or request.activate_at_local) is None:
        return None
    ranch = await ranch_records.get_ranch(database, ranch_id)
    if activation.tzinfo is None:
        activation = _localize_time(activation, ZoneInfo(ranch.time_zone))
    if activation.timestamp() < ranch.now - _MAX_ACTIVATION_LAG_S:
        now = datetime.fromtimestamp(int(ranch.now), activation.tzinfo)
        detail = f"the activation time {activation.isoformat()} has passed: it is now {now.isoformat()}"
        raise ProblemError(422, "activation_in_past", detail)
    return math.ceil(activation.timestamp())


def _localize_time(local_time: datetime, time_zone: ZoneInfo) -> datetime:
    first, second = (local_time.replace(tzinfo=time_zone, fold=fold) for fold in (0, 1))
    if first.utcoffset() != second.utcoffset():
        detail = (
            f"{local_time.isoformat()} is skipped or repeated by a clock change in {time_zone.key}; "
            "choose another time, or give activate_at with an offset"
        )
        raise ProblemError(422, "ambiguous_local_time", detail)
    return first


async def _add_warnings(
    database: Database, ranch_id: str, request: EditRequest, drafts: list[EditDraft]
) -> list[EditDraft]:
    points, records = await asyncio.gather(
        collar_states.list_positions(database, ranch_id, herd_id=request.herd_id, dev_euis=request.dev_euis),
        features.list_features(database, ranch_id, ["hazard", "water_point"]),
    )
    positions = {dev_eui: convert_to_degrees(point) for dev_eui, point in points.items()}
    landmarks = [
        Landmark(record.name, "hazard" if record.kind == "hazard" else "water", record.geometry)
        for record in records
    ]
    checked_drafts = []
    for draft in drafts:
        warnings = await asyncio.to_thread(find_warnings, draft.fence, positions, landmarks)
        for warning in warnings:
            if warning.code == "far_from_herd" and not request.confirm_far_fence:
                raise ProblemError(
                    422, warning.code, f"{warning.message} Saving it requires confirm_far_fence."
                )
        checked_drafts.append(replace(draft, warnings=[asdict(warning) for warning in warnings]))
    return checked_drafts
