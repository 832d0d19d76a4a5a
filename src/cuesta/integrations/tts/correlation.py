"""Carries a downlink's id through the server, which returns an item's correlation ids in its events.

A group's device has no DevEUI, so its items also carry that of a member.
"""

import re
from collections.abc import Iterable

_DOWNLINK_PREFIX = "cuesta:downlink:"
_MEMBER_PREFIX = "cuesta:member:"
_DOWNLINK_PATTERN = re.compile(_DOWNLINK_PREFIX + r"([0-9]{1,18})")
_MEMBER_PATTERN = re.compile(_MEMBER_PREFIX + r"([0-9A-F]{16})")


def format_correlation_id(downlink_id: int) -> str:
    return f"{_DOWNLINK_PREFIX}{downlink_id}"


def list_group_correlation_ids(downlink_id: int, dev_eui: str) -> tuple[str, ...]:
    return format_correlation_id(downlink_id), _MEMBER_PREFIX + dev_eui


def find_downlink_id(correlation_ids: Iterable[str]) -> int | None:
    value = _find_value(_DOWNLINK_PATTERN, correlation_ids)
    return None if value is None else int(value)


def find_member_dev_eui(correlation_ids: Iterable[str]) -> str | None:
    return _find_value(_MEMBER_PATTERN, correlation_ids)


def _find_value(pattern: re.Pattern[str], correlation_ids: Iterable[str]) -> str | None:
    return next((match[1] for match in map(pattern.fullmatch, correlation_ids) if match), None)
