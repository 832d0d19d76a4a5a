"""Dry runs of the commands that change plans, and the printing of change sets."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Annotated

import typer

from cuesta.cli.common.output import print_json
from cuesta.cli.common.session import Session, format_value, get_time_zone
from cuesta.client.operations import PlanOperations
from cuesta.client.ranch import RanchClient
from cuesta.schema.changes import ChangeResult, ChangeSet, FenceSummary
from cuesta.schema.edits import EditPreview

DryRunOption = Annotated[bool, typer.Option("--dry-run", help="Show the result and save nothing.")]
DigestOption = Annotated[
    str | None, typer.Option("--expected-changes", metavar="DIGEST", help="Save only a dry run's result.")
]
ConfirmRemovalOption = Annotated[
    bool, typer.Option("--confirm-fence-removal", help="Accept that a collar is left with no fence.")
]
CollarsArgument = Annotated[list[str], typer.Argument(help="DevEUIs or ear tags.")]


@dataclass(frozen=True)
class Review:
    is_dry_run: bool
    digest: str | None = None

    def select_operations(self, ranch: RanchClient) -> PlanOperations:
        return ranch.select_dry_run() if self.is_dry_run else ranch.expect_changes(self.digest)


async def run_change(
    session: Session,
    operate: Callable[[PlanOperations], Awaitable[ChangeResult | EditPreview]],
    review: Review,
    summary: str = "Saved.",
) -> None:
    """Call `operate`, and print what it changes."""
    ranch = await session.select_ranch()
    result = await operate(review.select_operations(ranch))
    if session.as_json or result.changes is None:
        print_json(result)
        return
    if not review.is_dry_run:
        print(summary)
    await print_changes(ranch, result.changes, is_dry_run=review.is_dry_run)


async def print_changes(ranch: RanchClient, changes: ChangeSet, *, is_dry_run: bool) -> None:
    for herd in changes.created_herds:
        plan = f"copies the fence and plan of {herd.copied_from}" if herd.copied_from else "has no fence"
        print(f"The new herd {herd.herd_id} {plan}.")
    for each in changes.fences:
        change = f"{_describe_fence(each.before)} -> {_describe_fence(each.after)}"
        print(f"{len(each.dev_euis)} collars of {each.herd_id}: {change}.")
    if changes.added_moves or changes.dropped_moves:
        time_zone = await get_time_zone(ranch)
        for verb, moves in [("Drops", changes.dropped_moves), ("Adds", changes.added_moves)]:
            for move in moves:
                name = move.paddock_name or (f"a {move.kind}" if move.has_fence else "no fence")
                time = format_value(move.activate_at, time_zone)
                print(
                    f"{verb} the move of {move.collar_count} collars of {move.herd_id} to {name} at {time}."
                )
    if changes.penned_dev_euis:
        print(f"{len(changes.penned_dev_euis)} collars stay penned.")
    if is_dry_run:
        print(f"Nothing was saved. The digest of these changes is {changes.digest}.")


def _describe_fence(fence: FenceSummary | None) -> str:
    return "no fence" if fence is None else f"{fence.paddock_name or 'a fence'} ({fence.area_ha:.2f} ha)"
