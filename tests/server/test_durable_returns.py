"""A return's webhook succeeds only if the return is durable, also on a node that did not see the escape."""

from cuesta.cluster.tasks import wait_until
from tests.support.fences import CENTER
from tests.support.node_harness import start_harness


async def test_a_standby_without_the_database_does_not_acknowledge_a_return(tmp_path):
    async with start_harness(tmp_path, node_count=2) as harness:
        await harness.wait_until_healthy()
        collar = await harness.create_collar()
        owner, standby = collar.list_nodes()
        await collar.confirm_new_edit()
        await harness.wait_until_placed(collar.ranch_id)
        async with harness.inject_fault("kill", standby):
            pass  # Its new copy has the receipt, so that the return's webhook needs no other commit.
        await harness.wait_until_healthy()
        collar.center = (CENTER[0] + 5000, CENTER[1])
        assert await collar.send_uplink(owner.url) == 204
        assert (await collar.get_status()).containment == "escaped"
        collar.center = CENTER

        async def has_returned():
            return (await collar.get_status()).containment == "contained"

        database_fault = await harness.cluster.inject_fault("pause", "database_primary", 0)
        async with harness.inject_fault("kill", owner):
            await harness.wait_for_metric(standby, ("cuesta_peer_up", owner.endpoint.address), 0)
            status = await collar.send_uplink(standby.url)
            await harness.cluster.recover_fault(database_fault)
            assert status == 503
            await wait_until("the return is stored", has_returned)
