"""The import of paddocks, hazards, water points and boundaries."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from typing import Annotated

from fastapi import Query, Request

from cuesta.api.attempts import KeyedAttempt
from cuesta.api.change_views import convert_warnings
from cuesta.api.context import ApiContext, Context
from cuesta.api.imports import approval
from cuesta.api.map_changes import MapRisks, assess_features, save_features
from cuesta.api.problems import ProblemError
from cuesta.api.route_class import FILE_BODY, UploadRoute, create_router
from cuesta.geometry.files.maps.items import Kind, MapFile, MapItem, MapOptions, import_map
from cuesta.geometry.files.maps.matching import match_items
from cuesta.geometry.files.notes import create_note
from cuesta.schema.base import RanchId
from cuesta.schema.features import COLLECTION_PATHS, derive_feature_id
from cuesta.schema.imports import ImportResult, MapImportOptions, parse_numbers
from cuesta.storage.connection.threads import compute_in_transaction
from cuesta.storage.ranches import features
from cuesta.storage.ranches.attempts import claim_request
from cuesta.storage.ranches.features import FeatureRecord

router = create_router("files", route_class=UploadRoute)

_SAVE_TIMEOUT_S = 15  # The transaction includes matching up to 10,000 features.
_SAVED_STATUSES = ("new", "repaired", "changed")


@router.post("/imports/paddocks", openapi_extra=FILE_BODY)
async def import_paddocks(
    context: Context,
    ranch_id: RanchId,
    request: Request,
    attempt: KeyedAttempt,
    options: Annotated[MapImportOptions, Query()],
) -> ImportResult:
    """Preview or save the paddocks, hazards, water points and boundaries of a map."""
    file = await _read_file(await request.body(), options)
    await _add_hazard_notes(context, ranch_id, file.items)
    if options.dry_run:
        saved = await features.list_features(context.database, ranch_id, list(COLLECTION_PATHS))
        result = await asyncio.to_thread(_build_result, file, saved)
        async with context.read_ranch(ranch_id) as ranch:
            return _add_warnings(result, await assess_features(ranch, _list_records(file)))
    async with features.write_features(context.database, ranch_id, _SAVE_TIMEOUT_S) as connection:
        if not await claim_request(connection, attempt):
            return await approval.fetch_result(connection, attempt, ImportResult)
        saved = await features.fetch_features(connection, ranch_id, list(COLLECTION_PATHS))
        result = await compute_in_transaction(connection, _build_result, file, saved)
        approval.check_digest(options, result.digest)
        if options.expected_changes is None:
            _check_approval(file, options)
        result = _add_warnings(
            result, await save_features(context, connection, ranch_id, _list_records(file))
        )
        await approval.record_result(connection, attempt, result)
    return result


def _list_records(file: MapFile) -> list[FeatureRecord]:
    return [
        FeatureRecord(item.id, item.kind, item.name, item.geometry, item.area_ha)
        for item in file.items
        if item.status in _SAVED_STATUSES and item.id and item.kind and item.geometry
    ]


def _add_warnings(result: ImportResult, risks: MapRisks) -> ImportResult:
    return result.model_copy(update={"warnings": convert_warnings(risks.warnings)})


async def _read_file(content: bytes, options: MapImportOptions) -> MapFile:
    choices: dict[Kind | None, str] = {
        "paddock": options.paddocks,
        "hazard": options.hazards,
        "water_point": options.water_points,
        "boundary": options.boundaries,
        "exclusion_zone": options.exclusion_zones,
        None: options.skip,
    }
    kinds: dict[int, Kind | None] = {}
    for kind, numbers in choices.items():
        for number in parse_numbers(numbers):
            if kinds.setdefault(number, kind) != kind:
                raise ProblemError(422, "invalid_request", f"number {number} is given two kinds")
    columns = {} if options.name_column is None else {"name": options.name_column}
    file = await asyncio.to_thread(
        import_map, content, MapOptions(options.filename, columns, kinds, options.default_kind)
    )
    for numbers in choices.values():
        approval.check_numbers(numbers, len(file.items))
    return file


async def _add_hazard_notes(context: ApiContext, ranch_id: str, items: Sequence[MapItem]) -> None:
    """Note each herd's fence that a hazard meets."""
    hazards_by_name = defaultdict(list)
    records = []
    for item in items:
        if item.kind == "hazard" and item.geometry:
            hazards_by_name[item.name].append(item)
            records.append(FeatureRecord("", item.kind, item.name, item.geometry, None))
    async with context.read_ranch(ranch_id) as ranch:
        conflicts = (await assess_features(ranch, records)).conflicts
    for name, herd_id, paddock_name in dict.fromkeys(
        (conflict.hazard_name, conflict.herd_id, conflict.paddock_name) for conflict in conflicts
    ):
        message = f"meets a present or scheduled fence of herd {herd_id!r}" + (
            f", {paddock_name!r}" if paddock_name else ""
        )
        for item in hazards_by_name[name]:
            item.notes.append(create_note("hazard_conflict", message, herd_id=herd_id, name=paddock_name))


def _build_result(file: MapFile, saved: Sequence[FeatureRecord]) -> ImportResult:
    replaced = []
    for kind in COLLECTION_PATHS:
        items = [item for item in file.items if item.kind == kind]
        records = {record.id: record for record in saved if record.kind == kind}
        match_items(items, list(records.values()))
        _assign_ids(items, set(records))
        replaced += [records[item.id].geometry for item in items if item.id and item.status == "changed"]
    item_notes = (f"{item.name}: {note.message}" for item in file.items for note in item.notes)
    values = {
        "features": [item for item in file.items if item.id],
        "other_features": [item for item in file.items if not item.id],
        "notes": [*(note.message for note in file.notes), *item_notes],
        "columns": file.columns,
        "file_notes": file.notes,
        "digest": approval.compute_digest(file.items, replaced),
    }
    return ImportResult.model_validate(values)


def _assign_ids(items: Sequence[MapItem], used_ids: set[str]) -> None:
    for item in items:
        if item.id is None:
            item.id = derive_feature_id(item.name, used_ids)
            used_ids.add(item.id)


def _check_approval(file: MapFile, options: MapImportOptions) -> None:
    items = file.items
    for note in file.notes:
        if note.code == "missing_wal":
            raise approval.create_approval_error(409, "approval_required", note.message)
    for item in items:
        if item.status == "unusable":
            raise approval.create_unusable_error(item.source, item.notes[0])
    if not any(item.id for item in items):
        detail = f"the file has nothing to import; {items[0].source}: {items[0].notes[0].message}"
        raise ProblemError(422, "no_paddocks", detail)
    for item in items:
        if item.simplification and not options.approve_simplification:
            detail = f"the proposal for {item.name!r} loses {item.simplification.lost_area_ha:.2f} ha"
            raise approval.create_approval_error(422, "simplification_required", detail)
        if item.status == "changed" and not options.replace:
            detail = f"{item.name!r} replaces a different saved feature of that name"
            raise approval.create_approval_error(409, "feature_exists", detail)
