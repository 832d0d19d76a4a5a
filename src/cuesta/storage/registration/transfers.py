"""Moves a collar to another ranch. Its history stays with the former one."""

from cuesta.domain import regrouping
from cuesta.domain.regrouping import Regrouping
from cuesta.storage.collars.animal_keys import identify_animals
from cuesta.storage.collars.ear_tags import check_ear_tags, resolve_collar
from cuesta.storage.contacts.contacts import erase_position
from cuesta.storage.errors import ConflictError
from cuesta.storage.operations.collar_rows import Registration, lock_rows, retire_row, upsert_rows
from cuesta.storage.operations.regrouping import check_fence_removal
from cuesta.storage.operations.saving import save_change
from cuesta.storage.operations.submissions import Outcome, Submission, claim_submission, find_outcome
from cuesta.storage.plans.change_records import ChangeSummary, remove_collar_from_patches
from cuesta.storage.plans.loading import load_collar_plans
from cuesta.storage.ranches.transactions import LockedRanch
from cuesta.storage.registration.key_changes import admit_transferred_key


async def transfer_collar(
    ranch: LockedRanch,
    new_ranch: LockedRanch,
    submission: Submission,
    name: str,
    herd_id: str,
    options: Regrouping,
) -> tuple[Outcome, Outcome]:
    """Return the outcome in each ranch. The expected digest of `submission` is that of the new one."""
    departed = await claim_submission(ranch, submission)
    arrived = await find_outcome(new_ranch, submission)
    if departed and arrived:
        return departed, arrived
    if dev_eui := await _find_arrived_collar(ranch, new_ranch, name, herd_id):
        former = await load_collar_plans(ranch, [])
        before = after = await load_collar_plans(new_ranch, [])
    else:
        dev_eui = await resolve_collar(ranch, name, include_retired=True)
        former = await load_collar_plans(ranch, [dev_eui])
        highest_version = await _move_row(ranch, new_ranch, dev_eui, herd_id)
        before = await load_collar_plans(new_ranch, [], [herd_id])
        after = regrouping.add_collars(before, {dev_eui: highest_version})
        after = regrouping.join_herds(after, {dev_eui: herd_id}, options)
    check_fence_removal(former, after, options)
    await remove_collar_from_patches(ranch, dev_eui)
    remaining = regrouping.remove_collar(former, dev_eui)
    details = ChangeSummary(dev_eui=dev_eui)
    departure = Submission(submission.author, submission.idempotency_key)
    return (
        await save_change(ranch, departure, "transfer", former, remaining, details),
        await save_change(new_ranch, submission, "transfer", before, after, details),
    )


async def _find_arrived_collar(
    ranch: LockedRanch, new_ranch: LockedRanch, name: str, herd_id: str
) -> str | None:
    """Recognize the repetition of a transfer that has no idempotency key."""
    dev_eui: str | None = await ranch.connection.fetchval(
        """
        SELECT dev_eui FROM departures d JOIN collars c USING (dev_eui)
        WHERE dev_eui = $1 AND d.ranch_id = $2 AND c.ranch_id = $3 AND herd_id = $4 AND retired_at IS NULL
        """,
        name.upper(),
        ranch.ranch_id,
        new_ranch.ranch_id,
        herd_id,
    )
    return dev_eui


async def _move_row(ranch: LockedRanch, new_ranch: LockedRanch, dev_eui: str, herd_id: str) -> int:
    """Return the collar's highest version, above which the new ranch's counter now continues."""
    row = (await lock_rows(ranch, [dev_eui]))[dev_eui]
    await admit_transferred_key(new_ranch, dev_eui)
    animal_id = row["animal_id"]
    try:
        await check_ear_tags(new_ranch, {dev_eui: animal_id})
    except ConflictError:  # Ranches number their animals independently.
        animal_id = f"{animal_id} ({ranch.ranch_id})"
        await check_ear_tags(new_ranch, {dev_eui: animal_id})
    await erase_position(ranch.connection, ranch.ranch_id, dev_eui)
    await ranch.connection.execute(
        """
        WITH departure AS (
            INSERT INTO departures VALUES ($2, $1, $3)
            ON CONFLICT (ranch_id, dev_eui) DO UPDATE SET revision = $3, has_positions = true
        ), collar AS (
            UPDATE collars SET ranch_id = $4, held_versions = '{}', held_fingerprints = '{}'
            WHERE dev_eui = $1
        )
        UPDATE ranches SET last_version = greatest(last_version, $5) WHERE ranch_id = $4
        """,
        dev_eui,
        ranch.ranch_id,
        ranch.revision,
        new_ranch.ranch_id,
        row["desired_version"],
    )
    await retire_row(ranch, dev_eui)
    animal_keys = await identify_animals(new_ranch, {dev_eui: animal_id}, {})
    await upsert_rows(new_ranch, [Registration(dev_eui, herd_id, animal_id=animal_id)], animal_keys)
    return int(row["desired_version"])
