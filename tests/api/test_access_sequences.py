"""No device keeps access that a screen said had ended. ACCESS_SEEDS=START:STOP selects other sequences."""

import os

import pytest

from tests.access.sequence import Sequence

STEP_COUNT = 80


@pytest.mark.parametrize("seed", range(*map(int, os.environ.get("ACCESS_SEEDS", "0:6").split(":"))))
async def test_random_changes_of_access_match_the_model(server, seed):
    sequence = Sequence(server, seed)
    try:
        await sequence.run_steps(STEP_COUNT)
    finally:
        print(f"The last steps of {len(sequence.steps)} were {sequence.steps[-5:]}")
