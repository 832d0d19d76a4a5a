"""Creates, splits, merges, renames and deletes herds."""

from collections.abc import Collection

from cuesta.domain import regrouping
from cuesta.domain.regrouping import Regrouping
from cuesta.storage.collars.ear_tags import resolve_collars
from cuesta.storage.operations.periods import update_periods
from cuesta.storage.operations.regrouping import save_regrouping
from cuesta.storage.operations.saving import save_change
from cuesta.storage.operations.submissions import Outcome, Submission
from cuesta.storage.plans.loading import load_collar_plans, load_plans
from cuesta.storage.ranches.transactions import LockedRanch


async def create_herd(
    ranch: LockedRanch, submission: Submission, herd_id: str, names: Collection[str], options: Regrouping
) -> Outcome:
    dev_euis = await resolve_collars(ranch, names)
    before = await load_collar_plans(ranch, dev_euis, [herd_id, options.copy_plan_from])
    after = regrouping.create_herd(before, herd_id, dev_euis, options)
    return await save_regrouping(ranch, submission, "herd_creation", before, after, options)


async def join_herd(
    ranch: LockedRanch, submission: Submission, herd_id: str, names: Collection[str], options: Regrouping
) -> Outcome:
    dev_euis = await resolve_collars(ranch, names)
    before = await load_collar_plans(ranch, dev_euis, [herd_id])
    after = regrouping.join_herds(before, dict.fromkeys(dev_euis, before.get_herd(herd_id).herd_id), options)
    return await save_regrouping(ranch, submission, "regrouping", before, after, options)


async def merge_herds(
    ranch: LockedRanch, submission: Submission, herd_id: str, source_ids: Collection[str], options: Regrouping
) -> Outcome:
    before = await load_plans(ranch, [herd_id, *source_ids])
    after = regrouping.merge_herds(before, herd_id, set(source_ids))
    return await save_regrouping(ranch, submission, "merge", before, after, options)


async def rename_herd(ranch: LockedRanch, submission: Submission, herd_id: str, new_herd_id: str) -> Outcome:
    before = await load_plans(ranch, [herd_id, new_herd_id])
    after = regrouping.rename_herd(before, herd_id, new_herd_id)
    rows = await ranch.connection.fetch(
        """
        UPDATE collars SET herd_id = $3, revision = $4 WHERE dev_eui = ANY (ARRAY(
            SELECT dev_eui FROM collars WHERE ranch_id = $1 AND herd_id = $2
            ORDER BY dev_eui FOR NO KEY UPDATE
        )) RETURNING dev_eui
        """,
        ranch.ranch_id,
        herd_id,
        new_herd_id,
        ranch.revision,
    )
    await update_periods(ranch, [row["dev_eui"] for row in rows])
    return await save_change(ranch, submission, "rename", before, after)


async def delete_herd(ranch: LockedRanch, submission: Submission, herd_id: str) -> Outcome:
    before = await load_plans(ranch, [herd_id])
    return await save_change(
        ranch, submission, "herd_deletion", before, regrouping.delete_herd(before, herd_id)
    )
