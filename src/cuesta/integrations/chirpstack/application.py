"""Manages one ChirpStack application."""

import re
from contextlib import suppress
from typing import Any
from uuid import uuid4

from chirpstack_api import api, common

from cuesta.integrations import findings
from cuesta.integrations.application import PAGE_SIZE, Device
from cuesta.integrations.chirpstack.api import ChirpStackApi, validate_uuid
from cuesta.integrations.chirpstack.broker_check import check_gateway_broker, check_gateway_commands
from cuesta.integrations.chirpstack.records_check import check_records
from cuesta.integrations.errors import NetworkServerError, NotFoundError, PermissionDeniedError
from cuesta.integrations.findings import Finding
from cuesta.lorawan.regions import RegionName

_VERSION_FINDING = Finding(
    "Version",
    "unknown",
    "hidden from API keys",
    "Use 4.20.1 or later, which can replace a queue item safely.",
)
_OWN_ENDPOINT = re.compile(r"[^,]*/v1/webhooks/chirpstack[^,]*")
_RX1_REMEDY = f"Set the device profile's RX1 Delay to {findings.RECOMMENDED_RX1_DELAY_S}."


class ChirpStackApplication:
    def __init__(self, server: ChirpStackApi, application_id: str, broker_url: str | None) -> None:
        self._server = server
        self._broker_url = broker_url
        self._id = validate_uuid("application id", application_id)
        self._send_request = server.send_request
        self._devices = server.devices
        self._applications = api.ApplicationServiceStub(server.channel)
        self._profiles = api.DeviceProfileServiceStub(server.channel)

    async def register_webhook(self, url: str, token: str, encoding: str = "json") -> None:
        """An application has one HTTP integration, so another service's is never overwritten."""
        current = await self._fetch_integration()
        current_url = None if current is None else current.event_endpoint_url
        if current_url is not None and not _OWN_ENDPOINT.fullmatch(current_url):
            raise NetworkServerError(
                f"application {self._id} already has an HTTP integration for {current_url}, and ChirpStack "
                "allows only one: delete it, or move the collars to an application of their own"
            )
        integration = api.HttpIntegration(
            application_id=self._id,
            headers={"Authorization": f"Bearer {token}"},
            encoding=encoding.upper(),
            event_endpoint_url=url,
        )
        if current_url is None:
            method = self._applications.CreateHttpIntegration
            request_type = api.CreateHttpIntegrationRequest
        else:
            method = self._applications.UpdateHttpIntegration
            request_type = api.UpdateHttpIntegrationRequest
        await self._send_request(method, request_type(integration=integration))

    async def list_devices(self) -> list[Device]:
        return [Device(device.dev_eui.upper(), dict(device.tags)) for device in await self._fetch_devices()]

    async def check_settings(self, rx2_spreading_factor: int, webhook_token: str | None) -> list[Finding]:
        """The API does not show the RX2 data rate; see `region_file`."""
        results = [
            await self._check_webhook(webhook_token),
            _VERSION_FINDING,
            await check_gateway_broker(self._broker_url),
        ]
        if self._broker_url:
            results.append(await check_gateway_commands(self._broker_url))
        devices = await self._fetch_devices()
        profile_ids = sorted({device.device_profile_id for device in devices})
        if devices:
            results.append(await self._check_key(devices[0].dev_eui))
        else:
            results.append(Finding("API key, RX1 delay", "unknown", "no devices", "Check again later."))
        return results + [await self._check_profile(profile_id) for profile_id in profile_ids]

    async def check_region(self, region: RegionName) -> list[Finding]:
        results = []
        for profile_id in sorted({device.device_profile_id for device in await self._fetch_devices()}):
            profile = await self._fetch_profile(profile_id)
            results += findings.check_region(
                common.Region.Name(profile.region), region, f"profile {profile.name}"
            )
        return results

    async def check_airtime_records(self) -> list[Finding]:
        response = await self._send_request(self._applications.Get, api.GetApplicationRequest(id=self._id))
        dev_euis = [
            device.dev_eui for device in await self._fetch_devices() if device.HasField("last_seen_at")
        ]
        return await check_records(self._server, response.application.tenant_id, dev_euis)

    async def _fetch_integration(self) -> Any | None:
        request = api.GetHttpIntegrationRequest(application_id=self._id)
        try:
            response = await self._send_request(self._applications.GetHttpIntegration, request)
        except NotFoundError:
            return None
        return response.integration

    async def _fetch_devices(self) -> list[Any]:
        # With an administrator's key, List reports an unknown application as empty.
        await self._send_request(self._applications.Get, api.GetApplicationRequest(id=self._id))
        devices: list[Any] = []
        while True:
            request = api.ListDevicesRequest(
                application_id=self._id, limit=PAGE_SIZE, offset=len(devices), order_by="DEV_EUI"
            )
            page = (await self._send_request(self._devices.List, request)).result
            devices += page
            if len(page) < PAGE_SIZE:
                return devices

    async def _check_webhook(self, expected_token: str | None) -> Finding:
        integration = await self._fetch_integration()
        if integration is None:
            return Finding("Webhook", "change", "not registered", findings.SETUP_REMEDY)
        url = integration.event_endpoint_url
        if not _OWN_ENDPOINT.search(url):
            return Finding("Webhook", "change", url, findings.SETUP_REMEDY)
        return findings.check_webhook_token(url, integration.headers, expected_token)

    async def _check_key(self, dev_eui: str) -> Finding:
        """Deleting an item that does not exist changes nothing, and needs the same right as an enqueue."""
        request = api.DeleteDeviceQueueItemRequest(dev_eui=dev_eui, id=str(uuid4()))
        try:
            with suppress(NotFoundError):
                await self._send_request(self._devices.DeleteQueueItem, request)
        except PermissionDeniedError:
            return Finding("API key", "change", "read-only", "The nodes need a key that can write.")
        except NetworkServerError as error:
            return Finding("API key", "change", str(error), _VERSION_FINDING.advice)
        return Finding("API key", "ok", "can write to queues")

    async def _fetch_profile(self, profile_id: str) -> Any:
        response = await self._send_request(self._profiles.Get, api.GetDeviceProfileRequest(id=profile_id))
        return response.device_profile

    async def _check_profile(self, profile_id: str) -> Finding:
        profile = await self._fetch_profile(profile_id)
        if profile.rx1_delay > findings.RECOMMENDED_RX1_DELAY_S:
            advice = f"The backend waits only for the windows of a shorter delay. {_RX1_REMEDY}"
            return Finding("RX1 delay", "change", f"{profile.rx1_delay} s (profile {profile.name})", advice)
        return findings.check_rx1_delay(profile.rx1_delay or 1, f"profile {profile.name}", _RX1_REMEDY)
