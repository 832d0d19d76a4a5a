"""The entries of a device's frame log, as ChirpStack's `InternalService.StreamDeviceFrames` returns them."""

from typing import Any

import msgspec
from chirpstack_api import api

from cuesta.simulator.world.messages import LoggedFrame
from cuesta.simulator.world.network_server.chirpstack_format import build_modulation


def encode_log_item(frame: LoggedFrame) -> Any:
    payload = {
        "f_port": frame.port,
        "fhdr": {"f_cnt": frame.frame_counter, "f_ctrl": {"f_opts_len": frame.mac_command_bytes}},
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
