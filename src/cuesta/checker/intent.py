"""P6: each collar gets the fence that the farmer's operations mean, and `ready` is true."""

from collections.abc import Iterable, Iterator, Mapping
from math import ceil, inf

from cuesta.checker.events import (
    EditRequest,
    EditResponse,
    Enforcement,
    Event,
    HerdRead,
    HistoryError,
    OperationResponse,
    Violation,
)
from cuesta.checker.index import CollarHistory, EditHistory, RanchHistory
from cuesta.checker.model import comparison, operations
from cuesta.checker.model.assignments import AssignmentLog
from cuesta.checker.model.comparison import MismatchError, Shapes
from cuesta.checker.model.state import RanchModel, RefusalError, UnspecifiedError
from cuesta.checker.model.transitions import apply_operation


def register_collars(herd_ids: Mapping[str, str]) -> RanchModel:
    """Return the model of a new ranch. `herd_ids` has the herd of each DevEUI."""
    entries = tuple(operations.CollarEntry(dev_eui, herd_id) for dev_eui, herd_id in herd_ids.items())
    return apply_operation(RanchModel(), operations.RegisterCollars("registration", entries))


def list_saved_edits(edits: Iterable[EditHistory]) -> list[tuple[EditRequest, EditResponse]]:
    """Return them in order of version."""
    saved = {
        edit.saved.version: (edit.request, edit.success) for edit in edits if edit.saved and edit.success
    }
    return [saved[version] for version in sorted(saved)]


def apply_edit(model: RanchModel, request: EditRequest, response: EditResponse) -> RanchModel:
    """Return the ranch just after a herd edit or a release was saved."""
    saved_s = response.simulated_s if response.saved_s is None else response.saved_s
    model = model.advance_time(saved_s)
    key = request.idempotency_key
    if request.released_herd_ids:
        herd_ids = tuple(herd_id for herd_id in request.released_herd_ids if herd_id in model.herd_keys)
        return apply_operation(model, operations.ReleaseHerds(key, herd_ids))
    if request.herd_id is None:
        return apply_operation(model, operations.ReleaseRanch(key))
    edit = operations.SaveEdit(
        key,
        request.herd_id,
        shape=key if request.geometry else None,
        activate_at_s=max(model.now_s, ceil(request.activate_at_s or 0)),
        scheduled_moves="keep",
        urgent=request.urgent,
        is_unnamed=True,
    )
    return apply_operation(model, edit) if request.herd_id in model.herd_keys else model


def replay_edits(herd_ids: Mapping[str, str], edits: Iterable[EditHistory]) -> Iterator[RanchModel]:
    """Yield the model of the collars in `herd_ids`, and the model after each saved herd edit."""
    yield (model := register_collars(herd_ids))
    for request, response in list_saved_edits(edits):
        yield (model := apply_edit(model, request, response))


def collect_shapes(edits: Iterable[EditHistory]) -> Shapes:
    return {edit.request.idempotency_key: edit.saved.geometry for edit in edits if edit.saved}


def collect_all_shapes(ranch: RanchHistory) -> Shapes:
    start = ranch.operations_start
    return {**collect_shapes(ranch.edits.values()), **(start.shapes if start else {})}


def check_intent(ranch: RanchHistory) -> Iterator[Violation]:
    """Yield only a ranch's first violation, because the model may differ from the backend from then on."""
    for selection in ranch.area_selections:
        request = ranch.edits[selection.idempotency_key].request
        actual = selection.herd_ids, selection.total_count
        if actual != (expected := (request.released_herd_ids, selection.expected_total_count)):
            message = (
                f"ranch {request.ranch_id}: the area's herds and total are {actual}, but must be {expected}"
            )
            yield Violation("P6", message, [request, selection])
            return
    replay = _Replay(ranch)
    try:
        replay.check_history()
    except MismatchError as error:
        yield Violation("P6", f"ranch {ranch.creation.ranch_id}, {error}", replay.evidence)
    except (RefusalError, UnspecifiedError) as error:
        raise HistoryError(f"ranch {ranch.creation.ranch_id} has an invalid operation: {error}") from error


class _Replay:
    def __init__(self, ranch: RanchHistory) -> None:
        self.evidence: list[Event] = []  # The events that are being compared.
        self._ranch = ranch
        self._collars = {
            dev_eui: collar for dev_eui, collar in ranch.collars.items() if collar.retired_at == inf
        }
        self._assignments = AssignmentLog()
        self._shapes = collect_all_shapes(ranch)

    def check_history(self) -> None:
        ranch = self._ranch
        herd_ids = {dev_eui: collar.herd_id for dev_eui, collar in self._collars.items()}
        for model in replay_edits(herd_ids, ranch.edits.values()):
            if ranch.operations_start:
                self._assignments.record_plans(model)
        for event in ranch.operation_log:
            self.evidence = [event]
            if isinstance(event, OperationResponse):
                model = self._check_operation(model.advance_time(event.simulated_s), event)
            elif isinstance(event, HerdRead):
                try:
                    self._check_read(model.advance_time(event.start_s), event)
                except MismatchError:  # A move may have become due during the read.
                    self._check_read(model.advance_time(event.end_s), event)
        for collar in self._collars.values():
            if ranch.operations_start:
                self._check_enforcements(collar)
            self._check_final_fence(model, collar)

    def _check_operation(self, before: RanchModel, response: OperationResponse) -> RanchModel:
        after = comparison.check_outcome(before, response.operation, response.refusal)
        if response.changes:
            comparison.check_change_set(before, after, response.changes, self._shapes)
        self._assignments.record_plans(after)
        return after

    def _check_read(self, model: RanchModel, read: HerdRead) -> None:
        comparison.check_herds(model, read.herds, self._shapes)
        for herd_id, herd in read.herds.items():
            for dev_eui in model.list_members(herd_id) if herd.readiness == "ready" else ():
                fence = model.get_due_fence(dev_eui)
                collar = self._collars[dev_eui]
                confirmations = _list_confirmations(collar, read)
                if not any(
                    comparison.is_fence(confirmation.geometry, fence, self._shapes)
                    for confirmation in confirmations
                ):
                    detail = f"herd {herd_id} is ready, but collar {dev_eui} has not confirmed its due fence"
                    raise MismatchError("readiness", detail)

    def _check_enforcements(self, collar: CollarHistory) -> None:
        for change in collar.list_enforcements():
            self.evidence = [change]
            time_s = inf if collar.has_wrong_clock else change.simulated_s
            self._assignments.check_enforcement(collar.dev_eui, change.geometry, time_s, self._shapes)

    def _check_final_fence(self, model: RanchModel, collar: CollarHistory) -> None:
        """A collar that has confirmed its whole plan must have the fence of the model's last move."""
        if not collar.reads or (read := collar.reads[-1]).confirmed_version != read.desired_version:
            return
        member = model.collars[collar.dev_eui]
        last_move = [model.get_due_move(member, model.now_s), *model.list_future_moves(member)][-1]
        changes = [
            enforcement
            for enforcement in collar.list_enforcements()
            if enforcement.version == read.confirmed_version
        ]
        self.evidence = [*changes, read]
        geometry = changes[-1].geometry if changes else None
        comparison.require_fence(
            "final fence", f"collar {collar.dev_eui}", geometry, last_move.fence, self._shapes
        )


def _list_confirmations(collar: CollarHistory, read: HerdRead) -> list[Enforcement]:
    """Return the versions that may have been the collar's `confirmed_version` during `read`."""
    ingested = max(
        (v for v, response in collar.ingestions.items() if response.time < read.started_at), default=0
    )
    versions = {
        acknowledgement.version
        for acknowledgement in collar.acknowledgements
        if acknowledgement.version >= ingested
        and acknowledgement.time <= read.time
        and not acknowledgement.is_stored_only
    }
    return [enforcement for enforcement in collar.list_enforcements() if enforcement.version in versions]
