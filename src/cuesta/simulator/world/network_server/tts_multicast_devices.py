"""The multicast end devices of The Things Stack's registries, and the JSON of a push to one of them."""

from datetime import datetime
from http import HTTPStatus
from typing import Literal

import msgspec
from msgspec import Struct

from cuesta.lorawan.data_rate_index import decode_downlink_data_rate
from cuesta.lorawan.frame_security import FrameNonce
from cuesta.lorawan.multicast import build_phy_payload
from cuesta.lorawan.regions import Channel
from cuesta.simulator.world.messages import MulticastRequest, QueueItem
from cuesta.simulator.world.network_server.tts_messages import DEVICE_ID_PREFIX


class _Key(Struct):
    key: str


class _SessionKeys(Struct):
    f_nwk_s_int_key: _Key


class _Session(Struct):
    dev_addr: str
    keys: _SessionKeys


class _MacSettings(Struct):
    rx2_frequency: int
    rx2_data_rate_index: int


class _NetworkRecord(Struct):
    multicast: Literal[True]
    supports_class_c: Literal[True]
    session: _Session
    mac_settings: _MacSettings


class _Path(Struct):
    gateway_ids: dict[str, str]


class _Timing(Struct):
    gateways: list[_Path]
    absolute_time: datetime


class _Downlink(Struct):
    f_port: int
    f_cnt: int
    frm_payload: bytes
    class_b_c: _Timing
    correlation_ids: tuple[str, ...] = ()


class _Push(Struct):
    downlinks: tuple[_Downlink]


class MulticastDeviceRegistry:
    """`component` is "ns/", "as/", or empty for the Identity Server. An invalid body raises ValueError."""

    def __init__(self) -> None:
        # The key is the component, the application id and the device id.
        self._records: dict[tuple[str, str, str], object] = {}

    def create_record(self, component: str, application_id: str, body: bytes) -> HTTPStatus:
        match msgspec.json.decode(body):
            case {"end_device": {"ids": {"device_id": str(device_id)}} as record}:
                if (component, application_id, device_id) in self._records and not component:
                    return HTTPStatus.CONFLICT
                self._records[component, application_id, device_id] = record
                return HTTPStatus.OK
        raise ValueError("end_device.ids.device_id is missing")

    def find_record(self, component: str, application_id: str, device_id: str) -> HTTPStatus:
        is_collar = device_id.startswith(DEVICE_ID_PREFIX)
        is_found = is_collar or (component, application_id, device_id) in self._records
        return HTTPStatus.OK if is_found else HTTPStatus.NOT_FOUND

    def delete_record(self, component: str, application_id: str, device_id: str) -> HTTPStatus:
        record = self._records.pop((component, application_id, device_id), None)
        return HTTPStatus.OK if record else HTTPStatus.NOT_FOUND

    def parse_push(self, application_id: str, device_id: str, body: bytes) -> MulticastRequest | None:
        """Return None unless the device is a registered multicast device."""
        record = self._records.get(("ns/", application_id, device_id))
        if record is None or ("as/", application_id, device_id) not in self._records:
            return None
        device = msgspec.convert(record, _NetworkRecord)
        [item] = msgspec.json.decode(body, type=_Push).downlinks
        nonce = FrameNonce(int(device.session.dev_addr, 16), item.f_cnt, is_downlink=True)
        network_key = bytes.fromhex(device.session.keys.f_nwk_s_int_key.key)
        settings = device.mac_settings
        return MulticastRequest(
            phy_payload=build_phy_payload(network_key, nonce, item.f_port, item.frm_payload),
            channel=Channel(settings.rx2_frequency, decode_downlink_data_rate(settings.rx2_data_rate_index)),
            transmit_at=item.class_b_c.absolute_time.timestamp(),
            gateway_ids=tuple(path.gateway_ids.get("gateway_id", "") for path in item.class_b_c.gateways),
            application_id=application_id,
            device_id=device_id,
            item=QueueItem(item.f_port, item.frm_payload, correlation_ids=item.correlation_ids),
            nonce=nonce,
        )
