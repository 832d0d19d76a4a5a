"""Reissues the plan of a collar that holds a version that a restore has lost.

Such a collar ignores every lower version, so its plan needs higher ones. Its claim cannot be verified, and
therefore counts only up to the restore's version floor. A reissued plan is above that floor, so a forged or
replayed claim has an effect at most once per collar and restore.
"""

from collections.abc import Sequence

from cuesta.protocol.records import ReceiptClaim
from cuesta.storage.assignments import PlanWriter, insert_version, lock_collars
from cuesta.storage.database import Database
from cuesta.storage.errors import VersionRateError
from cuesta.storage.event_log import NewEvent, append_events
from cuesta.storage.plans import Plan, PlanChange
from cuesta.storage.versions import LockedRanch, allocate_version, write_ranch

# Each reissue is a transaction, and the webhooks of the batch's valid claims wait for all of them.
MAX_REISSUES_PER_BATCH = 20


async def replace_lost_versions(database: Database, claims: Sequence[ReceiptClaim]) -> set[ReceiptClaim]:
    """Act on `claims` of unassigned versions, and return those whose reissue must be attempted again."""
    rows = await database.fetch(
        """
        SELECT ordinal - 1, ranch_id, version_floor
        FROM unnest($1::text[], $2::integer[]) WITH ORDINALITY AS claims (dev_eui, version, ordinal)
        JOIN collars USING (dev_eui), installation
        WHERE version > live_versions[1] AND version <= version_floor
        """,
        [claim.dev_eui for claim in claims],
        [claim.version for claim in claims],
    )
    deferred = {claims[row[0]] for row in rows[MAX_REISSUES_PER_BATCH:]}
    for index, ranch_id, version_floor in rows[:MAX_REISSUES_PER_BATCH]:
        try:
            async with write_ranch(database, ranch_id) as ranch:
                await _reissue_plan(ranch, claims[index], version_floor)
        except VersionRateError:
            deferred.add(claims[index])
    return deferred


async def _reissue_plan(ranch: LockedRanch, claim: ReceiptClaim, version_floor: int) -> None:
    for collar in await lock_collars(ranch, dev_euis=[claim.dev_eui]):
        plan = collar.get_remaining_plan(ranch.plan_time)
        if plan and plan[0].version < claim.version:
            versions = await _select_versions(ranch, plan, max(version_floor, collar.desired_version))
            change = PlanChange(reissued=plan)
            await PlanWriter(ranch, versions).update_collars([([claim.dev_eui], change)], collar.edit_version)
            event = NewEvent(ranch.ranch_id, "version_lost", ranch.now, claim.dev_eui)
            await append_events(ranch.connection, [event])


async def _select_versions(ranch: LockedRanch, plan: Plan, above_version: int) -> dict[str, int]:
    """Return ascending versions by edit id. Versions are scarce after a restore, so collars share them."""
    query = "SELECT min(version) FROM versions WHERE edit_id = $1 AND version > $2"
    versions = {}
    version = above_version
    for step in plan:
        shared_version = await ranch.connection.fetchval(query, step.edit_id, version)
        version = versions[step.edit_id] = shared_version or await allocate_version(ranch)
        await insert_version(ranch, version, step.edit_id)
    return versions
