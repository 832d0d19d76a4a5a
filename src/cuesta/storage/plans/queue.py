"""Whether a ranch's queue admits an operation. The check runs under the ranch lock."""

from cuesta.domain.issuing import Issue
from cuesta.domain.state import PlanState
from cuesta.storage.errors import QueueFullError
from cuesta.storage.ranches.transactions import LockedRanch

URGENT_LIMIT_PERCENT = 120
QUEUE_EXPIRY_S = 86_400  # A collar leaves the queue after this long without progress.


def count_assigned_collars(issue: Issue) -> int:
    return sum(len(cohort.changed_dev_euis) for cohort in issue.cohorts)


def fits_queue_bound(ranch: LockedRanch, issue: Issue) -> bool:
    """Return whether the queue certainly admits `issue`, if that is the transaction's first change."""
    bound = ranch.queue_bound
    return bound is not None and bound + max(count_assigned_collars(issue), 1) <= ranch.queue_limit


async def check_queue(ranch: LockedRanch, before: PlanState, issue: Issue, is_urgent: bool) -> int:
    """Raise `QueueFullError` unless the queue admits all collars to which `issue` assigns a version.

    Return how many collars were queued before, including the expired ones, which any progress renews.
    """
    dev_euis = {dev_eui for cohort in issue.cohorts for dev_eui in cohort.changed_dev_euis}
    herd_keys = {edit.herd_key for edit in issue.edits}
    following = [
        cohort for cohort in before.cohorts if cohort.herd_key in herd_keys and not cohort.individual_moves
    ]
    [(total_count, queue_length, queued_count, is_redraw)] = await ranch.connection.fetch(
        """
        SELECT count(*), count(*) FILTER (WHERE queued_at > $2),
            count(*) FILTER (WHERE dev_eui IN (SELECT unnest(string_to_array($3, ',')))),
            bool_or(queued_at > $2 AND cohort_id = ANY ($4))
        FROM collars WHERE ranch_id = $1 AND queued_at IS NOT NULL
        """,
        ranch.ranch_id,
        ranch.now - QUEUE_EXPIRY_S,
        ",".join(dev_euis),
        [cohort.cohort_id for cohort in following],
    )
    added_count = len(dev_euis) - queued_count
    if is_urgent:
        has_capacity = queue_length * 100 < ranch.queue_limit * URGENT_LIMIT_PERCENT
    else:
        has_capacity = queue_length + added_count <= ranch.queue_limit
    if not (has_capacity or is_redraw or queue_length == 0):
        raise QueueFullError(queue_length, added_count, ranch.queue_limit)
    return int(total_count)
