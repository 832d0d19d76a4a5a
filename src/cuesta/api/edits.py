"""Routes that save edits and transit moves, and their dry runs."""

from cuesta.api.access import Caller
from cuesta.api.attempts import IdempotencyKey
from cuesta.api.change_views import convert_change, describe_result
from cuesta.api.context import Context
from cuesta.api.drafts import prepare_edit, prepare_transit_move
from cuesta.api.edit_views import convert_saved_edit
from cuesta.api.live_view import Proposal
from cuesta.api.operations import Operation, PlanOperation
from cuesta.api.route_class import create_router
from cuesta.domain.transits import TransitOutdatedError
from cuesta.reconciler.estimates.estimator import SAMPLE_SIZE
from cuesta.schema.base import RanchId
from cuesta.schema.edits import (
    EditPreview,
    EditRequest,
    Estimate,
    SavedEdit,
    TransitMove,
    TransitMovePreview,
    TransitMoveRequest,
)
from cuesta.storage.collars.status_counts import sample_herd
from cuesta.storage.operations import editing
from cuesta.storage.operations.submissions import Outcome, Submission
from cuesta.storage.plans import edit_records

router = create_router("edits")

_TRANSIT_RETRY_COUNT = 3


@router.post("/edits", status_code=201, responses={200: {"model": SavedEdit}})
async def save_edit(operation: Operation, request: EditRequest, key: IdempotencyKey = None) -> SavedEdit:
    """Assign a fence. The same `Idempotency-Key` and body give the same response."""
    # Without defaults, the hash survives an upgrade that adds optional fields.
    operation = operation.bind_key(key, ["edit", request.model_dump(exclude_defaults=True)])
    operation = operation.set_urgency(request.urgent).set_plan_reuse(request.dev_euis is None)

    async def prepare_and_save() -> Outcome:
        arguments = await prepare_edit(operation.context, operation.ranch_id, request)
        return await operation.run(editing.save_edit, *arguments)

    outcome = await operation.recall_if_refused(prepare_and_save())
    saved = convert_saved_edit(outcome.edits[0], outcome.change)
    if not operation.submission.is_dry_run:
        return saved
    dev_euis = [dev_eui for group in convert_change(outcome.change).fences for dev_eui in group.dev_euis]
    estimate = await _estimate_edit(operation, outcome.edits[0], dev_euis or request.dev_euis or [])
    return saved.model_copy(update={"estimate": estimate})


async def _estimate_edit(
    operation: PlanOperation, edit: edit_records.Edit, dev_euis: list[str]
) -> Estimate | None:
    context = operation.context
    ranch_id = operation.ranch_id
    sample = dev_euis[:SAMPLE_SIZE]
    if edit.herd_id:
        sample = await sample_herd(context.database, ranch_id, edit.herd_id, SAMPLE_SIZE)
    proposal = Proposal(
        edit.version, edit.fence.to_bytes(), edit.activate_at, edit.urgent, edit.collar_count, sample
    )
    estimate = await context.live_view.estimate_proposal(ranch_id, proposal)
    return Estimate(**estimate._asdict()) if estimate else None


@router.post("/edits/dry-run")
async def preview_edit(
    context: Context, caller: Caller, ranch_id: RanchId, request: EditRequest
) -> EditPreview:
    """Run every check of an edit and return its warnings and changes, without saving it."""
    operation = PlanOperation(context, ranch_id, Submission(caller.name, is_dry_run=True))
    return await save_edit(operation, request)


@router.post("/transit-moves", status_code=201, responses={200: {"model": TransitMove}})
async def save_transit_move(
    operation: Operation, request: TransitMoveRequest, key: IdempotencyKey = None
) -> TransitMove:
    """Atomically save a fence that covers both paddocks, and the scheduled move to the destination."""
    operation = operation.bind_key(key, ["transit", request.model_dump(exclude_defaults=True)])
    operation = operation.set_urgency(request.urgent).set_plan_reuse(True)

    async def prepare_and_save(retry_count: int = _TRANSIT_RETRY_COUNT) -> Outcome:
        arguments = await prepare_transit_move(operation.context, operation.ranch_id, request)
        try:
            return await operation.run(editing.save_transit_move, *arguments)
        except TransitOutdatedError:
            if not retry_count:
                raise
            return await prepare_and_save(retry_count - 1)

    outcome = await operation.recall_if_refused(prepare_and_save())
    transit, destination = map(convert_saved_edit, outcome.edits[:2])
    return TransitMove(transit=transit, destination=destination, **describe_result(outcome.change))


@router.post("/transit-moves/dry-run")
async def preview_transit_move(
    context: Context, caller: Caller, ranch_id: RanchId, request: TransitMoveRequest
) -> TransitMovePreview:
    operation = PlanOperation(context, ranch_id, Submission(caller.name, is_dry_run=True))
    return TransitMovePreview.model_validate(await save_transit_move(operation, request))
