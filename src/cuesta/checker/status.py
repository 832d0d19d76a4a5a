"""P3: a status is backed by an acknowledgement, never regresses, and is not changed by replays."""

from bisect import bisect_left
from collections.abc import Callable, Iterator
from itertools import accumulate

from cuesta.checker.events import StatusRead, Violation
from cuesta.checker.index import CollarHistory, RanchHistory

_SYNCED = "synced"

# Each value may only grow from one read to a later one. `status` leaves "synced" only if the version rises.
_MONOTONIC_VALUES: dict[str, Callable[[StatusRead], tuple[int, ...]]] = {
    "confirmed_version": lambda read: (read.confirmed_version,),
    "desired_version or status": lambda read: (read.desired_version, read.status == _SYNCED),
}


def check_status(ranch: RanchHistory) -> Iterator[Violation]:
    """Yield the first violation of each rule for each collar: later reads would only repeat it."""
    for collar in ranch.collars.values():
        for check_rule in (_check_evidence, _check_ingestions, _check_monotonicity, _check_reassignments):
            if violation := next(check_rule(collar), None):
                yield violation
    for replay in ranch.replays:
        if replay.changes or replay.enqueued_dev_euis:
            message = (
                f"replayed webhooks changed {len(replay.changes)} resources of ranch {replay.ranch_id} "
                f"and enqueued {len(replay.enqueued_dev_euis)} downlinks"
            )
            yield Violation("P3", message, [replay])


def _check_evidence(collar: CollarHistory) -> Iterator[Violation]:
    for read in collar.reads:
        sent = [event for event in collar.acknowledgements if event.time <= read.time]
        confirmed_versions = {0} | {event.version for event in sent if not event.is_stored_only}
        if read.status == _SYNCED and not 0 < read.confirmed_version == read.desired_version:
            problem = (
                f"synced with versions {read.confirmed_version} confirmed and {read.desired_version} desired"
            )
        elif read.confirmed_version not in confirmed_versions:
            problem = f"confirmed_version {read.confirmed_version} before it was acknowledged"
        elif read.stored_version not in {0} | {event.version for event in sent}:
            problem = f"stored_version {read.stored_version} before it was acknowledged"
        else:
            continue
        yield Violation("P3", f"collar {collar.dev_eui} shows {problem}", [read])


def _check_ingestions(collar: CollarHistory) -> Iterator[Violation]:
    for version, response in collar.ingestions.items():
        for read in collar.reads:
            if read.started_at > response.time and read.confirmed_version < version:
                message = (
                    f"collar {collar.dev_eui} shows confirmed_version {read.confirmed_version} after its "
                    f"acknowledgement of version {version} got status {response.status}"
                )
                yield Violation("P3", message, [response, read])


def _check_monotonicity(collar: CollarHistory) -> Iterator[Violation]:
    """Compare each read with the highest one that ended before it started. Overlapping reads may differ."""
    end_times = [read.time for read in collar.reads]
    for name, get_value in _MONOTONIC_VALUES.items():
        values = [(get_value(read), index) for index, read in enumerate(collar.reads)]
        running_maxima = list(accumulate(values, max))
        for read in collar.reads:
            if earlier_count := bisect_left(end_times, read.started_at):
                maximum, index = running_maxima[earlier_count - 1]
                if get_value(read) < maximum:
                    message = f"{name} of collar {collar.dev_eui} regressed"
                    yield Violation("P3", message, [collar.reads[index], read])


def _check_reassignments(collar: CollarHistory) -> Iterator[Violation]:
    """Find versions that nothing caused, as when a replayed report is mistaken for a storage loss."""
    edit_versions = {0} | {edit.saved.version for edit in collar.edits if edit.saved}
    reads = {read.desired_version: read for read in collar.reads if read.desired_version not in edit_versions}
    if len(reads) > collar.reassignment_limit:
        message = (
            f"collar {collar.dev_eui} was assigned versions {sorted(reads)} without an edit, "
            f"but its history explains {collar.reassignment_limit} of them"
        )
        yield Violation("P3", message, list(reads.values()))
