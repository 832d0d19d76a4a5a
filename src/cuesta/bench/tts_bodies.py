"""The Things Stack's webhook bodies, with the fields and the size of real ones.

They are filled into templates, because the generator has to be several times cheaper than the node it loads.
"""

from base64 import b64encode
from datetime import UTC, datetime

from cuesta.protocol.fragment import PORT

_FREQUENCIES_HZ = (868_100_000, 868_300_000, 868_500_000, *range(867_100_000, 868_000_000, 200_000))

_ENVELOPE = (
    '{"end_device_ids":{"device_id":"eui-%s","application_ids":{"application_id":"%s"},"dev_eui":"%s",'
    '"join_eui":"0200000000000001","dev_addr":"%s"},"correlation_ids":["gs:uplink:%026X"],"received_at":"%s",'
)
_UPLINK = (
    '"uplink_message":{"session_key_id":"AZQ3n2xkT0m5b1VqZ2h0cQ==","f_port":%d,"f_cnt":%d,"frm_payload":"%s",'
    '"settings":{"data_rate":{"lora":{"bandwidth":125000,"spreading_factor":%d,"coding_rate":"4/5"}},'
    '"frequency":"%d","timestamp":2463457000},"received_at":"%s","consumed_airtime":"0.082176s",'
    '"version_ids":{"brand_id":"cuesta","model_id":"collar","hardware_version":"1.0",'
    '"firmware_version":"1.0","band_id":"EU_863_870"},'
    '"network_ids":{"net_id":"000000","ns_id":"0200000000000002","tenant_id":"cuesta","cluster_id":"main"},'
)
_RECEPTION = (
    '"rx_metadata":[{"gateway_ids":{"gateway_id":"%s","eui":"0200000000000003"},"time":"%s",'
    '"timestamp":2463457000,"rssi":%d,"channel_rssi":%d,"snr":%.1f,"channel_index":3,'
    '"location":{"latitude":40.20173,"longitude":-4.50312,"altitude":612,"source":"SOURCE_REGISTRY"},'
    '"uplink_token":"' + "Cg" * 44 + '","received_at":"%s"}]}}'
)
_DOWNLINK_SENT = '"downlink_sent":{"f_port":%d,"frm_payload":"%s","priority":"HIGH"}}'
_NOISE_FLOOR_DBM = -110


def encode_uplink_copies(
    application_id: str,
    dev_eui: str,
    time: float,
    frame_counter: int,
    payload: bytes,
    spreading_factor: int,
    receptions: list[tuple[str, int]],
) -> list[bytes]:
    """Return one body for each of `receptions`, which are pairs of gateway id and RSSI."""
    time_text = _format_time(time)
    frequency_hz = _FREQUENCIES_HZ[hash(time) % len(_FREQUENCIES_HZ)]
    fields = PORT, frame_counter, b64encode(payload).decode(), spreading_factor, frequency_hz, time_text
    head = _format_envelope(application_id, dev_eui, time, time_text) + _UPLINK % fields
    return [
        (head + _RECEPTION % (gateway_id, time_text, rssi, rssi, rssi - _NOISE_FLOOR_DBM, time_text)).encode()
        for gateway_id, rssi in receptions
    ]


def encode_downlink_sent(application_id: str, dev_eui: str, time: float, payload: bytes) -> bytes:
    envelope = _format_envelope(application_id, dev_eui, time, _format_time(time))
    return (envelope + _DOWNLINK_SENT % (PORT, b64encode(payload).decode())).encode()


def _format_envelope(application_id: str, dev_eui: str, time: float, time_text: str) -> str:
    return _ENVELOPE % (dev_eui.lower(), application_id, dev_eui, dev_eui[8:], int(time * 1e6), time_text)


def _format_time(time: float) -> str:
    return datetime.fromtimestamp(time, UTC).isoformat(timespec="microseconds").replace("+00:00", "000Z")
