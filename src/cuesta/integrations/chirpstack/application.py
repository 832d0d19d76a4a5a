"""Manages one ChirpStack application."""

import re
from typing import Any

from chirpstack_api import api
from google.protobuf.empty_pb2 import Empty

from cuesta.integrations import findings
from cuesta.integrations.application import PAGE_SIZE, Device
from cuesta.integrations.chirpstack.api import ChirpStackApi
from cuesta.integrations.errors import NetworkServerError, NotFoundError
from cuesta.integrations.findings import Finding

_VERSION_FINDING = Finding(
    "Version",
    "unknown",
    "hidden from API keys",
    "Use 4.20.1 or later, which can replace a queue item safely.",
)
_OWN_ENDPOINT = re.compile(r"[^,]*/v1/webhooks/chirpstack[^,]*")
_RX1_REMEDY = (
    f"Set RX1 Delay to {findings.RECOMMENDED_RX1_DELAY_S} in the device profile, and to 1 in the region."
)
_RX2_REMEDY = f"Set rx2_dr = {findings.RECOMMENDED_RX2_INDEX} in the region's configuration file."


class ChirpStackApplication:
    def __init__(self, server: ChirpStackApi, application_id: str) -> None:
        self._id = application_id
        self._send_request = server.send_request
        self._devices = server.devices
        self._applications = api.ApplicationServiceStub(server.channel)
        self._profiles = api.DeviceProfileServiceStub(server.channel)
        self._internal = api.InternalServiceStub(server.channel)

    async def register_webhook(self, url: str, token: str, encoding: str = "json") -> None:
        """An application has one HTTP integration, so another service's is never overwritten."""
        current_url = await self._fetch_webhook_url()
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
            method, request_type = self._applications.CreateHttpIntegration, api.CreateHttpIntegrationRequest
        else:
            method, request_type = self._applications.UpdateHttpIntegration, api.UpdateHttpIntegrationRequest
        await self._send_request(method, request_type(integration=integration))

    async def list_devices(self) -> list[Device]:
        return [Device(device.dev_eui.upper(), dict(device.tags)) for device in await self._fetch_devices()]

    async def check_settings(self, rx2_spreading_factor: int) -> list[Finding]:
        results = [await self._check_webhook(), _VERSION_FINDING]
        profile_ids = sorted({device.device_profile_id for device in await self._fetch_devices()})
        if not profile_ids:
            results.append(Finding("RX1 delay, RX2 data rate", "unknown", "no devices", "Check again later."))
        for profile_id in profile_ids:
            results += await self._check_profile(profile_id, rx2_spreading_factor)
        return list(dict.fromkeys(results))

    async def _fetch_webhook_url(self) -> str | None:
        request = api.GetHttpIntegrationRequest(application_id=self._id)
        try:
            response = await self._send_request(self._applications.GetHttpIntegration, request)
        except NotFoundError:
            return None
        return str(response.integration.event_endpoint_url)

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

    async def _check_webhook(self) -> Finding:
        url = await self._fetch_webhook_url()
        if url is not None and _OWN_ENDPOINT.search(url):
            return Finding("Webhook", "ok", url)
        return Finding("Webhook", "change", url or "not registered", findings.SETUP_REMEDY)

    async def _check_profile(self, profile_id: str, rx2_spreading_factor: int) -> list[Finding]:
        profile = (
            await self._send_request(self._profiles.Get, api.GetDeviceProfileRequest(id=profile_id))
        ).device_profile
        results = []
        for region in await self._fetch_regions(profile):
            # Only the profile's excess over the region's delay postpones the read of the queue.
            effective_delay_s = 1 + max(0, profile.rx1_delay - region.rx1_delay)
            scope = f"region {region.id}"
            results += [
                findings.check_rx1_delay(effective_delay_s, f"profile {profile.name}, {scope}", _RX1_REMEDY),
                findings.check_rx2_data_rate(region.rx2_dr, rx2_spreading_factor, scope, _RX2_REMEDY),
            ]
        return results

    async def _fetch_regions(self, profile: Any) -> list[Any]:
        """Return the region configurations under which a device with `profile` can join."""
        return [
            await self._send_request(self._internal.GetRegion, api.GetRegionRequest(id=entry.id))
            for entry in (await self._send_request(self._internal.ListRegions, Empty())).regions
            if entry.region == profile.region and profile.region_config_id in ("", entry.id)
        ]
