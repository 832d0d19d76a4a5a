"""Separates a broken promise from a failed set-up, which never counts as an expected failure.

With CONTROL=1 in the environment, each reproduction omits its trigger and must pass.
"""

import os

import pytest

IS_CONTROL = os.environ.get("CONTROL") == "1"


class ViolationError(AssertionError):
    pass


def assert_no_violations(violations):
    if descriptions := list(violations):
        raise ViolationError("\n".join(descriptions))


def mark_open_bug(depends_on_timing=False):
    return pytest.mark.xfail(
        not IS_CONTROL,
        reason="a known issue in docs/known-issues.md",
        raises=ViolationError,
        strict=not depends_on_timing,
    )


mark_long_running = pytest.mark.skipif(
    os.environ.get("LONG_RUNNING") != "1", reason="takes up to 35 minutes: set LONG_RUNNING=1"
)
