"""P1: an edit is saved once the API returns its id and version, and never changes silently."""

from collections.abc import Iterator

from cuesta.checker.events import EditListing, EditResponse, Violation
from cuesta.checker.index import CollarHistory, RanchHistory
from cuesta.checker.polygons import is_snapped_copy


def check_durability(ranch: RanchHistory) -> Iterator[Violation]:
    yield from _check_responses(ranch)
    yield from _check_read_back(ranch)
    for collar in ranch.collars.values():
        yield from _check_assignments(collar)


def _check_responses(ranch: RanchHistory) -> Iterator[Violation]:
    responses_by_version: dict[int, EditResponse] = {}
    for key, edit in ranch.edits.items():
        if edit.success is None or edit.saved is None:
            continue
        if not is_snapped_copy(edit.request.geometry, edit.saved.geometry):
            message = f"edit {edit.saved.id} was saved with another geometry than the submitted one"
            yield Violation("P1", message, [edit.request, edit.success])
        for response in edit.responses:
            if response.edit not in (None, edit.saved):
                yield Violation("P1", f"idempotency key {key} returned two edits", [edit.success, response])
        first = responses_by_version.setdefault(edit.saved.version, edit.success)
        if first is not edit.success:
            yield Violation("P1", f"two edits have version {edit.saved.version}", [first, edit.success])


def _check_read_back(ranch: RanchHistory) -> Iterator[Violation]:
    listing = ranch.listing
    for change_id in sorted(ranch.saved_operations.keys() - ranch.listed_change_ids):
        yield Violation("P1", f"saved change {change_id} was lost", [ranch.saved_operations[change_id]])
    listed_edits = {listed.id: listed for listed in listing.edits}
    for edit in ranch.edits.values():
        if edit.success is None or edit.saved is None:
            continue
        listed = listed_edits.get(edit.saved.id)
        if listed is None:
            yield Violation("P1", f"saved edit {edit.saved.id} was lost", [edit.success])
        elif listed != edit.saved:
            excerpt = EditListing(listing.time, listing.ranch_id, [listed])
            yield Violation("P1", f"saved edit {edit.saved.id} changed", [edit.success, excerpt])


def _check_assignments(collar: CollarHistory) -> Iterator[Violation]:
    """Require every read that starts after an edit's response to show at least that version."""
    for edit in collar.edits:
        if edit.success is None or edit.saved is None:
            continue
        for read in collar.reads:
            if read.started_at > edit.success.time and read.desired_version < edit.saved.version:
                message = (
                    f"collar {collar.dev_eui} has desired_version {read.desired_version} "
                    f"after version {edit.saved.version} was saved for it"
                )
                yield Violation("P1", message, [edit.success, read])
                break
