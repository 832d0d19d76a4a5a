"""Saves only what was reviewed: `expected_changes` is a digest of the changes and of each risk."""

import hashlib
from collections.abc import Sequence
from itertools import groupby

import msgspec

from cuesta.domain.change_sets import ChangeSet
from cuesta.risk.warnings import RiskWarning
from cuesta.storage.errors import ConflictError
from cuesta.storage.plans.change_records import build_conflict
from cuesta.storage.ranches.transactions import LockedRanch

RISK_SEPARATOR = "."
_MAX_RISK_DIGEST_COUNT = 400  # A digest is sent in a URL, and each of these adds 9 characters.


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
    """Return a digest for each kind of warning, herd and hazard, or for each kind if those are too many.

    They omit the counts and positions that reports change.
    """
    risks = sorted(
        {
            (warning.code, warning.severity, warning.herd_id or "", hazard_name)
            for warning in warnings
            for hazard_name in warning.parameters.get("names", [""])
            if warning.severity != "note"
        }
    )
    field_count = None if len(risks) <= _MAX_RISK_DIGEST_COUNT else 2
    return "".join(
        RISK_SEPARATOR + hashlib.sha256(msgspec.json.encode(list(group))).hexdigest()[:8]
        for _, group in groupby(risks, key=lambda risk: risk[:field_count])
    )


def is_reviewed(digest: str, expected_digest: str | None) -> bool:
    """A risk that has disappeared since the review needs no further one."""
    return expected_digest is None or set(digest.split(RISK_SEPARATOR)) <= set(
        expected_digest.split(RISK_SEPARATOR)
    )
