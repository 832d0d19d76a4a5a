"""A local SMTP server and webhook receiver for notifications."""

import asyncio
import contextlib
import email
import email.policy
from math import inf

from aiosmtpd.smtp import SMTP
from standardwebhooks import Webhook


class Receiver:
    """Accepts email and webhooks. While `is_stalling`, it reads a message and never answers."""

    def __init__(self):
        self.is_stalling = False
        self.stalled_webhook_index = None  # The first attempt at this webhook gets no answer.
        self.stalled_ports = []
        self.status_lines = []
        self.refused_addresses = set()
        self.max_email_size = self.max_webhook_size = inf
        self.emails = []
        self.webhooks = []

    async def handle_RCPT(self, server, session, envelope, address, options):  # noqa: N802
        if address in self.refused_addresses:
            return "550 No such mailbox"
        envelope.rcpt_tos.append(address)
        return "250 OK"

    async def handle_DATA(self, server, session, envelope):  # noqa: N802
        if self.is_stalling:
            self.stalled_ports.append(session.peer[1])
            await asyncio.Future()
        if len(envelope.content) > self.max_email_size:
            return "552 Message too large"
        self.emails.append(email.message_from_bytes(envelope.content, policy=email.policy.default))
        return "250 OK"

    async def handle_webhook(self, reader, writer):
        with contextlib.closing(writer):
            await reader.readline()
            headers = email.message_from_bytes(await reader.readuntil(b"\r\n\r\n"))
            body = await reader.readexactly(int(headers["content-length"]))
            if self.is_stalling or len(self.webhooks) == self.stalled_webhook_index:
                self.stalled_webhook_index = None
                self.stalled_ports.append(writer.get_extra_info("peername")[1])
                await reader.read()
                return
            if len(body) > self.max_webhook_size:
                writer.write(b"HTTP/1.1 413 Content Too Large\r\nContent-Length: 0\r\n\r\n")
                return
            status_line = self.status_lines.pop(0) if self.status_lines else "204 No Content"
            self.webhooks.append((body, dict(headers)))
            writer.write(f"HTTP/1.1 {status_line}\r\nContent-Length: 0\r\n\r\n".encode())

    def list_events(self, secret):
        return [event for request in self.webhooks for event in Webhook(secret).verify(*request)["events"]]

    def join_texts(self, address="ana@example.com"):
        return "".join(message.get_content() for message in self.emails if message["To"] == address)


@contextlib.asynccontextmanager
async def serve_receiver():
    receiver = Receiver()
    loop = asyncio.get_running_loop()
    smtp = await loop.create_server(lambda: SMTP(receiver, hostname="localhost"), "127.0.0.1", 0)
    http = await asyncio.start_server(receiver.handle_webhook, "127.0.0.1", 0)
    smtp_port, http_port = (server.sockets[0].getsockname()[1] for server in (smtp, http))
    receiver.email_url = f"mailto://127.0.0.1:{smtp_port}?from=cuesta@example.com&to=ana@example.com"
    receiver.http_address = f"127.0.0.1:{http_port}"
    receiver.webhook_url = f"http://{receiver.http_address}/events"
    with contextlib.closing(smtp), contextlib.closing(http):
        yield receiver
