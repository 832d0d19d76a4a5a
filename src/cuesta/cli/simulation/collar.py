"""``cuesta collar``: tools for firmware engineers."""

import asyncio
import re
import shlex
import shutil
import sys
from pathlib import Path
from typing import Annotated

import typer

from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.conformance.runner import CaseResult, ImplementationError, run_cases
from cuesta.conformance.shell import CollarShell
from cuesta.protocol.capabilities import (
    PROTOCOL_3_BIT,
    PROTOCOL_3_CAPABILITIES,
    REFERENCE_CAPABILITIES,
    Capabilities,
)
from cuesta.protocol.report import decode_report
from cuesta.protocol.v3 import report_codec

app = typer.Typer()

_CONTEXT_LINE_COUNT = 6


@app.command("test", context_settings={"allow_interspersed_args": False})
def test_collar(
    command: Annotated[list[str], typer.Argument(help="The program to test, and its arguments.")],
    seed: Annotated[int, typer.Option(help="Selects the keys, fences and random traffic.")] = 0,
    timeout_s: Annotated[float, typer.Option("--timeout", min=0.1, help="Seconds to wait for a reply.")] = 10,
    output_directory: Annotated[
        Path | None, typer.Option("--output", help="Write each failed case's commands and replies here.")
    ] = None,
) -> None:
    """Test a collar implementation over standard input and output. Exit status 1 means a failed case."""
    try:
        arguments = shlex.split(command[0]) if len(command) == 1 and not shutil.which(command[0]) else command
    except ValueError as error:
        raise CommandError(f"cannot parse COMMAND: {error}") from error

    async def count_failures() -> int:
        failure_count = 0
        async for result in run_cases(arguments or command, seed, timeout_s):
            print(f"{'pass' if result.actual_reply is None else 'FAIL'}  {result.name}", flush=True)
            if result.actual_reply is not None:
                failure_count += 1
                _report_failure(result, result.actual_reply, output_directory)
        return failure_count

    try:
        failure_count = asyncio.run(count_failures())
    except ImplementationError as error:
        raise CommandError(f"{shlex.join(arguments)}: {error}", EXIT_FAILURE) from error
    print(f"Failed cases: {failure_count}." if failure_count else "All cases passed.")
    raise typer.Exit(EXIT_FAILURE if failure_count else 0)


@app.command("reference")
def run_reference(
    protocol: Annotated[int, typer.Option(min=1, max=3, help="1, 2 or 3.")] = 2,
    capability_field: Annotated[
        str | None,
        typer.Option("--capabilities", help="6 hexadecimal digits. The default is that of Cuesta's collars."),
    ] = None,
) -> None:
    """Run the reference collar on standard input and output."""
    capabilities = (None, REFERENCE_CAPABILITIES, PROTOCOL_3_CAPABILITIES)[protocol - 1]
    if capability_field is not None:
        if capabilities is None or not re.fullmatch("[0-9a-fA-F]{6}", capability_field):
            raise CommandError(
                f"--capabilities {capability_field} needs 6 hexadecimal digits and --protocol 2 or 3"
            )
        try:
            capabilities = Capabilities.from_int(int(capability_field, 16) | PROTOCOL_3_BIT * (protocol == 3))
        except ValueError as error:
            raise CommandError(f"invalid --capabilities {capability_field}: {error}") from error
    shell = CollarShell(capabilities)
    for line in filter(str.strip, sys.stdin):
        try:
            print(shell.execute_command(line), flush=True)
        except ValueError as error:
            raise CommandError(f"cannot execute {line.strip()!r}: {error}") from error


def _report_failure(result: CaseResult, actual_reply: str, output_directory: Path | None) -> None:
    print(f"      {result.rule}")
    numbered_exchanges = list(enumerate(result.exchanges, 1))
    for number, (line, _) in numbered_exchanges[-_CONTEXT_LINE_COUNT:]:
        print(f"      {number:>8}  {line}")
    line, expected_reply = result.exchanges[-1]
    for label, reply in (("expected", expected_reply), ("actual", actual_reply)):
        print(f"      {label:>8}  {reply}")
        if line.startswith("report"):
            print(f"{'':16}{_describe_report(reply, result.is_protocol_3)}")
    if output_directory:
        output_directory.mkdir(parents=True, exist_ok=True)
        for suffix, lines in zip(("input", "expected"), zip(*result.exchanges, strict=True), strict=True):
            (output_directory / f"{result.name}.{suffix}").write_text("\n".join(lines) + "\n")


def _describe_report(reply: str, is_protocol_3: bool) -> str:
    try:
        return repr((report_codec.decode_report if is_protocol_3 else decode_report)(bytes.fromhex(reply)))
    except ValueError as error:
        return f"malformed: {error}"
