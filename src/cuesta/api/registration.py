"""Routes that register, change, replace, transfer and retire collars."""

import asyncio
from dataclasses import replace
from typing import Annotated

from fastapi import Body, Response
from pydantic import SkipValidation

from cuesta.api.access import OPERATOR_ONLY, Caller, has_role
from cuesta.api.change_views import convert_change, describe_result
from cuesta.api.collar_views import convert_collar
from cuesta.api.operations import Operation, select_deletion_body
from cuesta.api.problems import ProblemError, validate_input
from cuesta.api.route_class import UploadRoute, create_router
from cuesta.domain.collar_keys import KeyConsent
from cuesta.domain.regrouping import Regrouping
from cuesta.schema.base import CollarName
from cuesta.schema.changes import ChangeResult
from cuesta.schema.collars import (
    ChangedCollar,
    CollarRegistration,
    CollarReplacement,
    CollarTransfer,
    CollarUpdate,
    KeyChangeConsent,
    RegistrationRequest,
    RegistrationResult,
    TransferredCollar,
)
from cuesta.schema.people import Access
from cuesta.storage.collars import collar_states
from cuesta.storage.operations.submissions import Outcome, claim_submission
from cuesta.storage.ranches.transactions import RanchSnapshot, lock_plans, roll_back_if
from cuesta.storage.registration import registration, thefts, transfers

router = create_router("collars")
bulk_router = create_router("collars", route_class=UploadRoute)


@bulk_router.post("/collars", responses={201: {"model": RegistrationResult}})
async def register_collars(
    operation: Operation,
    caller: Caller,
    body: Annotated[RegistrationRequest, SkipValidation, Body(title="RegistrationRequest")],
    response: Response,
) -> RegistrationResult:
    """Create or update all of the collars, or none. Missing herds are created."""
    request = await asyncio.to_thread(validate_input, RegistrationRequest, body, "body")
    options = Regrouping(request.copy_plan_from, request.confirm_fence_removal)
    records = await asyncio.to_thread(lambda: [_convert_registration(entry) for entry in request.collars])
    timeout_s = operation.timeout_s + len(records) * registration.TIMEOUT_PER_COLLAR_S
    change = (
        await replace(operation, timeout_s=timeout_s).run(
            registration.register_collars, records, options, _build_key_consent(caller, request)
        )
    ).change
    if change.summary.created_count and not operation.submission.is_dry_run:
        response.status_code = 201
    return RegistrationResult(
        collar_count=len({record.dev_eui for record in records}),
        created_count=change.summary.created_count,
        **describe_result(change),
    )


@router.patch("/collars/{dev_eui}")
async def update_collar(
    operation: Operation, caller: Caller, dev_eui: CollarName, request: CollarUpdate
) -> ChangedCollar:
    async with operation.begin() as ranch:
        outcome = await claim_submission(ranch, operation.submission) or await registration.update_collar(
            ranch,
            operation.submission,
            dev_eui,
            Regrouping(request.copy_plan_from, request.confirm_fence_removal),
            herd_id=request.herd_id,
            key=_decode_key(request.key),
            key_consent=_build_key_consent(caller, request),
            animal_id=request.animal_id if "animal_id" in request.model_fields_set else ...,
            is_same_animal=request.is_same_animal,
            has_wrong_clock=request.wrong_clock,
        )
        return await _fetch_changed_collar(ranch, outcome)


@router.delete(
    "/collars/{dev_eui}", status_code=204, response_model=None, responses={200: {"model": ChangeResult}}
)
async def retire_collar(operation: Operation, dev_eui: CollarName, response: Response) -> ChangeResult | None:
    """Stop delivering to the collar. It keeps its fence and its receipts."""
    outcome = await operation.run(registration.retire_collar, dev_eui)
    result = ChangeResult(**describe_result(outcome.change))
    return select_deletion_body(response, result, operation.submission.is_dry_run)


@router.put("/collars/{dev_eui}/theft")
async def record_theft(operation: Operation, dev_eui: CollarName) -> ChangeResult:
    """Mark the collar as stolen. It is retired and leaves its group, and its position is still recorded."""
    return ChangeResult(**describe_result((await operation.run(thefts.record_theft, dev_eui)).change))


@router.delete("/collars/{dev_eui}/theft")
async def end_theft(operation: Operation, dev_eui: CollarName) -> ChangeResult:
    """Stop recording a stolen collar's position. It stays retired until it is registered again."""
    return ChangeResult(**describe_result((await operation.run(thefts.end_theft, dev_eui)).change))


@router.post("/collars/{dev_eui}/replace")
async def replace_collar(
    operation: Operation, caller: Caller, dev_eui: CollarName, request: CollarReplacement
) -> ChangedCollar:
    """Retire the collar. Another one takes over its herd, ear tag, fence and scheduled moves."""
    async with operation.begin() as ranch:
        outcome = await claim_submission(ranch, operation.submission) or await registration.replace_collar(
            ranch,
            operation.submission,
            dev_eui,
            request.dev_eui,
            _decode_key(request.key),
            _build_key_consent(caller, request),
        )
        return await _fetch_changed_collar(ranch, outcome)


@router.post("/collars/{dev_eui}/transfer", dependencies=OPERATOR_ONLY)
async def transfer_collar(
    operation: Operation, dev_eui: CollarName, request: CollarTransfer
) -> TransferredCollar:
    """Move the collar to another ranch. Its earlier edits and receipts remain with this one."""
    context, submission = operation.context, operation.submission
    if request.ranch_id == operation.ranch_id:
        raise ProblemError(422, "invalid_request", f"collar {dev_eui} cannot be transferred to its own ranch")
    options = Regrouping(confirm_fence_removal=request.confirm_fence_removal)
    async with context.database.write() as connection, roll_back_if(connection, submission.is_dry_run):
        ranches = {
            ranch_id: await lock_plans(connection, ranch_id, context.clock.get_time(ranch_id))
            for ranch_id in sorted([operation.ranch_id, request.ranch_id])
        }
        departure, arrival = await transfers.transfer_collar(
            ranches[operation.ranch_id],
            ranches[request.ranch_id],
            submission,
            dev_eui,
            request.herd_id,
            options,
        )
        collar = await _fetch_changed_collar(ranches[request.ranch_id], arrival)
    fields = dict(collar) | {"warnings": collar.warnings + describe_result(departure.change)["warnings"]}
    return TransferredCollar(**fields, former_changes=convert_change(departure.change))


async def _fetch_changed_collar(ranch: RanchSnapshot, outcome: Outcome) -> ChangedCollar:
    collar = convert_collar(await collar_states.fetch_collar(ranch, outcome.change.summary.dev_eui))
    return ChangedCollar(**dict(collar), **describe_result(outcome.change))


def _convert_registration(entry: CollarRegistration) -> registration.Registration:
    return registration.Registration(entry.dev_eui, entry.herd_id, _decode_key(entry.key), entry.animal_id)


def _build_key_consent(caller: Access, request: KeyChangeConsent) -> KeyConsent:
    return KeyConsent(has_role(caller, "owner"), request.confirm_key_change)


def _decode_key(key: str | None) -> bytes | None:
    return None if key is None else bytes.fromhex(key)
