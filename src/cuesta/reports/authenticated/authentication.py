"""Finds the key, the counter and the position with which a report's tag is right."""

import hashlib
from collections.abc import Iterator
from contextlib import suppress

from cuesta.protocol.fence import Point
from cuesta.protocol.v3.report import Protocol3Report
from cuesta.protocol.v3.report_codec import AuthenticationError, authenticate_report
from cuesta.reports.authenticated.order import COUNTER_MODULUS, CounterOrder
from cuesta.reports.tracking import ObservedCollar

_KEY_ID_BYTES = 4
_COUNTER_WINDOW = 2**16  # A report has the low 16 bits of its counter, which 16 reboots use up.
_MAX_SKIPPED_WINDOW_COUNT = 3


def compute_key_id(key: bytes) -> bytes:
    return hashlib.sha256(key).digest()[:_KEY_ID_BYTES]


def find_key(
    collar: ObservedCollar, order: CounterOrder, payload: bytes, is_key_known: bool, is_overdue: bool
) -> tuple[bytes, Protocol3Report] | None:
    """Return the key that authenticates `payload`, and its report. Raise `DecodeError` if it is malformed.

    Each attempt adds 2**-32 to a forgery's chance, so only a collar that `is_overdue` gets unlikely ones.
    """
    record = collar.record
    counter = (order.report_number or 0) % COUNTER_MODULUS if is_key_known else 0
    for key, known_counter in _iterate_attempts(collar, counter, is_overdue):
        with suppress(AuthenticationError):
            points = _iterate_nearby_points(collar, order)
            return key, authenticate_report(payload, key, record.dev_eui, known_counter, points)
    return None


def _iterate_attempts(collar: ObservedCollar, counter: int, is_overdue: bool) -> Iterator[tuple[bytes, int]]:
    record = collar.record
    yield record.key, counter
    if is_overdue or record.is_key_rotation_pending:
        next_keys = collar.keyring.list_next_keys(record.dev_eui, record.key)
        yield from ((key, 0) for key in (next_keys if is_overdue else next_keys[:1]))
    if is_overdue:
        for window_count in range(1, _MAX_SKIPPED_WINDOW_COUNT + 1):
            yield record.key, (counter + window_count * _COUNTER_WINDOW) % COUNTER_MODULUS


def _iterate_nearby_points(collar: ObservedCollar, order: CounterOrder) -> Iterator[Point]:
    if order.nearby_point:
        yield order.nearby_point
    fences = collar.record.confirmed_fence, *(move.fence for move in collar.record.assignments[:1])
    yield from (fence.rings[0][0] for fence in fences if fence and fence.rings)
