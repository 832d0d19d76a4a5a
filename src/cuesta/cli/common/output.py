"""Terminal output. Results go to standard output; progress and warnings go to standard error.

Rich markup is disabled, so that text from users is printed literally.
"""

import codecs
import sys
from collections.abc import Iterable, Sequence
from contextlib import redirect_stdout
from contextvars import ContextVar
from typing import Annotated, TextIO

import typer
from pydantic_core import to_json
from rich.cells import cell_len, set_cell_size
from rich.console import Console
from rich.progress import BarColumn, MofNCompleteColumn, Progress, TextColumn, TimeElapsedColumn

_json_stream: ContextVar[TextIO] = ContextVar("json_stream")  # The standard output of a command with --json.

stdout = Console(markup=False, emoji=False, highlight=False)
stderr = Console(markup=False, emoji=False, highlight=False, stderr=True)


def _reserve_standard_output(context: typer.Context, as_json: bool) -> bool:
    """With `as_json`, send everything but `print_json` to standard error: logs, prompts and summaries."""
    if as_json:
        token = _json_stream.set(sys.stdout)
        context.call_on_close(lambda: _json_stream.reset(token))
        context.with_resource(redirect_stdout(sys.stderr))
    return as_json


JsonOption = Annotated[
    bool, typer.Option("--json", callback=_reserve_standard_output, help="Print the result as JSON.")
]


def print_json(value: object, indent: int | None = 2) -> None:
    """Print models, dataclasses and built-in values. An `indent` of None prints one line.

    JSON is UTF-8, so for a standard output with another encoding it has only ASCII characters.
    """
    stream = _json_stream.get(sys.stdout)
    is_utf8 = codecs.lookup(stream.encoding or "utf-8").name == "utf-8"
    print(to_json(value, indent=indent, ensure_ascii=not is_utf8).decode(), file=stream, flush=True)


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print aligned columns. A row is never wrapped, so that ids can be copied and lines can be searched."""
    lines = [list(headers), *(["-" if cell is None else str(cell) for cell in row] for row in rows)]
    widths = [max(map(cell_len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        print("  ".join(map(set_cell_size, line, widths)).rstrip())


def print_warning(message: str, style: str = "yellow") -> None:
    stderr.print(f"warning: {message}", style=style, soft_wrap=True)


def create_progress() -> Progress:
    """Create a progress display on standard error: description, bar, count and elapsed time."""
    return Progress(
        TextColumn("{task.description}", markup=False),
        BarColumn(),
        MofNCompleteColumn(),
        TimeElapsedColumn(),
        console=stderr,
    )
