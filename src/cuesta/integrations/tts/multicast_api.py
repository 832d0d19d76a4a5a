"""Sends multicast frames through The Things Stack, on which each session is a multicast end device.

The device skips payload encryption. So the server never has the application key, and each item brings its own
frame counter.
"""

import hashlib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from datetime import UTC, datetime

import msgspec

from cuesta.integrations.errors import (
    AlreadyExistsError,
    MulticastUnsupportedError,
    NotFoundError,
    PermissionDeniedError,
)
from cuesta.integrations.tts.api import DOWNLINK_PRIORITY, TtsApi, validate_identifier
from cuesta.integrations.tts.correlation import list_group_correlation_ids
from cuesta.lorawan.data_rate_index import encode_downlink_data_rate
from cuesta.lorawan.multicast import MulticastFrame, MulticastSession

_DEVICE_ID_PREFIX = "cuesta-session-"
REQUIRED_RIGHTS = (
    "RIGHT_APPLICATION_DEVICES_READ",
    "RIGHT_APPLICATION_DEVICES_WRITE",
    "RIGHT_APPLICATION_DEVICES_WRITE_KEYS",
    "RIGHT_APPLICATION_TRAFFIC_DOWN_WRITE",
)


class TtsMulticastApi:
    def __init__(self, url: str, key: str, timeout_s: float) -> None:
        self._api = TtsApi(url, key, timeout_s)

    async def ensure_session(self, session: MulticastSession) -> None:
        """Create the missing records. Writing an existing one again would reset its frame counter.

        The server can limit the rate of creations for each API key, so no needless one is requested.
        """
        application_id = _get_application_id(session)
        device_id = _get_device_id(session)
        ids = {"device_id": device_id}
        with _explain_missing_rights():
            if not await self._has_record("", session):
                with suppress(AlreadyExistsError):
                    await self._api.create_device_record(
                        "", application_id, ids, {"name": "Cuesta collar group"}
                    )
            if not await self._has_record("ns/", session):
                record = await self._build_network_record(session)
                await self._api.create_device_record("ns/", application_id, ids, record)
            if not await self._has_record("as/", session):
                # The server requires `keys`, and the Network Server's session has an empty key id.
                record = {
                    "skip_payload_crypto_override": True,
                    "session": {"dev_addr": _format_address(session), "keys": {"session_key_id": ""}},
                }
                await self._api.create_device_record("as/", application_id, ids, record)

    async def delete_session(self, session: MulticastSession) -> None:
        with _explain_missing_rights():
            await self._api.delete_device(_get_application_id(session), _get_device_id(session))

    async def send_frame(self, frame: MulticastFrame) -> None:
        # The server transmits once for each `group_index`. Gateways with the same index are alternatives.
        gateways = [
            {"gateway_ids": {"gateway_id": validate_identifier(gateway_id)}, "group_index": index}
            for index, gateway_id in enumerate(frame.gateway_ids, start=1)
        ]
        item = {
            "f_port": frame.port,
            "f_cnt": frame.frame_counter,
            "frm_payload": frame.encrypt_payload(),
            "priority": DOWNLINK_PRIORITY,
            "correlation_ids": list_group_correlation_ids(frame.downlink_id, frame.dev_eui),
            "class_b_c": {
                "gateways": gateways,
                "absolute_time": datetime.fromtimestamp(frame.requested_time, UTC),
            },
        }
        with _explain_missing_rights():
            await self._api.send_request(
                "POST", f"as/{_get_device_path(frame.session)}/down/push", {"downlinks": [item]}
            )

    async def aclose(self) -> None:
        await self._api.aclose()

    async def _has_record(self, component_prefix: str, session: MulticastSession) -> bool:
        try:
            await self._api.send_request("GET", component_prefix + _get_device_path(session))
        except NotFoundError:
            return False
        return True

    async def _build_network_record(self, session: MulticastSession) -> dict[str, object]:
        member_id = validate_identifier(session.queue_address.partition("/")[2])
        member = await self._api.fetch_json(
            f"ns/applications/{_get_application_id(session)}/devices/{member_id}?field_mask=frequency_plan_id"
        )
        return {
            "frequency_plan_id": member.get("frequency_plan_id"),
            "lorawan_version": "MAC_V1_0_4",
            "lorawan_phy_version": "RP002_V1_0_3",
            "multicast": True,
            "supports_join": False,
            "supports_class_c": True,
            "mac_settings": {
                "rx2_frequency": session.channel.frequency_hz,
                "rx2_data_rate_index": encode_downlink_data_rate(session.channel.data_rate),
            },
            "session": {
                "dev_addr": _format_address(session),
                "keys": {"f_nwk_s_int_key": {"key": session.network_key.hex()}},
            },
        }


@contextmanager
def _explain_missing_rights() -> Iterator[None]:
    try:
        yield
    except PermissionDeniedError as error:
        raise MulticastUnsupportedError(f"the API key needs {', '.join(REQUIRED_RIGHTS)}: {error}") from None


def _format_address(session: MulticastSession) -> str:
    return f"{session.address:08X}"


def _get_application_id(session: MulticastSession) -> str:
    return validate_identifier(session.queue_address.partition("/")[0])


def _get_device_id(session: MulticastSession) -> str:
    """The id covers all that the server stores, so an existing device never needs an update."""
    content = msgspec.msgpack.encode((session.address, session.network_key, session.channel))
    return _DEVICE_ID_PREFIX + hashlib.sha256(content).hexdigest()[:20]


def _get_device_path(session: MulticastSession) -> str:
    return f"applications/{_get_application_id(session)}/devices/{_get_device_id(session)}"
