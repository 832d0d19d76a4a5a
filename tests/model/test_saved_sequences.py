"""Sequences that once failed. Each file is named after its defect and the seed that produced it."""

from pathlib import Path

import pytest

from tests.model.backend import start_backend
from tests.model.runner import parse_steps

DIRECTORY = Path(__file__).parent / "sequences"
OPEN_BUG = pytest.mark.xfail(strict=True, reason="a known issue in docs/known-issues.md")
CASES = [
    pytest.param(path, id=path.stem, marks=[OPEN_BUG] if path.parent.name == "open" else [])
    for path in sorted(DIRECTORY.rglob("*.jsonl"))
]


@pytest.mark.parametrize("path", CASES)
async def test_saved_sequence_follows_the_model(tmp_path, path):
    async with start_backend(tmp_path) as backend:
        result = await backend.run_steps(parse_steps(path.read_text()))
    assert result.error is None, result.format_failure()
