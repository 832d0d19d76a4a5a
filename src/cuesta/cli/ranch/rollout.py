"""Prints a saved edit and, for ``--wait``, follows its rollout."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import typer

from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.cli.common.files import write_output
from cuesta.cli.common.output import create_progress, print_json
from cuesta.cli.common.session import Session, format_value, get_display_time_zone
from cuesta.cli.ranch.review import Review, print_changes, run_change
from cuesta.client.operations import PlanOperations
from cuesta.client.ranch import RanchClient
from cuesta.plurals import format_count
from cuesta.schema.edits import Edit, EditPreview, Reversal, SavedEdit, ScheduledMovePolicy
from cuesta.schema.proof import ProofSubject

ScheduledMovesOption = Annotated[
    ScheduledMovePolicy | None, typer.Option(help="What happens to moves scheduled after this edit.")
]
WaitOption = Annotated[
    bool,
    typer.Option("--wait", help="Show progress until no collar is pending; fail unless all have the fence."),
]
TimeoutOption = Annotated[
    float | None,
    typer.Option("--timeout", min=0, metavar="SECONDS", help="Like --wait, for at most this long."),
]
ProofOption = Annotated[
    Path | None, typer.Option("--proof", metavar="FILE", help="Like --wait, then write the signed proof.")
]


@dataclass(frozen=True)
class WaitOptions:
    wait: bool
    timeout_s: float | None
    proof_path: Path | None = None

    def __post_init__(self) -> None:
        # Fail before the edit is saved, not after the wait.
        if self.proof_path is not None and not self.proof_path.parent.is_dir():
            raise CommandError(f"--proof: the directory {self.proof_path.parent} does not exist")

    @property
    def is_enabled(self) -> bool:
        return self.wait or self.timeout_s is not None or self.proof_path is not None


async def print_summary(ranch: RanchClient, edit: EditPreview) -> None:
    subject = f"Edit {edit.id}, version {edit.version}" if isinstance(edit, SavedEdit) else "Dry run"
    fence = "no fence" if edit.geometry is None else f"a fence of {edit.area_ha:.2f} ha"
    activation = ""
    if edit.activate_at is not None:
        activation = f" from {format_value(edit.activate_at, await get_display_time_zone(ranch))}"
    print(f"{subject}: {fence} for {format_count(edit.collar_count, 'collar')}{activation}.", flush=True)
    if edit.previous_geometry is not None:
        print("Collars with handovers keep the previous fence open until the animal has entered.", flush=True)
    if edit.changes is not None and not isinstance(edit, Edit):
        await print_changes(ranch, edit.changes, is_dry_run=not isinstance(edit, SavedEdit))


async def run_edit(
    session: Session,
    operate: Callable[[PlanOperations], Awaitable[SavedEdit]],
    review: Review,
    options: WaitOptions,
) -> None:
    """Act like `run_change`, for an operation whose rollout can be followed."""
    if review.is_dry_run:
        await run_change(session, operate, review)
    else:
        ranch = await session.select_ranch()
        await report_rollout(session, ranch, await review.run(session, operate), options)


async def report_rollout(session: Session, ranch: RanchClient, edit: SavedEdit, options: WaitOptions) -> None:
    edits = [edit, *edit.additional_edits] if isinstance(edit, Reversal) else [edit]
    if not session.as_json:
        for each in edits:
            await print_summary(ranch, each)
    if not options.is_enabled:
        _print_state(session, edit)
        return
    deadline = None if options.timeout_s is None else asyncio.get_running_loop().time() + options.timeout_s
    results = [await _wait_for_rollout(ranch, saved_edit.id, deadline) for saved_edit in edits]
    for result in results[:1] if session.as_json else results:
        _print_state(session, result)
    if options.proof_path is not None:
        write_output(options.proof_path, await ranch.export_proof(ProofSubject(edit_id=edit.id)))
    for result in results:
        if missing_count := result.progress.total - result.progress.delivered:
            collars = format_count(result.progress.total, "collar")
            raise CommandError(
                f"{missing_count:,} of {collars} did not acknowledge the fence: "
                f"see `cuesta edits collars {result.id}`",
                EXIT_FAILURE,
            )


def describe_progress(edit: Edit) -> str:
    parts = [f"{count} {state}" for state, count in edit.progress if count or state == "confirmed"]
    if edit.estimated_remaining_s is not None:
        parts.append(f"about {max(1, round(edit.estimated_remaining_s / 60))} min remaining")
    return ", ".join(parts)


def _print_state(session: Session, edit: SavedEdit) -> None:
    if session.as_json:
        print_json(edit)
    elif isinstance(edit, Edit):
        print(f"{describe_progress(edit)}.")


async def _wait_for_rollout(ranch: RanchClient, edit_id: str, deadline: float | None) -> Edit:
    edit = await ranch.get_edit(edit_id)
    with create_progress() as display, suppress(TimeoutError):
        task = display.add_task(describe_progress(edit), total=edit.progress.total)
        async with asyncio.timeout_at(deadline):
            async for edit in ranch.watch_edit(edit_id):
                display.update(task, description=describe_progress(edit), completed=edit.progress.delivered)
    return edit
