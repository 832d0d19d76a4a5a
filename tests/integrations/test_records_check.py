"""`check` fails for each ChirpStack behind which an emergency release can exceed a duty cycle."""

from contextlib import aclosing

import pytest

from cuesta.integrations.chirpstack.api import ChirpStackApi
from cuesta.integrations.chirpstack.records_check import check_records
from tests.reproductions.support.chirpstack_mock import Device, append_log_entry, build_tx_info
from tests.reproductions.support.chirpstack_records import RecordingChirpStackMock
from tests.reproductions.support.ranches import Animal


@pytest.mark.parametrize(
    ("settings", "expected_names"),
    [
        ({}, []),
        ({"silent_gateway_ids": {"barn"}}, ["Gateway statistics"]),
        ({"unreadable_gateway_ids": {"barn"}}, ["Gateway statistics"]),
        ({"private_downlink_gateway_ids": {"barn"}}, ["Private gateways"]),
        ({"statistics_delay_s": 300}, ["Gateway statistics"]),
        ({"log_duration_s": 0}, ["Gateway frame log"]),
        ({"gateway_log_length": 5}, ["Gateway frame log"]),
        ({"gateway_log_batch_size": 10, "uplink_count": 250}, ["Gateway frame log's rate"]),
        ({"devices": {}}, ["Device frame logs"]),
    ],
)
async def test_check_names_the_missing_record(request, settings, expected_names):
    mock = RecordingChirpStackMock()
    request.addfinalizer(mock.shutdown)
    device = Device(Animal(), [("hill", 0.0), ("barn", -15.0)])
    vars(mock).update({"statistics_delay_s": 0, "devices": {device.dev_eui: device}} | settings)
    for _ in range(settings.get("uplink_count", 8)):
        append_log_entry(device, "UnconfirmedDataUp", {}, build_tx_info(868_100_000, 12))
    for entry in device.log[:-7]:
        entry.time.seconds -= settings.get("log_duration_s", 4000)
    async with aclosing(ChirpStackApi(mock.url, "key", timeout_s=60)) as server:
        findings = await check_records(server, "", [device.dev_eui])
    assert [each.setting for each in findings if each.status != "ok"] == expected_names
