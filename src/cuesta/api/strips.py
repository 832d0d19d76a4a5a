"""The route that cuts a paddock into strips."""

import asyncio

from cuesta.api.change_views import describe_fence
from cuesta.api.context import Context
from cuesta.api.route_class import create_router
from cuesta.geometry.geojson import parse_fence
from cuesta.geometry.strips import build_strip_name, cut_strips
from cuesta.schema.base import RanchId, ResourceId
from cuesta.schema.strips import Strip, StripRequest, Strips
from cuesta.storage.ranches.features import get_feature

router = create_router("map")


@router.post("/paddocks/{feature_id}/strips")
async def cut_paddock(
    context: Context, ranch_id: RanchId, feature_id: ResourceId, request: StripRequest
) -> Strips:
    """Return strips that each open an equal area, in grazing order. Nothing is saved."""
    paddock = await get_feature(context.database, ranch_id, "paddock", feature_id)

    def build_strips() -> list[Strip]:
        fences = cut_strips(
            parse_fence(paddock.geometry), request.count, request.bearing_deg, request.back_fence
        )
        return [
            Strip(
                name=build_strip_name(paddock.name, number, request.count),
                **describe_fence(fence),
            )
            for number, fence in enumerate(fences, 1)
        ]

    return Strips(strips=await asyncio.to_thread(build_strips))
