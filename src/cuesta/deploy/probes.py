"""Requests with which the supervisor observes its services. Failure is an expected result."""

import asyncio
import json
import os
import ssl
from contextlib import aclosing
from http import HTTPStatus
from typing import Any
from urllib.parse import urlsplit

import asyncpg

from cuesta.deploy.credentials import TlsIdentity
from cuesta.network.http1 import Http1Client

PROBE_TIMEOUT_S = 3
DATABASE_ERRORS = OSError, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError


class Client:
    """Presents `identity`, and trusts its authority.

    With `checks_address`, a certificate must name the server, and the system's authorities are trusted too.
    """

    def __init__(self, identity: TlsIdentity | None, token: str | None, checks_address: bool) -> None:
        self._token = token
        self._pools: dict[str, Http1Client] = {}
        self._tls_context = ssl.create_default_context(cadata=identity.authority if identity else None)
        if identity is None:
            return
        self._tls_context.check_hostname = checks_address
        if checks_address:
            self._tls_context.load_default_certs()
        # The ssl module reads a private key only from a file. This one is in memory, as the disk can be full.
        with os.fdopen(os.memfd_create("identity"), "w") as file:
            print(identity.certificate + identity.private_key, file=file, flush=True)
            self._tls_context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")

    def get_pool(self, origin: str) -> Http1Client:
        if origin not in self._pools:
            self._pools[origin] = Http1Client(origin, self._token, self._tls_context)
        return self._pools[origin]

    async def aclose(self) -> None:
        for pool in self._pools.values():
            pool.close()


def create_client(
    identity: TlsIdentity | None, token: str | None = None, checks_address: bool = True
) -> aclosing[Client]:
    return aclosing(Client(identity, token, checks_address))


async def fetch_body(client: Client, url: str, request_body: object = None) -> bytes | None:
    """GET `url`, or POST `request_body` as JSON. Return None unless the response is successful."""
    origin = "{}://{}".format(*urlsplit(url))
    method, body = (b"GET", b"") if request_body is None else (b"POST", json.dumps(request_body).encode())
    try:
        response = await client.get_pool(origin).send_request(
            method, url[len(origin) :].encode(), b"application/json", body, PROBE_TIMEOUT_S
        )
    except OSError:
        return None
    return response.body if response.status < HTTPStatus.MULTIPLE_CHOICES else None


async def fetch_json(client: Client, url: str, request_body: object = None) -> dict[str, Any]:
    """Act like `fetch_body`, but return the decoded object, which is empty after a failure."""
    return dict(json.loads(await fetch_body(client, url, request_body) or "{}"))


async def query_condition(database_url: str, query: str) -> bool:
    """Return whether `query` succeeds on a new connection, and its first value is true."""
    return bool(await query_value(database_url, query))


async def query_value(database_url: str, query: str) -> Any:
    """Return the first value of `query` on a new connection, or None after a failure."""
    try:
        async with asyncio.timeout(PROBE_TIMEOUT_S):
            connection = await asyncpg.connect(database_url)
            try:
                return await connection.fetchval(query)
            finally:
                connection.terminate()
    except DATABASE_ERRORS:
        return None
