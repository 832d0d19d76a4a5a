"""Known issues of the shared airtime ledger, as strict expected failures.

In each test a node has the same inputs whether the gateway is idle or full (journal/assumed-airtime.md).
"""

import pytest

from cuesta.lorawan.server_records import GatewayHour
from cuesta.storage.backups.backup import finish_archive_restore
from tests.reproductions.support.violations import IS_CONTROL, ViolationError, mark_open_bug
from tests.storage.test_airtime import (
    PADDED_FRAGMENT_BYTES,
    SF7_FRAGMENT_S,
    Process,
    build_sf7_hour,
    build_sf7_log,
    measure_and_send,
)

IDLE, FULL = 0, 305  # Frame counts. A full gateway has sent 36 s.


@pytest.mark.parametrize("cause", ["restore", "another tenant"])
@pytest.mark.parametrize(
    ("is_release", "earlier_frame_count"),
    [
        (True, IDLE),
        pytest.param(True, FULL, marks=mark_open_bug()),
        pytest.param(False, IDLE, marks=mark_open_bug()),
        (False, FULL),
    ],
)
async def test_a_gateway_without_records_sends_only_if_it_has_airtime(
    database, cause, is_release, earlier_frame_count
):
    """P7 and P4. CONTROL=1 lets the gateway report statistics."""
    process = Process(database, is_release)
    if cause == "restore":
        await finish_archive_restore(database)
    else:
        process.account.charge_other_frames(-600, 100, is_assumed=True)
    hour = build_sf7_hour(earlier_frame_count) if IS_CONTROL else GatewayHour(1800, 0, 0, {}, {})
    sent_count = await measure_and_send(process, 90, hour)
    if bool(sent_count) != (earlier_frame_count == IDLE):
        raise ViolationError(f"{sent_count} frames followed {earlier_frame_count} earlier ones")


@mark_open_bug()
async def test_sensors_that_have_just_reported_delay_no_release_on_a_nearly_full_gateway(database):
    """PLAN14: none of them gets an answer. In the control, the log already shows that."""
    process = Process(database, is_release=True)
    for assumed_at, airtime_s in (100, 200), (289 if IS_CONTROL else 295, 15):
        process.account.charge_other_frames(assumed_at, airtime_s, is_assumed=True)
    frame_count = round(24 / SF7_FRAGMENT_S)
    log = build_sf7_log(4000, frame_count, PADDED_FRAGMENT_BYTES)
    if not await measure_and_send(process, 300, build_sf7_hour(frame_count), log=log):
        raise ViolationError("the release was not sent")
