"""Registers a cell's inventory on ChirpStack, in a new application with a new device profile."""

from contextlib import AsyncExitStack, aclosing

from chirpstack_api import api

from cuesta.integrations.application import MANAGEMENT_TIMEOUT_S, ServerAccess
from cuesta.integrations.chirpstack.api import ChirpStackApi, validate_uuid
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.udp.creation import complete_creation
from cuesta.simulator.udp.inventory import Inventory


async def provision_chirpstack(
    cleanup: AsyncExitStack, access: ServerAccess, tenant_id: str, scenario: Scenario, inventory: Inventory
) -> str:
    """Return the application's id. `cleanup` deletes each entity that was created, and no other."""
    tenant_id = validate_uuid("tenant id", tenant_id)
    server = await cleanup.enter_async_context(
        aclosing(ChirpStackApi(access.url, access.key, MANAGEMENT_TIMEOUT_S))
    )
    name = inventory.name
    for eui in inventory.list_gateway_euis():
        await complete_creation(_create_gateway(cleanup, server, tenant_id, f"{name}-{eui}", eui))
    profile_id = await complete_creation(_create_profile(cleanup, server, tenant_id, name, scenario))
    application_id = await complete_creation(_create_application(cleanup, server, tenant_id, name))
    for dev_eui, join_eui, app_key in inventory.identities:
        device = api.Device(
            application_id=application_id,
            device_profile_id=profile_id,
            dev_eui=dev_eui,
            join_eui=join_eui,
            name=dev_eui,
        )
        await server.send_request(server.devices.Create, api.CreateDeviceRequest(device=device))
        # `nwk_key` holds the AppKey of LoRaWAN 1.0.
        keys = api.DeviceKeys(dev_eui=dev_eui, nwk_key=app_key.hex())
        await server.send_request(server.devices.CreateKeys, api.CreateDeviceKeysRequest(device_keys=keys))
    return application_id


async def _create_gateway(
    cleanup: AsyncExitStack, server: ChirpStackApi, tenant_id: str, name: str, eui: str
) -> None:
    gateways = api.GatewayServiceStub(server.channel)
    gateway = api.Gateway(tenant_id=tenant_id, gateway_id=eui, name=name)
    await server.send_request(gateways.Create, api.CreateGatewayRequest(gateway=gateway))
    cleanup.push_async_callback(
        server.send_request, gateways.Delete, api.DeleteGatewayRequest(gateway_id=eui)
    )


async def _create_profile(
    cleanup: AsyncExitStack, server: ChirpStackApi, tenant_id: str, name: str, scenario: Scenario
) -> str:
    profiles = api.DeviceProfileServiceStub(server.channel)
    profile = api.DeviceProfile(
        tenant_id=tenant_id,
        name=name,
        region=scenario.radio.region.partition("-")[0],
        mac_version="LORAWAN_1_0_4",
        reg_params_revision="RP002_1_0_3",
        adr_algorithm_id="default",
        supports_otaa=True,
        flush_queue_on_activate=scenario.network_server.flush_queue_on_join is not False,
        rx1_delay=scenario.network_server.rx1_delay_s,
    )
    response = await server.send_request(
        profiles.Create, api.CreateDeviceProfileRequest(device_profile=profile)
    )
    cleanup.push_async_callback(
        server.send_request, profiles.Delete, api.DeleteDeviceProfileRequest(id=response.id)
    )
    return str(response.id)


async def _create_application(
    cleanup: AsyncExitStack, server: ChirpStackApi, tenant_id: str, name: str
) -> str:
    """Deleting the application also deletes its devices."""
    applications = api.ApplicationServiceStub(server.channel)
    request = api.CreateApplicationRequest(application=api.Application(tenant_id=tenant_id, name=name))
    response = await server.send_request(applications.Create, request)
    cleanup.push_async_callback(
        server.send_request, applications.Delete, api.DeleteApplicationRequest(id=response.id)
    )
    return str(response.id)
