"""A node that calls the network server with pyreqwest and grpcio, to compare them with `cuesta.network`."""

from datetime import timedelta
from functools import cache
from urllib.parse import urlsplit

import grpc
from pyreqwest.client import ClientBuilder
from pyreqwest.exceptions import RequestError

from cuesta.cli.simulation.node import run_node
from cuesta.integrations.chirpstack import queue_api
from cuesta.integrations.tts import api
from cuesta.network.grpc_client import GrpcError
from cuesta.network.http1 import Response


class LibraryHttpClient:
    def __init__(self, url, token):
        self._url = url
        self._client = (
            ClientBuilder().no_proxy().default_headers({"Authorization": f"Bearer {token}"}).build()
        )

    async def send_request(self, method, target, content_type, body, timeout_s):
        request = self._client.request(method.decode(), self._url + target.decode()).body_bytes(body)
        request = request.header("Content-Type", content_type.decode()).timeout(timedelta(seconds=timeout_s))
        try:
            response = await request.build().send()
            return Response(response.status, [], bytes(await response.bytes()))
        except RequestError as error:
            raise ConnectionError(str(error)) from None

    def close(self):
        """The process exits next."""


class LibraryGrpcClient:
    def __init__(self, url, token, timeout_s, read_delay_s=0.0):
        self._get_method = cache(grpc.aio.insecure_channel(urlsplit(url).netloc).unary_unary)
        self._options = {"timeout": timeout_s, "metadata": (("authorization", f"Bearer {token}"),)}

    async def call(self, method_path, message):
        try:
            return await self._get_method(method_path)(message, **self._options)
        except grpc.aio.AioRpcError as error:
            raise GrpcError(error.code().value[0], error.details()) from None

    def close(self):
        """The process exits next."""


if __name__ == "__main__":
    api.Http1Client = LibraryHttpClient
    queue_api.GrpcClient = LibraryGrpcClient
    run_node()
