"""Routes for paddocks, hazards, water points and boundaries."""

import asyncio
from collections.abc import Sequence
from typing import NamedTuple

from fastapi import APIRouter, Response

from cuesta.api.attempts import KeyedAttempt
from cuesta.api.context import ApiContext, Context
from cuesta.api.map_changes import MapRisks, assess_features, save_features
from cuesta.api.operations import DryRun, select_deletion_body
from cuesta.api.paging import Cursor, Limit, build_page
from cuesta.api.route_class import RANCH_PATH, create_router
from cuesta.geometry.coordinates import split_geometry
from cuesta.geometry.geojson import format_fence, measure_area_ha, parse_fence
from cuesta.geometry.landmarks import parse_landmark_geometry
from cuesta.schema.base import DEFAULT_PAGE_SIZE, Page, RanchId, ResourceId
from cuesta.schema.features import COLLECTION_PATHS, Feature, FeatureKind, FeatureRequest, SavedFeature
from cuesta.schema.warnings import AssessedResult
from cuesta.storage.ranches import features
from cuesta.storage.ranches.attempts import Attempt, claim_request
from cuesta.storage.ranches.features import FeatureKey, FeatureRecord
from cuesta.storage.releases.hazards import list_release_hazards, protect_release_hazard


def create_feature_router(kind: FeatureKind) -> APIRouter:
    router = create_router("map", f"{RANCH_PATH}/{COLLECTION_PATHS[kind]}")

    @router.get("", name=f"list_{COLLECTION_PATHS[kind].replace('-', '_')}")
    async def list_features(
        context: Context, ranch_id: RanchId, cursor: Cursor = None, limit: Limit = DEFAULT_PAGE_SIZE
    ) -> Page[Feature]:
        records = await features.list_features(context.database, ranch_id, [kind], cursor or "", limit + 1)
        items = [Feature.model_validate(record) for record in records]
        if kind == "hazard":
            items += (area for area in await _list_areas(context, ranch_id) if area.id > (cursor or ""))
        return build_page(sorted(items, key=lambda item: item.id), limit, lambda item: item.id)

    @router.get("/{feature_id}", name=f"get_{kind}")
    async def get_feature(context: Context, ranch_id: RanchId, feature_id: ResourceId) -> Feature:
        areas = await _list_areas(context, ranch_id) if kind == "hazard" else []
        if area := next((area for area in areas if area.id == feature_id), None):
            return area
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
        dry_run: DryRun = False,
    ) -> SavedFeature:
        """Create or replace the feature. No collar's fence changes."""
        await protect_release_hazard(context.database, feature_id)
        record = await asyncio.to_thread(_build_record, kind, feature_id, request)
        change = _FeatureChange([record], expected_revision=request.expected_revision)
        risks = await _change_feature(context, ranch_id, change, attempt, dry_run)
        values = {"warnings": risks.warnings, "conflicting_moves": risks.conflicts}
        return SavedFeature.model_validate(dict(Feature.model_validate(record)) | values)

    @router.delete(
        "/{feature_id}",
        name=f"delete_{kind}",
        status_code=204,
        response_model=None,
        responses={200: {"model": AssessedResult}},
    )
    async def delete_feature(
        context: Context,
        ranch_id: RanchId,
        feature_id: ResourceId,
        attempt: KeyedAttempt,
        response: Response,
        dry_run: DryRun = False,
    ) -> AssessedResult | None:
        """Delete the feature if it exists. No collar's fence changes."""
        await protect_release_hazard(context.database, feature_id)
        change = _FeatureChange(deleted_keys=[FeatureKey(kind, feature_id)])
        risks = await _change_feature(context, ranch_id, change, attempt, dry_run)
        return select_deletion_body(response, AssessedResult.model_validate(risks._asdict()), dry_run)

    return router


async def _list_areas(context: ApiContext, ranch_id: str) -> list[Feature]:
    return [
        Feature.model_validate(record).model_copy(update={"release_id": release_id})
        for record, release_id in await list_release_hazards(context.database, ranch_id)
    ]


class _FeatureChange(NamedTuple):
    records: Sequence[FeatureRecord] = ()
    deleted_keys: Sequence[FeatureKey] = ()
    expected_revision: str | None = None


async def _change_feature(
    context: ApiContext, ranch_id: str, change: _FeatureChange, attempt: Attempt | None, is_dry_run: bool
) -> MapRisks:
    async with features.write_features(context.database, ranch_id) as connection:
        is_repeated = not is_dry_run and not await claim_request(connection, attempt)
        if change.expected_revision and not is_repeated:
            await features.check_revision(connection, ranch_id, change.records[0], change.expected_revision)
        if not (is_dry_run or is_repeated):
            return await save_features(context, connection, ranch_id, change.records, change.deleted_keys)
    async with context.read_ranch(ranch_id) as ranch:
        return await assess_features(ranch, change.records, change.deleted_keys)


def _build_record(kind: FeatureKind, feature_id: str, request: FeatureRequest) -> FeatureRecord:
    if kind == "boundary":
        split_geometry(request.geometry, ["Polygon"])
    if kind != "paddock":
        return FeatureRecord(feature_id, kind, request.name, parse_landmark_geometry(request.geometry), None)
    fence = parse_fence(request.geometry)
    geometry = format_fence(fence)
    assert geometry is not None
    return FeatureRecord(feature_id, kind, request.name, geometry, measure_area_ha(fence))
