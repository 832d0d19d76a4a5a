"""Reads the progress of an emergency release."""

from operator import attrgetter

from cuesta.domain.reverting import find_release_move
from cuesta.domain.state import PlanState
from cuesta.storage.plans.edit_records import fetch_edit
from cuesta.storage.progress.edit_progress import EditStatus, Progress, fetch_assignment_groups
from cuesta.storage.ranches.transactions import RanchSnapshot


async def fetch_release_status(ranch: RanchSnapshot, plans: PlanState) -> EditStatus:
    """Return the latest release in `plans`. A collar counts by the last edit that assigned it a release."""
    move = find_release_move(plans)
    versions = [
        cohort.schedule.versions[0] for cohort in plans.cohorts if plans.list_steps(cohort)[0].move.release_id
    ]
    [(edit_id, due_edit_ids)] = await ranch.connection.fetch(
        """
        SELECT (SELECT edit_id FROM edits WHERE ranch_id = $1 AND version = $2 AND kind = 'release'),
            ARRAY(SELECT edit_id FROM versions WHERE ranch_id = $1 AND version = ANY ($3))
        """,
        ranch.ranch_id,
        move.key,
        versions,
    )
    edit = await fetch_edit(ranch, edit_id or move.edit_id)  # Data retention can delete the original edit.
    groups = await fetch_assignment_groups(ranch, {edit.edit_id, *due_edit_ids}, with_dev_euis=True)
    groups.sort(key=attrgetter("is_due", "version"))
    progress = Progress()
    groups_by_dev_eui = {dev_eui: group for group in groups for dev_eui in group.dev_euis}
    for group in groups_by_dev_eui.values():
        progress.add(group.state, group.version, 1)
    return EditStatus(edit, progress)
