"""Shows the API's warnings, and asks a person to accept new risks."""

import shlex
import sys
from collections.abc import Sequence
from datetime import UTC, tzinfo

from cuesta.cli.common.output import print_warning, stderr
from cuesta.cli.common.session import format_value, get_display_time_zone
from cuesta.client.ranch import RanchClient
from cuesta.schema.warnings import MoveReference, RiskWarning

_MAX_LISTED_MOVE_COUNT = 3


async def print_warnings(ranch: RanchClient | None, warnings: Sequence[RiskWarning]) -> None:
    """Print `warnings` in the API's order, the worst first. Without a `ranch`, times are in UTC."""
    time_zone = await get_display_time_zone(ranch) if ranch and warnings else UTC
    sys.stdout.flush()
    for warning in warnings:
        lines = [warning.message, _describe_subject(warning, time_zone), _suggest_command(warning, time_zone)]
        text = "\n  ".join(filter(None, lines))
        if warning.severity == "note":
            stderr.print(f"note: {text}", soft_wrap=True)
        else:
            print_warning(text, "bold red" if warning.severity == "danger" else "yellow")


def needs_confirmation(warnings: Sequence[RiskWarning]) -> bool:
    return any(warning.severity != "note" for warning in warnings)


def has_terminal() -> bool:
    return sys.stdin.isatty() and sys.stdout.isatty()


def describe_moves(moves: Sequence[MoveReference], time_zone: tzinfo) -> str:
    descriptions = [_describe_move(move, time_zone) for move in moves[:_MAX_LISTED_MOVE_COUNT]]
    omitted_count = len(moves) - len(descriptions)
    return ", ".join(descriptions) + (f" and {omitted_count} more" if omitted_count else "")


def _describe_move(move: MoveReference, time_zone: tzinfo) -> str:
    if move.activate_at is None:
        return f"{move.paddock_name} now" if move.paddock_name else "the fence that applies now"
    return f"{move.paddock_name or 'the move'} at {format_value(move.activate_at, time_zone)}"


def _describe_subject(warning: RiskWarning, time_zone: tzinfo) -> str:
    parts = [warning.herd_id and f"Herd {warning.herd_id}", describe_moves(warning.moves, time_zone)]
    return ": ".join(filter(None, parts))


def _suggest_command(warning: RiskWarning, time_zone: tzinfo) -> str | None:
    """Return the command that removes the risk of a whole herd's pending move."""
    move = warning.moves[0] if warning.moves else None
    if warning.herd_id is None or warning.dev_euis or move is None or move.activate_at is None:
        return None
    herd = shlex.quote(warning.herd_id)
    if warning.code == "paddock_changed":
        return f"To update them: cuesta plan update {herd}"
    if warning.parameters.get("reason") == "fences_do_not_join" and move.paddock_name:
        time = move.activate_at.astimezone(time_zone).isoformat()
        return (
            f"To add a corridor: cuesta move {herd} --to {shlex.quote(move.paddock_name)} --transit "
            f"--at {time} --scheduled-moves keep"
        )
    return None
