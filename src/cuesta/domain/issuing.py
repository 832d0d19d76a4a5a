"""Assigns versions to the plans that an operation has produced.

A version replaces, on the collar, every lower version that activates at the same time or later, and nothing
else can withdraw one. So a collar keeps the versions of the steps before the first one that changes, and gets
new ones from there on. The version that is due is always the highest one whose time has come.

A collar that was penned or joined its herd late cannot share the herd's lower versions. It gets its own only
for the next moves of the plan, and one more whenever a move becomes due. All such collars of a herd share
those further versions, so they end up in one cohort (journal/pens-and-long-plans.md).
"""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass, replace
from itertools import pairwise
from typing import NamedTuple

from cuesta.domain.schedules import OVERTAKEN_MOVE_KEY, Schedule, compute_horizon
from cuesta.domain.state import Cohort, EditDraft, Herd, NewEdit, PlanState
from cuesta.domain.timelines import Step, Timeline, count_own_steps

# A pending move has a handover also for a collar that has missed up to this many moves before it.
MISSED_MOVE_LIMIT = 16


class NewVersion(NamedTuple):
    """A version that is new to a cohort. If another cohort has it, only `edit_id` applies, unless empty."""

    version: int
    edit_id: str
    activate_at: int | None


class Predecessor(NamedTuple):
    """The step that most collars have before a new version."""

    version: int
    move_key: int
    # The pending version that the new one reissues, whose handover still holds if it followed the
    # same move.
    reissued_version: int | None


class Route(NamedTuple):
    """The versions through which some collars go after an operation."""

    dev_euis: frozenset[str]
    # This version was due before the route. It is 0 for collars that are entering service.
    origin_version: int
    versions: Sequence[int]  # The due version is first.
    start_times: Sequence[float]


@dataclass(frozen=True)
class IssuedCohort:
    cohort_id: str
    herd_key: str
    individual_moves: Timeline
    schedule: Schedule
    edit_ids: Sequence[str]  # There is one id for each step, including the steps beyond `schedule`.
    collar_count: int
    changed_dev_euis: list[str]  # These collars had another cohort or other versions.
    has_new_due_version: bool  # True if the due version is new for any collar of the cohort.
    new_versions: list[NewVersion]
    withdrawn_versions: list[int]


@dataclass(frozen=True)
class Issue:
    last_version: int
    edits: Sequence[NewEdit]
    edit_versions: Mapping[str, int]  # This maps the id of each of `edits` to its version.
    herds: Sequence[Herd]
    cohorts: Sequence[IssuedCohort]
    predecessors: Mapping[int, Predecessor]  # The key is the new version.
    routes: Sequence[Route]  # These routes have a new version with a fence.
    adopted_routes: Sequence[Route]  # The due version of these routes was issued for other collars.


@dataclass
class _Part:
    """A cohort of the operation's result, with the versions that it has so far."""

    cohort: Cohort
    steps: list[Step]
    edit_ids: list[str]
    versions: list[int]
    has_adopted_versions: bool = False

    @property
    def is_unchanged(self) -> bool:
        return len(self.versions) == len(self.steps) and self.versions == self.cohort.schedule.versions

    @property
    def merge_key(self) -> tuple[str, object]:
        """Return the herd's key, and a value that is equal for the parts that will have the same versions."""
        return self.cohort.herd_key, (self.cohort.individual_moves, tuple(self.versions) or self.edit_ids[0])

    def list_unissued_steps(self) -> list[tuple[float, str]]:
        indexes = range(len(self.versions), len(self.steps))
        return [(self.steps[index].starts_at, self.edit_ids[index]) for index in indexes]


def issue_versions(
    before: PlanState, after: PlanState, version_floor: int, unserved_dev_euis: Set[str] = frozenset()
) -> Issue:
    """`version_floor` is the highest version that can have been issued before a restore.

    The collars of `unserved_dev_euis` need a handover that their new herd's versions lack, and adopt none.
    """
    removal_id = after.derive_id("removal")
    parts = [
        _start_part(after, cohort, version_floor, removal_id) for cohort in after.cohorts if cohort.herd_key
    ]
    _adopt_versions(
        [part for part in parts if part.cohort.dev_euis.isdisjoint(unserved_dev_euis)], version_floor
    )
    _limit_to_horizon(parts)
    unissued = {step for part in parts for step in part.list_unissued_steps()}
    edits = list(after.new_edits)
    if removal_times := [time for time, edit_id in unissued if edit_id == removal_id]:
        time = min(removal_times)
        draft = EditDraft(kind="removal", activate_at=int(time) if time > after.now else None)
        edits.append(NewEdit(removal_id, draft, time))
    own_steps = [(edit.starts_at, edit.edit_id) for edit in edits]
    ordered = sorted([*own_steps, *sorted(unissued.difference(own_steps))], key=lambda step: step[0])
    versions = {step: version for version, step in enumerate(ordered, after.last_version + 1)}
    for part in parts:
        part.versions += [versions[step] for step in part.list_unissued_steps()]

    edit_versions = {edit_id: versions[time, edit_id] for time, edit_id in own_steps}
    spare_version = after.last_version + len(versions) + 1
    herds = [_set_version(before, after, herd, edit_versions, spare_version) for herd in after.herds.values()]
    last_version = max([spare_version - 1, *(herd.version for herd in herds)])
    activation_times = {edit_versions[edit.edit_id]: edit.draft.activate_at for edit in edits}
    cohorts = _merge_parts(before, parts, activation_times)
    adopted_routes = [_build_route(before, part) for part in parts if part.has_adopted_versions]
    return Issue(
        last_version=last_version,
        edits=edits,
        edit_versions=edit_versions,
        herds=herds,
        cohorts=cohorts,
        predecessors=_find_predecessors(before, parts),
        routes=[_build_route(before, part) for part in parts if _has_new_fence(before, part)],
        adopted_routes=[route for route in adopted_routes if route.versions[0] != route.origin_version],
    )


def _has_new_fence(before: PlanState, part: _Part) -> bool:
    pairs = zip(part.versions, part.steps, strict=True)
    return any(version > before.last_version and step.move.fence_digest for version, step in pairs)


def _build_route(before: PlanState, part: _Part) -> Route:
    start_times = [step.starts_at for step in part.steps]
    return Route(part.cohort.dev_euis, _get_origin_version(before, part), part.versions, start_times)


def _get_origin_version(before: PlanState, part: _Part) -> int:
    # The versions of a collar that is entering service may be another ranch's.
    return before.get_origin(part.cohort).schedule.versions[0] if part.cohort.cohort_id else 0


def _find_predecessors(before: PlanState, parts: Sequence[_Part]) -> dict[int, Predecessor]:
    pending_versions: dict[int, int] = {}
    for cohort in before.cohorts:
        pending_versions.update(zip(cohort.schedule.move_keys[1:], cohort.schedule.versions[1:], strict=True))
    collar_counts: Counter[tuple[int, Predecessor]] = Counter()
    for part in parts:
        if part.versions[-1] <= before.last_version:
            continue
        schedule = before.get_origin(part.cohort).schedule
        predecessors = [Predecessor(_get_origin_version(before, part), schedule.move_keys[0], None)]
        for version, ((_, move, _), (_, following, _)) in zip(
            part.versions, pairwise(part.steps), strict=False
        ):
            # Only a move far ahead keeps its handover. A nearer one must name what collars hold now.
            is_near = len(predecessors) <= MISSED_MOVE_LIMIT
            is_chosen_anew = is_near or move.fence_digest == following.fence_digest
            predecessors.append(
                Predecessor(
                    version, move.key, None if is_chosen_anew else pending_versions.get(following.key)
                )
            )
        for version, predecessor in zip(part.versions, predecessors, strict=True):
            if predecessor.version and version > before.last_version:
                collar_counts[version, predecessor] += len(part.cohort.dev_euis)
    return dict(pair for pair, _ in reversed(collar_counts.most_common()))


def _start_part(state: PlanState, cohort: Cohort, version_floor: int, removal_id: str) -> _Part:
    steps = state.list_steps(cohort)
    count = 0 if cohort.restated_edit_id else _count_kept_steps(cohort.schedule, steps, version_floor)
    edit_ids = [step.move.edit_id for step in steps]
    edit_ids[0] = cohort.restated_edit_id or edit_ids[0]
    edit_ids[count:] = [edit_id or removal_id for edit_id in edit_ids[count:]]
    return _Part(cohort, steps, edit_ids, list(cohort.schedule.versions[:count]))


def _count_kept_steps(schedule: Schedule, steps: Sequence[Step], version_floor: int) -> int:
    count = 0
    for step, starts_at, key in zip(steps, schedule.start_times, schedule.move_keys, strict=False):
        if step.move.key != key or (count and step.starts_at != starts_at):
            break
        count += 1
    if count == len(steps) == len(schedule.versions):
        return count
    if count > 1 and schedule.versions[1] <= version_floor:
        return 1  # A change that the restore lost may have replaced the pending moves on the collar.
    is_withdrawn = 0 < count < len(schedule.versions)
    if is_withdrawn and (count == len(steps) or steps[count].starts_at > schedule.start_times[count]):
        return count - 1  # Only the preceding step is early enough to replace the withdrawn one.
    return count


def _adopt_versions(parts: Sequence[_Part], version_floor: int) -> None:
    """Let collars that join a herd share its versions, if those are above their own."""
    unchanged = sorted((part for part in parts if part.is_unchanged), key=lambda part: part.versions)
    highest = {(part.cohort.herd_key, part.cohort.individual_moves): part.versions for part in unchanged}
    for part in parts:
        cohort = part.cohort
        count = len(part.versions)
        versions = highest.get((cohort.herd_key, cohort.individual_moves), [])
        if (
            count < len(versions)
            and not cohort.restated_edit_id
            and OVERTAKEN_MOVE_KEY not in cohort.schedule.move_keys
            and versions[:count] == part.versions
            and versions[count] > max(cohort.schedule.versions[-1], version_floor)
        ):
            part.versions = list(versions)
            part.has_adopted_versions = True
            part.edit_ids = [step.move.edit_id for step in part.steps]


def _limit_to_horizon(parts: Sequence[_Part]) -> None:
    """Shorten the steps of all parts but those that will form the largest cohort that follows each herd."""
    follower_counts: Counter[tuple[str, object]] = Counter()
    for part in parts:
        if not part.cohort.individual_moves:
            follower_counts[part.merge_key] += len(part.cohort.dev_euis)
    part_counts = Counter(part.cohort.herd_key for part in parts)
    main_keys = {key[0]: key for key, _ in reversed(follower_counts.most_common())}
    for part in parts:
        step_count = 1 + compute_horizon(part_counts[part.cohort.herd_key])
        if len(part.steps) > step_count and part.merge_key != main_keys.get(part.cohort.herd_key):
            # A further version is needed to replace those that the part has not kept.
            needed_count = len(part.versions) + (len(part.versions) < len(part.cohort.schedule.versions))
            part.steps = part.steps[: max(step_count, needed_count, count_own_steps(part.steps))]


def _merge_parts(
    before: PlanState, parts: Sequence[_Part], activation_times: Mapping[int, int | None]
) -> list[IssuedCohort]:
    """Form one cohort of equal parts. It continues a stored one if it can, which spares its collars' rows."""
    groups: defaultdict[object, list[_Part]] = defaultdict(list)
    continued: dict[object, Cohort] = {}
    used_ids: set[str | None] = {None}
    for part in sorted(parts, key=lambda part: (not part.is_unchanged, -len(part.cohort.dev_euis))):
        key = part.cohort.herd_key, part.cohort.individual_moves, tuple(part.versions)
        groups[key].append(part)
        origin = before.get_origin(part.cohort)
        is_available = key not in continued and origin.cohort_id not in used_ids
        if is_available and origin.herd_key == part.cohort.herd_key and not part.has_adopted_versions:
            continued[key] = origin
            used_ids.add(origin.cohort_id)
    return [
        _build_cohort(group, continued.get(key), before.derive_id(f"cohort {index}"), activation_times)
        for index, (key, group) in enumerate(groups.items())
    ]


def _build_cohort(
    parts: Sequence[_Part], stored: Cohort | None, new_id: str, activation_times: Mapping[int, int | None]
) -> IssuedCohort:
    cohort, steps, edit_ids, versions = parts[0].cohort, parts[0].steps, parts[0].edit_ids, parts[0].versions
    cohort_id = (stored and stored.cohort_id) or new_id
    stored_versions = stored.schedule.versions if stored else []
    known_versions = {0, *stored_versions}
    # A reissued due fence has no time, so that it activates whatever the collar's clock says.
    times = [activation_times.get(versions[0]), *(int(step.starts_at) for step in steps[1:])]
    changed = [part for part in parts if not part.is_unchanged or part.cohort.cohort_id != cohort_id]
    return IssuedCohort(
        cohort_id=cohort_id,
        herd_key=cohort.herd_key,
        individual_moves=cohort.individual_moves,
        schedule=Schedule(versions, [step.starts_at for step in steps], [step.move.key for step in steps]),
        edit_ids=edit_ids,
        collar_count=sum(len(part.cohort.dev_euis) for part in parts),
        changed_dev_euis=[dev_eui for part in changed for dev_eui in part.cohort.dev_euis],
        has_new_due_version=any(part.cohort.schedule.versions[0] != versions[0] for part in parts),
        new_versions=[
            new_version
            for new_version in map(NewVersion, versions, edit_ids, times)
            if new_version[0] not in known_versions
        ],
        withdrawn_versions=sorted(set(stored_versions[1:]).difference(versions)),
    )


def _set_version(
    before: PlanState, after: PlanState, herd: Herd, edit_versions: Mapping[str, int], spare_version: int
) -> Herd:
    if before.summarize_herd_plan(before.herds.get(herd.key, herd)) == after.summarize_herd_plan(herd):
        return herd
    versions = [edit_versions[move.edit_id] for move in herd.moves if move.edit_id in edit_versions]
    return replace(herd, version=max(versions, default=spare_version))
