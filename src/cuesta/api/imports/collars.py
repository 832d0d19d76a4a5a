"""The import of collar lists, into one ranch or several."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from typing import Annotated

from fastapi import Query, Request
from pydantic import ValidationError

from cuesta.api.access import MANAGER_ONLY, Caller, has_role
from cuesta.api.attempts import KeyedAttempt
from cuesta.api.context import ApiContext, Context
from cuesta.api.imports import approval
from cuesta.api.imports.fence_effects import FENCE_REMOVED, register_rows
from cuesta.api.problems import ProblemError, validate_input
from cuesta.api.route_class import FILE_BODY, RANCH_PATH, UploadRoute, create_router
from cuesta.domain.collar_keys import KeyConsent
from cuesta.domain.regrouping import FenceRemovalError
from cuesta.geometry.files.collars.items import (
    CollarFile,
    CollarOptions,
    CollarRow,
    RegisteredCollar,
    import_collar_list,
)
from cuesta.geometry.files.collars.matching import match_rows
from cuesta.geometry.files.collars.ranches import assign_ranches
from cuesta.geometry.files.notes import LEFT_OUT, Note, create_note
from cuesta.geometry.files.tables.rows import format_location
from cuesta.risk.warnings import sort_warnings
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
    CooperativeImportOptions,
    parse_numbers,
)
from cuesta.schema.people import Access
from cuesta.schema.ranches import RanchRequest
from cuesta.storage.connection.database import TIMEOUT_S, Connection
from cuesta.storage.connection.threads import compute_in_transaction
from cuesta.storage.operations.reviews import RISK_SEPARATOR, compute_risk_digests
from cuesta.storage.plans.change_records import ChangeSummary
from cuesta.storage.ranches.attempts import Attempt, claim_request
from cuesta.storage.ranches.ranch_records import RanchNotFoundError, insert_ranch
from cuesta.storage.ranches.transactions import lock_plans, roll_back_if
from cuesta.storage.registration import imports
from cuesta.storage.registration.registration import TIMEOUT_PER_COLLAR_S

router = create_router("files", "", UploadRoute)

_TIMEOUT_PER_RANCH_S = 0.2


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
    attempt: KeyedAttempt,
    options: Annotated[CollarImportOptions, Query()],
) -> CollarImportResult:
    """Preview or save a list of collars, or of ear tags and herds."""
    return await _import_file(context, caller, await request.body(), attempt, options, ranch_id, None)


@router.post("/imports/collars", openapi_extra=FILE_BODY, dependencies=MANAGER_ONLY)
async def import_cooperative(
    context: Context,
    caller: Caller,
    request: Request,
    attempt: KeyedAttempt,
    options: Annotated[CooperativeImportOptions, Query()],
) -> CollarImportResult:
    """Preview or save a list of collars with a `ranch` column. Missing ranches are created."""
    content = await request.body()
    return await _import_file(context, caller, content, attempt, options, None, options.time_zone)


async def _import_file(
    context: ApiContext,
    caller: Access,
    content: bytes,
    attempt: Attempt,
    options: CollarImportOptions,
    default_ranch_id: str | None,
    time_zone: str | None,
) -> CollarImportResult:
    ranch_names = await imports.list_ranch_names(context.database, caller.ranch_id)
    if default_ranch_id and default_ranch_id not in ranch_names:
        raise RanchNotFoundError(default_ranch_id)
    file = await asyncio.to_thread(_read_file, content, options)
    new_ranches = await asyncio.to_thread(assign_ranches, file.rows, ranch_names, default_ranch_id)
    rows_by_ranch = await asyncio.to_thread(_group_valid_rows, file.rows)
    ranch_ids = sorted(rows_by_ranch)
    # A changed row is saved only with the digest of its preview, which names each change of a key.
    key_consent = KeyConsent(has_role(caller, "owner"), is_confirmed=True)
    timeout_s = TIMEOUT_S + len(file.rows) * TIMEOUT_PER_COLLAR_S + len(ranch_ids) * _TIMEOUT_PER_RANCH_S
    async with (
        context.database.write(timeout_s, lock_key=default_ranch_id, priority="preemptible") as connection,
        roll_back_if(connection, options.dry_run),
    ):
        ranches = []
        for ranch_id in ranch_ids:
            if ranch_id in new_ranches:
                name = new_ranches[ranch_id]
                file.notes.append(await _create_ranch(connection, ranch_id, name, time_zone))
            ranches.append(await lock_plans(connection, ranch_id, context.clock.get_time(ranch_id)))
        await _match_file(connection, file, ranch_ids, options)
        if not options.dry_run and not await claim_request(connection, attempt):
            return await approval.fetch_result(connection, attempt, CollarImportResult)
        summaries = [
            await register_rows(
                ranch,
                rows_by_ranch[ranch.ranch_id],
                caller.name,
                options.copy_plan_from,
                file.notes,
                key_consent,
            )
            for ranch in ranches
        ]
        result = await compute_in_transaction(connection, _build_result, file, summaries)
        if not options.dry_run:
            approval.check_digest(options, result.digest)
            _check_approval(file, options)
            await approval.record_result(connection, attempt, result)
    return result


async def _create_ranch(connection: Connection, ranch_id: str, name: str, time_zone: str | None) -> Note:
    validate_input(RanchRequest, {"name": name}, f"ranch {ranch_id!r}")
    if time_zone is None:
        detail = (
            f"creating ranch {name!r} requires its time zone: pass time_zone (--time-zone), "
            "such as Europe/Madrid"
        )
        raise ProblemError(422, "invalid_request", detail)
    await insert_ranch(connection, ranch_id, name, time_zone)
    message = f"ranch {name!r} is created, with id {ranch_id} and time zone {time_zone}"
    return create_note("ranch_created", message, ranch_id=ranch_id, name=name, time_zone=time_zone)


def _read_file(content: bytes, options: CollarImportOptions) -> CollarFile:
    columns = {
        "dev_eui": options.dev_eui_column,
        "herd_id": options.herd_column,
        "animal_id": options.ear_tag_column,
        "key": options.key_column,
        "ranch_id": options.ranch_column,
    }
    chosen_columns = {field: name for field, name in columns.items() if name is not None}
    file = import_collar_list(content, CollarOptions(chosen_columns, options.herd_id is not None))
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
    await compute_in_transaction(
        connection,
        match_rows,
        file.rows,
        list(map(RegisteredCollar._make, records)),
        herds,
        default_herd_id=options.herd_id,
        reactivate=options.reactivate,
    )


def _build_result(file: CollarFile, summaries: Sequence[ChangeSummary | None]) -> CollarImportResult:
    change_digests = [
        summary and summary.change_set.digest.partition(RISK_SEPARATOR)[0] for summary in summaries
    ]
    warnings = sort_warnings(warning for summary in summaries if summary for warning in summary.warnings)
    values = {
        "rows": file.rows,
        "collar_count": sum(not row.is_left_out for row in file.rows),
        "created_count": sum(row.status == "new" for row in file.rows),
        "warnings": warnings,
        "columns": file.columns,
        "file_notes": file.notes,
        "digest": approval.compute_digest(file, change_digests) + compute_risk_digests(warnings),
    }
    return CollarImportResult.model_validate(values)


def _check_approval(file: CollarFile, options: CollarImportOptions) -> None:
    if options.expected_changes is None:
        _require_only_additions(file)
    unfenced_herd_ids = [row.herd_id or "" for row in file.rows if FENCE_REMOVED in row.notes]
    if unfenced_herd_ids and not options.confirm_fence_removal:
        raise FenceRemovalError(unfenced_herd_ids[0], unfenced_herd_ids.count(unfenced_herd_ids[0]))


def _require_only_additions(file: CollarFile) -> None:
    for row in file.rows:
        if row.status == "unusable":
            raise approval.create_unusable_error(format_location(row.sheet, row.line_number), row.notes[0])
    if changed_count := sum(row.status == "changed" for row in file.rows):
        detail = f"the file changes {changed_count:,} of the registered collars"
        raise approval.create_approval_error(409, "approval_required", detail)
    for note in file.notes:
        if note.code == "ranch_created":
            raise approval.create_approval_error(409, "approval_required", note.message)
