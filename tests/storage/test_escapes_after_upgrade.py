"""Release 0.2.0 kept the fingerprints of uplinks, but no log of containment reports."""

from msgspec import msgpack

from tests.storage.test_observations import CollarDriver

RELEASED_ORDER_FIELD_COUNT = 9


async def test_an_escape_that_release_0_2_has_counted_is_not_counted_again(ranch):
    collar = CollarDriver(ranch)
    await collar.start_node()
    await collar.confirm_fence()
    [uplink] = await collar.send_reports("escaped")
    await collar.send_reports()
    async with ranch.database.write() as connection:
        await connection.execute("DELETE FROM incidents; DELETE FROM containment_reports")
        order = msgpack.decode(await connection.fetchval("SELECT uplink_order FROM contacts"))
        await connection.execute(
            "UPDATE contacts SET uplink_order = $1", msgpack.encode(order[:RELEASED_ORDER_FIELD_COUNT])
        )
    await collar.start_node()
    await collar.deliver_uplink(uplink)
    assert await collar.get_escape_state() == ("contained", 1)
