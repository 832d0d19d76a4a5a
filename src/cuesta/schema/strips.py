"""A paddock cut into strips."""

from typing import Annotated

from pydantic import Field, StrictBool

from cuesta.schema.base import Geometry, RequestModel, ResponseModel


class StripRequest(RequestModel):
    count: Annotated[int, Field(strict=True, ge=2, le=100)]
    bearing_deg: Annotated[float, Field(ge=0, le=360)] = Field(
        description="The direction in which the strips advance, clockwise from north."
    )
    back_fence: StrictBool = Field(
        default=True, description="If false, each strip includes the earlier ones."
    )


class Strip(ResponseModel):
    name: str
    geometry: Geometry
    area_ha: float


class Strips(ResponseModel):
    strips: list[Strip]
