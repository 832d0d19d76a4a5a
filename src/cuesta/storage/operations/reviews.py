"""Saves only what was reviewed: `expected_changes` is a digest of the changes and of each risk."""

import hashlib
import re
from collections.abc import Sequence
from itertools import pairwise

import msgspec
import numpy as np

from cuesta.domain.change_sets import ChangeSet
from cuesta.risk.warnings import RiskWarning
from cuesta.storage.errors import ConflictError
from cuesta.storage.plans.change_records import build_conflict
from cuesta.storage.ranches.transactions import LockedRanch

RISK_SEPARATOR = "."
_MAX_VALUE_COUNT = 400  # A digest is sent in a URL, and each 32-bit value adds up to 9 characters.
_SKETCH = re.compile(f"[0-9a-f]{{{8 * _MAX_VALUE_COUNT}}}")
_PRIME = 2**32 - 5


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
    """Return a digest for each kind of warning, herd and hazard, or one sketch if those are too many.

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
    hashes = [int.from_bytes(hashlib.sha256(msgspec.json.encode([risk])).digest()[:4]) for risk in risks]
    if len(hashes) <= _MAX_VALUE_COUNT:
        return "".join(f"{RISK_SEPARATOR}{risk_hash:08x}" for risk_hash in hashes)
    return RISK_SEPARATOR + "".join(f"{value:08x}" for value in _compute_sketch(hashes))


def is_reviewed(digest: str, expected_digest: str | None) -> bool:
    """A risk that has disappeared since the review needs no further one."""
    if expected_digest is None:
        return True
    changes, *risks = digest.split(RISK_SEPARATOR)
    reviewed_changes, *reviewed_risks = expected_digest.split(RISK_SEPARATOR)
    if changes != reviewed_changes:
        return False
    if risks and (reviewed_sketch := _parse_sketch(reviewed_risks)):
        sketch = _parse_sketch(risks) or _compute_sketch([int(risk, 16) for risk in risks])
        return _is_subset(sketch, reviewed_sketch)
    return set(risks) <= set(reviewed_risks)


def _compute_sketch(hashes: Sequence[int]) -> list[int]:
    """Evaluate the product of `x + hash`, modulo `_PRIME`, at x = 1, 2, and so on. No factor is 0."""
    values = np.ones(_MAX_VALUE_COUNT, np.uint64)  # The product of two values has at most 64 bits.
    points = np.arange(1, _MAX_VALUE_COUNT + 1, dtype=np.uint64)
    for each in hashes:
        values = values * (points + np.uint64(each % (_PRIME - _MAX_VALUE_COUNT))) % np.uint64(_PRIME)
    return list(map(int, values))


def _parse_sketch(parts: Sequence[str]) -> list[int]:
    if not (parts and _SKETCH.fullmatch(parts[0])):
        return []
    return [int(digits, 16) for digits in re.findall(".{8}", parts[0])]


def _is_subset(sketch: Sequence[int], superset_sketch: Sequence[int]) -> bool:
    """Only for a subset is the quotient a polynomial, whose finite differences of higher order are 0.

    The result is False also if the subset lacks `_MAX_VALUE_COUNT - 1` or more elements.
    """
    values = [
        dividend * pow(divisor, -1, _PRIME) for dividend, divisor in zip(superset_sketch, sketch, strict=True)
    ]
    while len(values) > 1:
        values = [(right - left) % _PRIME for left, right in pairwise(values)]
    return values == [0]
