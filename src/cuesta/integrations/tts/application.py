"""Manages one application of The Things Stack."""

import itertools
import math
from collections import Counter
from contextlib import suppress
from typing import Any

from cuesta.integrations import findings
from cuesta.integrations.application import PAGE_SIZE, Device
from cuesta.integrations.errors import NotFoundError, PermissionDeniedError
from cuesta.integrations.findings import Finding
from cuesta.integrations.tts.api import DOWNLINK_PRIORITY, TtsApi, validate_identifier
from cuesta.integrations.tts.multicast_api import REQUIRED_RIGHTS
from cuesta.integrations.tts.webhook import FIELD_MASK_PATHS
from cuesta.lorawan.regions import RegionName

_WEBHOOK_ID = "cuesta"
_MESSAGE_TYPES = ("uplink_message", "join_accept", "downlink_sent", "downlink_failed")
_TRAFFIC_RIGHTS = ("RIGHT_APPLICATION_TRAFFIC_READ", "RIGHT_APPLICATION_TRAFFIC_DOWN_WRITE")
_MAX_CHECKED_DEVICES = 200  # Reading the MAC state takes one request per device.
_RX1_REMEDY = f"Set each device's mac_settings.desired_rx1_delay to {findings.RECOMMENDED_RX1_DELAY_S}."
_RX2_REMEDY = (
    "Use the frequency plan EU_863_870_TTN, or set each device's "
    f"mac_settings.desired_rx2_data_rate_index to {findings.RECOMMENDED_RX2_INDEX}."
)
_PRIORITY_ADVICE = (
    "Keep ns.downlink-priorities.max-application-downlink at its default, high. "
    "A lower cap withholds up to 40% of each gateway's duty cycle."
)
_CAPACITY_FINDING = Finding(
    "Capacity",
    "unknown",
    "hidden from API keys",
    "Set ns.downlink-task-queue.num-consumers to 16 or more: by default, downlinks wait for each other. "
    "A rate limit on pushes must admit 6 a minute for each gateway of the application.",
)
_DUTY_CYCLE_REMEDY = "Enable enforce_duty_cycle on every gateway. The nodes rely on it."
_UNHEALTHY_ADVICE = (
    "The server may be dropping every uplink. Check that it reaches the webhook's URL with the right token, "
    "then run `cuesta network-server setup`, which resets the status."
)


def _describe_failures(failures: dict[str, Any]) -> str:
    details = failures.get("last_failed_attempt_details") or {}
    status_code = (details.get("attributes") or {}).get("status_code")
    cause = f"status {status_code}" if status_code else details.get("name", "unknown cause")
    return (
        f"unhealthy: {failures.get('failed_attempts', 0)} failed attempts, "
        f"the last at {failures.get('last_failed_attempt_at', 'an unknown time')} ({cause})"
    )


def _check_multicast_rights(rights: list[str]) -> Finding:
    if missing_rights := [right for right in REQUIRED_RIGHTS if right not in rights]:
        return findings.describe_group_obstacle(
            f"the key lacks {', '.join(missing_rights)}", "Give the nodes' key these rights."
        )
    return findings.describe_group_support("the key can create multicast devices")


class TtsApplication:
    def __init__(self, api: TtsApi, application_id: str) -> None:
        self._api = api
        self._id = validate_identifier(application_id)
        self._webhook_path = f"as/webhooks/{self._id}/{_WEBHOOK_ID}"

    async def register_webhook(self, url: str, token: str, encoding: str = "json") -> None:
        webhook = {
            "base_url": url,
            "format": encoding,
            "headers": {"Authorization": f"Bearer {token}"},
            "field_mask": {"paths": FIELD_MASK_PATHS},
            "paused": False,
            **{message_type: {} for message_type in _MESSAGE_TYPES},
        }
        body = {"webhook": webhook, "field_mask": {"paths": [*webhook, "health_status"]}}
        await self._api.send_request("PUT", self._webhook_path, body)

    async def list_devices(self) -> list[Device]:
        return [
            Device(device["ids"]["dev_eui"], device.get("attributes", {}))
            for device in await self._fetch_devices()
        ]

    async def check_settings(self, rx2_spreading_factor: int, webhook_token: str | None) -> list[Finding]:
        rights = (await self._api.fetch_json(f"applications/{self._id}/rights")).get("rights", [])
        if missing_rights := [right for right in _TRAFFIC_RIGHTS if right not in rights]:
            advice = "The nodes need these rights to deliver fences. Add them to the key, and check again."
            return [Finding("API key", "change", f"the key lacks {', '.join(missing_rights)}", advice)]
        return [
            await self._check_webhook(webhook_token),
            *await self._check_payload_encryption(),
            *await self._check_receive_windows(rx2_spreading_factor),
            Finding("Priority", "unknown", f"{DOWNLINK_PRIORITY} is requested", _PRIORITY_ADVICE),
            _check_multicast_rights(rights),
            _CAPACITY_FINDING,
            await self._check_duty_cycle(),
        ]

    async def check_region(self, region: RegionName) -> list[Finding]:
        """An application rarely mixes regions, so this reads only its first device."""
        with suppress(PermissionDeniedError, NotFoundError):
            for device in (await self._fetch_devices())[:1]:
                device_id = validate_identifier(device["ids"]["device_id"])
                path = f"ns/applications/{self._id}/devices/{device_id}?field_mask=frequency_plan_id"
                if plan_id := (await self._api.fetch_json(path)).get("frequency_plan_id"):
                    return findings.check_region(plan_id, region, f"device {device_id}")
        return []

    async def check_airtime_records(self) -> list[Finding]:
        advice = (
            "The server reports neither MAC commands nor a frame's gateway, so the nodes cannot keep it. "
            "Enable enforce_duty_cycle on every gateway, and remove the variable."
        )
        return [Finding("Duty cycle", "change", "CUESTA_NETWORK_ENFORCES_DUTY_CYCLE is false", advice)]

    async def _fetch_devices(self) -> list[dict[str, Any]]:
        """A device without a DevEUI, such as that of a group, is no collar."""
        path = f"applications/{self._id}/devices?field_mask=attributes&order=device_id"
        devices = await self._fetch_pages(path, "end_devices")
        return [device for device in devices if "dev_eui" in device["ids"]]

    async def _fetch_pages(self, path: str, field_name: str) -> list[dict[str, Any]]:
        entries = []
        for page_number in itertools.count(1):
            page = (await self._api.fetch_json(f"{path}&limit={PAGE_SIZE}&page={page_number}")).get(
                field_name, []
            )
            entries += page
            if len(page) < PAGE_SIZE:
                break
        return entries

    async def _check_payload_encryption(self) -> list[Finding]:
        advice = 'The nodes need plain payloads. Leave "Skip payload encryption and decryption" off.'
        try:
            link = await self._api.fetch_json(
                f"as/applications/{self._id}/link?field_mask=skip_payload_crypto"
            )
        except NotFoundError:
            return []
        except PermissionDeniedError:
            return [Finding("Payload encryption", "unknown", "the key cannot view the setting", advice)]
        return (
            [Finding("Payload encryption", "change", "skipped", advice)]
            if link.get("skip_payload_crypto")
            else []
        )

    async def _check_duty_cycle(self) -> Finding:
        gateways = []
        with suppress(PermissionDeniedError, NotFoundError):
            gateways = await self._fetch_pages(
                "gateways?field_mask=enforce_duty_cycle&order=gateway_id", "gateways"
            )
        ids = [gateway["ids"]["gateway_id"] for gateway in gateways if not gateway.get("enforce_duty_cycle")]
        if gateways and not ids:
            return Finding("Duty cycle", "ok", f"enforced on {len(gateways)} gateways")
        # The server also omits the field if the key may not read it.
        for gateway_id in ids:
            rights = await self._api.fetch_json(f"gateways/{validate_identifier(gateway_id)}/rights")
            if "RIGHT_GATEWAY_INFO" in rights.get("rights", ()):
                value = f"not enforced on {len(ids)} of {len(gateways)} gateways, such as {gateway_id}"
                return Finding("Duty cycle", "change", value, _DUTY_CYCLE_REMEDY)
        return Finding("Duty cycle", "unknown", "the key cannot list and view gateways", _DUTY_CYCLE_REMEDY)

    async def _check_webhook(self, expected_token: str | None) -> Finding:
        field_mask = ",".join(
            ("base_url", "format", "field_mask", "headers", "paused", "health_status", *_MESSAGE_TYPES)
        )
        try:
            webhook = await self._api.fetch_json(f"{self._webhook_path}?field_mask={field_mask}")
        except NotFoundError:
            return Finding("Webhook", "change", "not registered", findings.SETUP_REMEDY)
        if webhook.get("paused"):
            return Finding("Webhook", "change", "paused", findings.SETUP_REMEDY)
        if missing_types := [name for name in _MESSAGE_TYPES if webhook.get(name) is None]:
            return Finding("Webhook", "change", f"omits {', '.join(missing_types)}", findings.SETUP_REMEDY)
        if defect := _find_webhook_defect(webhook):
            return Finding("Webhook", "change", defect, findings.SETUP_REMEDY)
        if (failures := (webhook.get("health_status") or {}).get("unhealthy")) is not None:
            return Finding("Webhook", "change", _describe_failures(failures), _UNHEALTHY_ADVICE)
        return findings.check_webhook_token(webhook["base_url"], webhook.get("headers") or {}, expected_token)

    async def _check_receive_windows(self, rx2_spreading_factor: int) -> list[Finding]:
        try:
            devices = await self._fetch_devices()
        except PermissionDeniedError:
            advice = "Check again with a key that can."
            return [Finding("RX1 delay, RX2 data rate", "unknown", "the key cannot view devices", advice)]
        sample = devices[:: math.ceil(len(devices) / _MAX_CHECKED_DEVICES) or 1]
        states = [
            state
            for device in sample
            if (state := await self._fetch_mac_parameters(device["ids"]["device_id"]))
        ]
        if not states:
            return [
                Finding("RX1 delay, RX2 data rate", "unknown", "no device has joined", "Check again later.")
            ]
        delays = Counter(state.get("rx1_delay") or 1 for state in states)
        indexes = Counter(state.get("rx2_data_rate_index", 0) for state in states)
        scope = f"of {len(states)} checked devices"
        return [
            *(
                findings.check_rx1_delay(delay_s, f"{count} {scope}", _RX1_REMEDY)
                for delay_s, count in delays.items()
            ),
            *(
                findings.check_rx2_data_rate(index, rx2_spreading_factor, f"{count} {scope}", _RX2_REMEDY)
                for index, count in indexes.items()
            ),
        ]

    async def _fetch_mac_parameters(self, device_id: str) -> dict[str, int]:
        """Return the parameters that the server negotiates for a device; none if it has no session."""
        path = f"ns/applications/{self._id}/devices/{validate_identifier(device_id)}"
        try:
            device = await self._api.fetch_json(f"{path}?field_mask=mac_state.desired_parameters")
        except NotFoundError:
            return {}
        return (device.get("mac_state") or {}).get("desired_parameters") or {}


def _find_webhook_defect(webhook: dict[str, Any]) -> str | None:
    """Return why the nodes cannot read the messages of `webhook`, or None."""
    if "/v1/webhooks/tts/" not in f"{webhook['base_url']}/":
        return f"{webhook['base_url']} lacks the path /v1/webhooks/tts"
    if webhook.get("format") != "json":
        return f"its format is {webhook.get('format')}, not json"
    paths = (webhook.get("field_mask") or {}).get("paths") or ["up"]
    prefixes = tuple(f"{path}." for path in paths)
    missing = (
        path for path in FIELD_MASK_PATHS if path.startswith("up.") and not f"{path}.".startswith(prefixes)
    )
    return next((f"its filter omits {path}" for path in missing), None)
