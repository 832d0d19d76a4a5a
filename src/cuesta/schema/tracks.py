"""An animal's positions over a period."""

from datetime import datetime

from cuesta.schema.base import ResponseModel
from cuesta.schema.collars import Position


class TrackPoint(ResponseModel):
    time: datetime
    position: Position
    dev_eui: str


class Track(ResponseModel):
    items: list[TrackPoint]
