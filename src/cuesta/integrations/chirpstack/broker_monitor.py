"""Follows the commands that ChirpStack publishes to gateways, which show that an uplink had no answer.

Silence alone proves nothing (journal/broker-accounting.md). So a probe must have returned from the broker,
behind all earlier commands. And each gateway's statistics must arrive there, and count no frame whose command
did not. All times are on the monotonic clock.
"""

import asyncio
import re
import secrets
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from math import inf

from chirpstack_api import gw
from google.protobuf.message import DecodeError

from cuesta.integrations.broker_address import parse_broker_url
from cuesta.integrations.errors import NetworkServerUnavailableError
from cuesta.network.mqtt import KEEP_ALIVE_S, MqttClient, connect_client

HISTORY_DURATION_S = 30.0  # An answer is found only if its command is at most this old.
PROBE_TIMEOUT_S = 2.0  # A broker drops messages only for a client that is much further behind.
_MIN_PROBE_INTERVAL_S = 0.1
_CONNECT_TIMEOUT_S = 10.0
_STATISTICS_TIMEOUT_S = 70.0  # A gateway reports every 30 s.
_MAX_COMMAND_LEAD_S = 20.0  # A frame can be counted this long after its command.
_DISTRUST_DURATION_S = 3600.0
_IDLE_TIMEOUT_S = 600.0
_GATEWAY_ID = re.compile(r"[0-9a-f]{16}")
_RELAY_PORT = b"\xe2"  # A frame on this port has the address of a relay, and answers another device.


@dataclass(slots=True)
class _Gateway:
    gateway_id: str
    topics: tuple[bytes, ...]  # Those of its commands and of its statistics.
    used_at: float = 0.0
    # Between these times, the commands of the last `HISTORY_DURATION_S` are complete.
    complete_from: float = inf
    complete_until: float = -inf
    uncounted_times: list[float] = field(default_factory=list)  # Of the commands that no statistics count.


class BrokerMonitor:
    """`handle_loss` gets the id of a gateway that has sent a frame which the monitor has denied."""

    def __init__(self, broker_url: str, handle_loss: Callable[[str], None]) -> None:
        self._address = parse_broker_url(broker_url)
        self._handle_loss = handle_loss
        self._client: MqttClient | None = None
        # No gateway has this id. The topic needs the same right as those of the commands.
        self._probe_topic = self._build_topic(f"cuesta-{secrets.token_hex(8)}", "command/down")
        self._gateways: dict[str, _Gateway] = {}
        self._gateways_by_topic: dict[bytes, _Gateway] = {}
        self._command_times: dict[str, float] = {}  # The key is the device address, in lowercase.
        self._complete_until = -inf  # The latest of all gateways.
        self._is_probe_requested = asyncio.Event()
        self._has_probe_returned = asyncio.Event()
        self._has_next_probe_ended = asyncio.Event()

    @property
    def is_connected(self) -> bool:
        return self._client is not None

    async def run_connection(self) -> None:
        """Follow the broker until the connection fails, and then raise NetworkServerUnavailableError."""
        address = self._address
        try:
            login = address.uses_tls, address.username, address.password
            async with (
                connect_client(address.host, address.port, *login, _CONNECT_TIMEOUT_S) as client,
                asyncio.TaskGroup() as tasks,
            ):
                self._client = client
                client.subscribe_topics(self._probe_topic)
                tasks.create_task(self._send_probes(client))
                while True:
                    self._handle_message(*await client.read_message())
        except* (OSError, EOFError) as errors:
            cause = str(errors.exceptions[0]) or "timed out"
            raise NetworkServerUnavailableError(f"MQTT broker {address} failed: {cause}") from None
        finally:
            self._forget_gateways()
            self._has_next_probe_ended.set()
            self._has_next_probe_ended = asyncio.Event()

    async def wait_for_probe(self) -> None:
        """Wait until the next probe has returned, or the connection has failed."""
        self._is_probe_requested.set()
        await self._has_next_probe_ended.wait()

    async def wait_for_commands(self) -> None:
        """Wait until all commands that the broker has accepted so far have arrived, or are known as lost."""
        if time.monotonic() < self._complete_until:
            await self.wait_for_probe()

    def is_complete(self, gateway_id: str) -> bool:
        """Return whether the gateway's recent commands are all known. The first call subscribes to them."""
        gateway = self._gateways.get(gateway_id) or self._add_gateway(gateway_id)
        now = gateway.used_at = time.monotonic()
        return gateway.complete_from <= now < gateway.complete_until

    def has_command(self, device_address: str) -> bool:
        return self._command_times.get(device_address.lower(), -inf) > time.monotonic() - HISTORY_DURATION_S

    def _build_topic(self, gateway_id: str, suffix: str) -> bytes:
        return self._address.build_topic(gateway_id, suffix).encode()

    def _add_gateway(self, gateway_id: str) -> _Gateway:
        gateway = _Gateway(gateway_id, ())
        if self._client and _GATEWAY_ID.fullmatch(gateway_id):
            gateway.topics = tuple(
                self._build_topic(gateway_id, suffix) for suffix in ("command/down", "event/stats")
            )
            self._gateways[gateway_id] = gateway
            self._gateways_by_topic |= dict.fromkeys(gateway.topics, gateway)
            self._client.subscribe_topics(*gateway.topics)
        return gateway

    def _forget_gateways(self) -> None:
        self._client, self._complete_until = None, -inf
        self._gateways, self._gateways_by_topic = {}, {}

    async def _send_probes(self, client: MqttClient) -> None:
        pruned_at = time.monotonic()
        while True:
            self._is_probe_requested.clear()
            self._has_probe_returned.clear()
            has_ended, self._has_next_probe_ended = self._has_next_probe_ended, asyncio.Event()
            client.publish_message(self._probe_topic, b"")
            try:
                async with asyncio.timeout(PROBE_TIMEOUT_S):
                    await self._has_probe_returned.wait()
            except TimeoutError:
                raise TimeoutError("a message on gateway/+/command/down did not return") from None
            finally:
                if not self._has_probe_returned.is_set():
                    self._forget_gateways()
                has_ended.set()
            if time.monotonic() > pruned_at + HISTORY_DURATION_S:
                self._prune_history(client, pruned_at := time.monotonic())
            await asyncio.sleep(_MIN_PROBE_INTERVAL_S)
            with suppress(TimeoutError):
                async with asyncio.timeout(KEEP_ALIVE_S / 2):
                    await self._is_probe_requested.wait()

    def _prune_history(self, client: MqttClient, now: float) -> None:
        self._command_times = {
            key: sent_at for key, sent_at in self._command_times.items() if sent_at > now - HISTORY_DURATION_S
        }
        for gateway in list(self._gateways.values()):
            if gateway.used_at < now - _IDLE_TIMEOUT_S:
                client.unsubscribe_topics(*gateway.topics)
                del self._gateways[gateway.gateway_id]
                for topic in gateway.topics:
                    del self._gateways_by_topic[topic]
            elif gateway.complete_until < now:  # It may never report the statistics that empty this list.
                gateway.uncounted_times = [
                    sent_at for sent_at in gateway.uncounted_times if sent_at > now - _IDLE_TIMEOUT_S
                ]

    def _handle_message(self, topic: bytes, payload: bytes) -> None:
        if topic == self._probe_topic:
            self._has_probe_returned.set()
        elif gateway := self._gateways_by_topic.get(topic):
            record = self._record_command if topic == gateway.topics[0] else self._record_statistics
            try:
                record(gateway, payload, time.monotonic())
            except DecodeError:  # The gateway uses JSON.
                self._distrust_gateway(gateway)

    def _record_command(self, gateway: _Gateway, payload: bytes, now: float) -> None:
        gateway.uncounted_times.append(now)
        for item in gw.DownlinkFrame.FromString(payload).items:
            frame = item.phy_payload
            self._command_times[frame[4:0:-1].hex()] = now
            port_index = 8 + (int.from_bytes(frame[5:6]) & 0x0F)
            if frame[port_index:-4][:1] == _RELAY_PORT:
                gateway.complete_from = max(gateway.complete_from, now + HISTORY_DURATION_S)

    def _record_statistics(self, gateway: _Gateway, payload: bytes, now: float) -> None:
        frame_count = gw.GatewayStats.FromString(payload).tx_packets_emitted
        times = gateway.uncounted_times
        if gateway.complete_from == inf:  # These statistics began before the subscription.
            gateway.complete_from, frame_count = now + HISTORY_DURATION_S, 0
        elif frame_count > len(times):
            self._distrust_gateway(gateway)
        else:
            gateway.complete_until = self._complete_until = now + _STATISTICS_TIMEOUT_S
        gateway.uncounted_times = [
            sent_at for sent_at in times[frame_count:] if sent_at > now - _MAX_COMMAND_LEAD_S
        ]

    def _distrust_gateway(self, gateway: _Gateway) -> None:
        now = time.monotonic()
        was_trusted = gateway.complete_from <= min(now, gateway.complete_until)
        gateway.complete_from = now + _DISTRUST_DURATION_S
        if was_trusted:
            self._handle_loss(gateway.gateway_id)
