"""Dry runs and confirmation of the commands that change plans, and the printing of change sets."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Annotated, TypeVar

import typer

from cuesta.cli.common.output import print_json
from cuesta.cli.common.session import Session, format_value, get_display_time_zone
from cuesta.cli.common.warnings import has_terminal, needs_confirmation, print_warnings
from cuesta.client.operations import PlanOperations
from cuesta.client.ranch import RanchClient
from cuesta.plurals import format_count
from cuesta.schema.changes import ChangeResult, ChangeSet, FenceSummary
from cuesta.schema.collars import TransferredCollar
from cuesta.schema.edits import EditPreview
from cuesta.schema.warnings import AssessedResult, RiskWarning

DryRunOption = Annotated[bool, typer.Option("--dry-run", help="Show the result and save nothing.")]
YesOption = Annotated[bool, typer.Option("--yes", help="At a terminal, accept new risks without a question.")]
DigestOption = Annotated[
    str | None, typer.Option("--expected-changes", metavar="DIGEST", help="Save only a dry run's result.")
]
ConfirmRemovalOption = Annotated[
    bool, typer.Option("--confirm-fence-removal", help="Accept that a collar is left with no fence.")
]
CollarsArgument = Annotated[list[str], typer.Argument(help="DevEUIs or ear tags.")]


Result = AssessedResult | EditPreview
ResultT = TypeVar("ResultT", bound=Result)


@dataclass(frozen=True)
class Review:
    is_dry_run: bool
    accepts_risks: bool
    digest: str | None = None

    async def run(self, session: Session, operate: Callable[[PlanOperations], Awaitable[ResultT]]) -> ResultT:
        """Call `operate`, and print its warnings. At a terminal, first ask before a new risk."""
        ranch = await session.select_ranch()
        digest = self.digest
        accepted_warnings: list[RiskWarning] = []
        if has_terminal() and not (self.is_dry_run or self.accepts_risks or digest or session.as_json):
            preview = await operate(ranch.select_dry_run())
            if changes := _get_changes(preview):
                digest = changes.digest
            if needs_confirmation(preview.warnings):
                await print_warnings(ranch, preview.warnings)
                if changes:
                    await _print_result_changes(ranch, preview, changes, is_dry_run=False)
                typer.confirm("Accept these risks and save?", abort=True)
                accepted_warnings = preview.warnings
        result = await operate(ranch.select_dry_run() if self.is_dry_run else ranch.expect_changes(digest))
        if not session.as_json:
            await print_warnings(
                ranch, [warning for warning in result.warnings if warning not in accepted_warnings]
            )
        return result


async def run_change(
    session: Session,
    operate: Callable[[PlanOperations], Awaitable[Result]],
    review: Review,
    summary: str = "Saved.",
    **json_fields: str,
) -> None:
    """Call `operate`, and print what it changes. `json_fields` are added to the output of --json."""
    result = await review.run(session, operate)
    if session.as_json:
        print_json(json_fields | result.model_dump() if json_fields else result)
        return
    if not review.is_dry_run:
        print(summary)
    if changes := _get_changes(result):
        await _print_result_changes(
            await session.select_ranch(), result, changes, is_dry_run=review.is_dry_run
        )
    elif review.is_dry_run:
        print("Nothing was saved.")


def _get_changes(result: Result) -> ChangeSet | None:
    return result.changes if isinstance(result, ChangeResult | EditPreview) else None


async def _print_result_changes(
    ranch: RanchClient, result: Result, changes: ChangeSet, *, is_dry_run: bool
) -> None:
    if isinstance(result, TransferredCollar):
        # The new ranch's change set has neither the collar's present fence nor its moves.
        for each in changes.fences:
            print(f"The collar gets {_describe_fence(each.after)} of {each.herd_id}.")
        changes = changes.model_copy(
            update={"fences": [], "dropped_moves": result.former_changes.dropped_moves}
        )
    await print_changes(ranch, changes, is_dry_run=is_dry_run)


async def print_changes(ranch: RanchClient, changes: ChangeSet, *, is_dry_run: bool) -> None:
    for herd in changes.created_herds:
        plan = f"copies the fence and plan of {herd.copied_from}" if herd.copied_from else "has no fence"
        print(f"The new herd {herd.herd_id} {plan}.")
    for each in changes.fences:
        change = f"{_describe_fence(each.before)} -> {_describe_fence(each.after)}"
        print(f"{format_count(len(each.dev_euis), 'collar')} of {each.herd_id}: {change}.")
    if changes.added_moves or changes.dropped_moves:
        time_zone = await get_display_time_zone(ranch)
        for verb, moves in [("Drops", changes.dropped_moves), ("Adds", changes.added_moves)]:
            for move in moves:
                name = move.paddock_name or (f"a {move.kind}" if move.has_fence else "no fence")
                time = format_value(move.activate_at, time_zone)
                collars = format_count(move.collar_count, "collar")
                print(f"{verb} the move of {collars} of {move.herd_id} to {name} at {time}.")
    if changes.penned_dev_euis:
        print(f"{format_count(len(changes.penned_dev_euis), 'collar stays', 'collars stay')} penned.")
    if is_dry_run:
        print(f"Nothing was saved. The digest of these changes is {changes.digest}.")


def _describe_fence(fence: FenceSummary | None) -> str:
    return "no fence" if fence is None else f"{fence.paddock_name or 'a fence'} ({fence.area_ha:.2f} ha)"
