"""The ``cuesta`` command.

Only the module of the invoked command is imported, so that help and the client commands do not pay
for the imports of the server and the simulator.
"""

import importlib
import sys
from collections.abc import Callable
from typing import Annotated, NamedTuple

import typer

from cuesta.cli.errors import EXIT_BAD_INPUT, CommandError


class CommandEntry(NamedTuple):
    """A top-level command. ``target`` is ``module:attribute``: a function, or a ``typer.Typer`` group."""

    name: str
    target: str
    panel: str
    summary: str


RANCH = "Manage a ranch"
OPERATE = "Run the service"
SIMULATE = "Simulate and measure"

COMMANDS: list[CommandEntry] = [
    # Commands that call the public API.
    # Commands for operators.
    # Commands that generate load.
]


def build_app(invoked_name: str | None) -> typer.Typer:
    """Build the application, in which every command but ``invoked_name`` is only a help entry."""
    app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
    app.callback()(_parse_global_options)
    for entry in COMMANDS:
        command = _import_command(entry.target) if entry.name == invoked_name else typer.Typer()
        if isinstance(command, typer.Typer):
            app.add_typer(
                command,
                name=entry.name,
                help=entry.summary,
                rich_help_panel=entry.panel,
                no_args_is_help=True,
            )
        else:
            app.command(entry.name)(command)
    return app


def main() -> None:
    invoked_name = sys.argv[1] if len(sys.argv) > 1 else None
    try:
        build_app(invoked_name)(prog_name="cuesta")
    except CommandError as error:
        _exit_with_error(str(error), error.exit_code)
    except OSError as error:
        if error.filename is None:
            raise
        _exit_with_error(f"{error.filename}: {error.strerror}", EXIT_BAD_INPUT)


def _import_command(target: str) -> Callable[..., object]:
    module_name, attribute_name = target.split(":")
    command: Callable[..., object] = getattr(importlib.import_module(module_name), attribute_name)
    return command


def _exit_with_error(message: str, exit_code: int) -> None:
    print(f"error: {message}", file=sys.stderr)
    sys.exit(exit_code)


def _print_version(requested: bool) -> None:
    if requested:
        from importlib.metadata import version

        print(f"cuesta {version('cuesta')}")
        raise typer.Exit


def _parse_global_options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, is_eager=True, help="Print the version.")
    ] = False,
) -> None:
    """Deliver virtual fences to cattle collars over LoRaWAN, and prove that they arrived."""
