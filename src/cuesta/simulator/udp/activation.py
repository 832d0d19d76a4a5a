"""Joins the collars before a scenario starts, since a scenario describes a fleet that is already in service.

Activation uses extra gateways with a perfect link, so that it spends none of the duty cycle of the scenario's
gateways. A collar transmits until it has joined and the server has no MAC command left for it.
"""

import asyncio
import time
from collections.abc import Sequence

from cuesta.cluster.tasks import run_concurrently
from cuesta.integrations.errors import NetworkServerError
from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.regions import RX2_OFFSET_S, Channel, Region
from cuesta.simulator.udp.forwarder import (
    DownlinkRequest,
    PacketForwarder,
    ReceivedPacket,
    TransmitStatus,
    connect_forwarder,
)
from cuesta.simulator.udp.mac import LoRaWanMac

# This interval between the collars of one gateway leaves room for each collar's three downlinks at SF7.
_START_INTERVAL_S = 0.6
# This rate applies to all gateways together. An overloaded server answers every join request too late.
_COLLARS_PER_SECOND = 5
_MAX_UPLINK_COUNT = 16
_FINAL_UNANSWERED_COUNT = 2  # A single unanswered uplink can also mean that the server is busy.
_DATA_RATE = DataRate(7)
_JOIN_CHANNEL_COUNT = 3  # An EU868 device has no other channels before it joins.
_RSSI_DBM = -60
_SNR_DB = 10.0


async def activate_collars(
    gateway_eui: str,
    address: tuple[str, int],
    macs: Sequence[LoRaWanMac],
    region: Region,
    start_lock: asyncio.Lock,
) -> None:
    """All gateways of a run share `start_lock`, which spaces their starts."""
    async with start_lock:
        await asyncio.sleep(len(macs) / _COLLARS_PER_SECOND)
    async with connect_forwarder(gateway_eui, address) as forwarder:
        await run_concurrently(
            _activate_collar(forwarder, mac, region, index * _START_INTERVAL_S)
            for index, mac in enumerate(macs)
        )


async def _activate_collar(
    forwarder: PacketForwarder, mac: LoRaWanMac, region: Region, delay_s: float
) -> None:
    await asyncio.sleep(delay_s)
    unanswered_count = 0
    for uplink_index in range(_MAX_UPLINK_COUNT):
        channel = Channel(region.uplink_frequencies_hz[uplink_index % _JOIN_CHANNEL_COUNT], _DATA_RATE)
        is_answered = await _exchange_frames(
            forwarder, mac, channel, region.uplink_payload_limits[_DATA_RATE]
        )
        unanswered_count = unanswered_count + 1 if mac.is_joined and not is_answered else 0
        if unanswered_count == _FINAL_UNANSWERED_COUNT:
            return
    problem = "still receives MAC commands" if mac.is_joined else "received no join accept"
    raise NetworkServerError(
        f"collar {mac.identity.dev_eui} {problem} after {_MAX_UPLINK_COUNT} uplinks: "
        f"check that the gateway address belongs to this server and serves {region.name}"
    )


async def _exchange_frames(
    forwarder: PacketForwarder, mac: LoRaWanMac, channel: Channel, limit_bytes: int
) -> bool:
    """Send one uplink without a payload, and return whether the server answered before RX2 ended."""
    answered = asyncio.Event()

    def handle_downlink(request: DownlinkRequest) -> TransmitStatus:
        mac.receive_downlink(request.frame)
        answered.set()
        return "NONE"

    uplink = mac.build_uplink(limit_bytes, lambda _: None)
    forwarder.forward_uplink(
        ReceivedPacket(time.monotonic(), channel, _RSSI_DBM, _SNR_DB, uplink.frame), handle_downlink
    )
    await asyncio.sleep(uplink.rx1_delay_s + 2 * RX2_OFFSET_S)
    return answered.is_set()
