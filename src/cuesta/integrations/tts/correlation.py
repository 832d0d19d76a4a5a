"""Carries a downlink's id through the server, which returns an item's correlation ids in its events."""

import re
from collections.abc import Iterable

_PREFIX = "cuesta:downlink:"
_PATTERN = re.compile(_PREFIX + r"([0-9]{1,18})")


def format_correlation_id(downlink_id: int) -> str:
    return f"{_PREFIX}{downlink_id}"


def find_downlink_id(correlation_ids: Iterable[str]) -> int | None:
    return next((int(match[1]) for match in map(_PATTERN.fullmatch, correlation_ids) if match), None)
