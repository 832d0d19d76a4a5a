"""Publishes multicast frames to the command topics of ChirpStack's gateways.

ChirpStack takes no part, so it stores no session. The gateway alone refuses a frame that conflicts with
another.
"""

import asyncio
import secrets
from typing import Any

from chirpstack_api import gw
from google.protobuf.message import DecodeError

from cuesta.integrations.broker_address import parse_broker_url
from cuesta.integrations.chirpstack.broker import BrokerConnection
from cuesta.integrations.errors import NetworkServerError
from cuesta.lorawan.concentrator_counter import CONTEXT_DELAY_S
from cuesta.lorawan.gps_time import convert_unix_to_gps_s
from cuesta.lorawan.multicast import MulticastFrame, MulticastSession
from cuesta.lorawan.regions import Region

# A refusal arrives within one round trip. Silence is no refusal: Basics Station answers only after
# transmitting.
_ACKNOWLEDGEMENT_TIMEOUT_S = 1.0
_STATUS_NAMES = {number: name for name, number in gw.TxAckStatus.items()}


class ChirpStackMulticastApi:
    def __init__(self, broker_url: str, region: Region, max_eirp_dbm: float, timeout_s: float) -> None:
        self._address = parse_broker_url(broker_url)
        self._region = region
        self._max_eirp_dbm = max_eirp_dbm
        self._connection = BrokerConnection(self._address, self._handle_acknowledgement, timeout_s)
        # The key is the gateway's topic and the downlink id. Under load, the Gateway Bridge can give an
        # acknowledgement the id of another gateway's frame.
        self._statuses: dict[tuple[str, int], asyncio.Future[str]] = {}

    async def ensure_session(self, session: MulticastSession) -> None:
        await self._connection.get_client()

    async def delete_session(self, session: MulticastSession) -> None:
        """The network stores nothing of a session."""

    async def send_frame(self, frame: MulticastFrame) -> None:
        commands = [self._build_command(frame, gateway_id) for gateway_id in frame.gateway_ids]
        statuses = {
            (self._address.build_topic(command.gateway_id, "event/ack"), command.downlink_id): asyncio.Future[
                str
            ]()
            for command in commands
        }
        self._statuses |= statuses
        try:
            for command, (reply_topic, _) in zip(commands, statuses, strict=True):
                topic = self._address.build_topic(command.gateway_id, "command/down")
                await self._connection.publish_message(topic, command.SerializeToString(), reply_topic)
            answered, unanswered = await asyncio.wait(statuses.values(), timeout=_ACKNOWLEDGEMENT_TIMEOUT_S)
        finally:
            for key in statuses:
                self._statuses.pop(key, None)
        status_names = sorted({status.result() for status in answered})
        if not unanswered and "OK" not in status_names:
            raise NetworkServerError(
                f"gateways {', '.join(frame.gateway_ids)} refused the frame: {', '.join(status_names)}"
            )

    async def aclose(self) -> None:
        await self._connection.aclose()

    def _build_command(self, frame: MulticastFrame, gateway_id: str) -> Any:
        frequency_hz, data_rate = frame.session.channel
        command = gw.DownlinkFrame(downlink_id=secrets.randbits(32), gateway_id=gateway_id)
        settings = command.items.add(phy_payload=frame.encode_phy_payload()).tx_info
        settings.frequency = frequency_hz
        settings.power = round(self._region.select_gateway_eirp_dbm(frequency_hz, self._max_eirp_dbm))
        lora = settings.modulation.lora
        lora.spreading_factor = data_rate.spreading_factor
        lora.bandwidth = data_rate.bandwidth_hz
        lora.code_rate = gw.CR_4_5
        lora.polarization_inversion = True
        if frame.timing.context:
            settings.context = frame.timing.context
            settings.timing.delay.delay.FromSeconds(CONTEXT_DELAY_S)
        else:
            gps_time_ms = round(1000 * convert_unix_to_gps_s(frame.requested_time))
            settings.timing.gps_epoch.time_since_gps_epoch.FromMilliseconds(gps_time_ms)
        return command

    def _handle_acknowledgement(self, topic: str, payload: bytes) -> None:
        try:
            acknowledgement = gw.DownlinkTxAck.FromString(payload)
        except DecodeError:  # A gateway that is configured for JSON has answered ChirpStack.
            return
        if acknowledgement.items and (
            status := self._statuses.pop((topic, acknowledgement.downlink_id), None)
        ):
            status.set_result(_STATUS_NAMES.get(acknowledgement.items[0].status, "UNKNOWN"))
