"""Transport for the MQTT broker through which ChirpStack exchanges Protobuf messages with its gateways."""

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator, Callable
from typing import Any

import aiomqtt

from cuesta.integrations.broker_address import BrokerAddress
from cuesta.integrations.errors import MulticastUnsupportedError, NetworkServerUnavailableError

_KEEP_ALIVE_S = 10  # A silently broken connection loses frames for up to twice this time.
_REFUSED_LOGIN_CODES = (134, 135)  # These codes mean "bad user name or password" and "not authorized".


@contextlib.asynccontextmanager
async def open_client(address: BrokerAddress, timeout_s: float) -> AsyncIterator[aiomqtt.Client]:
    """Yield a client. Its errors are raised as NetworkServerError."""
    try:
        async with aiomqtt.Client(
            address.host,
            address.port,
            username=address.username,
            password=address.password,
            tls_params=aiomqtt.TLSParameters() if address.uses_tls else None,
            timeout=timeout_s,
            keepalive=_KEEP_ALIVE_S,
            socket_options=[(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)],
        ) as client:
            yield client
    except aiomqtt.MqttError as error:
        if isinstance(error, aiomqtt.MqttCodeError) and error.rc in _REFUSED_LOGIN_CODES:
            raise MulticastUnsupportedError(
                f"MQTT broker {address} refuses the user name or password"
            ) from None
        raise NetworkServerUnavailableError(f"MQTT broker {address} failed: {error}") from error


async def subscribe_topic(client: aiomqtt.Client, address: BrokerAddress, topic: str) -> None:
    if list(await client.subscribe(topic)) != [0]:
        raise MulticastUnsupportedError(f"MQTT broker {address} refuses a subscription to {topic}")


class BrokerConnection:
    """Connects when there is something to publish, and passes each reply's topic and payload on."""

    def __init__(
        self, address: BrokerAddress, handle_message: Callable[[str, bytes], None], timeout_s: float
    ) -> None:
        self._address = address
        self._subscribed_topics: set[str] = set()
        self._handle_message = handle_message
        self._timeout_s = timeout_s
        self._reader: asyncio.Task[None] | None = None
        self._client: asyncio.Future[aiomqtt.Client] = asyncio.Future()

    async def get_client(self) -> aiomqtt.Client:
        """Concurrent callers share one attempt to connect, and its failure."""
        if self._reader is None or self._reader.done():
            self._client, self._subscribed_topics = asyncio.Future(), set()
            self._reader = asyncio.create_task(self._read_messages())
            # An idle connection that breaks has no caller to raise its error to. The next call reconnects.
            self._reader.add_done_callback(lambda task: task.cancelled() or task.exception())
        client, reader = self._client, self._reader
        if not client.done():
            outcomes: list[asyncio.Future[Any]] = [client, reader]
            await asyncio.wait(outcomes, return_when=asyncio.FIRST_COMPLETED)
        if reader.done():
            await reader
        return client.result()

    async def publish_message(self, topic: str, payload: bytes, reply_topic: str) -> None:
        """A wildcard in place of `reply_topic` would give every node the replies of all gateways."""
        client = await self.get_client()
        subscribed_topics = self._subscribed_topics
        try:
            if reply_topic not in subscribed_topics:
                await subscribe_topic(client, self._address, reply_topic)
                subscribed_topics.add(reply_topic)
            await client.publish(topic, payload)
        except aiomqtt.MqttError as error:
            raise NetworkServerUnavailableError(f"MQTT broker {self._address} failed: {error}") from error

    async def aclose(self) -> None:
        if self._reader is not None:
            self._reader.cancel()
            await asyncio.wait([self._reader])

    async def _read_messages(self) -> None:
        async with open_client(self._address, self._timeout_s) as client:
            self._client.set_result(client)
            async for message in client.messages:
                self._handle_message(message.topic.value, message.payload)
