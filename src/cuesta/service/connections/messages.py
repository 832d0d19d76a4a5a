"""The messages of a connection, in MessagePack. Both ends number its webhooks from 0, in the order sent."""

from typing import Annotated

import msgspec
from msgspec import Raw, Struct

from cuesta.lorawan.events import NetworkEvent
from cuesta.service.settings import NODE_ADDRESS_PATTERN
from cuesta.service.webhooks.webhook import Priority

INGRESS_PATH = "/internal/ingress-2"  # Raise the number after an incompatible change of a message or event.
MAX_MESSAGE_BYTES = 2**27  # Above a whole credit of the largest webhooks.
PLACEMENT_PROCEDURE = "get_placement"
MAX_TAKEOVER_AGE_S = 3600.0  # A ranch with any reporting collar is used far more often than this.

NodeAddress = Annotated[str, msgspec.Meta(pattern=NODE_ADDRESS_PATTERN)]


class NodeStatus(Struct, frozen=True, omit_defaults=True):
    """A heartbeat. In a healthy cluster, its size does not depend on the number of nodes or ranches."""

    address: NodeAddress
    is_serving: bool
    ranch_count: int
    collar_count: int
    has_clock_skew: bool
    placement_version: int
    unheard_addresses: list[str] = []  # The known peers whose heartbeats are overdue.
    reachable_dependencies: list[str] = []
    has_database_clock_stepped: bool = False
    database_round_trip_s: float = 0.0
    networks_revision: int = 0
    is_database_overloaded: bool = False
    is_database_unreachable: bool = False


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
    """A message to a node. An empty one tests the connection."""

    # Each element starts with its ranch id, and ends with its source.
    webhooks: list[tuple[str, Priority, NetworkEvent, str]] = []
    echoed_time: float = 0.0  # The `sent_at` of the latest response, if there are webhooks.
    calls: list[Call] = []
    changed_ranch_ids: list[str] = []  # A peer has committed changes of these ranches.
    is_shedding: bool = False  # The sender is refusing some of this node's webhooks, or soon will.
    has_late_receipts: bool = False  # Even receipts and escapes are waiting for credit.
    # The outcomes of the webhooks that an ingress has answered itself.
    outcome_counts: dict[str, int] = {}
    # An ingress relays these two, because the node may be cut off from its peers (`ingress.relay`).
    peer_statuses: list[NodeStatus] = []
    takeover_ages_s: dict[str, float] = {}


class Response(Struct, omit_defaults=True):
    """A message from a node. It does not correspond to one request."""

    sent_at: float = 0.0  # On the node's monotonic clock.
    credit_limit: int = 0  # The sender may send the webhooks whose numbers are below this.
    batch_interval_s: float = 0.0
    accepted_numbers: list[int] = []
    # These webhooks arrived so late that the sender may have given them to another node.
    # It sends them again if it has not.
    late_numbers: list[int] = []
    refusals: list[Refusal] = []
    replies: list[Reply] = []
    hints: list[Hints] = []
    status: NodeStatus | None = None
    # The following accompany a status: in full on a new connection, and then only when they change.
    peer_addresses: list[NodeAddress] | None = None
    # The seconds since the node last used each ranch that the placement assigns to another owner.
    takeover_ages_s: dict[str, float] = {}


encode_message = msgspec.msgpack.Encoder().encode
decode_request = msgspec.msgpack.Decoder(Request).decode
decode_response = msgspec.msgpack.Decoder(Response).decode
