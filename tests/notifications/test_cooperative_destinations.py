"""One destination receives the events of all ranches, from real nodes."""

import pytest
import pytest_asyncio

from cuesta.client.api import CuestaClient
from cuesta.cluster.tasks import wait_until
from cuesta.schema.collars import CollarRegistration
from cuesta.schema.notifications import DestinationRequest
from cuesta.schema.ranches import RanchRequest
from cuesta.schema.releases import CooperativeReleaseRequest, HerdName
from cuesta.storage.backups.backup import restore_backup, write_backup
from cuesta.storage.maintenance.retention import prune_history
from cuesta.storage.maintenance.upgrade import migrate
from cuesta.storage.ranches.event_log import NewEvent, append_events
from tests.notifications.test_delivery import run_command
from tests.support.api import (
    ADMIN_TOKEN,
    FLEET_KEY,
    allocate_dev_euis,
    collect_items,
    create_sample_ranch,
    open_database,
    serve_api,
)
from tests.support.node_harness import ScriptedCollar, start_harness

pytestmark = pytest.mark.asyncio(loop_scope="module")


@pytest_asyncio.fixture(loop_scope="module")
async def harness(tmp_path):
    async with start_harness(tmp_path, 2) as running_harness:
        yield running_harness


async def create_ranch(harness, number):
    collar = ScriptedCollar(harness, number)
    await collar.ranch.put_ranch(RanchRequest(name=f"Ranch {number}"))
    await collar.ranch.register_collars([CollarRegistration(dev_eui=collar.dev_eui, herd_id="herd")])
    return collar


async def test_the_staff_and_each_ranch_are_told_of_a_release(harness, receiver):
    first, second = [await create_ranch(harness, number) for number in (1, 2)]
    await first.ranch.register_collars(
        [CollarRegistration(dev_eui=allocate_dev_euis(1)[0], herd_id="calves")]
    )
    _, output = await run_command(
        harness, first, "add", "hook", "--cooperative", "--to", receiver.webhook_url
    )
    secret = output.split()[-1]
    assert await run_command(harness, first, "test", "hook", "--cooperative") == (
        0,
        "hook accepted the message.\n",
    )
    async with CuestaClient(harness.cluster.url, harness.cluster.secrets.admin_token) as client:
        await client.notifications.put_destination("duty", DestinationRequest(url=receiver.email_url))
        farmer_url = receiver.email_url.replace("ana@", "luis@")
        await first.ranch.notifications.put_destination("luis", DestinationRequest(url=farmer_url))

        request = CooperativeReleaseRequest(
            ranch_ids=[second.ranch_id], herds=[HerdName(ranch_id=first.ranch_id, herd_id="calves")]
        )
        await client.releases.start_release(request)
        names = [(await each.ranch.get_ranch()).name for each in (first, second)]

    async def have_all_arrived():
        return (
            {each["ranch_id"] for each in receiver.list_events(secret)} == {first.ranch_id, second.ranch_id}
            and receiver.join_texts("ana@example.com").count("administrator removed") == 2
            and "administrator removed" in receiver.join_texts("luis@example.com")
        )

    await wait_until("all recipients are told", have_all_arrived)
    text = receiver.join_texts("ana@example.com")
    assert (
        f"{names[0]}: administrator removed the fences of these herds, and suspended their plans: calves."
        in text
    )
    assert f"{names[1]}: administrator removed every fence of the ranch" in text
    assert receiver.join_texts("luis@example.com").count("administrator removed") == 1


async def test_it_survives_a_restore_and_keeps_its_events_from_pruning(database_url, tmp_path):
    async with open_database(database_url) as database:
        await migrate(database)
    async with (
        serve_api(database_url) as server,
        create_sample_ranch(server) as ranch,
        CuestaClient(server.url, ADMIN_TOKEN) as client,
    ):
        await write_backup(ranch.database, tmp_path / "backup", FLEET_KEY)
        await client.notifications.put_destination("duty", DestinationRequest(url="http://127.0.0.1:1/"))
        await restore_backup(ranch.database, tmp_path / "backup", replace=True, fleet_key=FLEET_KEY)
        async with ranch.database.write() as connection:
            await append_events(connection, [NewEvent(ranch.id, "gateway_silent", ranch.now - 60)])
        await collect_items(client.list_events())  # This adds the event to the stream.
        await prune_history(ranch.database, 0)

        [destination] = await collect_items(client.notifications.list_destinations())
        assert (destination.id, destination.is_suspended, destination.undelivered_count) == ("duty", False, 1)
        assert await collect_items(ranch.admin.notifications.list_destinations()) == []
