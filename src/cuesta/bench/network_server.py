"""The network server between a load generator's collars and the backend.

The radio loses nothing and has no duty cycle, but a gateway may have a limit per minute. An item that cannot
be sent stays queued until the collar's next uplink.
"""

from random import Random

from cuesta.bench import chirpstack_bodies, tts_bodies
from cuesta.bench.fleet import Device, Gateway
from cuesta.bench.gateway_reports import GatewayReports
from cuesta.bench.plan import Traffic
from cuesta.integrations.dialect import Dialect
from cuesta.lorawan.airtime import DataRate, compute_downlink_airtime_s, compute_uplink_airtime_s
from cuesta.lorawan.regions import EU868, Channel
from cuesta.lorawan.sensitivity import REQUIRED_SNR_DB
from cuesta.simulator.world.mac import ApplicationPayload
from cuesta.simulator.world.messages import QueueRequest, QueueResponse
from cuesta.simulator.world.network_server.chirpstack import PREFERRED_GATEWAY_MARGIN_DB
from cuesta.simulator.world.network_server.frames import DataFrame

MEAN_SNR_DB = (10, 4, -2)  # At the collar's nearest gateway and the next two.
FADING_RANGE_DB = 6
NOISE_FLOOR_DBM = -110

Webhooks = tuple[bytes, list[bytes]]  # A request target, and the body of each copy.


class NetworkServer:
    def __init__(
        self, traffic: Traffic, random_generator: Random, reports: GatewayReports | None = None
    ) -> None:
        self._reports = reports
        self._traffic = traffic
        self._random_generator = random_generator
        self._is_tts = traffic.dialect == Dialect.TTS
        self._encode_uplinks = (tts_bodies if self._is_tts else chirpstack_bodies).encode_uplink_bodies
        self._chosen_gateways: dict[Device, Gateway] = {}

    def receive_uplink(self, device: Device, payload: bytes, now: float) -> Webhooks:
        herd = device.herd
        random_generator = self._random_generator
        channel = Channel(
            random_generator.choice(EU868.uplink_frequencies_hz), DataRate(herd.spreading_factor)
        )
        device.open_window = channel
        snrs_db = [
            mean + round(4 * FADING_RANGE_DB * (random_generator.random() - 0.5)) / 4 for mean in MEAN_SNR_DB
        ]
        pairs = list(zip(herd.gateways, snrs_db, strict=True))
        if not self._is_tts:
            min_snr_db = REQUIRED_SNR_DB[herd.spreading_factor] + PREFERRED_GATEWAY_MARGIN_DB
            self._chosen_gateways[device] = random_generator.choice(
                [gateway for gateway, snr_db in pairs if snr_db >= min_snr_db]
            )
        receptions = [(gateway.eui, NOISE_FLOOR_DBM + round(snr_db), snr_db) for gateway, snr_db in pairs]
        groups = [receptions] if self._traffic.is_deduplicated else [[reception] for reception in receptions]
        frame = DataFrame(0, device.frame_counter, ApplicationPayload(device.collar.report_port, payload))
        ended_at = now + compute_uplink_airtime_s(len(payload), channel.data_rate)
        bodies = self._encode_uplinks(
            herd.ranch.ranch_id,
            device.collar.dev_eui,
            now,
            frame,
            channel,
            groups,
            gps_time=ended_at if self._traffic.group_fraction else None,
        )
        return self._build_target(device, "up"), bodies

    def update_queue(self, device: Device, request: QueueRequest) -> QueueResponse:
        queue = device.queue
        if request.deleted_item_id:
            device.queue = ()
            return QueueResponse(200 if queue else 404)
        if queue and request.method == "push" and not self._is_tts:
            return QueueResponse(409)
        device.queue = (*(() if request.replace else queue), *request.items)
        return QueueResponse(200, item_id=request.items[-1].item_id if request.items else "", queue=queue)

    def transmit_downlink(self, device: Device, now: float) -> Webhooks | None:
        """Offer the first queued item to the open receive window. Return its sent event if it is sent."""
        channel = device.open_window
        if channel is None or not device.queue:
            return None
        device.open_window = None
        candidates = device.herd.gateways if self._is_tts else [self._chosen_gateways[device]]
        gateway = next(
            (candidate for candidate in candidates if candidate.budget.get_remaining_frame_count(now)), None
        )
        if gateway is None:
            return None
        item = device.queue[0]
        device.queue = device.queue[1:]
        airtime_s = compute_downlink_airtime_s(len(item.payload), channel.data_rate)
        gateway.budget.record_transmission(now, airtime_s, channel.frequency_hz)
        device.collar.receive_downlink(item.payload, now)
        device.group_windows = ()
        subject = device.herd.ranch.ranch_id, device.collar.dev_eui, now
        if self._is_tts:
            body = tts_bodies.encode_downlink_sent(*subject, item.payload)
        else:
            if self._reports:
                self._reports.publish_command(gateway.eui, device.collar.dev_eui)
            body = chirpstack_bodies.encode_tx_ack(
                *subject, item.item_id, device.downlink_counter, gateway.eui, channel
            )
        device.downlink_counter += 1
        return self._build_target(device, "txack"), [body]

    def _build_target(self, device: Device, event_name: str) -> bytes:
        ranch = f"/{device.herd.ranch.ranch_id}" if self._traffic.has_ranch_in_url else ""
        query = "" if self._is_tts else f"?event={event_name}"
        return f"/v1/webhooks/{self._traffic.dialect}{ranch}{query}".encode()
