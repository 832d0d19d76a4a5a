"""Runs each test case against a fresh process, and compares its replies with the reference's."""

import asyncio
import re
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from random import Random
from typing import NamedTuple

import psutil

from cuesta.conformance import (
    capability_cases,
    command_cases,
    fence_cases,
    handover_cases,
    limit_cases,
    membership_cases,
    message_cases,
    report_cases,
)
from cuesta.conformance.random_case import check_random_traffic
from cuesta.conformance.script import Script
from cuesta.protocol.capabilities import PROTOCOL_3_BIT, Capabilities
from cuesta.protocol.v3.collar import REFERENCE_FIRMWARE_VERSION
from cuesta.protocol.v3.report import FirmwareVersion


class ImplementationError(Exception):
    """The implementation did not follow the line protocol."""


class CaseResult(NamedTuple):
    name: str
    rule: str
    # The commands and expected replies, up to the first that failed.
    exchanges: list[tuple[str, str]]
    actual_reply: str | None  # None if the case passed.
    is_protocol_3: bool


async def run_cases(command: Sequence[str], seed: int, timeout_s: float) -> AsyncIterator[CaseResult]:
    capabilities, firmware_version = await _identify_collar(command, timeout_s)
    for case in _list_cases(capabilities):
        name = case.__name__.removeprefix("check_")
        case(script := Script(capabilities, Random(f"{name} {seed}"), firmware_version))
        count, actual_reply = await _find_difference(command, script.exchanges, timeout_s)
        yield CaseResult(
            name,
            case.__doc__ or "",
            script.exchanges[:count],
            actual_reply,
            script.capabilities.is_protocol_3,
        )


def _list_cases(capabilities: Capabilities | None) -> list[Callable[[Script], None]]:
    cases = [*fence_cases.CASES, *limit_cases.CASES]
    if capabilities:
        cases += *capability_cases.CASES, *handover_cases.CASES, *limit_cases.PROTOCOL_2_CASES
        if not capabilities.is_protocol_3:
            cases.append(command_cases.check_unsupported_commands)
        elif capabilities.groups:
            cases += *command_cases.CASES, *report_cases.CASES, *membership_cases.CASES, *message_cases.CASES
        else:
            cases += *command_cases.CASES, *report_cases.CASES, membership_cases.check_unsupported_membership
    return [*cases, check_random_traffic]


async def _identify_collar(
    command: Sequence[str], timeout_s: float
) -> tuple[Capabilities | None, FirmwareVersion]:
    async with _start_process(command, timeout_s) as send_command:
        reply = await send_command(f"reset {bytes(8).hex()} {bytes(16).hex()}")
    if reply == "-":
        return None, REFERENCE_FIRMWARE_VERSION
    try:
        if not (match := re.fullmatch(r"([0-9a-f]{6})(?: (\d+)\.(\d+)\.(\d+))?", reply)):
            raise ValueError("expected '-', or 6 hexadecimal digits and in protocol 3 the firmware version")
        field, *numbers = match.groups()
        if numbers[0] is None:
            return Capabilities.from_int(int(field, 16)), REFERENCE_FIRMWARE_VERSION
        return Capabilities.from_int(int(field, 16) | PROTOCOL_3_BIT), FirmwareVersion(
            *bytes(map(int, numbers))
        )
    except ValueError as error:
        raise ImplementationError(f"invalid reply {reply!r} to reset: {error}") from error


async def _find_difference(
    command: Sequence[str], exchanges: list[tuple[str, str]], timeout_s: float
) -> tuple[int, str | None]:
    """Return the number of commands sent, and the last one's reply if it is not the expected one."""
    async with _start_process(command, timeout_s) as send_command:
        for count, (line, expected_reply) in enumerate(exchanges, 1):
            try:
                if (reply := await send_command(line)) != expected_reply:
                    return count, reply
            except ImplementationError as error:
                return count, f"({error})"
    return len(exchanges), None


@asynccontextmanager
async def _start_process(
    command: Sequence[str], timeout_s: float
) -> AsyncIterator[Callable[[str], Awaitable[str]]]:
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(*command, stdin=pipe, stdout=pipe)

    async def send_command(line: str) -> str:
        assert process.stdin and process.stdout
        process.stdin.write(f"{line}\n".encode())
        try:
            async with asyncio.timeout(timeout_s):
                reply = await process.stdout.readline()
                if not reply:
                    raise ImplementationError(f"the process exited with status {await process.wait()}")
        except TimeoutError as error:
            raise ImplementationError(f"no reply within {timeout_s:g} s; flush after each line") from error
        except ValueError as error:
            raise ImplementationError("the reply is longer than 64 KiB") from error
        return " ".join(reply.decode(errors="replace").lower().split())

    try:
        yield send_command
    finally:
        if process.returncode is None:
            with suppress(psutil.NoSuchProcess):
                # A wrapper script's children would keep the pipes open.
                for member in [(root := psutil.Process(process.pid)), *root.children(recursive=True)]:
                    member.kill()
        await process.communicate(b"\n")
