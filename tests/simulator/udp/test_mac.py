"""Replays sessions with the real servers: they built each downlink here, and accepted each uplink."""

import pytest

from cuesta.lorawan.regions import EU868
from cuesta.simulator.udp.frames import Identity
from cuesta.simulator.udp.mac import LoRaWanMac
from cuesta.simulator.world.mac import ApplicationPayload

TTS_IDENTITY = Identity(
    "02C0000100000000", "02CADD7AB7405F61", bytes.fromhex("cfd1595b01e26715f5a44b74fe8e819f")
)
TTS_JOIN_ACCEPT = bytes.fromhex("20f5ce781801a104686337ea28319165953a2b6dfc7bcafb6d208300d8ac9a2140")
TTS_DOWNLINK = bytes.fromhex("60fb241b008001000a420479a397edcc61947141c4f3e0a4e95afdba9ab593cf6b")
CHIRPSTACK_IDENTITY = Identity(
    "02C0005000000000", "027D37347E412D9A", bytes.fromhex("ac6804c26d36cd8b45635b4fa5a53a29")
)
REPORT, FRAGMENT = ApplicationPayload(10, b"report"), ApplicationPayload(10, bytes(range(20)))


def build_frame(mac, payload=None):
    return mac.build_uplink(51, lambda _: payload).frame.hex()


def list_corruptions(frame):
    """Return every truncation of `frame`, and `frame` with each single byte altered."""
    indexes = range(len(frame))
    return [frame[:index] for index in indexes] + [
        frame[:index] + bytes([frame[index] ^ 1]) + frame[index + 1 :] for index in indexes
    ]


@pytest.fixture
def mac():
    """Provide a device whose second join request awaits TTS_JOIN_ACCEPT."""
    joining_mac = LoRaWanMac(TTS_IDENTITY, EU868.rx2_frequency_hz)
    build_frame(joining_mac)
    assert build_frame(joining_mac) == "00615f40b77addca02000000000100c0020200a2bdcc7c"
    return joining_mac


def test_tts_session_with_a_status_request(mac):
    mac.receive_downlink(TTS_JOIN_ACCEPT)
    assert (mac.rx1_delay_s, mac.rx2_spreading_factor, mac.needs_uplink) == (5, 9, True)
    assert build_frame(mac) == "40fb241b0000000050732a09"
    assert mac.receive_downlink(bytes.fromhex("60fb241b00810000067c78f1ac")) is None
    assert build_frame(mac) == "40fb241b0003010006ff008f775a83"
    build_frame(mac)
    assert build_frame(mac, REPORT) == "40fb241b000003000a8e2d339adee4dba31af0"
    assert mac.receive_downlink(TTS_DOWNLINK) == FRAGMENT


def test_chirpstack_session_that_raises_the_rx1_delay():
    mac = LoRaWanMac(CHIRPSTACK_IDENTITY, EU868.rx2_frequency_hz)
    assert build_frame(mac) == "009a2d417e34377d02000000005000c00201008894df5c"
    mac.receive_downlink(bytes.fromhex("20ff772d83c38a37fbb427b9c4e0ebcb936be261be664150a3798c8990a5244f37"))
    assert build_frame(mac) == "40a3a36e00000000ad0d69ea"
    assert mac.rx1_delay_s == 1
    mac.receive_downlink(bytes.fromhex("60a3a36e0082000008058f6d68ba"))
    assert mac.rx1_delay_s == 5
    assert build_frame(mac) == "40a3a36e000101000837c2e48c"
    assert build_frame(mac).startswith("40a3a36e0001020008")  # The answer repeats until a downlink.
    mac.receive_downlink(bytes.fromhex("60a3a36e00800100ec42fb19"))
    assert build_frame(mac, REPORT) == "40a3a36e000003000a889be94572557c48625a"


def test_corrupted_and_replayed_frames_are_discarded(mac):
    for frame in list_corruptions(TTS_JOIN_ACCEPT):
        mac.receive_downlink(frame)
    assert not mac.is_joined
    mac.receive_downlink(TTS_JOIN_ACCEPT)
    assert not any(map(mac.receive_downlink, list_corruptions(TTS_DOWNLINK)))
    assert mac.receive_downlink(TTS_DOWNLINK) == FRAGMENT
    assert mac.receive_downlink(TTS_DOWNLINK) is None


def test_rejoin_uses_a_new_nonce_and_discards_the_session(mac):
    mac.receive_downlink(TTS_JOIN_ACCEPT)
    mac.reset_session()
    assert build_frame(mac).startswith("00615f40b77addca02000000000100c0020300")
    assert mac.receive_downlink(TTS_DOWNLINK) is None
