"""Tests whether a network server answers, with a request that reads and changes nothing."""

from http import HTTPStatus
from typing import Literal, NamedTuple

from cuesta.integrations.dialect import Dialect
from cuesta.network.grpc_client import GrpcClient, GrpcError
from cuesta.network.http1 import Http1Client

PROBE_TIMEOUT_S = 3.0
_PROXY_FAILURES = HTTPStatus.BAD_GATEWAY, HTTPStatus.SERVICE_UNAVAILABLE, HTTPStatus.GATEWAY_TIMEOUT
_GRPC_UNAVAILABLE = 14
_GRPC_UNAUTHENTICATED = 16
# Every valid key may call this method.
_CHIRPSTACK_KEY_PATH = "/api.DeviceProfileService/ListAdrAlgorithms"
# A valid key lacks the right to this queue, or finds that it does not exist.
_TTS_KEY_PATH = b"/api/v3/as/applications/cuesta-key-check/devices/cuesta-key-check/down"
_TTS_KEY_REFUSALS = HTTPStatus.BAD_REQUEST, HTTPStatus.UNAUTHORIZED


class AccessProblem(NamedTuple):
    field: Literal["url", "key"]
    detail: str


async def find_access_problem(dialect: Dialect, url: str | None, key: str) -> AccessProblem | None:
    """Test whether a server of `dialect` accepts `key`. A URL that differs by ranch is not tested."""
    if url is None:
        return AccessProblem("url", "no URL is set")
    if "{" in url:
        return None
    client = Http1Client(url, key) if dialect == Dialect.TTS else GrpcClient(url, key, PROBE_TIMEOUT_S)
    refusal = AccessProblem("key", f"the server at {url} refuses the key")
    try:
        if isinstance(client, GrpcClient):
            await client.call(_CHIRPSTACK_KEY_PATH, b"")
            return None
        response = await client.send_request(b"GET", _TTS_KEY_PATH, b"application/json", b"", PROBE_TIMEOUT_S)
    except GrpcError as error:
        if error.code == _GRPC_UNAUTHENTICATED:
            return refusal
        return AccessProblem("url", f"{url} does not answer as ChirpStack: gRPC status {error.code}")
    except OSError as error:
        return AccessProblem("url", f"{url} does not answer as {dialect}: {str(error) or 'timed out'}")
    finally:
        client.close()
    if response.status in _TTS_KEY_REFUSALS:
        return refusal
    if response.status >= HTTPStatus.INTERNAL_SERVER_ERROR or not response.body.startswith(b"{"):
        return AccessProblem(
            "url", f"{url} does not answer as The Things Stack: HTTP status {response.status}"
        )
    return None


class ServerProbe:
    def __init__(self, dialect: Dialect, url: str, key: str) -> None:
        self._client = (
            Http1Client(url, None) if dialect == Dialect.TTS else GrpcClient(url, key, PROBE_TIMEOUT_S)
        )

    async def is_reachable(self) -> bool:
        """A refusal is an answer too, unless it is one that a proxy gives in place of the server."""
        try:
            if isinstance(self._client, Http1Client):
                response = await self._client.send_request(
                    b"OPTIONS", b"/api/v3/", b"text/plain", b"", PROBE_TIMEOUT_S
                )
                return response.status not in _PROXY_FAILURES
            await self._client.call("/grpc.health.v1.Health/Check", b"")
        except GrpcError as error:
            return error.code != _GRPC_UNAVAILABLE
        except OSError:
            return False
        return True

    def close(self) -> None:
        self._client.close()
