"""A mock of ChirpStack 4.20.2 in EU868, written from the behaviour of its source.

The settings are those that docs/operator/chirpstack.md recommends: RX1 Delay 5 in the device profile,
`rx2_dr = 3`, and otherwise the defaults. The mock reads the queue 4.1 s after an uplink, and has these rules:

- downlink/helpers.rs: it ignores another tenant's gateway with private downlinks, averages the SNR of a
  gateway's receptions, draws among the gateways with 10 dB of margin, and otherwise takes the best.
- downlink/data.rs: up to 15 bytes of MAC commands share a frame with a queue item, if both fit.
- downlink/tx_ack.rs: only a frame with an application payload causes a `txack` event. Every frame advances
  the counter.
- stream/frame.rs, lrwn/fhdr.rs: the frame log decodes the PHYPayload, so `f_cnt` has only the low 16 bits.
- A gateway has one transmitter. It tries RX1 and then RX2, and does not enforce the duty cycle.
"""

import json
import math
import os
import random
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import grpc
from chirpstack_api import api
from google.protobuf.empty_pb2 import Empty

RX1_DELAY_S, QUEUE_READ_DELAY_S = 5.0, 4.1
RX2_FREQUENCY_HZ, RX2_SPREADING_FACTOR = 869_525_000, 9
REQUIRED_SNR_DB = {12: -20, 11: -17.5, 10: -15, 9: -12.5, 8: -10, 7: -7.5}
LOG_LENGTH = 20  # Redis trims the stream approximately, to at least 10 entries.


def compute_airtime_s(phy_bytes, spreading_factor):
    """Semtech's formula for 125 kHz, coding rate 4/5, explicit header, no CRC, 8 preamble symbols."""
    bits_per_block = 4 * (spreading_factor - 2 * (spreading_factor >= 11))
    block_count = max(math.ceil((8 * phy_bytes - 4 * spreading_factor + 28) / bits_per_block), 0)
    return (12.25 + 8 + 5 * block_count) * 2**spreading_factor / 125_000


class Frame(NamedTuple):
    start: float
    airtime_s: float
    frequency_hz: int
    kind: str  # "fragment", "mac" or "join_accept"
    phy_bytes: int
    mac_bytes: int


class Device:
    """`receptions` are pairs of a gateway id and an SNR."""

    def __init__(self, animal, receptions, spreading_factor=12, frame_counter=0):
        self.animal, self.receptions, self.spreading_factor = animal, receptions, spreading_factor
        self.dev_eui, self.dev_addr = animal.dev_eui.lower(), os.urandom(4).hex()
        self.uplink_counter, self.downlink_counter = frame_counter, frame_counter // 100
        self.queue, self.log, self.pending_mac_bytes, self.is_of_other_tenant = [], [], 0, False


class DeviceService(api.DeviceServiceServicer):
    def __init__(self, server):
        self.server = server

    def Enqueue(self, request, context):
        item = request.queue_item
        with self.server.lock:
            queue = self.server.devices[item.dev_eui].queue
            if any(each.id == item.id for each in queue):
                context.abort(grpc.StatusCode.INTERNAL, "duplicate key value violates unique constraint")
            queue.append(item)
        return api.EnqueueDeviceQueueItemResponse(id=item.id)

    def DeleteQueueItem(self, request, context):
        with self.server.lock:
            queue = self.server.devices[request.dev_eui].queue
            if not any(each.id == request.id for each in queue):
                context.abort(grpc.StatusCode.NOT_FOUND, "Object does not exist")
            queue[:] = [each for each in queue if each.id != request.id]
        return Empty()

    def GetActivation(self, request, context):
        device = self.server.devices[request.dev_eui]
        if device.is_of_other_tenant:
            context.abort(grpc.StatusCode.UNAUTHENTICATED, "")
        return api.GetDeviceActivationResponse(
            device_activation=api.DeviceActivation(
                dev_eui=device.dev_eui,
                dev_addr=device.dev_addr,
                f_cnt_up=device.uplink_counter,
                n_f_cnt_down=device.downlink_counter,
            )
        )

    def List(self, request, context):
        return api.ListDevicesResponse()


class ApplicationService(api.ApplicationServiceServicer):
    def Get(self, request, context):
        return api.GetApplicationResponse()

    def GetHttpIntegration(self, request, context):
        return api.GetHttpIntegrationResponse(
            integration=api.HttpIntegration(event_endpoint_url="http://127.0.0.1/v1/webhooks/chirpstack")
        )


class InternalService(api.InternalServiceServicer):
    def __init__(self, server):
        self.server = server

    def StreamDeviceFrames(self, request, context):
        log = self.server.devices[request.dev_eui].log
        index = max(len(log) - self.server.log_length, 0)
        while context.is_active():
            entries = log[index : index + 10]
            index += len(entries)
            yield from entries
            time.sleep(1)


class ChirpStackMock:
    def __init__(self):
        self.lock, self.devices, self.frames = threading.RLock(), {}, defaultdict(list)
        self.private_downlink_gateway_ids, self.log_length, self.rx1_data_rate_offset = set(), LOG_LENGTH, 0
        self.server = grpc.server(ThreadPoolExecutor(128))
        api.add_DeviceServiceServicer_to_server(DeviceService(self), self.server)
        api.add_ApplicationServiceServicer_to_server(ApplicationService(), self.server)
        self.add_services()
        self.url = f"http://127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"
        self.server.start()

    def add_services(self):
        api.add_InternalServiceServicer_to_server(InternalService(self), self.server)

    def build_variables(self):
        return {
            "CUESTA_NETWORK_SERVER": "chirpstack",
            "CUESTA_NETWORK_SERVER_KEY": "mock",
            "CUESTA_NETWORK_SERVER_URL": self.url,
        }

    def shutdown(self):
        self.server.stop(0)

    def select_gateway(self, device):
        snrs_db = defaultdict(list)
        for gateway_id, snr_db in device.receptions:
            if gateway_id not in self.private_downlink_gateway_ids:
                snrs_db[gateway_id].append(snr_db)
        margins_db = {
            key: sum(each) / len(each) - REQUIRED_SNR_DB[device.spreading_factor]
            for key, each in snrs_db.items()
        }
        preferred_ids = [key for key, margin_db in margins_db.items() if margin_db >= 10]
        return random.choice(preferred_ids) if preferred_ids else max(margins_db, key=margins_db.get)

    def transmit_frame(self, device, uplink_at, rx1_frequency_hz, kind, phy_bytes, mac_bytes=0):
        """Return the gateway id and the `txInfo`, or None if the gateway is busy in both windows."""
        gateway_id = self.select_gateway(device)
        rx2_spreading_factor = 12 if kind == "join_accept" else RX2_SPREADING_FACTOR
        rx1_spreading_factor = min(device.spreading_factor + self.rx1_data_rate_offset, 12)
        for offset_s, frequency_hz, factor in (
            (0, rx1_frequency_hz, rx1_spreading_factor),
            (1, RX2_FREQUENCY_HZ, rx2_spreading_factor),
        ):
            frame = Frame(
                uplink_at + RX1_DELAY_S + offset_s,
                compute_airtime_s(phy_bytes, factor),
                frequency_hz,
                kind,
                phy_bytes,
                mac_bytes,
            )
            frames = self.frames[gateway_id]
            if not any(
                each.start < frame.start + frame.airtime_s and frame.start < each.start + each.airtime_s
                for each in frames
            ):
                frames.append(frame)
                return gateway_id, build_tx_info(frequency_hz, factor)
        return None


def build_tx_info(frequency_hz, spreading_factor):
    return {
        "frequency": frequency_hz,
        "modulation": {
            "lora": {"bandwidth": 125000, "spreadingFactor": spreading_factor, "codeRate": "CR_4_5"}
        },
    }


def append_log_entry(device, description, payload, tx_info, gateway_id=None):
    entry = api.LogItem(
        id=f"{int(time.time() * 1000)}-0",
        description=description,
        body=json.dumps(
            {
                "phy_payload": {"mhdr": {"f_type": description, "major": "LoRaWANR1"}, "payload": payload},
                "tx_info": tx_info,
            }
            | ({} if gateway_id else {"rx_info": [{"gatewayId": each} for each, _ in device.receptions]})
        ),
    )
    entry.time.GetCurrentTime()
    entry.properties.update(
        {"DevAddr": device.dev_addr, "DevEUI": device.dev_eui}
        | ({"Gateway ID": gateway_id} if gateway_id else {})
    )
    device.log.append(entry)


def build_mac_payload(device, counter, port, data, mac_bytes):
    return {
        "fhdr": {"devaddr": device.dev_addr, "f_cnt": counter % 65536, "f_ctrl": {"f_opts_len": mac_bytes}},
        "f_port": port,
        "frm_payload": data.hex() if port else None,
    }
