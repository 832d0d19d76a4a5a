"""The multicast adapters, over sockets, against the simulated servers and collars."""

import contextlib
from http import HTTPStatus
from math import inf

import pytest
from msgspec.structs import replace

from cuesta.integrations.broker_address import parse_broker_url
from cuesta.integrations.chirpstack.multicast_api import ChirpStackMulticastApi
from cuesta.integrations.dialect import Dialect
from cuesta.integrations.errors import (
    MulticastUnsupportedError,
    NetworkServerError,
    NetworkServerUnavailableError,
    NotFoundError,
    RateLimitedError,
)
from cuesta.integrations.multicast_client import MulticastClient
from cuesta.lorawan.concentrator_counter import shift_context
from cuesta.lorawan.events import Uplink
from cuesta.lorawan.multicast import GatewayTiming
from cuesta.lorawan.regions import EU868
from cuesta.simulator.run.gateway_broker import serve_gateway_broker
from cuesta.simulator.run.queue_api import serve_queue_api
from cuesta.simulator.world.network_server.tts_multicast_devices import MulticastDeviceRegistry
from tests.support.simulated_group import MEMBER_COUNT, SimulatedGroup
from tests.support.world import create_driver

KEY = "secret/key@1"


def open_client(dialect, url=None, broker_url=None, region="EU868"):
    return contextlib.aclosing(
        MulticastClient(
            Dialect(dialect), url, {}, KEY, 10, region=region, broker_url=broker_url, ranch_broker_urls={}
        )
    )


@contextlib.asynccontextmanager
async def connect_client(group):
    cell = group.cell
    scenario = group.driver.scenario
    async with (
        serve_queue_api("tts", KEY, cell.update_queue, handle_multicast=cell.request_multicast) as url,
        serve_gateway_broker(KEY, cell.request_multicast) as broker_url,
        open_client(scenario.network_server.dialect, url, broker_url, scenario.radio.region) as client,
    ):
        yield client


@pytest.mark.parametrize("region", ["EU868", "US915"])
@pytest.mark.parametrize("dialect", ["tts", "chirpstack"])
async def test_members_decode_the_frame(dialect, region):
    group = SimulatedGroup(f"network_server.dialect={dialect}", f"radio.region={region}")
    async with connect_client(group) as client:
        await client.ensure_session("ranch", group.session)
        await client.ensure_session("ranch", group.session)
        await client.send_frame("ranch", group.build_frame(group.advance_to_windows()[0]))
    assert group.list_enforced_versions() == [1] * MEMBER_COUNT


@pytest.mark.parametrize("gps_fraction", [0, 1])
@pytest.mark.parametrize(
    ("dialect", "webhook_format"), [("tts", "json"), ("chirpstack", "json"), ("chirpstack", "protobuf")]
)
def test_uplinks_show_which_gateways_have_gps_time(dialect, webhook_format, gps_fraction):
    driver = create_driver(
        f"network_server.dialect={dialect}",
        f"network_server.webhook_format={webhook_format}",
        f"network_server.gateway_gps_fraction={gps_fraction}",
    )
    driver.advance_to_uplink()
    assert driver.select_events(Uplink)[0].receptions[0].has_gps_time == gps_fraction


async def test_deleted_session_and_other_channel_are_not_found():
    group = SimulatedGroup()
    frame = group.build_frame(group.advance_to_windows()[0])
    other_session = replace(group.session, channel=group.session.channel._replace(frequency_hz=868_100_000))
    async with connect_client(group) as client:
        await client.ensure_session("ranch", group.session)
        with pytest.raises(NotFoundError):
            await client.send_frame("ranch", replace(frame, session=other_session))
        await client.delete_session("ranch", group.session)
        await client.delete_session("ranch", group.session)
        with pytest.raises(NotFoundError):
            await client.send_frame("ranch", frame)


async def test_refusal_of_a_gateway_is_raised():
    group = SimulatedGroup("network_server.dialect=chirpstack", "network_server.gateway_gps_fraction=0")
    async with connect_client(group) as client:
        with pytest.raises(NetworkServerError, match="GPS_UNLOCKED"):
            await client.send_frame("ranch", group.build_frame(group.advance_to_windows()[0]))


async def test_command_is_timed_by_the_context_of_an_uplink():
    group = SimulatedGroup("network_server.dialect=chirpstack", "network_server.gateway_gps_fraction=0")
    frame = group.build_frame(group.advance_to_windows()[0])
    uplink = group.driver.select_events(Uplink)[-1]
    context = shift_context(uplink.receptions[0].context, frame.transmit_at - 1 - uplink.received_at)
    async with connect_client(group) as client:
        await client.send_frame("ranch", replace(frame, timing=GatewayTiming(context=context)))
    assert group.list_enforced_versions() == [1] * MEMBER_COUNT


async def test_missing_broker_and_wrong_password_are_unsupported():
    group = SimulatedGroup("network_server.dialect=chirpstack")
    async with open_client("chirpstack") as client:
        assert "CUESTA_GATEWAY_BROKER_URL" in client.get_unsupported_reason("ranch")
        with pytest.raises(MulticastUnsupportedError):
            await client.ensure_session("ranch", group.session)
    async with (
        serve_gateway_broker(KEY, group.cell.request_multicast) as broker_url,
        open_client("chirpstack", broker_url=broker_url.replace("secret", "wrong")) as client,
    ):
        with pytest.raises(MulticastUnsupportedError, match="password"):
            await client.ensure_session("ranch", group.session)


async def test_client_reconnects_after_a_restart_of_the_broker():
    group = SimulatedGroup("network_server.dialect=chirpstack")
    frame = group.build_frame(group.advance_to_windows()[0])
    async with contextlib.AsyncExitStack() as stack:
        async with serve_gateway_broker(KEY, group.cell.request_multicast) as broker_url:
            client = await stack.enter_async_context(open_client("chirpstack", broker_url=broker_url))
            await client.ensure_session("ranch", group.session)
        with contextlib.suppress(NetworkServerUnavailableError):  # It may precede the connection's end.
            await client.send_frame("ranch", frame)
        with pytest.raises(NetworkServerUnavailableError):
            await client.send_frame("ranch", frame)
        async with serve_gateway_broker(KEY, group.cell.request_multicast, parse_broker_url(broker_url).port):
            await client.send_frame("ranch", frame)
    assert group.list_enforced_versions() == [1] * MEMBER_COUNT


@pytest.mark.parametrize(
    "url",
    ["http://user:secret@host", "mqtt://user:secret@", "mqtt://user:secret", "mqtt://user:secret@host/+"],
)
def test_error_for_a_malformed_broker_url_omits_the_password(url):
    with pytest.raises(ValueError, match="not of the form") as error:
        parse_broker_url(url)
    assert "secret" not in str(error.value)


async def test_existing_session_costs_no_request_for_a_creation(monkeypatch):
    group = SimulatedGroup()
    async with connect_client(group) as client:
        await client.ensure_session("ranch", group.session)
        monkeypatch.setattr(MulticastDeviceRegistry, "create_record", lambda *_: HTTPStatus.TOO_MANY_REQUESTS)
        await client.ensure_session("ranch", group.session)
        with pytest.raises(RateLimitedError):
            await client.ensure_session("ranch", replace(group.session, address=1))


@pytest.mark.parametrize(("max_eirp_dbm", "expected_dbm"), [(inf, 29), (14, 14)])
async def test_gateway_command_keeps_the_configured_power(max_eirp_dbm, expected_dbm):
    group = SimulatedGroup("network_server.dialect=chirpstack")
    api = ChirpStackMulticastApi("mqtt://127.0.0.1", EU868, max_eirp_dbm, 10)
    command = api._build_command(group.build_frame(group.advance_to_windows()[0]), "gateway")
    assert command.items[0].tx_info.power == expected_dbm
