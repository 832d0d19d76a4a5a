"""Operations that add moves: edits, transit moves, whole plans and the emergency release."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence, Set
from dataclasses import replace
from datetime import UTC, datetime
from typing import Literal

from msgspec import structs

from cuesta.domain.errors import ConflictError, InvalidInputError
from cuesta.domain.state import Cohort, EditDraft, Herd, NewEdit, PlanState
from cuesta.domain.timelines import (
    Move,
    Timeline,
    Transit,
    digest_fence,
    find_individual_move,
    get_due_move,
    list_due_moves,
    list_pending_moves,
    sort_moves,
)
from cuesta.domain.transits import (
    TransitBasis,
    TransitOutdatedError,
    drop_stale_transits,
    extend_due_transit,
    get_transit_origin,
    link_transits,
    mark_transits,
)

ScheduledMovePolicy = Literal["cancel", "keep"]


class ScheduledMoveError(ConflictError):
    def __init__(self, moves: Sequence[Move]) -> None:
        super().__init__(
            f"the edit would activate before {len(moves)} scheduled moves, the first of which is "
            f'{moves[0].edit_id}; set scheduled_moves to "cancel" or "keep"',
            "scheduled_move_conflict",
            count=len(moves),
        )


def edit_herd(
    state: PlanState, herd: Herd, draft: EditDraft, policy: ScheduledMovePolicy | None, ends_pens: bool
) -> PlanState:
    state, [move] = _create_moves(state, [draft], herd.key)
    if ends_pens:
        state = _drop_individual_moves(state, {herd.key})
    return set_moves(state, herd, _insert_move(herd.moves, move, policy))


def edit_collars(
    state: PlanState,
    dev_euis: Set[str],
    draft: EditDraft,
    policy: ScheduledMovePolicy | None,
    ends_at: float | None,
) -> PlanState:
    state, [move] = _create_moves(state, [draft], None)
    if ends_at is not None and ends_at <= move.starts_at:
        raise InvalidInputError("until must be in the future and after the activation", "end_before_start")
    selected, cohorts = state.partition_cohorts(dev_euis)
    for cohort in selected:
        own_move = (
            structs.replace(move, ends_at=ends_at) if ends_at else _set_end(state, cohort, move, policy)
        )
        moves = _insert_move(cohort.individual_moves, own_move, policy)
        cohorts.append(replace(cohort, individual_moves=moves))
    return replace(state, cohorts=cohorts)


def add_transit_move(
    state: PlanState,
    herd: Herd,
    drafts: Sequence[EditDraft],
    basis: TransitBasis,
    policy: ScheduledMovePolicy | None,
) -> PlanState:
    """`drafts` are the transit fence and the destination."""
    if basis.herd_version != herd.version:
        raise TransitOutdatedError
    state, [corridor, destination] = _create_moves(state, drafts, herd.key)
    if destination.starts_at <= corridor.starts_at:
        raise InvalidInputError("the destination must activate after the transit starts", "end_before_start")
    if basis.origin_digest != get_transit_origin(herd.moves, state.now, corridor.starts_at).fence_digest:
        raise TransitOutdatedError
    moves = tuple(move for move in herd.moves if move.starts_at != destination.starts_at)
    if policy == "keep" and any(
        corridor.starts_at < move.starts_at < destination.starts_at for move in moves
    ):
        raise ConflictError("a move during the transit cannot be kept", "move_during_transit")
    transit = Transit(basis.origin_digest, destination.fence_digest, destination.starts_at)
    moves = _insert_move(moves, structs.replace(corridor, transit=transit), policy)
    return set_moves(state, herd, [*moves, destination])


def replace_plan(
    state: PlanState, herd: Herd, drafts: Sequence[EditDraft], pending_edits: Mapping[str, EditDraft]
) -> PlanState:
    """Make `drafts` the herd's pending moves. `pending_edits` has the edits of the present ones, by id."""
    times = Counter(draft.activate_at or 0 for draft in drafts)
    if len(times) < len(drafts):
        time = datetime.fromtimestamp(times.most_common(1)[0][0], UTC)
        message = f"two moves of the plan have the same time, {time:%Y-%m-%d %H:%M %Z}"
        raise InvalidInputError(message, "duplicate_move_time")
    if times and min(times) <= state.now:
        raise InvalidInputError("every move of a plan must be in the future", "activation_in_past")
    former_moves = list_pending_moves(herd.moves, state.now)
    pending = {_build_match_key(move, pending_edits[move.edit_id]): move for move in former_moves}
    state, drafted_moves = _create_moves(state, drafts, herd.key)
    moves = sort_moves(
        pending.get(_build_match_key(move, draft), move)
        for move, draft in zip(drafted_moves, drafts, strict=True)
    )
    moves = mark_transits(get_due_move(herd.moves, state.now), former_moves, moves)
    state = set_moves(state, herd, [*list_due_moves(herd.moves, state.now), *moves])
    used_moves = {move.edit_id: move for move in state.herds[herd.key].moves}
    new_edits = (
        edit._replace(draft=replace(edit.draft, kind="transit")) if used_moves[edit.edit_id].transit else edit
        for edit in state.new_edits
        if edit.edit_id in used_moves
    )
    state = replace(state, new_edits=tuple(new_edits))
    # Discarded drafts leave gaps in the keys, which no version accounts for.
    keys = {edit.edit_id: key for key, edit in enumerate(state.new_edits, state.last_version + 1)}
    moves = tuple(
        structs.replace(move, key=keys.get(move.edit_id, move.key)) for move in state.herds[herd.key].moves
    )
    return state.put_herds([replace(herd, moves=link_transits(former_moves, moves, set(keys.values())))])


def release_herds(state: PlanState, herd_keys: Set[str]) -> PlanState:
    state, [move] = _create_moves(state, [EditDraft(kind="release", urgent=True)], None)
    move = structs.replace(move, release_id=state.change_id)
    return _drop_individual_moves(state, herd_keys).put_herds(
        replace(herd, moves=(*list_due_moves(herd.moves, state.now), move))
        for key, herd in state.herds.items()
        if key in herd_keys
    )


def set_moves(state: PlanState, herd: Herd, moves: Iterable[Move]) -> PlanState:
    timeline = extend_due_transit(herd.moves, sort_moves(moves), state.now)
    return state.put_herds([replace(herd, moves=drop_stale_transits(timeline, state.now))])


def _build_match_key(move: Move, edit: EditDraft) -> tuple[object, ...]:
    return move.starts_at, move.fence_digest, move.handover, edit.urgent, edit.paddock_name


def _create_moves(
    state: PlanState, drafts: Sequence[EditDraft], herd_key: str | None
) -> tuple[PlanState, list[Move]]:
    """Create moves with keys after `last_version`. Each new edit takes a version, so no key repeats."""
    moves, edits = [], []
    for key, draft in enumerate(drafts, state.last_version + 1):
        edit_id = state.derive_id(f"move {key}")
        starts_at = max(draft.activate_at or 0, state.now)
        moves.append(
            Move(
                key,
                edit_id,
                starts_at,
                digest_fence(draft.fence),
                starts_at > state.now,
                handover=draft.handover,
            )
        )
        edits.append(NewEdit(edit_id, draft, starts_at, herd_key))
    return replace(state, new_edits=tuple(edits)), moves


def _insert_move(timeline: Timeline, move: Move, policy: ScheduledMovePolicy | None) -> Timeline:
    earlier_moves = list_due_moves(timeline, move.starts_at)
    if move.is_scheduled:
        earlier_moves = tuple(
            earlier_move for earlier_move in earlier_moves if earlier_move.starts_at < move.starts_at
        )
    later_moves = list_pending_moves(timeline, move.starts_at)
    if later_moves and policy is None:
        raise ScheduledMoveError(later_moves)
    return *earlier_moves, move, *(later_moves if policy == "keep" else ())


def _set_end(state: PlanState, cohort: Cohort, move: Move, policy: ScheduledMovePolicy | None) -> Move:
    later_moves = [step.move for step in state.list_steps(cohort) if step.starts_at > move.starts_at]
    if later_moves and policy is None:
        raise ScheduledMoveError(later_moves)
    if policy != "keep":
        return move
    herd_moves = state.get_herd_of(cohort).moves
    if replaced := find_individual_move(herd_moves, cohort.individual_moves, move.starts_at):
        ends_after = replaced.ends_after and move.starts_at
        return structs.replace(move, ends_at=replaced.ends_at, ends_after=ends_after)
    if list_pending_moves(herd_moves, move.starts_at):
        return structs.replace(move, ends_after=move.starts_at)
    return move


def _drop_individual_moves(state: PlanState, herd_keys: Set[str]) -> PlanState:
    cohorts = [
        replace(cohort, individual_moves=()) if cohort.herd_key in herd_keys else cohort
        for cohort in state.cohorts
    ]
    return replace(state, cohorts=cohorts)
