"""`animal_not_entered` with reference collars whose reports hold one section at a time."""

from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.storage.notifications.conditions import ENTRY_TIMEOUT_S, announce_conditions
from tests.support.live_herd import create_live_herd

REPORT_INTERVAL_S = 300


async def test_small_reports_delay_the_event_by_at_most_three_reports(server):
    async with create_live_herd(server, REFERENCE_CAPABILITIES) as herd:
        await herd.farmer.move("Far")
        await herd.farmer.move("C", day=1)
        await herd.deliver()
        herd.max_report_bytes = 11
        ranch, collar = herd.ranch, herd.collars[0]
        for _ in range(ENTRY_TIMEOUT_S // REPORT_INTERVAL_S + 4):
            await herd.send_uplink(collar, after_s=REPORT_INTERVAL_S)
            await announce_conditions(ranch.database, {ranch.id: ranch.now}, {ranch.id: None})
        events = (await herd.farmer.get("/events", limit=1000))["items"]
        assert [each["dev_eui"] for each in events if each["type"] == "animal_not_entered"] == [
            collar.dev_eui
        ]
