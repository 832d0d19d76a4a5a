"""Finds each version that a collar can have enforced between two of its receipts.

A missing receipt proves nothing: the collar can have received the version, and activated it out of coverage.
Only a receipt for a later version that arrived before the activation time rules that out.
A handover keeps a replaced fence open, so that fence too is ruled out only by evidence.
"""

import math
from collections.abc import Container, Iterable, Mapping, Sequence

from cuesta.domain.handovers import VersionFence
from cuesta.domain.history import Interval
from cuesta.domain.status import EARLY_ACTIVATION_S
from cuesta.protocol.fence import Fence
from cuesta.protocol.handover import MAX_OPEN_FENCE_COUNT


def find_earliest_activations(
    intervals: Sequence[Interval], confirmed_times: Mapping[int, float], stored_times: Mapping[int, float]
) -> dict[int, float]:
    """Return the earliest time at which the collar can have activated each version that it can have.

    `intervals` are its versions in ascending order, and the mappings have the times of its receipts. A move
    that was reissued unchanged before it had a receipt is represented by its new version.
    """
    activation_times: dict[int, float] = {}
    # These describe the versions from the present one up to the next confirmed one.
    next_confirmed_at = math.inf
    has_fast_clock = False
    stored_intervals: list[Interval] = []
    possible_moves: set[tuple[str, float]] = set()
    for interval in reversed(intervals):
        version = interval.version
        move = (interval.edit_id, interval.due_from)
        if version in confirmed_times:
            next_confirmed_at = min(next_confirmed_at, confirmed_times[version])
            has_fast_clock = (interval.activate_at or 0) > next_confirmed_at + EARLY_ACTIVATION_S
            stored_intervals = []
            possible_moves = set()
        earliest_time = interval.assigned_at if has_fast_clock else interval.due_from
        if version in confirmed_times or (
            earliest_time <= next_confirmed_at
            and (version in stored_times or move not in possible_moves)
            and not any(
                later.assigned_at >= interval.withdrawn_at and stored_times[later.version] < earliest_time
                for later in stored_intervals
            )
        ):
            activation_times[version] = min(earliest_time, next_confirmed_at)
            possible_moves.add(move)
        if version in stored_times:
            stored_intervals.append(interval)
    return activation_times


def find_latest_deactivations(
    possible_versions: Mapping[int, VersionFence],
    confirmed_times: Mapping[int, float],
    handover_versions: Container[int],
    settled_times: Mapping[int, float],
) -> dict[int, float]:
    """Return the time by which the collar had stopped enforcing each version that it certainly has.

    The confirmations of `handover_versions` cover a handover. `settled_times` has the first report of a
    version with no open fence. A fence that is confirmed again is represented by its new version.
    """
    versions = sorted({*possible_versions, *confirmed_times, *settled_times})
    replaced_times = _find_first_confirmations(versions, confirmed_times)
    end_times: dict[int, float] = {}
    # Each version that can be active or open has the later fences that must then be active or open too.
    enforced: dict[int, set[Fence]] = {}
    confirmed_version = 0
    for version in versions:
        new = possible_versions.get(version)  # None for a version of another ranch.
        if new and new.handover.is_correction:  # It can close any of the open fences and keep an older one.
            enforced = {enforced_version: set() for enforced_version in enforced}
        if version in confirmed_times:
            held = {enforced_version: possible_versions[enforced_version] for enforced_version in enforced}
            kept = (
                _list_kept_versions(held, confirmed_version, new, version in handover_versions) if new else ()
            )
            for each in held:
                if new:
                    enforced[each].add(new.fence)
                if each not in kept or len(enforced[each]) > MAX_OPEN_FENCE_COUNT:
                    end_times[each] = replaced_times[version]
                    del enforced[each]
            confirmed_version = version
        if version in settled_times:
            for each in [
                enforced_version for enforced_version in enforced if enforced_version < confirmed_version
            ]:
                end_times[each] = max(settled_times[version], replaced_times[confirmed_version])
                del enforced[each]
        if new:
            enforced[version] = set()
    return end_times


def _find_first_confirmations(
    versions: Iterable[int], confirmed_times: Mapping[int, float]
) -> dict[int, float]:
    """Return when each of `versions`, or any later one, was first confirmed."""
    times = {}
    time = math.inf
    for version in sorted(versions, reverse=True):
        times[version] = time = min(time, confirmed_times.get(version, math.inf))
    return times


def _list_kept_versions(
    held: Mapping[int, VersionFence], confirmed_version: int, new: VersionFence, has_handover: bool
) -> list[int]:
    """Return the versions of `held` that can stay open when `new` follows `confirmed_version`."""
    # A collar ignores a move to its active fence, so the handover into that fence continues.
    continued_versions = [
        version
        for version, held_version in held.items()
        if held_version.fence == new.fence
        and (
            version == confirmed_version
            or (version > confirmed_version and held_version.handover.predecessors)
        )
    ]
    version_limit = math.inf if has_handover else max(continued_versions, default=0)
    return [
        version
        for version, held_version in held.items()
        if version < version_limit and held_version.fence.rings and held_version.fence != new.fence
    ]
