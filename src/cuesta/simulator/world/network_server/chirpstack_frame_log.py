"""A device's frame log and a gateway's statistics, as ChirpStack's API returns them."""

from collections import Counter
from collections.abc import Sequence
from typing import Any

import msgspec
from chirpstack_api import api

from cuesta.lorawan.data_rate_index import encode_downlink_data_rate
from cuesta.simulator.world.messages import GatewayStatistics, LoggedFrame
from cuesta.simulator.world.network_server.chirpstack_format import build_modulation


def encode_log_item(frame: LoggedFrame) -> Any:
    """The server decodes the PHYPayload, which has only the low 16 bits of the counter."""
    payload = {
        "f_port": frame.port,
        "fhdr": {"f_cnt": frame.frame_counter % 2**16, "f_ctrl": {"f_opts_len": frame.mac_command_bytes}},
        "frm_payload": frame.payload.hex() or None,
    }
    tx_info = {
        "frequency": frame.channel.frequency_hz,
        "modulation": build_modulation(frame.channel.data_rate),
    }
    item = api.LogItem(
        description=frame.frame_type,
        body=msgspec.json.encode({"phy_payload": {"payload": payload}, "tx_info": tx_info}).decode(),
        properties={"Gateway ID": frame.gateway_eui.lower()} if frame.gateway_eui else {},
    )
    item.time.FromMicroseconds(round(frame.timestamp * 1e6))
    return item


def encode_gateway_metrics(
    reports: Sequence[GatewayStatistics], start_timestamp: int, end_timestamp: int
) -> Any:
    """Sum `reports` by clock hour."""
    counts: Counter[tuple[str, str, float]] = Counter()
    for report in reports:
        hour = report.timestamp // 3600
        counts["rx_packets", "rx_count", hour] += report.uplink_count
        for channel in report.downlink_channels:
            counts["tx_packets", "tx_count", hour] += 1
            counts["tx_packets_per_freq", str(channel.frequency_hz), hour] += 1
    # The server adds 1 for each data rate of a statistics message, whatever its count.
    for timestamp, data_rate in {
        (report.timestamp, channel.data_rate) for report in reports for channel in report.downlink_channels
    }:
        counts["tx_packets_per_dr", str(encode_downlink_data_rate(data_rate)), timestamp // 3600] += 1
    hours = range(start_timestamp // 3600, end_timestamp // 3600 + 1)
    response = api.GetGatewayMetricsResponse()
    for name, label in sorted(
        {("rx_packets", "rx_count"), ("tx_packets", "tx_count"), *(key[:2] for key in counts)}
    ):
        getattr(response, name).datasets.add(label=label, data=[counts[name, label, hour] for hour in hours])
    for hour in hours:
        response.tx_packets.timestamps.add(seconds=hour * 3600)
    return response
