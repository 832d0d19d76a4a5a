"""The values that storage and the reconciler exchange about a retired collar."""

from msgspec import Struct

from cuesta.protocol.fence import Point
from cuesta.protocol.records import CollarRecord


class Retirement(Struct, frozen=True, gc=False):
    """What is known of a retired collar when one of its reports arrives."""

    ranch_id: str
    retired_at: float
    pruned_until: float  # A report from before this time cannot be told from a duplicate.
    record: CollarRecord  # It has only the fence of the reported version.
    position: Point | None  # From the collar's latest contact.
