"""Sequences that once failed. Each file is named after its defect and the seed that produced it."""

from pathlib import Path

import pytest

from tests.model.backend import start_backend
from tests.model.runner import parse_steps

PATHS = sorted((Path(__file__).parent / "sequences").glob("*.jsonl"))


@pytest.mark.parametrize("path", PATHS, ids=[path.stem for path in PATHS])
async def test_saved_sequence_follows_the_model(tmp_path, path):
    async with start_backend(tmp_path) as backend:
        result = await backend.run_steps(parse_steps(path.read_text()))
    assert result.error is None, result.format_failure()
