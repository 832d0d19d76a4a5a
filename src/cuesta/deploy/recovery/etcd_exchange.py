"""Stopped etcd members exchange their log positions on their peer ports, with the same mutual TLS."""

import asyncio
import contextlib
import re
import ssl
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec

from cuesta.deploy.credentials import AUTHORITY_FILE, CERTIFICATE_FILE, PRIVATE_KEY_FILE
from cuesta.deploy.probes import PROBE_TIMEOUT_S, Client, fetch_body
from cuesta.deploy.recovery.etcd_log import LogPosition

# This stands for a member whose etcd has started. It is above every real position.
RUNNING = LogPosition(2**64, 0)
REQUEST_PATTERN = re.compile(rb"GET /position/([\w-]+)/(\d+)/(\d+) ")
STATUS_PATH, CONFIRMATION_PATH = "/position", "/disk-is-current"


async def is_member_reachable(client: Client, peer_address: str) -> bool:
    """Return whether the member is waiting to start, or running."""
    is_waiting = await fetch_body(client, f"https://{peer_address}{STATUS_PATH}")
    return bool(is_waiting) or await is_member_running(client, peer_address)


async def is_member_running(client: Client, peer_address: str) -> bool:
    return bool(await fetch_body(client, f"https://{peer_address}/version"))


async def confirm_disk(client: Client, peer_address: str) -> None:
    """Tell a waiting member that its disk is current. It forgets that when it restarts."""
    await fetch_body(client, f"https://{peer_address}{CONFIRMATION_PATH}", {})


class PositionExchange:
    """A request carries the sender's position, because the sender may start before it is asked."""

    def __init__(self, client: Client, name: str, position: LogPosition) -> None:
        self._client = client
        self._name = name
        self.position = position
        self.is_disk_confirmed = False
        self.reported_positions = {name: position}
        """What each member last reported while it was stopped, by name."""

    async def fetch_position(self, name: str, peer_address: str) -> LogPosition | None:
        """Return the position of a stopped member, RUNNING, or None if the member is unreachable."""
        path = f"position/{self._name}/{self.position.term}/{self.position.entry_index}"
        if body := await fetch_body(self._client, f"https://{peer_address}/{path}"):
            self.reported_positions[name] = msgspec.json.decode(body, type=LogPosition)
            return self.reported_positions[name]
        return RUNNING if await is_member_running(self._client, peer_address) else None

    @contextlib.asynccontextmanager
    async def serve_position(self, listen_address: str, tls_directory: Path) -> AsyncIterator[None]:
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=tls_directory / AUTHORITY_FILE)
        context.load_cert_chain(tls_directory / CERTIFICATE_FILE, tls_directory / PRIVATE_KEY_FILE)
        context.verify_mode = ssl.CERT_REQUIRED
        host, port = listen_address.split(":")
        with contextlib.closing(await asyncio.start_server(self._answer_request, host, port, ssl=context)):
            yield

    async def _answer_request(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """The requests of running etcd members get no response."""
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
            request = await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), PROBE_TIMEOUT_S)
            if match := REQUEST_PATTERN.match(request):
                self.reported_positions[match[1].decode()] = LogPosition(int(match[2]), int(match[3]))
            elif request.startswith(f"POST {CONFIRMATION_PATH} ".encode()):
                self.is_disk_confirmed = True
            elif not request.startswith(f"GET {STATUS_PATH} ".encode()):
                return
            body = msgspec.json.encode(self.position)
            head = f"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n"
            writer.write(head.encode() + body)
