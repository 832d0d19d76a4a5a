"""ChirpStack's frame logs, which are streams without an end."""

import asyncio
import itertools
import json
import time
from contextlib import aclosing, asynccontextmanager

import grpc
import pytest
from chirpstack_api import api

from cuesta.integrations.chirpstack import records
from cuesta.integrations.chirpstack.api import ChirpStackApi
from cuesta.integrations.chirpstack.stream_lag import StreamLag


def build_entry(description, age_s, counter=0):
    payload = {"fhdr": {"f_cnt": counter, "f_ctrl": {"f_opts_len": 5}}, "f_port": 10, "frm_payload": "00" * 9}
    tx_info = {
        "frequency": 868_100_000,
        "modulation": {"lora": {"bandwidth": 125_000, "spreadingFactor": 12}},
    }
    body = json.dumps({"phy_payload": {"payload": payload}, "tx_info": tx_info})
    entry = api.LogItem(description=description, body=body, properties={"Gateway ID": "hill"})
    entry.time.FromMicroseconds(int((time.time() - age_s) * 1e6))
    return entry


@asynccontextmanager
async def serve_log(entries, is_busy=False):
    async def stream_frames(_request, _context):
        for entry in entries:
            yield entry
        for counter in itertools.count() if is_busy else ():
            await asyncio.sleep(0.2)
            yield build_entry("UnconfirmedDataUp", 0, counter)

    service = api.InternalServiceServicer()
    service.StreamGatewayFrames = service.StreamDeviceFrames = stream_frames
    server = grpc.aio.server()
    api.add_InternalServiceServicer_to_server(service, server)
    port = server.add_insecure_port("127.0.0.1:0")
    await server.start()
    try:
        async with aclosing(ChirpStackApi(f"http://127.0.0.1:{port}", "key", 30)) as client:
            yield client
    finally:
        await server.stop(None)


@pytest.mark.parametrize("is_busy", [False, True])
async def test_a_gateway_log_is_read_up_to_the_present(is_busy):
    entries = [build_entry("UnconfirmedDataUp", 4000)] * 3000 + [build_entry("UnconfirmedDataDown", 60)]
    async with serve_log(entries, is_busy) as client:
        log = await records.fetch_gateway_log(client, "hill")
    assert log.last_timestamp - log.first_timestamp > 3900
    assert [each.payload_bytes for each in log.downlinks] == [14]


async def test_a_long_device_log_includes_its_newest_answer():
    entries = [build_entry("UnconfirmedDataUp", 1000 - counter, counter) for counter in range(300)]
    async with serve_log([*entries, build_entry("UnconfirmedDataDown", 60)]) as client:
        log = await records.fetch_frame_log(client, "0" * 16)
    assert [each.uplink_counter for each in log.answers] == [299]


async def test_a_followed_gateway_log_starts_only_after_the_stored_entries():
    entries = [
        build_entry("UnconfirmedDataDown", 9000),
        build_entry("UnconfirmedDataDown", 60),
        build_entry("UnconfirmedDataUp", 0),  # This looks current because the server's clock was ahead.
        build_entry("UnconfirmedDataDown", 30),
    ]
    async with (
        serve_log(entries, is_busy=True) as client,
        aclosing(records.follow_gateway_log(client, "hill")) as logs,
    ):
        first_log, second_log = await anext(logs), await anext(logs)
    assert first_log.last_timestamp - first_log.first_timestamp == pytest.approx(7200)
    assert first_log.last_timestamp < second_log.last_timestamp
    assert len(first_log.downlinks) == len(second_log.downlinks) == 2


@pytest.mark.parametrize("clock_error_s", [0, 10, -10, 7200, -7200])
def test_a_busy_stream_is_current_only_after_its_stored_entries_whatever_the_clock(clock_error_s):
    """The stream has caught up with the log at time 100, and stalls from 200 to 220."""
    lag = StreamLag(5)
    stored_ages_s = [lag.record_entry(2 * now - 100 + clock_error_s, now) for now in range(80)]
    ages_s = [lag.record_entry(now - 0.5 + clock_error_s, now) for now in range(100, 200)]
    assert stored_ages_s == [None] * 80
    assert all(age_s is not None and 0.5 <= age_s <= 1 for age_s in ages_s[16:])
    assert lag.record_entry(200 + clock_error_s, 220) is None
