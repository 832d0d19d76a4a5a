"""Routes that import a file, all of it or nothing. The request body is the file."""

import asyncio
from collections.abc import Iterator
from typing import Annotated

from fastapi import Query, Request
from shapely.geometry import shape

from cuesta.geometry.files import paddocks
from cuesta.geometry.files.collars import parse_collar_csv
from cuesta.protocol.fence import MAX_CORNERS
from cuesta.schema.base import (
    Name,
    RanchId,
    ResourceId,
)
from cuesta.schema.collars import CollarRegistration, RegistrationResult
from cuesta.schema.features import FeatureRequest, ImportedFeature, ImportResult, derive_feature_id
from cuesta.server.api.collars import save_registrations
from cuesta.server.api.context import ApiContext, Context
from cuesta.server.api.problems import ProblemError, validate_input
from cuesta.server.api.route_class import FILE_BODY, RequestId, UploadRoute, create_router
from cuesta.storage.ranches import features
from cuesta.storage.ranches.features import FeatureRecord

router = create_router("files", route_class=UploadRoute)


# Bounds the uploads that wait in memory for a parser process.
_QUEUE_TIMEOUT_S = 5


@router.post("/imports/collars", openapi_extra=FILE_BODY)
async def import_collars(
    context: Context,
    ranch_id: RanchId,
    request: Request,
    request_id: RequestId,
    herd_id: Annotated[ResourceId | None, Query(description="The herd of rows that name none.")] = None,
) -> RegistrationResult:
    """Register the collars of a CSV file."""
    entries = _read_collars(await request.body(), herd_id)
    return await save_registrations(context.database, ranch_id, entries, request_id)


@router.post("/imports/paddocks", openapi_extra=FILE_BODY)
async def import_paddocks(
    context: Context,
    ranch_id: RanchId,
    request: Request,
    request_id: RequestId,
    filename: Annotated[Name, Query(description="Its extension selects the format.")],
    dry_run: bool = False,
    approve_simplification: Annotated[bool, Query(description="Accept what the dry run proposes.")] = False,
    replace: Annotated[bool, Query(description="Overwrite different paddocks of the same name.")] = False,
) -> ImportResult:
    """Save the paddocks of a KML, KMZ, GeoJSON, zipped shapefile, GPX or CSV file."""
    existing = await features.list_features(context.database, ranch_id, ["paddock"])
    parsed = await _parse_paddocks(context, await request.body(), filename)
    result = await asyncio.to_thread(_merge_paddocks, parsed, existing)
    imported = result.features
    if not dry_run:
        if not approve_simplification:
            _refuse_simplification(imported)
        records = [
            FeatureRecord(each.id, each.kind, each.name, each.geometry, each.area_ha) for each in imported
        ]
        await features.save_features(
            context.database, ranch_id, records, replace=replace, request_id=request_id
        )
    return result


def _read_collars(content: bytes, default_herd_id: str | None) -> Iterator[CollarRegistration]:
    for row in parse_collar_csv(content, default_herd_id):
        yield validate_input(CollarRegistration, row, f"line {row.line_number}")


async def _parse_paddocks(context: ApiContext, content: bytes, filename: str) -> paddocks.PaddockImport:
    try:
        async with asyncio.timeout(_QUEUE_TIMEOUT_S):
            await context.import_semaphore.acquire()
    except TimeoutError:
        headers = {"Retry-After": str(_QUEUE_TIMEOUT_S)}
        raise ProblemError(429, "too_many_imports", "the node is busy with other imports", headers) from None
    try:
        return await asyncio.to_thread(paddocks.import_paddocks, content, filename)
    finally:
        context.import_semaphore.release()


def _merge_paddocks(parsed: paddocks.PaddockImport, existing: list[FeatureRecord]) -> ImportResult:
    """Match the file's paddocks with the saved ones by name."""
    saved_by_name = {paddock.name: paddock for paddock in existing}
    imported, notes = [], list(parsed.skipped)
    for paddock in parsed.paddocks:
        name = validate_input(FeatureRequest, paddock, paddock.source).name
        geometry = paddock.geometry
        notes += [f"{name}: {note}" for note in paddock.notes]
        if saved := saved_by_name.get(name):
            # Winding and the first corner may differ, as they do in an export.
            if shape(saved.geometry).normalize() == shape(geometry).normalize():
                geometry = saved.geometry
            else:
                notes.append(f"{name}: differs from the saved paddock of that name, which it replaces")
        values = {
            "id": saved.id if saved else derive_feature_id(name),
            "kind": "paddock",
            "name": name,
            "geometry": geometry,
            "area_ha": paddock.area_ha,
            "simplification": paddock.simplification,
        }
        imported.append(ImportedFeature.model_validate(values))
    return ImportResult(features=imported, notes=notes)


def _refuse_simplification(imported: list[ImportedFeature]) -> None:
    for paddock in imported:
        if simplification := paddock.simplification:
            detail = (
                f"paddock {paddock.name!r} has {simplification.original_corner_count} corners; "
                f"reducing it to {MAX_CORNERS} loses {simplification.lost_area_ha:.2f} ha, "
                "and requires approve_simplification"
            )
            raise ProblemError(422, "simplification_required", detail)
