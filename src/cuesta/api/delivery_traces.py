"""The route for one collar's delivery trace."""

import re
from http import HTTPStatus

import msgspec

from cuesta.api.context import Context
from cuesta.api.problems import ProblemError
from cuesta.api.route_class import create_router
from cuesta.schema.base import CollarName, RanchId
from cuesta.schema.delivery_trace import DeliveryTrace
from cuesta.storage.collars import collar_states

router = create_router("collars")

_URL_ORIGIN = re.compile(r"https?://[^/\s]+")  # The address of the network server is not a ranch's to see.


@router.get("/collars/{dev_eui}/trace")
async def get_delivery_trace(context: Context, ranch_id: RanchId, dev_eui: CollarName) -> DeliveryTrace:
    """Return a collar's latest uplinks and downlinks, and why it is waiting."""
    async with context.read_ranch(ranch_id, reuses_plans=True) as ranch:
        dev_eui = (await collar_states.fetch_collar(ranch, dev_eui)).dev_eui
    live_trace = await context.live_view.get_trace(ranch_id, dev_eui)
    if live_trace is None:
        raise ProblemError(
            HTTPStatus.SERVICE_UNAVAILABLE,
            "owner_unavailable",
            "the node that delivers to this ranch did not answer in time",
            {"Retry-After": "1"},
        )
    fields = msgspec.to_builtins(live_trace)
    for downlink in fields["downlinks"]:
        downlink["error"] = downlink["error"] and _URL_ORIGIN.sub("NETWORK_SERVER", downlink["error"])
    return DeliveryTrace.model_validate({"dev_eui": dev_eui, **fields})
