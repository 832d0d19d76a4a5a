"""Saves only what was reviewed: `expected_changes` is a digest of the changes and one of their risks."""

import hashlib
from collections.abc import Sequence

import msgspec

from cuesta.domain.change_sets import ChangeSet
from cuesta.risk.warnings import RiskWarning
from cuesta.storage.errors import ConflictError
from cuesta.storage.plans.change_records import build_conflict
from cuesta.storage.ranches.transactions import LockedRanch


async def check_reviewed_changes(
    ranch: LockedRanch, change_set: ChangeSet, expected_digest: str | None
) -> None:
    if expected_digest is not None and not expected_digest.startswith(change_set.digest):
        message = "the result is no longer that of expected_changes"
        raise await build_conflict(ranch, change_set.herd_keys, "plan_changed", message)


def add_reviewed_risks(
    change_set: ChangeSet, warnings: Sequence[RiskWarning], expected_digest: str | None
) -> ChangeSet:
    """Complete the digest. It omits the counts and positions of warnings, which every report can change."""
    risks = {
        (warning.code, warning.severity, warning.herd_id or "", hazard_name)
        for warning in warnings
        if warning.severity != "note"
        for hazard_name in warning.parameters.get("names", [""])
    }
    digest = change_set.digest + hashlib.sha256(msgspec.json.encode(sorted(risks))).hexdigest()[:16]
    if expected_digest not in (None, digest):
        raise ConflictError("the warnings are no longer those of expected_changes", "plan_changed")
    return msgspec.structs.replace(change_set, digest=digest)
