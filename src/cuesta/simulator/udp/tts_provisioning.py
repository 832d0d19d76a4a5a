"""Registers a cell's inventory on The Things Stack, in a new application."""

from contextlib import AsyncExitStack, aclosing

from cuesta.integrations.application import MANAGEMENT_TIMEOUT_S, ServerAccess
from cuesta.integrations.tts.api import TtsApi, validate_identifier
from cuesta.lorawan.data_rate_index import get_downlink_index
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.udp.creation import complete_creation
from cuesta.simulator.udp.frames import Identity
from cuesta.simulator.udp.inventory import Inventory

_FREQUENCY_PLANS = {
    "EU868": "EU_863_870",
    "US915": "US_902_928_FSB_2",
    "AU915": "AU_915_928_FSB_2",
    "AS923-1": "AS_923_925_TTN_AU",
    "AS923-1-DWELL": "AS_923_925",
}


async def provision_tts(
    cleanup: AsyncExitStack, access: ServerAccess, user_id: str, scenario: Scenario, inventory: Inventory
) -> str:
    """Return the application's id. `cleanup` deletes each entity that was created, and no other."""
    api = await cleanup.enter_async_context(aclosing(TtsApi(access.url, access.key, MANAGEMENT_TIMEOUT_S)))
    user_path = f"users/{validate_identifier(user_id)}"
    application_id = inventory.name

    async def create_entity(kind: str, entity_id: str, entity: object) -> None:
        await api.send_request("POST", f"{user_path}/{kind}s", {kind: entity})
        cleanup.push_async_callback(api.send_request, "DELETE", f"{kind}s/{entity_id}")

    application = {"ids": {"application_id": application_id}}
    await complete_creation(create_entity("application", application_id, application))
    cleanup.push_async_callback(_delete_group_devices, api, application_id)
    for eui in inventory.list_gateway_euis():
        gateway_id = f"{inventory.name}-{eui.lower()}"
        gateway = {
            "ids": {"gateway_id": gateway_id, "eui": eui},
            "frequency_plan_ids": [_FREQUENCY_PLANS[scenario.radio.region]],
            "enforce_duty_cycle": scenario.network_server.enforce_duty_cycle,
        }
        await complete_creation(create_entity("gateway", gateway_id, gateway))
    for identity in inventory.identities:
        await complete_creation(_create_device(cleanup, api, application_id, identity, scenario))
    return application_id


async def _delete_group_devices(api: TtsApi, application_id: str) -> None:
    """The devices that the backend has created would prevent deleting the application."""
    while devices := (await api.fetch_json(f"applications/{application_id}/devices")).get("end_devices"):
        for device in devices:
            await api.delete_device(application_id, validate_identifier(device["ids"]["device_id"]))


async def _create_device(
    cleanup: AsyncExitStack, api: TtsApi, application_id: str, identity: Identity, scenario: Scenario
) -> None:
    """A device has one record in each of the Identity, Join, Network and Application Servers."""
    ids = {
        "device_id": f"eui-{identity.dev_eui.lower()}",
        "dev_eui": identity.dev_eui,
        "join_eui": identity.join_eui,
    }
    records: dict[str, dict[str, object]] = {
        "": {},
        "js/": {"root_keys": {"app_key": {"key": identity.app_key.hex()}}},
        "ns/": _build_network_record(scenario),
        "as/": {},
    }
    for prefix, record in records.items():
        await api.create_device_record(prefix, application_id, ids, record)
        path = f"{prefix}applications/{application_id}/devices/{ids['device_id']}"
        cleanup.push_async_callback(api.send_request, "DELETE", path)


def _build_network_record(scenario: Scenario) -> dict[str, object]:
    radio = scenario.radio
    mac_settings = {
        "desired_rx2_data_rate_index": get_downlink_index(radio.region, radio.rx2_spreading_factor)
    }
    if rx1_delay_s := scenario.network_server.rx1_delay_s:
        mac_settings["desired_rx1_delay"] = rx1_delay_s
    return {
        "frequency_plan_id": _FREQUENCY_PLANS[radio.region],
        "lorawan_version": "MAC_V1_0_4",
        "lorawan_phy_version": "RP002_V1_0_3",
        "supports_join": True,
        "mac_settings": mac_settings,
    }
