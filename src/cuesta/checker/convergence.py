"""P4: by the end of the history, every reachable collar has confirmed its latest version."""

from collections.abc import Iterator

from cuesta.checker.events import Enforcement, HistoryError, Violation
from cuesta.checker.index import RanchHistory


def check_convergence(ranch: RanchHistory) -> Iterator[Violation]:
    for collar in ranch.collars.values():
        if collar.is_excluded or collar.retired_at < ranch.listing.time:
            continue
        if not collar.reads or collar.reads[-1].started_at < ranch.listing.time:
            raise HistoryError(f"collar {collar.dev_eui} has no final StatusRead after the EditListing")
        read = collar.reads[-1]
        last_changes = collar.fence_changes[-1:]
        enforced_version = sum(change.version for change in last_changes if isinstance(change, Enforcement))
        if not read.desired_version == read.confirmed_version == enforced_version:
            message = (
                f"collar {collar.dev_eui} ends with desired_version {read.desired_version}, "
                f"confirmed_version {read.confirmed_version} and enforced version {enforced_version}"
            )
            yield Violation("P4", message, [*last_changes, read])
        elif read.desired_version and read.status != "synced":
            yield Violation("P4", f"collar {collar.dev_eui} has confirmed, but shows {read.status!r}", [read])
