"""The messages that keep a copy of a ranch current."""

from datetime import datetime

from pydantic import Field

from cuesta.schema.base import ResponseModel
from cuesta.schema.collars import Collar, Position
from cuesta.schema.edits import Rollout
from cuesta.schema.gateways import GatewayLoad
from cuesta.schema.herds import Herd, HerdCounts
from cuesta.schema.ranches import UtcOffset


class RanchHeader(ResponseModel):
    id: str
    name: str
    time_zone: str
    utc_offsets: list[UtcOffset]
    map_revision: str = Field(description="It changes with the paddocks, hazards and water points.")


class HerdProgress(HerdCounts):
    rollouts: list[Rollout | None] = Field(description="Of `current_edit`, then of `scheduled_edits`.")


class CollarTelemetry(ResponseModel):
    """The fields of a collar that a routine report has changed."""

    dev_eui: str
    last_contact_at: datetime
    position: Position | None
    position_at: datetime | None
    battery_percent: int | None
    gateway_id: str | None


class ViewUpdate(ResponseModel):
    """A field that is absent has not changed. The first message has all herds and gateways."""

    elapsed_s: float = Field(description="The statuses were read at least this long after the request.")
    time: datetime = Field(description="The backend's clock, which decides what is due.")
    cursor: str | None = Field(default=None, description="For the next stream, or for `collar-changes`.")
    ranch: RanchHeader | None = None
    is_reset: bool = Field(default=False, description="Discard every collar before applying this message.")
    collars: list[Collar] = Field(default=[], description="An unchanged one may be repeated.")
    telemetry: list[CollarTelemetry] = Field(default=[], description="Merge each into its collar.")
    removed_collars: list[str] = Field(default=[], description="Retired or transferred, by DevEUI.")
    herds: list[Herd] = Field(default=[], description="Each has only the first of its `scheduled_edits`.")
    removed_herds: list[str] = Field(default=[], description="Deleted or renamed, by id.")
    herd_progress: list[HerdProgress] = Field(default=[], description="Apply it after `herds`.")
    gateways: list[GatewayLoad] | None = None
