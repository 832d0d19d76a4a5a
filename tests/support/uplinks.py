"""Uplink webhooks of The Things Stack, for scripted collars."""

from cuesta.bench.network_server import NOISE_FLOOR_DBM
from cuesta.bench.tts_bodies import encode_uplink_bodies
from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.regions import EU868, Channel
from cuesta.protocol.fragment import PORT
from cuesta.simulator.world.mac import ApplicationPayload
from cuesta.simulator.world.network_server.frames import DataFrame


def encode_uplink_copies(
    application_id, dev_eui, time, frame_counter, payload, spreading_factor, receptions, port=PORT
):
    """Return one body for each of `receptions`, which are pairs of gateway id and RSSI."""
    frequencies_hz = EU868.uplink_frequencies_hz
    channel = Channel(frequencies_hz[hash(time) % len(frequencies_hz)], DataRate(spreading_factor))
    frame = DataFrame(0, frame_counter, ApplicationPayload(port, payload))
    groups = [[(gateway_id, rssi, rssi - NOISE_FLOOR_DBM)] for gateway_id, rssi in receptions]
    return encode_uplink_bodies(application_id, dev_eui, time, frame, channel, groups)
