"""`cuesta network-server`, against stand-in servers and a real cluster."""

import asyncio
import json
import time

import grpc
import pytest
from chirpstack_api import api
from typer.testing import CliRunner

from cuesta.cli.common.errors import CommandError
from cuesta.cli.operations.network_server import app
from cuesta.client.api import CuestaClient
from cuesta.integrations.application import PAGE_SIZE
from cuesta.integrations.findings import check_region
from cuesta.schema.collars import CollarUpdate
from cuesta.schema.ranches import RanchRequest
from cuesta.simulator.run.gateway_broker import serve_gateway_broker
from cuesta.storage.connection.database import Database
from cuesta.storage.gateways.links import GatewayContact, write_gateway_contacts
from tests.support.network_servers import API_KEY

CUESTA_URL = "http://127.0.0.1:8000"  # The stand-in servers only store this URL.
APPLICATION_IDS = {"tts": "collars", "chirpstack": "083d8ec3-b6a6-4de6-9051-256c80f1256e"}
SETUP = ("setup", "--cuesta-url", CUESTA_URL, "--webhook-token", "secret")


async def run_command(dialect, server, command, *options, key=API_KEY):
    """Return the exit status and the JSON output."""
    environment = {
        "CUESTA_NETWORK_SERVER": dialect,
        "CUESTA_NETWORK_SERVER_URL": server.url,
        "CUESTA_NETWORK_SERVER_KEY": key,
        "CUESTA_GROUP_DELIVERY": str(dialect == "tts"),  # The mock of ChirpStack has no broker.
    }
    arguments = [
        command,
        *[APPLICATION_IDS[dialect]] * (command != "name-gateways"),
        "--json",
        *map(str, options),
    ]
    result = await asyncio.to_thread(
        CliRunner().invoke, app, arguments, env=environment, catch_exceptions=False
    )
    return result.exit_code, json.loads(result.stdout)


def get_advice(findings):
    return {finding["setting"]: finding["advice"] for finding in findings if finding["status"] == "change"}


@pytest.fixture
async def ranch(cluster, request):
    """Provide a new ranch's client, and the options that select it."""
    ranch_id = request.node.name[:60].replace("[", "-").replace("]", "")
    async with CuestaClient([cluster.url], cluster.secrets.admin_token) as client:
        ranch_client = client.select_ranch(ranch_id)
        await ranch_client.put_ranch(RanchRequest(name="North"))
        yield (
            ranch_client,
            ("--url", cluster.url, "--token", cluster.secrets.admin_token, "--ranch", ranch_id),
        )


async def test_tts_setup_registers_the_webhook_that_check_requires(tts):
    tts.add_device("00C0FFEE00000011", {})
    exit_code, findings = await run_command("tts", tts, "check")
    assert (exit_code, list(get_advice(findings))) == (1, ["Webhook"])
    exit_code, findings = await run_command("tts", tts, *SETUP, "--ranch", "north")
    assert (exit_code, get_advice(findings)) == (0, {})
    assert tts.webhook["base_url"] == f"{CUESTA_URL}/v1/webhooks/tts/north"
    assert tts.webhook["headers"] == {"Authorization": "Bearer secret"}
    del tts.webhook["downlink_sent"]
    _, findings = await run_command("tts", tts, "check")
    assert findings[0]["value"] == "omits downlink_sent"


@pytest.mark.parametrize(
    ("parameters", "setting", "expected_advice"),
    [
        ({"rx1_delay": 1, "rx2_data_rate_index": 3}, "RX1 delay", "desired_rx1_delay to 5"),
        ({"rx1_delay": 5}, "RX2 data rate", "desired_rx2_data_rate_index to 3"),
        ({"rx1_delay": 5, "rx2_data_rate_index": 8}, "RX2 data rate", "CUESTA_RX2_SPREADING_FACTOR=12"),
    ],
)
async def test_tts_check_says_what_to_change(tts, parameters, setting, expected_advice):
    tts.add_device("00C0FFEE00000011", {})
    tts.mac_parameters = parameters
    exit_code, findings = await run_command("tts", tts, *SETUP)
    assert (exit_code, list(get_advice(findings))) == (1, [setting])
    assert expected_advice in get_advice(findings)[setting]


@pytest.mark.parametrize(
    ("fields", "rights", "expected_status"),
    [
        ({"enforce_duty_cycle": True}, ["RIGHT_GATEWAY_INFO"], "ok"),
        ({}, ["RIGHT_GATEWAY_INFO"], "change"),
        ({}, [], "unknown"),
    ],
)
async def test_tts_check_reports_a_gateway_without_a_duty_cycle(tts, fields, rights, expected_status):
    tts.gateways = [{"ids": {"gateway_id": "tts-mast"}, **fields}]
    tts.gateway_rights = rights
    _, findings = await run_command("tts", tts, *SETUP)
    assert (findings[-1]["setting"], findings[-1]["status"]) == ("Duty cycle", expected_status)


@pytest.mark.parametrize("right", ["RIGHT_APPLICATION_TRAFFIC_READ", "RIGHT_APPLICATION_TRAFFIC_DOWN_WRITE"])
async def test_tts_check_fails_for_a_key_that_cannot_deliver_fences(tts, right):
    await run_command("tts", tts, *SETUP)
    tts.application_rights.remove(right)
    exit_code, findings = await run_command("tts", tts, "check")
    assert (exit_code, list(get_advice(findings))) == (1, ["API key"])
    assert findings[0]["value"] == f"the key lacks {right}"


async def test_tts_check_fails_if_the_nodes_must_keep_the_duty_cycle(tts):
    exit_code, findings = await run_command("tts", tts, *SETUP, "--no-network-enforces-duty-cycle")
    assert (exit_code, list(get_advice(findings))) == (1, ["Duty cycle"])


@pytest.mark.parametrize("options", [[], ["--basics-station"], ["--region", "US915"]])
async def test_chirpstack_check_needs_records_only_if_the_nodes_keep_the_duty_cycle(chirpstack, options):
    chirpstack.add_device("00C0FFEE00000011", {})
    chirpstack.devices[0].last_seen_at.GetCurrentTime()
    chirpstack.profile.region = "US915" if "US915" in options else "EU868"
    _, findings = await run_command("chirpstack", chirpstack, *SETUP, *options)
    assert list(get_advice(findings)) == ([] if options else ["Device frame logs"])


async def test_tts_check_fails_if_the_server_skips_payload_encryption(tts):
    tts.skips_payload_crypto = True
    exit_code, findings = await run_command("tts", tts, *SETUP)
    assert (exit_code, list(get_advice(findings))) == (1, ["Payload encryption"])


async def test_chirpstack_check_fails_for_a_read_only_key(chirpstack):
    chirpstack.add_device("00C0FFEE00000011", {})
    chirpstack.queue_code = grpc.StatusCode.UNAUTHENTICATED
    exit_code, findings = await run_command("chirpstack", chirpstack, *SETUP)
    assert (exit_code, list(get_advice(findings))) == (1, ["API key"])


async def test_tts_check_accepts_a_key_with_only_the_traffic_rights(tts):
    await run_command("tts", tts, *SETUP)
    tts.application_rights.remove("RIGHT_APPLICATION_DEVICES_READ")
    exit_code, findings = await run_command("tts", tts, "check", "--no-group-delivery")
    assert (exit_code, findings[1]["value"]) == (0, "the key cannot view devices")


@pytest.mark.parametrize("dialect", ["tts", "chirpstack"])
async def test_check_reports_a_webhook_with_another_token(tts, chirpstack, dialect):
    server = tts if dialect == "tts" else chirpstack
    await run_command(dialect, server, *SETUP)
    assert (await run_command(dialect, server, "check", "--webhook-token", "secret"))[0] == 0
    exit_code, findings = await run_command(dialect, server, "check", "--webhook-token", "secret-2")
    assert (exit_code, list(get_advice(findings))) == (1, ["Webhook"])
    assert "secret" not in json.dumps(findings)


@pytest.mark.parametrize(
    "change",
    [
        {"format": "protobuf"},
        {"field_mask": {"paths": ["up.uplink_message.decoded_payload"]}},
        {"headers": {"Authorization": "secret"}},
        {"headers": {"X-Token": "Bearer secret"}},
        {"base_url": CUESTA_URL},
    ],
)
async def test_tts_check_reports_a_webhook_that_the_nodes_cannot_use(tts, change):
    await run_command("tts", tts, *SETUP)
    tts.webhook |= change
    exit_code, findings = await run_command("tts", tts, "check", "--webhook-token", "secret")
    assert (exit_code, list(get_advice(findings))) == (1, ["Webhook"])


async def test_tts_check_waits_while_it_is_rate_limited(tts):
    await run_command("tts", tts, *SETUP)
    tts.rate_limited_count = 2
    assert (await run_command("tts", tts, "check"))[0] == 0


async def test_tts_check_reports_an_unhealthy_webhook(tts):
    await run_command("tts", tts, *SETUP)
    details = {"name": "request", "attributes": {"status_code": 401}}
    tts.webhook["health_status"] = {
        "unhealthy": {"failed_attempts": "12", "last_failed_attempt_details": details}
    }
    exit_code, findings = await run_command("tts", tts, "check")
    assert exit_code == 1
    assert findings[0]["value"].startswith("unhealthy: 12 failed attempts")
    assert "status 401" in findings[0]["value"]


async def test_tts_settings_are_unknown_before_the_first_join(tts):
    tts.add_device("00C0FFEE00000011", {})
    tts.mac_parameters = None
    _, findings = await run_command("tts", tts, *SETUP)
    assert [finding["status"] for finding in findings] == [
        "ok",
        "unknown",
        "unknown",
        "ok",
        "unknown",
        "unknown",
    ]


def get_group_finding(findings):
    return next(finding for finding in findings if finding["setting"] == "Group frames")


async def test_tts_check_names_the_rights_that_group_frames_need(tts):
    _, findings = await run_command("tts", tts, *SETUP)
    assert get_group_finding(findings)["status"] == "ok"
    missing_rights = ["RIGHT_APPLICATION_DEVICES_WRITE", "RIGHT_APPLICATION_DEVICES_WRITE_KEYS"]
    tts.application_rights = [right for right in tts.application_rights if right not in missing_rights]
    exit_code, findings = await run_command("tts", tts, "check")
    assert (exit_code, get_group_finding(findings)["value"]) == (
        1,
        f"the key lacks {', '.join(missing_rights)}",
    )
    exit_code, findings = await run_command("tts", tts, "check", "--no-group-delivery")
    assert (exit_code, "Group frames" in get_advice(findings)) == (0, False)


async def test_chirpstack_check_says_why_group_frames_reach_no_gateway(chirpstack):
    exit_code, findings = await run_command("chirpstack", chirpstack, *SETUP, "--group-delivery")
    assert (exit_code, get_group_finding(findings)["status"]) == (1, "change")
    assert "CUESTA_GATEWAY_BROKER_URL" in get_group_finding(findings)["advice"]
    async with serve_gateway_broker("secret", handle_request=None) as broker_url:
        for password, expected_cause in [
            ("secret", "no gateway is online"),
            ("other", "refuses the user name"),
        ]:
            url = broker_url.replace("secret", password)
            exit_code, findings = await run_command(
                "chirpstack", chirpstack, "check", "--group-delivery", "--gateway-broker-url", url
            )
            assert exit_code == 1
            assert expected_cause in get_group_finding(findings)["value"]
            assert bool(get_advice(findings).get("Gateway commands")) == (password != "secret")


async def test_invalid_key_gives_the_message_of_the_server(tts):
    with pytest.raises(CommandError, match="401: invalid token"):
        await run_command("tts", tts, "check", key="wrong")


@pytest.mark.parametrize("rx1_delay_s", [0, 6])
async def test_chirpstack_setup_can_be_repeated_and_checks_the_profile(chirpstack, rx1_delay_s):
    chirpstack.add_device("00C0FFEE00000011", {})
    assert (await run_command("chirpstack", chirpstack, *SETUP, "--ranch", "north"))[0] == 0
    chirpstack.profile.rx1_delay = rx1_delay_s
    exit_code, findings = await run_command("chirpstack", chirpstack, *SETUP)
    assert (exit_code, list(get_advice(findings))) == (1, ["RX1 delay"])
    assert chirpstack.integration.event_endpoint_url == f"{CUESTA_URL}/v1/webhooks/chirpstack"
    assert dict(chirpstack.integration.headers) == {"Authorization": "Bearer secret"}


async def test_chirpstack_setup_keeps_the_integration_of_another_service(chirpstack):
    other_url = f"{CUESTA_URL}/other-service"
    chirpstack.integration = api.HttpIntegration(event_endpoint_url=other_url)
    with pytest.raises(CommandError, match="allows only one"):
        await run_command("chirpstack", chirpstack, *SETUP)
    assert chirpstack.integration.event_endpoint_url == other_url


async def test_chirpstack_region_file_is_checked(chirpstack, tmp_path):
    path = tmp_path / "region_eu868.toml"
    path.write_text(
        '[[regions]]\nid = "eu868"\n[regions.network]\nrx1_delay = 5\nrx2_dr = 0\nrx_window = 2\n'
        "rx1_dr_offset = 2\nrepeater_compatible = true\nrx2_frequency = 868100000\ndownlink_tx_power = 14\n"
    )
    _, findings = await run_command("chirpstack", chirpstack, *SETUP, "--region-file", path)
    assert "rx2_dr = 3" in get_advice(findings)["RX2 data rate"]
    assert "rx1_delay = 1" in get_advice(findings)["RX1 delay"]
    assert "CUESTA_RX_WINDOW=2" in get_advice(findings)["Receive window"]
    assert "CUESTA_DOWNLINK_TX_POWER_DBM=14" in get_advice(findings)["downlink_tx_power"]
    assert {"rx1_dr_offset", "repeater_compatible", "rx2_frequency"} <= get_advice(findings).keys()
    path.write_text("[api]\n")
    with pytest.raises(CommandError, match="missing required field `regions`"):
        await run_command("chirpstack", chirpstack, "check", "--region-file", path)


@pytest.mark.parametrize(("dialect", "prefix"), [("tts", "AA"), ("chirpstack", "BB")])
async def test_import_reads_every_page(tts, chirpstack, ranch, dialect, prefix):
    client, options = ranch
    server = tts if dialect == "tts" else chirpstack
    for index in range(PAGE_SIZE):
        server.add_device(f"{prefix}{index:014X}", {})
    server.add_device(prefix + "E" * 14, {"herd": "heifers", "ear-tag": "ES 0042"})
    server.add_device(prefix + "F" * 14, {"ranch": "south"})
    result = await run_command(dialect, server, "import", *options, "--herd", "cows")
    assert result == (0, {"registered_count": PAGE_SIZE + 1, "skipped_count": 1, "warnings": []})
    collar = await client.get_collar(prefix + "E" * 14)
    assert (collar.herd_id, collar.animal_id) == ("heifers", "ES 0042")


async def test_repeated_import_does_not_undo_a_herd_change(tts, ranch):
    client, options = ranch
    tts.add_device("CC00000000000001", {"herd": "heifers"})
    await run_command("tts", tts, "import", *options)
    await client.update_collar("CC00000000000001", CollarUpdate(herd_id="cows"))
    assert await run_command("tts", tts, "import", *options) == (
        0,
        {"registered_count": 0, "skipped_count": 1, "warnings": []},
    )
    assert (await client.get_collar("CC00000000000001")).herd_id == "cows"


async def test_repeated_import_does_not_reactivate_a_retired_collar(tts, ranch):
    client, options = ranch
    tts.add_device("CC00000000000002", {"herd": "heifers"})
    await run_command("tts", tts, "import", *options)
    await client.retire_collar("CC00000000000002")
    result = await run_command("tts", tts, "import", *options)
    assert result == (0, {"registered_count": 0, "skipped_count": 1, "warnings": []})
    assert (await client.get_collar("CC00000000000002")).retired_at is not None


@pytest.mark.parametrize("attributes", [{}, {"herd": "a/b"}])
async def test_invalid_device_imports_nothing(tts, ranch, attributes):
    client, options = ranch
    tts.add_device("DD00000000000001", {"herd": "cows"})
    tts.add_device("DD00000000000002", attributes)
    with pytest.raises(CommandError, match=r"DD00000000000002.*herd"):
        await run_command("tts", tts, "import", *options)
    assert [collar async for collar in client.list_collars()] == []


@pytest.mark.parametrize("dialect", ["tts", "chirpstack"])
async def test_gateways_get_the_names_of_the_server(tts, chirpstack, cluster, ranch, dialect):
    client, options = ranch
    server = tts if dialect == "tts" else chirpstack
    contacts = [
        GatewayContact(options[-1], f"{dialect}-{suffix}", time.time(), 0, None, None, None)
        for suffix in ("foreign", "mast")
    ]
    async with Database(cluster.database.url) as database:
        await write_gateway_contacts(database, contacts)
    await run_command(dialect, server, "name-gateways", *options)
    assert [load.name async for load in client.list_gateways()] == [None, "Hill mast"]


@pytest.mark.parametrize(
    ("region", "lines", "expected_settings"),
    [
        ("AS923-1", "", []),
        ("AU915", "", ["Region"]),
        ("AS923-1", "downlink_dwell_time_400ms = true", ["Dwell time"]),
        ("AS923-1-DWELL", "downlink_dwell_time_400ms = true", ["Dwell time", "Receive window"]),
        ("AS923-1-DWELL", "downlink_dwell_time_400ms = true\nrx_window = 2", []),
    ],
)
async def test_chirpstack_check_compares_the_region_and_its_dwell_time(
    chirpstack, tmp_path, region, lines, expected_settings
):
    chirpstack.add_device("00C0FFEE00000011", {})
    chirpstack.profile.region = "AS923"
    path = tmp_path / "region.toml"
    path.write_text(
        f'[[regions]]\nid = "as923"\ncommon_name = "AS923"\n[regions.network]\nrx2_dr = 3\n{lines}\n'
    )
    options = "--region", region, "--region-file", path, "--rx-window", 2 * ("DWELL" in region)
    _, findings = await run_command("chirpstack", chirpstack, *SETUP, *options)
    assert list(get_advice(findings)) == expected_settings


@pytest.mark.parametrize(
    ("plan_id", "region", "is_accepted"),
    [
        ("EU_863_870_TTN", "EU868", True),
        ("AS_920_923", "AS923-1-DWELL", True),
        ("AS_923_925_TTN_AU", "AS923-1", True),
        ("AS_923_2", "AS923-1", False),
        ("US_902_928_FSB_2", "EU868", False),
    ],
)
def test_a_frequency_plan_belongs_to_one_region(plan_id, region, is_accepted):
    assert (check_region(plan_id, region, "device") == []) == is_accepted
