"""Checks, without publishing to a gateway, what the nodes can send and read on ChirpStack's broker."""

import asyncio
from contextlib import suppress

from chirpstack_api import gw
from google.protobuf.message import DecodeError

from cuesta.integrations.application import MANAGEMENT_TIMEOUT_S
from cuesta.integrations.broker_address import BrokerAddress, parse_broker_url
from cuesta.integrations.chirpstack.broker import open_client, subscribe_topic
from cuesta.integrations.chirpstack.broker_monitor import BrokerMonitor
from cuesta.integrations.errors import NetworkServerError
from cuesta.integrations.findings import Finding, describe_group_obstacle, describe_group_support

_QUIET_PERIOD_S = 1.0  # The broker sends all retained messages at once after the subscription.
_BROKER_REMEDY = "Set CUESTA_GATEWAY_BROKER_URL to the gateways' MQTT broker and the region's topic prefix."
_COMMANDS_ADVICE = (
    "Most uplinks then cost a call of ChirpStack's API. "
    "Let the broker's account write and read gateway/+/command/down, and read gateway/+/event/stats."
)


async def check_gateway_commands(broker_url: str) -> Finding:
    monitor = BrokerMonitor(broker_url, handle_loss=lambda _gateway_id: None)
    connection = asyncio.create_task(monitor.run_connection())
    await monitor.wait_for_probe()
    if monitor.is_connected:
        connection.cancel()
    await asyncio.wait([connection])
    if connection.cancelled():
        return Finding("Gateway commands", "ok", "writable and readable")
    return Finding("Gateway commands", "change", str(connection.exception()), _COMMANDS_ADVICE)


async def check_gateway_broker(broker_url: str | None) -> Finding:
    if broker_url is None:
        return describe_group_obstacle("ChirpStack's API cannot time a frame", _BROKER_REMEDY)
    address = parse_broker_url(broker_url)
    try:
        states = await _read_connection_states(address)
    except NetworkServerError as error:
        return describe_group_obstacle(str(error), _BROKER_REMEDY)
    if other_count := states.count(None):
        cause = f"{other_count} of {len(states)} gateways do not use Protobuf"
        return describe_group_obstacle(cause, "Select Protobuf in their forwarder.")
    if online_count := states.count(gw.ConnState.ONLINE):
        return describe_group_support(f"{online_count} gateways are online at {address}")
    cause = f"no gateway is online at {address.build_topic('+', 'state/conn')}"
    return describe_group_obstacle(cause, _BROKER_REMEDY)


async def _read_connection_states(address: BrokerAddress) -> list[int | None]:
    """Return each gateway's retained state; None for one that is not in Protobuf."""
    states: dict[str, int | None] = {}  # The key is the MQTT topic.
    async with open_client(address, MANAGEMENT_TIMEOUT_S) as client:
        await subscribe_topic(client, address, address.build_topic("+", "state/conn"))
        with suppress(TimeoutError):
            async with asyncio.timeout(MANAGEMENT_TIMEOUT_S):
                while True:
                    message = await asyncio.wait_for(anext(client.messages), _QUIET_PERIOD_S)
                    states[message.topic.value] = _decode_state(message.payload)
    return list(states.values())


def _decode_state(payload: bytes) -> int | None:
    try:
        return int(gw.ConnState.FromString(payload).state)
    except DecodeError:
        return None
