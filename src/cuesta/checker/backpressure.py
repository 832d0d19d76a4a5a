"""P5: a full queue refuses an edit explicitly. An edit is never dropped, and a refused one has no effect."""

from collections.abc import Iterator
from http import HTTPStatus

from cuesta.checker.events import EditListing, EditResponse, Violation
from cuesta.checker.index import CollarHistory, EditHistory, RanchHistory

_URGENT_LIMIT_FACTOR = 1.2
_QUEUE_EXPIRY_S = 24 * 3600  # A collar leaves the queue after this long without progress.
_RETRYABLE_STATUSES = (HTTPStatus.TOO_MANY_REQUESTS, HTTPStatus.SERVICE_UNAVAILABLE)


def check_backpressure(ranch: RanchHistory) -> Iterator[Violation]:
    yield from _check_listing(ranch)
    for edit in ranch.edits.values():
        yield from _check_refusals(edit)
        if edit.success:
            yield from _check_admission(ranch, edit, edit.success, ranch.creation.queue_limit)


def _check_listing(ranch: RanchHistory) -> Iterator[Violation]:
    saved_ids = {edit.saved.id for edit in ranch.edits.values() if edit.saved}
    if start := ranch.operations_start:
        # An operation's edits are covered by its change.
        saved_ids |= {listed.id for listed in ranch.listing.edits if listed.version > start.version}
        for change_id in sorted(
            set(ranch.listed_change_ids).difference(start.change_ids, ranch.saved_operations)
        ):
            yield Violation("P5", f"change {change_id} exists, but no farmer was told that it was saved", [])
    for listed in ranch.listing.edits:
        if listed.id not in saved_ids:
            excerpt = EditListing(ranch.listing.time, ranch.listing.ranch_id, [listed])
            yield Violation(
                "P5", f"edit {listed.id} exists, but no farmer was told that it was saved", [excerpt]
            )


def _check_refusals(edit: EditHistory) -> Iterator[Violation]:
    key = edit.request.idempotency_key
    for response in edit.responses:
        if response.status in _RETRYABLE_STATUSES and response.retry_after_s is None:
            yield Violation("P5", f"edit {key} got status {response.status} without Retry-After", [response])
        elif response.status is not None and response.status < 400 and response.edit is None:
            yield Violation("P5", f"edit {key} got status {response.status} but was not saved", [response])
    last_status = edit.responses[-1].status if edit.responses else None
    if edit.success is None and (last_status is None or last_status >= 500):
        yield Violation(
            "P5", f"edit {key} was neither saved nor refused", [edit.request, *edit.responses[-1:]]
        )


def _check_admission(
    ranch: RanchHistory, edit: EditHistory, response: EditResponse, queue_limit: int
) -> Iterator[Violation]:
    """Require that the queue may have had room at some instant of the request that saved `edit`."""
    request = edit.request
    targets = [ranch.collars[dev_eui] for dev_eui in request.dev_euis]
    # An attempt with an unknown outcome may have committed the edit before the successful one started.
    started_at = min(r.started_at for r in edit.responses if r.status != HTTPStatus.TOO_MANY_REQUESTS)
    if request.geometry is None or any(_may_be_pending(collar, edit, started_at) for collar in targets):
        return
    queue_length = sum(
        _is_pending_throughout(collar, started_at, response) for collar in ranch.collars.values()
    )
    if request.urgent:
        has_room = queue_length < _URGENT_LIMIT_FACTOR * queue_limit
    else:
        has_room = queue_length + len(targets) <= queue_limit
    if queue_length and not has_room:
        message = (
            f"an edit for {len(targets)} collars was admitted while at least {queue_length} were pending "
            f"and queue_limit was {queue_limit}"
        )
        yield Violation("P5", message, [request, response])


def _may_be_pending(collar: CollarHistory, redraw: EditHistory, started_at: float) -> bool:
    """Return whether `redraw` may have replaced an unconfirmed assignment, which is always admitted."""
    ingested = max((v for v, response in collar.ingestions.items() if response.time < started_at), default=0)
    earlier_edits = collar.edits[: collar.edits.index(redraw)]
    return bool(earlier_edits and collar.reassignment_limit) or any(
        edit.saved and edit.saved.version > ingested for edit in earlier_edits
    )


def _is_pending_throughout(collar: CollarHistory, started_at: float, response: EditResponse) -> bool:
    for edit in collar.edits:
        if (
            edit.success
            and edit.saved
            and (collar.registered_at < edit.request.time or collar.registration_confirmed_at < started_at)
            and edit.success.time < started_at
            and response.time < collar.retired_at
            and response.simulated_s - edit.request.simulated_s < _QUEUE_EXPIRY_S
        ):
            version = edit.saved.version
            if not any(a.version >= version and a.time <= response.time for a in collar.acknowledgements):
                return True
    return False
