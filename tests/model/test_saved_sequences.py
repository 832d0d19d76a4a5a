"""Sequences that once failed. Each file is named after its defect and the seed that produced it."""

from pathlib import Path

import pytest

from tests.model.backend import start_backend
from tests.model.runner import parse_steps

DIRECTORY = Path(__file__).parent / "sequences"
# The sequences in these directories show open bugs. The result of an intermittent one depends on timing.
MARKS = {
    name: pytest.mark.xfail(strict=is_strict, reason="a known issue in docs/known-issues.md")
    for name, is_strict in (("open", True), ("intermittent", False))
}
CASES = [
    pytest.param(path, id=path.stem, marks=MARKS.get(path.parent.name, ()))
    for path in sorted(DIRECTORY.rglob("*.jsonl"))
]
# The firmware "groups" no longer joins a group, so these sequences also run with the firmware that does.
GROUP_CASES = [
    case for case in CASES if all(text in case.values[0].read_text() for text in ('"groups"', "FormGroups"))
]


async def verify_sequence(directory, text):
    async with start_backend(directory) as backend:
        result = await backend.run_steps(parse_steps(text))
    assert result.error is None, result.format_failure()


@pytest.mark.parametrize("path", CASES)
async def test_saved_sequence_follows_the_model(tmp_path, path):
    await verify_sequence(tmp_path, path.read_text())


@pytest.mark.parametrize("path", GROUP_CASES)
async def test_saved_sequence_follows_the_model_with_signed_groups(tmp_path, path):
    await verify_sequence(tmp_path, path.read_text().replace('"groups"', '"protocol 3"'))
