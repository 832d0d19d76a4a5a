"""The import of collar lists, into one ranch or several."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from typing import Annotated

from fastapi import Query, Request
from pydantic import ValidationError

from cuesta.domain.regrouping import Regrouping
from cuesta.geometry.files.collars.items import CollarFile, CollarRow, import_collar_list
from cuesta.geometry.files.collars.matching import RegisteredCollar, match_rows
from cuesta.geometry.files.collars.ranches import assign_ranches
from cuesta.geometry.files.notes import LEFT_OUT, create_note
from cuesta.geometry.files.tables.rows import format_location
from cuesta.schema.base import (
    Name,
    RanchId,
    ResourceId,
    ResponseModel,
    convert_validation_errors,
    summarize_errors,
)
from cuesta.schema.imports import (
    CollarImportOptions,
    CollarImportResult,
    parse_numbers,
)
from cuesta.schema.people import Identity
from cuesta.server.api.access import Caller
from cuesta.server.api.context import ApiContext, Context
from cuesta.server.api.imports import approval
from cuesta.server.api.route_class import FILE_BODY, RANCH_PATH, RequestId, UploadRoute, create_router
from cuesta.storage.collars import imports, registration
from cuesta.storage.connection.database import TIMEOUT_S, Connection
from cuesta.storage.plans.submissions import Submission
from cuesta.storage.ranches.applied_requests import claim_request
from cuesta.storage.ranches.ranch_records import RanchNotFoundError
from cuesta.storage.ranches.transactions import lock_ranch

router = create_router("files", "", UploadRoute)


class _RowValues(ResponseModel):
    ranch_id: RanchId
    herd_id: ResourceId | None
    animal_id: Name | None


@router.post(f"{RANCH_PATH}/imports/collars", openapi_extra=FILE_BODY)
async def import_collars(
    context: Context,
    caller: Caller,
    ranch_id: RanchId,
    request: Request,
    request_id: RequestId,
    options: Annotated[CollarImportOptions, Query()],
) -> CollarImportResult:
    """Preview or save a list of collars, or of ear tags and herds."""
    return await _import_file(context, caller, await request.body(), request_id, options, ranch_id)


async def _import_file(
    context: ApiContext,
    caller: Identity,
    content: bytes,
    request_id: bytes | None,
    options: CollarImportOptions,
    default_ranch_id: str | None,
) -> CollarImportResult:
    ranch_names = await imports.list_ranch_names(context.database, caller.ranch_id)
    if default_ranch_id and default_ranch_id not in ranch_names:
        raise RanchNotFoundError(default_ranch_id)
    file = await asyncio.to_thread(_read_file, content, options)
    await asyncio.to_thread(assign_ranches, file.rows, ranch_names, default_ranch_id)
    rows_by_ranch = await asyncio.to_thread(_group_valid_rows, file.rows)
    timeout_s = TIMEOUT_S + len(file.rows) * registration.TIMEOUT_PER_COLLAR_S
    async with context.database.write(timeout_s, lock_key=default_ranch_id) as connection:
        ranches = [
            await lock_ranch(connection, ranch_id, context.clock.get_time(ranch_id))
            for ranch_id in sorted(rows_by_ranch)
        ]
        await _match_file(connection, file, list(rows_by_ranch), options)
        result = await asyncio.to_thread(_build_result, file)
        if not options.dry_run and await claim_request(connection, request_id):
            approval.check_digest(options, result.digest)
            if options.expected_changes is None:
                _check_approval(file)
            for ranch in ranches:
                records = _list_registrations(rows_by_ranch[ranch.ranch_id])
                await registration.register_collars(ranch, Submission(caller.name), records, Regrouping())
    return result


def _read_file(content: bytes, options: CollarImportOptions) -> CollarFile:
    columns = {
        "dev_eui": options.dev_eui_column,
        "herd_id": options.herd_column,
        "animal_id": options.ear_tag_column,
        "key": options.key_column,
        "ranch_id": options.ranch_column,
    }
    file = import_collar_list(content, {field: name for field, name in columns.items() if name is not None})
    approval.check_numbers(options.skip, len(file.rows))
    for number in parse_numbers(options.skip):
        file.rows[number - 1].leave_out("skipped", LEFT_OUT)
    return file


def _group_valid_rows(rows: Sequence[CollarRow]) -> dict[str, list[CollarRow]]:
    rows_by_ranch = defaultdict(list)
    for row in rows:
        try:
            if not row.is_left_out:
                rows_by_ranch[_RowValues.model_validate(row).ranch_id].append(row)
        except ValidationError as error:
            message = summarize_errors(convert_validation_errors(error.errors()))
            row.leave_out("unusable", create_note("invalid_request", message))
    return rows_by_ranch


async def _match_file(
    connection: Connection, file: CollarFile, ranch_ids: Sequence[str], options: CollarImportOptions
) -> None:
    dev_euis = [row.dev_eui for row in file.rows if row.dev_eui]
    records = await imports.fetch_registered_collars(connection, ranch_ids, dev_euis)
    herds = await imports.fetch_herd_ids(connection, ranch_ids)
    await asyncio.to_thread(
        match_rows,
        file.rows,
        list(map(RegisteredCollar._make, records)),
        herds,
        default_herd_id=options.herd_id,
        reactivate=options.reactivate,
    )


def _list_registrations(rows: Sequence[CollarRow]) -> list[registration.Registration]:
    return [
        registration.Registration(row.dev_eui, row.herd_id, row.key, row.animal_id)
        for row in rows
        if row.status in ("new", "changed") and row.dev_eui and row.herd_id
    ]


def _build_result(file: CollarFile) -> CollarImportResult:
    values = {
        "rows": file.rows,
        "collar_count": sum(not row.is_left_out for row in file.rows),
        "created_count": sum(row.status == "new" for row in file.rows),
        "columns": file.columns,
        "file_notes": file.notes,
        "digest": approval.compute_digest(file),
    }
    return CollarImportResult.model_validate(values)


def _check_approval(file: CollarFile) -> None:
    for row in file.rows:
        if row.status == "unusable":
            raise approval.create_unusable_error(format_location(row.sheet, row.line_number), row.notes[0])
    if changed_count := sum(row.status == "changed" for row in file.rows):
        detail = f"the file changes {changed_count:,} of the registered collars"
        raise approval.create_approval_error(409, "approval_required", detail)
