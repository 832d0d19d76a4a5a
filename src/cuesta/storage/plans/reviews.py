"""Saves only what was reviewed: `expected_changes` is a digest of the changes and of each kind of risk."""

import hashlib
from collections import defaultdict
from collections.abc import Sequence

import msgspec

from cuesta.domain.change_sets import ChangeSet
from cuesta.risk.warnings import RiskWarning
from cuesta.storage.errors import ConflictError
from cuesta.storage.plans.change_records import build_conflict
from cuesta.storage.ranches.transactions import LockedRanch

RISK_SEPARATOR = "."


async def check_reviewed_changes(
    ranch: LockedRanch, change_set: ChangeSet, expected_digest: str | None
) -> None:
    if expected_digest is not None and not expected_digest.startswith(change_set.digest):
        message = "the result is no longer that of expected_changes"
        raise await build_conflict(ranch, change_set.herd_keys, "plan_changed", message)


def add_reviewed_risks(
    change_set: ChangeSet, warnings: Sequence[RiskWarning], expected_digest: str | None
) -> ChangeSet:
    digest = change_set.digest + compute_risk_digests(warnings)
    if not is_reviewed(digest, expected_digest):
        raise ConflictError("there are warnings that expected_changes does not cover", "plan_changed")
    return msgspec.structs.replace(change_set, digest=digest)


def compute_risk_digests(warnings: Sequence[RiskWarning]) -> str:
    """Return a digest for each kind of warning. It omits the counts and positions that reports change."""
    subjects = defaultdict(set)
    for warning in warnings:
        if warning.severity != "note":
            for hazard_name in warning.parameters.get("names", [""]):
                subjects[warning.code, warning.severity].add((warning.herd_id or "", hazard_name))
    return "".join(
        RISK_SEPARATOR + hashlib.sha256(msgspec.json.encode([kind, sorted(each)])).hexdigest()[:8]
        for kind, each in sorted(subjects.items())
    )


def is_reviewed(digest: str, expected_digest: str | None) -> bool:
    """A risk that has disappeared since the review needs no further one."""
    return expected_digest is None or set(digest.split(RISK_SEPARATOR)) <= set(
        expected_digest.split(RISK_SEPARATOR)
    )
