"""Real nodes send to a local SMTP server and a local webhook receiver."""

import asyncio
import contextlib
import email
import email.policy
import os
import sys

import pytest
import pytest_asyncio
from aiosmtpd.smtp import SMTP
from psutil import Process
from standardwebhooks import Webhook

from cuesta.cluster.tasks import wait_until
from cuesta.schema.notifications import DestinationRequest
from tests.support.api import collect_items
from tests.support.fences import CENTER
from tests.support.node_harness import start_harness

pytestmark = pytest.mark.asyncio(loop_scope="module")

ESCAPE_DEADLINE_S = 60


class Receiver:
    """Accepts email and webhooks. While `is_stalling`, it reads a message and never answers."""

    def __init__(self):
        self.is_stalling = False
        self.stalled_ports = []
        self.status_lines = []
        self.emails = []
        self.webhooks = []

    async def handle_DATA(self, server, session, envelope):  # noqa: N802
        if self.is_stalling:
            self.stalled_ports.append(session.peer[1])
            await asyncio.Future()
        self.emails.append(email.message_from_bytes(envelope.content, policy=email.policy.default))
        return "250 OK"

    async def handle_webhook(self, reader, writer):
        with contextlib.closing(writer):
            await reader.readline()
            headers = email.message_from_bytes(await reader.readuntil(b"\r\n\r\n"))
            body = await reader.readexactly(int(headers["content-length"]))
            if self.is_stalling:
                self.stalled_ports.append(writer.get_extra_info("peername")[1])
                await reader.read()
                return
            status_line = self.status_lines.pop(0) if self.status_lines else "204 No Content"
            self.webhooks.append((body, dict(headers)))
            writer.write(f"HTTP/1.1 {status_line}\r\nContent-Length: 0\r\n\r\n".encode())

    def list_events(self, secret):
        return [event for request in self.webhooks for event in Webhook(secret).verify(*request)["events"]]

    def join_texts(self):
        return "".join(message.get_content() for message in self.emails)


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def harness(tmp_path_factory):
    async with start_harness(tmp_path_factory.mktemp("cluster"), 3) as running_harness:
        yield running_harness


@pytest_asyncio.fixture(loop_scope="module")
async def receiver():
    receiver = Receiver()
    loop = asyncio.get_running_loop()
    smtp = await loop.create_server(lambda: SMTP(receiver, hostname="localhost"), "127.0.0.1", 0)
    http = await asyncio.start_server(receiver.handle_webhook, "127.0.0.1", 0)
    smtp_port, http_port = (server.sockets[0].getsockname()[1] for server in (smtp, http))
    receiver.email_url = f"mailto://127.0.0.1:{smtp_port}?from=cuesta@example.com&to=ana@example.com"
    receiver.webhook_url = f"http://127.0.0.1:{http_port}/events"
    with contextlib.closing(smtp), contextlib.closing(http):
        yield receiver


async def run_command(harness, collar, *arguments):
    environment = {
        "CUESTA_URL": harness.cluster.url,
        "CUESTA_TOKEN": harness.cluster.secrets.admin_token,
        "CUESTA_RANCH": collar.ranch_id,
    }
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "cuesta", "notifications", *arguments),
        env=os.environ | environment,
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
    )
    output, _ = await process.communicate()
    return process.returncode, output.decode()


async def test_a_redirect_is_a_failure_and_the_message_is_repeated(harness, receiver):
    collar = await harness.create_collar()
    receiver.status_lines = [f"307 Temporary Redirect\r\nLocation: {receiver.webhook_url}"]
    _, output = await run_command(harness, collar, "add", "hook", "--to", receiver.webhook_url)
    secret = output.split()[-1]
    status, output = await run_command(harness, collar, "test", "hook")
    assert status == 1 and "did not accept" in output
    assert await run_command(harness, collar, "test", "hook") == (0, "hook accepted the message.\n")
    assert len(receiver.webhooks) >= 2 and receiver.list_events(secret) == []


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
        senders = [
            node
            for node in harness.cluster.nodes
            if any(
                connection.laddr.port in receiver.stalled_ports
                for process in Process(node.pid).children(recursive=True)
                for connection in process.net_connections("tcp")
            )
        ]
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
