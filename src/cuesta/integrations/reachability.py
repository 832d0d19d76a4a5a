"""Tests whether a network server answers, with a request that reads and changes nothing."""

from http import HTTPStatus

from cuesta.integrations.dialect import Dialect
from cuesta.network.grpc_client import GrpcClient, GrpcError
from cuesta.network.http1 import Http1Client

PROBE_TIMEOUT_S = 3.0
_PROXY_FAILURES = HTTPStatus.BAD_GATEWAY, HTTPStatus.SERVICE_UNAVAILABLE, HTTPStatus.GATEWAY_TIMEOUT
_GRPC_UNAVAILABLE = 14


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
