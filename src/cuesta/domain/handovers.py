"""Chooses each new version's predecessors: the fences from which its collars can hand over into it.

A version names every fence that one of its collars can hold when it arrives, and that joins its own. The set
is saved with the version and never changes, so any node can give any collar its handover.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from cuesta.domain.errors import InvalidInputError
from cuesta.domain.holdings import Holding, Holdings, is_corrected, is_handover_requested
from cuesta.domain.issuing import MISSED_MOVE_LIMIT, Route
from cuesta.domain.openings import MIN_OPENING_WIDTH_M, has_walkable_opening
from cuesta.protocol.fence import MAX_PREDECESSOR_COUNT, Fence


class Handover(NamedTuple):
    predecessors: tuple[Fence, ...] = ()
    # The predecessor from which the animals are expected to come. It is None if their fence does not
    # join, in which case `predecessors` serves only collars that have missed a move.
    previous_fence: Fence | None = None
    is_correction: bool = False

    @property
    def needs_set(self) -> bool:
        """Return whether the single form of the protocol cannot express this handover."""
        return self.is_correction or len(self.predecessors) > 1


class VersionFence(NamedTuple):
    fence: Fence
    handover: Handover
    requested_handover: bool | None  # The handover that the edit requested.
    urgent: bool
    kind: str
    is_reissue: bool
    paddock_name: str | None


@dataclass
class _Origins:
    """The fences that the collars of one version can have before it."""

    is_due: bool = False
    # If `is_due`, this counts the animals by their present fence.
    enforced: Counter[Fence] = field(default_factory=Counter)
    # The preceding versions in the plan of each cohort.
    preceding_versions: list[int] = field(default_factory=list)
    # The fences of the due or stored moves that the version supersedes.
    replaced: list[Fence] = field(default_factory=list)
    # These fences are active or open now, or will be before the version ends.
    held: list[Fence] = field(default_factory=list)
    # The fences of earlier steps of the plan, the latest first.
    earlier: list[Fence] = field(default_factory=list)


def choose_handovers(
    versions: Mapping[int, VersionFence],
    usual_predecessors: Mapping[int, int],
    routes: Sequence[Route],
    holdings: Holdings,
) -> dict[int, Handover]:
    """Return the handover of those keys of `usual_predecessors` that have one.

    `usual_predecessors` maps a version to the one that precedes it in the plans of most collars, or to 0.
    """
    origins: defaultdict[int, _Origins] = defaultdict(_Origins)
    for route in routes:
        holding_counts: Counter[Holding] = Counter()
        # The order decides ties, and must be the same for a dry run in another process.
        groups = sorted(holdings.group_collars(route.dev_euis).items(), key=lambda group: min(group[1]))
        for holding, dev_euis in groups:
            holding_counts[holding.remove_foreign_fences()] += len(dev_euis)
        for index, version in enumerate(route.versions):
            if version in usual_predecessors:
                _add_origins(origins[version], route, index, holding_counts, versions)
    versions = dict(versions)
    handovers = {}
    for version in sorted(origins):
        new = versions[version]
        preceding = versions.get(usual_predecessors[version])
        _check_requested_handover(new, preceding)
        preceding_versions = usual_predecessors[version], *origins[version].preceding_versions
        planned = [
            versions[preceding_version]
            for preceding_version in dict.fromkeys(preceding_versions)
            if preceding_version in versions
        ]
        if (handover := _choose_handover(new, planned, origins[version])).predecessors:
            handovers[version], versions[version] = handover, new._replace(handover=handover)
    return handovers


def covers_holding(version: VersionFence, holding: Holding) -> bool:
    """Return whether the existing `version` gives a collar every handover that a new version would."""
    if not (
        holding.supports_handover
        and is_handover_requested(version.requested_handover, version.urgent, version.kind)
    ):
        return True
    joining = _select_joining(holding.remove_foreign_fences().list_possible_fences(math.inf), version.fence)
    return set(joining) <= set(version.handover.predecessors)


def list_excess_origins(holdings: Holdings, fence: Fence) -> list[Fence]:
    """Return the enforced fences for which the predecessors of a due move to `fence` can have no room."""
    counts: Counter[Fence] = Counter()
    for group in holdings.groups:
        counts.update(dict.fromkeys(group.holding.enforced[-1:], len(group.dev_euis)))
    if len(counts) <= MAX_PREDECESSOR_COUNT:
        return []
    joining = _select_joining((counted_fence for counted_fence, _ in counts.most_common()), fence)
    excess_count = max((counts[excess_fence] for excess_fence in joining[MAX_PREDECESSOR_COUNT:]), default=0)
    return [joining_fence for joining_fence in joining if counts[joining_fence] <= excess_count]


def _add_origins(
    origins: _Origins,
    route: Route,
    index: int,
    holding_counts: Counter[Holding],
    versions: Mapping[int, VersionFence],
) -> None:
    """Add what the collars of `route` can have before its step at `index`."""
    starts_at = route.start_times[index]
    ends_at = route.start_times[index + 1] if index + 1 < len(route.start_times) else math.inf
    earlier_versions = [route.origin_version, *route.versions[:index]][: -MISSED_MOVE_LIMIT - 2 : -1]
    origins.preceding_versions.append(earlier_versions[0])
    origins.earlier += (versions[version].fence for version in earlier_versions if version in versions)
    origins.is_due |= index == 0
    if index == 0 and route.origin_version in versions:
        origins.replaced.append(versions[route.origin_version].fence)
    # A body that starts with this version can arrive after the collar has activated its next stored move.
    held_until = math.nextafter(ends_at, math.inf)
    for holding, collar_count in holding_counts.most_common():
        origins.held += holding.list_possible_fences(held_until)
        origins.replaced += (move.fence for move in holding.moves if starts_at <= move.activate_at < ends_at)
        if index == 0 and holding.enforced:
            origins.enforced[holding.enforced[-1]] += collar_count


def _choose_handover(new: VersionFence, planned: Sequence[VersionFence], origins: _Origins) -> Handover:
    """`planned` holds the versions that precede `new` in its collars' plans, the most common first."""
    # A collar can have missed a preceding version of the same fence, and then needs that one's handover.
    inherited = next(
        (planned_version.handover for planned_version in planned if planned_version.fence == new.fence),
        Handover(),
    )
    if not is_handover_requested(new.requested_handover, new.urgent, new.kind):
        # A collar ignores a move to its active fence, so a handover that is in progress continues.
        is_in_progress = origins.is_due and not set(inherited.predecessors).isdisjoint(origins.enforced)
        return inherited if is_in_progress else Handover()
    enforced = [fence for fence, _ in origins.enforced.most_common()]
    expected = _select_joining(
        [*enforced, *(planned_version.fence for planned_version in planned)], new.fence
    )
    previous_fence = next(iter(expected), inherited.previous_fence)
    # The fences that collars hold now include all inherited ones that a due version can still need.
    unheld = (
        inherited.predecessors[: bool(inherited.previous_fence)] if origins.is_due else inherited.predecessors
    )
    candidates = *expected, *unheld, *origins.held, *origins.earlier
    predecessors = tuple(_select_joining(candidates, new.fence)[:MAX_PREDECESSOR_COUNT])
    is_correction = inherited.is_correction or any(
        predecessors != (replaced,) and is_corrected(replaced, new.fence)
        for replaced in set(origins.replaced)
    )
    return Handover(predecessors, previous_fence, is_correction)


def _select_joining(candidates: Iterable[Fence], fence: Fence) -> list[Fence]:
    return [candidate for candidate in dict.fromkeys(candidates) if has_walkable_opening(candidate, fence)]


def _check_requested_handover(new: VersionFence, preceding: VersionFence | None) -> None:
    if not (new.requested_handover and preceding and preceding.fence.rings and new.fence.rings):
        return
    if not (
        new.is_reissue or preceding.fence == new.fence or has_walkable_opening(preceding.fence, new.fence)
    ):
        raise InvalidInputError(
            f"handover requires an opening of {MIN_OPENING_WIDTH_M:g} m from the previous fence into "
            f"{new.paddock_name or 'the new one'}; use a transit move, or omit handover",
            "fences_do_not_join",
            paddock_name=new.paddock_name,
            width_m=MIN_OPENING_WIDTH_M,
        )
