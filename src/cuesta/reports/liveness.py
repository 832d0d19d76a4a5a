"""Decides whether a report is from after the latest escape and the latest restore."""

from zlib import crc32

from cuesta.domain.timestamps import MIN_RESTART_DURATION_S
from cuesta.protocol.fence import MAX_VERSION
from cuesta.protocol.fragment import Transfer
from cuesta.reports.tracking import ObservedCollar

_NONCE_COUNT = 2**24
MIN_NONCE_VERSION = MAX_VERSION - _NONCE_COUNT + 1


def build_nonce_transfer(seed: str) -> Transfer:
    """Return the transfer of a challenge. Its version is above all real ones."""
    return Transfer(MAX_VERSION - crc32(seed.encode()) % _NONCE_COUNT, is_raw=True, fragment_count=1)


def build_liveness_transfer(collar: ObservedCollar) -> Transfer:
    # The stored `escaped_at` can be outdated, so `first_arrived_at` gives each owner its own nonces.
    times = collar.tracker.order.escaped_at, collar.record.order_lost_at, collar.observation.first_arrived_at
    return build_nonce_transfer(str(times))


def has_proven_liveness(collar: ObservedCollar) -> bool:
    transfer = collar.reported_transfer
    return bool(transfer and transfer.version >= MIN_NONCE_VERSION) and transfer == build_liveness_transfer(
        collar
    )


def may_precede_restore(collar: ObservedCollar, now: float) -> bool:
    """Return whether the latest report agrees with a restored receipt, but can be from before the restore.

    A sequence of reports that lasts as long as a restart needs no challenge, because a live uplink would have
    interrupted a replay. A busy gateway therefore delays no herd for longer than that.
    """
    record, active = collar.record, collar.active
    if not (record.order_lost_at and active and active.receipt.version == record.confirmed_version):
        return False
    return not (
        (collar.observation.version_reported_at or 0) >= record.order_lost_at
        or now - collar.observation.first_arrived_at >= MIN_RESTART_DURATION_S
        or has_proven_liveness(collar)
    )
