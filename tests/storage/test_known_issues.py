"""Known issues of the shared airtime ledger, as strict expected failures."""

from cuesta.domain.airtime import LEASE_DURATION_S
from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.regions import EU868, Channel
from cuesta.lorawan.server_records import GatewayHour, GatewayLog, LoggedDownlink
from tests.reproductions.support.violations import IS_CONTROL, ViolationError, mark_open_bug
from tests.storage.test_airtime import Process, measure_and_send

HOURLY_FRAME_COUNT = 92


@mark_open_bug()
async def test_the_unspent_lease_of_a_crashed_owner_is_free_after_it_has_expired(database):
    """CL2: a successor has the gateway's whole allowance, less the frames that the server has logged."""
    owner = Process(database)
    sent_count = 0
    for _ in range(4):  # The lease grows with use.
        sent_count += owner.send_frames(0, 10)
        await owner.renew_lease(0)
    assert sent_count > 0
    if IS_CONTROL:
        await owner.renew_lease(1, is_in_use=False)
    now = 2 * LEASE_DURATION_S
    channel = Channel(EU868.sub_bands[0].min_frequency_hz + 100_000, DataRate(9))
    hour = GatewayHour(1800, 500, sent_count, {channel.frequency_hz: sent_count}, {3: sent_count})
    log = GatewayLog(now - 4000, now, [LoggedDownlink(0, "hill", channel, 45)] * sent_count)
    sent_count += await measure_and_send(Process(database), now, hour, log=log)
    if sent_count < HOURLY_FRAME_COUNT:
        raise ViolationError(f"the gateway sent {sent_count} of {HOURLY_FRAME_COUNT} permitted frames")
