"""Requests with which the supervisor observes its services. Failure is an expected result."""

import asyncio
import json
from datetime import timedelta
from typing import Any

import asyncpg
from pyreqwest.client import Client, ClientBuilder
from pyreqwest.exceptions import PyreqwestError
from pyreqwest.request import RequestBuilder

from cuesta.deploy.credentials import TlsIdentity

PROBE_TIMEOUT_S = 3


def create_client(identity: TlsIdentity, token: str | None = None) -> Client:
    return (
        ClientBuilder()
        .no_proxy()
        .default_headers({"Authorization": f"Bearer {token}"} if token else {})
        .timeout(timedelta(seconds=PROBE_TIMEOUT_S))
        .error_for_status(True)
        .add_root_certificate_pem(identity.authority.encode())
        .identity_pem((identity.certificate + identity.private_key).encode())
        .build()
    )


async def fetch_body(client: Client, url: str, request_body: object = None) -> bytes | None:
    """GET `url`, or POST `request_body` as JSON. Return None unless the response is successful."""
    request = client.get(url) if request_body is None else client.post(url).body_json(request_body)
    # pyreqwest discards a cancellation that races with the response, so a polling loop would never end.
    return await asyncio.shield(_send_request(request))


async def _send_request(request: RequestBuilder) -> bytes | None:
    try:
        response = await request.build().send()
        return bytes(await response.bytes())
    except PyreqwestError:
        return None


async def fetch_json(client: Client, url: str, request_body: object = None) -> dict[str, Any]:
    """Like `fetch_body`, but return the decoded object, which is empty after a failure."""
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
    except (OSError, asyncpg.PostgresError, asyncpg.InterfaceError):
        return None
