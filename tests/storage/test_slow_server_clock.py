"""Pairs of histories with equal webhooks: the network server's clock is slow, or its webhooks are late."""

import pytest

from tests.reproductions.support.violations import assert_no_violations, mark_open_bug
from tests.storage.test_retired_reports import (
    deliver_late_uplinks,
    list_escapes,
    retire_cow,
    start_collar,
    start_collar_in_backlog,
)


async def check_report_after_retirement(ranch, collar, is_late):
    """A late report shows an escape before the retirement. Otherwise the collar is being carried away."""
    await retire_cow(ranch)
    await deliver_late_uplinks(ranch, collar.build_uplink("escaped"), delay_s=1)
    escape_count = len(await list_escapes(collar))
    assert_no_violations([] if escape_count == is_late else [f"{escape_count} escapes are recorded"])


@pytest.mark.parametrize("is_late", [True, pytest.param(False, marks=mark_open_bug())])
async def test_timestamps_that_fall_behind_after_the_last_delivery(ranch, is_late):
    await check_report_after_retirement(ranch, await start_collar_in_backlog(ranch, 600), is_late)


@pytest.mark.parametrize("is_late", [False, pytest.param(True, marks=mark_open_bug())])
async def test_timestamps_that_were_behind_at_the_last_delivery(ranch, is_late):
    """The clock is 1,200 s slow. Or it is 600 s slow, and every webhook is 600 s late."""
    await check_report_after_retirement(ranch, await start_collar(ranch, clock_error_s=-1200), is_late)
