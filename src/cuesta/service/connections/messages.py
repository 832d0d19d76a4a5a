"""The messages of a connection, in MessagePack. Both ends number its webhooks from 0, in the order sent."""

from typing import Annotated

import msgspec
from msgspec import Raw, Struct

from cuesta.lorawan.events import NetworkEvent
from cuesta.service.settings import NODE_ADDRESS_PATTERN
from cuesta.service.webhooks.webhook import Priority

INGRESS_PATH = "/internal/ingress-1"  # Raise the number after an incompatible change of a message or event.
MAX_MESSAGE_BYTES = 2**27  # This is above a whole credit of the largest webhooks.
PLACEMENT_PROCEDURE = "get_placement"

NodeAddress = Annotated[str, msgspec.Meta(pattern=NODE_ADDRESS_PATTERN)]


class NodeStatus(Struct, frozen=True):
    address: NodeAddress
    is_serving: bool
    ranch_count: int
    collar_count: int
    has_clock_skew: bool
    placement_version: int
    peer_addresses: list[NodeAddress]
    reachable_dependencies: list[str] = []
    # These are the seconds since the node last used each ranch that the placement assigns to another owner.
    takeover_ages_s: dict[str, float] = {}
    has_database_clock_stepped: bool = False
    database_round_trip_s: float = 0.0


class Hints(Struct):
    """What helps an ingress to classify and route webhooks, by DevEUI."""

    is_pending: dict[str, bool] = {}
    ranch_ids: dict[str, str] = {}


class Call(Struct, frozen=True, array_like=True):
    call_id: int
    procedure: str
    argument: Raw


class Reply(Struct, frozen=True, array_like=True):
    call_id: int
    result: Raw
    error: str | None = None


class Refusal(Struct, frozen=True, array_like=True):
    number: int
    status: int
    code: str
    detail: str


class Request(Struct, omit_defaults=True):
    """A message to a node. An empty one is a heartbeat."""

    webhooks: list[tuple[str, Priority, NetworkEvent]] = []  # Each element starts with its ranch id.
    calls: list[Call] = []
    is_shedding: bool = False  # The sender is refusing some of this node's webhooks.
    has_late_receipts: bool = False  # Even receipts and escapes are waiting for credit.
    # These are the outcomes of the webhooks that an ingress has answered itself.
    outcome_counts: dict[str, int] = {}
    # An ingress relays the other nodes' statuses, because the node may be cut off from its peers.
    peer_statuses: list[NodeStatus] = []


class Response(Struct, omit_defaults=True):
    """A message from a node. It does not correspond to one request."""

    credit_limit: int = 0  # The sender may send the webhooks whose numbers are below this.
    batch_interval_s: float = 0.0
    accepted_numbers: list[int] = []
    refusals: list[Refusal] = []
    replies: list[Reply] = []
    hints: list[Hints] = []
    status: NodeStatus | None = None


encode_message = msgspec.msgpack.Encoder().encode
decode_request = msgspec.msgpack.Decoder(Request).decode
decode_response = msgspec.msgpack.Decoder(Response).decode
