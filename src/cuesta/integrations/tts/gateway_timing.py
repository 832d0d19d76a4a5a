"""Reads how The Things Stack maps its own clock to that of a gateway.

Without GPS time, the server takes the arrival of the gateway's latest uplink as that uplink's time. It sends
a frame half the median round trip earlier than requested. A reception's token has the arrival time, and its
`received_at` is half that median before it.
"""

from collections import OrderedDict
from typing import Any

import msgspec
from google.protobuf.descriptor_pb2 import FieldDescriptorProto
from google.protobuf.message import DecodeError
from google.protobuf.proto_builder import MakeSimpleProtoClass
from google.protobuf.timestamp_pb2 import Timestamp
from msgspec import Raw

from cuesta.integrations import fields
from cuesta.lorawan.events import Reception

# The first three fields of `ttn.lorawan.v3.UplinkToken`. Nested messages stay encoded.
UplinkToken: Any = MakeSimpleProtoClass(
    OrderedDict(
        ids=FieldDescriptorProto.TYPE_BYTES,
        timestamp=FieldDescriptorProto.TYPE_UINT32,
        server_time=FieldDescriptorProto.TYPE_BYTES,
    )
)
_MIN_ROUND_TRIP_S = 1e-5  # A smaller value is the rounding error of two equal times.

_decode_time = msgspec.json.Decoder(fields.Timestamp).decode
_decode_bytes = msgspec.json.Decoder(bytes).decode


def add_timing(reception: Reception, gps_time: Raw, uplink_token: Raw, received_at: Raw) -> None:
    """Set the timing fields of `reception` from these JSON values, unless one has an unknown form."""
    try:
        if reception.has_gps_time:
            reception.gateway_time = _decode_time(gps_time).timestamp()
            return
        token = UplinkToken.FromString(_decode_bytes(uplink_token))
        arrived_at = Timestamp.FromString(token.server_time).ToMicroseconds() / 1e6
        round_trip_s = 2 * (arrived_at - _decode_time(received_at).timestamp())
    except (ValueError, DecodeError):
        return
    if arrived_at:
        reception.round_trip_s = round_trip_s if round_trip_s >= _MIN_ROUND_TRIP_S else 0.0
        reception.gateway_time = arrived_at + reception.round_trip_s / 2
        reception.context = token.timestamp.to_bytes(4)
