"""Chooses what a protocol 3 collar is sent besides fences and groups: new keys, and requests for its state.

A command is repeated until a report shows its result, so no record of sending it is needed.
"""

from cuesta.domain.collar_keys import MAX_LOST_ROTATION_COUNT
from cuesta.protocol.fragment import NO_HINT, Fragment, encode_fragment
from cuesta.protocol.v3.commands import (
    CAPABILITIES_REQUEST_DATA,
    COMMAND_TRANSFER,
    STATE_REQUEST_DATA,
    Command,
    SetCollarKey,
    SetPublicKey,
    build_command_payload,
)
from cuesta.reconciler.collars.state import CollarState
from cuesta.reports.trackers import get_authenticated_tracker

_STATE_REQUEST = encode_fragment(Fragment(COMMAND_TRANSFER, 0, NO_HINT, STATE_REQUEST_DATA))
_CAPABILITIES_REQUEST = encode_fragment(Fragment(COMMAND_TRANSFER, 0, NO_HINT, CAPABILITIES_REQUEST_DATA))
# The pause doubles with each attempt, so that a deaf collar costs little airtime.
_FIRST_PAUSE_S = 120.0
_MAX_PAUSE_S = 3600.0
_MIN_SLOW_SPREADING_FACTOR = 11  # The whole state then takes over a second of airtime.


def choose_command_payload(collar: CollarState, now: float, blocks_fence: bool) -> bytes | None:
    """Return the payload with which to answer the latest uplink, if a command is needed and due.

    `blocks_fence` means that a fence waits until the collar's reports can be read, which allows no pause.
    """
    tracker, record = get_authenticated_tracker(collar), collar.record
    if tracker is None:
        return None
    command: Command | None = None
    if record.is_key_rotation_pending:
        command = SetCollarKey(collar.keyring.list_next_keys(record.dev_eui, record.key)[0])
    elif not (tracker.needs_whole_state or collar.has_signing_key or _has_later_signing_key(collar)):
        command = SetPublicKey(collar.keyring.signing_key.public_key)
    elif not tracker.needs_whole_state:
        collar.command_pause_s = collar.command_due_at = 0.0
        return None
    if now < collar.command_due_at and not (blocks_fence and command is None):
        return None
    if command is None:
        # A wrong tag can be due to an unknown epoch, which only the whole state has.
        is_short = collar.spreading_factor >= _MIN_SLOW_SPREADING_FACTOR and not tracker.rejection
        return _CAPABILITIES_REQUEST if is_short and not collar.announced_capabilities else _STATE_REQUEST
    return build_command_payload(record.key, record.dev_eui, collar.take_command_counter(now), command)


def record_command(collar: CollarState, payload: bytes, now: float) -> None:
    if payload in (_STATE_REQUEST, _CAPABILITIES_REQUEST) and (tracker := get_authenticated_tracker(collar)):
        tracker.record_state_request()
    collar.command_pause_s = min(2 * collar.command_pause_s or _FIRST_PAUSE_S, _MAX_PAUSE_S)
    collar.command_due_at = now + collar.command_pause_s


def _has_later_signing_key(collar: CollarState) -> bool:
    """A restore that has lost a rotation must not give a collar the replaced key again."""
    offsets = range(1, MAX_LOST_ROTATION_COUNT + 1)
    return any(collar.public_key_id == collar.keyring.get_public_key_id(offset) for offset in offsets)
