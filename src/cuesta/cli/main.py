"""The ``cuesta`` command.

Only the module of the invoked command is imported, so that help and the client commands do not pay
for the imports of the server and the simulator.
"""

import importlib
import io
import sys
from collections.abc import Callable
from typing import Annotated, NamedTuple

import typer
from typer.core import TyperCommand, TyperGroup, TyperOption

from cuesta.cli.common.errors import EXIT_BAD_INPUT, CommandError


class CommandEntry(NamedTuple):
    """A top-level command. ``target`` is ``module:attribute``: a function, or a ``typer.Typer`` group."""

    name: str
    target: str  # The format is "module:attribute", with the module relative to cuesta.cli.
    panel: str
    summary: str
    default_subcommand: str | None = None  # A command group runs this subcommand if it is given only options.


RANCH = "Manage a ranch"
OPERATE = "Run the service"
SIMULATE = "Simulate and measure"
HIDDEN = ""  # Only other programs run the hidden commands.

COMMANDS: list[CommandEntry] = [
    # These commands call the public API.
    CommandEntry("init", "ranch.account:initialize_ranch", RANCH, "Create a ranch and log in to it."),
    CommandEntry("login", "ranch.account:log_in", RANCH, "Save a token for later commands."),
    CommandEntry("logout", "people.devices:log_out", RANCH, "End the saved token."),
    CommandEntry("move", "ranch.move:move_animals", RANCH, "Move a herd to a new fence."),
    CommandEntry("plan", "ranch.plan:app", RANCH, "Show and change a herd's scheduled moves."),
    CommandEntry("herds", "ranch.herds:app", RANCH, "List, split, merge, rename and delete herds.", "list"),
    CommandEntry("release", "ranch.release:app", RANCH, "Remove every fence in an emergency.", "start"),
    CommandEntry("changes", "ranch.changes:app", RANCH, "List and undo changes."),
    CommandEntry("edits", "ranch.edits:app", RANCH, "Follow, undo and cancel edits."),
    CommandEntry("collars", "ranch.collars:app", RANCH, "Import, find, change and retire collars."),
    CommandEntry("inventory", "ranch.inventory:app", RANCH, "Show collars' firmware and battery.", "summary"),
    CommandEntry("welfare", "ranch.welfare:app", RANCH, "Show animals' cues and pulses.", "days"),
    CommandEntry("paddocks", "ranch.features:paddocks_app", RANCH, "Import, export and save paddocks."),
    CommandEntry("hazards", "ranch.features:hazards_app", RANCH, "Record roads and other hazards."),
    CommandEntry("water-points", "ranch.features:water_points_app", RANCH, "Record water points."),
    CommandEntry("boundaries", "ranch.features:boundaries_app", RANCH, "Record the ranch's boundary."),
    CommandEntry("tracks", "ranch.tracks:app", RANCH, "Show and export where an animal was."),
    CommandEntry("grazing", "ranch.grazing:app", RANCH, "Show each paddock's grazing and rest.", "summary"),
    CommandEntry("proof", "ranch.proof:app", RANCH, "Export and verify proofs of arrival."),
    CommandEntry("notifications", "ranch.notifications:app", RANCH, "Send events by email, push or chat."),
    CommandEntry("events", "ranch.events:print_events", RANCH, "Print or follow the ranch's events."),
    CommandEntry("ranch", "ranch.settings:app", RANCH, "Show the ranch's settings and gateways."),
    CommandEntry("people", "people.members:app", RANCH, "Invite, list and remove people.", "list"),
    CommandEntry("tokens", "people.tokens:app", RANCH, "Create and revoke tokens."),
    CommandEntry("devices", "people.devices:app", RANCH, "Add and revoke your own devices.", "list"),
    CommandEntry("staff", "people.staff:app", OPERATE, "Invite, list and remove the staff.", "list"),
    CommandEntry("emergency", "operations.emergency:app", OPERATE, "Release herds across ranches.", "list"),
    CommandEntry("forecast", "operations.forecast:forecast_dawn", OPERATE, "Predict a dawn rush."),
    CommandEntry("cooperative", "operations.cooperative:app", OPERATE, "List ranches, gateways and nodes."),
    CommandEntry("networks", "operations.networks:app", OPERATE, "Add networks and move ranches.", "list"),
    # These commands are for operators.
    CommandEntry("network-server", "operations.network_server:app", OPERATE, "Connect a LoRaWAN server."),
    CommandEntry("serve", "operations.serve:serve", OPERATE, "Run one backend node against any PostgreSQL."),
    CommandEntry("ingress", "operations.ingress:serve_ingress", OPERATE, "Route webhooks to the nodes."),
    CommandEntry("cluster", "operations.cluster:app", OPERATE, "Run a complete cluster on this machine."),
    CommandEntry("deploy", "operations.deploy:app", OPERATE, "Install and check production hosts."),
    CommandEntry("backup", "operations.backup:back_up_database", OPERATE, "Write a backup of the database."),
    CommandEntry("restore", "operations.backup:restore_database", OPERATE, "Restore a backup."),
    CommandEntry(
        "after-restore", "operations.after_restore:guide_after_restore", OPERATE, "Finish a restore."
    ),
    CommandEntry(
        "restore-airtime",
        "operations.after_restore:restore_airtime",
        OPERATE,
        "Shorten the wait for airtime.",
    ),
    CommandEntry(
        "restore-destinations",
        "operations.after_restore:restore_destinations",
        OPERATE,
        "Reinstate restored destinations.",
    ),
    CommandEntry(
        "restore-tokens", "operations.after_restore:restore_tokens", OPERATE, "Reinstate restored tokens."
    ),
    CommandEntry("prune", "operations.backup:prune_database", OPERATE, "Delete old history."),
    CommandEntry("forget-node", "operations.backup:forget_node", OPERATE, "Upgrade without a lost node."),
    CommandEntry("wal", "operations.wal:app", HIDDEN, "Upload and download the WAL of PostgreSQL."),
    # These commands generate load.
    CommandEntry("demo", "simulation.demo:run_demo", SIMULATE, "Run a short dawn rush, or try the console."),
    CommandEntry("simulate", "simulation.simulate:simulate_scenario", SIMULATE, "Run and check a scenario."),
    CommandEntry("collar", "simulation.collar:app", SIMULATE, "Test collar firmware against the protocol."),
    CommandEntry("check", "simulation.check:check_history", SIMULATE, "Check a history for violations."),
    CommandEntry("bench", "simulation.bench:bench", SIMULATE, "Measure a cluster under webhook load."),
    CommandEntry(
        "bench-worker", "simulation.bench_hosts:run_worker", SIMULATE, "Join a benchmark from a host."
    ),
    CommandEntry(
        "simulate-udp",
        "simulation.simulate_udp:simulate_behind_server",
        SIMULATE,
        "Run a scenario behind your own network server.",
    ),
]


def build_app(invoked_name: str | None) -> typer.Typer:
    """Build the application, in which every command but ``invoked_name`` is only a help entry."""
    app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
    # The suggestion for `release status` would be `start`, which releases the ranch without a question.
    app.suggest_commands = invoked_name != "release"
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
                hidden=entry.panel == HIDDEN,
            )
        else:
            app.command(entry.name)(command)
    return app


def main() -> None:
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")  # Its encoding may lack a character of a name.
    invoked_name = sys.argv[1] if len(sys.argv) > 1 else None
    try:
        command = typer.main.get_group(build_app(invoked_name))
        _hide_flag_types(command)
        command(_add_default_subcommand(sys.argv[1:]), prog_name="cuesta")
    except CommandError as error:
        _exit_with_error(str(error), error.exit_code)
    except OSError as error:
        if error.filename is None:
            raise
        _exit_with_error(f"{error.filename}: {error.strerror}", EXIT_BAD_INPUT)


def _add_default_subcommand(arguments: list[str]) -> list[str]:
    has_only_options = all(argument.startswith("-") and argument != "--help" for argument in arguments[1:2])
    for entry in COMMANDS:
        if entry.default_subcommand and arguments[:1] == [entry.name] and has_only_options:
            return [entry.name, entry.default_subcommand, *arguments[1:]]
    return arguments


def _hide_flag_types(command: TyperCommand | TyperGroup) -> None:
    """Typer's help shows ``<bool>`` after a flag, although a flag accepts no value."""
    for parameter in command.get_params(typer.Context(command)):
        if isinstance(parameter, TyperOption) and parameter.is_flag:
            parameter.metavar = ""
    if isinstance(command, TyperGroup):
        for subcommand in command.commands.values():
            assert isinstance(subcommand, TyperCommand | TyperGroup)
            _hide_flag_types(subcommand)


def _import_command(target: str) -> Callable[..., object]:
    module_name, attribute_name = target.split(":")
    command: Callable[..., object] = getattr(
        importlib.import_module(f"cuesta.cli.{module_name}"), attribute_name
    )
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
