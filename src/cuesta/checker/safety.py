"""P2: a collar enforces only a complete version assigned to it, and never falls back."""

from collections.abc import Iterator

from cuesta.checker.events import Enforcement, Event, SavedEdit, StorageLoss, Violation
from cuesta.checker.index import CollarHistory, RanchHistory


def check_safety(ranch: RanchHistory) -> Iterator[Violation]:
    edit_versions = {edit.saved.version for edit in ranch.edits.values() if edit.saved}
    for collar in ranch.collars.values():
        if collar.is_stolen:
            continue
        yield from _check_fences(ranch, collar, edit_versions)
        yield from _check_version_order(collar)
        yield from _check_handovers(ranch, collar)


def _check_fences(ranch: RanchHistory, collar: CollarHistory, edit_versions: set[int]) -> Iterator[Violation]:
    for change in collar.fence_changes:
        if isinstance(change, StorageLoss):
            continue
        subject = f"collar {collar.dev_eui} enforced version {change.version}"
        if ranch.operations_start and change.time > ranch.operations_start.time:
            # P6 decides whether the fence was assigned to this collar.
            if change.geometry != ranch.geometries[change.version]:
                yield Violation("P2", f"{subject} with another geometry than other collars", [change])
            continue
        if change.version in edit_versions:
            sources = [
                edit.saved for edit in collar.edits if edit.saved and edit.saved.version == change.version
            ]
        else:
            sources = _list_reassignable_edits(collar, change.version)
        if not sources:
            yield Violation("P2", f"{subject}, which was not assigned to it", [change])
        elif ranch.get_fingerprint(change.geometry) not in [
            ranch.get_fingerprint(s.geometry) for s in sources
        ]:
            responses = [edit.success for edit in collar.edits if edit.success and edit.saved in sources]
            yield Violation("P2", f"{subject} with another geometry than the saved one", [*responses, change])


def _list_reassignable_edits(collar: CollarHistory, version: int) -> list[SavedEdit]:
    """Return the edits whose fence may be assigned again as `version`: the current and scheduled ones."""
    if not collar.reassignment_limit:
        return []
    immediate: list[SavedEdit] = []
    scheduled: list[SavedEdit] = []
    for edit in collar.edits:
        if edit.saved and edit.saved.version < version:
            (scheduled if edit.is_scheduled else immediate).append(edit.saved)
    return sorted(immediate, key=lambda saved: saved.version)[-1:] + scheduled


def _check_handovers(ranch: RanchHistory, collar: CollarHistory) -> Iterator[Violation]:
    previous: Enforcement | None = None
    for change in collar.fence_changes:
        if isinstance(change, StorageLoss):
            previous = None
            continue
        if change.open_geometries and not (previous and _is_valid_handover(ranch, previous, change)):
            message = (
                f"collar {collar.dev_eui} kept other fences open at version {change.version} than it had"
            )
            yield Violation("P2", message, [change])
        previous = change


def _is_valid_handover(ranch: RanchHistory, previous: Enforcement, change: Enforcement) -> bool:
    """The previous fence stays open, with all or none of those beside it, or the one a correction left."""
    previous_fence = ranch.get_fingerprint(previous.geometry)
    were_open = {ranch.get_fingerprint(geometry) for geometry in previous.open_geometries}
    kept_sets = [set(), were_open]
    if previous.is_correction:
        kept_sets += [{fence} for fence in were_open]
    opened = {ranch.get_fingerprint(geometry) for geometry in change.open_geometries}
    return any(
        opened == (kept | {previous_fence}) - {ranch.get_fingerprint(change.geometry)} for kept in kept_sets
    )


def _check_version_order(collar: CollarHistory) -> Iterator[Violation]:
    previous: list[Enforcement] = []
    for change in collar.fence_changes:
        if isinstance(change, StorageLoss):
            previous = []
            continue
        confirmations = [a for a in collar.acknowledgements if a.time < change.time and not a.is_stored_only]
        higher: list[Event] = [event for event in previous if event.version > change.version]
        higher += [event for event in confirmations if event.version > change.version]
        if higher:
            message = f"collar {collar.dev_eui} fell back to version {change.version}"
            yield Violation("P2", message, [higher[0], change])
        previous = [change]
