"""Real nodes send to a local SMTP server and a local webhook receiver."""

import asyncio
import contextlib
import os
import re
import sys
import time

import pytest
import pytest_asyncio
from psutil import Process

from cuesta.cluster.tasks import wait_until
from cuesta.schema.collars import CollarRegistration
from cuesta.schema.notifications import DestinationRequest
from cuesta.storage.ranches.event_log import NewEvent, append_events
from tests.support.api import allocate_dev_euis, collect_items, open_database
from tests.support.fences import CENTER
from tests.support.node_harness import start_harness

pytestmark = pytest.mark.asyncio(loop_scope="module")

ESCAPE_DEADLINE_S = 60
MASS_ESCAPE_COUNT = 5000


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def harness(tmp_path_factory):
    async with start_harness(tmp_path_factory.mktemp("cluster"), 3) as running_harness:
        yield running_harness


async def run_command(harness, collar, *arguments):
    environment = {
        "CUESTA_URL": harness.cluster.url,
        "CUESTA_TOKEN": harness.cluster.secrets.admin_token,
        "CUESTA_RANCH": collar.ranch_id,
    }
    process = await asyncio.create_subprocess_exec(
        sys.executable,
        "-m",
        "cuesta",
        "notifications",
        *arguments,
        env=os.environ | environment,
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
    )
    output, _ = await process.communicate()
    return process.returncode, output.decode()


def list_stalled_nodes(harness, receiver):
    return [
        node
        for node in harness.cluster.nodes
        if any(
            connection.laddr.port in receiver.stalled_ports
            for process in Process(node.pid).children(recursive=True)
            for connection in process.net_connections("tcp")
        )
    ]


async def test_a_redirect_is_a_failure_and_the_message_is_repeated(harness, receiver):
    collar = await harness.create_collar()
    receiver.status_lines = [f"307 Temporary Redirect\r\nLocation: {receiver.webhook_url}"]
    _, output = await run_command(harness, collar, "add", "hook", "--to", receiver.webhook_url)
    secret = output.split()[-1]
    status, output = await run_command(harness, collar, "test", "hook")
    assert status == 1 and "did not accept" in output
    assert await run_command(harness, collar, "test", "hook") == (0, "hook accepted the message.\n")
    assert len(receiver.webhooks) >= 2 and receiver.list_events(secret) == []


async def test_a_mass_escape_reaches_all_despite_a_refusal_a_size_limit_and_a_killed_node(harness, receiver):
    collar = await harness.create_collar()
    ranch = collar.ranch
    dev_euis = allocate_dev_euis(MASS_ESCAPE_COUNT)
    ear_tags = [f"ES 0810 {index:04}" for index in range(MASS_ESCAPE_COUNT)]
    await ranch.register_collars(
        CollarRegistration(dev_eui=dev_eui, herd_id="herd", animal_id=ear_tag)
        for dev_eui, ear_tag in zip(dev_euis, ear_tags, strict=True)
    )
    receiver.refused_addresses = {"absent@example.com"}
    receiver.max_webhook_size = 20_000
    email_url = f"{receiver.email_url},absent@example.com,luis@example.com"
    await ranch.notifications.put_destination("family", DestinationRequest(url=email_url))
    hook = await ranch.notifications.put_destination("hook", DestinationRequest(url=receiver.webhook_url))
    details = {"position": [-4.5, 40.2]}
    escapes = [
        NewEvent(collar.ranch_id, "animal_outside", time.time(), each, None, details) for each in dev_euis
    ]
    receiver.stalled_webhook_index = 10
    async with open_database(harness.cluster.database.url) as database, database.write() as connection:
        await append_events(connection, escapes)

    async def is_stalled():
        return bool(receiver.stalled_ports)

    async def have_all_arrived():
        texts = [receiver.join_texts(f"{name}@example.com") for name in ("ana", "luis")]
        texts.append(b"".join(body for body, _ in receiver.webhooks).decode())
        return all(set(re.findall(r"ES 0810 \d{4}", text)) == set(ear_tags) for text in texts)

    async with contextlib.AsyncExitStack() as faults, asyncio.timeout(2 * ESCAPE_DEADLINE_S):
        await wait_until("a node is sending the webhook", is_stalled)
        [sender] = list_stalled_nodes(harness, receiver)
        await faults.enter_async_context(harness.inject_fault("kill", sender))
        await wait_until("each working recipient knows every ear tag", have_all_arrived)

    assert {event["animal_id"] for event in receiver.list_events(hook.webhook_secret)} == set(ear_tags)
    family, _ = await collect_items(ranch.notifications.list_destinations())
    assert [each.label for each in family.recipients if each.failure_count] == ["absent@example.com"]


async def test_every_event_arrives_although_the_sending_nodes_are_killed(harness, receiver):
    collar = await harness.create_collar(animal_id="<b>Ñata</b>")
    notifications = collar.ranch.notifications
    receiver.is_stalling = True
    await notifications.put_destination("ana", DestinationRequest(url=receiver.email_url, language="es"))
    hook = await notifications.put_destination("hook", DestinationRequest(url=receiver.webhook_url))
    await collar.confirm_new_edit()
    collar.center = CENTER[0] + 500, CENTER[1]

    async def are_both_stalled():
        return len(receiver.stalled_ports) >= 2

    async def have_events_arrived():
        event_types = {event["type"] for event in receiver.list_events(hook.webhook_secret)}
        headings = ("Animal escapado", "Rebaño listo")
        return event_types == {"animal_outside", "herd_ready"} and all(
            map(receiver.join_texts().count, headings)
        )

    async with contextlib.AsyncExitStack() as faults, asyncio.timeout(ESCAPE_DEADLINE_S):
        assert await collar.send_uplink() == 204
        await wait_until("both destinations hold a message", are_both_stalled)
        receiver.is_stalling = False
        senders = list_stalled_nodes(harness, receiver)
        assert senders and not (receiver.emails or receiver.webhooks)
        for node in senders:
            await faults.enter_async_context(harness.inject_fault("kill", node))
        await wait_until("both destinations have both events", have_events_arrived)

    events = {event["sequence"]: event for event in receiver.list_events(hook.webhook_secret)}
    logged = [
        event for event in await collect_items(collar.ranch.list_events()) if event.type in hook.event_types
    ]
    assert sorted(events) == [event.sequence for event in logged]
    (escape,) = (event for event in events.values() if event["type"] == "animal_outside")
    assert escape["animal_id"] == "<b>Ñata</b>"
    assert escape["details"]["position"] == pytest.approx([-4.495, 40.2], abs=1e-4)
    assert {message.get_content_type() for message in receiver.emails} == {"text/plain"}
    assert "<b>Ñata</b>, del rebaño herd," in receiver.join_texts()
