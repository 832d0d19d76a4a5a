"""The conformance test accepts a C collar written from the specification, and rejects its planted defects."""

import asyncio
import contextlib
import functools
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from cuesta.conformance.runner import run_cases
from tests.support.vectors import (
    CORRECTION_VECTORS,
    VECTORS_BY_PROTOCOL,
    assert_collar_follows_protocol_3_vectors,
    assert_collar_follows_vectors,
)

SOURCE_DIRECTORY = Path(__file__).parent
SEED = 0
TIMEOUT_S = 30

# Values of the collar's CAPABILITIES argument. "protocol_1" and "cuesta" are the firmware of
# releases 0.1.0 and 0.2.0, and "protocol_3" has Cuesta's full capabilities.
PROFILES = {
    "protocol_1": "protocol-1",
    "cuesta": "560cfc",
    "minimal": "084cc0",
    "maximal": "fffcbe",
    "handover_and_timed_hints": "084ce4",
    "slots_and_short_reports": "084cd8",
    "protocol_3": "protocol-3-560cff",
    "protocol_3_without_groups": "protocol-3-fffcbe",
    "minimal_with_groups": "protocol-3-084cc3",
}
PROFILE_BY_DEFECT = dict(
    re.findall(r"(?m)^DEFINE_DEFECT\((\w+), (\w+)\)", (SOURCE_DIRECTORY / "defects.def").read_text())
)


@pytest.fixture(scope="module")
def executable(tmp_path_factory):
    if shutil.which("cc") is None:
        pytest.skip("needs a C compiler: cc is not on PATH")
    if subprocess.run(
        ["cc", "-E", SOURCE_DIRECTORY / "signature.c"], capture_output=True, check=False
    ).returncode:
        pytest.skip("needs OpenSSL's headers: cc cannot include openssl/evp.h; install libssl-dev")
    path = str(tmp_path_factory.mktemp("c_collar") / "collar")
    subprocess.run(
        ["cc", "-std=c11", "-O1", "-o", path, *SOURCE_DIRECTORY.glob("*.c"), "-lcrypto"], check=True
    )
    return path


@pytest.fixture(scope="module")
def get_results(executable):
    """Return a cached function from a profile to the case results of the collar without a defect."""

    async def collect_results(profile):
        return [result async for result in run_cases([executable, PROFILES[profile]], SEED, TIMEOUT_S)]

    return functools.cache(lambda profile: asyncio.run(collect_results(profile)))


@pytest.fixture(scope="module")
def find_mismatch(executable, get_results):
    """Return a function that replays a profile's cases and returns the first exchange whose reply differs.

    It replays the recorded commands as one batch, because run_cases takes seconds per defect.
    """

    @functools.cache
    def record_cases(profile):
        """Return the exchanges and the file of their commands. Short cases are first, to fail sooner."""
        results = sorted(get_results(profile), key=lambda result: len(result.exchanges))
        assert [result.name for result in results if result.actual_reply is not None] == []
        exchanges = [exchange for result in results for exchange in result.exchanges]
        input_path = Path(executable).with_name(f"{profile}.input")
        input_path.write_text("".join(f"{line}\n" for line, _ in exchanges))
        return exchanges, input_path

    def replay_cases(profile, *arguments):
        exchanges, input_path = record_cases(profile)
        command = [executable, PROFILES[profile], *arguments]
        with (
            input_path.open() as input_file,
            subprocess.Popen(command, stdin=input_file, stdout=subprocess.PIPE, text=True) as process,
        ):
            for (line, expected_reply), reply in zip(exchanges, process.stdout, strict=True):
                if reply.strip() != expected_reply:
                    return line, expected_reply
        return None

    return replay_cases


@pytest.mark.parametrize("profile", PROFILES)
def test_collar_passes_every_case(get_results, find_mismatch, profile):
    assert get_results(profile)
    assert find_mismatch(profile) is None


@contextlib.contextmanager
def start_collar(executable, capabilities):
    """Yield a function that sends a command to a new collar process and returns its reply."""
    command = [executable, capabilities]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:

        def execute_command(line):
            print(line, file=process.stdin, flush=True)
            return process.stdout.readline().strip()

        yield execute_command


@pytest.mark.parametrize("vectors", [*VECTORS_BY_PROTOCOL.values(), CORRECTION_VECTORS])
def test_collar_reproduces_the_vectors(executable, vectors):
    with start_collar(executable, vectors.get("capabilities", PROFILES["protocol_1"])) as execute_command:
        assert_collar_follows_vectors(vectors, execute_command)


def test_collar_reproduces_the_protocol_3_vectors(executable):
    with start_collar(executable, PROFILES["protocol_3"]) as execute_command:
        assert_collar_follows_protocol_3_vectors(execute_command)


@pytest.mark.parametrize("defect", PROFILE_BY_DEFECT)
def test_defect_changes_a_reply_in_some_case(find_mismatch, defect):
    assert find_mismatch(PROFILE_BY_DEFECT[defect], defect), f"no conformance case detects defect={defect}"


@pytest.mark.parametrize(
    "defect",
    [
        "ignores_exclusion_zones",
        "tests_only_bounding_box",
        "skips_removal_checksum",
        "mixes_versions",
        "keeps_cancelled_move",
    ],
)
async def test_runner_reports_a_failed_case(executable, defect):
    command = [executable, PROFILES[PROFILE_BY_DEFECT[defect]], defect]
    async with contextlib.aclosing(run_cases(command, SEED, TIMEOUT_S)) as results:
        async for result in results:
            if result.actual_reply is not None:
                return
    pytest.fail(f"every case passed with defect={defect}")
