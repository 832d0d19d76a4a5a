"""A protocol 3 collar on real nodes: takeovers, invented webhooks and new keys."""

from cuesta.cluster.tasks import wait_until
from cuesta.protocol.collar import Collar
from cuesta.protocol.v3.collar import Protocol3Collar
from tests.support.fences import CENTER
from tests.support.node_harness import start_harness


async def test_a_collar_is_authenticated_through_a_takeover_and_gets_new_keys(tmp_path):
    async with start_harness(tmp_path, node_count=2) as harness:
        await harness.wait_until_healthy()
        collar = await harness.create_collar()
        firmware = collar.firmware = Protocol3Collar(collar.dev_eui, collar.key)
        owner, standby = collar.list_nodes()
        await collar.confirm_new_edit()

        async def report_until(description, is_done):
            async def report_and_check():
                await collar.send_uplink()
                return await is_done()

            await wait_until(description, report_and_check)

        async def has_containment(containment):
            return (await collar.get_status()).containment == containment

        await report_until("the animal is contained", lambda: has_containment("contained"))
        async with harness.inject_fault("kill", owner):
            await harness.wait_for_metric(standby, ("cuesta_peer_up", owner.endpoint.address), 0)
            collar.firmware = Collar(collar.dev_eui, collar.key)
            collar.firmware._write_flash(firmware.flash)
            collar.center = (CENTER[0] + 5000, CENTER[1])
            await wait_until("the webhook succeeds", lambda: is_accepted(collar, standby))
            status = await collar.get_status()
            assert (status.protocol, status.firmware_version, status.containment) == (3, "3.0.0", "contained")
            collar.firmware = firmware
            await wait_until("the webhook succeeds", lambda: is_accepted(collar, standby))
            assert await has_containment("escaped")
        await harness.wait_until_healthy()
        collar.center = CENTER

        async def has_new_key():
            return not (await collar.get_status()).is_key_rotation_pending

        assert (await collar.ranch.rotate_collar_key(collar.dev_eui)).is_key_rotation_pending
        await report_until("the collar uses its new key", has_new_key)
        [keys] = [entry async for entry in collar.ranch.list_collar_keys()]
        assert (keys.key, keys.former_keys) == (firmware._key.hex(), [collar.key.hex()])

        async def has_signing_key():
            return (await harness.client.get_group_signing_key()).updated_collar_count == 1

        signing_key = await harness.client.rotate_group_signing_key()
        await report_until("the collar holds the new signing key", has_signing_key)
        assert (signing_key.generation, firmware.secure_state.public_key.hex()) == (1, signing_key.public_key)
        await collar.confirm_new_edit()


async def is_accepted(collar, node):
    return await collar.send_uplink(node.url) == 204
