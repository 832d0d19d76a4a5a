"""The life cycle of collars: registration, changes, retirement and replacement.

The queue limit does not apply. A DevEUI belongs to one ranch, even when retired, until it is transferred.
"""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from types import EllipsisType

from asyncpg import Record

from cuesta.domain import regrouping
from cuesta.domain.collar_keys import NO_CONSENT, KeyConsent
from cuesta.domain.regrouping import Regrouping
from cuesta.domain.state import PlanState
from cuesta.domain.suspensions import resume_plans
from cuesta.domain.timelines import FORMER_MOVE_KEY, Move, digest_fence
from cuesta.storage.collars.animal_keys import identify_animals
from cuesta.storage.collars.ear_tags import check_ear_tags, resolve_collar
from cuesta.storage.connection.batches import iterate_batches
from cuesta.storage.errors import ConflictError, InvalidInputError
from cuesta.storage.operations.collar_rows import Registration as Registration
from cuesta.storage.operations.collar_rows import lock_rows, retire_row, upsert_rows
from cuesta.storage.operations.periods import update_periods
from cuesta.storage.operations.regrouping import save_regrouping
from cuesta.storage.operations.saving import save_change
from cuesta.storage.operations.submissions import Outcome, Submission
from cuesta.storage.plans.change_records import (
    ChangeSummary,
    remove_collar_from_patches,
    replace_collar_in_patches,
)
from cuesta.storage.plans.edit_records import decode_fence
from cuesta.storage.plans.loading import load_collar_plans
from cuesta.storage.ranches.transactions import LockedRanch
from cuesta.storage.registration.key_changes import admit_keys
from cuesta.storage.risks.retired_collars import keep_release

TIMEOUT_PER_COLLAR_S = 0.001  # About 10 times the cost of registering one collar.


async def register_collars(
    ranch: LockedRanch,
    submission: Submission,
    registrations: Sequence[Registration],
    options: Regrouping,
    key_consent: KeyConsent = NO_CONSENT,
    is_same_animal: bool | None = None,
) -> Outcome:
    """Create, update or reactivate collars. `identify_animals` defines `is_same_animal`."""
    by_dev_eui: dict[str, Registration] = {}
    async for batch in iterate_batches(registrations):
        for each in batch:
            if by_dev_eui.setdefault(each.dev_eui, each) != each:
                raise InvalidInputError(f"collar {each.dev_eui} is listed twice with different values")
    herd_ids = {dev_eui: registration.herd_id for dev_eui, registration in by_dev_eui.items()}
    rows = await lock_rows(ranch, list(herd_ids))
    before = await load_collar_plans(ranch, list(rows), {*herd_ids.values(), options.copy_plan_from})
    after = await _add_inactive_collars(ranch, before, list(herd_ids), rows)
    after = regrouping.join_herds(after, herd_ids, options)
    new_tags = {
        dev_eui: registration.animal_id or None
        for dev_eui, registration in by_dev_eui.items()
        if registration.animal_id is not None
        and (dev_eui not in rows or rows[dev_eui]["animal_id"] != registration.animal_id)
    }
    returning_tags = {dev_eui: row["animal_id"] for dev_eui, row in rows.items() if row["cohort_id"] is None}
    await check_ear_tags(ranch, returning_tags | new_tags)
    await admit_keys(ranch, submission.author, registrations, key_consent)
    animal_keys = await identify_animals(ranch, returning_tags | new_tags, rows, is_same_animal)
    await upsert_rows(ranch, list(by_dev_eui.values()), animal_keys)
    details = ChangeSummary(dev_eui=min(herd_ids, default=""), created_count=len(herd_ids) - len(rows))
    outcome = await save_regrouping(ranch, submission, "registration", before, after, options, details)
    await update_periods(ranch, new_tags.keys() & rows.keys())
    return outcome


async def update_collar(
    ranch: LockedRanch,
    submission: Submission,
    name: str,
    options: Regrouping,
    *,
    herd_id: str | None = None,
    key: bytes | None = None,
    key_consent: KeyConsent = NO_CONSENT,
    animal_id: str | EllipsisType | None = ...,
    is_same_animal: bool | None = None,
    has_wrong_clock: bool | None = None,
) -> Outcome:
    """Change the given values of an active collar. `animal_id=None` clears the ear tag."""
    dev_eui = await resolve_collar(ranch, name)
    own_herd_id = await ranch.connection.fetchval(
        """
        UPDATE collars SET has_wrong_clock = coalesce($2, has_wrong_clock)
        WHERE dev_eui = $1 RETURNING herd_id
        """,
        dev_eui,
        has_wrong_clock,
    )
    tag = None if animal_id is ... else animal_id or ""
    registrations = [Registration(dev_eui, herd_id or own_herd_id, key, tag)]
    return await register_collars(ranch, submission, registrations, options, key_consent, is_same_animal)


async def retire_collar(ranch: LockedRanch, submission: Submission, name: str) -> Outcome:
    """Stop delivering to a collar. Its history remains, and the device keeps the fence that it has."""
    dev_eui = await resolve_collar(ranch, name, include_retired=True)
    before = await load_collar_plans(ranch, [dev_eui])
    await retire_row(ranch, dev_eui)
    await remove_collar_from_patches(ranch, dev_eui)
    after = await keep_release(ranch, before, regrouping.remove_collar(before, dev_eui), dev_eui)
    return await save_change(ranch, submission, "retirement", before, after)


async def replace_collar(
    ranch: LockedRanch,
    submission: Submission,
    name: str,
    new_dev_eui: str,
    key: bytes | None = None,
    key_consent: KeyConsent = NO_CONSENT,
) -> Outcome:
    """Retire a collar. `new_dev_eui` takes over its animal, herd and individual moves."""
    dev_eui = await resolve_collar(ranch, name, include_retired=True)
    if new_dev_eui == dev_eui:
        raise InvalidInputError(f"collar {dev_eui} cannot replace itself", "same_collar")
    rows = await lock_rows(ranch, [dev_eui, new_dev_eui])
    old = rows[dev_eui]
    new = rows.get(new_dev_eui)
    before = after = await load_collar_plans(ranch, list(rows))
    is_on_same_animal = new and new["cohort_id"] and new["animal_key"] == old["animal_key"]
    if not (old["replaced_by"] == new_dev_eui and is_on_same_animal):  # Otherwise this request is a retry.
        await resolve_collar(ranch, dev_eui)
        has_fence = any(
            regrouping.has_due_fence(state, new_dev_eui) for state in (before, resume_plans(before))
        )
        if new and new["cohort_id"] and (new["animal_id"] or has_fence):
            raise ConflictError(
                f"collar {new_dev_eui} is in use in herd {new['herd_id']!r}; retire it first if it is free",
                "collar_in_use",
                **{column: new[column] for column in ("dev_eui", "animal_id", "herd_id")},
            )
        after = await _add_inactive_collars(ranch, before, [new_dev_eui], rows)
        after = regrouping.replace_collar(after, dev_eui, new_dev_eui)
        registrations = [Registration(new_dev_eui, old["herd_id"], key, old["animal_id"] or "")]
        await admit_keys(ranch, submission.author, registrations, key_consent)
        await upsert_rows(ranch, registrations, {new_dev_eui: old["animal_key"]})
        await retire_row(ranch, dev_eui, replaced_by=new_dev_eui)
        await replace_collar_in_patches(ranch, dev_eui, new_dev_eui)
        after = await keep_release(ranch, before, after, dev_eui)
    outcome = await save_change(
        ranch, submission, "replacement", before, after, ChangeSummary(dev_eui=new_dev_eui)
    )
    await update_periods(ranch, [new_dev_eui])
    return outcome


async def _add_inactive_collars(
    ranch: LockedRanch, state: PlanState, dev_euis: Sequence[str], rows: Mapping[str, Record]
) -> PlanState:
    versions = {dev_eui: 0 for dev_eui in dev_euis if dev_eui not in rows}
    versions |= {dev_eui: row["desired_version"] for dev_eui, row in rows.items() if row["cohort_id"] is None}
    confirmed_edits = await ranch.connection.fetch(
        """
        SELECT dev_eui, edit_id, fence FROM collars, find_assignment(dev_eui, confirmed_version) v
        JOIN edits USING (edit_id) WHERE dev_eui = ANY ($2) AND v.ranch_id = $1 AND fence <> ''
        """,
        ranch.ranch_id,
        [dev_eui for dev_eui, version in versions.items() if version],
    )
    former_moves = {
        dev_eui: Move(FORMER_MOVE_KEY, edit_id, 0.0, digest_fence(decode_fence(fence)))
        for dev_eui, edit_id, fence in confirmed_edits
    }
    return replace(regrouping.add_collars(state, versions), former_moves=former_moves)
