"""Routes for paddocks, hazards and water points."""

import asyncio

from fastapi import APIRouter

from cuesta.geometry.geojson import format_fence, measure_area_ha, parse_fence
from cuesta.geometry.landmarks import parse_landmark_geometry
from cuesta.schema.base import DEFAULT_PAGE_SIZE, Page, RanchId, ResourceId
from cuesta.schema.features import COLLECTION_PATHS, Feature, FeatureKind, FeatureRequest, SavedFeature
from cuesta.server.api.attempts import KeyedAttempt
from cuesta.server.api.context import Context
from cuesta.server.api.hazards import find_hazard_conflicts
from cuesta.server.api.paging import Cursor, Limit, build_page
from cuesta.server.api.route_class import RANCH_PATH, create_router
from cuesta.storage.ranches import features
from cuesta.storage.ranches.features import FeatureRecord


def create_feature_router(kind: FeatureKind) -> APIRouter:
    router = create_router("map", f"{RANCH_PATH}/{COLLECTION_PATHS[kind]}")

    @router.get("", name=f"list_{kind}s")
    async def list_features(
        context: Context, ranch_id: RanchId, cursor: Cursor = None, limit: Limit = DEFAULT_PAGE_SIZE
    ) -> Page[Feature]:
        records = await features.list_features(context.database, ranch_id, [kind], cursor or "", limit + 1)
        return build_page([Feature.model_validate(record) for record in records], limit, lambda item: item.id)

    @router.get("/{feature_id}", name=f"get_{kind}")
    async def get_feature(context: Context, ranch_id: RanchId, feature_id: ResourceId) -> Feature:
        return Feature.model_validate(
            await features.get_feature(context.database, ranch_id, kind, feature_id)
        )

    @router.put("/{feature_id}", name=f"put_{kind}")
    async def put_feature(
        context: Context,
        ranch_id: RanchId,
        feature_id: ResourceId,
        request: FeatureRequest,
        attempt: KeyedAttempt,
    ) -> SavedFeature:
        """Create or replace the feature. No collar's fence changes."""
        record = await asyncio.to_thread(_build_record, kind, feature_id, request)
        conflicts, events = await find_hazard_conflicts(context, ranch_id, [record])
        await features.save_feature(
            context.database, ranch_id, record, attempt, request.expected_revision, events
        )
        return SavedFeature(**dict(Feature.model_validate(record)), conflicting_moves=conflicts)

    @router.delete("/{feature_id}", name=f"delete_{kind}", status_code=204)
    async def delete_feature(
        context: Context, ranch_id: RanchId, feature_id: ResourceId, attempt: KeyedAttempt
    ) -> None:
        await features.delete_feature(context.database, ranch_id, kind, feature_id, attempt)

    return router


def _build_record(kind: FeatureKind, feature_id: str, request: FeatureRequest) -> FeatureRecord:
    if kind != "paddock":
        return FeatureRecord(feature_id, kind, request.name, parse_landmark_geometry(request.geometry), None)
    fence = parse_fence(request.geometry)
    geometry = format_fence(fence)
    assert geometry is not None
    return FeatureRecord(feature_id, kind, request.name, geometry, measure_area_ha(fence))
