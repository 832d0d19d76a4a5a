"""Runs each test case against a fresh process, and compares its replies with the reference's."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from random import Random
from typing import NamedTuple

import psutil

from cuesta.conformance import capability_cases, fence_cases, group_cases, handover_cases, limit_cases
from cuesta.conformance.random_case import check_random_traffic
from cuesta.conformance.script import Script
from cuesta.protocol.capabilities import CAPABILITY_BITS, Capabilities


class ImplementationError(Exception):
    """The implementation did not follow the line protocol."""


class CaseResult(NamedTuple):
    name: str
    rule: str
    # These are the commands and expected replies, up to the first that failed.
    exchanges: list[tuple[str, str]]
    actual_reply: str | None  # This is None if the case passed.


async def run_cases(command: Sequence[str], seed: int, timeout_s: float) -> AsyncIterator[CaseResult]:
    capabilities = await _read_capabilities(command, timeout_s)
    protocol_2_cases = (
        [*capability_cases.CASES, *handover_cases.CASES, *limit_cases.PROTOCOL_2_CASES]
        if capabilities
        else []
    )
    if capabilities:
        protocol_2_cases += (
            group_cases.CASES if capabilities.groups else [group_cases.check_unsupported_setup]
        )
    for case in [*fence_cases.CASES, *limit_cases.CASES, *protocol_2_cases, check_random_traffic]:
        name = case.__name__.removeprefix("check_")
        case(script := Script(capabilities, Random(f"{name} {seed}")))
        count, actual_reply = await _find_difference(command, script.exchanges, timeout_s)
        yield CaseResult(name, case.__doc__ or "", script.exchanges[:count], actual_reply)


async def _read_capabilities(command: Sequence[str], timeout_s: float) -> Capabilities | None:
    async with _start_process(command, timeout_s) as send_command:
        reply = await send_command(f"reset {bytes(8).hex()} {bytes(16).hex()}")
    if reply == "-":
        return None
    try:
        if 4 * len(reply) != CAPABILITY_BITS:
            raise ValueError("expected '-' or 6 hexadecimal digits")
        return Capabilities.from_int(int.from_bytes(bytes.fromhex(reply)))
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
