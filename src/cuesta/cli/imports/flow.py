"""What every import command does: preview, get approval, and save what was previewed."""

from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import Annotated, Generic, TypeVar

import typer

from cuesta.cli.common.errors import CommandError
from cuesta.cli.common.output import print_json, print_warning
from cuesta.cli.common.warnings import has_terminal, print_warnings
from cuesta.client.ranch import RanchClient
from cuesta.client.transport import ApiError
from cuesta.schema.imports import ImportItem, ImportPreview

ResultT = TypeVar("ResultT", bound=ImportPreview)

DryRunOption = Annotated[bool, typer.Option("--dry-run", help="Show the preview and save nothing.")]
YesOption = Annotated[bool, typer.Option("--yes", help="Approve the preview without a question.")]
DigestOption = Annotated[
    str | None, typer.Option(metavar="DIGEST", help="Approve the preview with this digest, and no other.")
]
NumbersOption = Annotated[
    str, typer.Option(metavar="NUMBERS", help="Numbers from the preview, such as 2,5-7.", show_default=False)
]
ColumnOption = Annotated[str | None, typer.Option(metavar="NAME", help="The column to read; '' for none.")]


@dataclass(frozen=True)
class ImportFlow(Generic[ResultT]):
    upload_file: Callable[..., Awaitable[ResultT]]  # The function takes `dry_run` or `expected_changes`.
    print_items: Callable[[ResultT], None]
    as_json: bool
    ranch: RanchClient | None  # None for an import into several ranches.

    async def run(self, dry_run: bool, yes: bool, expected_changes: str | None) -> None:
        if dry_run:
            preview = await self.upload_file(dry_run=True)
            await self._print_result(
                preview, f"Nothing was saved. To save this: --expected-changes {preview.digest}"
            )
        elif expected_changes is None and not yes and not self.as_json and has_terminal():
            preview = await self.upload_file(dry_run=True)
            await self._print_result(preview, "Skipped and unusable entries are left out.")
            typer.confirm("Save this?", abort=True)
            result = await self.upload_file(expected_changes=preview.digest)
            await print_warnings(
                self.ranch, [warning for warning in result.warnings if warning not in preview.warnings]
            )
            print("Saved.")
        else:
            if yes and expected_changes is None:
                expected_changes = (await self.upload_file(dry_run=True)).digest
            await self._print_result(await self._save_file(expected_changes), "Saved.")

    async def _save_file(self, expected_changes: str | None) -> ResultT:
        try:
            return await self.upload_file(expected_changes=expected_changes)
        except ApiError as error:
            if error.problem.parameters.get("requires_approval"):
                advice = "Nothing was saved. Review the file with --dry-run, which says how to save it."
                raise CommandError(f"{error}\n{advice}") from None
            raise

    async def _print_result(self, result: ResultT, conclusion: str) -> None:
        if self.as_json:
            print_json(result)
            return
        self.print_items(result)
        if used := [f"{column.name!r} as {column.field}" for column in result.columns if column.field]:
            print(f"Columns read: {', '.join(used)}")
        if ignored := [repr(column.name) for column in result.columns if not column.field]:
            print(f"Columns ignored: {', '.join(ignored)}")
        for note in result.file_notes:
            print_warning(note.message)
        # A list can fill many screens, so the warnings stand next to the question.
        await print_warnings(self.ranch, result.warnings)
        print(conclusion)


def format_notes(item: ImportItem) -> str:
    return "; ".join(note.message for note in item.notes)


def print_counts(items: Sequence[ImportItem]) -> None:
    counts = Counter(item.status for item in items)
    print(f"Total: {', '.join(f'{count:,} {status}' for status, count in counts.items())}")
